"""Widening for drift is owed as far as the surveys show drift, and no further."""

from dataclasses import replace

import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet
from driftmap.virtual.questions import ask_all

SPARSE = {
    "mine.length_m": 600,
    "radio.range_m": 1000,
    "duration_s": 150,
    "rates.poses_per_s": 5,
    "rates.speed_m_s": 2,
    "tags.spacing_m": 25,
}


def widened(answer, times):
    snapshot = answer.snapshot()
    wider = {
        name: replace(part, covariances=part.covariances * times**2)
        for name, part in (("landmarks", snapshot.landmarks), ("poses", snapshot.poses))
    }
    return replace(answer, body=replace(snapshot, noise_scale=snapshot.noise_scale * times, **wider))


@pytest.mark.parametrize("bias", [0.00175, 0.0])
def test_an_answer_may_widen_by_the_drift_between_surveys_and_not_by_three_times_that(bias):
    source = open_source("demo", robots=4, seed=2, overrides=SPARSE | {"noise.heading_bias": bias})
    fleet = VirtualFleet(source, seed=2)
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    answers = ask_all(fleet)
    assert (Auditor(source.measurements).examine(answers[0].snapshot()).median_ratio > 1.2) == bool(bias)
    fair, inflated = (
        promises.converged(Auditor(source.measurements), some, fleet.acknowledged, fleet.live_links())
        for some in (answers, [widened(answer, 3.0) for answer in answers])
    )
    assert fair.held, fair.detail
    assert inflated.held is False and "inflates" in inflated.detail
