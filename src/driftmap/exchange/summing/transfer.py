"""A difference on its way, as bytes that can be cut to fit a datagram and passed on as they arrive."""

import zlib

import msgspec

from driftmap.exchange.storage.sums import Difference
from driftmap.exchange.summing.heads import Part
from driftmap.exchange.wire import Malformed, Small, encode

MAX_BYTES = 2**26
_ABSORBS = 1  # The lowest bit of a checksum.
_decode_absorbing = msgspec.msgpack.Decoder(tuple[tuple[tuple[Small, Small], ...], bytes]).decode


class Transfer:
    """Its sum, span and checksum name its bytes, so any neighbour that has them can carry on with it."""

    __slots__ = (
        "_later",
        "check",
        "data",
        "is_answer",
        "is_coming",
        "is_fresh",
        "origin",
        "size",
        "start",
        "stop",
        "sum",
    )

    def __init__(self, head: Part) -> None:
        self.sum, self.start, self.stop, self.origin = head.sum, head.stop - head.span, head.stop, head.origin
        self.size, self.check = head.size, head.check
        self.data = bytearray()  # As far as there is no gap.
        self.is_coming = False  # Whether a neighbour is sending the rest, as it was asked to.
        self.is_fresh: bool | None = None  # Whether it is for the tree; None once it has been passed on.
        self.is_answer = False
        self._later: dict[int, bytes] = {}  # By offset.
        if self.size > MAX_BYTES:
            raise Malformed("a difference is too large")

    @classmethod
    def of(cls, difference: Difference, origin: int) -> "Transfer":
        data = encode((difference.absorbs, difference.body)) if difference.absorbs else difference.body
        check = zlib.crc32(data) & ~_ABSORBS | _ABSORBS * bool(difference.absorbs)
        span = difference.stop - difference.start
        transfer = cls(Part(difference.sum, difference.stop, origin, b"", span, len(data), check))
        transfer.data += data
        return transfer

    @classmethod
    def whole(cls, part: Part) -> "Transfer":
        """Of a part that is all there is."""
        return cls.of(Difference(part.sum, part.stop - part.span, part.stop, part.data), part.origin)

    @property
    def span(self) -> int:
        return self.stop - self.start

    @property
    def is_whole(self) -> bool:
        return len(self.data) == self.size

    def has(self, part: Part) -> bool:
        """Whether that is a part of this."""
        same_span = (part.stop, part.span) == (self.stop, self.stop - self.start)
        return same_span and (part.size, part.check) == (self.size, self.check)

    def add(self, part: Part) -> int:
        """Returns how many of its bytes are new."""
        data, later, before = self.data, self._later, len(self.data)
        if part.offset + len(part.data) > self.size:
            raise Malformed("a part lies outside its difference")
        new_bytes = len(part.data) - len(later.get(part.offset, b""))
        if new_bytes > 0:
            later[part.offset] = part.data
        while later and (offset := min(later)) <= len(data):
            data += later.pop(offset)[len(data) - offset :]
        return max(new_bytes if part.offset > before else min(new_bytes, len(data) - before), 0)

    def part(self, offset: int, end: int) -> Part:
        head = self.sum, self.stop, self.origin, bytes(self.data[offset:end]), self.stop - self.start
        if end - offset == self.size and not self.check & _ABSORBS:
            return Part(*head)
        return Part(*head, self.size, self.check, offset)

    def difference(self) -> Difference:
        absorbs, body = _decode_absorbing(self.data) if self.check & _ABSORBS else ((), bytes(self.data))
        return Difference(self.sum, self.start, self.stop, body, absorbs)
