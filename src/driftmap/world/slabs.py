"""The floor of a drawn mine, as small slabs that overlap. Whatever no slab covers is rock.

A leg is a rectangle with square ends. Legs that meet get a joint, which rounds the outside of their bend.
Where a tunnel stops, at a face or on a narrower tunnel, whatever would reach past that is cut off.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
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
_CORNER_HALVES = 6  # At that angle, a corner reaches so many half widths along the tunnel that it ends on.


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


class _FarWall(NamedTuple):
    """Of a narrow tunnel on which a wide one ends."""

    root: Floats  # On the narrow one's centre line.
    outward: Floats
    half_m: float
    reach_m: float
    rock: shapely.Geometry  # What is behind it, in plan.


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
            _cut_at_the_face(
                slabs, near[slabs.halves_m[near] > onward_m], stop, arms.ways[~is_other], onward_m
            )
        for way, wall in _far_walls(arms):
            rows = _leading_to(stop, way, wall, slabs, tree)
            slabs.outlines[rows] = shapely.difference(slabs.outlines[rows], wall.rock)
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
    narrower_m, is_direct = np.minimum(halves_m[a], halves_m[b]), np.ones(len(a), np.bool_)
    middles = KDTree(legs.middles)
    for joint in np.flatnonzero(
        is_tip[a]
    ):  # A narrower leg between two tips, such as a door, is the only way.
        both = np.array([a[joint], b[joint]])
        near = middles.query_ball_point(ends[both].mean(axis=0), SNAP_M)
        is_between = (
            np.vecdot(middles.data[near, None] - ends[both], np.pad(ways[both], [(0, 0), (0, 1)])) < 0
        ).all(axis=1)
        is_direct[joint] = not (is_between & (legs.halves_m[near] < narrower_m[joint])).any()
    a, b, narrower_m = a[is_direct], b[is_direct], narrower_m[is_direct]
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


def _cut_at_the_face(slabs: Slabs, near: Ints, stop: Floats, ways: Floats, onward_m: float) -> None:
    """A very short last leg may point anywhere, so the face is square to the way that leads there.

    It leaves each slab the half width that goes on from there.
    """
    vertices = np.vstack([slabs.starts[near], slabs.ends[near], stop])
    vertices = vertices[np.linalg.norm(vertices - stop, axis=1) <= SNAP_M, :2]
    middles = shapely.linestrings(np.stack([slabs.starts[near, :2], slabs.ends[near, :2]], axis=1))
    spared = shapely.buffer(middles, onward_m, quad_segs=32)
    for way in ways:
        furthest = vertices[((vertices - stop[:2]) @ way).argmin()]
        rock = _beyond(furthest, -way, slabs.halves_m[near].max() + 2 * SNAP_M)
        slabs.outlines[near] = shapely.difference(slabs.outlines[near], shapely.difference(rock, spared))


def _far_walls(arms: _Arms) -> Iterator[tuple[Floats, _FarWall]]:
    """Each way by which a tunnel leaves a narrower one, with the wall that its corner would reach through."""
    halves_m, cosines = arms.halves_m, arms.ways @ arms.ways.T
    for wide, narrow in np.argwhere((halves_m[:, None] > halves_m) & (cosines >= 0) & (cosines < _SAME_WAY)):
        root, left = arms.roots[narrow], to_the_left(arms.ways[narrow])
        outward = -np.sign(left @ arms.ways[wide]) * left
        is_narrow = halves_m < (halves_m[wide] + halves_m[narrow]) / 2
        passes = (is_narrow & (cosines[narrow] < 0)).any()
        # If the narrow one ends here too, it may be the wide one that goes on, round a bend.
        half_m = halves_m[narrow] if passes else halves_m[cosines[wide] < _SAME_WAY].max()
        reach_m = _CORNER_HALVES * halves_m[wide]
        rock = _beyond(root[:2] + half_m * outward, outward, reach_m)
        for arm in np.flatnonzero(arms.ways @ outward > 0):  # These carry a tunnel on through that wall.
            line = shapely.LineString(arms.roots[arm, :2] + np.outer([-reach_m, SNAP_M], arms.ways[arm]))
            rock -= line.buffer(halves_m[arm] + SEAM_M, cap_style="flat")
        if half_m < halves_m[wide]:
            yield arms.ways[wide], _FarWall(root, outward, half_m, reach_m, rock)


def _leading_to(stop: Floats, way: Floats, wall: _FarWall, slabs: Slabs, tree: shapely.STRtree) -> Ints:
    """The slabs that the wall stops, of the tunnel that leaves that way, whatever their lines and widths."""
    found = slabs.where(rows := tree.query(shapely.Point(stop), "dwithin", wall.reach_m))
    ends = np.stack([found.starts, found.ends], axis=1)
    is_before = ((ends - wall.root)[..., :2] @ wall.outward <= SNAP_M).all(axis=1)
    is_stopped = (found.halves_m > wall.half_m) & is_before
    rows, ends = rows[is_stopped], ends[is_stopped].reshape(-1, 3)
    is_away = np.linalg.norm(ends - stop, axis=1) > SNAP_M
    is_at_the_stop = np.linalg.norm(slabs.where(rows).abreast(stop) - stop, axis=1) <= SNAP_M
    leaving = unit(ends - ends.reshape(-1, 2, 3)[:, ::-1].reshape(-1, 3))
    firsts = is_at_the_stop & (is_away & (leaving @ way >= _SAME_WAY)).reshape(-1, 2).any(axis=1)
    pairs = np.flatnonzero(is_away)[KDTree(ends[is_away]).query_pairs(SNAP_M, output_type="ndarray")] // 2
    _, tunnels = connected_components(coo_array((np.ones(len(pairs)), pairs.T), (len(rows),) * 2), False)
    return rows[np.isin(tunnels, tunnels[firsts]) | ~is_away.reshape(-1, 2).any(axis=1)]


def _beyond(spot: Floats, way: Floats, reach_m: float) -> shapely.Polygon:
    """All that lies that way from a spot, as far as that ahead and to either side."""
    return shapely.LineString([spot, spot + reach_m * way]).buffer(reach_m, cap_style="flat")
