"""Numbered blobs that change now and then, kept in a scratch file."""

from typing import BinaryIO

from driftmap.system.files import Scratch


class Drawer:
    """A blob is rewritten in place until it outgrows its room. What a full disk refuses stays in memory."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = Scratch(file)
        self._places: dict[int, tuple[int, int, int]] = {}  # The start, size and room of each.
        self._refused: dict[int, bytes] = {}
        self._end = 0

    def get(self, number: int) -> bytes:
        if number in self._refused:
            return self._refused[number]
        start, size, _ = self._places[number]
        return self._file.read(start, size)

    def put(self, number: int, data: bytes) -> None:
        start, _, room = self._places.get(number, (0, 0, 0))
        if len(data) > room:
            start, room = self._end, 2 * len(data)
            self._end += room
        self._places[number], self._refused[number] = (start, len(data), room), data
        if self._file.try_write(start, data):
            del self._refused[number]
