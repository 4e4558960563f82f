"""Lets a piece in without the judge, where the judge could only agree.

The test holds the map still and frees only the piece's pose and its new landmarks. So its χ² is at least the
strain that the judge would find, and a piece that fails is not out: it goes to the judge.
"""

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.folding import knot
from driftmap.graph.folding.atlas import Marks
from driftmap.graph.folding.bulk import Paths
from driftmap.graph.folding.knot import Room
from driftmap.graph.tools.kernel import add_scaled, bare, dot, inlined
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Floats, Ints

# A piece's footing. A judged one is in, and needs only landmarks that aren't barred.
ACCEPTED, UNTESTED, JUDGED, REFUSED = range(4)
MOST_SQUARES = 50.0  # Plus one for each coordinate. The judge lets a tie strain by 100.
SPREAD_M = 1.0  # Landmarks that are closer than this to each other, or in space to a line, hold no frame.
SURE_RAD = 0.05  # Nor do those that leave the piece's heading looser than this.
ROUGH = 1e-4  # Metres or radians: how well the pose is settled.


def admit(group: Group, paths: Paths, footing: Ints, marks: Marks, scale: float) -> None:
    """Updates each piece's footing, and places the new landmarks of those that pass."""
    order = np.lexsort((paths.anchors, paths.owners))
    order = order[np.isin(footing[order], (UNTESTED, JUDGED))]
    _admit(paths, order, footing, marks, scale, knot.room_for(group))


@bare
def _admit(paths: Paths, order: Ints, footing: Ints, marks: Marks, scale: float, room: Room) -> None:
    """Sweeps forwards and backwards, since a piece that passes may give its neighbour a foothold."""
    backwards, placed = False, True
    while placed:
        placed = False
        for n in range(len(order)):
            item = order[len(order) - 1 - n if backwards else n]
            if footing[item] == ACCEPTED or footing[item] == REFUSED:
                continue
            known, count = _sort_members(paths, item, marks, room)
            if known == count and footing[item] == JUDGED:
                footing[item] = ACCEPTED
            elif known < 0:
                footing[item] = REFUSED
            elif known >= len(room.position):
                if len(room.position) == 2:
                    passed = _passes(2, 3, paths, item, known, count, marks, scale, room)
                else:
                    passed = _passes(3, 6, paths, item, known, count, marks, scale, room)
                footing[item] = ACCEPTED if passed else REFUSED if known == count else UNTESTED
                placed |= passed and known < count
        backwards = not backwards


@inlined
def _sort_members(paths: Paths, item: int, marks: Marks, room: Room) -> tuple[int, int]:
    """Known landmarks first. Returns how many, or -1 if they are barred or in two frames; and the count."""
    start, end = paths.landmark_starts[item], paths.landmark_starts[item + 1]
    known, new = 0, end - start
    for term in range(start, end):
        slot = paths.landmarks[term]
        if marks.frames[slot] == NOWHERE:
            member = new = new - 1
        else:
            member, known = known, known + 1
        room.slots[member] = slot
        if marks.barred[slot] or (member < known and marks.frames[slot] != marks.frames[room.slots[0]]):
            return -1, end - start
        for i in range(len(room.position)):
            room.stated[member, i], room.points[member, i] = paths.points[term, i], marks.points[slot, i]
    return known, end - start


@inlined
def _passes(
    dim: int,
    dof: int,
    paths: Paths,
    item: int,
    known: int,
    count: int,
    marks: Marks,
    scale: float,
    room: Room,
) -> bool:
    if not knot.guess_pose(dim, room, known) >= SPREAD_M:
        return False
    knot.begin(dim, room, count, count)
    squares = knot.add_rows(dim, dof, paths, item, True, room, count)
    for k in range(count * dim - 1, known * dim - 1, -1):  # Eliminates the new landmarks, last first.
        pivot = room.quadratic[k]
        for i in range(k):
            add_scaled(room.quadratic[i, :k], -pivot[i] / pivot[k], pivot)
        add_scaled(room.slope[:k], -room.slope[k] / pivot[k], pivot)
        squares -= room.slope[k] ** 2 / pivot[k]
    if not knot.settle(dim, dof, room, known, known, ROUGH):
        return False
    for k in range(dim, dof):
        if not room.lower[0, k, k] ** 2 * SURE_RAD**2 > scale:
            return False
    if not knot.squares_at_pose(room, known * dim, squares) < scale * (MOST_SQUARES + known * dim):
        return False
    _place_new(dim, known, count, marks, room)
    return True


@inlined
def _place_new(dim: int, known: int, count: int, marks: Marks, room: Room) -> None:
    d = room.line
    for k in range(known * dim, count * dim):
        d[k] = -(room.slope[k] + dot(room.quadratic[k, :k], d)) / room.quadratic[k, k]
    for member in range(known, count):
        slot = room.slots[member]
        marks.frames[slot] = marks.frames[room.slots[0]]
        for i in range(dim):
            seen = dot(room.rotation[i], room.stated[member]) + dot(room.rotation[i], d[member * dim :])
            marks.points[slot, i] = room.position[i] + seen


def rough_poses(group: Group, starts: Ints, stated: Floats, points: Floats) -> Floats:
    """For each run of points, about where the pose is that sees them as stated."""
    count = len(starts) - 1
    rotations, positions = np.empty((count, group.dim, group.dim)), np.empty((count, group.dim))
    _rough_poses(starts, stated, points, rotations, positions, knot.room_for(group))
    return group.pose_of(rotations, positions)


@bare
def _rough_poses(
    starts: Ints, stated: Floats, points: Floats, rotations: Floats, positions: Floats, room: Room
) -> None:
    dim = len(room.position)
    for n in range(len(positions)):
        for member in range(starts[n + 1] - starts[n]):
            for i in range(dim):
                room.stated[member, i] = stated[starts[n] + member, i]
                room.points[member, i] = points[starts[n] + member, i]
        knot.guess_pose(dim, room, starts[n + 1] - starts[n])
        for i in range(dim):
            positions[n, i] = room.position[i]
            for j in range(dim):
                rotations[n, i, j] = room.rotation[i, j]
