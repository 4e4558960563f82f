"""A folder of the first release, stated byte for byte, so that no change of today's writers can hide one."""

import sqlite3
import struct
import zlib
from contextlib import closing

import msgspec
import pytest

from driftmap.robot.admission import parse_batch
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import SqliteDisk, read_log
from tests.robot.toy import ToyEngine, body, drive, odometry, sighting

POSTED = [*drive(3), sighting(3, 2)]
LOG = """
CREATE TABLE owner (robot INTEGER);
CREATE TABLE entries (last INTEGER PRIMARY KEY, first INTEGER, taken_s REAL, checksum INTEGER, body BLOB);
PRAGMA user_version = 1;
"""
DEFLATED = bytes.fromhex(
    "9d92cb0d802010443b322e68b0194bb177673f2c93403c7806e6cd0798368ddd44d4d9725c7f8843ce90f332cbec4712f417f2d2e5"
    "cfd4a7923ca75a40505ced10e13ff45555724a7020326fe118b5020c6efec7d4a92ddac4bb82fe68b90dd8b555d1858eb2dce8b95f"
)
NOTES = "CREATE TABLE notes (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER)"
ARCHIVE = """
CREATE TABLE records (owner INT, topic INT, first INT, last INT, revision INT, body BLOB,
                      life INT, stop INT, live INT, crc INT);
CREATE TABLE sources (owner INT, life INT, prefix INT, digest INT, crc INT, PRIMARY KEY (owner, life));
CREATE TABLE journal (page INTEGER PRIMARY KEY, entries BLOB, crc INT);
PRAGMA user_version = 2;
"""


def write(path, schema, **rows):
    with closing(sqlite3.connect(path)) as database, database:
        database.executescript(schema)
        for table, row in rows.items():
            database.execute(f"INSERT INTO {table} VALUES ({', '.join('?' * len(row))})", row)


def signed(*row):
    return *row, zlib.crc32(msgspec.msgpack.encode(row))


@pytest.fixture
def old_folder(tmp_path):
    write(tmp_path / "log.sqlite", LOG, owner=(0,), entries=(3, 0, 1.8e9, 3690881553, DEFLATED))
    (tmp_path / "log.mark").write_bytes(struct.pack("<qq", 3, ~3))
    write(tmp_path / "notes.sqlite", NOTES, notes=(b"published", b"4", zlib.crc32(b"published4")))
    record = (7, 0, 0, 399, 0, b"a piece in the old encoding")
    # One record in the journal, which today's archive would read if it overlooked the version.
    page = msgspec.msgpack.encode(([(*record, 1, 2)], []))
    write(tmp_path / "archive.sqlite", ARCHIVE, journal=signed(1, page))
    return tmp_path


def test_its_log_is_whole_and_goes_on(old_folder):
    with closing(SqliteDisk(old_folder, 0)) as disk:
        robot = InlineRobot(0, 2, disk, ToyEngine)
        assert (robot.engine.seqs, robot.engine.taken_s) == ([0, 1, 2, 3], [1.8e9] * 4)
        assert robot.post(body(*POSTED[2:], odometry(4, 2, 3)), 0.0) == 4
    assert list(read_log(old_folder)) == parse_batch(body(*POSTED, odometry(4, 2, 3)))[0]


def test_its_caches_are_dropped_and_work_again(old_folder):
    with closing(SqliteDisk(old_folder, 0)) as disk:
        assert (disk.notes(), list(disk.archive.live())) == ({}, [])
        InlineRobot(0, 2, disk, ToyEngine).poll(5.0)
    with closing(SqliteDisk(old_folder, 0)) as disk:
        assert InlineRobot(0, 3, disk, ToyEngine).engine.setup.notes == {b"published": b"4"}
        assert [record.owner for record in disk.archive.live() if record.topic == 0] == [0]
