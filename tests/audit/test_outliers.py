"""What an answer keeps, rejects, calls anonymous and disputes, under both solvers."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.audit.auditor import Auditor, Limits
from driftmap.audit.observed import Answer, Observations
from driftmap.audit.printout import table
from driftmap.audit.report import audit
from driftmap.model import measurements as m
from tests.audit.worlds import World, gallery, widened


@pytest.fixture(params=[Limits(), Limits(plain_measurements=0)], ids=["plain", "streamed"])
def judge(request):
    def report(world, snapshots, truth=True, **more):
        answers = [Answer(s.robot, 30, 30, s.to_json()) for s in snapshots]
        truth = world.truth() if truth else None
        run = Observations("test", world.logs, world.acknowledged(), answers, truth=truth, **more)
        return audit(run, workers=1, limits=request.param)

    return report


def holds(report):
    return [verdict.held for verdict in report.promises[2:4]] == [True, True]


def rejecting(world, names):
    return world.answers(evidence=world.evidence(rejected=[*world.false, *names]))


def names_of(world, kind, **fields):
    wanted = ((robot, x) for robot, log in world.by_robot.items() for x in log if isinstance(x, kind))
    return [(robot, x.seq) for robot, x in wanted if all(getattr(x, k) == v for k, v in fields.items())]


def edit(world, name, **fields):
    log = world.by_robot[name[0]]
    log[name[1]] = msgspec.structs.replace(log[name[1]], **fields)


def again(world, name, by=None, **fields):
    robot = name[0] if by is None else by
    world.by_robot[robot].append(world.by_robot[name[0]][name[1]])
    edit(world, copy := (robot, len(world.by_robot[robot]) - 1), seq=copy[1], t=99.0, **fields)
    return copy


def test_keeping_a_false_closure_that_the_rest_contradict_fails(judge):
    world = gallery()
    assert holds(judge(world, world.answers()))
    verdict = judge(world, world.answers(evidence=world.evidence(rejected=[]))).promises[3]
    assert verdict.held is False and "1 false closure that the good measurements" in verdict.detail


def test_keeping_a_false_closure_that_fits_does_not(judge):
    world = gallery()
    world.false.append(world.close(0, 30, 5, 30))
    assert holds(judge(world, world.answers(evidence=world.evidence(rejected=world.false[:1]))))


def test_a_false_closure_so_stiff_that_the_path_gives_way_to_it_is_found_out():
    world = World()
    world.drive(0, [0, 0], 100, prior=True)
    name = world.close(0, 0, 0, 198, false=True)
    edit(world, name, information=(1e8 * np.eye(3)).tolist())
    [kept] = world.answers(evidence=world.evidence(rejected=[]))
    run = Observations(
        "test", world.logs, world.acknowledged(), [Answer(0, 30, 30, kept)], truth=world.truth()
    )
    assert "keeps 1 false closure" in audit(run).promises[3].detail


def test_a_true_survey_may_not_go_and_a_false_one_is_named_with_its_residual(judge):
    world = gallery()
    world.survey([1], 35)
    world.survey([1], 42)
    [false] = names_of(world, m.Survey, landmark=42)
    edit(world, false, value=(world.landmarks[42] + np.array([3.0, 0.0])).tolist())
    world.false.append(false)
    report = judge(world, world.answers())
    [survey] = report.rejections.surveys
    assert holds(report) and (survey.landmark, survey.false) == (42, True)
    assert survey.residual_m == pytest.approx(3, abs=0.1) and "Rejected surveys" in table(report)
    for truth in True, False:
        report = judge(world, rejecting(world, names_of(world, m.Survey, landmark=35)), truth)
        assert "rejects the true survey of tag 35" in report.promises[3].detail


@pytest.mark.parametrize("is_joined", [False, True])
def test_anchors_outvote_a_false_prior_only_if_measurements_lead_to_them(is_joined):
    world = gallery()
    world.survey([1], 35)
    world.landmarks[99] = world.place([10, 52])
    world.drive(7, [0, 50], 20, prior=True, sees={99: world.landmarks[99]})
    world.survey([7], 99)
    prior, survey = names_of(world, m.PosePrior)[-1], names_of(world, m.Survey, landmark=99)[0]
    edit(world, prior, value=(world.by_robot[7][prior[1]].value + np.array([5.0, 0, 0])).tolist())
    if is_joined:
        world.close(7, 0, 0, 0)
    evidence = world.evidence(rejected=[*world.false, survey])
    world.false.append(prior)
    answers = [Answer(s.robot, 30, 30, s) for s in world.answers(evidence=evidence)]
    run = Observations("test", world.logs, world.acknowledged(), answers, truth=world.truth())
    assert audit(run, workers=1).promises[3].held is not is_joined


def test_a_true_survey_that_biased_odometry_contradicts_may_not_go_either(judge):
    world = World()
    world.landmarks = {1: world.place([29, 2])}
    world.drive(0, [0, 0], 100, prior=True)
    world.sight(0, 198, 1)
    world.survey([0], 1)
    for robot, seq in names_of(world, m.Odometry):
        edit(world, (robot, seq), value=(np.array(world.logs(0)[seq].value) * [1.1, 1, 1]).tolist())
    verdict = judge(world, rejecting(world, names_of(world, m.Survey))).promises[3]
    assert verdict.held is False and "survey of tag 1, and ends" in verdict.detail


@pytest.mark.parametrize("sees", [True, False])
def test_a_rejected_step_or_prior_leaves_a_path_in_parts(judge, sees):
    world = gallery()
    world.drive(7, [0, 2], 100, prior=True, sees=world.landmarks if sees else ())
    step, prior = names_of(world, m.Odometry, to=100)[-1], names_of(world, m.PosePrior)[-1]
    edit(world, step, value=[5.0, 0.0, 1.0])
    edit(world, prior, value=[50.0, 0.0, 1.0])
    world.false += [step, prior]
    answers = world.answers()
    assert set(answers[-1].poses.frames) == ({"mine"} if sees else {"robot:7:0", "robot:7:100"})
    report = judge(world, answers)
    assert holds(report) and report.rejections.false_rejected == 3


@pytest.mark.parametrize("listed", [True, False])
def test_repeats_count_once_whether_or_not_the_copies_are_listed(judge, listed):
    world = gallery()
    once = world.answers()
    originals = [*names_of(world, m.Sighting)[:200], *names_of(world, m.Odometry)[:50], (0, 0)]
    copies = [again(world, name) for name in originals]
    for name in names_of(world, m.Closure, peer=5):
        told = world.by_robot[0][name[1]]
        back = world.group.inverse(np.array(told.value)).round(6).tolist()
        copies.append(again(world, name, 5, pose=told.peer_pose, peer=0, peer_pose=told.pose, value=back))
    evidence = world.evidence(rejected=world.false + copies * listed)
    report = judge(world, [replace(answer, evidence=evidence) for answer in once])
    assert holds(report) and not report.rejections.good_rejected
    assert (report.error_bars.median_ratio, report.accuracy.worst_m) == pytest.approx((1, 0), abs=1e-4)


def test_two_measurements_of_one_closure_count_twice():
    world = gallery()
    before = batch.solve(world.logs, world.evidence()).redundancy
    world.close(5, 4, 0, 0)
    assert batch.solve(world.logs, world.evidence()).redundancy == before + 3


def moved_tag():
    """Tag 14 hangs a metre further on when robot 7 passes."""
    world = gallery()
    old = world.landmarks[14]
    world.landmarks[14] = old + np.array([1.0, 0.0])
    world.drive(7, [0, 2], 100, sees=world.landmarks)
    world.landmarks[14] = old
    world.false += [name for name in names_of(world, m.Sighting, landmark=14) if name[0] == 7]
    return world


def disputing(snapshot, tag, spread_m):
    tags, covariances = snapshot.landmarks, snapshot.landmarks.covariances.copy()
    covariances[tags.ids == tag, 0, 0] += spread_m**2
    return replace(snapshot, landmarks=replace(tags, covariances=covariances, disputed=np.array([tag])))


@pytest.mark.parametrize("anonymous", [True, False])
@pytest.mark.parametrize("truth", [True, False])
def test_a_tag_in_two_places_must_be_disputed_with_an_ellipse_over_both(judge, anonymous, truth):
    world = moved_tag()
    track = np.array([[7, 0, world.acknowledged()[7], 14, 0]])
    evidence = replace(world.evidence(rejected=world.false[:1]), anonymous=track)
    answers = world.answers(evidence=evidence if anonymous else None)
    assert answers[0].landmarks.ids.tolist() == sorted(world.landmarks)
    report = judge(world, [disputing(s, 14, 1.0) for s in answers], truth)
    assert holds(report)
    assert report.rejections.false_rejected + report.rejections.good_rejected == len(world.false)
    assert "does not call tag 14 disputed" in judge(world, answers, truth).promises[2].detail
    narrow = [disputing(s, 14, 0.1) for s in answers]
    assert "misses its other place" in judge(world, narrow, truth).promises[2].detail


def test_an_anonymous_track_still_holds_its_poses():
    world = moved_tag()
    track = np.array([[7, 0, world.acknowledged()[7], 14, 0]])
    anonymous = replace(world.evidence(rejected=world.false[:1]), anonymous=track)
    solution = batch.solve(world.logs, anonymous)
    for name in world.false[1:]:
        edit(world, name, landmark=99)
    renamed = batch.solve(world.logs, world.evidence(rejected=world.false[:1]))
    assert solution.poses(7).covariances == pytest.approx(renamed.poses(7).covariances, rel=1e-6)


def test_rows_of_one_track_are_one_landmark(judge):
    world = moved_tag()
    old, world.landmarks[14] = world.landmarks[14], world.landmarks[14] + np.array([1.0, 0.0])
    world.drive(8, [0, 2], 100, sees=world.landmarks)
    world.landmarks[14] = old
    world.false += [name for name in names_of(world, m.Sighting, landmark=14) if name[0] == 8]
    joined, apart = (
        replace(
            world.evidence(rejected=world.false[:1]),
            anonymous=np.array([[7, 0, 10**6, 14, 0], [8, 0, 10**6, 14, track]]),
        )
        for track in (0, 1)
    )
    assert batch.solve(world.logs, joined).redundancy == batch.solve(world.logs, apart).redundancy + 2
    answers = [disputing(s, 14, 1.0) for s in world.answers(evidence=joined)]
    assert holds(judge(world, answers))
    assert not holds(judge(world, [replace(s, evidence=apart) for s in answers]))


def test_no_tag_is_disputed_in_a_clean_mine_or_for_misreadings_of_another(judge):
    world = gallery()
    assert (
        "calls tag 14 disputed"
        in judge(world, [disputing(s, 14, 1.0) for s in world.answers()]).promises[2].detail
    )
    for name in names_of(world, m.Sighting, landmark=14)[:70]:
        edit(world, name, landmark=21)
        world.false.append(name)
    assert holds(judge(world, world.answers()))


def test_a_scale_error_fails_on_coverage_unless_the_noise_is_known_to_be_misstated(judge):
    world = World()
    world.drive(0, [0, 0], 300, prior=True)
    for name in names_of(world, m.Odometry):
        edit(world, name, value=(np.array(world.logs(0)[name[1]].value) * [1.03, 1, 1]).tolist())
    verdict = judge(world, world.answers()).promises[2]
    assert verdict.held is False and "true positions" in verdict.detail
    verdict = judge(world, world.answers(), noise_as_stated=False).promises[2]
    assert verdict.held and "warning" in verdict.detail


def test_honest_error_bars_pass_though_a_run_s_errors_all_move_together():
    shares = []
    for seed in range(40):
        world = World(seed=seed)
        world.drive(0, [0, 0], 100, prior=True)
        answers = [Answer(0, 30, 30, world.answers()[0])]
        report = audit(Observations("test", world.logs, world.acknowledged(), answers, truth=world.truth()))
        assert report.held
        shares.append(report.coverage.inside / report.coverage.total)
    assert min(shares) <= 0.6


@pytest.mark.parametrize(("good_priors", "held"), [(1, True), (2, False)])
def test_error_bars_may_span_two_priors_only_while_it_is_one_against_one(judge, good_priors, held):
    world = gallery(anchored=False)
    for robot in range(7, 8 + good_priors):
        world.drive(robot, [0, 2], 40, prior=True, sees=world.landmarks)
    edit(world, (7, 0), value=[9.0, 2.0, 0.0])
    world.false.append((7, 0))
    assert holds(judge(world, [widened(s, 100.0) for s in world.answers()])) is held


@pytest.mark.parametrize("wide", [range(100, 112), range(112)])
def test_a_robot_may_give_wide_error_bars_only_in_a_district_that_is_one_against_one(wide):
    world = gallery()
    world.survey([1], 35)
    far = {100 + n: world.place([n, 52 - 4 * (n % 2)]) for n in range(12)}
    world.landmarks |= far
    world.drive(7, [0, 50], 40, prior=True, sees=far)
    world.survey([7], 100)
    [survey] = names_of(world, m.Survey, landmark=100)
    edit(world, survey, value=world.place([9, 52]).tolist())
    world.false.append(survey)
    answers = world.answers()
    tags = answers[0].landmarks  # They all share it.
    tags.covariances[np.isin(tags.ids, wide)] *= 1e4
    run = [Answer(snapshot.robot, 30, 30, snapshot) for snapshot in answers]
    report = audit(
        Observations("test", world.logs, world.acknowledged(), run, truth=world.truth()), workers=1
    )
    assert report.promises[3].held is (len(wide) == 12), report.promises[3].detail


def parked(sigma):
    world = gallery()
    last = world.poses[0][198]
    for n in range(198, 258):
        world.poses[0][n + 1] = last
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=[0.0, 0.0, 0.0], sigma=[sigma] * 3)
    return world


def test_steps_with_next_to_no_noise_cost_the_batch_no_digits():
    [finding] = Auditor(parked(1e-8).logs).examine_alike([parked(1e-5).answers()[0]])
    assert (finding.smallest_ratio, finding.median_ratio) == pytest.approx((1, 1), abs=2e-4)


def test_long_steps_with_no_error_have_no_cost(judge):
    world = World()
    world.add(m.PosePrior, 0, pose=0, value=[0, 0, 0], sigma=[1e-3] * 3)
    for n in range(4):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=[2e4, 0, np.pi / 2], sigma=[3e-6, 3e-6, 1e-3])
    world.add(m.Closure, 0, pose=4, peer=0, peer_pose=1, value=[2e4, 0, np.pi / 2], sigma=[3e-6, 3e-6, 1e-3])
    assert 0 <= judge(world, world.answers(), truth=False).batches[0].cost < 1e-6
