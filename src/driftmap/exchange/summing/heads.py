"""Parts of differences as they go into a frame: varints for the heads, and the data after one another.

A robot numbers the sums in the order in which it first speaks of them. To each neighbour it gives a sum's id
beside its number until a datagram that did so has been acknowledged, so no number ever arrives unexplained.

A short head is twice the number, the version, the origin and the length. Any other has an odd first number,
the origin plus one, and then: four times the span, plus two in an answer, plus one if the id follows; the
id; the size, or 0 if the part is whole; and with a size, the checksum and the offset.
"""

from collections import deque
from collections.abc import Iterator

import msgspec

from driftmap.exchange import varints
from driftmap.exchange.wire import Malformed

NO_ORIGIN = -1
FRESH_VERSIONS = 4  # A longer answer is not passed on: neighbours ask for it, over all their links.
MAX_SUMS = 2**20
MOST_HEAD_BYTES = 48
_LIMIT = 2**48


class Part(msgspec.Struct, gc=False):
    """A difference that takes a sum up `span` versions to `stop`: all of its body, or some of `size` bytes.

    With a span of 0 it answers an ask: the sender has nothing to send now, and holds that version.
    """

    sum: int
    stop: int
    origin: int  # The robot that last added to the sum.
    data: bytes
    span: int = 1
    size: int = 0
    check: int = 0  # Of all the bytes. Its lowest bits say what they are: see `transfer`.
    offset: int = 0
    is_answer: bool = False  # To some robot's ask. Once read, only if it is longer than `FRESH_VERSIONS`.
    head: bytes = b""  # Once it has been written for one neighbour that knows the number.


class Names:
    """The sums' numbers in one session. `numbers` is this robot's own, which all its sessions share."""

    def __init__(self, numbers: dict[int, int]) -> None:
        self._numbers = numbers
        self.known: set[int] = set()  # The sums whose numbers the neighbour has.
        self.given: list[int] = []  # Those whose ids are in the frame that is being written.
        self.theirs: dict[int, int] = {}  # By the neighbour's number.
        self._flying: deque[tuple[int, list[int]]] = deque()

    def number_of(self, sum_: int) -> int:
        return self._numbers.setdefault(sum_, len(self._numbers))

    def send(self, datagram: int) -> list[int]:
        """The frame goes in that datagram. Empty the result if it is lost, before the next `confirm`."""
        given, self.given = self.given, []
        self._flying.append((datagram, given))
        return given

    def confirm(self, datagram: int) -> None:
        """The fate of every datagram up to this one is known."""
        while self._flying and self._flying[0][0] <= datagram:
            self.known.update(self._flying.popleft()[1])

    def learn(self, number: int, sum_: int) -> None:
        if number >= MAX_SUMS or sum_ >= _LIMIT:
            raise Malformed("a sum's name is out of range")
        self.theirs[number] = sum_

    def head_of(self, part: Part) -> bytes:
        if (is_known := part.sum in self.known) and part.head:
            return part.head
        code = 2 * self.number_of(part.sum)
        if is_known and part.span == 1 and not part.size and part.origin != NO_ORIGIN:
            head = varints.write((code, part.stop, part.origin, len(part.data)))
        else:
            flagged = 4 * part.span + 2 * part.is_answer
            span = (flagged,) if is_known else (flagged + 1, part.sum)
            size = (part.size, part.check, part.offset) if part.size else (0,)
            head = varints.write((code + 1, part.stop, part.origin + 1, len(part.data), *span, *size))
        if is_known:
            part.head = head
        else:
            self.given.append(part.sum)
        return head

    def read(self, heads: bytes, data: bytes) -> list[Part]:
        """Leaves out a part of an unknown sum, as in a datagram that was meant for another robot."""
        parts, end, theirs, numbers = [], 0, self.theirs, iter(varints.read(heads))
        for code, stop, origin, length in zip(numbers, numbers, numbers, numbers, strict=False):
            part = Part(0, stop, origin, data[end : end + length])
            end += length
            if code & 1:
                self._read_rest(code >> 1, part, numbers)
            if end > len(data) or not part.span <= stop < _LIMIT or origin > 2**63:
                raise Malformed("a part is out of range")
            if (sum_ := theirs.get(code >> 1)) is not None:
                part.sum = sum_
                parts.append(part)
        return parts

    def _read_rest(self, number: int, part: Part, numbers: Iterator[int]) -> None:
        part.origin -= 1
        part.span, flags = divmod(next(numbers, 0), 4)
        part.is_answer = flags >= 2 and part.span > FRESH_VERSIONS
        if flags & 1:
            self.learn(number, next(numbers, _LIMIT))
        if size := next(numbers, 0):
            part.size, part.check, part.offset = size, next(numbers, 0), next(numbers, 0)
            if part.check >= _LIMIT:
                raise Malformed("a checksum is out of range")
