"""Places, and the arithmetic of adding knots to them and taking knots out."""

from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Factor, Kind, PoseKey
from driftmap.graph.factor_arrays import FactorArrays, Wiring
from driftmap.graph.folding import parcels
from driftmap.graph.folding.elimination import Batch, place_sums, pose_steps
from driftmap.graph.folding.parcels import Parcels
from driftmap.graph.linear import Chart
from driftmap.graph.problem import Folded
from driftmap.graph.ragged import ints, starts_of
from driftmap.model.arrays import Floats, Ints

PLACES = 2**64  # The made-up robot whose poses anchor the places. It sorts last, so none is a frame's origin.
SETTLED_STEP = 3e-3  # Metres or radians. After a step this short, a pose is within microns of its optimum.
MOST_POSE_STEPS = 8


@dataclass(eq=False, slots=True)
class Place:
    number: int
    hub: tuple[int, ...]  # Landmarks that every knot here holds.
    least: PoseKey  # No folded pose here has a smaller key.
    tickets: "array[int]" = field(default_factory=lambda: array("I"))
    # The sum, as a path; then, if the pulls reach landmarks that no path here holds, a pull on those.
    claims: tuple[Folded, ...] = ()
    # For each of the claims' landmarks: how many factors here name it, and how many of those have rows.
    uses: Ints = field(default_factory=lambda: np.empty((0, 2), dtype=np.int64))

    @property
    def anchor(self) -> PoseKey:
        return PLACES, self.number


@dataclass
class Change:
    """Parcels to add to a place, or take out of it. A fresh sum drops the old one, with its chart."""

    place: Place
    parcels: list[bytes] = field(default_factory=list)
    sign: int = 1
    fresh: bool = False


# Given a place's position in the list of changes and a landmark's id, for each of many: where it is now.
Locator = Callable[[Ints, Ints], Floats]


def apply(group: Group, changes: Sequence[Change], locate: Locator | None) -> None:
    """Gives each place its new claims. A sum that is kept is just one more knot, around the place's anchor."""
    kept = [i for i, change in enumerate(changes) if change.place.claims and not change.fresh]
    sums, identity = [changes[i].place for i in kept], group.identity()
    packed = [parcels.pack(group, place.claims, [place.anchor], identity) for place in sums]
    knots = parcels.join(group, packed + [parcel for change in changes for parcel in change.parcels])
    counts = ints([len(change.parcels) for change in changes])
    place_of = np.concatenate([ints(kept), np.repeat(np.arange(len(changes)), counts)])
    signs = np.concatenate(
        [np.ones(len(kept)), np.repeat([float(change.sign) for change in changes], counts)]
    )

    knot_of = np.repeat(np.repeat(np.arange(len(signs)), knots.factor_counts), knots.shapes[:, 2])
    has_rows = np.repeat(knots.shapes[:, 3] > 0, knots.shapes[:, 2])
    uses = np.column_stack([signs[knot_of], signs[knot_of] * has_rows])
    known = sum(len(place.uses) for place in sums)  # These first terms give their places' charts.
    uses[:known] = np.concatenate([uses[:0], *(place.uses for place in sums)])
    places, ids, copy_of = _copies(place_of[knot_of], knots.landmarks)
    totals = np.column_stack([np.bincount(copy_of, column) for column in uses.T]).astype(np.int64)
    points = locate(places, ids) if locate else np.empty((len(ids), group.dim))
    points[copy_of[:known]] = knots.numbers.landmark_values.reshape(-1, group.dim)[:known]

    pose_start = starts_of(knots.pose_counts)
    batch = Batch(
        *(pose_start, starts_of(knots.factor_counts), signs),
        *(starts_of(np.bincount(place_of)), np.argsort(place_of, kind="stable")),
        landmark_start=pose_start[-1] + starts_of(np.bincount(places)),
        held=np.concatenate([np.zeros(pose_start[-1], dtype=bool), totals[:, 1] > 0]),
    )
    factors = FactorArrays(group, _wiring(knots, pose_start, copy_of), knots.numbers)
    values = np.concatenate([knots.poses, np.pad(points, [(0, 0), (0, group.size - group.dim)])])
    rows, heights, misfit, pull = place_sums(
        factors.layout, _settled(factors, batch, values, len(kept)), batch
    )
    misfit += np.bincount(place_of, signs * knots.misfit)
    spare = np.bincount(place_of, signs * knots.spare).astype(np.int64) + group.dof - heights
    landmarks = _Landmarks(ids, points, pull[pose_start[-1] :], totals, places, len(changes))
    at = 0
    for i, (change, height) in enumerate(zip(changes, heights.tolist(), strict=True)):
        end = at + height * (landmarks.width(i) + 1)
        block = rows[at:end].reshape(height, -1)
        landmarks.give(group, change.place, i, block, max(float(misfit[i]), 0.0), int(spare[i]))
        at = end


