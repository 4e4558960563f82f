"""A large post holds up its own acknowledgement, and neither a query nor a step has to take it whole."""

import errno
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import IncompleteRead
from types import SimpleNamespace
from urllib.request import Request, urlopen

import numpy as np
import pytest

from driftmap.client import RobotClient
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.robot.test_front import refusal, started
from tests.robot.toy import body, drive, sighting

COUNT, MOST_AT_ONCE = 70_000, 20_000


def test_the_engine_has_all_that_is_acknowledged_and_gets_it_in_parts():
    robot, path, counts = started(), drive(COUNT + 5), [0]
    robot.post(body(*path[:COUNT]), 0.0)
    for tick in range(1, 9):
        status = robot.status(tick, 0.0)
        assert robot.engine.seqs == list(range(status.acknowledged + 1))
        assert status.newest_pose == status.acknowledged
        assert not status.settled or status.acknowledged == COUNT + 4
        counts.append(len(robot.engine.seqs))
        robot.post(body(*path[COUNT - 1 : COUNT + tick]), 0.0)
        robot.poll(tick)
    assert np.diff(counts).max() <= MOST_AT_ONCE
    assert robot.status(9.0, 0.0).settled and counts[-1] == len(path)


def test_it_is_stored_whole_or_not_at_all():
    disk, path = MemoryDisk(), drive(COUNT)
    robot = started(disk)
    assert refusal(robot, *path, sighting(COUNT, COUNT + 7)) == (422, -1)
    robot.post(body(*path), 0.0)
    assert refusal(robot, sighting(COUNT - 1, 0))[0] == 409
    disk.lose_power()
    robot = started(disk, life=2)
    assert [m.seq for m in robot.front.log.read(0, COUNT)] == list(range(COUNT))
    for tick in range(4):
        robot.poll(1.0 + tick)
    assert robot.engine.seqs == list(range(COUNT))


def test_its_reply_waits_for_the_engine_and_planners_are_answered_meanwhile(robot):
    robot.hold.touch()
    with ThreadPoolExecutor() as pool, closing(RobotClient(robot.url)) as client:
        reply = pool.submit(client.post, drive(COUNT))
        early = robot.status_when(lambda status: status.acknowledged >= 0)
        time.sleep(0.5)
        assert early.acknowledged < MOST_AT_ONCE and not reply.done()
        robot.hold.unlink()
        assert early.newest_pose <= robot.client.joint(poses=["now"]).pose_means[0, 0] < COUNT
        assert reply.result(60) == COUNT - 1
    assert robot.client.joint(poses=["now"]).pose_means[0, 0] == COUNT - 1


def test_however_slow_the_engine_the_client_stays_and_no_query_gets_more_to_wait_for(robot):
    robot.hold.touch()
    request = Request(f"{robot.url}/v1/measurements", body(*drive(COUNT)))
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(lambda: json.load(urlopen(request, timeout=12)))
        time.sleep(20)
        early = robot.client.status().acknowledged
        robot.hold.unlink()
        assert 0 <= early < MOST_AT_ONCE
        assert reply.result(60) == {"acknowledged": COUNT - 1}
    assert robot.client.joint(poses=["now"]).pose_means[0, 0] == COUNT - 1


def test_a_start_has_all_that_was_acknowledged_while_the_disk_was_full():
    disk = MemoryDisk()
    robot = started(disk)
    robot.post(body(*drive(COUNT)), 0.0)
    robot.poll(1.0)
    disk.full = True
    for tick in range(8):
        robot.poll(2.0 + tick)
    assert robot.front.acknowledged == COUNT - 1
    assert started(disk, life=2).engine.seqs == list(range(COUNT))


@pytest.mark.parametrize("steps", range(1, 6))
def test_a_start_has_all_that_was_acknowledged_and_leaves_the_rest_for_later(steps):
    disk, path = MemoryDisk(), drive(2 * COUNT)
    robot = started(disk)
    robot.post(body(*path), 0.0)
    for tick in range(steps):
        robot.poll(1.0 + tick)
    before = robot.front.acknowledged
    disk.lose_power()

    robot = started(disk, life=2)

    assert before <= robot.back.measured < before + MOST_AT_ONCE
    assert robot.engine.seqs == list(range(robot.status(0.0, 0.0).acknowledged + 1))
    assert refusal(robot, sighting(len(path) - 1, 0))[0] == 409
    robot.post(body(sighting(len(path), len(path) - 1)), 0.0)
    for tick in range(9):
        robot.poll(1.0 + tick)
    disk.lose_power()
    assert started(disk, life=3).back.measured == len(path)


def no_room(*_):
    raise OSError(errno.ENOSPC, "no room")


@pytest.mark.parametrize("refused", [(), ("pwrite",), ("pwrite", "ftruncate")])
def test_a_start_has_all_that_was_acknowledged_whatever_the_mark_refuses(tmp_path, monkeypatch, refused):
    with closing(SqliteDisk(tmp_path, 0)) as disk, monkeypatch.context() as patch:
        robot = started(disk)
        robot.post(body(*drive(2 * COUNT)), 0.0)
        for call in refused:
            patch.setattr(os, call, no_room)
        for tick in range(3):
            robot.poll(1.0 + tick)
        before, is_stuck = robot.front.acknowledged, len(refused) == 2
        assert (before < MOST_AT_ONCE) == (robot.status(4.0, 0.0).state == "stalled") == is_stuck
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        robot = started(disk, life=2)
        assert robot.back.measured == (2 * COUNT - 1 if refused == ("pwrite",) else before)


def test_acknowledgements_go_on_once_the_mark_can_be_written_again(monkeypatch):
    robot = started(disk := MemoryDisk())
    robot.post(body(*drive(COUNT)), 0.0)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "set_ceiling", lambda _: False)
        for tick in range(9):
            robot.poll(1.0 + tick)
    assert robot.front.acknowledged < MOST_AT_ONCE
    for tick in range(9):
        robot.poll(10.0 + tick)
    assert robot.front.acknowledged == COUNT - 1 and robot.status(20.0, 0.0).settled


def test_the_library_outwaits_its_time_out_and_a_kill_under_a_held_reply(robot, monkeypatch):
    robot.hold.touch()
    with ThreadPoolExecutor() as pool, closing(RobotClient(robot.url, timeout_s=5)) as client:
        reply = pool.submit(client.post, drive(COUNT))
        robot.status_when(lambda status: status.acknowledged >= 0)
        time.sleep(7)
        assert not reply.done()
        an_hour_on = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600, sleep=time.sleep)
        monkeypatch.setattr("driftmap.client.time", an_hour_on)
        robot.kill()
        robot.hold.unlink()
        robot.start()
        assert reply.result(90) == COUNT - 1
    assert robot.client.joint(poses=["now"]).pose_means[0, 0] == COUNT - 1


def test_a_client_whose_robot_is_killed_under_its_post_is_not_told_that_all_went_well(robot):
    robot.hold.touch()
    with urlopen(Request(f"{robot.url}/v1/measurements", body(*drive(COUNT))), timeout=30) as reply:
        robot.kill()
        with pytest.raises((IncompleteRead, ConnectionError)):
            reply.read()
    robot.hold.unlink()
    robot.start()
    assert [m.seq for m in robot.client.measurements()] == list(range(COUNT))
    assert robot.client.post([]) == COUNT - 1
