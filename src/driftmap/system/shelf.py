"""Bytes and arrays in a scratch file, so that memory need not grow with the shift."""

import pickle
from collections.abc import Callable, Iterable
from contextlib import suppress
from struct import Struct
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_Packed = tuple[str, tuple[int, ...], int | None, bytes]  # Type, shape, what was subtracted, and the rest.
_PLACE = Struct("=qII?")  # Offset, length, room, and whether it has anything.
_ROW = 16  # Consecutive numbers whose places are one object, which takes a sixth of the memory.
MOST_CACHED_BYTES = (
    100_000_000  # The largest cache takes 9 hours to fill in the plane: see journal/old-ground.md.
)


class Shelf:
    """A cache, which forgets all when it is full, and what it is given when the disk is.

    If it `must_keep` that, it has no limit, and holds in memory what the disk refuses.
    """

    def __init__(self, open_scratch: Callable[[], BinaryIO], must_keep: bool = False) -> None:
        self._open, self._must_keep = open_scratch, must_keep
        self._file: BinaryIO | None = None
        self._places: dict[int, bytearray] = {}
        self._unshelved: dict[int, bytes] = {}
        self._end = 0

    def __contains__(self, number: int) -> bool:
        return self._place(number)[3] or number in self._unshelved

    def put(self, number: int, data: bytes) -> None:
        """In the place of the last, if it fits. One that has outgrown its place gets twice the room."""
        self._unshelved.pop(number, None)
        (offset, _, room, _), at = self._place(number), number % _ROW * _PLACE.size
        if len(data) > room:
            offset, room = self._end, max(len(data), 2 * room)
        if offset + room > MOST_CACHED_BYTES and not self._must_keep:
            self._places, self._end, offset, room = {}, 0, 0, len(data)
        row = self._places.setdefault(number // _ROW, bytearray(_ROW * _PLACE.size))
        _PLACE.pack_into(row, at, 0, 0, 0, False)
        with suppress(OSError):
            self._file = self._file or self._open()
            self._file.seek(offset)
            if self._file.write(data) == len(data):
                self._file.flush()
                _PLACE.pack_into(row, at, offset, len(data), room, True)
                self._end = max(self._end, offset + room)
                return
        if self._must_keep:
            self._unshelved[number] = data

    def get(self, number: int) -> bytes:
        """Empty if it has none."""
        offset, length, _, is_there = self._place(number)
        if self._file is None or not is_there:
            return self._unshelved.get(number, b"")
        self._file.seek(offset)
        return self._file.read(length)

    def _place(self, number: int) -> tuple[int, int, int, bool]:
        row = self._places.get(number // _ROW)
        return _PLACE.unpack_from(row, number % _ROW * _PLACE.size) if row else (0, 0, 0, False)


def bytes_of(columns: Iterable[NDArray[Any]]) -> bytes:
    return pickle.dumps([_packed(column) for column in columns])


def columns_in(data: bytes) -> list[NDArray[Any]]:
    return [_unpacked(*column) for column in pickle.loads(data)]


def _packed(column: NDArray[Any]) -> _Packed:
    least = None
    if len(column) and (column[-1] == column[0]).all() and (column == column[0]).all():
        rest = column[:1]
    elif len(column) and column.dtype == np.int64 and column.max() - (least := int(column.min())) < 2**16:
        rest = (column - least).astype(np.uint16)
    else:
        least, rest = None, column
    return rest.dtype.str, column.shape, least, rest.tobytes()


def _unpacked(dtype: str, shape: tuple[int, ...], least: int | None, data: bytes) -> NDArray[Any]:
    rest = np.frombuffer(data, dtype).reshape(-1, *shape[1:])
    if least is not None:
        return rest.astype(np.int64) + least
    return rest.copy() if len(rest) == shape[0] else rest.repeat(shape[0], axis=0)
