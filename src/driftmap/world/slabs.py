"""The floor of a drawn mine, as small slabs that overlap. Whatever no slab covers is rock.

A leg is a rectangle with square ends. Legs that meet get a joint, which rounds the outside of their bend.
Where a tunnel stops, at a face or on a narrower tunnel, whatever would reach past that is cut off.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy.spatial import KDTree

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.errors import InputError
from driftmap.world.legs import SNAP_M

Shapes = NDArray[np.object_]

SEAM_M = 1e-6  # Slabs overlap by this much, so that rounding leaves no wall between them.
STOREY_M = 2.0  # Floors that are further apart than this, one over the other, are two levels.
_SLAB_M = 4.0
_ARC = np.radians(np.arange(0, 61, 6))
_SAME_WAY = np.cos(np.radians(10))  # Lines that leave a spot within this angle are one, drawn twice.


class Slabs(NamedTuple):
    """Each has a stretch of centre line, which gives its heights, and an outline in plan."""

    starts: Floats
    ends: Floats
    halves_m: Floats  # Of the width.
    outlines: Shapes

    def where(self, keep: Bools | Ints) -> "Slabs":
        return Slabs(self.starts[keep], self.ends[keep], self.halves_m[keep], self.outlines[keep])

    @property
    def middles(self) -> Floats:
        return (self.starts + self.ends) / 2

    def abreast(self, points: Floats) -> Floats:
        """For each slab, the spot on its centre line that is nearest in plan to its point."""
        steps = self.ends - self.starts
        along = np.vecdot(points[..., :2] - self.starts[:, :2], steps[:, :2])
        shares = along / np.maximum(np.vecdot(steps[:, :2], steps[:, :2]), SEAM_M**2)
        return self.starts + steps * shares.clip(0, 1)[:, None]


class _Arms(NamedTuple):
    """Centre lines that lead away from somewhere."""

    roots: Floats
    ways: Floats  # Unit vectors in plan.
    halves_m: Floats


def densified(line: Floats, step_m: float) -> Floats:
    """With every vertex, and points between them that are no further apart than that."""
    counts = np.ceil(np.linalg.norm(np.diff(line, axis=0), axis=1) / step_m).astype(np.int64)
    legs = (np.linspace(a, b, n, endpoint=False) for a, b, n in zip(line, line[1:], counts, strict=False))
    return np.vstack([*legs, line[-1:]])


def unit(vectors: Floats) -> Floats:
    """Their directions in plan. One with no length stays zero."""
    return vectors[..., :2] / np.maximum(np.linalg.norm(vectors[..., :2], axis=-1, keepdims=True), 1e-300)


def to_the_left(ways: Floats) -> Floats:
    return ways[..., ::-1] * [-1, 1]


def slabs_of(lines: Sequence[Floats], widths_m: Sequence[float]) -> Slabs:
    """The first line starts at the portal, which is open."""
    legs = _legs(lines, widths_m)
    joints, tips = _joints(legs)
    slabs = _together(legs, joints)
    tree, porch = shapely.STRtree(slabs.outlines), []
    for stop in np.unique(np.vstack([tips, *(line[[0, -1]] for line in lines)]), axis=0):
        near = tree.query(shapely.Point(stop), "dwithin", SNAP_M)
        near = near[np.linalg.norm(slabs.where(near).abreast(stop) - stop, axis=1) <= SNAP_M]
        arms = _arms(slabs.where(near), stop)
        if not len(arms.ways):
            continue
        widest = arms.ways[arms.halves_m.argmax()]
        is_other = arms.ways @ widest < _SAME_WAY
        onward_m = arms.halves_m[is_other].max(initial=0)  # Half the width that goes on from here.
        if not onward_m and np.array_equal(stop, lines[0][0]):
            porch = [_porch(stop, arms)]
        elif onward_m < arms.halves_m.max():
            _cut_at_the_face(slabs, near[slabs.halves_m[near] > onward_m], stop, arms.ways[~is_other])
            for arm in np.flatnonzero(is_other & (arms.ways @ widest > 0)):
                left = to_the_left(arms.ways[arm])
                outward = -np.sign(left @ widest) * left
                wall = arms.roots[arm] + np.append(onward_m * outward, 0)
                _cut_at_a_far_wall(slabs, tree, wall, outward, arms.halves_m.max())
    return _together(slabs.where(shapely.area(slabs.outlines) > 0), *porch)


def _together(*parts: Slabs) -> Slabs:
    return Slabs(*map(np.concatenate, zip(*parts, strict=True)))


def _legs(lines: Sequence[Floats], widths_m: Sequence[float]) -> Slabs:
    """A leg that is steeper than 45° is a shaft, and has no floor."""
    dense = [densified(line, _SLAB_M) for line in lines]
    starts, ends = np.vstack([line[:-1] for line in dense]), np.vstack([line[1:] for line in dense])
    halves_m = np.repeat(widths_m, [len(line) - 1 for line in dense]) / 2
    steps = ends - starts
    is_driven = np.linalg.norm(steps[:, :2], axis=1) >= np.maximum(np.abs(steps[:, 2]), SEAM_M)
    if not is_driven.any():
        raise InputError("the drawing has only shafts")
    seams, sides = SEAM_M * unit(steps), halves_m[:, None] * to_the_left(unit(steps))
    back, front = starts[:, :2] - seams, ends[:, :2] + seams
    corners = np.stack([back - sides, front - sides, front + sides, back + sides], axis=1)
    return Slabs(starts, ends, halves_m, shapely.polygons(corners)).where(is_driven)


def _joints(legs: Slabs) -> tuple[Slabs, Floats]:
    """The joints, and the tips: ends from which no leg carries on. Two tips near each other are joined."""
    ends, ways = np.vstack([legs.starts, legs.ends]), unit(legs.ends - legs.starts)
    ways, halves_m = np.vstack([ways, -ways]), np.tile(legs.halves_m, 2)
    pairs = KDTree(ends).query_pairs(SNAP_M, output_type="ndarray")
    a, b = pairs.T
    leads_on = np.vecdot(ways[a], ways[b]) < _SAME_WAY
    touches = np.linalg.norm(ends[a] - ends[b], axis=1) <= SEAM_M
    is_tip = ~np.isin(np.arange(len(ends)), pairs[touches & leads_on])
    a, b = pairs[leads_on & (touches | (is_tip[a] & is_tip[b]))].T
    narrower_m = np.minimum(halves_m[a], halves_m[b])
    rims = [
        ends[own, None, :2] + narrower_m[:, None, None] * _half_a_bend(ways[own], ways[other])
        for own, other in ((a, b), (b, a))
    ]
    joints = Slabs(ends[a], ends[b], narrower_m, shapely.convex_hull(shapely.linestrings(np.hstack(rims))))
    return joints.where(shapely.area(joints.outlines) > SEAM_M * narrower_m), ends[is_tip]


def _half_a_bend(ways: Floats, others: Floats) -> Floats:
    """On a unit circle: a leg's inner corner, and an arc from its outer corner towards the other leg's.

    Up to a turn of 120° the two arcs meet. Beyond it they shrink, so a line that doubles back ends square.
    """
    left = to_the_left(ways)
    sines = np.vecdot(left, others)
    outward = np.where(sines[:, None] > 0, -left, left)[:, None]
    turns = np.arctan2(np.abs(sines), -np.vecdot(ways, others))
    sweeps = np.minimum(turns / 2, np.pi - turns)
    angles = np.minimum(sweeps[:, None], _ARC)[..., None]
    return np.hstack([-outward, np.cos(angles) * outward - np.sin(angles) * ways[:, None]])


def _arms(slabs: Slabs, stop: Floats) -> _Arms:
    """The ways by which their centre lines leave the reach of a stop. One that passes it gives two."""
    ends, ways = np.vstack([slabs.starts, slabs.ends]), unit(slabs.ends - slabs.starts)
    leaves = np.linalg.norm(ends - stop, axis=1) > SNAP_M
    roots, halves_m = np.tile(slabs.abreast(stop), (2, 1)), np.tile(slabs.halves_m, 2)
    return _Arms(roots[leaves], np.vstack([-ways, ways])[leaves], halves_m[leaves])


def _porch(portal: Floats, arms: _Arms) -> Slabs:
    """The half circle of open ground before the portal."""
    half_m, inward = arms.halves_m.min(), arms.ways[0]
    inside = _beyond(portal[:2] + SEAM_M * inward, inward, 2 * half_m)
    outline = shapely.Point(portal[:2]).buffer(half_m, quad_segs=64) - inside
    return Slabs(portal[None], portal[None], np.array([half_m]), np.array([outline]))


def _cut_at_the_face(slabs: Slabs, near: Ints, stop: Floats, ways: Floats) -> None:
    """A very short last leg may point anywhere, so the face is square to the way that leads there."""
    vertices = np.vstack([slabs.starts[near], slabs.ends[near], stop])
    vertices = vertices[np.linalg.norm(vertices - stop, axis=1) <= SNAP_M, :2]
    for way in ways:
        furthest = vertices[((vertices - stop[:2]) @ way).argmin()]
        rock = _beyond(furthest, -way, slabs.halves_m[near].max() + 2 * SNAP_M)
        slabs.outlines[near] = shapely.difference(slabs.outlines[near], rock)


def _cut_at_a_far_wall(
    slabs: Slabs, tree: shapely.STRtree, wall: Floats, outward: Floats, half_m: float
) -> None:
    """Where a wide tunnel ends aslant on a narrow one, its corner would reach through that one's far wall."""
    rock = _beyond(wall[:2], outward, 4 * half_m)
    found = slabs.where(rows := tree.query(rock, "intersects"))
    is_before = (found.middles - wall)[:, :2] @ outward < 0
    is_level = np.abs(found.abreast(wall)[:, 2] - wall[2]) <= STOREY_M
    rows = rows[(found.halves_m == half_m) & is_before & is_level]
    slabs.outlines[rows] = shapely.difference(slabs.outlines[rows], rock)


def _beyond(spot: Floats, way: Floats, reach_m: float) -> shapely.Polygon:
    """All that lies that way from a spot, as far as that ahead and to either side."""
    return shapely.LineString([spot, spot + reach_m * way]).buffer(reach_m, cap_style="flat")
