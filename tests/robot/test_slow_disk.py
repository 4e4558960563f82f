"""A real robot whose syncs last as long as a file exists."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from driftmap.client import RobotClient
from driftmap.robot.front import MAX_AHEAD
from tests.robot import conftest
from tests.robot.test_odd_repeats import post_whole
from tests.robot.toy import body, drive

HOLD_SYNCS = """
import os, pathlib, time
def held(_):
    while (hold := pathlib.Path({hold!r})).exists():
        hold.with_suffix(".waits").touch()
        time.sleep(0.01)
os.fsync = os.fdatasync = held
"""


@pytest.fixture
def slow(launch, tmp_path, monkeypatch):
    hold = tmp_path / "syncs"
    monkeypatch.setattr(conftest, "MAIN", HOLD_SYNCS.format(hold=str(hold)) + conftest.MAIN)
    robot = launch()
    robot.client.post(drive(5))
    robot.status_when(lambda status: status.settled)
    hold.touch()
    with closing(RobotClient(robot.url, patience_s=0, timeout_s=20)) as planner:
        yield robot, planner, hold


def until_it_waits(hold):
    give_up_s = time.monotonic() + 60
    while not hold.with_suffix(".waits").exists():
        assert time.monotonic() < give_up_s
        time.sleep(0.01)


def test_only_the_acknowledgement_waits(slow):
    robot, planner, hold = slow
    with ThreadPoolExecutor() as pool:
        post = pool.submit(robot.client.post, drive(10))
        try:
            until_it_waits(hold)
            assert planner.status().acknowledged == 4
            assert planner.snapshot().evidence.included[0].tolist() == [[0, 4]]
            assert not post.done()
        finally:
            hold.unlink()
    assert post.result() == planner.status().acknowledged == 9


HOLD_FLUSHES = """
import pathlib, time
from driftmap.robot.sqlite_disk import SqliteDisk
def held(_):
    while (hold := pathlib.Path({hold!r})).exists():
        hold.with_suffix(".waits").touch()
        time.sleep(0.01)
SqliteDisk.flush_caches = held
"""


def test_a_robot_flushes_its_caches_unasked_and_nothing_waits_for_that(launch, tmp_path, monkeypatch):
    """The post is so large that its acknowledgement needs further writes."""
    hold, count = tmp_path / "flushes", MAX_AHEAD + 2500
    hold.touch()
    monkeypatch.setattr(conftest, "MAIN", HOLD_FLUSHES.format(hold=str(hold)) + conftest.MAIN)
    robot = launch()
    with closing(RobotClient(robot.url, patience_s=0, timeout_s=30)) as planner, ThreadPoolExecutor() as pool:
        try:
            robot.client.post(drive(5))
            until_it_waits(hold)
            pool.submit(post_whole, robot.url, drive(count)).result(timeout=60)
            assert planner.snapshot().evidence.included[0].tolist() == [[0, count - 1]]
        finally:
            hold.unlink()


def test_a_batch_whose_caller_hangs_up_meanwhile_is_stored_once(slow):
    robot, planner, hold = slow
    with socket.create_connection(("127.0.0.1", robot.settings.http_port)) as caller:
        head = b"POST /v1/measurements HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
        caller.sendall(head + b"Content-Length: %d\r\n\r\n%b" % (len(data := body(*drive(10))), data))
        until_it_waits(hold)
    assert planner.status().acknowledged == 4
    hold.unlink()
    assert robot.client.post(drive(15)) == 14
    robot.kill()
    robot.start()
    assert robot.client.status().acknowledged == 14
