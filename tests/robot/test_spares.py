"""Second copies of the notes that no log can bring back, in a real folder."""

from contextlib import closing

import pytest

from driftmap.robot.disk import MemoryDisk
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import NOTES_FILE, SPARES_FILE, SqliteDisk
from tests.robot.test_front import run
from tests.robot.toy import ToyEngine, body, drive


class Noting(ToyEngine):
    """Each step notes how many steps there have been, under two keys."""

    spared = (b"dear",)

    def __init__(self, setup):
        super().__init__(setup)
        self.given, self.steps = dict(setup.notes), 0

    def step(self, now_s, reach, /):
        self.steps += 1
        out = super().step(now_s, reach)
        out.notes |= dict.fromkeys([b"dear", b"cheap"], b"%d" % self.steps)
        return out


def worked(disk, count=10):
    robot = InlineRobot(0, 1, disk, Noting)
    robot.post(body(*drive(count)), 5.0)
    run([robot], 0, 3)
    return {b"dear": b"%d" % robot.back.engine.steps}


def given(disk, robot=0):
    return InlineRobot(robot, 2, disk, Noting).back.engine.given


@pytest.mark.parametrize("damaged", [[NOTES_FILE], [SPARES_FILE], [NOTES_FILE, SPARES_FILE]])
def test_they_outlast_damage_to_either_file(tmp_path, damaged):
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        dear = worked(disk)
    for name in damaged:
        (tmp_path / name).write_bytes(b"no database" * 1000)
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        assert given(disk).get(b"dear") == (dear[b"dear"] if len(damaged) == 1 else None)
        assert worked(disk).items() <= disk.spares().items() and b"cheap" not in disk.spares()


def test_those_of_another_id_or_a_longer_log_are_not_used():
    long, short = MemoryDisk(), MemoryDisk()
    dear, _ = worked(long, 20), worked(short)
    for disk in long, short:
        disk.write_notes(dict.fromkeys(disk.notes()))
        disk.write_spares(long.spares())
    assert (given(long.copy()), given(long, robot=1), given(short)) == (dear, {}, {})


def test_what_a_full_disk_refuses_is_written_later():
    robot = InlineRobot(0, 1, disk := MemoryDisk(), Noting)
    robot.post(body(*drive(10)), 5.0)
    disk.full = True
    run([robot], 0, 3)
    disk.full = False
    run([robot], 3, 9)
    assert disk.spares()[b"dear"] == disk.notes()[b"dear"]
