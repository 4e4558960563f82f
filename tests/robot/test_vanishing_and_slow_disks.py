"""Disks that are slow or vanish."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from driftmap.client import RobotClient, RobotError
from driftmap.robot.front import MAX_AHEAD
from driftmap.robot.sqlite_disk import read_log
from tests.open_bugs import open_bug
from tests.robot import conftest
from tests.robot.test_odd_repeats import post_whole
from tests.robot.test_slow_disk import until_it_waits
from tests.robot.toy import drive

HOLD = """
import pathlib, time
from driftmap.robot.sqlite_disk import SqliteArchive, SqliteDisk
def held(*given, write={method}):
    while (hold := pathlib.Path({hold!r})).exists():
        hold.with_suffix(".waits").touch()
        time.sleep(0.01)
    return write(*given)
{method} = held
"""


def test_a_robot_whose_folder_has_been_replaced_acknowledges_nothing_more(robot, tmp_path):
    folder, acknowledged = tmp_path / "robot0", robot.client.post(drive(5))
    robot.status_when(lambda status: status.settled)
    shutil.copytree(folder, tmp_path / "copy")
    shutil.rmtree(folder.rename(tmp_path / "old"))
    (tmp_path / "copy").rename(folder)
    with contextlib.suppress(RobotError), RobotClient(robot.url, patience_s=0) as client:
        acknowledged = client.post(drive(10))
    robot.kill()
    assert len(list(read_log(folder))) > acknowledged, "acknowledged measurements are gone"


@pytest.mark.parametrize(
    ("method", "count"),
    [
        ("SqliteDisk.set_ceiling", MAX_AHEAD + 2500),
        ("SqliteArchive._save_records", 10),
        ("SqliteArchive.write_ahead", 10),
    ],
)
def test_no_write_holds_up_the_status(launch, tmp_path, monkeypatch, method, count):
    hold, status = tmp_path / "writes", None
    monkeypatch.setattr(conftest, "MAIN", HOLD.format(hold=str(hold), method=method) + conftest.MAIN)
    robot = launch()
    robot.status_when(lambda status: status.settled)
    hold.touch()
    with ThreadPoolExecutor() as pool, RobotClient(robot.url, patience_s=0, timeout_s=60) as planner:
        pool.submit(lambda: (post_whole(robot.url, drive(count)), robot.client.map()))
        try:
            until_it_waits(hold)
            with contextlib.suppress(RobotError):
                status = planner.status()
        finally:
            hold.unlink()
    assert status, "the status waits for the disk"


@open_bug("the map waits for the disk", "journal/bugs/bug-disk-waits-on-the-event-loop.md")
def test_nor_does_one_hold_up_the_map(launch, tmp_path, monkeypatch):
    hold, found, method = tmp_path / "writes", None, "SqliteArchive._save_records"
    monkeypatch.setattr(conftest, "MAIN", HOLD.format(hold=str(hold), method=method) + conftest.MAIN)
    robot = launch()
    robot.status_when(lambda status: status.settled)
    hold.touch()
    with ThreadPoolExecutor() as pool, RobotClient(robot.url, patience_s=0, timeout_s=3) as planner:
        pool.submit(post_whole, robot.url, drive(10))
        try:
            until_it_waits(hold)
            with contextlib.suppress(RobotError):
                found = planner.map()
        finally:
            hold.unlink()
    assert found is not None, "the map waits for the disk"
