import json
import sys
from functools import partial

import pytest

from driftmap.engines.base import Outbox
from driftmap.exchange.storage.sums import concatenated
from driftmap.model.messages import Increment, Record
from driftmap.robot import back, front, log
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.errors import DamagedLogError, Refusal
from driftmap.robot.front import MAX_WAITING_MEASUREMENTS
from driftmap.robot.inline import InlineRobot
from tests.robot.toy import ToyEngine, body, drive, odometry, prior, sighting


def started(disk=None, robot=0, life=1):
    return InlineRobot(robot, life, disk or MemoryDisk(), ToyEngine)


def refusal(robot, *measurements):
    with pytest.raises(Refusal) as caught:
        robot.post(body(*measurements), 0.0)
    return caught.value.status, caught.value.acknowledged


def run(robots, start_s, end_s):
    for tick in range(round(start_s * 50), round(end_s * 50)):
        for sender in robots:
            for _, datagram in sender.poll(tick / 50):
                for other in robots:
                    if other is not sender:
                        other.receive(datagram, tick / 50)


def test_what_was_acknowledged_survives_a_power_loss_with_its_time():
    disk, measurements = MemoryDisk(), [prior(note={"rig": "Ærø"}), odometry(1, 0, 1)]
    robot = started(disk)
    assert robot.post(body(measurements[0]), 100.0) == 0
    assert robot.post(body(measurements[1]), 107.0) == 1
    disk.lose_power()
    robot = started(disk, life=2)
    assert [json.loads(bytes(text)) for text in robot.front.log.texts(0, 9)] == measurements
    assert robot.engine.taken_s == [100.0, 107.0]
    assert robot.post(body(sighting(2, 1)), 0.0) == 2


def test_a_batch_left_unsynced_by_a_kill_is_durable_once_its_repeat_is_acknowledged(monkeypatch):
    disk = MemoryDisk()
    robot = started(disk)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(disk, "sync", sys.exit)
        robot.post(body(prior()), 0.0)
    assert started(disk, life=2).post(body(prior()), 0.0) == 0
    disk.lose_power()
    assert started(disk, life=3).front.acknowledged == 0


def test_repeats_and_overlaps_reach_the_engine_once():
    robot, path = started(), drive(9)
    assert robot.post(body(), 0.0) == -1
    robot.post(body(*path[:5]), 0.0)
    version = robot.front.belief_version
    assert robot.post(body(path[3], path[0]), 0.0) == 4
    assert robot.front.belief_version == version
    assert robot.post(body(*path[2:], path[8]), 0.0) == 8
    assert robot.engine.seqs == list(range(9))


def test_a_repeat_may_be_spelt_differently():
    robot = started()
    robot.post(body(sighting(0, 0, value=[8, 0])), 0.0)
    again = sighting(0, 0, value=[8.0, 0.0], model="range_bearing")
    assert robot.post(json.dumps([again], sort_keys=True, indent=2).encode(), 0.0) == 0


def test_a_gap_a_conflict_or_a_bad_item_stores_none_of_the_batch():
    robot, path = started(), drive(5)
    robot.post(body(*path[:2]), 0.0)
    assert refusal(robot, path[2], path[4]) == (409, 1)
    assert refusal(robot, path[2], prior(value=[1, 0, 0])) == (409, 1)
    assert refusal(robot, path[2], prior(note="new")) == (409, 1)
    assert refusal(robot, path[2], odometry(2, 1, 3)) == (409, 1)
    assert refusal(robot, path[2], sighting(3, 99)) == (422, 1)
    assert refusal(robot, sighting(2, 2)) == (422, 1)
    assert robot.engine.seqs == [0, 1]


def test_a_full_disk_acknowledges_nothing_until_there_is_room():
    disk = MemoryDisk()
    robot = started(disk)
    robot.post(body(prior()), 0.0)
    disk.full = True
    assert refusal(robot, odometry(1, 0, 1)) == (507, 0)
    assert robot.status(0.0, 0.0).state == "stalled"
    assert robot.post(body(prior()), 0.0) == 0
    disk.full = False
    assert refusal(robot, sighting(1, 1)) == (422, 0)
    assert robot.post(body(odometry(1, 0, 1)), 0.0) == 1
    assert robot.status(0.0, 0.0).state != "stalled"


