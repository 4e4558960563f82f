"""A route's clearance, from its waypoints to the answer."""

from collections.abc import Callable
from dataclasses import dataclass
from math import log1p

import numpy as np
from numpy.typing import ArrayLike
from scipy.spatial import KDTree

from driftmap.clearance.misfits import refuse_a_misfit, refuse_other_heights
from driftmap.clearance.placing import NOWHERE, place_route
from driftmap.clearance.room import room_along
from driftmap.clearance.sight import SIGHT_M, Sight, View
from driftmap.clearance.straying import PairCovariances, PairProtection, carried, swings, swung_by_a_mistake_m
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.errors import InputError
from driftmap.world.slabs import densified
from driftmap.world.walls import Walls

STEP_M, LONGEST_M = 0.5, 50_000.0
DRIFT = 0.02  # Out of sight of tags, a sigma grows by this share of the way since the last.


@dataclass(frozen=True)
class Clearance:
    """The first three say where it is least. The arrays are for points along the route."""

    least_m: float
    where: Floats
    along_m: float
    points: Floats
    clearances_m: Floats
    tags: Ints  # The one that places the vehicle at each point, or -1 if the route passes none.
    blind_m: float  # How much of the route has no tag in sight.
    protection_m: float  # How far one false prior, survey or doubtful step could move the vehicle unseen.
    is_origin_assumed: bool = False  # Nothing confirms that the drawing's first vertex is the map's origin.

    @property
    def is_clear(self) -> bool:
        return self.least_m > 0

    @property
    def is_checked(self) -> bool:
        """Whether anything bounds what one such mistake would take from the clearance."""
        return bool(np.isfinite(self.protection_m))


def clearance_of(
    route: ArrayLike,
    walls: Walls,
    tags: Estimates,
    protection_m: Callable[[Ints], float],
    confidence: float,
    radius_m: float,
    covariances_of: PairCovariances | None = None,
    pair_protection_m: PairProtection | None = None,
) -> Clearance:
    """Without `covariances_of` the map's heading counts as exact, which gives the most that a client gets."""
    if not (0 < confidence < 1 and 0 <= radius_m < np.inf):
        raise InputError("confidence must be between 0 and 1, such as 0.95, and radius_m at least 0")
    points = densified(_waypoints(route), STEP_M)
    plan, places = points[:, :2], place_route(points, walls)
    along_m = np.append(0.0, np.linalg.norm(np.diff(points, axis=0), axis=1).cumsum())
    is_usable = np.array([frame == MINE_FRAME for frame in tags.frames], np.bool_)
    tags = tags.where(is_usable & ~np.isin(tags.ids, tags.disputed))
    sight = Sight(tags, walls)
    views = list(map(sight.view_from, places.slabs.tolist(), places.feet))
    is_blind = np.array([not view for view in views])
    if is_blind.all():
        beside = tags.where(KDTree(plan).query(tags.means[:, :2])[0] <= SIGHT_M)
        refuse_a_misfit(tags, beside, walls)
        if points.shape[1] == 3 and (places.slabs == NOWHERE).all():
            refuse_other_heights(points, tags, walls)
        none = np.full(len(points), -1)
        least, blind_m = (-np.inf, points[0], 0.0), float(along_m[-1])
        return Clearance(*least, points, none * np.inf, none, blind_m, np.inf, walls.is_origin_assumed)

    wheels = np.c_[plan, np.c_[places.feet[:, 2], points[:, 2:]].min(axis=1)]
    sighted = np.flatnonzero(~is_blind)
    first, ways_in = sighted[0], {}
    if first:  # The route starts blind. Nothing says by which way the vehicle came, so the worst counts.
        ways_in = {views[first]: along_m[first]} | dict(sight.ways_to(int(places.slabs[0]), places.feet[0]))
    swing_of = swings([*ways_in, *filter(None, views)], tags, covariances_of)
    reach = (-2 * log1p(-confidence)) ** 0.5  # In sigmas, of the ellipse that holds that share.

    def room_m(last_views: list[View], since_m: Floats) -> Floats:
        """At the route's first points, given each one's last view of tags, and the way since then."""
        nearest, part = [view[0] for view in last_views], slice(len(last_views))
        swung = carried(
            np.array([swing_of[view].covariance for view in last_views]), plan[part] - tags.means[nearest, :2]
        )
        ellipses = reach**2 * np.stack([tags.covariances[nearest, :2, :2], swung], axis=1)
        return room_along(
            wheels[part], places.slabs[part], ellipses, radius_m + reach * DRIFT * since_m, walls
        )

    last = sighted[(sighted.searchsorted(np.arange(len(points)), "right") - 1).clip(0)]
    clearances_m = room_m([views[at] for at in last], (along_m - along_m[last]).clip(0))
    for view, back_m in ways_in.items():
        clearances_m[:first] = np.minimum(
            clearances_m[:first], room_m([view] * first, back_m + along_m[:first])
        )

    at, used = int(clearances_m.argmin()), tags.ids[[views[at][0] for at in last]]
    relied_on = np.union1d(used, tags.ids[[view[0] for view in ways_in]])
    moved_m = protection_m(relied_on)
    if pair_protection_m and moved_m < np.inf:
        steered_by = [*(views[at] for at in last), *(view for view in ways_in for _ in range(first))]
        spots, nearest = np.vstack([plan, *[plan[:first]] * len(ways_in)]), [view[0] for view in steered_by]
        steering = [swing_of[view] for view in steered_by]
        moved_m += swung_by_a_mistake_m(spots, nearest, steering, tags, pair_protection_m)
    blind_m = float(np.diff(along_m)[is_blind[1:]].sum())
    least = float(clearances_m[at]), points[at], float(along_m[at])
    return Clearance(*least, points, clearances_m, used, blind_m, moved_m, walls.is_origin_assumed)


def _waypoints(route: ArrayLike) -> Floats:
    try:
        points = np.array(route, dtype=np.float64)
    except (TypeError, ValueError):
        points = np.empty(0)
    if points.shape[1:] not in ((2,), (3,)) or not len(points) or not np.isfinite(points).all():
        raise InputError("a route is a list of points, all as x, y or all as x, y, z")
    if (length_m := np.linalg.norm(np.diff(points, axis=0), axis=1).sum()) > LONGEST_M:
        raise InputError(f"a route may be {LONGEST_M:,.0f} m long, not {length_m:,.0f} m")
    return points
