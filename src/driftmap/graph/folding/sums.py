"""Places, and the arithmetic of adding knots to them and taking knots out."""

from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Factor, Kind, PoseKey
from driftmap.graph.factor_arrays import FactorArrays, Wiring
from driftmap.graph.folding import parcels
from driftmap.graph.folding.elimination import Batch, Sums, place_sums, pose_steps
from driftmap.graph.folding.parcels import Parcels
from driftmap.graph.linear import Chart
from driftmap.graph.problem import Folded
from driftmap.graph.ragged import ints, joined, starts_of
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
    # The sum's true gradient at d is its factor's plus tension · d. Single precision is ample for that.
    tension: np.ndarray = field(default_factory=lambda: np.empty((0, 0), dtype=np.float32))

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


def apply(group: Group, changes: Sequence[Change], locate: Locator) -> None:
    """Gives each place its new claims. A sum that is kept is one more knot, around the place's anchor."""
    kept = [i for i, change in enumerate(changes) if change.place.claims and not change.fresh]
    sums, identity = [changes[i].place for i in kept], group.identity()
    packed = [parcels.pack(group, place.claims, [place.anchor], identity) for place in sums]
    knots = parcels.join(group, packed + [parcel for change in changes for parcel in change.parcels])
    counts = ints([len(change.parcels) for change in changes])
    place_of = np.concatenate([ints(kept), np.repeat(np.arange(len(changes)), counts)])
    signs = np.concatenate(
        [np.ones(len(kept)), np.repeat([float(change.sign) for change in changes], counts)]
    )
    copies = _Copies(group, knots, place_of, signs, sums, locate)

    pose_start = starts_of(knots.pose_counts)
    batch = Batch(
        *(pose_start, starts_of(knots.factor_counts), signs, len(kept)),
        *(starts_of(np.bincount(place_of)), np.argsort(place_of, kind="stable")),
        *copies.held(first_node=pose_start[-1]),
    )
    factors = FactorArrays(group, _wiring(knots, pose_start, copies.of_term), knots.numbers)
    values = np.concatenate([knots.poses, np.pad(copies.points, [(0, 0), (0, group.size - group.dim)])])
    tensions = joined([place.tension for place in sums])
    out = place_sums(factors.layout, _settled(factors, batch, values), batch, tensions)
    out = out._replace(
        misfit=out.misfit + np.bincount(place_of, signs * knots.misfit), pull=out.pull[pose_start[-1] :]
    )
    spare = np.bincount(place_of, signs * knots.spare).astype(np.int64)
    _hand_out(group, [change.place for change in changes], copies, out, spare)


class _Copies:
    """Each place's own copy of each landmark that its knots name, in order of place and then id."""

    def __init__(
        self, group: Group, knots: Parcels, place_of: Ints, signs: Floats, sums: list[Place], locate: Locator
    ) -> None:
        _, _, landmarks, rows = knots.shapes.T
        knot_of = np.repeat(np.repeat(np.arange(len(signs)), knots.factor_counts), landmarks)
        ids, rank = np.unique(knots.landmarks, return_inverse=True)
        pairs, self.of_term = np.unique(place_of[knot_of] * len(ids) + rank, return_inverse=True)
        self.places, self.ids = pairs // len(ids), ids[pairs % len(ids)]
        uses = np.column_stack([signs[knot_of], signs[knot_of] * np.repeat(rows > 0, landmarks)])
        known = sum(len(place.uses) for place in sums)  # These first terms are the earlier sums'.
        uses[:known] = np.concatenate([uses[:0], *(place.uses for place in sums)])
        self.uses = np.column_stack([np.bincount(self.of_term, column) for column in uses.T]).astype(np.int64)
        self.points, new = np.empty((len(pairs), group.dim)), np.ones(len(pairs), dtype=bool)
        self.points[self.of_term[:known]] = knots.numbers.landmark_values.reshape(-1, group.dim)[:known]
        new[self.of_term[:known]] = False
        if new.any():
            self.points[new] = locate(self.places[new], self.ids[new])

    def held(self, first_node: int) -> tuple[Ints, Ints, Ints]:
        """The last three fields of a `Batch`."""
        held = np.flatnonzero(self.uses[:, 1] > 0)
        starts, rank = starts_of(np.bincount(self.places[held])), np.full(first_node + len(self.ids), -1)
        rank[first_node + held] = np.arange(len(held)) - starts[self.places[held]]
        return starts, first_node + held, rank


