"""`read_log` gives the whole log or raises, whatever the robot does meanwhile and wherever the file is."""

import shutil
from contextlib import closing

import pytest

from driftmap.robot.errors import DamagedLogError
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import SqliteDisk, read_log
from tests.robot.toy import ToyEngine, body, drive

DRIVE = drive(9000)


def feed(disk, first, stop, size=10):
    robot = InlineRobot(0, first, disk, ToyEngine)
    for start in range(first, stop, size):
        robot.post(body(*DRIVE[start : start + size]), 0.0)
    return robot


def seqs(measurements):
    return [measurement.seq for measurement in measurements]


def test_a_read_that_began_on_a_stopped_robot_goes_on_when_it_starts(tmp_path):
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        feed(disk, 0, 3000)
    reader = read_log(tmp_path)
    assert next(reader).seq == 0
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        feed(disk, 3000, 9000)
        assert seqs(reader) == list(range(1, 9000))


def test_a_log_may_be_a_link_to_another_disk(tmp_path):
    folder = tmp_path / "robot"
    with closing(SqliteDisk(folder, 0)) as disk:
        feed(disk, 0, 20)
    (folder / "log.sqlite").symlink_to((folder / "log.sqlite").rename(tmp_path / "moved.sqlite"))
    with closing(SqliteDisk(folder, 0)) as disk:
        assert seqs(feed(disk, 20, 40).front.log.read(0, 99)) == seqs(read_log(folder)) == list(range(40))


@pytest.mark.parametrize("lost", ["log.sqlite-wal", "log.sqlite*"])
def test_a_shortened_log_does_not_pass_for_a_whole_one(tmp_path, lost):
    with closing(SqliteDisk(tmp_path / "live", 0)) as disk:
        feed(disk, 0, 40)
        killed = shutil.copytree(tmp_path / "live", tmp_path / "killed")
    for file in killed.glob(lost):
        file.unlink()
    with pytest.raises(DamagedLogError, match="39 was acknowledged"):
        list(read_log(killed))


def test_a_backup_may_be_copied_over_a_killed_robots_folder(tmp_path):
    live = tmp_path / "live"
    with closing(SqliteDisk(live, 0)) as disk:
        feed(disk, 0, 100).poll(1.0)
    backup = shutil.copytree(live, tmp_path / "backup")
    with closing(SqliteDisk(live, 0)) as disk:
        feed(disk, 100, 3000).poll(1.0)
        killed = shutil.copytree(live, tmp_path / "killed")
    shutil.copytree(backup, killed, dirs_exist_ok=True)
    with closing(SqliteDisk(killed, 0)) as disk:
        engine = InlineRobot(0, 1, disk, ToyEngine).engine
        assert (engine.seqs, engine.setup.notes) == (list(range(100)), {b"published": b"100"})
