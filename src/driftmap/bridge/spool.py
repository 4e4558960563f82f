"""The bridge's own file: its recent messages, how far it has measured them, and what it has yet to post.

A measurement is on disk, together with the progress that made it, before it is posted. So a restart posts
the same one again, which changes nothing.
"""

import os
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec

from driftmap.bridge.window import Anchor, Progress
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.system import databases
from driftmap.system.files import locked

MOST_UNSENT = 1_000_000  # Measurements, of about 200 bytes each.
_TABLES = """PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS notes (name TEXT PRIMARY KEY, value BLOB);
CREATE TABLE IF NOT EXISTS messages (place INTEGER PRIMARY KEY, topic TEXT, sent_ns INTEGER, data BLOB);
CREATE TABLE IF NOT EXISTS unsent (number INTEGER PRIMARY KEY, measurement BLOB, anchor BLOB)"""

Stored = tuple[int, str, int, bytes]  # A message's order, its topic, when it was sent, and its bytes.


class Posted(msgspec.Struct):
    """What the robot has acknowledged."""

    robot: int
    seq: int  # The next.
    pose: int | None  # Its newest.
    anchor: Anchor | None = None
    knows_the_mine: bool = False  # Whether its map has had anything in that frame.


class Hearing(msgspec.Struct):
    kinds: dict[str, str] = {}
    last_sent_ns: dict[str, int] = {}  # By topic.
    last_order: int = -1
    surveys: int = 0  # A checksum of those that were measured.


class Spool:
    """Two threads may use it. Only one bridge may have its folder."""

    def __init__(self, folder: Path) -> None:
        taken = f"another bridge is using {folder}"
        self._lock_file = locked(folder, "bridge.lock", os.O_RDWR | os.O_CREAT, "the bridge's folder", taken)
        self.path, self._lock = folder / "bridge.sqlite", threading.Lock()
        with self._guarded():
            self._database = databases.connect(self.path, pragma=_TABLES)

    def close(self) -> None:
        with self._lock:
            self._database.close()
        os.close(self._lock_file)

    def notes(self) -> tuple[Hearing, Progress, Posted | None]:
        with self._guarded():
            notes = dict(self._database.execute("SELECT name, value FROM notes"))
            return (
                msgspec.json.decode(notes.get("hearing", b"{}"), type=Hearing),
                msgspec.json.decode(notes.get("progress", b"{}"), type=Progress),
                msgspec.json.decode(notes.get("posted", b"null"), type=Posted | None),
            )

    def messages(self) -> list[Stored]:
        with self._guarded():
            return self._database.execute("SELECT * FROM messages ORDER BY place").fetchall()

    def add(
        self,
        messages: Sequence[Stored],
        first_order: float,
        made: Sequence[Measurement],
        hearing: Hearing,
        progress: Progress,
    ) -> None:
        rows = [[each.seq, msgspec.json.encode(each), None] for each in made]
        if rows:
            rows[-1][2] = msgspec.json.encode(progress.anchor)
        with self._guarded(), self._database as database:
            database.executemany("INSERT INTO messages VALUES (?, ?, ?, ?)", messages)
            database.execute("DELETE FROM messages WHERE place < ?", [first_order])
            database.executemany("INSERT INTO unsent VALUES (?, ?, ?)", rows)
            self._note(hearing=hearing, progress=progress)

    def count_unsent(self) -> int:
        query = "SELECT (SELECT max(number) FROM unsent) + 1 - (SELECT min(number) FROM unsent)"
        with self._guarded():
            return self._database.execute(query).fetchone()[0] or 0

    def unsent(self, most: int) -> list[tuple[Measurement, Anchor | None]]:
        """The oldest. Each has a number of the spool's own for its `seq`."""
        with self._guarded():
            rows = self._database.execute("SELECT * FROM unsent ORDER BY number LIMIT ?", [most]).fetchall()
        decode = msgspec.json.decode
        return [
            (decode(text, type=Measurement), decode(x or b"null", type=Anchor | None)) for _, text, x in rows
        ]

    def note_posted(self, posted: Posted, last_number: int = -1) -> None:
        with self._guarded(), self._database as database:
            database.execute("DELETE FROM unsent WHERE number <= ?", [last_number])
            self._note(posted=posted)

    def start_afresh(self) -> Path | None:
        """Gives the file to which it has moved what was never posted, if there is any."""
        aside = None
        with self._guarded(), self._database as database:
            if unsent := database.execute("SELECT measurement FROM unsent ORDER BY number").fetchall():
                aside = self.path.with_name(f"unsent-{len(list(self.path.parent.glob('unsent-*')))}.jsonl")
                aside.write_bytes(b"".join(text + b"\n" for (text,) in unsent))
            for table in "notes", "messages", "unsent":
                database.execute(f"DELETE FROM {table}")
        return aside

    def _note(self, **notes: object) -> None:
        rows = [(name, msgspec.json.encode(value)) for name, value in notes.items()]
        self._database.executemany("REPLACE INTO notes VALUES (?, ?)", rows)

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        try:
            with self._lock:
                yield
        except sqlite3.OperationalError as error:
            raise OSError(f"{self.path}: {error}") from None
        except (sqlite3.DatabaseError, msgspec.DecodeError) as error:
            advice = "move it away, and the bridge goes on after a break in the path"
            raise InputError(f"{self.path} is damaged ({error}); {advice}") from None
