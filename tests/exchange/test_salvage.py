"""Damage to an archive costs the rows that it hits, and the archive says so."""

import random
import shutil
from contextlib import closing, suppress

import pytest

from driftmap.exchange import DamagedArchiveError, SqliteArchive
from driftmap.exchange.storage import sqlite_archive
from driftmap.exchange.storage.sums import Difference
from driftmap.model.messages import Record
from driftmap.model.spans import Held

RECORDS = [Record(n % 20, 0, n, n, 0, random.Random(n).randbytes(200)) for n in range(1200)]
SUMS = [Difference(n, 0, 1, random.Random(-n).randbytes(900)) for n in range(60)]
PAGE = 4096


@pytest.fixture
def whole(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_archive, "RECENT_BYTES", 60_000)
    with closing(SqliteArchive(tmp_path / "whole")) as archive:
        for n, record in enumerate(RECORDS):
            archive.put(Held(record, 1, n + 1))
            archive.advance((record.owner, 1), n + 1)
            if n % 20 == 0:
                archive.sums.add(SUMS[n // 20])
                archive.save()
    return (tmp_path / "whole").read_bytes()


def opened(path):
    """As a robot's process does it."""
    for _ in range(2):
        with suppress(DamagedArchiveError), closing(SqliteArchive(path)) as archive:
            return set(archive.live()), [row[0] for row in archive.sums.rows.values()], archive.damage
    raise AssertionError("it stays damaged")


def assert_little_is_lost(path, data):
    path.write_bytes(data)
    records, sums, damage = opened(path)
    assert records <= set(RECORDS) and all(each in SUMS for each in sums)
    assert len(records) > 0.95 * len(RECORDS) and len(sums) > 0.9 * len(SUMS)
    assert damage or (len(records), len(sums)) == (len(RECORDS), len(SUMS))
    assert opened(path)[0] == records and not path.with_suffix(".damaged").exists()


def flipped(data, at, bit):
    return data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]


def test_one_flipped_bit_costs_little(whole, tmp_path):
    draw = random.Random(1)
    for at in 0, 16, 19, 30, 47, *(draw.randrange(PAGE, len(whole)) for _ in range(40)):
        assert_little_is_lost(tmp_path / str(at), flipped(whole, at, draw.randrange(8)))


def test_so_does_a_page_of_rows_that_is_overwritten(whole, tmp_path):
    leaves = [at for at in range(PAGE, len(whole), PAGE) if whole[at] == 13]
    for at in leaves[::8]:
        assert_little_is_lost(tmp_path / str(at), whole[:at] + bytes(PAGE) + whole[at + PAGE :])


def test_damage_to_the_schema_the_version_or_a_page_that_leads_to_rows_costs_nothing(whole, tmp_path):
    draw, schema = random.Random(2), range(int.from_bytes(whole[105:107]), PAGE)
    names = [at + 1 for at in schema if whole.startswith((b"sums", b"journal", b"blocks"), at)]
    places = 60, 63, 100, 104, 109, *names, *draw.sample(schema, 40)
    damaged = [flipped(whole, at, draw.randrange(8)) for at in places] + [flipped(whole, 63, 2)]
    for at in 0, *(at for at in range(PAGE, len(whole), PAGE) if whole[at] == 5):
        damaged += [whole[:at] + page + whole[at + PAGE :] for page in (bytes(PAGE), draw.randbytes(PAGE))]
    for n, data in enumerate(damaged):
        (path := tmp_path / str(n)).write_bytes(data)
        records, sums, _ = opened(path)
        assert (records, set(sums)) == (set(RECORDS), set(SUMS)), n


def test_a_start_that_is_killed_while_it_rebuilds_loses_no_more(whole, tmp_path):
    SqliteArchive(tmp_path / "archive").close()
    shutil.copyfile(tmp_path / "whole", tmp_path / "archive.damaged")
    assert opened(tmp_path / "archive")[:2] == (set(RECORDS), SUMS)