def _copies(places: Ints, ids: Ints) -> tuple[Ints, Ints, Ints]:
    """Each place has its own copy of a landmark. The copies' places and ids, in order, and each term's copy."""
    distinct, rank = np.unique(ids, return_inverse=True)
    pairs, copy_of = np.unique(places * len(distinct) + rank, return_inverse=True)
    return pairs // len(distinct), distinct[pairs % len(distinct)], copy_of


def _wiring(knots: Parcels, pose_start: Ints, copy_of: Ints) -> Wiring:
    anchor, pose, landmarks, rows = knots.shapes.T
    base, posed = np.repeat(pose_start[:-1], knots.factor_counts), pose >= 0
    term_node = np.insert(pose_start[-1] + copy_of, starts_of(landmarks)[:-1][posed], (base + pose)[posed])
    return Wiring(
        int(pose_start[-1]), base + anchor, landmarks + posed, rows, np.zeros_like(posed), term_node
    )


def _settled(factors: FactorArrays, batch: Batch, values: Floats, sums: int) -> Chart:
    """Moves the knots' poses to their optimum in the chart.

    A knot's steps depend on no other knot, so taking it out later subtracts exactly what was added.
    """
    moving = np.arange(sums, len(batch.signs))
    for _ in range(MOST_POSE_STEPS):
        steps = pose_steps(factors.layout, factors.chart(values), batch, moving)
        values[: len(steps)] = factors.group.retract(values[: len(steps)], steps)
        moving = np.flatnonzero(
            np.maximum.reduceat(np.abs(steps).max(axis=1), batch.pose_start[:-1]) > SETTLED_STEP
        )
        if not len(moving):
            break
    return factors.chart(values)


class _Landmarks:
    """The places' copies of landmarks that are still used: in each place the held ones, then the rest."""

    def __init__(self, ids: Ints, points: Floats, pull: Floats, uses: Ints, places: Ints, count: int) -> None:
        used = np.flatnonzero(uses[:, 0] > 0)
        part = 2 * places[used] + (uses[used, 1] == 0)
        order = used[np.argsort(part, kind="stable")]
        self._starts = starts_of(np.bincount(part, minlength=2 * count)).tolist()
        self._ids, self._points, self._pull, self._uses = (
            ids[order].tolist(),
            points[order],
            pull[order],
            uses[order],
        )

    def width(self, i: int) -> int:
        return (self._starts[2 * i + 1] - self._starts[2 * i]) * self._points.shape[1]

    def give(self, group: Group, place: Place, i: int, rows: Floats, misfit: float, redundancy: int) -> None:
        """The arrays are copied, so that one place doesn't keep a whole batch alive."""
        start, middle, end = self._starts[2 * i : 2 * i + 3]
        total = self._factor(group, place, start, middle, rows[:, :-1].copy(), -rows[:, -1])
        place.claims = (Folded((*place.anchor, 0), Kind.PATH, (total,), misfit, redundancy),)
        if end > middle:
            beyond = self._factor(
                group, place, middle, end, np.empty((0, (end - middle) * group.dim)), np.empty(0)
            )
            place.claims += (Folded((*place.anchor, 1), Kind.PULL, (beyond,)),)
        place.uses = self._uses[start:end].copy()

    def _factor(
        self, group: Group, place: Place, start: int, end: int, root: Floats, target: Floats
    ) -> Factor:
        ids, points, pull = (
            tuple(self._ids[start:end]),
            self._points[start:end].copy(),
            self._pull[start:end].flatten(),
        )
        return Factor(place.anchor, (), np.empty((0, group.size)), ids, points, root, target, pull)
