"""Notes whose number follows the length of the shift. A start reads none, and memory has no index of them."""

from collections.abc import Mapping
from typing import Protocol

HISTORY = b"history/"  # How their keys begin.


class History(Protocol):
    """Each note must make sense alone: one that is damaged, or can't be read, is missing."""

    def note(self, key: bytes) -> bytes | None: ...

    def note_keys(self, prefix: bytes) -> list[bytes]:
        """In order."""


class Amended:
    """A history with the changes that it has yet to get, in which None deletes. They may go on changing."""

    def __init__(self, changes: Mapping[bytes, bytes | None], stored: History | None = None) -> None:
        self._changes, self._stored = changes, stored

    def note(self, key: bytes) -> bytes | None:
        return self._stored.note(key) if self._stored and key not in self._changes else self._changes.get(key)

    def note_keys(self, prefix: bytes) -> list[bytes]:
        keys = {key for key in self._changes if key.startswith(prefix)}
        keys.update(self._stored.note_keys(prefix) if self._stored else ())
        return sorted(key for key in keys if self._changes.get(key, b"") is not None)


NO_HISTORY = Amended({})


class Appender(Amended):
    """Adds to a history, and holds each note until it has been seen there."""

    def __init__(self, stored: History) -> None:
        self._held: dict[bytes, bytes] = {}
        self._untaken: dict[bytes, bytes | None] = {}
        self._read = stored.note
        super().__init__(self._held, stored)

    def put(self, key: bytes, note: bytes) -> None:
        self._held[key] = self._untaken[key] = note

    def take_notes(self) -> dict[bytes, bytes | None]:
        notes, self._untaken = self._untaken, {}
        for key in [key for key, note in self._held.items() if key not in notes and self._read(key) == note]:
            del self._held[key]
        return notes
