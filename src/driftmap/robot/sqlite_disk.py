"""A robot's folder. `docs/promises.md` lists the files, and what each kind of loss costs.

The log's format is SQLite's `user_version`, and a robot refuses any other. A row of `entries` holds up to 500
consecutive measurements: their JSON as posted, deflated with a fixed dictionary, and a CRC-32 over that,
their `seq` range and the time. A batch is one transaction (write-ahead log, `synchronous=FULL`). The mark is
never synced: it only exposes a log that has been shortened. Scratch files have no name, so `du` misses them.
"""

import os
import sqlite3
import struct
import tempfile
import threading
import zlib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

from driftmap.exchange import SqliteArchive
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.robot.disk import Entry
from driftmap.robot.errors import DamagedLogError, DiskFullError, LogBusyError
from driftmap.robot.log import Batch, batches_of
from driftmap.system.files import locked, sync_path

FORMAT_VERSION = 1
NOTES_VERSION = 2
LOG_FILE, MARK_FILE, NOTES_FILE, ARCHIVE_FILE = "log.sqlite", "log.mark", "notes.sqlite", "archive.sqlite"

_MARK = struct.Struct("<qq")  # A `seq` and its complement.
_PAGE_ENTRIES = 32
_WAL_PAGES = 128  # The file is then reused. While it grows, each sync must also commit its new length.
_NO_ROOM = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY)
_BUSY = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED)


def _connect(
    path: Path, options: str = "mode=rwc", pragma: str = "", patience_s: float = 5.0
) -> sqlite3.Connection:
    uri = f"{path.absolute().as_uri()}?{options}"
    database = sqlite3.connect(uri, patience_s, uri=True, check_same_thread=False)
    try:
        # The cache's size is in KiB: the operating system caches the file anyway.
        database.executescript(f"{pragma}; PRAGMA cache_size = -256; PRAGMA user_version")
    except sqlite3.Error:
        database.close()
        raise
    return database


def _connect_to_read(path: Path) -> sqlite3.Connection:
    """It needs neither room on the disk nor the right to write there."""
    if not os.path.exists(f"{path}-wal"):  # So nobody has the log open.
        return _connect(path, "immutable=1")
    try:
        return _connect(path, "mode=ro")
    except sqlite3.Error as error:
        if _code(error) not in _NO_ROOM:
            raise
    # There is no shared index of the write-ahead file, and so no writer. This keeps one in memory.
    return _connect(path, "mode=ro&vfs=unix-none", "PRAGMA locking_mode = EXCLUSIVE")


def _code(error: sqlite3.Error) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _unreadable(path: Path, error: sqlite3.Error) -> InputError:
    if _code(error) in _NO_ROOM + _BUSY:
        return InputError(f"cannot open {path}: {error}")
    return DamagedLogError(f"the log {path} is damaged: {error}")


def _unwritable(path: Path, error: sqlite3.Error) -> Exception:
    if _code(error) in _BUSY:
        return LogBusyError("another program has locked it")
    return DiskFullError(str(error)) if _code(error) in _NO_ROOM else _unreadable(path, error)


class _LogReader:
    """Reads a few entries at a time, so that no read holds a transaction open or keeps a thread waiting."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._database: sqlite3.Connection | None = None
        self._lock = threading.Lock()

    def last_seq(self, robot: int | None = None) -> int:
        """Checks that the log is of a known format and, if one is given, this robot's."""
        ((version,),) = self._rows("PRAGMA user_version")
        if version != FORMAT_VERSION:
            raise InputError(
                f"{self._path} is in format {version}; this version of driftmap reads {FORMAT_VERSION}"
            )
        ((owner,),) = self._rows("SELECT max(robot) FROM owner")
        if robot not in (None, owner):
            raise InputError(f"{self._path} is the log of robot {owner}, not of robot {robot}")
        return int(self._rows("SELECT coalesce(max(last), -1) FROM entries")[0][0])

    def entries(self, first_seq: int) -> Iterator[Entry]:
        while page := self._page(first_seq):
            yield from page
            if len(page) < _PAGE_ENTRIES:
                return
            first_seq = page[-1].last + 1

    def _page(self, first_seq: int) -> list[Entry]:
        query = (
            "SELECT first, last, taken_s, checksum, body FROM entries WHERE last >= ? ORDER BY last LIMIT ?"
        )
        return list(map(Entry._make, self._rows(query, first_seq, _PAGE_ENTRIES)))

    def _rows(self, query: str, *parameters: int) -> list[Any]:
        try:
            with self._lock:
                self._database = self._database or _connect_to_read(self._path)
                return self._database.execute(query, parameters).fetchall()
        except sqlite3.Error as error:
            raise _unreadable(self._path, error) from None

    @contextmanager
    def disconnected(self) -> Iterator[None]:
        """Reads wait meanwhile, and then connect afresh: one made without a writer would not see its work."""
        with self._lock:
            if self._database is not None:
                self._database.close()
                self._database = None
            yield

    def close(self) -> None:
        with self.disconnected():
            pass


