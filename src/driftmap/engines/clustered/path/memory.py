"""The notes with which a restart skips the log: where each block's measurements are, and when they came."""

from collections.abc import MutableMapping, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.engines.clustered.path.issued import NO_RANGES
from driftmap.engines.clustered.path.store import Block
from driftmap.engines.clustered.path.times import Times
from driftmap.engines.clustered.sensors.screening.repeats import Digests
from driftmap.engines.clustered.wire import bits
from driftmap.engines.clustered.wire.rounding import gaps
from driftmap.model.arrays import Ints

_PREFIX, _HEAD, _BLOCK, _TIMES = b"path/", b"path/head", b"path/block/%d", b"path/times/%d"
_DIGESTS, _STEPS = b"path/digests/%d", b"path/clock"
_CLOCK = msgspec.msgpack.Decoder(tuple[float, dict[int, float]])
_MOST_UNNOTED = 5000  # Measurements, for a robot that begins no new block.


class _Head(msgspec.Struct, array_like=True):
    last_seq: int
    blocks: int
    sizes: int  # Their sum, which a note from another moment would change.
    pages: int
    off_path: bytes
    recent: list[bytes]  # Only release 0.3 fills it. Its notes have no digests.
    digest_pages: int = 0
    placed: bytes = b""
    is_screened: bool = False  # See `upgrade/unscreened.py`.


class Recalled(NamedTuple):
    last_seq: int
    blocks: list[Block]
    times: Times
    off_path: Ints  # Ranges of the seqs that the path issues singly.
    digests: Digests | None  # None if they must be made again from the log.
    placed: Ints = NO_RANGES  # Those ranges off the path that have been read, and may well be in a sum.


@dataclass(eq=False)
class Memory:
    changed: set[int] = field(default_factory=set)  # Blocks.
    repeats: list[int] = field(default_factory=list)  # The seqs off the path that are copies.
    _noted: _Head = field(default_factory=lambda: _Head(-1, 0, 0, 1, b"", []))
    is_screened: bool = True  # Whether the raw pieces are known to have only screened readings.
    _steps: dict[int, float] = field(default_factory=dict)  # Of the clock, as noted.

    @classmethod
    def recalled(cls, notes: MutableMapping[bytes, bytes]) -> tuple["Memory", Recalled]:
        """Takes its own out of the notes. Unless they are all of one moment, it recalls nothing."""
        own = {key: notes.pop(key) for key in list(notes) if key.startswith(_PREFIX)}
        lead_s, steps = _CLOCK.decode(own[_STEPS]) if _STEPS in own else (inf, {})
        try:
            head = msgspec.msgpack.decode(own[_HEAD], type=_Head)
            decode = msgspec.msgpack.Decoder(Block).decode
            blocks = [decode(own[_BLOCK % at]) for at in range(head.blocks)]
            times = Times([own[_TIMES % at] for at in range(head.pages)], steps.items(), lead_s)
            off_path, repeats = map(np.cumsum, bits.unpack(head.off_path))
            if sum(block.size for block in blocks) == head.sizes and times.last_seq == head.last_seq:
                pages = [own[_DIGESTS % at] for at in range(head.digest_pages)]
                digests = Digests(pages) if pages else None
                placed = bits.unpack(head.placed)[0].cumsum().reshape(-1, 2) if head.placed else NO_RANGES
                recalled = Recalled(head.last_seq, blocks, times, off_path.reshape(-1, 2), digests, placed)
                return cls(set(), repeats.tolist(), head, head.is_screened, steps), recalled
        except (KeyError, msgspec.DecodeError):
            pass
        return cls(_steps=steps), Recalled(-1, [], Times((), steps.items(), lead_s), NO_RANGES, Digests())

    def notes(
        self,
        last_seq: int,
        blocks: Sequence[Block],
        times: Times,
        off_path: Ints,
        digests: Digests,
        placed: Ints,
    ) -> dict[bytes, bytes | None]:
        """What has changed since the last, once a block has been begun."""
        noted, encode = self._noted, msgspec.msgpack.encode
        before, self._steps = self._steps, times.steps
        notes: dict[bytes, bytes | None] = (
            {} if before == self._steps else {_STEPS: encode((times.lead_s, self._steps))}
        )
        if len(blocks) == noted.blocks and last_seq - noted.last_seq < _MOST_UNNOTED:
            return notes
        notes |= {_BLOCK % at: encode(blocks[at]) for at in sorted(self.changed)}
        pages = times.pages(noted.pages - 1)
        notes |= {_TIMES % at: page for at, page in enumerate(pages, noted.pages - 1)}
        singles, sizes = bits.pack(gaps(off_path), gaps(self.repeats)), sum(block.size for block in blocks)
        changed = digests.take_pages()
        notes |= {_DIGESTS % at: page for at, page in changed.items()}
        time_pages = noted.pages - 1 + len(pages)
        self._noted = _Head(last_seq, len(blocks), sizes, time_pages, singles, [], max(changed) + 1)
        self._noted.placed, self._noted.is_screened = bits.pack(gaps(placed)), self.is_screened
        self.changed = set()
        return notes | {_HEAD: encode(self._noted)}
