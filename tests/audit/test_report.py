from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit.auditor import Limits
from driftmap.audit.network import Network
from driftmap.audit.observed import Answer, Observations, ReadBack, Repeat, Stop, Traffic, Usage
from driftmap.audit.printout import table
from driftmap.audit.report import UNFINISHED, Report, audit, exit_code
from driftmap.model.source import LinkEvent
from tests.audit.worlds import World, gallery, spoiled

CHAIN = [LinkEvent(0, 0, 1, True), LinkEvent(0, 1, 5, True)]


@pytest.fixture(scope="module")
def world():
    return gallery()


def run_of(world, timed=(), at_s=130.0, **more):
    answers = [Answer(s.robot, at_s, at_s, s) for s in world.answers()]
    return Observations("test", world.logs, world.acknowledged(), answers, CHAIN, 100.0, timed, **more)


def partial(world, robot, last_of_5):
    evidence = world.evidence()
    evidence.included[5] = np.array([[0, last_of_5]])
    return world.answers([robot], evidence)[0]


def test_the_settle_time_is_when_the_last_robot_settled_for_good(world):
    timed = [Answer(s.robot, t, t + 0.1, s) for s in world.answers() for t in (101, 104, 107)]
    timed.append(Answer(1, 105, 105.1, partial(world, 1, 200)))
    report = audit(run_of(world, timed))
    assert (report.settling.unsettled_s, report.settling.settle_s) == pytest.approx((5, 7.1))
    assert [moment.settled for moment in report.settling.series] == [3, 3, 2, 3, 3]
    assert report.held


@pytest.mark.parametrize(("arrived_s", "held"), [(130.0, True), (130.2, False), (400.0, False)])
def test_the_slowest_right_answer_must_have_arrived_by_30_s(world, arrived_s, held):
    timed = [Answer(s.robot, 129.0, arrived_s if s.robot == 5 else 129.1, s) for s in world.answers()]
    assert audit(run_of(world, timed, at_s=500.0)).promises[3].held is held


def test_answers_asked_for_too_soon_leave_promise_4_unchecked_unless_they_claim_to_be_settled(world):
    first, *others = world.answers()
    off = spoiled(first, "landmarks", "means", lambda mean: mean + 0.02)

    def verdict(snapshot, settled_s):
        answers = [Answer(s.robot, 101.0, 101.0, s, settled_s=settled_s) for s in (snapshot, *others)]
        return audit(replace(run_of(world), answers=answers)).promises[3]

    assert verdict(off, None).held is verdict(partial(world, 0, 200), 101.0).held is None
    assert "only 1 s of the 30" in verdict(off, None).detail
    assert (verdict(off, 101.0).held, verdict(first, None).held) == (False, True)


@pytest.mark.parametrize(("said_s", "held"), [(None, True), (103.0, True), (109.0, False)])
def test_a_robot_may_not_say_settled_while_it_lacks_what_is_more_than_a_few_seconds_old(world, said_s, held):
    report = audit(run_of(world, [Answer(1, 102, 102, partial(world, 1, 200), settled_s=said_s)]))
    assert report.promises[3].held and report.held is held
    assert ('robot 1 said "settled" 9.0 s after the stop' in table(report)) is not held


def test_a_robot_may_not_say_settled_while_it_is_off_or_far_behind_in_mid_shift(world):
    off = spoiled(world.answers()[1], "landmarks", "means", lambda mean: mean + np.array([0.02, 0]))
    assert "was 20.0 mm from" in audit(run_of(world, [Answer(1, 101, 101, off, settled_s=101)])).failures[0]
    acknowledgements = {r: np.array([[30.0, 150], [99.0, last]]) for r, last in world.acknowledged().items()}
    timed = [Answer(0, 50, 50, partial(world, 0, 100), settled_s=50)]
    assert "20 s behind robot 5" in audit(run_of(world, timed, acknowledgements=acknowledgements)).failures[0]


