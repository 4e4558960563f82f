"""A disk that is full for a while loses no notes, and lets no term's letter out ahead of its address."""

from driftmap.engines.clustered.sums.custodian import Custodian
from driftmap.engines.clustered.sums.delivery import NOTE
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_mishaps import closure, located


def test_a_terms_letter_waits_until_its_address_is_on_disk(monkeypatch):
    table, offer, on_disk = Table({0: located(600, 0), 1: []}).rest(), Custodian.offer, []
    disk = table.hosts[1].disk

    def watched(custodian, sender, body, now_s):
        if sender == 1:
            on_disk.append(body in [note for key, note in disk.notes().items() if key.startswith(NOTE)])
        offer(custodian, sender, body, now_s)

    monkeypatch.setattr(Custodian, "offer", watched)
    table.give(1, located(100, 1))
    while table.acknowledged[1] < len(table.logs[1]) - 1:
        table.run_for(0.01)
    table.fill_disk(1)
    table.run_for(10.0)
    assert table.status(1).engine["terms_on_their_way"]
    assert not on_disk
    table.free_disk(1)
    table.rest().assert_exact()
    assert on_disk[0]


def test_forces_outlast_a_full_disk_and_a_restart_with_the_peer_away():
    table = Table({robot: located(600, robot) for robot in range(2)}).rest()
    table.give(0, [closure(200, 1, 200, [0.05, 0.05, 0])])
    table.rest().fill_disk(1)
    table.give(0, [closure(400, 1, 400, [0.05, -0.05, 0])])
    table.run_for(15.0)
    assert [table.status(robot).state for robot in table.up] == ["settled", "stalled"]
    table.free_disk(1)
    table.run_for(3.0)
    before = table.snapshot(1)
    table.kill(0)
    table.reboot(1)
    assert abs(table.rest().snapshot(1).poses.means - before.poses.means).max() < 1e-5


def test_in_mid_shift_nobody_waits_for_a_custodian_whose_disk_is_full():
    table = Table(demo(3, duration_s=100))
    table.run_for(30.0)
    for robot in 0, 1:
        table.fill_disk(robot)
    table.run_for(60.0)
    assert table.snapshot(0).peer_ages_s[2] < 25
    for robot in 0, 1:
        table.free_disk(robot)
    assert table.rest().included(2) == {robot: [[0, len(log) - 1]] for robot, log in table.logs.items()}
    assert table.total("terms_on_their_way") == 0
