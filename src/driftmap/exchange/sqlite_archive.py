"""An archive on disk, whose memory does not grow with the number of records.

Records arrive from hundreds of owners in turn, so indexing each at once would dirty two pages a record.
Instead new records stay in memory and are appended to a journal, and move to the indexed table one owner at
a time. Every write is in `save`, in one transaction: if the disk is full, memory still has it all.
"""

import heapq
import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import suppress
from operator import attrgetter
from pathlib import Path

import msgspec

from driftmap.exchange.archive import MemoryArchive, Source
from driftmap.exchange.spans import Held
from driftmap.exchange.wire import encode
from driftmap.model.messages import Change, Record

FORMAT_VERSION = 3
RECENT_BYTES = 2_000_000  # Of memory, for records that are not in the indexed table yet.
_OVERHEAD_BYTES = 250  # Of the objects around a record's body.
_FULL_BYTES = 8 * RECENT_BYTES

_SCHEMA = f"""
BEGIN;
CREATE TABLE records (owner INT, topic INT, first INT, last INT, revision INT, body BLOB,
                      life INT, stop INT, live INT, crc INT);
CREATE UNIQUE INDEX by_place ON records (owner, life, stop);
CREATE INDEX by_span ON records (owner, topic, live, last);
CREATE TABLE sources (owner INT, life INT, prefix INT, digest INT, crc INT, PRIMARY KEY (owner, life));
CREATE TABLE journal (page INTEGER PRIMARY KEY, entries BLOB, crc INT);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_BY_SPAN = "SELECT * FROM records WHERE owner = ? AND topic = ? AND live = ? AND last >= ?"
_Entry = tuple[int, int, int, int, int, bytes, int, int]  # A row without `live` or `crc`.
_page_decoder = msgspec.msgpack.Decoder(tuple[list[_Entry], list[tuple[Source, int]]])


class DamagedArchiveError(Exception):
    """Records that were handed out have since been lost. Open the archive again, and start from what is left.

    Going on would be wrong: their successors would arrive without the news that they are superseded.
    """


class _Unindexed:
    """What the indexed table lacks of one owner, beyond the records in memory."""

    __slots__ = ("deleted", "first_page")

    def __init__(self, first_page: int) -> None:
        self.first_page = first_page
        self.deleted: set[tuple[int, int]] = set()  # Life and stop.


class SqliteArchive(MemoryArchive):
    """A cache: a crash loses its newest part, and a damaged file is replaced. Peers make up for both."""

    def __init__(self, path: Path | str) -> None:
        self._path, self._handed_out = path, False
        try:
            self._open(path)
        except (sqlite3.DatabaseError, msgspec.DecodeError, DamagedArchiveError):
            self._discard()
            try:
                self._open(path)
            except sqlite3.OperationalError:  # No room even for an empty file: the robot must still answer.
                self._open(":memory:")

    def _discard(self) -> None:
        if hasattr(self, "_db"):
            self._db.close()
        for suffix in ("", "-wal", "-shm"):
            Path(f"{self._path}{suffix}").unlink(missing_ok=True)

    def _damaged(self, error: sqlite3.DatabaseError) -> DamagedArchiveError:
        if not isinstance(error, sqlite3.ProgrammingError):  # That only says that it is closed already.
            self._discard()
        return DamagedArchiveError(str(error))

    def _select(self, query: str, *parameters: int) -> Iterator[tuple]:
        try:
            yield from iter(self._db.execute(query, parameters).fetchone, None)
        except sqlite3.DatabaseError as error:
            raise self._damaged(error) from None

    def _open(self, path: Path | str) -> None:
        super().__init__()
        self._unindexed: dict[int, _Unindexed] = {}  # By owner, the longest waiting first.
        self._recent_bytes = 0
        self._reach: dict[tuple[int, int], int] = {}  # By owner and topic: the table's largest `last`.
        self._stops: dict[int, dict[int, int]] = {}  # By owner and life: the table's largest `stop`.
        self._entries: list[_Entry] = []
        self._advanced: dict[Source, int] = {}
        self._failing = False
        self._db = db = sqlite3.connect(path, check_same_thread=False)
        # NORMAL syncs only at checkpoints, which is the least that keeps the file whole through a power cut.
        for pragma in ("locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = NORMAL"):
            db.execute(f"PRAGMA {pragma}")
        if db.execute("PRAGMA user_version").fetchone()[0] != FORMAT_VERSION:
            db.executescript(_SCHEMA)  # Fails on another version's tables, which are then replaced.
        if db.execute("PRAGMA quick_check(1)").fetchone()[0] != "ok":
            raise sqlite3.DatabaseError("the archive is damaged")
        for owner, life, prefix, digest in map(_checked, db.execute("SELECT * FROM sources")):
            self.prefixes[owner, life], self.digests[owner, life] = prefix, digest
        self._replay_journal()

    def _replay_journal(self) -> None:
        self._page = 0
        for number, page in map(_checked, self._db.execute("SELECT * FROM journal ORDER BY page").fetchall()):
            self._page = number
            entries, advanced = _page_decoder.decode(page)
            for entry in entries:
                super().put(Held(Record(*entry[:6]), *entry[6:]))
            for source, prefix in advanced:
                self._touch(source[0])
                self.prefixes[source] = max(prefix, self.prefixes.get(source, 0))
        self._page += 1

    @property
    def full(self) -> bool:
        return self._failing and self._recent_bytes + len(self._entries) * _OVERHEAD_BYTES > _FULL_BYTES

    def put(self, new: Held) -> Change | None:
        change = super().put(new)
        if change is not None:
            self._entries.append(_entry(new))
        return change

    def advance(self, source: Source, prefix: int) -> None:
        self._touch(source[0])
        self.prefixes[source] = self._advanced[source] = prefix

    def held(self, owner: int, topic: int, first: int, last: int) -> list[Held]:
        found = super().held(owner, topic, first, last)
        if first > self._indexed_reach(owner, topic):
            return found
        rows = []
        for row in self._select(f"{_BY_SPAN} ORDER BY last", owner, topic, True, first):
            if row[2] > last:
                break
            rows.append(row)
        rows += self._select(f"{_BY_SPAN} AND first <= ?", owner, topic, False, first, last)
        return found + [_held(row) for row in rows if self._stands(row)]

    def read(self, source: Source, cell: int) -> Iterator[Held]:
        if cell >= self._indexed_stop(*source):
            return super().read(source, cell)
        query = "SELECT * FROM records WHERE owner = ? AND life = ? AND stop > ? ORDER BY stop"
        indexed = (_held(row) for row in self._select(query, *source, cell) if self._stands(row))
        return heapq.merge(indexed, super().read(source, cell), key=attrgetter("stop"))

    def live(self) -> Iterator[Record]:
        for row in self._select("SELECT * FROM records"):
            if self._stands(row) and row[8]:
                yield Record(*row[:6])
        self._handed_out = True
        yield from super().live()

    def save(self) -> None:
        if not self._entries and not self._advanced:
            return
        owners = self._owners_to_index()
        try:
            with self._db:
                page = encode((self._entries, list(self._advanced.items())))
                self._db.execute("INSERT INTO journal VALUES (?, ?, ?)", _signed(self._page, page))
                for owner in owners:
                    self._index(owner)
                waiting = (u.first_page for owner, u in self._unindexed.items() if owner not in owners)
                self._db.execute("DELETE FROM journal WHERE page < ?", (next(waiting, self._page + 1),))
        except sqlite3.OperationalError:
            self._failing = True
            return
        except sqlite3.DatabaseError as error:
            raise self._damaged(error) from None
        self._failing, self._entries, self._advanced = False, [], {}
        self._page += 1
        for owner in owners:
            self._release(owner)

    def close(self) -> None:
        with suppress(DamagedArchiveError):
            self.save()
        self._db.close()

    def _owners_to_index(self) -> dict[int, None]:
        """The longest waiting, until memory is within its limit and the journal is short."""
        owners: dict[int, None] = {}
        excess_bytes = self._recent_bytes - RECENT_BYTES
        for owner, unindexed in self._unindexed.items():
            if excess_bytes <= 0 and self._page - unindexed.first_page < 256:
                break
            owners[owner] = None
            excess_bytes -= sum(map(_memory_bytes, self._recent(owner)))
        return owners

    def _index(self, owner: int) -> None:
        deleted = [(owner, *place) for place in self._unindexed[owner].deleted]
        self._db.executemany("DELETE FROM records WHERE owner = ? AND life = ? AND stop = ?", deleted)
        rows = [_signed(*_entry(held), int(held.live)) for held in self._recent(owner)]
        self._db.executemany("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", rows)
        sources = [s for s in self.prefixes.keys() | self.digests.keys() if s[0] == owner]
        rows_of_sources = [_signed(*s, self.prefixes.get(s, 0), self.digests.get(s, 0)) for s in sources]
        self._db.executemany("INSERT OR REPLACE INTO sources VALUES (?, ?, ?, ?, ?)", rows_of_sources)

    def _release(self, owner: int) -> None:
        for held in self._recent(owner):
            self._recent_bytes -= _memory_bytes(held)
            self._rows.pop((owner, held.record.topic, held.live), None)
            self._reach.pop((owner, held.record.topic), None)
        self._streams.pop(owner, None)
        self._stops.pop(owner, None)
        del self._unindexed[owner]

    def _recent(self, owner: int) -> list[Held]:
        return [held for rows in self._streams.get(owner, {}).values() for held in rows]

    def _indexed_reach(self, owner: int, topic: int) -> int:
        if (owner, topic) not in self._reach:
            query = "SELECT coalesce(max(last), -1) FROM records WHERE owner = ? AND topic = ? AND live = ?"
            lasts = (next(self._select(query, owner, topic, live))[0] for live in (True, False))
            self._reach[owner, topic] = max(lasts)
        return self._reach[owner, topic]

    def _indexed_stop(self, owner: int, life: int) -> int:
        stops = self._stops.setdefault(owner, {})
        if life not in stops:
            query = "SELECT coalesce(max(stop), 0) FROM records WHERE owner = ? AND life = ?"
            stops[life] = next(self._select(query, owner, life))[0]
        return stops[life]

    def _stands(self, row: tuple) -> bool:
        unindexed = self._unindexed.get(row[0])
        if unindexed is not None and row[6:8] in unindexed.deleted:
            return False
        if zlib.crc32(encode(row[:-1])) != row[-1]:
            if self._handed_out:
                raise DamagedArchiveError("a record fails its checksum")
            self._delete(_held(row))  # The digest now differs from the neighbours', who will mend it.
            return False
        return True

    def _touch(self, owner: int) -> _Unindexed:
        if owner not in self._unindexed:
            self._unindexed[owner] = _Unindexed(self._page)
        return self._unindexed[owner]

    def _insert(self, held: Held) -> None:
        super()._insert(held)
        self._touch(held.record.owner)
        self._recent_bytes += _memory_bytes(held)

    def _delete(self, held: Held) -> None:
        if isinstance(held, _Indexed):
            self._touch(held.record.owner).deleted.add((held.life, held.stop))
            self._tally(held, -1)
        else:
            super()._delete(held)
            self._recent_bytes -= _memory_bytes(held)


class _Indexed(Held, gc=False, eq=False):
    """A record that was read from the table."""


def _signed(*row: int | bytes) -> tuple:
    """A row with its checksum. SQLite checks its own structure, but not the values."""
    return *row, zlib.crc32(encode(row))


def _checked(row: tuple) -> tuple:
    if row != _signed(*row[:-1]):
        raise sqlite3.DatabaseError("the archive is damaged")
    return row[:-1]


def _held(row: tuple) -> Held:
    return _Indexed(Record(*row[:6]), row[6], row[7], bool(row[8]))


def _entry(held: Held) -> _Entry:
    r = held.record
    return r.owner, r.topic, r.first, r.last, r.revision, r.body, held.life, held.stop


def _memory_bytes(held: Held) -> int:
    return len(held.record.body) + _OVERHEAD_BYTES
