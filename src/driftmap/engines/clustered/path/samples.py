"""Keeps the segments of every pose that a snapshot reports, block by block, on a shelf and in the history.

Each block's come with a checksum of all that they were made from, so none is ever used stale.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.contract import Forces
from driftmap.engines.clustered.path.pins import force_checksums
from driftmap.engines.clustered.path.segments import Linear, Response, Segment, Segments
from driftmap.engines.clustered.path.store import Block
from driftmap.engines.clustered.sensors.calibrating import blocks_behind
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.system.history import HISTORY, History
from driftmap.system.shelf import Shelf, bytes_of, columns_in

_PREFIX = HISTORY + b"samples/"
_SWEPT_BLOCKS, _NEW_BLOCKS = 256, 4  # In one sweep. The first are 43 minutes of path at 20 poses a second.
_UNKNOWN = (2**63 - 1, 0, 0, 0, 0, 0, -1, -1)
_PATH = -2  # The column of the path's checksum, which that of the forces follows.
_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(list[Segment]).decode
_decode_note = msgspec.msgpack.Decoder(tuple[list[int], msgspec.Raw]).decode


class OfBlock(NamedTuple):
    segments: list[Segment]
    responses: list[Response]
    least: int  # The numbers of the first and last pose that bear on them.
    most: int


def of_block(segments: Segments, forces: Forces, at: int, numbers: Ints) -> OfBlock:
    """For those of its poses."""
    block, packed, responses = segments.store.blocks[at], [], []
    least, most = block.first, block.end
    for span, some, start, window in _windows(segments, at, numbers):
        linear = segments.covering(Linear.of(window), span[0])
        packed.append(linear.packed(start, span, some, forces))
        responses.append(linear.response(some - start))
        least, most = min(least, start), max(most, start + len(window.poses) - 1)
    return OfBlock(packed, responses, least, most)


def _windows(
    segments: Segments, at: int, numbers: Ints
) -> Iterator[tuple[tuple[int, int], Ints, int, Window]]:
    """Each span of that block with any of those poses: which it has, where its window starts, and that."""
    block = segments.store.blocks[at]
    for first, last in segments.spans(block.first, block.end):
        if len(some := numbers[(first <= numbers) & (numbers <= last)]):
            yield (first, last), some, *segments.window(first, last)


def _sampled(block: Block) -> Ints:
    return np.arange(block.first + -block.first % SNAPSHOT_POSE_STEP, block.end + 1, SNAPSHOT_POSE_STEP)


class Samples:
    def __init__(self, history: History, open_scratch: Callable[[], BinaryIO]) -> None:
        # By block: the first and last pose id, block and seq that bear on it, and two checksums.
        self._bases = np.empty((0, len(_UNKNOWN)), dtype=np.int64)
        self._unnoted: set[int] = set()
        self._unswept = 0  # The block at which the next sweep begins.
        self._responses, self._shelf = Shelf(open_scratch), Shelf(open_scratch, must_keep=True)
        self._history = history

    def of(self, segments: Segments, forces: Forces, first: int, last: int) -> Iterator[list[Segment]]:
        """Of the blocks `first..last`, some at a time: a whole shift's would take 30 MB to place."""
        self.renew(segments, forces, first, last)
        for start in range(first, last + 1, _SWEPT_BLOCKS):
            blocks = range(start, min(start + _SWEPT_BLOCKS, last + 1))
            yield [segment for at in blocks for segment in _decode(self._shelf.get(at))]

    def takes_turns(self, blocks: int) -> bool:
        """Whether a path so long is more than one sweep."""
        return blocks > _SWEPT_BLOCKS

    def sweep(self, segments: Segments, forces: Forces, last: int) -> None:
        """Leaves a snapshot little to do: renews the newest blocks up to that one, and the others in turn."""
        first = self._unswept if self._unswept <= last else 0
        stop = min(first + _SWEPT_BLOCKS, last + 1)
        self.renew(segments, forces, first, stop - 1)
        if stop <= last:
            self.renew(segments, forces, max(last + 1 - _NEW_BLOCKS, stop), last)
        self._unswept = stop if stop <= last else 0

    @property
    def is_midway(self) -> bool:
        """Whether the sweeps have yet to reach the end of the path this time round."""
        return self._unswept > 0

    def renew(self, segments: Segments, forces: Forces, first: int, last: int) -> None:
        self._make_room(last + 1)
        self._recall(first, last)
        bases, group = self._bases[first : last + 1], segments.store.group
        is_stale = _checksums(segments, forces, bases) != bases[:, _PATH:]
        stale = first + np.flatnonzero(is_stale.any(axis=1))
        for at in stale.tolist():
            if is_stale[at - first, 0]:
                self._keep_responses(segments, at, self._make(segments, forces, at))
                continue
            responses = self._responses_of(segments, at)
            pairs = zip(responses, _decode(self._shelf.get(at)), strict=True)
            self._shelf.put(at, _encode([response.loaded(group, old, forces) for response, old in pairs]))
        self._bases[stale, _PATH:] = _checksums(segments, forces, self._bases[stale])
        self._unnoted.update(stale.tolist())

    def notes(self) -> dict[bytes, bytes | None]:
        """What has changed since the last."""
        changed, self._unnoted = sorted(self._unnoted), set()
        return {
            b"%s%d" % (_PREFIX, at): _encode((self._bases[at].tolist(), msgspec.Raw(self._shelf.get(at))))
            for at in changed
        }

    def _recall(self, first: int, last: int) -> None:
        """What earlier lives have made of the blocks that this one has not come to."""
        for at in (first + np.flatnonzero(self._bases[first : last + 1, _PATH] < 0)).tolist():
            if note := self._history.note(b"%s%d" % (_PREFIX, at)):
                with suppress(msgspec.DecodeError, ValueError):
                    self._bases[at], encoded = _decode_note(note)
                    self._shelf.put(at, bytes(encoded))

    def _responses_of(self, segments: Segments, at: int) -> list[Response]:
        """No note has them. They take one fit, where the segments take eight more for their calibration."""
        if shelved := self._responses.get(at):
            columns, width = columns_in(shelved), len(Response._fields)
            return [Response(*columns[i : i + width]) for i in range(0, len(columns), width)]
        windows = _windows(segments, at, _sampled(segments.store.blocks[at]))
        responses = [Linear.of(window).response(some - start) for _, some, start, window in windows]
        self._keep_responses(segments, at, responses)
        return responses

    def _keep_responses(self, segments: Segments, at: int, responses: list[Response]) -> None:
        is_old = self._bases[at, 3] < len(segments.store.blocks) - 1  # The newest change with every query.
        self._responses.put(at, bytes_of(chain.from_iterable(responses)) if is_old else b"")

    def _make(self, segments: Segments, forces: Forces, at: int) -> list[Response]:
        store = segments.store
        made, responses, least, most = of_block(segments, forces, at, _sampled(store.blocks[at]))
        self._shelf.put(at, _encode(made))
        behind, ahead = blocks_behind(store, at)
        blocks = min(store.block_of(least), behind), max(store.block_of(most + 1), ahead)
        seqs = [
            seq for near in store.blocks[blocks[0] : blocks[1] + 1] for seq in near.seqs[:1] + near.seqs[-1:]
        ]
        self._bases[at, :_PATH] = (
            store.id_of(least),
            store.id_of(most),
            *blocks,
            min(seqs, default=0),
            max(seqs, default=0),
        )
        return responses

    def _make_room(self, blocks: int) -> None:
        if blocks > len(self._bases):
            self._bases = np.vstack([self._bases, np.tile(_UNKNOWN, (2 * blocks - len(self._bases), 1))])


