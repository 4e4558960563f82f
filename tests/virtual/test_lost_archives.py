"""A robot loses its archive, cuts its raw path elsewhere, and dies before peers have all the new pieces."""

from pathlib import Path

import msgspec

from driftmap.virtual.trial import Case
from tests.virtual.test_search import require_no_violation


def test_its_peers_keep_the_old_pieces():
    require_no_violation(
        msgspec.json.decode(Path(__file__).with_name("lost_archives.json").read_bytes(), type=Case)
    )
