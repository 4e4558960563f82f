"""Which seq of a robot's path a closure's term needs.

The force on a pose reaches the tags along the path on both sides of it. If it passes through a joint, the
term is wrong without that joint: it would bend whatever else holds those tags. A joint needs the pieces
beside it, and the earlier joints within its reach, so one seq still stands for all.
"""

import numpy as np

from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.poses import PathReader, Sums
from driftmap.engines.clustered.closures.promotion import TURN_RAD
from driftmap.model.arrays import Floats, Ints


def needed_seqs(path: PathReader, sums: Sums, free: Window, places: Ints, whitening: Floats) -> list[int]:
    """For closures at those places. `whitening` leads from each pose's tangent to its closure's sigmas."""
    seqs, steps = np.array([*map(path.seq_of, free.poses[places].tolist())]), free.chain.steps.seqs
    # One in a boundary wins, since no inner one needs it. That also finds those of earlier lives.
    for at in (*np.flatnonzero(path.are_joints(steps)), *np.flatnonzero(sums.begin_boundaries(steps))):
        turns = free.covariances_with(int(free.poses[at]))[places, :, free.group.dim :]
        seqs[np.linalg.norm(whitening @ turns, axis=(1, 2)) > TURN_RAD] = steps[at]
    return seqs.tolist()
