"""What one robot's own log shows of the map: how some tags would move if one of its sensors were wrong.

Only its owner can find that, so it is published. Each belief works out how the rest of the map would follow.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.solution import Marginals
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.hypotheses.conflicts import COVERED

_STEP_M, _MOST_STEPS = 1e-3, 2**50


class MapDoubt(NamedTuple):
    seq: int  # The last of the measurements that showed it.
    tags: Ints
    radii_m: Floats  # The sigma that each has besides, by itself.
    moves: Floats  # By rival, tag and axis.

    @classmethod
    def of(cls, seq: int, tags: Ints, radii_m: Floats, moves: Floats) -> "MapDoubt":
        """Rounded as its numbers are."""
        steps = (np.rint(x / _STEP_M).clip(-_MOST_STEPS, _MOST_STEPS) for x in (radii_m, moves))
        return cls(seq, tags, *(x * _STEP_M for x in steps))

    @property
    def variances(self) -> Floats:
        """About what it adds to each tag's."""
        return np.asarray(self.radii_m**2 + np.square(self.moves).sum(axis=2).max(axis=0) / COVERED)

    def followed(self, marginals: Marginals, nodes: Ints) -> Floats:
        """A column for each of its moves, with a row for every slot. A tag that is absent has node -1."""
        slots, moves = (
            marginals.slots(nodes[nodes >= 0]),
            self.moves[:, nodes >= 0].reshape(len(self.moves), -1),
        )
        own = marginals.sigma.among(slots[None])[0] + (_STEP_M / 2) ** 2 * np.eye(len(slots))
        forces = np.zeros((3 * len(marginals.sigma.pattern.column), len(moves)))
        forces[slots] = regular.solve(own, moves.T)
        out = marginals.sigma.times(forces)
        out[slots] = moves.T
        return out


def numbers_of(doubts: Sequence[MapDoubt]) -> tuple[int, ...]:
    """As a `Camera` has them."""
    numbers = list[int]()
    for seq, tags, radii_m, moves in doubts:
        sizes = np.rint(np.append(radii_m, moves) / _STEP_M).astype(np.int64)
        numbers += seq, *moves.shape, *np.diff(tags, prepend=0).tolist(), *sizes.tolist()
    return tuple(numbers)


def doubts_in(numbers: Sequence[int]) -> list[MapDoubt]:
    doubts, rest = [], np.array(numbers, dtype=np.int64)
    while len(rest):
        seq, rivals, count, dim = rest[:4].tolist()
        steps, radii, moves, rest = np.split(rest[4:], np.cumsum([count, count, rivals * count * dim]))
        doubts.append(
            MapDoubt(seq, steps.cumsum(), radii * _STEP_M, moves.reshape(rivals, count, dim) * _STEP_M)
        )
    return doubts
