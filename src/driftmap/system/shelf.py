"""Bytes and arrays in a scratch file, so that memory need not grow with the shift."""

import pickle
from collections.abc import Callable, Iterable
from contextlib import suppress
from struct import Struct
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_Packed = tuple[str, tuple[int, ...], int | None, bytes]  # Type, shape, what was subtracted, and the rest.
_PLACE = Struct("3q")  # Offset, length and room. A tuple would take three times the memory.
_NO_PLACE = _PLACE.pack(0, 0, 0)


class Shelf:
    """On a full disk it forgets what it is given or, if it `must_keep` that, holds it in memory."""

    def __init__(self, open_scratch: Callable[[], BinaryIO], must_keep: bool = False) -> None:
        self._open, self._must_keep = open_scratch, must_keep
        self._file: BinaryIO | None = None
        self._places: dict[int, bytes] = {}
        self._unshelved: dict[int, bytes] = {}
        self._end = 0

    def __contains__(self, number: int) -> bool:
        return number in self._places or number in self._unshelved

    def put(self, number: int, data: bytes) -> None:
        """In the place of the last, if it fits. One that has outgrown its place gets twice the room."""
        self._unshelved.pop(number, None)
        offset, _, room = _PLACE.unpack(self._places.pop(number, _NO_PLACE))
        if len(data) > room:
            offset, room = self._end, max(len(data), 2 * room)
        with suppress(OSError):
            self._file = self._file or self._open()
            self._file.seek(offset)
            if self._file.write(data) == len(data):
                self._file.flush()
                self._places[number], self._end = (
                    _PLACE.pack(offset, len(data), room),
                    max(self._end, offset + room),
                )
                return
        if self._must_keep:
            self._unshelved[number] = data

    def get(self, number: int) -> bytes:
        """Empty if it has none."""
        if self._file is None or number not in self._places:
            return self._unshelved.get(number, b"")
        offset, length, _ = _PLACE.unpack(self._places[number])
        self._file.seek(offset)
        return self._file.read(length)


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