def test_a_promise_that_nothing_tried_is_not_called_held(world):
    last, [first, *_] = world.acknowledged(), world.answers()
    before, after = (
        Answer(0, 130, 130, first, settled_s=130),
        Answer(0, 140, 140, first, last[0], cut_off=True),
    )
    idle = {"read_backs": [ReadBack(0, 9, 0, 0)], "repeats": [Repeat("replay", before, after)]}
    report = audit(run_of(world, **idle))
    assert [verdict.held for verdict in report.promises] == [None, None, True, True, None]
    assert exit_code(report.held, report.checked) == 3
    idle["repeats"].append(Repeat("restart", before, after))
    report = audit(run_of(world, **idle, killed=[0], isolations=[Repeat("isolation", before, after)]))
    assert exit_code(report.held, report.checked) == 0
    for body, words in (None, "no answer when cut off"), (partial(world, 0, 200), "once cut off"):
        isolations = [Repeat("isolation", before, replace(after, body=body))]
        assert words in audit(run_of(world, isolations=isolations)).promises[4].detail


def test_a_dead_robot_is_named_with_how_much_of_it_reached_its_peers(world):
    answers = [Answer(robot, 130, 130, partial(world, robot, 200)) for robot in (0, 1)]
    report = audit(replace(run_of(world), answers=answers))
    assert f"robot 5 (peers use 201 of its {len(world.logs(5))} measurements)" in table(report)


@pytest.mark.parametrize("plain_measurements", [0, 10**6])
def test_every_settled_group_is_compared_and_unsettled_answers_only_while_there_is_time(
    world, plain_measurements
):
    limits, drafts = Limits(plain_measurements, unsettled_s=0), []
    apart = [Answer(r, 131, 131, world.answers([r])[0].to_json()) for r in (0, 1, 5)]
    timed = [replace(answer, asked_s=101, answered_s=101) for answer in apart]
    report = audit(replace(run_of(world, timed), answers=apart, links=[]), 1, limits=limits)
    assert report.accuracy.compared == 3 and report.promises[3].held
    behind = [Answer(r, 131, 131, partial(world, r, 200 + r).to_json()) for r in (0, 1, 5)]
    report = audit(replace(run_of(world), answers=behind), 1, limits=limits, drafts=drafts.append)
    assert report.accuracy.compared == 1
    assert [verdict.held for verdict in report.promises[2:4]] == [None, False]
    assert drafts[0].notes == [UNFINISHED] and drafts[0].promises[3].held is False and not report.notes


def test_answers_that_could_not_be_compared_are_not_called_broken(world, monkeypatch):
    monkeypatch.setattr("driftmap.audit.checks.compare.SOLVED_M", -1.0)
    report = audit(run_of(world, at_s=131.0), 1, limits=Limits(plain_measurements=0))
    assert report.held and report.promises[3].held is None


@pytest.mark.parametrize(
    ("healed_s", "landmarks", "cut_s"), [(100.0, 7, 10.08), (96.5, 7, 6.08), (40.0, 0, 46 / 12.5)]
)
def test_the_state_floor_counts_the_landmarks_that_one_side_cannot_have_heard_of(
    world, healed_s, landmarks, cut_s
):
    slow = LinkEvent(0, 1, 5, True, kbps=0.1)
    acknowledgements = {r: np.array([[30.0, last]]) for r, last in world.acknowledged().items()}
    changes = [(0.0, CHAIN[0]), (healed_s, slow)]
    run = run_of(world, acknowledgements=acknowledgements, link_changes=changes)
    settling = audit(replace(run, links=[CHAIN[0], slow])).settling
    assert settling.state_landmarks == landmarks
    assert settling.state_floor_s == pytest.approx(cut_s, abs=1.01)


def test_the_floor_leaves_out_what_each_link_carried_after_the_fleet_was_right(world):
    timed = [Answer(1, 102, 102.5, partial(world, 1, 200))]
    timed += [Answer(s.robot, 104, 106, s) for s in world.answers()]
    early = Traffic(0, 1, 0, 25_000, settling_series=[(99, 0), (100, 500), (104, 25_500), (130, 25_500)])
    late = Traffic(1, 5, 0, 300_000, settling_series=[(100, 0), (104, 1_000), (130, 300_000)])
    settling = audit(run_of(world, timed, traffic=[early, late])).settling
    assert settling.cut_s == pytest.approx(25_000 / 12_500)
    assert settling.least_floor_s == pytest.approx(12_500 / 12_500)


def test_settling_after_30_s_breaks_the_promise_though_the_final_answers_are_right(world):
    report = audit(run_of(world, [Answer(1, 140, 140, partial(world, 1, 200))], at_s=160.0))
    assert report.promises[3].held is False
    assert not report.held


