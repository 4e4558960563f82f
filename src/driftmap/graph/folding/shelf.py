"""The scratch file that holds folded knots, and the index that finds one by pose."""

import errno
import struct
from array import array
from bisect import bisect_left
from collections.abc import Sequence
from typing import BinaryIO

from driftmap.graph.factor import PoseKey

_HEADER = struct.Struct("II")  # The parcel's length, and its place.
_GRAIN_BYTES = 64  # A ticket counts these, so that four bytes reach 256 GiB.
_USUAL_BYTES = 2560  # One read of this much is enough for most parcels.


class Shelf:
    """Append-only. It keeps 12 bytes in memory for each pose: a million must fit beside the map."""

    def __init__(self, file: BinaryIO) -> None:
        # Unbuffered, since a buffer that a full disk refused would make every later read fail too.
        self._owner, self._file, self._end = file, getattr(file, "raw", file), 0
        self._poses: dict[int, tuple[array[int], array[int]]] = {}  # By robot: pose ids in order, tickets.

    def put(self, parcels: Sequence[bytes], places: Sequence[int]) -> list[int]:
        """Stores all, and returns their tickets; or raises OSError and stores none."""
        tickets, data = [], bytearray()
        for parcel, place in zip(parcels, places, strict=True):
            tickets.append((self._end + len(data)) // _GRAIN_BYTES)
            data += _HEADER.pack(len(parcel), place) + parcel
            data += bytes(-len(data) % _GRAIN_BYTES)
        self._file.seek(self._end)
        if self._end + len(data) >= _GRAIN_BYTES << 32 or self._file.write(data) != len(data):
            raise OSError(errno.ENOSPC, "the scratch file is full")
        self._end += len(data)
        return tickets

    def get(self, ticket: int) -> tuple[bytes, int]:
        """The parcel and its place."""
        self._file.seek(ticket * _GRAIN_BYTES)
        data = self._file.read(_USUAL_BYTES)
        length, place = _HEADER.unpack_from(data)
        if (missing := _HEADER.size + length - len(data)) > 0:
            data += self._file.read(missing)
        return data[_HEADER.size : _HEADER.size + length], place

    def ticket_of(self, key: PoseKey) -> int | None:
        ids, tickets = self._poses.get(key[0], ((), ()))
        at = bisect_left(ids, key[1])
        return tickets[at] if at < len(ids) and ids[at] == key[1] else None

    def list_pose(self, key: PoseKey, ticket: int) -> None:
        if key[0] not in self._poses:
            self._poses[key[0]] = array("Q"), array("I")
        ids, tickets = self._poses[key[0]]
        at = bisect_left(ids, key[1])
        ids.insert(at, key[1])
        tickets.insert(at, ticket)

    def forget_pose(self, key: PoseKey) -> None:
        ids, tickets = self._poses[key[0]]
        at = bisect_left(ids, key[1])
        del ids[at], tickets[at]
