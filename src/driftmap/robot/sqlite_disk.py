"""A robot's folder. `docs/storage.md` describes the files, and what each kind of loss costs."""

import os
import sqlite3
import struct
import tempfile
import threading
import zlib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import BinaryIO

from driftmap.exchange import SqliteArchive
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.robot.disk import Entry
from driftmap.robot.errors import DamagedLogError, DiskFullError
from driftmap.robot.log import batches_of
from driftmap.system.files import locked, sync_path

FORMAT_VERSION = 1
NOTES_VERSION = 2
LOG_FILE, MARK_FILE, NOTES_FILE, ARCHIVE_FILE = "log.sqlite", "log.mark", "notes.sqlite", "archive.sqlite"

_MARK = struct.Struct("<qq")  # A `seq` and its complement.
_PAGE_ENTRIES = 32
_WAL_PAGES = 128  # The file is then reused. While it grows, each sync must also commit its new length.
_NO_ROOM = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY)


def _connect(path: Path, mode: str = "rwc") -> sqlite3.Connection:
    database = sqlite3.connect(f"{path.absolute().as_uri()}?mode={mode}", uri=True, check_same_thread=False)
    try:
        database.execute("PRAGMA cache_size = -256")  # In KiB: the operating system caches the file anyway.
    except sqlite3.Error:
        database.close()
        raise
    return database


def _cannot_write(error: sqlite3.Error) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in _NO_ROOM


def _unreadable(path: Path, error: sqlite3.Error) -> InputError:
    if _cannot_write(error):
        return InputError(f"cannot open {path}: {error}")
    return DamagedLogError(f"the log {path} is damaged: {error}")


class _LogReader:
    """Reads a few entries at a time, so that no read holds a transaction open or keeps a thread waiting."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._database = _connect(path, "ro")
        self._lock = threading.Lock()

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
        try:
            with self._lock:
                return list(map(Entry._make, self._database.execute(query, (first_seq, _PAGE_ENTRIES))))
        except sqlite3.Error as error:
            raise _unreadable(self._path, error) from None

    def close(self) -> None:
        with self._lock:
            self._database.close()


def _note_checksum(key: bytes, value: bytes) -> int:
    """It starts from the version, so that the notes of any other version count as damaged."""
    return zlib.crc32(key + value, NOTES_VERSION)


class _Notes:
    """An unsynced cache. After any failure it is emptied, so that it never holds a mix of old and new."""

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

    def write(self, notes: Mapping[bytes, bytes | None]) -> None:
        kept = [(key, value, _note_checksum(key, value)) for key, value in notes.items() if value is not None]
        deleted = [(key,) for key, value in notes.items() if value is None]
        with self._lock:
            try:
                with self._opened() as database:
                    database.executemany("INSERT OR REPLACE INTO notes VALUES (?, ?, ?)", kept)
                    database.executemany("DELETE FROM notes WHERE key = ?", deleted)
            except sqlite3.Error:
                self._drop()

    def close(self) -> None:
        with self._lock:
            self._close()

    def _opened(self) -> sqlite3.Connection:
        if self._database is None:
            self._database = _connect(self._path)
            # NORMAL syncs only at checkpoints: a power loss may cost the newest notes, but mixes nothing up.
            self._database.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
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
    """The `Disk` of a real robot. One process at a time may hold a folder."""

    def __init__(self, folder: Path, robot: int) -> None:
        self._path = folder / LOG_FILE
        with ExitStack() as opened:
            if_taken = f"another robot process is using {folder}"
            self._mark = locked(folder, MARK_FILE, os.O_RDWR | os.O_CREAT, "a robot's folder", if_taken)
            opened.callback(os.close, self._mark)
            # SQLite won't sync what an earlier life wrote. Do it first: closing a file drops its locks.
            for left in (self._path, folder / f"{LOG_FILE}-wal", folder):
                sync_path(left)
            try:
                self._writer = opened.enter_context(closing(_connect(self._path)))
                self._last_seq = self._prepare(robot)
                self._reader = opened.enter_context(closing(_LogReader(self._path)))
            except sqlite3.Error as error:
                raise _unreadable(self._path, error) from None
            self._notes = opened.enter_context(closing(_Notes(folder / NOTES_FILE)))
            self.archive = opened.enter_context(closing(SqliteArchive(folder / ARCHIVE_FILE)))
            self._opened = opened.pop_all()

    def _prepare(self, robot: int) -> int:
        """Makes or checks the log, and returns its last `seq`."""
        database = self._writer
        database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")
        database.execute(f"PRAGMA wal_autocheckpoint = {_WAL_PAGES}")
        if database.execute("PRAGMA user_version").fetchone()[0] == 0:
            self._require_up_to_mark(-1)
            database.executescript(
                "BEGIN; CREATE TABLE owner (robot INTEGER);"
                "CREATE TABLE entries"
                " (last INTEGER PRIMARY KEY, first INTEGER, taken_s REAL, checksum INTEGER, body BLOB);"
                f"INSERT INTO owner VALUES ({robot:d}); PRAGMA user_version = {FORMAT_VERSION}; COMMIT"
            )
            sync_path(self._path.parent)
            sync_path(self._path.parent.parent)
        _require_known_format(database, self._path)
        (owner,) = database.execute("SELECT max(robot) FROM owner").fetchone()
        if owner != robot:
            raise InputError(f"{self._path} is the log of robot {owner}, not of robot {robot}")
        (last_seq,) = database.execute("SELECT coalesce(max(last), -1) FROM entries").fetchone()
        self._require_up_to_mark(last_seq)
        return int(last_seq)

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
            self._writer.execute(
                "INSERT INTO entries (first, last, taken_s, checksum, body) VALUES (?, ?, ?, ?, ?)", entry
            )
        except sqlite3.Error as error:
            raise self._failed(error) from None
        self._last_seq = entry.last

    def sync(self) -> None:
        try:
            self._writer.commit()
        except sqlite3.Error as error:
            raise self._failed(error) from None
        # Written after the commit and never synced, the mark can lag behind the log but not lead it.
        with suppress(OSError):
            os.pwrite(self._mark, _MARK.pack(self._last_seq, ~self._last_seq), 0)

    def _failed(self, error: sqlite3.Error) -> Exception:
        self._writer.rollback()
        return DiskFullError(str(error)) if _cannot_write(error) else _unreadable(self._path, error)

    def entries(self, first_seq: int) -> Iterator[Entry]:
        return self._reader.entries(first_seq)

    def notes(self) -> dict[bytes, bytes]:
        return self._notes.read()

    def write_notes(self, notes: Mapping[bytes, bytes | None]) -> None:
        self._notes.write(notes)

    def open_scratch(self) -> BinaryIO:
        return tempfile.TemporaryFile(dir=self._path.parent)

    def close(self) -> None:
        self._opened.close()


def _require_known_format(database: sqlite3.Connection, path: Path) -> None:
    (version,) = database.execute("PRAGMA user_version").fetchone()
    if version != FORMAT_VERSION:
        raise InputError(f"{path} is in format {version}; this version of driftmap reads {FORMAT_VERSION}")


def read_log(folder: Path | str, first_seq: int = 0) -> Iterator[Measurement]:
    """The measurements in a robot's folder, whether or not the robot is running. No log gives none."""
    path = Path(folder) / LOG_FILE
    if not path.exists():
        return
    try:
        with closing(_connect(path, "ro")) as database:
            _require_known_format(database, path)
        with closing(_LogReader(path)) as reader:
            for batch in batches_of(reader.entries(first_seq), first_seq):
                yield from batch.measurements
    except sqlite3.Error as error:
        raise _unreadable(path, error) from None
