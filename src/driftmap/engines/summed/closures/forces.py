"""The forces on a robot's own poses: a function of the messages that it keeps, and of the evidence."""

import numpy as np

from driftmap.engines.summed.closures.cavities import Matrix, Vector, cavities
from driftmap.engines.summed.closures.ends import PAGE_POSES, Ends, Rows, numbers_of
from driftmap.engines.summed.contract import Believed
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints

_BLOCK_POSES = 16 * PAGE_POSES  # Solved together, so that a force doesn't depend on the range asked for.


def in_evidence(robot: int, rows: Rows, believed: Believed) -> Bools:
    owners, included = np.where(rows["owned"], robot, rows["peer"]), rows["heard"].copy()
    for owner in set(owners.tolist()):
        at = np.flatnonzero(owners == owner)
        included[at] &= believed.includes(owner, rows["seq"][at])
    return included


class EndForces:
    """Good until the next step."""

    def __init__(self, group: Group, robot: int, ends: Ends, believed: Believed) -> None:
        self._group, self._robot, self._ends, self._believed = group, robot, ends, believed
        self._blocks: dict[int, tuple[Ints, Floats, Floats]] = {}

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self._between(first, last)[:2]

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self._between(first, last)[::2]

    def _between(self, first: int, last: int) -> tuple[Ints, Floats, Floats]:
        pages = self._ends.pages.irange(first // PAGE_POSES, last // PAGE_POSES)
        blocks = [
            self._block(block) for block in sorted({page * PAGE_POSES // _BLOCK_POSES for page in pages})
        ]
        if not blocks:
            dof = self._group.dof
            return np.empty(0, dtype=np.int64), np.empty((0, dof)), np.empty((0, dof, dof))
        poses, forces, stiffness = map(np.concatenate, zip(*blocks, strict=True))
        chosen = slice(poses.searchsorted(first), poses.searchsorted(last, side="right"))
        return poses[chosen], forces[chosen], stiffness[chosen]

    def _block(self, block: int) -> tuple[Ints, Floats, Floats]:
        if block not in self._blocks:
            group, rows = (
                self._group,
                self._ends.around(block * _BLOCK_POSES, (block + 1) * _BLOCK_POSES - 1).rows,
            )
            bears, (matrices, vectors) = in_evidence(self._robot, rows, self._believed), numbers_of(rows)
            forces = cavities(matrices, vectors, bears)[2]
            at = np.flatnonzero(bears & (rows["pose"] // _BLOCK_POSES == block))
            turns = group.adjoint(group.exp(-vectors[at, Vector.MEASURED, :, 0]))
            poses, which = np.unique(rows["pose"][at], return_inverse=True)
            totals, stiffness = np.zeros((len(poses), group.dof)), np.zeros((len(poses), *turns.shape[1:]))
            np.add.at(totals, which, (turns.mT @ forces[at])[..., 0])
            roots = np.linalg.solve(matrices[at, Matrix.HEARD], turns)
            np.add.at(stiffness, which, roots.mT @ roots)
            self._blocks[block] = poses, totals, stiffness
        return self._blocks[block]
