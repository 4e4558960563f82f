"""How far from where it thinks a vehicle is, because the tags that it steers by are not where the map says.

The nearest tag gives it its place, and the line from there to a second tag its heading. So it shares the
first one's error, and swings about it by the error in the direction of that line.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from driftmap.clearance.sight import SIGHT_M, View
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.world.slabs import to_the_left

# From pairs of tags' ids, (n, 2), to the joint covariance of each pair in plan, (n, 4, 4).
PairCovariances = Callable[[Ints], Floats]
# From two tags' ids to how far one unnoticed mistake could move the second against the first.
PairProtection = Callable[[int, int], float]

_ANY_HEADING = 1.0  # The variance of one that nothing gives, in square radians.
_ONE_SPOT_M = 1.0  # Tags that are closer together in plan can't show that the map turns.
_TURN_RATIO = 3.0  # A line that errs so many times more across than along is turned, and not just scattered.


class Swing(NamedTuple):
    """What a vehicle takes from its nearest tag and a second one."""

    covariance: Floats  # Of the nearest tag's x and y, and of the heading.
    partner: int | None = None  # The second tag's row.
    is_turn: bool = False  # The heading's error is the map's own there, so no tag out of sight can mend it.


def swings(
    views: Sequence[View], tags: Estimates, covariances_of: PairCovariances | None
) -> dict[View, Swing]:
    """For each view, the one with the best heading."""
    if covariances_of is None:
        return dict.fromkeys(views, Swing(np.zeros((3, 3))))
    partners = {view: _partners(view, tags) for view in dict.fromkeys(views)}
    pairs = list(dict.fromkeys((view[0], other) for view, some in partners.items() for other in some))
    of_pair = dict(zip(pairs, _of_pairs(np.array(pairs), tags, covariances_of), strict=True)) if pairs else {}
    return {view: _best([of_pair[view[0], other] for other in some], view) for view, some in partners.items()}


def swung_by_a_mistake_m(
    points: Floats, nearest: list[int], used: list[Swing], tags: Estimates, protection_of: PairProtection
) -> float:
    """The most that one unnoticed mistake could swing any of those points about its nearest tag."""
    partners = [swing.partner for swing in used if swing.partner is not None]
    if len(partners) < len(used):
        return np.inf
    pivots, ends = tags.means[nearest, :2], tags.means[partners, :2]
    gains = np.linalg.norm(points - pivots, axis=1) / np.linalg.norm(ends - pivots, axis=1)
    worst_of_tag = {nearest[at]: at for at in gains.argsort()}
    pairs = tags.ids[np.c_[nearest, partners]].tolist()
    swung_m = (float(gains[at]) * protection_of(*pairs[at]) for at in worst_of_tag.values() if gains[at])
    return max(swung_m, default=0.0)


def carried(swing: Floats, levers: Floats) -> Floats:
    """The covariances, in plan, of points at those levers from the tag."""
    rows = np.dstack([np.tile(np.eye(2), (len(levers), 1, 1)), to_the_left(levers)])
    return rows @ swing @ rows.mT


def _partners(view: View, tags: Estimates) -> list[int]:
    """The other tags in sight. Then the rest, nearest first, up to one that is a whole sight's length off."""
    lines = tags.means - tags.means[view[0]]
    lengths_m, in_plan_m = np.linalg.norm(lines, axis=1), np.linalg.norm(lines[:, :2], axis=1)
    rows = lengths_m.argsort()
    around, beyond = rows[lengths_m[rows] < SIGHT_M], rows[in_plan_m[rows] >= SIGHT_M][:1]
    return [row for row in dict.fromkeys([*view, *around.tolist(), *beyond.tolist()]) if in_plan_m[row]]


def _best(offered: list[Swing], view: View) -> Swing:
    best = Swing(np.diag([0.0, 0.0, _ANY_HEADING]))
    for swing in offered:
        if best.is_turn and swing.partner not in view:
            break
        if swing.covariance[2, 2] < best.covariance[2, 2]:
            best = swing
    return best


def _of_pairs(pairs: Ints, tags: Estimates, covariances_of: PairCovariances) -> list[Swing]:
    lines, joints = tags.means[pairs[:, 1], :2] - tags.means[pairs[:, 0], :2], covariances_of(tags.ids[pairs])
    stretches = lines / np.vecdot(lines, lines)[:, None]
    turns = to_the_left(stretches)
    of_line = np.stack([np.c_[-turns, turns], np.c_[-stretches, stretches]], axis=1)
    rows = np.hstack([np.tile(np.eye(2, 4), (len(pairs), 1, 1)), of_line])
    covariances = rows @ joints @ rows.mT
    is_turn = covariances[:, 2, 2] > _TURN_RATIO**2 * covariances[:, 3, 3]
    is_turn &= np.linalg.norm(lines, axis=1) > _ONE_SPOT_M
    return list(map(Swing, covariances[:, :3, :3], pairs[:, 1].tolist(), is_turn.tolist()))
