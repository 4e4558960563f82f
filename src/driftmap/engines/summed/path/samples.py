"""Keeps the segments of every pose that a snapshot reports, block by block, in memory and in notes.

Each block's come with a checksum of all that they were made from, so none is ever used stale.
"""

from collections.abc import MutableMapping
from contextlib import suppress

import msgspec
import numpy as np

from driftmap.engines.summed.contract import Forces
from driftmap.engines.summed.path.pins import force_checksums
from driftmap.engines.summed.path.segments import Linear, Segment, Segments
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP

_PREFIX = b"samples/"
_UNKNOWN = (0, 0, 0, 0, 0, 0, -1)
_decode = msgspec.msgpack.Decoder(tuple[tuple[int, int, int, int, int, int, int], list[Segment]]).decode


def of_block(segments: Segments, forces: Forces, at: int, numbers: Ints) -> tuple[list[Segment], int, int]:
    """The segments for those poses of a block, and the numbers of the first and last that bear on them."""
    block, out = segments.store.blocks[at], []
    least, most = block.first, block.end
    for first, last in segments.spans(block.first, block.end):
        if len(some := numbers[(first <= numbers) & (numbers <= last)]):
            start, window = segments.window(first, last)
            out.append(Linear.of(window).packed(start, (first, last), some, forces))
            least, most = min(least, start), max(most, start + len(window.poses) - 1)
    return out, least, most


class Samples:
    def __init__(self, notes: MutableMapping[bytes, bytes]) -> None:
        """Takes its own out of the notes."""
        self._segments: dict[int, list[Segment]] = {}
        # By block: the first and last pose id, block and seq that bear on it, and a checksum of those.
        self._bases = np.empty((0, len(_UNKNOWN)), dtype=np.int64)
        self._unnoted: set[int] = set()
        for key in [key for key in notes if key.startswith(_PREFIX)]:
            with suppress(msgspec.DecodeError):
                at = int(key.removeprefix(_PREFIX))
                self._make_room(at + 1)
                self._bases[at], self._segments[at] = _decode(notes.pop(key))

    def of(self, segments: Segments, forces: Forces, first: int, last: int) -> list[Segment]:
        """Of the blocks `first..last`."""
        self.renew(segments, forces, first, last)
        return [segment for at in range(first, last + 1) for segment in self._segments[at]]

    def renew(self, segments: Segments, forces: Forces, first: int, last: int) -> None:
        store, step = segments.store, SNAPSHOT_POSE_STEP
        self._make_room(last + 1)
        bases = self._bases[first : last + 1]
        stale = first + np.flatnonzero(_checksums(segments, forces, bases) != bases[:, -1])
        for at in stale.tolist():
            block = store.blocks[at]
            numbers = np.arange(block.first + -block.first % step, block.end + 1, step)
            self._segments[at], least, most = of_block(segments, forces, at, numbers)
            blocks = store.block_of(least), store.block_of(most + 1)
            seqs = [
                seq
                for near in store.blocks[blocks[0] : blocks[1] + 1]
                for seq in near.seqs[:1] + near.seqs[-1:]
            ]
            reach = store.id_of(least), store.id_of(most), *blocks, min(seqs, default=0), max(seqs, default=0)
            self._bases[at, :-1] = reach
        self._bases[stale, -1] = _checksums(segments, forces, self._bases[stale])
        self._unnoted.update(stale.tolist())

    def notes(self) -> dict[bytes, bytes | None]:
        """What has changed since the last."""
        changed, self._unnoted, encode = sorted(self._unnoted), set(), msgspec.msgpack.encode
        return {
            b"%s%d" % (_PREFIX, at): encode((self._bases[at].tolist(), self._segments[at])) for at in changed
        }

    def _make_room(self, blocks: int) -> None:
        if blocks > len(self._bases):
            self._bases = np.vstack([self._bases, np.tile(_UNKNOWN, (2 * blocks - len(self._bases), 1))])


def _checksums(segments: Segments, forces: Forces, bases: Ints) -> Ints:
    if not len(bases):
        return bases[:, 0]
    blocks = segments.store.blocks
    sizes = np.cumsum([0, *(block.size for block in blocks)])
    counts = sizes[np.minimum(bases[:, 3] + 1, len(blocks))] - sizes[np.minimum(bases[:, 2], len(blocks))]
    loads = forces.on(int(bases[:, 0].min()), int(bases[:, 1].max()))
    others = _mixed(segments.variables, bases[:, :2]) + 3 * _mixed(segments.left_out, bases[:, 4:6])
    return ((counts << 32) + (force_checksums(*loads, bases[:, :2]) << 8) + others) & (2**63 - 1)


def _mixed(ascending: Ints, spans: Ints) -> Ints:
    """A checksum of the numbers in each range."""
    scrambled = (ascending + 1) * 0x2545F4914F6CDD1D
    sums = np.append(0, np.cumsum(scrambled ^ (scrambled >> 29)))
    return sums[ascending.searchsorted(spans[:, 1], side="right")] - sums[ascending.searchsorted(spans[:, 0])]
