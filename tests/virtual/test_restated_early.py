"""A robot on an old disk hears its peer restate a closure just before the sum with that closure's term."""

from pathlib import Path

import msgspec

from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial


def test_it_takes_the_force_back_without_another_start():
    case = msgspec.json.decode(Path(__file__).with_name("restated_early.json").read_bytes(), type=Case)
    outcome = Trial(case, "clustered").run()
    assert outcome.violation is None, describe(outcome)
