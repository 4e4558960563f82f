"""Frozen schedules in which the records and sums of one robot's lives didn't fit together.

600172: it loses its archive, cuts its raw path elsewhere, and dies before peers have all the new pieces.
920145: one life's raw path goes on from a pose that another life has summed.
920025 and 920147: a log that has lost its end has to make conditionals again.
"""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.trial import Case
from tests.virtual.test_search import require_no_violation

CASES = msgspec.json.decode(Path(__file__).with_name("torn_evidence.json").read_bytes(), type=list[Case])


@pytest.mark.parametrize("case", CASES, ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken(case):
    require_no_violation(case)
