"""The streamed solve against the plain one, on evidence small enough for both."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.batch import everything
from driftmap.audit.checks.compare import Part, TrueValues, sigma_ratios
from driftmap.audit.observed import Answer, Observations
from driftmap.audit.report import audit
from driftmap.audit.solving.problem import MINE
from driftmap.audit.streamed.desk import Desk
from driftmap.audit.streamed.desks import DeskError, LocalDesks, ask
from driftmap.audit.streamed.requests import Comparing, Dating, Summarising, request_from
from driftmap.formats import open_source
from tests.audit.worlds import World, gallery, perfect_answers, spoiled, widened

DIRECT = Limits(plain_measurements=0)
ITERATED = Limits(plain_measurements=0, direct_work=0, sampled_covariances=400)
PART = np.array([[0, 200]])


def assert_exact(findings):
    for finding in findings:
        assert finding.compared and not finding.faults and not finding.unproven
        assert max(finding.worst_m, finding.worst_rad) < 1e-5
        assert finding.smallest_ratio == pytest.approx(1, abs=5e-4)
        assert finding.median_ratio == pytest.approx(1, abs=2e-4)


@pytest.mark.parametrize("limits", [DIRECT, ITERATED])
@pytest.mark.parametrize("anchored", [True, False])
@pytest.mark.parametrize("dim", [2, 3])
def test_it_finds_the_plain_solution(dim, anchored, limits):
    world = gallery(dim, anchored=anchored, offset=3e6)
    answers, auditor = world.answers(), Auditor(world.logs, limits=limits)
    assert_exact(auditor.examine_alike(answers))
    streamed, plain = auditor.solution(answers[0]), Auditor(world.logs).solution(answers[0])
    assert (streamed.method, streamed.redundancy) == ("streamed", plain.redundancy)
    assert streamed.cost == pytest.approx(plain.cost, rel=1e-6)


@pytest.mark.parametrize("scenario", ["straight", "untagged", "tight-closures"])
def test_it_finds_the_plain_solution_of_a_scenario_on_several_cores(scenario):
    shift = open_source(scenario, robots=4, overrides={"duration_s": 60, "partitions": []})
    evidence = everything(shift.measurements, shift.robots, shift.truth().false)
    answers = perfect_answers(shift.measurements, evidence, shift.robots)
    auditor = Auditor(shift.measurements, workers=2, limits=replace(ITERATED, sampled_covariances=16))
    for finding in auditor.examine_alike(answers):
        assert finding.worst_m < 1e-5
        assert finding.smallest_ratio > 0.9995


def test_robots_that_gave_no_answer_are_solved_for_all_the_same():
    world = gallery()
    assert_exact([Auditor(world.logs, limits=ITERATED).examine(world.answers()[1])])


def test_hinges_and_robots_held_only_by_closures():
    world = World()
    world.landmarks = {1: world.place([904, 4]), 2: world.place([900, 14])}
    world.drive(0, [900, 0], 50, prior=True, sees=[1])
    world.drive(1, [900, 1], 50, sees=[1, 2], heading=2.0)
    world.drive(2, [900, 2], 50)
    world.close(2, 10, 0, 12)
    world.close(2, 70, 0, 72)
    assert_exact(Auditor(world.logs, limits=ITERATED).examine_alike(world.answers()))


@pytest.mark.parametrize("limits", [DIRECT, ITERATED])
@pytest.mark.parametrize("dim", [2, 3])
def test_closures_to_a_pose_that_has_not_come_tie_their_own_ends_together(dim, limits):
    world = World(dim)
    world.drive(0, [900, 0, 0], 50, prior=True)
    world.drive(1, [900, 2, 0], 50, prior=True, heading=0.5)
    last = len(list(world.logs(1))) - 20
    for pose in 10, 30, 90:
        world.close(0, pose, 1, 88)
    evidence = world.evidence()
    evidence.included[1] = np.array([[0, last]])
    answers, auditor = world.answers([0], evidence), Auditor(world.logs, limits=limits)
    assert_exact(auditor.examine_alike(answers))
    streamed, plain = auditor.solution(answers[0]), Auditor(world.logs).solution(answers[0])
    assert (streamed.method, streamed.redundancy) == ("streamed", plain.redundancy)


def converged(world, snapshots):
    answers = [Answer(s.robot, 0, 0, s) for s in snapshots]
    return promises.converged(Auditor(world.logs, limits=ITERATED), answers, world.acknowledged(), None)


@pytest.mark.parametrize("part", ["landmarks", "poses"])
@pytest.mark.parametrize("shift_m", [0.012, 2.0])
def test_it_starts_from_spoiled_answers_and_still_measures_how_far_off_they_are(part, shift_m):
    world = gallery()
    answers = [spoiled(s, part, "means", lambda x: x + shift_m * np.eye(len(x))[1]) for s in world.answers()]
    assert f"is {shift_m * 1e3:.1f} mm" in converged(world, answers).detail


def test_answers_that_agree_with_each_other_but_ignore_the_closures_are_found_out():
    world = gallery()
    closures = [(0, x.seq) for x in world.logs(0) if hasattr(x, "peer")]
    lazy = world.answers(evidence=world.evidence(rejected=world.false + closures))
    claims = [replace(s, evidence=world.evidence()) for s in lazy]
    streamed, plain = (Auditor(world.logs, limits=x).examine_alike(claims) for x in (ITERATED, None))
    assert [f.worst_m for f in streamed] == pytest.approx([f.worst_m for f in plain], abs=1e-6)
    assert max(f.worst_m for f in streamed) > 0.004


def test_an_answer_that_lacks_a_landmark_fails():
    world = gallery()
    answers = [replace(s, landmarks=s.landmarks.where(s.landmarks.ids != 14)) for s in world.answers()]
    assert "such as 14" in converged(world, answers).detail


def test_answers_given_as_json_are_read_at_the_desks_and_judged_as_the_plain_solve_judges_them():
    world = gallery(anchored=False)
    good = world.answers()
    early = world.answers([1], replace(good[0].evidence, included=good[0].evidence.included | {5: PART}))[0]
    off = spoiled(good[2], "poses", "means", lambda x: x + np.array([0.02, 0, 0]))
    timed = [(101, early), (102, off), *((103 + s.robot, s) for s in good)]

    def report(limits):
        def answer(at_s, snapshot):
            return Answer(snapshot.robot, at_s, at_s + 0.5, snapshot.to_json())

        finals, earlier = [answer(130, widened(s, 1.1)) for s in good], [answer(*each) for each in timed]
        run = Observations(
            "test", world.logs, world.acknowledged(), finals, None, 100, earlier, world.truth()
        )
        return audit(run, workers=2, limits=limits)

    streamed, plain = report(ITERATED), report(None)
    assert streamed.held and (streamed.settling.unsettled_s, streamed.settling.settle_s) == (2, 8.5)
    assert [m.worst_m for m in streamed.settling.series] == pytest.approx(
        [m.worst_m for m in plain.settling.series], abs=1e-5
    )
    assert (streamed.coverage, streamed.rejections) == (plain.coverage, plain.rejections)
    # The bounds vouch for every covariance, and the sample says how much they understate the ratio.
    [batch] = streamed.batches
    assert not streamed.error_bars.unproven and batch.sampled
    assert 1 < 1.1 / streamed.error_bars.median_ratio < batch.slack < 1.1


def test_a_desk_refuses_what_is_not_one_of_its_requests():
    desks = LocalDesks(Desk(gallery().logs, lambda _: None), 1)
    for request in (Dating(0, np.array(["text"])), Dating(0, {"run": "this"}), Summarising(0, 7, True)):
        with pytest.raises(DeskError):
            ask(desks, [request])


def test_a_small_sample_finds_error_bars_that_are_all_a_little_tight_or_one_that_is_very():
    world = gallery()

    def verdict(answers):
        auditor = Auditor(world.logs, limits=replace(ITERATED, sampled_covariances=4))
        return promises.error_bars(auditor.examine_alike(answers))

    first, *others = answers = world.answers()
    assert verdict(answers).held
    assert verdict([widened(s, 0.998) for s in answers]).held is False
    assert verdict([spoiled(first, "poses", "covariances", lambda c: c / 4), *others]).held is False


def test_the_closures_beside_a_pose_prove_most_of_what_they_have_tightened():
    shift = open_source("tight-closures", robots=6, overrides={"duration_s": 120, "partitions": []})
    evidence, steps = everything(shift.measurements, shift.robots, shift.truth().false), []
    answers = [widened(x, 1.02) for x in perfect_answers(shift.measurements, evidence, shift.robots)]
    findings = Auditor(shift.measurements, limits=ITERATED, progress=steps.append).examine_alike(answers)
    assert not any(finding.unproven or finding.smallest_ratio < 0.9995 for finding in findings)
    near, *whole = (step for step in steps if "covariances" in step)
    assert near.endswith("the closures beside them")
    assert sum(int(step.split()[2]) for step in whole) < int(near.split()[2]) / 10


@pytest.mark.parametrize("anchored", [True, False])
@pytest.mark.parametrize("dim", [2, 3])
def test_more_closures_beside_a_pose_give_a_nearer_bound_and_all_of_them_its_covariance(dim, anchored):
    world = gallery(dim, anchored=anchored)
    answers = world.answers()
    streamed = Auditor(world.logs, limits=ITERATED).solution(answers[0], answers)
    kept, origin = streamed.kept, MINE if anchored else 1
    poses = [*streamed.plan.ends.tolist(), *range(2, kept.variables.first_landmark, 3)]
    groups = [kept.coordinates(np.array([pose]), origin) for pose in poses]
    (bounds, few), (_, every) = (
        np.array([*streamed.coupled.beside(poses, groups, nearest)]).swapaxes(0, 1) for nearest in (1, 1000)
    )
    plain = Auditor(world.logs).solution(answers[0])
    found = plain.variables.poses_of_many(*kept.variables.names_of(np.array(poses)))
    exact, real = plain.covariances(found, origin), np.array(poses) != origin
    assert sigma_ratios(every[real], exact[real]) == pytest.approx(1, abs=2e-4)
    for wider, narrower in (bounds, few), (few, every):
        ratios = sigma_ratios(wider[real], narrower[real])
        assert ratios.min() > 1 - 1e-9 and ratios.max() > 1.0001


def test_the_truth_of_a_large_run_is_made_at_the_desks_and_only_for_the_solved_poses():
    shift = open_source("underfold", robots=3, overrides={"duration_s": 30, "partitions": []})
    evidence, asked = everything(shift.measurements, shift.robots, shift.truth().false), []
    answers = perfect_answers(shift.measurements, evidence, shift.robots)

    def truths(robots):
        asked.extend(robots)
        return shift.truth(robots)

    desks = LocalDesks(Desk(shift.measurements, shift.truth), 1)
    auditor = Auditor(shift.measurements, truths, limits=ITERATED, desks=desks)
    auditor.keep([(robot, pose) for robot in shift.robots for pose in (20, 21)])
    solution = auditor.solution(answers[0])
    truth, whole = auditor.true_values(solution), TrueValues(shift.truth())
    assert not asked
    for robot in shift.robots:
        ids = np.array([20, 21])
        part = Part("pose", "mine", MINE, ids, solution.variables.poses(robot, ids), *[ids] * 3)
        true = truth.of(part, robot, solution)
        assert np.isfinite(true[0]).all()
        np.testing.assert_array_equal(true, whole.of(part, robot, solution))


def test_wide_answers_cost_a_few_copies_of_the_calibration_and_not_one_for_each_robot():
    settings = {"duration_s": 10, "noise.odometry_scale": 1.02}
    shift, sizes = open_source("underfold", robots=16, overrides=settings), []
    evidence = everything(shift.measurements, shift.robots, shift.truth().false)
    answers = perfect_answers(shift.measurements, evidence, shift.robots)
    answers = [widened(answer, 3.0) for answer in answers]

    class Metered(LocalDesks):
        def exchange(self, parcels):
            if isinstance(request_from(parcels[0][1]), Comparing):
                sizes.append(sum(len(request) for _, request in parcels))
            return super().exchange(parcels)

    desks = Metered(Desk(shift.measurements, shift.truth), 1)
    auditor = Auditor(shift.measurements, limits=DIRECT, desks=desks)
    findings = auditor.examine_alike(answers, final=True)
    without, with_errors = sizes
    assert 0 < with_errors - without < 3 * auditor.solution(answers[0]).errors.nbytes
    for found, plain in zip(findings, Auditor(shift.measurements).examine_alike(answers), strict=True):
        excess = np.median(plain.excesses["landmark"])
        assert np.median(found.excesses["landmark"]) == pytest.approx(excess, rel=1e-3) and excess < 2.9
