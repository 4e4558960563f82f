"""A log that is not what its robot has shared never becomes the record of that robot."""

import shutil
import time
from contextlib import closing

import msgspec
import pytest

from driftmap import Fleet
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.fleet.days import drive, record, stored
from tests.fleet.support import driftmap, eventually
from tests.fleet.test_changed_folders import numbered


def posted(folder, logs):
    with Fleet(robots=len(logs), out=folder) as fleet:
        for robot, log in enumerate(logs):
            fleet.robot(robot).post(numbered(log))
        fleet.wait_until_settled()
    return folder


def shift(folder, name, logs):
    day = record(folder.parent / name, logs)
    return driftmap("run", day, "--speed", 3, "--settle", 5, "--from", folder)


def test_what_is_fed_again_in_a_further_shift_is_as_old_as_it_was(tmp_path):
    folder = tmp_path / "fleet"
    first = record(tmp_path / "first", {0: drive(0), 1: drive(1)})
    assert driftmap("run", first, "--speed", 3, "--settle", 5, "--out", folder)[0] == 0
    old = [msgspec.Raw(msgspec.json.encode(each)) for each in stored(folder, 1)[:50]]
    shutil.rmtree(folder / "robots" / "1")
    with closing(SqliteDisk(folder / "robots" / "1", 1)) as disk:
        Log(disk).store(0, old, time.time() - 20)
    day = record(tmp_path / "day", {0: drive(2), 1: []})
    code, output = driftmap("run", day, "--settle", 5, "--from", folder)
    assert code == 0, output


def from_another_fleet(folder):
    other = posted(folder.parent / "other", [drive(2), drive(3, steps=90)])
    (other / "robots" / "1").rename(folder / "robots" / "1")


def posted_afresh(folder):
    with Fleet(robots=2, out=folder) as fleet:
        fleet.robot(1).post(numbered(drive(3, steps=90)))
        eventually(lambda: "its log differs" in fleet.robot(1).status().reason)


@pytest.mark.parametrize("refill", [from_another_fleet, posted_afresh])
def test_a_longer_log_of_other_measurements_is_refused_and_its_robot_can_come_back(tmp_path, refill):
    swapped = posted(tmp_path / "fleet", [drive(0), drive(1)])
    (swapped / "robots" / "1").rename(tmp_path / "backup")
    refill(swapped)
    code, output = shift(swapped, "refused", {0: drive(4), 1: drive(5)})
    assert code == 2 and "robot 1 can't work another shift" in output, output
    assert not (swapped / "earlier").exists()

    code, output = shift(swapped, "second", {0: drive(4)})
    assert code == 3 and "robot 1 has lost seqs 0 to 180" in output, output
    assert shift(swapped, "third", {0: drive(5), 1: drive(6)})[0] == 2
    shutil.rmtree(swapped / "robots" / "1")
    (tmp_path / "backup").rename(swapped / "robots" / "1")
    own = stored(swapped, 1)

    code, output = shift(swapped, "third", {0: drive(5), 1: drive(6)})

    assert code == 0, output
    assert stored(swapped, 1)[: len(own)] == own