def _checksums(segments: Segments, forces: Forces, bases: Ints) -> Ints:
    """Of the path that bears on each block, and of the forces on that."""
    if not len(bases):
        return bases[:, _PATH:]
    high = int(bases[:, 3].max())
    low = int(bases[:, 2].min(where=bases[:, 0] <= bases[:, 1], initial=high))  # Of those that are known.
    blocks = segments.store.blocks[low : high + 1]
    sizes = np.cumsum([0, *(block.size + len(block.priors) for block in blocks)])
    counts = sizes.take(bases[:, 3] + 1 - low, mode="clip") - sizes.take(bases[:, 2] - low, mode="clip")
    loads = forces.on(int(bases[:, 0].min()), int(bases[:, 1].max()))
    others = _mixed(segments.variables, bases[:, :2]) + 3 * _mixed(segments.left_out, bases[:, 4:6])
    return np.column_stack([((counts << 32) + others) & (2**63 - 1), force_checksums(*loads, bases[:, :2])])


def _mixed(ascending: Ints, spans: Ints) -> Ints:
    """A checksum of the numbers in each range."""
    scrambled = (ascending + 1) * 0x2545F4914F6CDD1D
    sums = np.append(0, np.cumsum(scrambled ^ (scrambled >> 29)))
    return sums[ascending.searchsorted(spans[:, 1], side="right")] - sums[ascending.searchsorted(spans[:, 0])]
