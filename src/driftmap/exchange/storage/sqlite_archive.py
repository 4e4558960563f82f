"""An archive on disk, whose memory does not grow with the number of records.

Records arrive from hundreds of owners in turn, so indexing each at once would dirty two pages a record.
Instead new records stay in memory and are appended to a journal, and are filed as `blocks` one owner at a
time. A block that a new record may overlap is taken back into memory whole, and filed again with it. Every
write is in `save`, in one transaction: if the disk is full, memory still has it all.
"""

import heapq
import logging
import sqlite3
import zlib
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import suppress
from math import inf
from operator import attrgetter
from pathlib import Path

import msgspec

from driftmap.exchange.storage import blocks
from driftmap.exchange.storage.archive import MemoryArchive, Source
from driftmap.exchange.storage.blocks import Label
from driftmap.exchange.storage.rows import (
    FORMAT_PRAGMAS,
    FORMAT_VERSION,
    FORMATS,
    checked,
    entry_of,
    journal_page,
    replaced_page,
    signed,
)
from driftmap.exchange.storage.salvage import salvage
from driftmap.exchange.storage.sum_pages import PagedSums
from driftmap.exchange.storage.sums import Difference
from driftmap.exchange.wire import encode
from driftmap.model.errors import InputError
from driftmap.model.messages import Change, Record
from driftmap.model.spans import Held
from driftmap.system import databases
from driftmap.system.files import sync_path

_LOG = logging.getLogger(__name__)
RECENT_BYTES = 2_000_000  # Of memory, for records that are not filed yet.
_MOST_PAGES = 64  # Of the journal.
_OVERHEAD_BYTES = 250  # Of the objects around a record's body.
_CACHE_KB = 512
_FULL_BYTES = 8 * RECENT_BYTES

_SCHEMA = f"""
BEGIN;
CREATE TABLE blocks (block INTEGER PRIMARY KEY, owner INT, life INT, first_stop INT, last_stop INT,
                     digest INT, data_crc INT, crc INT, data BLOB);
CREATE INDEX by_place ON blocks (owner, life, last_stop, first_stop);
CREATE TABLE spans (owner INT, topic INT, last INT, first INT, block INT,
                    PRIMARY KEY (owner, topic, last, block)) WITHOUT ROWID;
CREATE TABLE sources (owner INT, life INT, prefix INT, digest INT, crc INT, PRIMARY KEY (owner, life));
CREATE TABLE journal (page INTEGER PRIMARY KEY, entries BLOB, crc INT);
PRAGMA user_version = {FORMAT_VERSION};
PRAGMA application_id = {FORMAT_VERSION};
COMMIT;
"""
_BY_SPAN = "SELECT block FROM spans WHERE owner = ? AND topic = ? AND last >= ? AND first <= ?"
_BY_PLACE = "SELECT first_stop, block FROM blocks WHERE owner = ? AND life = ? AND last_stop > ? ORDER BY 1"


class DamagedArchiveError(Exception):
    """Records that were handed out have since been lost. Open the archive again, and start from what is left.

    Going on would be wrong: their successors would arrive without the news that they are superseded.
    """


class _Unfiled:
    """How the blocks of one owner are out of date, beyond the records in memory."""

    __slots__ = ("first_page", "lives", "withdrawn")

    def __init__(self, first_page: int) -> None:
        self.first_page = first_page
        self.lives: set[int] = set()
        self.withdrawn: dict[int, list[tuple[int, int]]] = {}  # By block: its topics, each with its `last`.


