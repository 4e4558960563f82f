"""Whether the tilts in a robot's own raw pieces are why surveys fail, or tags seem to have moved.

With no prior, an inclinometer that is badly mounted agrees with itself, and its tilts go into pieces. The
judge tests nothing inside a piece. So their owner tries the map without them, and then issues them singly.
"""

from collections.abc import Mapping, Set
from dataclasses import replace

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind
from driftmap.geometry import GROUPS
from driftmap.outliers.belief import Belief
from driftmap.outliers.map_graph import MapGraph
from driftmap.outliers.sensors.calibration_trial import WITNESSES


def blamed_tilts(robot: int, claims: Mapping[tuple[int, ...], Claim], belief: Belief) -> int | None:
    """If they are, the id of the pose at which the newest of those pieces starts."""
    own = {
        name: x.factor
        for name, x in claims.items()
        if x.kind is Kind.PIECE and x.factor and x.factor.up is not None and x.factor.anchor[0] == robot
    }
    tags = {tag for factor in own.values() for tag in factor.landmarks}
    if (faults := _faults(belief, tags)) < WITNESSES:
        return None
    level = {name: claim for name, claim in claims.items() if name not in own}
    level |= {name: replace(claims[name], factor=_without_up(x)) for name, x in own.items() if not x.polar}
    if faults - _faults(MapGraph(GROUPS[3]).belief(level), tags) < WITNESSES:
        return None
    return max(factor.anchor[1] for factor in own.values())


def _faults(belief: Belief, tags: Set[int]) -> int:
    """Among those tags. One survey may be false, but a tag hardly moves just as a tilt would have it."""
    surveys = (x.factor for x in belief.rejected if x.factor and x.factor.anchor == MINE)
    return sum(not tags.isdisjoint(x.landmarks) for x in surveys) + WITNESSES * len(tags & belief.disputed)


def _without_up(factor: Factor) -> Factor:
    """Its marginal, to first order. Up has its last three columns."""
    up_first = np.column_stack([np.roll(factor.root, 3, axis=1), factor.target])
    rows = np.asarray(np.linalg.qr(up_first, mode="r"))[3:, 3:]
    where = factor.anchor, factor.poses, factor.pose_values, factor.landmarks, factor.landmark_values
    offsets = None if factor.offsets is None else factor.offsets[:-3]
    return Factor(*where, rows[:, :-1].copy(), rows[:, -1].copy(), offsets=offsets)
