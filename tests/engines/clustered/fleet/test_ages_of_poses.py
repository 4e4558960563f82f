"""A peer's last pose is as old as the measurement that introduced it."""

import pytest

from driftmap.engines.clustered.peers.reporting import Reporting
from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_planners_covers import PRIOR
from tests.engines.clustered.fleet.test_pose_reports import others
from tests.open_bugs import with_control


def require_age(table, stored_s):
    assert others(table, 0)[1]["age_s"] == pytest.approx(table.now_s - stored_s, abs=1), "wrong age"


@with_control
def test_a_pose_from_a_keyframe_has_its_true_age(trigger):
    log = [PRIOR]
    for pose in range(1, 201):
        start = (pose - 1) // 5 * 5 if trigger else pose - 1
        value, sigma = [0.1 * (pose - start), 0, 0], [0.003, 0.003, 0.0007]
        log.append(Odometry(seq=0, t=pose / 10, from_=start, to=pose, value=value, sigma=sigma))
    require_age(Table({0: [], 1: renumbered(log)}).rest(), 20)


@with_control
def test_a_restart_keeps_ages_true_after_a_slow_clock_is_put_right(trigger):
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 100)])})
    table.jump_clock(1, -600.0)
    table.rest().jump_clock(1, 600.0)
    table.run_for(10)
    if trigger:
        table.reboot(1)
    table.run_for(10)
    require_age(table, 5)


@pytest.mark.parametrize("while_down", [True, False])
def test_a_clock_that_was_wrongly_put_forward_before_a_restart_leaves_no_trace(while_down):
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 100)])})
    table.rest().jump_clock(1, 600.0)
    table.run_for(10)
    table.kill(1)
    table.jump_clock(1, -600.0 * while_down)
    table.restart(1)
    table.run_for(10)
    table.jump_clock(1, -600.0 * (not while_down))
    table.run_for(10)
    require_age(table, 5)


def test_a_start_reports_the_pose_whose_report_a_power_loss_took(monkeypatch):
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 600)])})
    with monkeypatch.context() as patch:
        patch.setattr(Reporting, "pose_report", lambda *_: None)
        table.run_until(13.0)
    assert 1 in table.included(0) and not others(table, 0)
    table.reboot(1)
    table.run_for(5.0)
    assert 1 in others(table, 0)


def test_nor_does_one_that_is_undone_during_a_longer_stop():
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 100)])})
    table.rest().jump_clock(1, 20.0)
    table.run_for(3)
    table.kill(1)
    table.jump_clock(1, -20.0)
    table.run_for(30)
    table.restart(1)
    table.run_for(5)
    table.reboot(0)
    table.run_for(5)
    require_age(table, 5)


@pytest.mark.parametrize("by_s", [-3600.0, 3600.0])
def test_nor_does_one_that_is_wrong_just_while_the_last_path_is_shared(by_s):
    table = Table({0: [], 1: renumbered([PRIOR, *drive(2, 100)])})
    table.run_until(5.1)
    assert table.acknowledged[1] == len(table.logs[1]) - 1 and 1 not in table.included(0)
    table.jump_clock(1, by_s)
    table.run_for(8)
    table.jump_clock(1, -by_s)
    table.run_for(10)
    table.reboot(0)
    table.run_for(5)
    assert table.snapshot(0).peer_age_s == pytest.approx(table.now_s - 5, abs=1)
