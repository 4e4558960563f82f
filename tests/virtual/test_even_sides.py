"""Where two mines give the same measurements, so that no verdict can be right in both."""

from pathlib import Path

import msgspec
import pytest

from driftmap.virtual.search import describe
from driftmap.virtual.trial import Case, Trial

CASE = msgspec.json.decode(Path(__file__).with_name("step_against_survey.json").read_bytes(), type=Case)


@pytest.fixture(scope="module")
def trial():
    trial = Trial(CASE, "clustered")
    return trial, trial.run()


def test_a_slip_that_one_survey_contradicts_is_listed_as_a_conflict(trial):
    fleet = trial[0].fleet
    assert {"kept": [(4, 5)], "rejected": [(4, 2)]} in fleet.status(4).conflicts


@pytest.mark.xfail(strict=True, reason="the false step is kept, and the true survey is the other side")
def test_the_true_survey_wins_against_a_slip(trial):
    assert trial[1].violation is None, describe(trial[1])
