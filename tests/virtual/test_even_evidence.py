"""Cases in which the distances, or the residuals, fit the wrong explanation as well as the right one."""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial

SURVEY, EARLY_SLIP, SLIPS, MOVED = msgspec.json.decode(
    Path(__file__).with_name("even_cases.json").read_bytes(), type=list[Case]
)


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(SURVEY, id="a wrong survey that keeps its distance from a tag"),
        pytest.param(EARLY_SLIP, id="a slip before the first sighting"),
        pytest.param(SLIPS, id="slips between two sightings"),
        pytest.param(MOVED, id="a moved tag that keeps its distance"),
    ],
)
def test_the_false_measurement_gets_the_blame(case):
    outcome = Trial(case, "clustered").run()
    assert outcome.violation is None, describe(outcome)
