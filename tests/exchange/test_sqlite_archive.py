"""The archive on disk is a cache: trouble with it costs a download, never an error or a wrong record."""

import shutil

import pytest

from driftmap.exchange import DamagedArchiveError, MemoryArchive, SqliteArchive
from driftmap.exchange.storage import sqlite_archive
from driftmap.model.messages import TOPICS, Record
from driftmap.model.spans import Held
from tests.exchange.network import Network

RECORDS = [Record(0, 0, i, i, 0, bytes([i % 256]) * 200) for i in range(400)]


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_archive, "RECENT_BYTES", 20_000)
    (tmp_path / "disk").mkdir()
    network = Network(2, all_linked=True, archive=lambda robot: SqliteArchive(tmp_path / "disk" / str(robot)))
    network.publish(*RECORDS)
    return network


def test_after_a_crash_only_the_missing_records_are_fetched(network, tmp_path):
    network.run(5)
    shutil.copytree(tmp_path / "disk", tmp_path / "crashed")
    network.start(1, SqliteArchive(tmp_path / "crashed" / "1"))
    kept = len(network.live[1])
    network.run_until(lambda: network.all_hold(RECORDS), 30)
    assert 100 < kept < len(RECORDS)
    assert network.nodes[1].status(network.now_s)["record_bytes"]["new"] < (len(RECORDS) - kept) * 200 + 100


def test_dropped_records_stay_out_and_the_rest_agree_with_a_neighbour_that_dropped_them_too(
    network, tmp_path
):
    network.run_until(lambda: network.all_hold(RECORDS), 30)
    for robot in 0, 1:
        network.archives[robot].drop(0, 0, set(RECORDS[1::2]))
    digests = network.archives[0].digests
    shutil.copytree(tmp_path / "disk", tmp_path / "crashed")
    for robot in 0, 1:
        network.start(robot, SqliteArchive(tmp_path / "crashed" / str(robot)))
    network.run(10)
    assert [set(network.archives[robot].live()) for robot in (0, 1)] == [set(RECORDS[::2])] * 2
    assert network.archives[1].digests == digests


def test_records_of_every_topic_cross_a_link_and_outlast_a_restart(network, tmp_path):
    records = [Record(0, topic, 1000, 1000, 0, b"body") for topic in range(TOPICS)]
    network.publish(*records)
    network.run_until(lambda: network.all_hold([*RECORDS, *records]), 30)
    network.archives[1].close()
    assert set(records) <= set(SqliteArchive(tmp_path / "disk" / "1").live())


@pytest.mark.parametrize("damage", ["header", "pages", "cut short", "one bit of a body"])
def test_a_damaged_file_is_replaced_and_filled_again(network, tmp_path, damage):
    network.run(15)
    network.archives[1].close()
    path = tmp_path / "disk" / "1"
    data = path.read_bytes()
    middle = len(data) // 2
    damaged = {
        "header": b"not a database" + data[14:],
        "pages": data[:middle] + b"\xa5" * 9000 + data[middle + 9000 :],
        "cut short": data[:middle],
        "one bit of a body": data.replace(RECORDS[20].body, b"\x15" + RECORDS[20].body[1:]),
    }
    path.write_bytes(damaged[damage])
    network.start(1, SqliteArchive(path))
    network.run_until(lambda: network.all_hold(RECORDS), 30)


def test_a_full_disk_pauses_fetching_and_loses_nothing(network, tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_archive, "_FULL_BYTES", 100_000)
    archive = network.archives[1]
    archive._db.execute("PRAGMA max_page_count = 1")
    network.run(20)
    assert archive.full and network.nodes[1].status(network.now_s)["archive_full"]
    assert 0 < len(network.live[1]) < len(RECORDS)
    archive._db.execute("PRAGMA max_page_count = 100000")
    network.run_until(lambda: network.all_hold(RECORDS), 30)
    archive.close()
    assert set(SqliteArchive(tmp_path / "disk" / "1").live()) == set(RECORDS)


@pytest.mark.parametrize("damage", ["pages", "one bit of a body"])
def test_damage_while_running_is_reported_and_gone_at_the_next_start(network, tmp_path, damage):
    network.run(15)
    archive, path = network.archives[1], tmp_path / "disk" / "1"
    archive._db.executescript("PRAGMA wal_checkpoint(TRUNCATE); PRAGMA shrink_memory")
    data = path.read_bytes()
    flipped = data.replace(RECORDS[20].body, b"\x15" + RECORDS[20].body[1:])
    path.write_bytes(data[:4096] + b"\xa5" * (len(data) - 4096) if damage == "pages" else flipped)
    network.start(0, MemoryArchive())
    with pytest.raises(DamagedArchiveError):
        network.run(15)
    archive.close()
    network.start(1, SqliteArchive(path))
    assert len(network.live[1]) == 0 if damage == "pages" else set(RECORDS) > network.live[1] > {RECORDS[0]}


def test_records_that_format_4_filed_under_further_lives_are_passed_on():
    archive, records = MemoryArchive(), [Record(7, topic, 0, 0, 0, b"old") for topic in (0, 1, 8)]
    for shelf, one in zip((0, 3, 16), records, strict=True):
        archive.put(Held(one, 5 + shelf * 2**32, 1))
        archive.advance((7, 5 + shelf * 2**32), 1)
    network = Network(2, all_linked=True)
    network.start(0, archive)
    network.run_until(lambda: network.all_hold(records), 10)
