"""A summary's Gaussians as claims that the shared graph can take."""

from collections.abc import Iterator, Sequence

import numpy as np

from driftmap.engines.clustered.summaries.blocks import UNUSED, Blocks
from driftmap.engines.clustered.summaries.loose import Loose
from driftmap.graph.factor import STAND_IN, Claim, Factor, Kind
from driftmap.graph.gradients import pull_factor

_BLOCKS_A_CLAIM = 8
_GAUGE = 100.0  # Per metre. It ties a made-up anchor to the best fit of its landmarks, and adds nothing else.


def hold_claim(hold: Factor, misfit: float, redundancy: int) -> Claim:
    return Claim((STAND_IN, *hold.anchor), Kind.PATH, (hold,), misfit, redundancy, trusted=True)


class SumClaims:
    """Their made-up anchors are numbered from `first_anchor`, and have the axes of the owners' frame."""

    def __init__(self, blocks: Blocks, first_anchor: int) -> None:
        factors = list(_factors(blocks, first_anchor))
        self._group, self._first_anchor = blocks.group, factors[0].anchor
        self._anchor_of = {landmark: factor.anchor for factor in factors for landmark in factor.landmarks}
        self.paths = [Claim((STAND_IN, *f.anchor), Kind.PATH, (f,), trusted=True) for f in factors]

    def pulls(self, pulls: Sequence[Loose], source: int) -> Iterator[Claim]:
        """`source` tells the sum's own from a head's."""
        for number, (owner, seqs, pin, ids, gradient) in enumerate(pulls):
            anchor = pin or next(filter(None, map(self._anchor_of.get, ids.tolist())), self._first_anchor)
            pull = pull_factor(self._group, anchor, ids, gradient)
            yield Claim((owner, STAND_IN, source, number), Kind.PULL, (pull,), tag=seqs.repeat(2).tobytes())


def _factors(blocks: Blocks, first_anchor: int) -> Iterator[Factor]:
    """One for every few blocks in a row."""
    group, dim = blocks.group, blocks.group.dim
    no_poses = np.empty((0, group.size))
    for number, (start, stop) in enumerate(_runs(blocks), first_anchor):
        support, rows = blocks.support[start:stop], blocks.rows[start:stop]
        nodes = np.where(support == UNUSED, start, support)
        ids, firsts, places = np.unique(blocks.ids[nodes], return_index=True, return_inverse=True)
        places, points = places.reshape(nodes.shape), blocks.points[nodes.ravel()[firsts]]
        # Two copies of a landmark may be stated a little apart.
        gaps = (points[places] - blocks.points[nodes]).reshape(len(nodes), -1, 1)
        residuals = blocks.residuals[start:stop] + (rows @ gaps)[:, :, 0]
        root = np.einsum("brkd,bkn->brnd", rows.reshape(len(rows), dim, -1, dim), np.eye(len(ids))[places])
        points = points - points.mean(axis=0)
        motions = group.generators(points).reshape(-1, group.dof).T
        gauge = _GAUGE * motions / np.maximum(np.linalg.norm(motions, axis=1, keepdims=True), 1e-9)
        root = np.vstack([root.reshape(-1, points.size), gauge])
        target = np.append(-residuals, [0] * group.dof)
        yield Factor((STAND_IN, number), (), no_poses, tuple(ids.tolist()), points, root, target)


def _runs(blocks: Blocks) -> Iterator[tuple[int, int]]:
    start, held = 0, set[int]()
    for node, support in enumerate(blocks.support.tolist()):
        if node > start and (node - start == _BLOCKS_A_CLAIM or node not in held):
            yield start, node
            start, held = node, set()
        held.update(support)
    yield start, len(blocks.ids)
