"""A large post holds up its own acknowledgement, and neither a query nor a step has to take it whole."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np

from driftmap.client import RobotClient
from driftmap.robot.disk import MemoryDisk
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
    assert started(disk, life=2).engine.seqs == list(range(COUNT))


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


def test_a_client_with_an_ordinary_time_out_gets_its_reply_however_slow_the_engine(robot):
    robot.hold.touch()
    with closing(RobotClient(robot.url, patience_s=0, timeout_s=30)) as client:
        assert client.post(drive(MOST_AT_ONCE + 1)) == MOST_AT_ONCE
    robot.hold.unlink()
    assert robot.client.joint(poses=["now"]).pose_means[0, 0] == MOST_AT_ONCE
