"""What is still sound in a damaged archive. Every row has its own checksum, so none rests on the file's."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path

from driftmap.exchange.storage import blocks
from driftmap.exchange.storage.archive import Source
from driftmap.exchange.storage.rows import FORMATS, checked, journal_page, replaced_page
from driftmap.exchange.storage.sum_pages import differences_in
from driftmap.exchange.storage.sums import Difference
from driftmap.model.messages import Record
from driftmap.model.spans import Held
from driftmap.system import databases

_VERSION = slice(60, 64)  # In SQLite's header.
_HEADER = (
    b"SQLite format 3\0\x10\0\2\2\0\x40\x20\x20"  # Pages of 4 KiB, and a write-ahead file.
    + bytes(20)  # With no length here, it goes by the file's.
    + b"\0\0\0\4"  # The schema's format.
    + bytes(8)
    + b"\0\0\0\1"  # UTF-8.
)
_LEAST_ROW_BYTES = 16


@dataclass
class Salvage:
    records: list[Held] = field(default_factory=list)
    prefixes: list[tuple[Source, int]] = field(default_factory=list)
    replaced: list[Record] = field(default_factory=list)
    differences: list[Difference] = field(default_factory=list)

    def take(self, table: str, row: tuple) -> None:
        if table == "blocks":
            if (label := blocks.Label(*checked(row[1:-1]))).data_crc == zlib.crc32(row[-1]):
                self.records += blocks.read(label, row[-1])
        elif table == "sources":
            owner, life, prefix, _ = checked(row)
            self.prefixes.append(((owner, life), prefix))
        elif table == "journal":
            records, advanced = journal_page(checked(row)[1])
            self.records += records
            self.prefixes += advanced
        elif table == "replaced":
            self.replaced += replaced_page(checked(row)[0])
        else:
            self.differences += differences_in(*row[1:]) or []


def salvage(path: Path) -> Salvage:
    """It overwrites the file's header. Of a format that this release doesn't read, it gives nothing."""
    found = Salvage()
    with path.open("r+b") as file:
        version = file.read(100)[_VERSION]
        file.seek(0)
        file.write(_HEADER + version + bytes(36))
    leniently = "PRAGMA writable_schema = ON; PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON"
    with suppress(*databases.ERRORS), closing(databases.connect(path, "mode=rw", leniently)) as db:
        db.text_factory = bytes
        if db.execute("PRAGMA user_version").fetchone()[0] in FORMATS:
            size = sum(map(databases.size_of, (path, databases.beside(path, "-wal"))))
            for table in "blocks", "sources", "journal", "replaced", "sums":
                for row in _readable(db, table, size // _LEAST_ROW_BYTES):
                    with suppress(*databases.ERRORS, TypeError):
                        found.take(table, row)
    return found


def _readable(db: sqlite3.Connection, table: str, most_rows: int) -> Iterator[tuple]:
    """In order. After a page that fails, it looks for the next row that doesn't."""
    after = -1
    for _ in range(most_rows):
        try:
            # One at a time, since a cursor reads ahead.
            query = f"SELECT rowid, * FROM {table} WHERE rowid > ? ORDER BY rowid LIMIT 1"
            if not (row := db.execute(query, (after,)).fetchone()):
                return
        except databases.ERRORS as error:
            if databases.code_of(error) != sqlite3.SQLITE_CORRUPT:
                return
            after += 1
        else:
            after = row[0] if after < 0 or after < row[0] <= after + most_rows else after + 1
            yield row[1:]
