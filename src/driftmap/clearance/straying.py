"""How far from where it thinks a vehicle is, because the tags that it steers by are not where the map says.

The nearest tag gives it its place, and the line from there to a second tag its heading. So it shares the
first one's error, and swings about it by the error in the direction of that line.
"""

from collections.abc import Callable, Sequence

import numpy as np

from driftmap.clearance.sight import View
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.world.slabs import to_the_left

# From pairs of tags' ids, (n, 2), to the joint covariance of each pair in plan, (n, 4, 4).
PairCovariances = Callable[[Ints], Floats]

_ANY_HEADING = 1.0  # The variance of one that nothing gives, in square radians.


def swings(
    views: Sequence[View], tags: Estimates, covariances_of: PairCovariances | None
) -> dict[View, Floats]:
    """For each view, the covariance of its nearest tag's x and y and of the best heading that it gives."""
    if covariances_of is None:
        return dict.fromkeys(views, np.zeros((3, 3)))
    pairs_of = {view: [(view[0], other) for other in _partners(view, tags)] for view in dict.fromkeys(views)}
    pairs = list(dict.fromkeys(pair for some in pairs_of.values() for pair in some))
    of_pair = dict(zip(pairs, _of_pairs(np.array(pairs), tags, covariances_of), strict=True)) if pairs else {}
    unknown = np.diag([0.0, 0.0, _ANY_HEADING])
    return {
        view: min((of_pair[pair] for pair in some), key=lambda swing: swing[2, 2], default=unknown)
        for view, some in pairs_of.items()
    }


def carried(swing: Floats, levers: Floats) -> Floats:
    """The covariances, in plan, of points at those levers from the tag."""
    rows = np.dstack([np.tile(np.eye(2), (len(levers), 1, 1)), to_the_left(levers)])
    return rows @ swing @ rows.mT


def _partners(view: View, tags: Estimates) -> list[int]:
    """The other tags in sight. If there is none, the vehicle has its heading from the next tag."""
    plan, first = tags.means[:, :2], view[0]
    if in_sight := [row for row in view if (plan[row] != plan[first]).any()]:
        return in_sight
    others = np.flatnonzero((plan != plan[first]).any(axis=1))
    return others[np.linalg.norm(tags.means[others] - tags.means[first], axis=1).argsort()[:1]].tolist()


def _of_pairs(pairs: Ints, tags: Estimates, covariances_of: PairCovariances) -> Floats:
    lines = tags.means[pairs[:, 1], :2] - tags.means[pairs[:, 0], :2]
    turns = to_the_left(lines) / np.vecdot(lines, lines)[:, None]
    rows = np.hstack([np.tile(np.eye(2, 4), (len(pairs), 1, 1)), np.c_[-turns, turns][:, None]])
    return rows @ covariances_of(tags.ids[pairs]) @ rows.mT
