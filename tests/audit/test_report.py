from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit.network import Network
from driftmap.audit.observed import Answer, Observations, Traffic, Usage
from driftmap.audit.printout import table
from driftmap.audit.report import Report, audit
from driftmap.model.source import LinkEvent
from tests.audit.worlds import World, gallery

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


def test_the_settle_time_counts_the_wait_for_an_answer_and_the_verdict_says_when_that_ran_past_30_s(world):
    timed = [Answer(s.robot, 129.0, 133.0 if s.robot == 5 else 129.1, s) for s in world.answers()]
    report = audit(run_of(world, timed, at_s=140.0))
    assert report.promises[3].held
    assert "settled in 33.0 s, by answers asked for at 29.0 s" in report.promises[3].detail


def test_the_floor_leaves_out_what_each_link_carried_after_the_fleet_was_right(world):
    timed = [Answer(1, 102, 102.5, partial(world, 1, 200))]
    timed += [Answer(s.robot, 104, 106, s) for s in world.answers()]
    early = Traffic(0, 1, 0, 25_000, settling_series=[(99, 0), (100, 500), (104, 25_500), (130, 25_500)])
    late = Traffic(1, 5, 0, 300_000, settling_series=[(100, 0), (104, 1_000), (130, 300_000)])
    settling = audit(run_of(world, timed, traffic=[early, late])).settling
    assert settling.cut_s == pytest.approx(25_000 / 12_500)
    assert settling.least_floor_s == pytest.approx(12_500 / 12_500 + settling.crossing_s)


def test_an_answer_asked_for_in_time_but_given_a_minute_later_shows_nothing_about_30_s(world):
    slow = [Answer(s.robot, 130.0, 190.0, s) for s in world.answers()]
    verdict = audit(Observations("test", world.logs, world.acknowledged(), slow, CHAIN, 100.0)).promises[3]
    assert verdict.held is None
    assert "only after 90.0 s" in verdict.detail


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
    assert [verdict.held for verdict in report.promises] == [None, None, True, True, True]
    assert (report.rejections.false_rejected, report.rejections.false, report.rejections.good_rejected) == (
        1,
        1,
        0,
    )
    assert report.coverage.total == 3 * (7 + 5)
    assert report.settling.floor_s == pytest.approx(25_000 / 12_500 + 2 * 0.096)
    assert table(report).count("not checked") == 2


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
