"""Planners are told how far one false prior, survey or doubtful step could have moved an answer."""

import json
import random

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.queries import examine_queries
from driftmap.model.measurements import Survey
from driftmap.robot.queries import JointQuery, NearbyQuery, Place, RelativeQuery
from driftmap.virtual.questions import ask, planner_queries
from tests.audit.worlds import gallery
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_rough_sensors import TAGS, USUAL, drive
from tests.engines.clustered.fleet.test_sparse_slips import with_slip

UNSEEN = 99


def surveys(*tags, sigma=0.005, off=(0.0, 0.0)):
    places = TAGS | {UNSEEN: np.array([30.0, -40.0])}
    return [
        Survey(seq=0, t=0.0, landmark=n, value=(places[n] + off).tolist(), sigma=[sigma] * 2) for n in tags
    ]


def driven(*more, prior=(0.002, 0.002, 0.0002), seed=1, **options):
    first, *rest = drive(seed, USUAL, poses=250, **options)
    return renumbered([*([replace(first, sigma=[*prior])] if prior else []), *rest, *more])


def answer(table, query):
    return json.loads(table.query(0, query))


def assert_as_the_audit_has_them(table):
    draw = random.Random(0)
    queries = [query for _ in range(4) for query in planner_queries(table, ask(table, 0), draw)]
    assert all(b"protection_m" in query.body for query in queries if query.call in ("joint", "relative"))
    findings = examine_queries(Auditor(table.logs.get), queries)
    assert all(finding.compared and finding.near and not finding.faults for finding in findings)
    assert [fault for finding in findings for fault in finding.misstated] == []


MINES = {
    "one prior": (lambda: [driven()], False),
    "one loose prior": (lambda: [driven(prior=(50.0, 50.0, 1.0))], False),
    "one exact prior": (lambda: [driven(prior=(1e-6,) * 3)], False),
    "two exact priors": (lambda: [driven(prior=(1e-6,) * 3), driven(seed=2, start=(20.0, 0.5, np.pi))], True),
    "a prior and a survey, about which the map could swing": (lambda: [driven(*surveys(6))], False),
    "two surveys": (lambda: [driven(*surveys(1, 2), prior=None)], False),
    "three surveys": (lambda: [driven(*surveys(0, 3, 6), prior=None)], True),
    "three very sharp surveys": (lambda: [driven(*surveys(0, 3, 6, sigma=1e-5), prior=None)], True),
    "a fix with no heading": (lambda: [driven(*surveys(3, 6), prior=(0.01, 0.01, 1e6))], True),
    "one survey that two robots have": (
        lambda: [driven(*surveys(1, 6), prior=None), driven(*surveys(1, 6), prior=None, seed=2)],
        False,
    ),
    "no anchor": (lambda: [driven(prior=None)], True),
}


@pytest.mark.parametrize(("logs", "is_bounded"), MINES.values(), ids=MINES)
def test_a_level_is_the_audits_and_null_only_where_nothing_checks_an_anchor(logs, is_bounded):
    table = Table(dict(enumerate(logs()))).rest()
    assert [x is not None for x in answer(table, JointQuery((4,), (200,)))["protection_m"]] == [
        is_bounded
    ] * 2
    assert all(tag["protection_m"] < 0.5 for tag in answer(table, NearbyQuery(200, 10.0))["landmarks"])
    assert_as_the_audit_has_them(table)


@pytest.mark.parametrize("surveyed", [(), (0, 28), (0, 14, 35)], ids=str)
@pytest.mark.parametrize("has_prior", [True, False])
def test_in_space_too(has_prior, surveyed):
    world = gallery(3, anchored=has_prior)
    for tag in surveyed:
        world.survey([0], tag)
    assert_as_the_audit_has_them(Table(dict(world.by_robot)).rest())


def test_no_survey_that_passes_moves_a_tag_beyond_the_level_and_the_worst_comes_near_it():
    def believed(off):
        table = Table({0: driven(*surveys(0, 2, 4, 5), *surveys(7, off=off), prior=None)}).rest()
        return answer(table, JointQuery((7,), ())), not len(table.snapshot(0).evidence.rejected)

    true, _ = believed((0.0, 0.0))
    tried = [believed((0.0, off_m)) for off_m in true["protection_m"][0] * np.array([0.55, 1.0, 2.0])]
    moves_m = [np.linalg.norm(np.subtract(x["landmark_means"], true["landmark_means"])) for x, _ in tried]
    passed_m = [move_m for move_m, (_, is_kept) in zip(moves_m, tried, strict=True) if is_kept]
    assert len(passed_m) < len(tried) and 0.4 < max(passed_m) / true["protection_m"][0] < 1


def test_a_tag_that_only_a_survey_places_has_no_bound_and_its_neighbours_have_theirs():
    table = Table({0: driven(*surveys(0, 3, 6), *surveys(UNSEEN, off=(3.0, 0.0)))}).rest()
    nearby = {tag["id"]: tag["protection_m"] for tag in answer(table, NearbyQuery(200, 100.0))["landmarks"]}
    assert nearby.pop(UNSEEN) is None and max(nearby.values()) < 0.5
    assert answer(table, RelativeQuery(Place(False, 4), Place(False, UNSEEN)))["protection_m"] is None


def test_two_false_surveys_that_outvote_a_prior_leave_places_unbounded_and_clearances_bounded():
    table = Table({0: driven(*surveys(1, 6, off=(0.0, 5.0)))}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, 0]]
    assert answer(table, JointQuery((1, 4, 6), (0,)))["protection_m"] == [None] * 4
    assert answer(table, RelativeQuery(Place(True, 200), Place(False, 6), 200))["protection_m"] < 0.1


def test_nothing_bounds_a_way_across_a_doubtful_step_that_nothing_checks():
    log, seq = with_slip(150)
    table = Table({0: log}).rest()
    assert [0, seq] in table.snapshot(0).evidence.doubtful.tolist()
    ways = (RelativeQuery(Place(True, 100), Place(True, end), 100) for end in (140, 160))
    assert [answer(table, way)["protection_m"] for way in ways] == [pytest.approx(0.0, abs=1e-4), None]
    assert_as_the_audit_has_them(table)
