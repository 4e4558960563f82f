"""What a belief shows of a robot whose steps are each measured from its last keyframe.

Such steps make no chain, so their owner can't work this out from its log. See journal/lone-sightings.md.
"""

import numpy as np

from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.structure.drives import drives_of


def believed_paces(solution: Solution, robot: int | None, ids: Ints) -> Floats:
    """The mean step between the poses on both sides of each, in its drive. Nil if it has none."""
    problem, frames = solution.problem, solution.lineariser.frames
    nodes = problem.keys.find_poses([(robot or 0, pose) for pose in ids.tolist()]).clip(0)
    drives = drives_of(problem)
    sides = (nodes + np.array([[-1], [1]])).clip(0, len(drives) - 1)
    before, after = np.where(
        (drives[sides] == drives[nodes]) & (frames[sides] == frames[nodes]), sides, nodes
    )
    moves = problem.group.difference(solution.values[before], solution.values[after])
    return moves / np.maximum(after - before, 1)[:, None]
