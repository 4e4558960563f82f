"""A robot that has lost a disk must not spoil sums that its earlier life left out of its reach."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.mapper import MOST_LETTERS
from driftmap.engines.clustered.wire.terms import CHANNEL
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.model.messages import Letter
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def later(log, by_s):
    return [replace(m, t=m.t + by_s) for m in log]


@pytest.mark.parametrize("parted_s", [30.0, 0.0])
def test_a_log_that_is_posted_again_at_its_own_pace_costs_no_dead_robot_its_evidence(parted_s):
    """Robots 0 and 1 are on one side, and 2 and 3 on the other. Robot 4 crosses over, and loses its disk."""
    drives = {robot: located(1400, robot, start_m=2.0 * robot, at_once=False) for robot in (0, 2, 4)}
    table = Table({0: later(drives[0], 5), 1: [], 2: later(drives[2], 95), 3: [], 4: later(drives[4], 5)})
    table.at(parted_s, lambda: table.partition({2, 3}))
    table.run_until(85.0)
    first = table.snapshot(1)
    table.kill(0)
    table.wipe(4)
    table.heal()
    table.partition({0, 1})
    table.logs[4] = later(drives[4], 95)
    table.hosts[4].feed.rewind(-1)
    table.restart(4)
    second = table.rest().snapshot(3)
    table.kill(2)
    table.kill(4)
    table.heal()
    table.run_for(10.0)
    both = table.rest().snapshot(1)
    assert [lost(before, both).keys() - {4} for before in (first, second)] == [set(), set()]
    table.assert_right(within_m=0.01, within_rad=0.001)


@pytest.mark.parametrize("is_parked", [False, True], ids=["driving", "parked"])
def test_the_times_of_strangers_show_that_a_log_at_its_own_pace_is_an_old_one(is_parked, monkeypatch):
    """The same, with the times that the log had. Robots 2 and 3 have never heard of robot 4."""
    drives = {robot: located(1400, robot, start_m=2.0 * robot, at_once=False) for robot in (0, 2, 4)}
    stranger = [replace(m, t=m.t / 4) for m in drives[2]] if is_parked else later(drives[2], 75)
    table = Table({0: later(drives[0], 5), 1: [], 2: stranger, 3: [], 4: later(drives[4], 5)})
    table.partition({2, 3})
    table.run_until(90.0)
    first = table.snapshot(1)
    table.kill(0)
    table.wipe(4)
    table.heal()
    table.partition({0, 1})
    feed = table.hosts[4].feed
    feed.rewind(-1)
    monkeypatch.setattr(feed, "due", lambda now_s, due=feed.due: due(now_s - 85.0))
    table.restart(4)
    table.run_for(80.0)
    second = table.rest().snapshot(3)
    table.kill(2)
    table.kill(4)
    table.heal()
    table.run_for(10.0)
    both = table.rest().snapshot(1)
    assert [lost(before, both).keys() - {4} for before in (first, second)] == [set(), set()]
    table.assert_right(within_m=0.01, within_rad=0.001)


def test_a_robot_alone_on_an_old_disk_does_not_copy_its_stale_sum():
    table = Table(
        {robot: located(1400, robot, start_m=2.0 * robot, at_once=False) for robot in range(2)} | {2: []}
    )
    table.run_until(35.0)
    disks = [table.backup(robot) for robot in range(2)]
    before, stale = table.rest().snapshot(2), {old.sum for old in table.increments}
    for robot in range(2):
        table.restore(robot, disks[robot], feed_again=False)
        table.isolate(robot)
        table.restart(robot)
        table.logs[robot] = table.logs[robot][: table.acknowledged[robot] + 1]
        more = located(1400, robot, start_m=2.0 * robot, at_once=False)[len(table.logs[robot]) :][:200]
        table.give(robot, [replace(m, t=table.now_s + 0.5 * n) for n, m in enumerate(more)])
    table.run_for(110.0)
    assert stale and stale.isdisjoint(name for new in table.increments for name, _ in new.absorbs)
    assert lost(before, table.snapshot(2)) == {}


def test_letters_for_a_robot_that_is_catching_up_take_bounded_room():
    engine = Table({0: located(20, 0)}).rest().engine(0)
    for number in range(MOST_LETTERS + 5):
        engine.read(Letter(1, 0, b"%d" % number, CHANNEL))
    assert len(engine._mapper._letters) == MOST_LETTERS


def test_a_flooded_term_that_another_life_withdraws_is_flooded_again():
    table = Table({0: located(700, 0, at_once=False), 1: []})
    table.run_until(5.0)
    table.isolate(0)
    table.run_until(25.0)
    table.reboot(0)  # Alone, it doubts its disk, so its next terms stay records.
    table.rest().heal()
    table.run_for(5.0)
    table.rest()
    term = next(x for x in table.records if subject_of(x.topic) is Subject.TERM and x.body)
    table.reboot(0)  # This life adopts that record, so it does not insist on it as on one of its own.
    table.run_for(5.0)
    table.rest()
    table.robot(0).front.exchange.publish([replace(term, revision=term.revision + 1, body=b"")])
    table.run_for(10.0)
    table.rest().assert_exact()
    assert any(x.body == term.body for x in table.hosts[1].disk.archive.live())
