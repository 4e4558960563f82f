"""What is still sound in a damaged archive.

Every row has its own checksum, which also shows its table. So none rests on the file's schema, or on the
pages that lead to it: each page is read as if it were a table by itself.
"""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path

from driftmap.exchange.storage import blocks
from driftmap.exchange.storage.archive import Source
from driftmap.exchange.storage.rows import FORMAT_PRAGMAS, FORMATS, checked, journal_page, replaced_page
from driftmap.exchange.storage.sum_pages import differences_in
from driftmap.exchange.storage.sums import Difference
from driftmap.model.messages import Record
from driftmap.model.spans import Held
from driftmap.system import databases

_VERSIONS = slice(60, 64), slice(68, 72)  # In SQLite's header.
_WIDTH = 9  # Of the widest table.
_ANY_TABLE = f"CREATE TABLE page ({', '.join(f'c{n}' for n in range(_WIDTH))})"
_LENIENTLY = "PRAGMA writable_schema = ON; PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON"


@dataclass
class Salvage:
    records: list[Held] = field(default_factory=list)
    prefixes: list[tuple[Source, int]] = field(default_factory=list)
    replaced: list[Record] = field(default_factory=list)
    differences: list[Difference] = field(default_factory=list)

    def take(self, number: int, row: tuple) -> None:
        """A column that is the row's number is stored empty."""
        if row[-1] is not None:
            if (label := blocks.Label(*checked(row[1:-1]))).data_crc == zlib.crc32(row[-1]):
                self.records += blocks.read(label, row[-1])
        elif isinstance(row[0], int):
            owner, life, prefix, _ = checked(row[:5])
            self.prefixes.append(((owner, life), prefix))
        elif row[0] is not None:
            self.replaced += replaced_page(checked(row[:2])[0])
        elif (differences := differences_in(*row[1:3])) is not None:
            self.differences += differences
        else:
            records, advanced = journal_page(checked((number, *row[1:3]))[1])
            self.records += records
            self.prefixes += advanced


def salvage(path: Path) -> Salvage:
    """It overwrites the file's first page. Of a format that this release doesn't read, it gives nothing.

    A page that was no longer in use may give rows too. They are as a peer's that has been away.
    """
    found, page_bytes, taken = Salvage(), _blank_first_page(path), set[int]()
    with suppress(*databases.ERRORS), closing(databases.connect(path, "mode=rw", _LENIENTLY)) as db:
        db.text_factory = bytes
        versions = {db.execute(f"PRAGMA {name}").fetchone()[0] for name in FORMAT_PRAGMAS}
        if any(versions) and versions.isdisjoint(FORMATS):
            return found
        size = sum(map(databases.size_of, (path, databases.beside(path, "-wal"))))
        for row in (row for page in range(2, size // page_bytes + 1) for row in _rows_under(db, page)):
            if hash(row) not in taken:
                taken.add(hash(row))
                with suppress(*databases.ERRORS, TypeError):
                    found.take(row[0], row[1:])
    found.differences.sort(key=lambda difference: (difference.stop, difference.start))
    return found


def _blank_first_page(path: Path) -> int:
    """But for the format, if any of the header is left. Returns the size of a page."""
    with closing(sqlite3.connect(":memory:")) as empty:
        empty.executescript("PRAGMA page_size = 4096; CREATE TABLE any (any); DROP TABLE any")
        page = bytearray(empty.serialize()[:4096])
    page[18:20], page[24:40] = b"\2\2", bytes(16)  # It has a write-ahead file, and the length of its file.
    with path.open("r+b") as file:
        old = file.read(100).ljust(100, b"\0")
        for version in _VERSIONS if b"SQLite" in old or b"format" in old else ():
            page[version] = old[version]
        file.seek(0)
        file.write(page)
    return len(page)


def _rows_under(db: sqlite3.Connection, page: int) -> Iterator[tuple]:
    """Each after its number. The schema that this takes is never committed."""
    with suppress(*databases.ERRORS):
        db.rollback()  # A transaction that has met damage takes no more changes.
        db.execute("DELETE FROM sqlite_master")
        db.execute("INSERT INTO sqlite_master VALUES ('table', 'page', 'page', ?, ?)", (page, _ANY_TABLE))
        db.execute("PRAGMA writable_schema = RESET")
        db.execute("PRAGMA writable_schema = ON")
        for number in db.execute("SELECT rowid FROM page").fetchall():
            with suppress(*databases.ERRORS):  # A long row goes on in other pages.
                yield from db.execute("SELECT rowid, * FROM page WHERE rowid = ?", number).fetchall()
