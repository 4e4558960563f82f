"""Results in a scratch file, from which they come back far quicker than they could be worked out again."""

import pickle
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_Packed = tuple[str, tuple[int, ...], int | None, bytes]  # Type, shape, what was subtracted, and the rest.


class Shelf:
    """It is only a cache, so a full disk costs nothing but time."""

    def __init__(self, open_scratch: Callable[[], BinaryIO]) -> None:
        self._open = open_scratch
        self._file: BinaryIO | None = None
        self._places: dict[int, tuple[int, int, int]] = {}  # Version, offset and length.
        self._end = 0

    def holds(self, number: int, version: int) -> bool:
        return self._places.get(number, (-1,))[0] == version

    def put(self, number: int, data: bytes, version: int = 0) -> bool:
        """In the place of the last, if it fits."""
        _, offset, length = self._places.pop(number, (0, 0, -1))
        offset = offset if len(data) <= length else self._end
        with suppress(OSError):
            self._file = self._file or self._open()
            self._file.seek(offset)
            if self._file.write(data) == len(data):
                self._file.flush()
                self._places[number] = version, offset, len(data)
                self._end = max(self._end, offset + len(data))
        return number in self._places

    def get(self, number: int, version: int = 0) -> bytes | None:
        if self._file and self.holds(number, version):
            with suppress(OSError):
                self._file.seek(self._places[number][1])
                return self._file.read(self._places[number][2])
        return None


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