def _note_checksum(key: bytes, value: bytes) -> int:
    """It starts from the version, so that the notes of any other version count as damaged."""
    return zlib.crc32(key + value, NOTES_VERSION)


class _Notes:
    """An unsynced cache. If it is damaged it is emptied. A write that finds no room leaves it as it was."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._database: sqlite3.Connection | None = None
        self._lock = threading.Lock()

    def read(self) -> dict[bytes, bytes]:
        with self._lock:
            try:
                rows = self._opened().execute("SELECT key, value, checksum FROM notes").fetchall()
                if all(_note_checksum(key, value) == checksum for key, value, checksum in rows):
                    return {key: value for key, value, _ in rows}
            except (sqlite3.Error, TypeError):
                pass
            self._drop()
            return {}

    def write(self, notes: Mapping[bytes, bytes | None], sync: bool) -> bool:
        kept = [(key, value, _note_checksum(key, value)) for key, value in notes.items() if value is not None]
        deleted = [(key,) for key, value in notes.items() if value is None]
        with self._lock:
            try:
                with self._opened() as database:
                    database.executemany("INSERT OR REPLACE INTO notes VALUES (?, ?, ?)", kept)
                    database.executemany("DELETE FROM notes WHERE key = ?", deleted)
                # Checkpoints sync the main file. Closing another handle on that would drop its lock.
                if sync:
                    sync_path(Path(f"{self._path}-wal"))
            except (sqlite3.Error, OSError) as error:
                if isinstance(error, sqlite3.Error) and _code(error) not in _NO_ROOM:
                    self._drop()
                return False
            return True

    def close(self) -> None:
        with self._lock:
            self._close()

    def _opened(self) -> sqlite3.Connection:
        if self._database is None:
            # Locked before the first read, it needs no shared index, and so opens on a full disk.
            self._database = _connect(self._path, pragma="PRAGMA locking_mode = EXCLUSIVE")
            # NORMAL syncs only at checkpoints: a power loss may cost the newest notes, but mixes nothing up.
            self._database.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
                f"PRAGMA wal_autocheckpoint = {_WAL_PAGES};"
                "CREATE TABLE IF NOT EXISTS notes (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER)"
            )
        return self._database

    def _close(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    def _drop(self) -> None:
        self._close()
        for suffix in ("-wal", ""):
            with suppress(OSError):
                os.unlink(f"{self._path}{suffix}")


class SqliteDisk:
    """The `Disk` of a real robot. One process at a time may hold a folder.

    A log that can't be written is still read, and each append tries again to open it for writing.
    """

    def __init__(self, folder: Path, robot: int) -> None:
        self._path, self._robot = folder / LOG_FILE, robot
        self._writer: sqlite3.Connection | None = None
        with ExitStack() as opened:
            if_taken = f"another robot process is using {folder}"
            self._mark = locked(folder, MARK_FILE, os.O_RDWR | os.O_CREAT, "a robot's folder", if_taken)
            opened.callback(os.close, self._mark)
            # SQLite won't sync what an earlier life wrote. Do it first: closing a file drops its locks.
            for left in (self._path, folder / f"{LOG_FILE}-wal", folder):
                sync_path(left)
            opened.callback(lambda: self._writer.close() if self._writer else None)
            self._reader = opened.enter_context(closing(_LogReader(self._path)))
            try:
                self._open_writer()
            except sqlite3.Error as error:
                failure = _unreadable(self._path, error)
                if isinstance(failure, DamagedLogError) or not (
                    self._path.exists() and self._path.stat().st_size
                ):
                    raise failure from None
            self._last_seq = self._reader.last_seq(robot)
            self._require_up_to_mark(self._last_seq)
            self._notes = opened.enter_context(closing(_Notes(folder / NOTES_FILE)))
            self.archive = opened.enter_context(closing(SqliteArchive(folder / ARCHIVE_FILE)))
            self._opened = opened.pop_all()

    def _open_writer(self) -> sqlite3.Connection:
        """Makes the log if there is none. It never waits for a lock, as it runs on the event loop."""
        with self._reader.disconnected(), ExitStack() as on_failure:
            database = on_failure.enter_context(closing(_connect(self._path, patience_s=0)))
            database.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
                f"PRAGMA wal_autocheckpoint = {_WAL_PAGES}"
            )
            if database.execute("PRAGMA user_version").fetchone()[0] == 0:
                self._require_up_to_mark(-1)
                database.executescript(
                    "BEGIN; CREATE TABLE owner (robot INTEGER);"
                    "CREATE TABLE entries"
                    " (last INTEGER PRIMARY KEY, first INTEGER, taken_s REAL, checksum INTEGER, body BLOB);"
                    f"INSERT INTO owner VALUES ({self._robot:d});"
                    f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT"
                )
                sync_path(self._path.parent)
                sync_path(self._path.parent.parent)
            on_failure.pop_all()
        self._writer = database
        return database

    def _require_up_to_mark(self, last_seq: int) -> None:
        """SQLite takes a damaged write-ahead frame for a torn write, and silently drops it and the rest."""
        text = os.pread(self._mark, _MARK.size, 0)
        marked, complement = _MARK.unpack(text) if len(text) == _MARK.size else (0, 0)
        if marked == ~complement and marked > last_seq:
            raise DamagedLogError(
                f"the log {self._path} is damaged: it ends at seq {last_seq}, but {marked} was acknowledged."
                f" Restore the folder, or delete {MARK_FILE} to go on with what is left"
            )

    def append(self, entry: Entry) -> None:
        try:
            (self._writer or self._open_writer()).execute(
                "INSERT INTO entries (first, last, taken_s, checksum, body) VALUES (?, ?, ?, ?, ?)", entry
            )
        except sqlite3.Error as error:
            raise self._failed(error) from None
        self._last_seq = entry.last

    def sync(self) -> None:
        if self._writer is None:
            return
        try:
            self._writer.commit()
        except sqlite3.Error as error:
            raise self._failed(error) from None
        # Written after the commit and never synced, the mark can lag behind the log but not lead it.
        with suppress(OSError):
            os.pwrite(self._mark, _MARK.pack(self._last_seq, ~self._last_seq), 0)

    def _failed(self, error: sqlite3.Error) -> Exception:
        if self._writer is not None:
            self._writer.rollback()
            # A commit whose sync failed is still in the write-ahead file, where a restart would find it.
            # This writes a harmless one over it, whether or not its own sync fails.
            with suppress(sqlite3.Error):
                self._writer.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        return _unwritable(self._path, error)

    def entries(self, first_seq: int) -> Iterator[Entry]:
        return self._reader.entries(first_seq)

    def notes(self) -> dict[bytes, bytes]:
        return self._notes.read()

    def write_notes(self, notes: Mapping[bytes, bytes | None], sync: bool = False) -> bool:
        return self._notes.write(notes, sync)

    def open_scratch(self) -> BinaryIO:
        return tempfile.TemporaryFile(buffering=0, dir=self._path.parent)  # No failed write may linger.

    def close(self) -> None:
        self._opened.close()


def read_log(folder: Path | str, first_seq: int = 0) -> Iterator[Measurement]:
    """The measurements in a robot's folder, whether or not the robot is running. No log gives none."""
    for batch in read_batches(folder, first_seq):
        yield from batch.measurements


def read_batches(folder: Path | str, first_seq: int = 0) -> Iterator[Batch]:
    if (path := Path(folder) / LOG_FILE).exists():
        with closing(_LogReader(path)) as reader:
            reader.last_seq()
            yield from batches_of(reader.entries(first_seq), first_seq)
