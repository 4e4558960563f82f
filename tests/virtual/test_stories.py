"""The five promises and the three failures that bite at scale, each as a story on the real robot logic."""

import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import LEAST_RATIO
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet, simulate
from driftmap.virtual.questions import ask_all, read_back_of

SMALL = {
    "duration_s": 20,
    "mine.length_m": 120,
    "mine.tunnel_m": 40,
    "rates.speed_m_s": 2,
    "rates.poses_per_s": 10,
    "radio.flapping": 0,
}


def mine(**overrides):
    return open_source("demo", robots=3, overrides=SMALL | overrides)


def settled(fleet):
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    return fleet


def converged(fleet):
    auditor = Auditor(fleet.source.measurements)
    return promises.converged(auditor, ask_all(fleet), fleet.acknowledged, fleet.live_links())


def bytes_to(fleet, robot):
    return sum(link.bytes for (_, recipient), link in fleet.links.traffic().items() if recipient == robot)


def test_promise_1_what_was_acknowledged_survives_a_power_loss():
    fleet = VirtualFleet(mine())
    fleet.run_until(7.3)
    fleet.power_loss(0)
    fleet.restart(0)
    kept = read_back_of(fleet, 0)
    assert kept.acknowledged > 100
    assert (kept.missing, kept.changed) == (0, 0)


def test_promise_2_old_datagrams_and_a_restart_change_no_belief():
    fleet = settled(VirtualFleet(mine()))
    before = [fleet.snapshot(robot) for robot in fleet.up]
    fleet.kill(1)
    fleet.restart(1)
    for _ in range(3):
        fleet.replay()
        fleet.run_for(0.5)
    settled(fleet)
    assert [promises.same_belief(old, fleet.snapshot(old.robot)) for old in before] == [None] * 3


def test_promise_3_error_bars_are_never_tighter_than_the_batch_s_even_in_mid_shift():
    fleet = VirtualFleet(mine())
    auditor = Auditor(fleet.source.measurements)
    for second in range(3, 27, 3):
        fleet.run_until(second)
        finding = auditor.examine(fleet.snapshot(second // 3 % 3))
        assert finding.compared
        assert not finding.faults
        assert finding.smallest_ratio >= LEAST_RATIO


def test_promise_4_each_side_of_a_split_settles_on_its_own_batch_solution():
    fleet = VirtualFleet(mine())
    fleet.at(8.0, lambda: fleet.isolate(2))
    verdict = converged(settled(fleet))
    assert verdict.held, verdict.detail


def test_promise_5_a_cut_off_robot_answers_with_its_newest_measurements_and_a_growing_age():
    fleet = VirtualFleet(mine(duration_s=40))
    fleet.run_until(26.0)
    fleet.isolate(0)
    fleet.run_for(1.0)
    early = fleet.snapshot(0)
    fleet.kill(0)
    fleet.restart(0)  # A restart brings no news, so it must not reset the age.
    fleet.run_for(10.0)
    late = fleet.snapshot(0)
    assert late.peer_age_s == pytest.approx(early.peer_age_s + 10.0, abs=0.1)
    assert late.evidence.included[0].max() > early.evidence.included[0].max() + 100


def test_a_flapping_link_resends_messages_and_precision_does_not_grow():
    run = simulate(mine(**{"radio.flapping": 1, "radio.duplicate": 0.5, "radio.reorder": 0.5}))
    assert sum(not link.up for _, link in run.fleet.link_changes) > 20
    assert all(verdict.held for verdict in run.report.promises), run


def test_dense_loops_collapse_textbook_variances_and_leave_the_clustered_ones_true():
    source = mine(**{"rates.closures_per_min": 200})
    clustered, loopy = simulate(source, "clustered"), simulate(source, "loopy", settle_s=5.0)
    assert all(verdict.held for verdict in clustered.report.promises), clustered
    assert clustered.report.error_bars.median_ratio < 1.1
    assert loopy.report.error_bars.smallest_ratio < 0.3


def bytes_to_rejoin(away_s):
    """Of a robot that was cut off throughout a shift, in a mine that its peers drive over and over."""
    rates = {"rates.poses_per_s": 5, "rates.closures_per_min": 0, "control.survey": "none"}
    fleet = VirtualFleet(mine(duration_s=away_s, **rates), "clustered")
    fleet.isolate(0)
    fleet.run_shift()
    fleet.heal()
    assert fleet.settle(30.0) is not None
    verdict = converged(fleet)
    assert verdict.held, verdict.detail
    return bytes_to(fleet, 0)


def test_a_stale_rejoin_gets_the_newest_state_and_no_backlog():
    assert bytes_to_rejoin(400) < 1.5 * bytes_to_rejoin(100)


def test_given_minutes_textbook_means_do_reach_the_batch_solution():
    source = open_source("demo", robots=2, overrides=SMALL | {"duration_s": 6, "mine.length_m": 40})
    fleet = VirtualFleet(source, "loopy")
    fleet.run_until(200.0)
    finding = Auditor(source.measurements).examine(fleet.snapshot(0))
    assert finding.worst_m < 0.001
    assert finding.smallest_ratio < LEAST_RATIO  # The variances never do.
