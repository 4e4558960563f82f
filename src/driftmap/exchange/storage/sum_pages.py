"""Sums on disk: pages of differences, replayed in order, and written afresh when a fifth are stale."""

import sqlite3
import zlib
from contextlib import suppress

import msgspec

from driftmap.exchange.storage.sums import Difference, Sums
from driftmap.exchange.wire import encode
from driftmap.model.messages import SumNews

_LEAST_STALE_BYTES = 200_000
_MOST_UNSAVED = 20_000  # Beyond this, as when the disk is full, the next save writes everything afresh.

_decode = msgspec.msgpack.Decoder(list[Difference]).decode


def differences_in(page: object, crc: object) -> list[Difference] | None:
    if isinstance(page, bytes) and zlib.crc32(page) == crc:
        with suppress(msgspec.DecodeError):
            return _decode(page)
    return None


class PagedSums(Sums):
    """A damaged page is skipped, which leaves some sums at older versions."""

    def __init__(self, db: sqlite3.Connection) -> None:
        super().__init__()
        self._unsaved: list[Difference] = []
        self._written_bytes = self.lost_pages = 0
        if db.execute("SELECT 1 FROM sqlite_master WHERE name LIKE 'sums'").fetchone():
            for page, crc in db.execute("SELECT differences, crc FROM sums ORDER BY page"):
                if (differences := differences_in(page, crc)) is None:
                    self.lost_pages += 1
                else:
                    self._written_bytes += len(page)
                    self._replay(differences)
        self._limit_bytes = -1 if self.lost_pages else self._written_bytes * 4 // 5 + _LEAST_STALE_BYTES

    def _replay(self, differences: list[Difference]) -> None:
        for difference in differences:
            super().add(difference)

    @property
    def unsaved(self) -> bool:
        return bool(self._unsaved)

    def add(self, new: Difference) -> list[SumNews]:
        if news := super().add(new):
            if len(self._unsaved) >= _MOST_UNSAVED:
                self._unsaved, self._limit_bytes = [], -1
            self._unsaved.append(new)
        return news

    def write(self, db: sqlite3.Connection, ahead: list[Difference]) -> tuple[int, int]:
        """In the caller's transaction: what is unsaved, and then differences that are yet to be added.

        Give the result to `note_written` once that has been committed.
        """
        written_bytes, limit_bytes = self._written_bytes, self._limit_bytes
        db.execute("CREATE TABLE IF NOT EXISTS sums (page INTEGER PRIMARY KEY, differences BLOB, crc INT)")
        if afresh := written_bytes > limit_bytes:
            db.execute("DELETE FROM sums")
            pages = [*map(encode, self.rows.values()), encode(ahead)]
        else:
            pages = [encode(self._unsaved + ahead)]
        db.executemany("INSERT INTO sums VALUES (NULL, ?, ?)", [(page, zlib.crc32(page)) for page in pages])
        size = sum(map(len, pages))
        return (
            (size, size + size // 4 + _LEAST_STALE_BYTES) if afresh else (written_bytes + size, limit_bytes)
        )

    def note_written(self, sizes: tuple[int, int]) -> None:
        self._unsaved, (self._written_bytes, self._limit_bytes) = [], sizes