def _wiring(knots: Parcels, pose_start: Ints, copy_of: Ints) -> Wiring:
    anchor, pose, landmarks, rows = knots.shapes.T
    base, posed = np.repeat(pose_start[:-1], knots.factor_counts), pose >= 0
    term_node = np.insert(pose_start[-1] + copy_of, starts_of(landmarks)[:-1][posed], (base + pose)[posed])
    return Wiring(
        int(pose_start[-1]), base + anchor, landmarks + posed, rows, np.zeros_like(posed), term_node
    )


def _settled(factors: FactorArrays, batch: Batch, values: Floats) -> Chart:
    """Moves the knots' poses to their optimum in the chart.

    A knot's steps depend on no other knot, so taking it out later subtracts exactly what was added.
    """
    moving = np.arange(batch.sums, len(batch.signs))
    for _ in range(MOST_POSE_STEPS):
        steps = pose_steps(factors.layout, factors.chart(values), batch, moving)
        values[: len(steps)] = factors.group.retract(values[: len(steps)], steps)
        longest = np.maximum.reduceat(np.abs(steps).max(axis=1), batch.pose_start[:-1])
        if not len(moving := np.flatnonzero(longest > SETTLED_STEP)):
            break
    return factors.chart(values)


def _hand_out(group: Group, places: list[Place], copies: _Copies, sums: Sums, spare: Ints) -> None:
    """Cuts the batch's arrays into claims. They are copied, so that one place doesn't keep a batch alive."""
    used = np.flatnonzero(copies.uses[:, 0] > 0)
    part = 2 * copies.places[used] + (
        copies.uses[used, 1] == 0
    )  # In each place the held ones, then the rest.
    order, starts = (
        used[np.argsort(part, kind="stable")],
        starts_of(np.bincount(part, minlength=2 * len(places))),
    )
    ids, points, pull, uses = (
        copies.ids[order].tolist(),
        copies.points[order],
        sums.pull[order],
        copies.uses[order],
    )
    rows, tension, no_poses = sums.rows, sums.tension, np.empty((0, group.size))

    def factor(place: Place, a: int, b: int, root: Floats, target: Floats) -> tuple[Factor]:
        numbers = points[a:b].copy(), root, target, pull[a:b].flatten()
        return (Factor(place.anchor, (), no_poses, tuple(ids[a:b]), *numbers),)

    bounds = zip(starts[:-1:2].tolist(), starts[1::2].tolist(), starts[2::2].tolist(), strict=True)
    for place, (start, middle, end), misfit, extra in zip(
        places, bounds, sums.misfit.tolist(), spare.tolist(), strict=True
    ):
        size = (middle - start) * group.dim
        block, rows = rows[: size * (size + 1)].reshape(size, size + 1), rows[size * (size + 1) :]
        place.tension, tension = (
            tension[: size * size].reshape(size, size).astype(np.float32),
            tension[size * size :],
        )
        total = factor(place, start, middle, block[:, :-1].copy(), -block[:, -1])
        place.claims = (
            Folded((*place.anchor, 0), Kind.PATH, total, max(misfit, 0.0), extra + group.dof - size),
        )
        if end > middle:
            beyond = factor(place, middle, end, np.empty((0, (end - middle) * group.dim)), np.empty(0))
            place.claims += (Folded((*place.anchor, 1), Kind.PULL, beyond),)
        place.uses = uses[start:end].copy()
