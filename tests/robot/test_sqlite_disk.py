import errno
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, contextmanager

import pytest

from driftmap.model.errors import InputError
from driftmap.robot.errors import DamagedLogError, Refusal
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import SqliteDisk, read_log
from tests.robot.toy import ToyEngine, body, drive


@pytest.fixture
def crashed(tmp_path):
    """A folder as a kill leaves it, with 100 measurements that are only in the write-ahead file."""
    with closing(SqliteDisk(tmp_path / "live", 0)) as disk:
        robot = InlineRobot(0, 1, disk, ToyEngine)
        for measurement in drive(100):
            robot.post(body(measurement), 0.0)
        robot.poll(1.0)
        return shutil.copytree(tmp_path / "live", tmp_path / "a crash? 100% #1")


def restarted(folder):
    with closing(SqliteDisk(folder, 0)) as disk:
        return InlineRobot(0, 2, disk, ToyEngine).engine


def test_the_log_names_the_lives_that_added_to_it(crashed):
    restarted(crashed)
    with closing(SqliteDisk(crashed, 0)) as disk:
        InlineRobot(0, 3, disk, ToyEngine).post(body(*drive(102)[100:]), 7.0)
    (crashed / "archive.sqlite").unlink()
    assert restarted(crashed).setup.writers == [(0, 1, 0.0), (100, 3, 7.0)]


def test_the_log_and_the_notes_come_back(crashed):
    assert [measurement.seq for measurement in read_log(crashed, 40)] == list(range(40, 100))
    engine = restarted(crashed)
    assert engine.seqs == list(range(100))
    assert engine.setup.notes == {b"published": b"100"}


@pytest.mark.parametrize("damage", ["flipped", "cut", "deleted"])
def test_a_damaged_write_ahead_file_does_not_shorten_the_log_silently(crashed, damage):
    path = crashed / "log.sqlite-wal"
    text = bytearray(path.read_bytes())
    text[len(text) // 2] ^= 0xFF
    path.unlink()
    if damage != "deleted":
        path.write_bytes(text if damage == "flipped" else text[: len(text) // 2])
    for _ in range(2):
        with pytest.raises(DamagedLogError, match="99 was acknowledged"):
            restarted(crashed)
    (crashed / "log.mark").unlink()
    assert len(restarted(crashed).seqs) < 100


def test_no_flipped_byte_in_the_log_changes_what_is_read(crashed, tmp_path):
    restarted(crashed)
    whole, text = list(read_log(crashed)), (crashed / "log.sqlite").read_bytes()
    reported = 0
    for place in range(0, len(text), 397):
        folder = shutil.copytree(crashed, tmp_path / str(place))
        (folder / "log.sqlite").write_bytes(text[:place] + bytes([text[place] ^ 0x55]) + text[place + 1 :])
        try:
            assert restarted(folder).seqs == list(range(100))
            assert list(read_log(folder)) == whole
        except InputError:
            reported += 1
    assert reported > 5


def test_what_a_kill_left_in_the_write_ahead_file_is_synced_at_the_start(crashed, monkeypatch):
    inode, synced = (crashed / "log.sqlite-wal").stat().st_ino, []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    restarted(crashed)
    assert inode in synced


def test_damaged_caches_are_dropped(crashed):
    for path in [*crashed.glob("notes.*"), *crashed.glob("archive.*")]:
        path.write_bytes(b"rubble" * 1000)
    engine = restarted(crashed)
    assert (len(engine.seqs), engine.setup.notes) == (100, {})


def test_a_folder_has_one_owner_one_process_and_a_known_format(crashed):
    with pytest.raises(InputError, match="log of robot 0, not of robot 1"):
        SqliteDisk(crashed, 1)
    with closing(SqliteDisk(crashed, 0)), pytest.raises(InputError, match="another robot process"):
        SqliteDisk(crashed, 0)
    with closing(sqlite3.connect(crashed / "log.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(InputError, match="format 99"):
        SqliteDisk(crashed, 0)


def test_a_log_that_another_program_has_locked_gives_503_and_goes_on(crashed):
    with closing(sqlite3.connect(crashed / "log.sqlite")) as other, closing(SqliteDisk(crashed, 0)) as disk:
        robot = InlineRobot(0, 2, disk, ToyEngine)
        other.execute("BEGIN IMMEDIATE")
        with pytest.raises(Refusal, match="locked") as refused:
            robot.post(body(drive(101)[-1]), 0.0)
        assert (refused.value.status, refused.value.acknowledged) == (503, 99)
        other.rollback()
        assert robot.post(body(drive(101)[-1]), 0.0) == 100


@contextmanager
def no_room():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.mark.parametrize("stopped", [False, True])
def test_a_robot_starts_on_a_full_disk_and_takes_posts_once_there_is_room(crashed, stopped):
    if stopped:
        restarted(crashed)
    with ExitStack() as stack:
        with no_room():
            robot = InlineRobot(0, 3, stack.enter_context(closing(SqliteDisk(crashed, 0))), ToyEngine)
            assert robot.engine.seqs == list(range(100))
            with pytest.raises(Refusal) as refused:
                robot.post(body(drive(101)[-1]), 0.0)
        assert refused.value.status == 507
        assert robot.post(body(drive(101)[-1]), 0.0) == 100
        assert robot.post(body(*drive(102)), 0.0) == 101
    assert len(list(read_log(crashed))) == 102


def test_notes_that_find_no_room_leave_the_old_ones_whole(tmp_path):
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        assert disk.write_notes({b"kept": b"1", b"changed": b"1"})
        with no_room():
            assert not disk.write_notes({b"kept": None, b"changed": b"2"}, sync=True)
        assert disk.notes() == {b"kept": b"1", b"changed": b"1"}
        assert disk.write_notes({b"changed": b"2"}, sync=True)
    with no_room(), closing(SqliteDisk(tmp_path, 0)) as disk:
        assert disk.notes() == {b"kept": b"1", b"changed": b"2"}


def test_reading_a_stopped_robots_log_writes_nothing(crashed):
    restarted(crashed)
    before = sorted(crashed.iterdir())
    assert len(list(read_log(crashed))) == 100
    assert sorted(crashed.iterdir()) == before


def test_only_a_folder_may_be_impossible_to_sync(crashed, tmp_path, monkeypatch):
    def unsupported(_):
        raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", unsupported)
    assert restarted(tmp_path / "new").seqs == []
    with pytest.raises(OSError, match=r"cannot sync.*log\.sqlite"):
        restarted(crashed)


STORE_UNTIL_REFUSED = """
import itertools, os, pathlib, sys, msgspec
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import SqliteDisk
log = Log(SqliteDisk(pathlib.Path(sys.argv[1]), 0))
try:
    for seq in itertools.count():
        log.store(seq, [msgspec.Raw(b'{"kind":"start","seq":%d,"t":0,"pose":%d}' % (seq, seq))], 0.0)
except OSError:
    os._exit(seq)
"""


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace to make a sync fail")
def test_a_batch_whose_sync_failed_does_not_turn_up_after_a_kill(tmp_path):
    failing = ["strace", "-o", os.devnull, "-e", "inject=fdatasync,fsync:error=EIO:when=30+"]
    if subprocess.call([*failing, "true"]):
        pytest.skip("processes can't be traced here")
    refused_seq = subprocess.call([*failing, sys.executable, "-c", STORE_UNTIL_REFUSED, tmp_path])
    assert len(list(read_log(tmp_path))) == refused_seq > 1
