"""Answers in mid-shift, at moments that the search's spot checks seldom meet."""

import pytest

from driftmap.audit import promises
from driftmap.audit.checks.queries import examine_queries
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.measurements import Survey
from driftmap.model.messages import Change
from driftmap.virtual.questions import ask, newest_queries
from driftmap.virtual.schedule import Episode
from driftmap.virtual.trial import Case, Trial
from driftmap.virtual.worlds import WORLDS, World
from tests.engines.clustered.fleet.table import Table

LOST_START = {
    "mine.length_m": 120,
    "mine.tunnel_m": 40,
    "mine.loops_per_km": 8,
    "control.priors": 0.0,
    "control.survey_spacing_m": 60,
    "rates.speed_m_s": 4,
    "rates.closures_per_min": 15,
    "radio.range_m": 1000,
    "radio.loss": 0.2,
}


def test_the_newest_pose_is_no_tighter_than_the_batch_just_after_a_survey():
    settings = {"duration_s": 100, "rates.sightings": 1.0, "rates.burst_size": 10} | WORLDS["tight_closures"]
    trial = Trial(Case(World("no_priors", 91005, 2, LOST_START | settings), []), "clustered")
    trial.fleet.run_until(63.6)
    queries = list(newest_queries(trial.fleet, ask(trial.fleet, 0)))
    verdict = promises.error_bars(examine_queries(trial.auditor, queries))
    assert verdict.held, verdict.detail


def test_peer_age_follows_a_survey_that_comes_ahead_of_its_path():
    settings = {"duration_s": 80, "rates.sightings": 0.5, "rates.burst_size": 4, "radio.reorder": 0.3}
    world = World("no_priors", 91015, 3, LOST_START | settings)
    trial = Trial(Case(world, [Episode("lost_notes", (1, 0, 2), 26.04, 46.04, 0)]), "clustered")
    trial.fleet.run_until(45.9)
    for _ in range(20):
        trial.fleet.run_for(0.2)
        verdict = promises.cut_off(trial.auditor, [ask(trial.fleet, 2)], trial.fleet.acknowledgements())
        assert verdict.held is not False, verdict.detail


def test_and_one_that_comes_just_as_another_is_withdrawn():
    surveys = [Survey(seq=n, t=20 * n, landmark=n, value=[8.0 * n, 0], sigma=[0.005] * 2) for n in range(2)]
    (table := Table({0: surveys, 1: []})).run_until(15)
    table.isolate(1)
    table.run_until(25)
    old, new = (x for x in table.records if x.topic == topic_of(Subject.SINGLE, 2))
    table.engine(1).absorb(Change([old], [new]))
    assert table.snapshot(1).peer_age_s == pytest.approx(5, abs=0.6)
