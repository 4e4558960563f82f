"""SQLite files in write-ahead mode: reading one with no room to write, and telling damage from trouble."""

import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

# None of these says anything about what the file holds.
NO_ROOM = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_PERM,
)
BUSY = sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL
ERRORS = sqlite3.Error, UnicodeDecodeError  # The second is for a damaged name, in a message or a column.
_CHUNK_BYTES = 2**20


def code_of(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def beside(path: Path, suffix: str) -> Path:
    """SQLite keeps its other files beside the target of a link."""
    return Path(os.path.realpath(path) + suffix)


def size_of(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def inodes_of(path: Path) -> list[int | None]:
    """Those of the files that now have the database's names."""
    inodes: list[int | None] = [None, None]
    for at, suffix in enumerate(["", "-wal"]):
        with suppress(OSError):
            inodes[at] = beside(path, suffix).stat().st_ino
    return inodes


def connect(
    path: Path, options: str = "mode=rwc", pragma: str = "", patience_s: float = 5.0
) -> sqlite3.Connection:
    uri = f"{path.absolute().as_uri()}?{options}"
    database = sqlite3.connect(uri, patience_s, uri=True, check_same_thread=False)
    try:
        # The cache's size is in KiB: the operating system caches the file anyway.
        database.executescript(f"{pragma}; PRAGMA cache_size = -256; PRAGMA user_version")
    except ERRORS:
        database.close()
        raise
    return database


def connect_at_rest(path: Path) -> sqlite3.Connection:
    """Reads with no room, no right to write and no lock. What it gives is right only while nobody writes."""
    if not size_of(beside(path, "-wal")):
        return connect(path, "mode=ro&immutable=1")
    return connect(path, "mode=ro&vfs=unix-none", "PRAGMA locking_mode = EXCLUSIVE")


def is_damage(error: Exception, path: Path) -> bool:
    """Whether that error proves that the file is damaged. Close it first."""
    if code_of(error) != sqlite3.SQLITE_CORRUPT:
        return code_of(error) not in NO_ROOM + BUSY and not isinstance(error, OSError)
    try:  # SQLite says the same of a read that failed.
        for part in filter(size_of, (path, beside(path, "-wal"))):
            with part.open("rb") as file:
                while file.read(_CHUNK_BYTES):
                    pass
        with closing(connect_at_rest(path)) as database:
            require_whole(database, "integrity_check")
    except (*ERRORS, OSError) as again:
        return code_of(again) == sqlite3.SQLITE_CORRUPT or is_damage(again, path)
    return False


def require_whole(database: sqlite3.Connection, check: str) -> None:
    if database.execute(f"PRAGMA {check}(1)").fetchone()[0] != "ok":
        error = sqlite3.DatabaseError("database disk image is malformed")
        error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
        raise error


def remove(path: Path) -> None:
    for suffix in "-wal", "-shm", "":
        with suppress(OSError):
            beside(path, suffix).unlink()


def move(path: Path, target: Path) -> None:
    """The write-ahead file goes first, so that it is never left for a new database to apply."""
    with suppress(OSError):
        if target.exists():
            remove(target)
        for suffix in "-wal", "":
            with suppress(FileNotFoundError):
                beside(path, suffix).replace(beside(target, suffix))
    remove(path)


def leave_empty_write_ahead_file(path: Path) -> None:
    """A backup that is copied over a later folder must replace that one's, which SQLite would apply."""
    with suppress(OSError):
        if path.exists():
            beside(path, "-wal").touch(exist_ok=False)