class SqliteArchive(MemoryArchive):
    """A crash loses its newest part, and damage the rows that it hits. Peers make up for both.

    It may also be the last holder of a dead robot's evidence. So a file that can't be written is still read,
    and each save tries again to open it for writing; and one that can't be read is left alone.
    """

    def __init__(self, path: Path | str) -> None:
        self._path, self._handed_out, self._db = Path(path), False, _empty()
        for connect in self._connect_to_write, self._connect_to_write, self._connect_to_read:
            self._db.close()
            try:
                connect()
                self._load()
                return self._take_in_salvage()
            except (*databases.ERRORS, msgspec.DecodeError, DamagedArchiveError, OSError) as error:
                self._db.close()
                if databases.code_of(error) in databases.BUSY:
                    raise InputError(f"another program has {path} open: close it, and start again") from None
                self._set_aside_if_damaged(error)
                cause = str(error)
        self.unreadable = f"cannot read {path}: {cause}. Mend that or delete the file, and restart the robot"
        self._db, self._is_writable = _empty(), False
        self._load()

    def _connect_to_write(self) -> None:
        self._is_writable = False
        # NORMAL syncs only at checkpoints, which is the least that keeps the file whole through a power cut.
        self._db = db = databases.connect(
            self._path, pragma="PRAGMA locking_mode = EXCLUSIVE", patience_s=1.0
        )
        db.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON;"
            f"PRAGMA cache_size = -{_CACHE_KB}"
        )
        if _format_of(db) not in FORMATS:
            db.executescript(_SCHEMA)  # Fails on another version's tables, which are then replaced.
        self._is_writable = True

    def _connect_to_read(self) -> None:
        self._db = databases.connect_at_rest(self._path) if databases.size_of(self._path) else _empty()
        if not _format_of(self._db):  # There was no room to finish making it.
            self._db.close()
            self._db = _empty()

    def _can_write(self) -> bool:
        if not self._is_writable and not self.unreadable:
            for connect in self._connect_to_write, self._connect_to_read:
                self._db.close()
                with suppress(*databases.ERRORS, OSError):
                    connect()
                    break
        return self._is_writable

    def _set_aside_if_damaged(self, error: Exception) -> None:
        if databases.code_of(error) not in databases.NO_ROOM:
            self._db.close()
            if self._path.exists() and databases.is_damage(error, self._path):  # It may be aside already.
                databases.move(self._path, self._aside)

    @property
    def _aside(self) -> Path:
        return databases.beside(self._path, ".damaged")

    def _take_in_salvage(self) -> None:
        """The damaged file goes once that is durable, so a kill or a full disk only makes it start over."""
        if not self._aside.exists():
            return
        found = salvage(self._aside)
        for held in found.records:
            self.put(Held(held.record, held.life, held.stop))
        for source, prefix in found.prefixes:
            self.advance(source, max(prefix, self.prefixes.get(source, 0)))
        for difference in found.differences:
            self.sums.add(difference)
        self.replaced += [record for record in found.replaced if record not in self.replaced]
        kept = f"{len(found.records)} records and {len(self.sums.rows)} sums"
        self._note_damage(f"it was rebuilt from the {kept} that were sound")
        if self.sync():
            databases.remove(self._aside)

    def _note_damage(self, what: str) -> None:
        self.damage.append(what)
        _LOG.warning("%s was damaged: %s. What is lost is fetched again, if peers hold it", self._path, what)

    def _damaged(self, error: Exception) -> DamagedArchiveError:
        if not isinstance(error, sqlite3.ProgrammingError):  # That only says that it is closed already.
            self._set_aside_if_damaged(error)
        return DamagedArchiveError(str(error))

    def _raise_if_damage(self, error: Exception) -> None:
        if databases.code_of(error) not in databases.NO_ROOM + databases.BUSY:
            raise self._damaged(error) from None

    def _select(self, query: str, *parameters: int) -> Iterator[tuple]:
        try:
            yield from iter(self._db.execute(query, parameters).fetchone, None)
        except databases.ERRORS as error:
            raise self._damaged(error) from None

    def _load(self) -> None:
        super().__init__()
        self._unfiled: dict[int, _Unfiled] = {}  # By owner, the longest waiting first.
        self._recent_bytes = 0
        self._reach: dict[tuple[int, int], int] = {}  # By owner and topic: no block has a larger `last`.
        self._stops: dict[Source, int] = {}  # Nor a larger `stop`.
        self._entries: list[Held] = []
        self._advanced: dict[Source, int] = {}
        self._failing = self._must_file = False
        self._ahead: list[Difference] = []  # Written, and yet to be secured.
        self._synced: tuple[
            object, ...
        ] = ()  # As of the last `write_ahead` that is durable: it, and `_written`.
        db = self._db
        self._format = db.execute("PRAGMA application_id").fetchone()[0]
        databases.require_whole(db, "quick_check")
        for owner, life, prefix, digest in map(checked, db.execute("SELECT * FROM sources")):
            self.prefixes[owner, life], self.digests[owner, life] = prefix, digest
        self._replay_journal()
        self.replaced = self._stored_replaced()
        self._saved_replaced = self.replaced.copy()
        self.sums = self._paged_sums = PagedSums(db)
        if lost := self._paged_sums.lost_pages:
            self._note_damage(f"{lost} pages of sums are lost")

    def _replay_journal(self) -> None:
        self._page = 0
        for number, page in map(checked, self._db.execute("SELECT * FROM journal ORDER BY page").fetchall()):
            self._page = number
            records, advanced = journal_page(page)
            for held in records:
                super().put(held)
            for source, prefix in advanced:
                self._touch(*source)
                self.prefixes[source] = max(prefix, self.prefixes.get(source, 0))
        self._page += 1

    def _stored_replaced(self) -> list[Record]:
        if not self._db.execute("SELECT 1 FROM sqlite_master WHERE name LIKE 'replaced'").fetchone():
            return []
        rows = map(checked, self._db.execute("SELECT * FROM replaced").fetchall())
        return [record for (page,) in rows for record in replaced_page(page)]

    def _write_replaced(self) -> None:
        self._db.execute("CREATE TABLE IF NOT EXISTS replaced (records BLOB, crc INT)")
        self._db.execute("DELETE FROM replaced")
        page = encode(list(map(msgspec.structs.astuple, self.replaced)))
        self._db.execute("INSERT INTO replaced VALUES (?, ?)", signed(page))

    @property
    def full(self) -> bool:
        return self._failing and self._recent_bytes + len(self._entries) * _OVERHEAD_BYTES > _FULL_BYTES

    def put(self, new: Held) -> Change | None:
        change = super().put(new)
        if change is not None:
            self._entries.append(new)
        return change

    def drop(self, owner: int, topic: int, records: Container[Record]) -> None:
        """The journal can't say so, so all that is in memory is filed."""
        super().drop(owner, topic, records)
        self._must_file = True
        self.save()

    def advance(self, source: Source, prefix: int) -> None:
        self._touch(*source)
        self.prefixes[source] = self._advanced[source] = prefix

    def held(self, owner: int, topic: int, first: int, last: int) -> list[Held]:
        if first <= self._filed_reach(owner, topic):
            for (block,) in list(self._select(_BY_SPAN, owner, topic, first, last)):
                self._take_back(block)
        return super().held(owner, topic, first, last)

    def read(self, source: Source, cell: int) -> Iterator[Held]:
        if cell >= self._filed_stop(source):
            return super().read(source, cell)
        return heapq.merge(self._read_filed(source, cell), super().read(source, cell), key=attrgetter("stop"))

    def live(self) -> Iterator[Record]:
        for row in self._select("SELECT * FROM blocks"):
            yield from [held.record for held in self._opened(row) if held.live]
        self._handed_out = True
        yield from super().live()

    def save(self) -> None:
        if not self._can_write():
            self._failing = True
            return
        self._save_records()
        if self._paged_sums.unsaved:
            self._save_sums(self._ahead)

    def sync(self) -> bool:
        self.save()
        if self._failing or self._paged_sums.unsaved:
            return False
        if self._synced[1:] == self._written():
            return True
        try:
            self._db.execute("PRAGMA wal_checkpoint")  # It syncs what earlier saves have left unsynced too.
        except databases.ERRORS as error:
            self._raise_if_damage(error)
            return False
        return True

    def write_ahead(self, differences: list[Difference]) -> Callable[[], object] | None:
        if not self._can_write() or (differences and not self._save_sums(differences)):
            return None
        self._ahead, written = differences, self._written()

        def sync() -> None:
            with suppress(OSError):
                sync_path(databases.beside(self._path, "-wal"))
                self._synced = differences, *written

        return sync

    def _written(self) -> tuple[object, int]:
        return self._db, self._db.total_changes

    def secure(self, differences: list[Difference]) -> bool:
        ahead, self._ahead = self._ahead, []
        if self._synced[:1] == (ahead,) and ahead == differences:
            return True
        if not self._can_write():
            return False
        self._db.execute("PRAGMA synchronous = FULL")
        saved = self._save_sums(differences)
        self._db.execute("PRAGMA synchronous = NORMAL")
        return saved

    def _save_sums(self, ahead: list[Difference]) -> bool:
        try:
            with self._db:
                self._db.execute("BEGIN")
                for name in FORMAT_PRAGMAS if self._format != FORMAT_VERSION else ():
                    self._db.execute(f"PRAGMA {name} = {FORMAT_VERSION}")
                sizes = self._paged_sums.write(self._db, ahead)
        except databases.ERRORS as error:
            self._raise_if_damage(error)
            return False
        self._paged_sums.note_written(sizes)
        self._format = FORMAT_VERSION
        return True

    def _save_records(self) -> None:
        if not (self._entries or self._advanced or self._must_file):
            self._failing = False
            return
        owners = self._owners_to_file()
        try:
            with self._db:
                page = encode((list(map(entry_of, self._entries)), list(self._advanced.items())))
                self._db.execute("INSERT INTO journal VALUES (?, ?, ?)", signed(self._page, page))
                if self.replaced != self._saved_replaced:
                    self._write_replaced()
                for owner in owners:
                    self._file(owner)
                waiting = (u.first_page for owner, u in self._unfiled.items() if owner not in owners)
                self._db.execute("DELETE FROM journal WHERE page < ?", (next(waiting, self._page + 1),))
        except databases.ERRORS as error:
            self._raise_if_damage(error)
            self._failing = True
            return
        self._failing, self._must_file, self._entries, self._advanced = False, False, [], {}
        self._page, self._saved_replaced = self._page + 1, self.replaced.copy()
        for owner in owners:
            self._release(owner)

    def close(self) -> None:
        with suppress(DamagedArchiveError):
            self.save()
        self._db.close()
        databases.leave_empty_write_ahead_file(self._path)

    def _owners_to_file(self) -> dict[int, None]:
        """The longest waiting, until memory is within its limit and the journal is short."""
        owners: dict[int, None] = {}
        excess_bytes = inf if self._must_file else self._recent_bytes - RECENT_BYTES
        for owner, unfiled in self._unfiled.items():
            if excess_bytes <= 0 and self._page - unfiled.first_page < _MOST_PAGES:
                break
            owners[owner] = None
            excess_bytes -= sum(map(_memory_bytes, self._recent(owner)))
        return owners

    def _file(self, owner: int) -> None:
        db, unfiled = self._db, self._unfiled[owner]
        for block, spans in unfiled.withdrawn.items():
            db.execute("DELETE FROM blocks WHERE block = ?", (block,))
            query = "DELETE FROM spans WHERE owner = ? AND topic = ? AND last = ? AND block = ?"
            db.executemany(query, [(owner, topic, last, block) for topic, last in spans])
        for life in unfiled.lives:
            source = owner, life
            for rows in blocks.cut(self._streams.get(owner, {}).get(life, ())):
                self._add_block(rows)
            row = signed(*source, self.prefixes.get(source, 0), self.digests.get(source, 0))
            db.execute("INSERT OR REPLACE INTO sources VALUES (?, ?, ?, ?, ?)", row)

    def _add_block(self, rows: Sequence[Held]) -> None:
        label, data = blocks.write(rows)
        owner, source = label.owner, (label.owner, label.life)
        query = "INSERT INTO blocks VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?)"
        block = self._db.execute(query, (*signed(*label), data)).lastrowid
        self._stops[source] = max(self._filed_stop(source), label.last_stop)
        for topic, (first, last) in blocks.spans(rows).items():
            self._db.execute(
                "INSERT OR REPLACE INTO spans VALUES (?, ?, ?, ?, ?)", (owner, topic, last, first, block)
            )
            self._reach[owner, topic] = max(self._filed_reach(owner, topic), last)

    def _release(self, owner: int) -> None:
        for held in self._recent(owner):
            self._recent_bytes -= _memory_bytes(held)
            self._rows.pop((owner, held.record.topic, held.live), None)
        self._streams.pop(owner, None)
        del self._unfiled[owner]

    def _recent(self, owner: int) -> list[Held]:
        return [held for rows in self._streams.get(owner, {}).values() for held in rows]

    def _filed_reach(self, owner: int, topic: int) -> int:
        if (reach := self._reach.get((owner, topic))) is None:
            query = "SELECT coalesce(max(last), -1) FROM spans WHERE owner = ? AND topic = ?"
            reach = self._reach[owner, topic] = next(self._select(query, owner, topic))[0]
        return reach

    def _filed_stop(self, source: Source) -> int:
        if source not in self._stops:
            query = "SELECT coalesce(max(last_stop), 0) FROM blocks WHERE owner = ? AND life = ?"
            self._stops[source] = next(self._select(query, *source))[0]
        return self._stops[source]

    def _read_filed(self, source: Source, cell: int) -> Iterator[Held]:
        waiting: list[Held] = []  # Blocks may interleave. The next record is last.
        for first_stop, block in list(self._select(_BY_PLACE, *source, cell)):
            while waiting and waiting[-1].stop < first_stop:
                yield waiting.pop()
            waiting += [held for held in self._block(block) if held.stop > cell]
            waiting.sort(key=attrgetter("stop"), reverse=True)
        yield from reversed(waiting)

    def _take_back(self, block: int) -> None:
        if rows := self._block(block):
            withdrawn = self._touch(rows[0].record.owner, rows[0].life).withdrawn
            withdrawn[block] = [(topic, last) for topic, (_, last) in blocks.spans(rows).items()]
            for held in rows:
                self._insert(held)
                self._tally(held, -1)  # It was counted already.

    def _block(self, block: int) -> list[Held]:
        row = next(self._select("SELECT * FROM blocks WHERE block = ?", block), None)
        return self._opened(row) if row else []

    def _opened(self, row: tuple) -> list[Held]:
        """The records in a row of `blocks`, unless they have been withdrawn."""
        block, data = row[0], row[-1]
        try:
            label = Label(*checked(row[1:-1]))
        except databases.ERRORS as error:
            raise self._damaged(error) from None
        if label.owner in self._unfiled and block in self._unfiled[label.owner].withdrawn:
            return []
        if isinstance(data, bytes) and zlib.crc32(data) == label.data_crc:
            return blocks.read(label, data)
        if self._handed_out:
            raise DamagedArchiveError("some records fail their checksum")
        self._touch(label.owner, label.life).withdrawn[block] = []
        self.digests[label.owner, label.life] -= label.digest  # The neighbours will see that, and mend it.
        self._note_damage(f"a block of robot {label.owner}'s records is lost")
        return []

    def _touch(self, owner: int, life: int) -> _Unfiled:
        if (unfiled := self._unfiled.get(owner)) is None:
            unfiled = self._unfiled[owner] = _Unfiled(self._page)
        unfiled.lives.add(life)
        return unfiled

    def _insert(self, held: Held) -> None:
        super()._insert(held)
        self._touch(held.record.owner, held.life)
        self._recent_bytes += _memory_bytes(held)

    def _delete(self, held: Held) -> None:
        super()._delete(held)
        self._recent_bytes -= _memory_bytes(held)


def _empty() -> sqlite3.Connection:
    """Stands in for a file that can't be had. Nothing is written to it."""
    db = sqlite3.connect(":memory:", check_same_thread=False)
    db.executescript(_SCHEMA)
    return db


def _format_of(db: sqlite3.Connection) -> int:
    return int(db.execute("PRAGMA user_version").fetchone()[0])


def _memory_bytes(held: Held) -> int:
    return len(held.record.body) + _OVERHEAD_BYTES
