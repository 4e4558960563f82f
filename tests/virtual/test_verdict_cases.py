"""Schedules in which a true step or survey could take the blame for a moved tag, a false prior or a start."""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial

CASES = msgspec.json.decode(Path(__file__).with_name("verdict_cases.json").read_bytes(), type=list[Case])


@pytest.mark.parametrize("case", CASES, ids=lambda case: str(case.world.seed))
def test_only_what_is_false_gets_the_blame(case):
    outcome = Trial(case, "clustered").run()
    assert outcome.violation is None, describe(outcome)
