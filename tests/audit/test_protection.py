"""The audit's protection level, how it judges a stated one, and what it excuses by it."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from scipy.special import chdtri

from driftmap.audit import batch, promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.checks.review import review
from driftmap.audit.observed import Answer, Query
from driftmap.audit.solving.problem import MINE
from driftmap.model import measurements as m
from driftmap.model.answers import JointJson
from tests.audit.test_promises import converged
from tests.audit.worlds import gallery, spoiled, widened

TAG = np.array([14])


def surveyed(*tags, dim=2):
    world = gallery(dim)
    for tag in tags:
        world.survey([0], tag)
    return world


def level_by_leaving_out(world):
    """A fault that just passes moves a position by √gate times the sigma that its measurement takes off."""

    def covariance(left_out):
        solution = batch.solve(world.logs, world.evidence(rejected=[*world.false, *left_out]))
        return solution.joint(solution.variables.landmarks(TAG), MINE)

    anchors = {}
    for robot in world.by_robot:
        for x in (x for x in world.logs(robot) if isinstance(x, m.Survey | m.PosePrior)):
            anchors.setdefault((len(x.information), *x.value), []).append((robot, x.seq))
    gains = ((key[0], covariance(names) - covariance([])) for key, names in anchors.items())
    return float(max(chdtri(rows, 1e-6) * np.linalg.eigvalsh(gain)[-1] for rows, gain in gains) ** 0.5)


@pytest.mark.parametrize("dim", [2, 3])
def test_the_level_is_what_leaving_each_anchor_out_shows(dim):
    world, auditor = (world := surveyed(0, 28, 42, dim=dim)), Auditor(world.logs)
    solution = auditor.solution(answer := world.answers()[0])
    [level_m] = auditor.protection(answer.evidence, solution).at(solution.variables.landmarks(TAG), MINE)
    assert level_m == pytest.approx(level_by_leaving_out(world), rel=0.02)


def held(world, level_m, limits=None):
    answers = world.answers()
    [row] = np.flatnonzero(answers[0].landmarks.ids == TAG)
    mean, covariance = (
        answers[0].landmarks.means[row].tolist(),
        answers[0].landmarks.covariances[row].tolist(),
    )
    heading = {"robot": 0, "peer_age_s": 1.0, "frame": "mine", "pose_ids": [], "pose_means": []}
    reply = JointJson(
        **heading, landmark_ids=[14], landmark_means=[mean], covariance=covariance, protection_m=[level_m]
    )
    query = Query(Answer(0, 0, 0, answers[0]), "joint", msgspec.json.encode(reply))
    return promises.error_bars(examine_queries(Auditor(world.logs, limits=limits), [query], answers)).held


@pytest.mark.parametrize("limits", [None, Limits(plain_measurements=0)], ids=["plain", "streamed"])
def test_a_stated_level_must_be_one_to_one_and_a_half_times_the_audits(limits):
    level_m = level_by_leaving_out(world := surveyed(0, 42))
    stated = [0.9 * level_m, 1.03 * level_m, 1.47 * level_m, 1.6 * level_m, None]
    assert [held(world, each, limits) for each in stated] == [False, True, True, False, False]


def test_the_slack_of_a_small_level_does_not_grow_with_the_sigma():
    level_m = level_by_leaving_out(world := surveyed(0, 7, 14, 28, 42))
    assert [held(world, each) for each in (level_m - 0.0004, 1.5 * level_m + 0.002)] == [False, False]


def test_only_null_will_do_where_the_map_could_swing():
    assert [held(gallery(), level_m) for level_m in (None, 900.0)] == [True, False]


def false_survey(world, tag, off_m):
    value = (world.landmarks[tag] + [0.0, off_m]).tolist()
    return world.add(m.Survey, 0, landmark=tag, value=value, sigma=[0.005] * 2)


def covers(world, answers):
    given = [Answer(s.robot, 0.0, 0.0, s) for s in answers]
    result = review(Auditor(world.logs, world.truth()), given, world.acknowledged(), None)
    return promises.error_bars([], list(result.findings.values())).held is not False


def test_a_miss_is_excused_where_a_false_survey_in_use_could_cause_it_and_nowhere_else():
    world = gallery()
    world.landmarks[99] = np.array([30.0, -40.0])
    rejected, name = [*world.false], false_survey(world, 99, 3.0)
    answers = world.answers(evidence=world.evidence(rejected=rejected))
    assert not covers(world, answers)  # The truth doesn't call it false, so there is no level to go by.
    world.false.append(name)
    assert covers(world, answers)
    assert not covers(world, [spoiled(answers[0], "landmarks", "means", lambda mean: mean + 1.0)])


@pytest.mark.parametrize(("true", "held"), [((0,), True), ((0, 14, 28), False)])
def test_true_surveys_may_lose_to_a_false_prior_that_nothing_checks_only_if_they_are_no_more(true, held):
    world = gallery(anchored=False)
    world.false.append(prior := world.add(m.PosePrior, 0, pose=0, value=[0, 5, 0], sigma=[0.02] * 3))
    lost = [false_survey(world, tag, 0.0) for tag in true]
    answers = world.answers(evidence=world.evidence(rejected=[*(set(world.false) - {prior}), *lost]))
    verdict = converged(world, answers)
    assert verdict.held is held and (held or "rejects the true survey" in verdict.detail)


@pytest.mark.parametrize("case", ["", "two agree", "a hinge agrees", "a fix", "a rotation", "right distance"])
def test_a_true_survey_may_go_with_a_false_one_only_if_nothing_tells_them_apart(case):
    world = gallery(anchored=False)
    world.false.append(false_survey(world, 21, 0.0 if case == "right distance" else 5.0))
    rejected = [*world.false]
    if case == "a rotation":
        pose = {"value": [*world.landmarks[0].tolist(), 0.0], "sigma": [0.005] * 3, "model": "pose"}
        rejected.append(world.add(m.Survey, 0, landmark=0, **pose))
    else:
        rejected.append(false_survey(world, 0, 0.0))
    if case in ("two agree", "a hinge agrees"):
        rejected += [false_survey(world, 28, 0.0)] * (case == "two agree")
    if case == "a fix":
        world.add(m.PosePrior, 0, pose=0, value=[0, 0, 0], sigma=[0.02, 0.02, 1e4])
    answers = [
        Answer(s.robot, 0.0, 0.0, s) for s in world.answers(evidence=world.evidence(rejected=rejected))
    ]
    faults = review(Auditor(world.logs, world.truth()), answers, world.acknowledged(), None).misjudged[0]
    assert any("rejects the true survey" in fault for fault in faults) is bool(case)


def test_a_true_survey_that_fits_may_not_be_rejected_though_a_false_one_could_have_moved_it():
    world = gallery(anchored=False)
    world.survey([0], 0)
    world.false.append(false := false_survey(world, 42, 0.0))
    rejected = [*(set(world.false) - {false}), false_survey(world, 21, 0.0)]
    verdict = converged(world, world.answers(evidence=world.evidence(rejected=rejected)))
    assert "rejects the true survey of tag 21" in verdict.detail


@pytest.mark.parametrize(
    ("off_m", "factor", "held"), [(0.0, 3.0, False), (0.3, 3.0, True), (0.3, 100.0, False)]
)
def test_error_bars_may_cover_a_rejected_survey_as_far_as_it_would_do_in_place_of_another(
    off_m, factor, held
):
    """Either of two surveys could be the false one, if the map could swing from one to the other."""
    world = gallery(anchored=False)
    for tag in 0, 42:
        world.survey([0], tag)
    pivot, far = world.landmarks[0], world.landmarks[35] - world.landmarks[0]
    turn = off_m / np.linalg.norm(far)
    swung = pivot + np.array([[np.cos(turn), -np.sin(turn)], [np.sin(turn), np.cos(turn)]]) @ far
    value = swung if off_m else pivot + 1.1 * far
    world.false.append(world.add(m.Survey, 0, landmark=35, value=value.tolist(), sigma=[0.005] * 2))
    assert converged(world, [widened(answer, factor) for answer in world.answers()]).held is held
    wide_tags = [replace(x, landmarks=widened(x, 100.0).landmarks) for x in world.answers()]
    assert converged(world, wide_tags).held is False
