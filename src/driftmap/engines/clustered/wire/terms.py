"""A term on its way to a sum: in letters to the custodian or, failing that, as a raw record."""

import zlib
from typing import NamedTuple

from driftmap.engines.clustered.wire.sums import Head, Share, decode, encode
from driftmap.model.messages import MAX_LETTER_BYTES, Letter

CHANNEL = 2
NAME_BYTES = 6
SEALED = 0xFF << 8 * (NAME_BYTES - 1)  # A sum with this name or a higher has one life's backlog, and no more.
_PART_BYTES = MAX_LETTER_BYTES - 8
_MOST_UNFINISHED = 256


class Addressed(NamedTuple):
    """Only the sum that it names may ever take it, so two sums never share it."""

    sum: int
    head: Head  # With a custodian, that life is to open the sum.
    share: Share

    def to_bytes(self) -> bytes:
        return self.sum.to_bytes(NAME_BYTES) + encode(self.head, self.share)

    @classmethod
    def from_bytes(cls, body: bytes) -> "Addressed":
        term = decode([body[NAME_BYTES:]])
        return cls(int.from_bytes(body[:NAME_BYTES]), term.head(), term.share(0))


def letters_of(sender: int, recipient: int, body: bytes, channel: int = CHANNEL) -> list[Letter]:
    """Nearly always one. The parts of a longer term say which they are, of how many, and of what."""
    if len(body) < MAX_LETTER_BYTES:
        return [Letter(sender, recipient, b"\0" + body, channel)]
    starts, check = range(0, len(body), _PART_BYTES), zlib.crc32(body).to_bytes(4)
    return [
        Letter(sender, recipient, bytes([len(starts), n]) + check + body[at : at + _PART_BYTES], channel)
        for n, at in enumerate(starts)
    ]


class Reassembly:
    def __init__(self) -> None:
        self._parts: dict[tuple[int, bytes], dict[int, bytes]] = {}

    def read(self, letter: Letter) -> bytes | None:
        """The term that this letter completes."""
        count, key = letter.body[0], (letter.sender, letter.body[2:6])
        if not count:
            return letter.body[1:]
        parts = self._parts.setdefault(key, {})
        parts[letter.body[1]] = letter.body[6:]
        if len(parts) == count:
            return b"".join(part for _, part in sorted(self._parts.pop(key).items()))
        if len(self._parts) > _MOST_UNFINISHED:
            del self._parts[next(iter(self._parts))]
        return None
