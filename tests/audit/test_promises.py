"""Perfect answers keep every promise, and each way of spoiling one breaks the right promise."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from driftmap.audit import batch, promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.observed import Answer, Repeat
from driftmap.model import measurements as m
from driftmap.model.source import LinkEvent
from tests.audit.worlds import World, gallery, spoiled, widened


@pytest.fixture(scope="module", params=[2, 3])
def world(request):
    return gallery(request.param)


def converged(world, snapshots, links=None, truth=True):
    answers = [Answer(s.robot, 0.0, 0.0, s.to_json()) for s in snapshots]
    auditor = Auditor(world.logs, world.truth() if truth else None)
    return promises.converged(auditor, answers, world.acknowledged(), links)


def error_bars(world, snapshot):
    return promises.error_bars([Auditor(world.logs).examine(snapshot)])


def test_perfect_answers_pass(world):
    answers = world.answers()
    assert converged(world, answers).held
    assert error_bars(world, answers[0]).held


@pytest.mark.parametrize("part", ["landmarks", "poses"])
@pytest.mark.parametrize(("shift_m", "held"), [(0.009, True), (0.011, False)])
def test_one_mean_must_be_within_a_centimetre(world, part, shift_m, held):
    first, *others = world.answers()
    moved = spoiled(first, part, "means", lambda mean: mean + shift_m * np.eye(len(mean))[1])
    assert converged(world, [moved, *others]).held is held


def test_a_heading_must_be_within_a_milliradian(world):
    first, *others = world.answers()
    turn = 1.2e-3 * np.eye(world.group.dof)[-1]
    turned = spoiled(first, "poses", "means", lambda pose: world.group.retract(pose, turn))
    assert "1.20 mrad" in converged(world, [turned, *others]).detail


@pytest.mark.parametrize("part", ["landmarks", "poses"])
def test_a_covariance_tight_in_one_direction_fails_however_wide_in_the_others(world, part):
    def squeezed(covariance):
        variances, axes = np.linalg.eigh(covariance)
        return axes * (variances * np.r_[0.99, np.full(len(variances) - 1, 2.0)]) @ axes.T

    verdict = error_bars(world, spoiled(world.answers()[0], part, "covariances", squeezed))
    assert verdict.held is False
    assert "0.9950" in verdict.detail


def test_inflated_error_bars_fail_even_under_a_noise_scale_that_the_data_do_not_bear_out(world):
    assert converged(world, [widened(s, 1.1) for s in world.answers()]).held
    inflated = [replace(widened(s, 2.0), noise_scale=2.0) for s in world.answers()]
    assert "inflates" in converged(world, inflated).detail


def test_with_sound_sensors_a_quarter_over_the_batch_is_inflated(world):
    assert converged(world, [widened(s, 1.19) for s in world.answers()]).held
    assert "inflates" in converged(world, [widened(s, 1.24) for s in world.answers()]).detail


@pytest.mark.parametrize(("along", "across", "held"), [(4.0, 1.0, True), (4.0, 2.0, False)])
def test_a_long_tunnel_s_error_bars_may_allow_for_its_bending_and_no_more(along, across, held):
    world = World()
    world.add(m.PosePrior, 0, pose=0, value=[0, 0, 0], sigma=[1e-3] * 3)
    for n in range(400):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=[1, 0, 0], sigma=[0.005, 0.005, 0.003])
    [answer] = world.answers()
    scales = np.array([along, across, across])
    poses = replace(answer.poses, covariances=answer.poses.covariances * np.outer(scales, scales))
    assert converged(world, [replace(answer, poses=poses)], truth=False).held is held


def test_data_noisier_than_stated_may_be_widened_for():
    world = gallery(noise=3.0)
    assert converged(world, [replace(widened(s, 3.0), noise_scale=3.0) for s in world.answers()]).held


@pytest.mark.parametrize("truth", [True, False])
def test_rejecting_good_closures_wholesale_fails(world, truth):
    closures = [(0, x.seq) for x in world.logs(0) if isinstance(x, m.Closure)]
    answers = world.answers(evidence=world.evidence(rejected=world.false + closures))
    assert "good closures" in converged(world, answers, truth=truth).detail


def test_rejecting_many_false_closures_needs_no_truth_to_pass():
    world = gallery()
    for n in range(0, 120, 2):
        world.close(5, n, 0, n, false=True)
    assert converged(world, world.answers(), truth=False).held


def test_a_missing_measurement_fails_though_the_means_fit_the_evidence(world):
    evidence = world.evidence()
    evidence.included[5] = np.array([[0, 49], [51, world.acknowledged()[5]]])
    lacking = world.answers(evidence=evidence)
    assert "(seq 50): robot 5 has it safely stored, but has not yet" in converged(world, lacking).detail
    assert "(seq 50): robot 5 uses it" in converged(world, [lacking[0], *world.answers()[1:]]).detail


def test_closures_are_excused_only_to_robots_outside_the_group():
    world = gallery()
    closure = next(x.seq for x in world.logs(0) if isinstance(x, m.Closure))

    def without_one_closure(robots):
        evidence = world.evidence(robots)
        evidence.included[0] = np.array([[0, closure - 1], [closure + 1, world.acknowledged()[0]]])
        return world.answers(robots, evidence)

    split = without_one_closure([0, 1]) + world.answers([5])
    assert converged(world, split, [LinkEvent(0, 0, 1, True)]).held
    assert converged(world, split).held is False
    assert (
        f"its own closure (seq {closure}) to robot 5"
        in converged(world, without_one_closure([0, 1, 5])).detail
    )


def test_a_hinge_claimed_as_rigid_fails():
    world = World()
    world.landmarks = {1: world.place([4, 4])}
    world.drive(0, [0, 0], 50, prior=True, sees=[1])
    world.drive(1, [0, 1], 50, sees=[1])
    honest = world.answers()[1]
    assert error_bars(world, honest).held
    claim = replace(honest, poses=replace(honest.poses, frames=["mine"] * 3))
    assert "not rigidly tied" in error_bars(world, claim).detail


def test_a_firm_tie_to_the_mine_must_be_claimed():
    world = gallery()
    solution, (first, *others) = batch.solve(world.logs, world.evidence()), world.answers()
    variables, origin = (
        solution.variables.poses(0, first.poses.ids),
        solution.variables.origin_of("robot:0:0"),
    )
    local = {
        "means": solution.means(variables, origin),
        "covariances": solution.covariances(variables, origin),
    }
    shy = replace(first, poses=replace(first.poses, frames=["robot:0:0"] * len(variables), **local))
    assert error_bars(world, shy).held
    assert "ties firmly" in converged(world, [shy, *others]).detail


def test_leaving_out_landmarks_or_poses_fails(world):
    first = world.answers()[0]
    fewer = replace(first, landmarks=first.landmarks.where(first.landmarks.ids != 14))
    assert "such as 14" in error_bars(world, fewer).detail
    assert (
        "fewer than"
        in error_bars(world, replace(first, poses=first.poses.where(first.poses.ids < 50))).detail
    )


@pytest.mark.parametrize(("ranges", "words"), [([[0, 90], [80, 100]], "twice"), ([[0, 10**6]], "never made")])
def test_impossible_evidence_fails(world, ranges, words):
    first = world.answers()[0]
    evidence = replace(first.evidence, included=first.evidence.included | {5: np.array(ranges)})
    assert words in error_bars(world, replace(first, evidence=evidence)).detail


def test_a_robot_that_gives_no_answer_fails(world):
    answers = [Answer(s.robot, 0, 0, s if s.robot else None) for s in world.answers()]
    verdict = promises.converged(Auditor(world.logs), answers, world.acknowledged(), None)
    assert (verdict.held, verdict.detail) == (False, "robot 0 gave no answer")


def test_a_read_back_finds_what_was_lost_or_changed_but_not_what_was_never_acknowledged(world):
    sent = world.logs(0)[:20]
    assert promises.saved([promises.read_back(0, sent, sent[:15], 14)]).held
    stored = [*sent[:3], msgspec.structs.replace(sent[3], t=9.0), *sent[5:14]]
    assert "lost 2 and changed 1" in promises.saved([promises.read_back(0, sent, stored, 14)]).detail
    assert promises.saved([]).held is None


def test_a_replay_may_change_nothing(world):
    def after(snapshot):
        return promises.repeatable([Repeat("replay", Answer(0, 0, 0, first), Answer(0, 1, 1, snapshot))])

    first = world.answers()[0]
    assert after(widened(first, 1.0004)).held
    assert after(widened(first, 1.001)).held is False
    assert "moved by" in after(spoiled(first, "landmarks", "means", lambda mean: mean + 1e-4)).detail
    assert "rejected" in after(replace(first, evidence=world.evidence(rejected=[]))).detail


@pytest.mark.parametrize(("age_s", "held"), [(60.0, True), (2.0, False), (200.0, False), (None, False)])
def test_a_cut_off_robot_must_own_up_to_the_age_of_its_information(world, age_s, held):
    last = world.acknowledged()
    acknowledgements = {robot: np.array([[39.0, seq - 5], [40.0, seq]]) for robot, seq in last.items()}
    answer = Answer(0, 100.0, 100.1, replace(world.answers()[0], peer_age_s=age_s), last[0], cut_off=True)
    assert promises.cut_off(Auditor(world.logs), [answer], acknowledgements).held is held


def test_a_cut_off_robot_must_use_its_own_newest_measurement(world):
    evidence = world.evidence([0])
    evidence.included[0] = np.array([[0, 99]])
    [stale] = world.answers([0], evidence)
    assert promises.cut_off(Auditor(world.logs), [Answer(0, 0, 0, stale, 99, cut_off=True)]).held
    assert promises.cut_off(Auditor(world.logs), [Answer(0, 0, 0, stale, 100)]).held is False


@pytest.mark.parametrize(("links", "held"), [(None, False), ([LinkEvent(0, 0, 1, True)], True)])
def test_robots_of_one_group_that_hold_the_same_measurements_must_reject_the_same(world, links, held):
    one_more = next((0, x.seq) for x in world.logs(0) if isinstance(x, m.Sighting))
    [odd] = world.answers([5], world.evidence(rejected=[*world.false, one_more]))
    assert converged(world, [odd]).held
    verdict = converged(world, [*world.answers()[:2], odd], links)
    assert verdict.held is held
    assert held or "robot 5 holds the same measurements as robot 0, but other" in verdict.detail
