"""All that a robot knows about pulled closures, on one page for each stretch of its path.

A page rests in a scratch file, as the bytes of its note. It is opened for one step and then closed. So memory
doesn't grow with the shift, and a closure and the end that it pulls on are kept, or lost, together.
"""

import zlib
from collections.abc import Iterator
from enum import IntEnum
from typing import BinaryIO

import msgspec

from driftmap.engines.clustered.closures.drawer import Drawer

_NOTE = b"k"


class Standing(IntEnum):
    OPEN = 0  # Not yet in the evidence.
    IN = 1
    OUT = 2
    PROMOTED = 3


class Load(msgspec.Struct, array_like=True, gc=False):
    """One end of a closure: a pose, and the force on it."""

    pose: int
    end: bytes | None = None  # None until it is described; empty if the closure must be promoted.
    force: bytes = b""
    shift: bytes = b""  # How far the other closures move the pose, as the closure was last told.
    reach: bytes = b""  # How the force moves the poses around it. Only the pose's owner has this,
    path_end: int = -1  # and the last pose of the path, if the end was described that close to it.

    @property
    def end_tag(self) -> int:
        return 0 if self.end is None else 1 + zlib.crc32(self.end) % 0xFFFF

    @property
    def end_echo(self) -> int:
        return self.end_tag << 16 | zlib.crc32(self.shift) & 0xFFFF

    @property
    def force_echo(self) -> int:
        return zlib.crc32(self.force) & 0xFFFF


class Line(msgspec.Struct, array_like=True, gc=False):
    """One side of the conversation about a closure's far end. Each side numbers its own states."""

    peer: int
    seq: int
    load: Load
    version: int = 0
    seen: int = 0
    confirmed: bool = True  # The peer has this version, or will ask until it does.
    end_known: bool = False  # On the pose's side: the closure's owner has the end.


class Pulled(msgspec.Struct, array_like=True, eq=False, gc=False):
    """One of the robot's own closures."""

    measured: bytes  # Its value, and then its sigmas or the root of its information, as doubles.
    near: Load
    line: Line
    run: int  # The seq that opened its run: closures with no other edge between them.
    turn: bytes = b""  # The rotation of its own pose, as seen from the stretch's anchor.
    standing: Standing = Standing.OPEN
    force: bytes = b""  # As its ends bear it, on the whitened residual.
    recorded: bytes = b""  # Likewise, as it was when its record was last called into question.
    rounds: int = 0  # Since its force last stood still.
    unweighed: bool = True  # It has news that its force doesn't reflect.
    stale: bool = False  # An end has been described anew since its record was made.

    @property
    def seq(self) -> int:
        return self.line.seq

    @property
    def far(self) -> Load:
        return self.line.load


class Page(msgspec.Struct, array_like=True, eq=False, gc=False):
    number: int  # Of the stretch.
    closures: list[Pulled] = []  # Measured from its poses, in order of seq.
    guests: list[Line] = []  # Other robots' closures on its poses.
    reviewed: bool = True

    @property
    def loads(self) -> list[Load]:
        own = [pulled.near for pulled in self.closures if pulled.standing != Standing.PROMOTED]
        return own + [guest.load for guest in self.guests]

    def closure(self, seq: int) -> Pulled | None:
        return next((pulled for pulled in self.closures if pulled.line.seq == seq), None)

    def guest(self, owner: int, seq: int) -> Line | None:
        return next((guest for guest in self.guests if guest.seq == seq and guest.peer == owner), None)


_ENCODER, _DECODER = msgspec.msgpack.Encoder(), msgspec.msgpack.Decoder(Page)


class Book:
    """Nothing on a page may be held beyond the next `close`."""

    def __init__(self, notes: dict[bytes, bytes], scratch: BinaryIO) -> None:
        """Pages are taken out of `notes` as they are opened."""
        self._inherited, self._drawer = notes, Drawer(scratch)
        self._closed = {int.from_bytes(key[1:]) for key in notes if key[:1] == _NOTE}
        self._open: dict[int, tuple[Page, bytes]] = {}  # With the bytes that it had.
        self._notes: dict[bytes, bytes | None] = {}

    def __contains__(self, number: int) -> bool:
        return number in self._closed or number in self._open

    def __getitem__(self, number: int) -> Page:
        if number not in self._open:
            self._open[number] = self._read(number)
        return self._open[number][0]

    @property
    def numbers(self) -> list[int]:
        return sorted(self._closed | self._open.keys())

    def read_all(self) -> Iterator[Page]:
        """Every page, only to be read."""
        return ((self._open.get(number) or self._read(number))[0] for number in self.numbers)

    def close(self, beyond: int = 0) -> None:
        """Close the open pages, if there are more than that."""
        while len(self._open) > beyond:
            beyond, (number, (page, before)) = 0, self._open.popitem()
            if not page.closures and not page.guests:
                self._closed.discard(number)
                if before:
                    self._notes[_key(number)] = None
            elif (data := _ENCODER.encode(page)) != before:
                self._closed.add(number)
                self._drawer.put(number, data)
                self._notes[_key(number)] = data

    def take_notes(self) -> dict[bytes, bytes | None]:
        self.close()
        notes, self._notes = self._notes, {}
        return notes

    def _read(self, number: int) -> tuple[Page, bytes]:
        if number not in self._closed:
            return Page(number), b""
        if inherited := self._inherited.pop(_key(number), None):
            self._drawer.put(number, inherited)
        data = inherited or self._drawer.get(number)
        return _DECODER.decode(data), data


def _key(number: int) -> bytes:
    return _NOTE + number.to_bytes(4)
