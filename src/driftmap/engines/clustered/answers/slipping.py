"""Covers a robot's poses where its wheels may have slipped for longer than the verdicts say.

Only the owner's log shows that. It is worked out for the blocks that have a verdict and are asked about, and
kept until the path around them or its verdicts change. So a sound log costs nothing.
"""

from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path import Path
from driftmap.engines.clustered.path.candidate import MOST_LANDMARKS
from driftmap.engines.clustered.path.cuts import LONGEST_POSES
from driftmap.engines.clustered.path.issued import NONE, Issued, among
from driftmap.engines.clustered.path.screening.screening import repeats
from driftmap.engines.clustered.path.screening.slipping import Judged
from driftmap.engines.clustered.path.store import BLOCK_STEPS, Block
from driftmap.gaussian.ragged import ints
from driftmap.model.arrays import Floats, Ints
from driftmap.model.ranges import within
from driftmap.outliers.belief import Belief
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.outliers.structure.joining import IN_VIEW_M

_MOST_BLOCKS = LONGEST_POSES // BLOCK_STEPS  # On each side of a verdict, where the robot stands or creeps.


class _Cover(NamedTuple):
    """For the verdicts of one block."""

    blocks: slice  # Those that it was worked out from.
    state: tuple[object, ...]  # Of those.
    ids: Ints
    variances: Floats  # Of each pose's position, and of its heading.


class Slipping:
    def __init__(self, path: Path, issued: Issued, belief: Belief, anonymous: Ints) -> None:
        """`anonymous` has rows of first seq, last seq and tag, for own sightings at a tag's other place."""
        self._store, self._anonymous = path.store, anonymous[:, :3]
        own = path.robot, int(Subject.SINGLE)
        judged = ints(x.name[2] for x in belief.rejected if x.name[:2] == own)
        kept = (x for conflict in belief.conflicts for x in conflict.kept)
        self._contested = np.unique(ints(x.name[2] for x in kept if x.odometry and x.name[:2] == own))
        self._rejected = np.union1d(issued.rejected, judged)
        raw = self._rejected[~within(issued.summed, self._rejected)]  # Tags have cleared what is summed.
        self._verdicts = np.sort(np.concatenate([raw, self._contested, anonymous[:, :2].ravel()]))
        self.is_possible = len(self._verdicts) > 0

    def variances(self, ids: Ints) -> Floats:
        """What to add to the covariances of those poses."""
        group, blocks, most = self._store.group, self._store.blocks, np.zeros((len(ids), 2))
        if self.is_possible and len(ids):
            first, last = (
                bisect_left(blocks, x, key=lambda block: block.last) for x in (ids.min(), ids.max())
            )
            for at in range(max(first - _MOST_BLOCKS, 0), min(last + _MOST_BLOCKS + 1, len(blocks))):
                if len(_of(blocks[at : at + 1], self._verdicts)) and len((cover := self._cover(at)).ids):
                    rows = np.flatnonzero(among(cover.ids, ids))
                    most[rows] = np.fmax(most[rows], cover.variances[cover.ids.searchsorted(ids[rows])])
        return most.repeat([group.dim, group.dof - group.dim], axis=1)[:, :, None] * np.eye(group.dof)

    def _cover(self, at: int) -> _Cover:
        store = self._store
        cover: _Cover | None = store.slips.get(at)
        if cover and cover.state == self._state(cover.blocks):
            return cover
        first, last = self._reach(self._slip_before(at), -1), self._reach(at, 1)
        start, block = store.blocks[first].start, store.blocks[at]
        chain, blocks = store.chain(start, store.blocks[last].end), slice(first, last + 1)
        cover = _Cover(blocks, self._state(blocks), NONE, np.empty((0, 2)))
        places = block.start - start, block.end - start
        if slip := self._judged(_nearest_tags(chain, *places)).slip(*places):
            variances = (slip.gaps**2 + slip.variances) / COVERED
            cover = cover._replace(ids=chain.poses[slip.places], variances=variances)
        store.slips[at] = cover
        return cover

    def _slip_before(self, at: int) -> int:
        """The block with the last rejected step before this one's, which may undo it. Or else this block."""
        store, blocks = self._store, self._store.blocks

        def has_slip(at: int) -> bool:
            rejected = _of(blocks[at : at + 1], self._rejected)
            steps = store.chain(blocks[at].start, blocks[at].end).steps.seqs if len(rejected) else NONE
            return bool(among(rejected, steps).any())

        earliest = max(at - _MOST_BLOCKS + 1, store.block_of(store.run_of(blocks[at].end)[0]))
        return next(filter(has_slip, range(at - 1, earliest - 1, -1)), at) if has_slip(at) else at

    def _reach(self, at: int, way: int) -> int:
        """The block, that way along the run, by which the tags seen from this one are out of view."""
        store, blocks, gone_m = self._store, self._store.blocks, 0.0
        for _ in range(_MOST_BLOCKS):
            if gone_m > IN_VIEW_M or not 0 <= at + way < len(blocks) or blocks[max(at, at + way)].opens:
                break
            at += way
            moves = store.chain(blocks[at].start, blocks[at].end).steps.values[:, : store.group.dim]
            gone_m += float(np.linalg.norm(moves, axis=1).sum())
        return at

    def _state(self, some: slice) -> tuple[object, ...]:
        blocks = self._store.blocks[some]
        verdicts = (_of(blocks, seqs).tobytes() for seqs in (self._rejected, self._verdicts))
        return sum(block.size for block in blocks), some.stop < len(self._store.blocks), *verdicts

    def _judged(self, chain: Chain) -> Judged:
        chain = chain.keeping(~repeats(chain))
        steps, seen = chain.steps.seqs, chain.sightings
        is_out = among(self._rejected, seen.seqs)
        for first, last, tag in self._anonymous[among(chain.landmarks, self._anonymous[:, 2])].tolist():
            is_out |= (seen.landmarks == tag) & (first <= seen.seqs) & (seen.seqs <= last)
        return Judged(chain, among(self._rejected, steps), among(self._contested, steps), is_out)


def _of(blocks: list[Block], seqs: Ints) -> Ints:
    """Those of the ascending seqs that lie among the blocks' own."""
    if not (own := [block.seqs for block in blocks if block.seqs]):
        return NONE
    return seqs[
        seqs.searchsorted(min(x[0] for x in own)) : seqs.searchsorted(max(x[-1] for x in own), "right")
    ]


def _nearest_tags(chain: Chain, first: int, last: int) -> Chain:
    """With as many tags as a fit can afford: those that are seen nearest to the places `first..last`."""
    apart = np.full(len(chain.landmarks), len(chain.poses))
    np.minimum.at(apart, chain.tracks, np.maximum(first - chain.seen_from, chain.seen_from - last))
    return chain.keeping(np.isin(chain.tracks, apart.argsort(kind="stable")[:MOST_LANDMARKS]))
