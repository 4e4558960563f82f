"""The steps in which odometry says that the robot stands still."""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools


def standing(chain: Chain) -> Bools:
    """The steps in runs that mostly say no more than their noise."""
    group = chain.group
    moves = times(chain.steps.roots, group.difference(group.identity(), chain.steps.values))
    squares = (moves**2).sum(axis=1)
    stands = squares < gate(group.dof)
    for first, last in runs_in(stands):
        stands[first:last] = last - first > 1 and np.median(squares[first:last]) < gate(group.dof, 0.02)
    return stands


def runs_in(holds: Bools) -> list[list[int]]:
    """The first place of each, and the one after its last."""
    runs: list[list[int]] = (
        np.flatnonzero(np.diff(holds, prepend=False, append=False)).reshape(-1, 2).tolist()
    )
    return runs