def test_a_backlog_waits_in_the_log_and_arrives_in_order():
    robot, path = started(), drive(MAX_WAITING_MEASUREMENTS + 700)
    for start, end in (0, 10), (10, len(path) - 5), (len(path) - 5, len(path)):
        robot.post(body(*path[start:end]), 0.0)
    assert robot.engine.seqs == list(range(len(path)))
    assert [m.seq for m in robot.engine.setup.read_log(495, 1020)] == list(range(495, 1021))


def test_records_wait_with_the_neighbour_while_the_engine_is_busy_and_all_arrive_later(monkeypatch):
    monkeypatch.setattr(front, "MAX_WAITING_RECORDS", 20)
    here, there = started(), started(robot=1)
    run([here, there], 0, 3)
    records = {Record(1, 5, i, i, 0, i.to_bytes(200)) for i in range(2000)}
    there.front.exchange.publish(records)
    with monkeypatch.context() as busy:
        busy.setattr(here, "poll", here.front.poll)
        run([here, there], 3, 30)
    assert 20 <= len(records & here.engine.records) < 1000
    run([here, there], 30, 120)
    assert records <= here.engine.records


def test_a_restart_hands_over_every_stored_record_in_batches(monkeypatch):
    monkeypatch.setattr(back, "BOOT_RECORDS", 7)
    disk, records = MemoryDisk(), {Record(0, 5, i, i, 0, b"") for i in range(30)}
    started(disk).front.exchange.publish(records)
    assert records <= started(disk, life=2).engine.records


def test_the_status_says_how_long_measurements_have_waited_for_the_engine():
    robot, path = started(), drive(2)
    robot.post(body(path[0]), 100.0)
    inbox = robot.front.take_inbox(1.0)
    robot.post(body(path[1]), 103.0)
    assert robot.status(1.0, 105.0).backlog_s == 5
    robot.front.apply(robot.back.step(inbox, 1.0))
    assert robot.status(1.0, 105.0).backlog_s == 2
    robot.poll(2.0)
    assert robot.front.pulse(105.0).backlog_s == 0


@pytest.mark.parametrize("damage", ["body", "time", "missing"])
def test_a_damaged_log_is_reported(damage):
    disk = MemoryDisk()
    robot = started(disk)
    for measurement in drive(3):
        robot.post(body(measurement), 0.0)
    entry = disk.log[1]
    spoiled = {"body": [entry._replace(body=entry.body[:-1])], "time": [entry._replace(taken_s=9.0)]}
    disk.log[1:2] = spoiled.get(damage, [])
    with pytest.raises(DamagedLogError, match="seq 1"):
        started(disk)


def test_damage_far_back_in_a_long_log_is_reported_soon_after_a_start(monkeypatch):
    monkeypatch.setattr("driftmap.robot.front.NOTE_MEASUREMENTS", 5)
    monkeypatch.setattr("driftmap.robot.back.VERIFIED_ENTRIES", 4)
    robot = started(disk := MemoryDisk())
    for second, measurement in enumerate(drive(40)):
        robot.post(body(measurement), second)
        robot.poll(second)
    disk.log[20] = disk.log[20]._replace(taken_s=9.0)
    monkeypatch.setattr(type(robot.engine), "replay_from", 40, raising=False)
    robot = started(disk)
    with pytest.raises(DamagedLogError, match="seq 20"):
        for second in range(9):
            robot.poll(second)


def test_steps_come_at_once_after_a_lull_five_a_second_when_busy_and_never_when_idle():
    robot, path = started(), drive(101)
    run([robot], 0, 5)
    engine = robot.engine
    before = engine.steps
    robot.post(body(path[0]), 0.0)
    robot.poll(5.0)
    assert engine.steps == before + 1
    for i in range(1, 101):
        robot.post(body(path[i]), 0.0)
        robot.poll(5.0 + i / 50)
    assert 9 <= engine.steps - before <= 11
    assert robot.status(7.0, 0.0).state == "catching_up"
    run([robot], 7, 9)
    rested = robot.status(9.0, 0.0)
    run([robot], 9, 20)
    assert rested.settled
    assert robot.status(20.0, 0.0).belief_version == rested.belief_version


def test_a_peers_age_grows_from_when_it_stored_even_over_a_restart():
    disk = MemoryDisk()
    here, there = started(disk), started(robot=1)
    assert here.snapshot(0.0).peer_age_s is None
    there.post(body(*drive(3)), 1000.0)
    run([here, there], 0, 10)
    assert here.snapshot(1010.0).peer_ages_s == {1: 10.0}
    assert started(disk, life=2).snapshot(1500.0).peer_age_s == 500.0


