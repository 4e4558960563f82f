"""The landmarks that two frames of a selection share, though they are too few to join them."""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import MINE
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.inliers import REJECTED, Inliers


class Hinges(NamedTuple):
    """If a frame shares none with the mine's, its rejected surveys stand in. Each gets a further node."""

    pairs: Ints  # A column for each: its node in the lower frame, and that in the other.
    points: Floats  # By node.
    frames: Ints

    @classmethod
    def of(cls, inliers: Inliers, dim: int) -> "Hinges":
        keys, frames, count = inliers.keys, inliers.frames, len(inliers.frames)
        pairs = np.stack([keys.copies, np.arange(count - len(keys.copies), count)])
        pairs = pairs[:, np.not_equal(*frames[pairs]) & (frames[pairs] != NOWHERE).all(axis=0)]
        out = (claim.factor for claim, standing in inliers.standing.items() if standing == REJECTED)
        surveys = [x for x in out if x and x.anchor == MINE and x.landmarks]
        tags = keys.find_landmarks(ints(x.landmarks[0] for x in surveys))
        is_adrift = ~np.isin(frames[tags], [0, NOWHERE, *frames[pairs[1, frames[pairs[0]] == 0]]])
        return cls(
            np.hstack([pairs, np.stack([count + np.arange(len(tags)), tags])[:, is_adrift]]),
            np.vstack([inliers.values[:, :dim], *(x.landmark_values for x in surveys)]),
            np.append(frames, np.zeros_like(tags)),
        )
