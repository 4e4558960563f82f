"""Schedules in which a moved tag keeps its distance from a neighbour, so that distances alone tie."""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial

CASES = msgspec.json.decode(Path(__file__).with_name("tied_cases.json").read_bytes(), type=list[Case])


@pytest.mark.parametrize("case", CASES, ids=lambda case: str(case.world.seed))
def test_the_tag_that_moved_gets_the_blame(case):
    outcome = Trial(case, "clustered").run()
    assert outcome.violation is None, describe(outcome)