class Summing(ToyEngine):
    """Adds a letter of the alphabet to one sum for each measurement, and replays only what that lacks."""

    compose = staticmethod(concatenated)

    def __init__(self, setup):
        super().__init__(setup)
        self.text, self.replayed = b"", []

    @property
    def replay_from(self):
        return len(self.text)

    def measure(self, batch, taken_s):
        self.replayed += [measurement.seq for measurement in batch]

    def add_sums(self, news):
        (new,) = news
        self.text = (b"" if new.whole else self.text) + b"".join(new.bodies)

    def step(self, now_s, reach):
        self.reach, count = reach, len(self.text)
        if count not in self.replayed[:3]:
            return Outbox()
        increment = Increment(1, count + 1, b"abc"[count : count + 1])
        return Outbox(increments=[increment], notes={b"count": b"%d" % count}, sync=True)


def test_increments_and_synced_notes_survive_a_power_loss_and_shorten_the_replay():
    disks = [MemoryDisk(), MemoryDisk()]
    robots = [InlineRobot(robot, 1, disk, partial(Summing)) for robot, disk in enumerate(disks)]
    assert not robots[1].engine.reach.in_sync
    robots[0].post(body(*drive(5)), 0.0)
    run(robots, 0, 5)
    assert [robot.engine.text for robot in robots] == [b"abc"] * 2
    assert robots[1].engine.reach.in_sync and robots[1].engine.reach.hops == {0: 1, 1: 0}
    disks[0].lose_power()
    engine = InlineRobot(0, 2, disks[0], Summing).engine
    assert (engine.text, engine.replayed, engine.setup.notes) == (b"abc", [3, 4], {b"count": b"2"})


@pytest.mark.parametrize("log_is_older", [False, True])
def test_a_start_decodes_only_the_end_of_the_log_and_still_knows_every_pose(monkeypatch, log_is_older):
    monkeypatch.setattr(front, "NOTE_MEASUREMENTS", 10)
    disk, path = MemoryDisk(), [prior(), *(odometry(i, 2 * i - 2, 2 * i) for i in range(1, 40))]
    robot = started(disk)
    for second in range(8):
        robot.post(body(*path[5 * second : 5 * second + 5]), second)
        robot.poll(second)
    del disk.log[1 if log_is_older else 8 :]
    decoded, decode = [], log.decode_measurements
    monkeypatch.setattr(log, "decode_measurements", lambda text: decoded.append(text) or decode(text))
    monkeypatch.setattr(ToyEngine, "replay_from", 5 * len(disk.log), raising=False)
    robot = started(disk, life=2)
    assert robot.front.admitted.count_poses(0, 100) == 5 * len(disk.log)
    assert len(decoded) <= 5
    assert set(robot.engine.setup.notes) == (set() if log_is_older else {b"published"})


def test_only_a_robot_that_has_lost_its_disk_withholds_answers_and_only_while_it_lacks_the_map():
    robots = [started(robot=0), started(robot=1)]
    assert robots[1].front.is_listening(0.0)
    for tick in range(200):
        if tick == 5:
            robots[0].front.exchange.publish([Record(0, 1, 0, 0, 0, bytes(20_000))])
        run(robots, tick / 50, (tick + 1) / 50)
        assert not robots[1].front.is_fetching_map

    wiped = robots[1] = InlineRobot(1, 2, MemoryDisk(), ToyEngine, now_s=4.0)
    for tick in range(200, 500):
        run(robots, tick / 50, (tick + 1) / 50)
        answers = not wiped.front.is_listening(tick / 50) and not wiped.front.is_fetching_map
        assert wiped.engine.records or not (answers or wiped.status(tick / 50, 0.0).settled)
    assert answers

    alone = started(robot=2)
    run([alone], 0, 2)
    assert not alone.front.is_listening(1.0) and alone.status(2.0, 0.0).settled


def test_after_a_slow_step_news_gathers_until_it_pauses():
    robot = started()
    robot.front.apply(robot.back.step(robot.front.take_inbox(10.0), 10.0), took_s=0.05)
    for tick in range(1, 6):
        robot.front.exchange.publish([Record(0, 1, tick, tick, 0, b"")])
        robot.front.poll(10 + tick / 10)
    assert robot.front.handover_s == pytest.approx(10.7)
