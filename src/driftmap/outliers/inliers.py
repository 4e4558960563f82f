"""What outlier rejection decides about a set of claims."""

from dataclasses import dataclass, field

import numpy as np

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.problem import Keys, Problem
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints

NEW, IN, REJECTED, WAITING = range(4)  # A claim's standing.


@dataclass(frozen=True)
class Memo:
    """What a warm selection needs besides values and standings."""

    scale: float = 1.0  # Of the gate.
    provisional: dict[Claim, Claim] = field(default_factory=dict)  # Each with the first claim of its run.
    split: frozenset[int] = frozenset()  # Landmarks whose associations can't be presumed.
    cold: str = ""  # Why the selection was cold, if it was.
    doubt: str = ""  # Why the next has to be, if it does.


@dataclass(frozen=True, eq=False)
class Inliers:
    keys: Keys
    values: Floats  # By node.
    frames: Ints  # By node: the origin's node, so 0 for the mine's frame; or NOWHERE.
    standing: dict[Claim, int]
    memo: Memo


@dataclass(frozen=True, eq=False)
class Earlier:
    """An earlier selection, renumbered for a new problem. Frames are only labels, but 0 is the mine's."""

    values: Floats
    frames: Ints
    standing: Ints  # By claim.
    memo: Memo

    @classmethod
    def of(cls, inliers: Inliers | None, problem: Problem) -> "Earlier":
        values, frames, keys = problem.blank_values(), np.full(problem.node_count, NOWHERE), problem.keys
        frames[0] = 0
        if inliers is None:
            return cls(values, frames, np.full(len(problem.claims), NEW), Memo())
        old = np.full(len(frames), -1)
        old[: len(keys.poses)] = inliers.keys.find_poses(keys.poses)
        old[problem.pose_count :] = inliers.keys.find_landmarks(keys.landmarks)
        kept = np.flatnonzero(old >= 0)
        values[kept], frames[kept] = inliers.values[old[kept]], inliers.frames[old[kept]]
        standing = ints([inliers.standing.get(claim, NEW) for claim in problem.claims])
        return cls(values, frames, standing, inliers.memo)
