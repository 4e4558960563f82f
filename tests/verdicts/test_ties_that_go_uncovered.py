"""Two explanations fit alike, so error bars must cover both."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.audit.batch import everything
from tests.audit.worlds import perfect_answers
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug, with_control
from tests.verdicts.mines import UNMEASURED, Camera, Mine, cruise, go
from tests.verdicts.told import REJECTED, played


def partly_surveyed(seed, bend, false_by_m, *sensors):
    """Three surveys of plan alone and three of height alone, of which one may be false."""
    mine, surveys = Mine(seed, 60, dim=3, bend=bend).hang_tags(6), []
    mine.drive(0, [cruise(20, 3)], *sensors, hz=4, prior=False)
    for number, tag in enumerate(mine.rng.permutation(len(mine.tags))[:6].tolist()):
        surveys.append(survey := mine.survey(tag))
        for axis in (0, 1) if number % 2 else (2,):
            survey["sigma"][axis], survey["value"][axis] = UNMEASURED, 0.0
    false = surveys[mine.rng.permutation(len(surveys))[0]]
    way = mine.rng.normal(size=3) * np.less(false["sigma"], UNMEASURED)
    false["value"] = (false["value"] + false_by_m * way / np.linalg.norm(way)).tolist()
    false["false"] = bool(false_by_m)
    return mine


@with_control
def test_a_false_height_that_ties_with_a_true_one_is_covered(trigger):
    played(partly_surveyed(14, 0.04, 8 * trigger)).require_covered()


@with_control
def test_a_false_partial_survey_in_a_straighter_tunnel_is_covered(trigger):
    played(partly_surveyed(15, 0.01, 8 * trigger)).require_covered()


SHOWN = {
    (102, 0.01): "the false one chose between two placings",
    (110, 0.01): "it was believed, and two true ones went",
    (115, 0.01): "all six went",
    (101, 0.04): "two tie, and the rival's map was guessed",
    (116, 0.04): "two tie, with no conflict",
}
MORE = [pytest.param(seed, bend, marks=pytest.mark.long) for seed in range(200, 220) for bend in (0.01, 0.04)]


@pytest.mark.parametrize(("seed", "bend"), [*SHOWN, *MORE])
def test_a_false_partial_survey_costs_a_true_one_only_in_a_covered_conflict(seed, bend):
    (told := played(partly_surveyed(seed, bend, 8))).require_covered()
    told.require_kept("survey", but=bool(told.status.conflicts))


@pytest.mark.parametrize(("seed", "bend", "false_by_m"), [(300025, 0.01, 8), (300034, 0.04, 3)])
def test_the_rest_place_the_map_if_its_shape_rules_out_their_other_placing(seed, bend, false_by_m):
    (told := played(partly_surveyed(seed, bend, false_by_m))).require_covered()
    assert {*told.snapshot.poses.frames} == {"mine"}


@open_bug(REJECTED, "the roll is all but free, and the solve that tests them wanders")
def test_and_all_stay_if_they_leave_it_in_a_local_frame():
    played(partly_surveyed(300013, 0.01, 8)).require_kept("survey")


@open_bug(REJECTED, "only surveys could show that the camera is wrong, and not the wheels")
def test_a_wrong_tag_size_costs_no_partial_survey():
    played(partly_surveyed(0, 0.04, 0, Camera(scale=1.02))).require_kept("survey")


@pytest.mark.parametrize(
    ("seed", "bend", "false_by_m"),
    [
        pytest.param(101, 0.04, 8, id="either of two surveys may be false", marks=pytest.mark.long),
        pytest.param(104, 0.04, 8, id="the map may tip along a valley"),
        pytest.param(101, 0.01, 8, id="there are two minima"),
    ],
)
def test_the_audit_allows_for_two_placings(seed, bend, false_by_m):
    verdict = converged(played(partly_surveyed(seed, bend, false_by_m)).table)
    assert verdict.held, verdict.detail


def test_but_not_where_there_is_only_one():
    told = played(partly_surveyed(1, 0.04, 0))
    assert "inflates" in converged(told.table, 2.0).detail
    assert is_a_local_frame_faulted(told.table.logs, told.snapshot)


def is_a_local_frame_faulted(logs, snapshot):
    solution = (auditor := Auditor(logs.get)).solution(snapshot)
    ids = solution.variables.poses(0, snapshot.poses.ids)
    local = replace(snapshot.poses, frames=["robot:0:0"] * len(ids), means=solution.means(ids, ids[0]))
    return bool(auditor.examine(replace(snapshot, poses=local)).unclaimed)


@pytest.mark.parametrize(
    ("dim", "sigmas_m"),
    [
        pytest.param(3, {0: 0.005, 1: 0.005, 2: 0.005, 23: [UNMEASURED] * 2 + [0.005]}, id="a far height"),
        pytest.param(2, {0: 0.01, 1: 0.01, 23: 1.0}, id="a far, rough point"),
        pytest.param(2, dict.fromkeys([0, 6, 12, 18, 23], 0.6), id="rough points"),
    ],
)
def test_nor_where_whole_surveys_place_the_map(dim, sigmas_m):
    mine = Mine(1, 150, dim, bend=0.02).hang_tags(6)
    mine.drive(0, [cruise(50, 3)], hz=3, prior=False)
    for tag, sigma_m in sigmas_m.items():
        mine.survey(tag, np.min(sigma_m))["sigma"] = np.broadcast_to(sigma_m, dim).tolist()
    logs = mine.logs()
    assert is_a_local_frame_faulted(logs, *perfect_answers(logs.get, everything(logs.get, logs), [0]))


@with_control
def test_noisy_ranges_cover_both_mirror_images(trigger):
    mine = Mine(52, 40).hang_tags(6)
    mine.drive(0, [go(40, 2)], Camera(roughness=4 if trigger else 1, sigma_rad=UNMEASURED, every=3), hz=5)
    played(mine).require_covered()
