"""An error of room, rights or I/O is no damage: nothing is deleted for it, and the robot answers."""

import os
import shutil
import sqlite3
from contextlib import ExitStack, closing, contextmanager

import pytest

from driftmap.exchange import SqliteArchive
from driftmap.exchange.storage.sums import Difference
from driftmap.model.messages import Record
from driftmap.model.spans import Held
from driftmap.robot.errors import Refusal
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import SqliteDisk, read_log
from tests.robot.test_sqlite_disk import no_room
from tests.robot.toy import ToyEngine, body, drive

GONE = Record(7, 0, 0, 40, 0, bytes(8))


@pytest.fixture(params=["stopped", "killed"])
def folder(tmp_path, request):
    """It holds the last copy of a dead robot's record."""
    with closing(SqliteDisk(tmp_path / "stopped", 0)) as disk:
        InlineRobot(0, 1, disk, ToyEngine).post(body(*drive(5)), 0.0)
        disk.archive.put(Held(GONE, 1, 1))
        disk.archive.save()
        disk.write_notes({b"force": b"1"})
        shutil.copytree(tmp_path / "stopped", tmp_path / "killed")
    return tmp_path / request.param


@contextmanager
def refusing(code, is_refused):
    """SQLite gives that error for the connections whose address is chosen."""
    connect = sqlite3.connect

    def refuse(address, *arguments, **options):
        if not is_refused(str(address)):
            return connect(address, *arguments, **options)
        error = sqlite3.OperationalError("refused")
        error.sqlite_errorcode = code
        raise error

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sqlite3, "connect", refuse)
        yield


def assert_whole(folder):
    with closing(SqliteDisk(folder, 0)) as disk:
        assert GONE in set(disk.archive.live())
        assert disk.notes()[b"force"] == b"1"


@pytest.mark.parametrize("code", [sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_FULL])
def test_files_that_cannot_be_written_are_read_and_later_written(folder, code):
    with ExitStack() as stack:
        with refusing(code, lambda address: ".sqlite" in address and "mode=ro" not in address):
            disk = stack.enter_context(closing(SqliteDisk(folder, 0)))
            engine = InlineRobot(0, 2, disk, ToyEngine).engine
            assert GONE in engine.records and engine.setup.notes[b"force"] == b"1"
            assert not disk.archive.secure([Difference(1, 0, 1, b"a")])
        assert disk.archive.secure([Difference(1, 0, 1, b"a")])
    assert_whole(folder)


@pytest.mark.parametrize("code", [sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN])
def test_an_archive_that_cannot_be_read_is_kept_and_the_robot_says_so(folder, code):
    with refusing(code, lambda address: "archive.sqlite" in address), closing(SqliteDisk(folder, 0)) as disk:
        robot = InlineRobot(0, 2, disk, ToyEngine)
        robot.poll(5.0)
        status = robot.status(5.0, 0.0)
        assert status.state == "stalled" and "archive.sqlite" in status.reason
        assert robot.engine.seqs == list(range(5))
    assert_whole(folder)


def test_a_read_that_fails_once_and_looks_like_damage_costs_nothing(folder):
    failures = iter([True])
    with refusing(
        sqlite3.SQLITE_CORRUPT, lambda address: "archive.sqlite" in address and next(failures, False)
    ):
        assert_whole(folder)


def test_notes_that_cannot_be_read_are_kept_until_others_replace_them_all(folder):
    with (
        refusing(sqlite3.SQLITE_IOERR, lambda address: "notes.sqlite" in address),
        closing(SqliteDisk(folder, 0)) as disk,
    ):
        assert disk.notes() == {}
    assert_whole(folder)
    with closing(SqliteDisk(folder, 0)) as disk:
        with refusing(sqlite3.SQLITE_IOERR, lambda address: "notes.sqlite" in address):
            assert disk.notes() == {}
        assert disk.write_notes({b"new": b"2"}) and disk.notes() == {b"new": b"2"}


def test_a_new_robot_starts_on_a_full_disk_and_keeps_everything_once_there_is_room(tmp_path):
    with ExitStack() as stack:
        with no_room():
            disk = stack.enter_context(closing(SqliteDisk(tmp_path, 0)))
            robot = InlineRobot(0, 1, disk, ToyEngine)
            with pytest.raises(Refusal) as refused:
                robot.post(body(*drive(5)), 0.0)
            disk.archive.put(Held(GONE, 1, 1))
            disk.archive.save()
        assert (refused.value.status, refused.value.acknowledged) == (507, -1)
        assert robot.post(body(*drive(5)), 0.0) == robot.post(body(*drive(5)), 0.0) == 4
    assert len(list(read_log(tmp_path))) == 5
    with closing(SqliteArchive(tmp_path / "archive.sqlite")) as archive:
        assert GONE in set(archive.live())


def test_the_mark_is_synced_before_a_post_is_acknowledged(tmp_path, monkeypatch):
    synced = []
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda file: synced.append(os.fstat(file).st_ino), raising=False)
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        robot = InlineRobot(0, 1, disk, ToyEngine)
        synced.clear()
        robot.post(body(*drive(5)), 0.0)
        assert (tmp_path / "log.mark").stat().st_ino in synced
