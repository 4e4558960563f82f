"""Wrong answers that the audit once passed."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.observed import Answer, Query
from driftmap.audit.report import audit
from driftmap.model import measurements as m
from driftmap.model.answers import PosesJson, estimates_to_json
from driftmap.model.source import LinkEvent
from tests.audit.test_promises import converged
from tests.audit.test_report import CHAIN, partial, run_of
from tests.audit.worlds import World, gallery, spoiled, widened

FEW_SAMPLES = Limits(plain_measurements=0, direct_work=0, sampled_covariances=4)


@pytest.fixture(scope="module")
def world():
    return gallery()


def scaled(snapshot, part, times):
    estimates = getattr(snapshot, part)
    covariances = estimates.covariances * np.reshape(times, (-1, 1, 1)) ** 2
    return replace(snapshot, **{part: replace(estimates, covariances=covariances)})


def error_bars(world, answers, limits=FEW_SAMPLES):
    findings = Auditor(world.logs, limits=limits).examine_alike(answers)
    return promises.error_bars(findings), sum(finding.unproven for finding in findings)


@pytest.mark.parametrize("tight", range(0, 7, 2))
def test_one_covariance_that_is_a_little_tight_is_found_among_many_that_are_in_doubt(world, tight):
    first, *others = world.answers()
    times = np.where(np.arange(len(first.landmarks.ids)) == tight, 0.998, 1.0)
    assert error_bars(world, [scaled(first, "landmarks", times), *others])[0].held is False


@pytest.mark.parametrize("times", [1.0, 1.01])
def test_covariances_under_their_bound_are_all_proved(world, times):
    answers = [scaled(scaled(s, "landmarks", times), "poses", times) for s in world.answers()]
    verdict, unproven = error_bars(world, answers)
    assert verdict.held and not unproven


def test_covariances_that_there_was_no_time_to_prove_are_not_called_held(world, monkeypatch):
    monkeypatch.setattr("driftmap.audit.streamed.solution._ROUND", 1)
    verdict, unproven = error_bars(world, world.answers(), replace(FEW_SAMPLES, proving_s=0.0))
    assert verdict.held is None and f"{unproven} of" in verdict.detail


def test_a_robot_may_not_say_settled_while_a_heading_is_off(world):
    off = spoiled(world.answers()[1], "poses", "means", lambda mean: mean + np.array([0, 0, 0.002]))
    assert "2.00 mrad" in audit(run_of(world, [Answer(1, 101, 101, off, settled_s=101)])).failures[0]


@pytest.mark.parametrize(("flaps", "held"), [(False, False), (True, True)])
def test_in_mid_shift_only_a_flap_excuses_a_settled_robot_that_is_8_s_behind(world, flaps, held):
    changes = [(0.0, link) for link in CHAIN]
    changes += [(43.0, LinkEvent(0, 1, 5, False)), (46.0, LinkEvent(0, 1, 5, True))] * flaps
    acknowledgements = {r: np.array([[42.0, 150], [99.0, last]]) for r, last in world.acknowledged().items()}
    timed = [Answer(0, 50, 50, partial(world, 0, 100), settled_s=50)]
    report = audit(run_of(world, timed, acknowledgements=acknowledgements, link_changes=changes))
    assert (not report.failures) is held


@pytest.mark.parametrize(("off_m", "held"), [(0.0, True), (0.02, False)])
def test_a_settled_robot_may_not_give_a_planner_wrong_means(world, off_m, held):
    snapshot = world.answers()[1]
    poses = spoiled(snapshot, "poses", "means", lambda mean: mean + np.array([off_m, 0, 0])).poses
    reply = msgspec.json.encode(PosesJson(robot=1, peer_age_s=1.0, poses=estimates_to_json(poses)))
    queries = [Query(Answer(1, 131, 131, snapshot, settled_s=131), "poses", reply)]
    assert audit(run_of(world, queries=queries)).held is held


@pytest.mark.parametrize("fault", ["none", "lacks", "counts twice", "never made"])
def test_a_destroyed_log_leaves_unchecked_only_what_needs_its_measurements(world, fault):
    run, made = run_of(world), world.acknowledged()[5] + 1
    evidence = world.evidence()
    if fault == "lacks":
        evidence.included[1] = evidence.included[1] - [0, 5]
    if fault == "counts twice":
        evidence.included[1] = np.vstack([evidence.included[1], [[3, 3]]])
    answers = [replace(a, body=replace(a.body, evidence=evidence), settled_s=130.0) for a in run.answers[:2]]
    report = audit(
        replace(
            run,
            logs=lambda robot: world.logs(robot) if robot != 5 else [],
            acknowledged={**run.acknowledged, 5: -1},
            answers=answers,
            unlogged={5: made - (fault == "never made")},
        )
    )
    expected = {"none": [None, None], "lacks": [None, False]}.get(fault, [False, False])
    assert [verdict.held for verdict in report.promises[2:4]] == expected
    assert bool(report.failures) is (fault == "lacks")


@pytest.mark.parametrize(("count", "held"), [(4, True), (20, False)])
def test_rejecting_a_few_good_sightings_in_a_hundred_fails(world, count, held):
    names = [(r, x.seq) for r in world.by_robot for x in world.logs(r) if isinstance(x, m.Sighting)]
    polar = [(r, seq) for r, seq in names if world.logs(r)[seq].model != "position"]
    assert 0.05 * len(polar) > 20
    answers = world.answers(evidence=world.evidence(rejected=world.false + polar[::30][:count]))
    assert converged(world, answers).held is held


def with_contested_districts():
    """They outnumber the gallery, whose own prior and surveys all agree."""
    world = gallery()
    world.survey([1], 35)
    for robot in range(7, 11):
        tags = {100 * robot + n: world.place([n, 50 * robot + 2 - 4 * (n % 2)]) for n in range(3)}
        world.landmarks |= tags
        world.drive(robot, [0, 50 * robot], 10, prior=True, sees=tags)
        for tag in tags:
            wrong = {"value": (tags[tag] + 9 * tag % 7 + 3).tolist(), "sigma": [0.005] * 2}
            world.false.append(world.add(m.Survey, robot, landmark=tag, **wrong))
    return world


def test_conflicts_elsewhere_excuse_neither_inflated_error_bars_nor_a_rejected_true_survey():
    world = with_contested_districts()
    first, *others = world.answers()
    assert converged(world, [first, *others]).held
    assert "inflates" in converged(world, [scaled(first, "poses", 3.0), *others]).detail
    survey = next((1, x.seq) for x in world.logs(1) if isinstance(x, m.Survey) and x.landmark == 35)
    answers = world.answers(evidence=world.evidence(rejected=[*world.false, survey]))
    assert "true survey of tag 35" in converged(world, answers).detail


@pytest.mark.parametrize(("closures", "held"), [(4, True), (14, True), (60, False), (380, False)])
def test_quiet_residuals_rule_out_bending_only_if_there_are_enough_of_them(closures, held):
    world = World()
    world.add(m.PosePrior, 0, pose=0, value=[0, 0, 0], sigma=[1e-3] * 3)
    for n in range(400):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=[1, 0, 0], sigma=[0.005, 0.005, 0.003])
    for n in range(closures):
        value = world.rng.normal([2, 0, 0], 0.03).tolist()
        world.add(m.Closure, 0, pose=n, peer=0, peer_pose=n + 2, value=value, sigma=[0.1] * 3)
    [answer] = world.answers()
    poses = replace(answer.poses, covariances=answer.poses.covariances * np.outer([4, 1, 1], [4, 1, 1]))
    assert converged(world, [replace(answer, poses=poses)], truth=False).held is held


@pytest.mark.parametrize(("limits", "is_bounded"), [(Limits(), False), (FEW_SAMPLES, True)])
def test_a_sigma_ratio_to_an_upper_bound_is_labelled_so(world, limits, is_bounded):
    verdict, _ = error_bars(world, [widened(answer, 1.4) for answer in world.answers()], limits)
    assert verdict.held and ("to an upper bound" in verdict.detail) is is_bounded


def test_no_solve_is_begun_once_the_time_for_proving_is_up(world):
    steps, limits = [], replace(FEW_SAMPLES, sampled_covariances=400, proving_s=0.0)
    findings = Auditor(world.logs, limits=limits, progress=steps.append).examine_alike(world.answers())
    assert promises.error_bars(findings).held is None
    assert not [step for step in steps if "covariances" in step]
