"""A robot that has lost its disk is given other measurements under its old seqs."""

import pytest
from msgspec.structs import replace

from driftmap.model.beliefs import UnanswerableError
from driftmap.model.measurements import Odometry, Sighting, encode_batch
from driftmap.virtual.fleet import WALL_START_S
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def refeed(table, log):
    """Before it has heard a peer. One that has heard refuses the post: see `test_new_disks.py`."""
    table.logs[1] = log
    table.wipe(1)
    table.restart(1)
    feed = table.hosts[1].feed
    feed.acknowledge(table.robot(1).post(encode_batch(feed.due(table.now_s)), WALL_START_S + table.now_s))


def assert_refuses(table):
    table.run_for(15.0)
    status, engine = table.status(1), table.engine(1)
    assert status.state == "stalled"
    assert "same measurements" in status.reason
    assert "new id" in status.reason
    assert not len(table.snapshot(1).poses.ids)
    with pytest.raises(UnanswerableError, match="differs"):
        engine.joint([], [0], None)
    with pytest.raises(UnanswerableError, match="differs"):
        engine.landmarks_from(0, 10.0)
    assert table.status(0).settled


@pytest.mark.parametrize("same", [0, 1200], ids=["from the start", "later"])
def test_it_stalls_and_harms_no_map_until_it_is_given_the_same_measurements(same):
    log, other = located(1000, 1), located(1500, 5)
    table = Table({0: located(600, 2), 1: log}).rest()
    before = table.snapshot(0)
    refeed(table, log[:same] + other[same:])
    for _ in range(2):
        assert_refuses(table)
        for robot in table.up:
            assert table.included(robot) == {r: x.tolist() for r, x in before.evidence.included.items()}
            assert table.snapshot(robot).landmarks.means == pytest.approx(before.landmarks.means, abs=1e-6)
        table.reboot(1)
    refeed(table, log)
    table.rest().assert_exact()
    assert len(table.snapshot(1).poses.ids)


def test_it_notices_on_its_return_if_it_began_again_out_of_reach():
    table = Table({0: located(600, 2), 1: located(1000, 1)}).rest()
    table.isolate(1)
    refeed(table, located(1000, 5))
    table.rest().heal()
    assert_refuses(table)
    table.reboot(1)
    assert_refuses(table)


@pytest.mark.parametrize("kind", [Odometry, Sighting])
def test_one_other_sigma_anywhere_in_summed_path_shows(kind):
    log = located(1000, 1, at_once=False)
    table = Table({0: located(600, 2), 1: log}).rest()
    odd = next(m for m in log[1500:] if isinstance(m, kind))
    refeed(table, [replace(m, sigma=[2 * x for x in m.sigma]) if m is odd else m for m in log])
    assert_refuses(table)


def test_it_shows_though_the_robot_never_rested():
    log = located(1400, 1, at_once=False)
    table = Table({0: located(600, 2), 1: log})
    table.run_until(65.0)
    refeed(table, log[:2500] + located(1400, 5)[2500:])
    assert_refuses(table)


def test_a_zero_may_come_back_with_the_other_sign():
    log = located(600, 1)
    table = Table({0: [], 1: [replace(log[0], value=[0.0, -0.0, 0.0]), *log[1:]]}).rest()
    refeed(table, log)
    table.run_for(15.0)
    table.rest().assert_exact()