def test_an_unsettled_answer_that_is_too_sure_breaks_promise_3(world):
    early = partial(world, 1, 20)
    sure = replace(
        early, landmarks=replace(early.landmarks, covariances=world.answers()[0].landmarks.covariances)
    )
    assert audit(run_of(world, [Answer(1, 50, 50, early)])).promises[2].held
    assert audit(run_of(world, [Answer(1, 50, 50, sure)])).promises[2].held is False


def test_the_report_survives_json_and_says_what_was_not_checked(world):
    traffic = [Traffic(0, 1, 50_000, 25_000, 100.0)]
    more = {"usage": {0: Usage(1.5, 10**7)}, "latencies_s": {"acknowledge": [0.01]}, "traffic": traffic}
    report = Report.from_json(audit(run_of(world, truth=world.truth(), **more)).to_json())
    assert [verdict.held for verdict in report.promises] == [None, None, True, True, None]
    assert (report.rejections.false_rejected, report.rejections.false, report.rejections.good_rejected) == (
        1,
        1,
        0,
    )
    assert report.coverage.total == 3 * (7 + 5)
    assert report.settling.floor_s == pytest.approx(25_000 / 12_500)
    assert table(report).count("not checked") == 3


def test_a_crash_fails_the_run(world):
    report = audit(run_of(world, failures=["robot 1 crashed"]))
    assert not report.held
    assert "robot 1 crashed" in table(report)


def test_a_fleet_that_never_measured_anything_gets_a_report():
    world = World()
    answers = [Answer(0, 0, 0, world.answers([0])[0])]
    assert audit(Observations("idle", world.logs, {0: -1}, answers)).held


def test_the_tightest_cut_may_be_two_links_between_two_crowds():
    rings = [
        LinkEvent(0, a, b, True) for base in (0, 4) for a in range(base, base + 4) for b in range(base, a)
    ]
    network = Network(range(9), [*rings, LinkEvent(0, 3, 4, True), LinkEvent(0, 2, 5, True)])
    assert network.groups() == [list(range(8)), [8]]
    assert network.hops(range(8)) == 3
    assert network.tightest_cut_s([Traffic(3, 4, 0, 100_000)]) == pytest.approx(4.0)


@pytest.mark.parametrize(("outage_s", "lag_s"), [(2, 20.0), (30, 5.0)])
def test_staleness_counts_through_a_flap_but_not_through_a_partition(world, outage_s, lag_s):
    acknowledgements = {r: np.array([[30.0, 150], [99.0, last]]) for r, last in world.acknowledged().items()}
    changes = [(0.0, link) for link in CHAIN]
    changes += [(45.0 - outage_s, LinkEvent(0, 1, 5, False)), (45.0, CHAIN[1])]
    timed = [Answer(0, 50, 50, partial(world, 0, 100))]
    report = audit(run_of(world, timed, acknowledgements=acknowledgements, link_changes=changes))
    assert report.staleness.seconds.most == lag_s


def test_only_owners_that_are_measuring_give_draws_of_staleness(world):
    lasts = world.acknowledged()
    acknowledgements = {r: np.array([[30.0, 150], [99.0, lasts[r]]]) for r in (0, 5)}
    timed = [Answer(0, 50, 50, partial(world, 0, 100))]
    for idle in np.empty((0, 2)), np.array([[10.0, lasts[1]]]):
        report = audit(run_of(world, timed, acknowledgements=acknowledgements | {1: idle}))
        assert report.staleness.seconds.p50 == 20


@pytest.mark.parametrize(("in_settling", "held", "settle_s"), [(False, True, 1.0), (True, None, None)])
def test_the_report_tells_of_a_stop_and_times_no_settling_across_one(world, in_settling, held, settle_s):
    timed = [Answer(s.robot, 101, 101, s) for s in world.answers()]
    report = audit(run_of(world, timed, stops=[Stop(2, 100.0, in_settling)]))
    assert (report.promises[3].held, report.settling.settle_s) == (held, settle_s)
    assert (
        "machine 2 was stopped" in table(report) and Report.from_json(report.to_json()).stops[0].machine == 2
    )


@pytest.mark.parametrize(("unwatched_s", "held", "settle_s"), [(5.0, True, 1.0), (100.0, None, None)])
def test_a_settling_that_nobody_watched_is_not_timed(world, unwatched_s, held, settle_s):
    timed = [Answer(s.robot, 101, 101, s) for s in world.answers()]
    report = audit(run_of(world, timed, unwatched_s=unwatched_s))
    assert (report.promises[3].held, report.settling.settle_s) == (held, settle_s)
