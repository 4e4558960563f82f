"""Helpers that turn one knot's factors into a quadratic, and find the pose at which it is least.

Every factor of a knot is anchored at its pose (R, t), so together they are one exact quadratic in the points
u = Rᵀ(x − t) at which the pose sees the landmarks. All that is nonlinear is in R. Callers pass `dim` and
`dof` as constants, so that the loops over them unroll.
"""

from math import cos, sin, sqrt
from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.folding.bulk import FIRST, MOST_LANDMARKS, PULL, Knots, Paths
from driftmap.graph.linearising.linear import turns
from driftmap.graph.tools.kernel import add_scaled, clear, dot, inlined
from driftmap.model.arrays import Floats, Ints

MOST_MEMBERS = MOST_LANDMARKS + 16
SETTLED = 2e-6  # Metres or radians. The last step is allowed for to first order, but not taken.
MOST_STEPS = 12


class Room(NamedTuple):
    """For one knot. Its members are its landmarks: the first factor's, the hold's, then the pulls'."""

    turn: Floats  # As in a `Chart`.
    slots: Ints  # By member, like the next two.
    stated: Floats  # Where a factor says that the pose sees it: the quadratic is in d = u − stated.
    points: Floats  # x.
    quadratic: Floats  # The rest of these are by coordinate of d.
    slope: Floats  # The residuals' gradient at d = 0,
    force: Floats  # and at the pose.
    pull: Floats
    line: Floats
    columns: Ints
    levers: Floats  # (dof, coordinates): u's derivative by the pose.
    coupling: Floats  # levers · quadratic.
    tense: Floats  # The same, with tension.
    lower: Floats  # (2, dof, dof): the Cholesky factors of the pose's Hessian, without tension and with.
    rotation: Floats
    position: Floats
    small: Floats  # (6, dof), for any use.


def room_for(group: Group) -> Room:
    dim, dof, members = group.dim, group.dof, MOST_MEMBERS + 1
    size = members * dim
    return Room(
        *(turns(group), np.empty(members, np.int64), np.empty((members, dim)), np.empty((members, dim))),
        *(np.empty((size, size)), np.empty(size), np.empty(size), np.empty(size), np.empty(size)),
        *(np.empty(size, np.int64), np.empty((dof, size)), np.empty((dof, size)), np.empty((dof, size))),
        *(np.empty((2, dof, dof)), np.empty((dim, dim)), np.empty(dim), np.empty((6, dof))),
    )


@inlined
def position_of(slots: Ints, count: int, slot: int) -> int:
    """Among the first so many; or else that count."""
    for i in range(count):
        if slots[i] == slot:
            return i
    return count


@inlined
def gather(dim: int, knots: Knots, k: int, room: Room) -> tuple[int, int, int]:
    """Lists the members. Returns how many the first factor has, how many have rows, and how many in all."""
    lead = held = count = 0
    paths, pulls = knots.paths, knots.pulls
    for entry in range(knots.starts[k], knots.starts[k + 1]):
        role, item = knots.roles[entry], knots.items[entry]
        starts = pulls.landmark_starts if role == PULL else paths.landmark_starts
        for term in range(starts[item], starts[item + 1]):
            slot = pulls.landmarks[term] if role == PULL else paths.landmarks[term]
            named = role in (FIRST, PULL) or paths.near[term]
            if named and count < MOST_MEMBERS and position_of(room.slots, count, slot) == count:
                room.slots[count] = slot
                for i in range(dim if role != PULL else 0):
                    room.stated[count, i] = (
                        paths.points[term, i] if role == FIRST else paths.end_points[term, i]
                    )
                count += 1
        lead, held = count if entry == knots.starts[k] else lead, held if role == PULL else count
    return lead, held, count


@inlined
def begin(dim: int, room: Room, held: int, count: int) -> None:
    for i in range(held * dim):
        clear(room.quadratic[i, : held * dim])
    clear(room.slope[: held * dim])
    clear(room.pull[: count * dim])


@inlined
def add_rows(dim: int, dof: int, paths: Paths, item: int, first: bool, room: Room, held: int) -> float:
    """Adds a piece's first factor or its hold to the quadratic. Returns its squared residual at d = 0."""
    start, end = paths.landmark_starts[item], paths.landmark_starts[item + 1]
    size, width, squares = held * dim, (end - start) * dim, 0.0
    line, offsets = room.line[:size], room.force
    for term in range(start, end):
        if first or paths.near[term]:
            member = room.columns[term - start] = position_of(room.slots, held, paths.landmarks[term])
            for i in range(dim):
                stated = paths.points[term, i] if first else paths.end_points[term, i]
                offsets[member * dim + i] = stated - room.stated[member, i]
    clear(line)
    for row in range(width if first else dof):
        target = paths.targets[paths.target_starts[item] + row] if first else paths.hold_targets[item, row]
        root = paths.root_starts[item] + row * width - start * dim
        for term in range(start, end):
            for i in range(dim if first or paths.near[term] else 0):
                column = room.columns[term - start] * dim + i
                line[column] = paths.roots[root + term * dim + i] if first else paths.holds[term, row, i]
                target += line[column] * offsets[column]
        for i in range(size):
            if line[i] != 0:
                add_scaled(room.quadratic[i, :size], line[i], line)
                room.slope[i] -= line[i] * target
        squares += target * target
    return squares


@inlined
def guess_pose(dim: int, room: Room, count: int) -> float:
    """From a wide simplex among the first so many members. Returns its least height, as stated."""
    stated, points, height = room.stated, room.points, np.inf
    seen, real = room.small[:3], room.small[3:]  # The axes that the simplex gives, in both frames.
    corner = 0
    for axis in range(-1, dim - 1):  # The first round only finds a corner to start from.
        best, farthest = 0, -1.0
        for member in range(count):
            square = along = 0.0
            for i in range(dim):
                square += (stated[member, i] - stated[corner, i]) ** 2
                along += (stated[member, i] - stated[corner, i]) * seen[0, i] if axis > 0 else 0.0
            if square - along * along > farthest:
                best, farthest = member, square - along * along
        if axis < 0:
            corner = best
        else:
            height = min(height, _set_axis(dim, seen, axis, stated[best], stated[corner]))
            _set_axis(dim, real, axis, points[best], points[corner])
    _last_axis(dim, seen)
    _last_axis(dim, real)
    for i in range(dim):
        room.position[i] = points[corner, i]
        for j in range(dim):
            room.rotation[i, j] = 0.0
            for axis in range(dim):
                room.rotation[i, j] += real[axis, i] * seen[axis, j]
            room.position[i] -= room.rotation[i, j] * stated[corner, j]
    return height


@inlined
def _set_axis(dim: int, axes: Floats, axis: int, end: Floats, start: Floats) -> float:
    new = axes[axis, :dim]
    for i in range(dim):
        new[i] = end[i] - start[i]
    if axis > 0:
        add_scaled(new, -dot(new, axes[0]), axes[0])
    length = sqrt(dot(new, new))
    for i in range(dim):
        new[i] /= length + 1e-300
    return length


@inlined
def _last_axis(dim: int, axes: Floats) -> None:
    if dim == 2:
        axes[1, 0], axes[1, 1] = -axes[0, 1], axes[0, 0]
    else:
        for i in range(3):
            j, k = (i + 1) % 3, (i + 2) % 3
            axes[2, i] = axes[0, j] * axes[1, k] - axes[0, k] * axes[1, j]


@inlined
def settle(dim: int, dof: int, room: Room, held: int, count: int, tolerance: float) -> bool:
    """Gauss-Newton on the pose. It leaves d in `line`, and the other arrays as they are at the pose."""
    size, step = held * dim, room.small[0]
    for steps_left in range(MOST_STEPS, -1, -1):
        _linearise(dim, dof, room, held, count)
        if not factorise(dof, room.lower[0]):
            return False
        longest = 0.0
        for k in range(dof):
            step[k] = -dot(room.levers[k, :size], room.force) - dot(room.levers[k, : count * dim], room.pull)
        forward(dof, room.lower[0], step)
        for k in range(dof - 1, -1, -1):
            for m in range(k + 1, dof):
                step[k] -= room.lower[0, m, k] * step[m]
            step[k] /= room.lower[0, k, k]
            longest = max(longest, abs(step[k]))
        if longest < tolerance or not steps_left:
            break
        _move(dim, dof, room, step)
    return True


@inlined
def _linearise(dim: int, dof: int, room: Room, held: int, count: int) -> None:
    size, seen = held * dim, room.small[1]
    for member in range(count):
        for i in range(dim):
            seen[i] = 0.0
            for j in range(dim):
                seen[i] += room.rotation[j, i] * (room.points[member, j] - room.position[j])
        for i in range(dim):
            column = member * dim + i
            room.line[column] = seen[i] - room.stated[member, i] if member < held else 0.0
            for k in range(dof):
                lever = -1.0 if k == i else 0.0
                for j in range(dim if k >= dim else 0):
                    lever -= room.turn[k - dim, i, j] * seen[j]
                room.levers[k, column] = lever
    for i in range(size):
        row = room.quadratic[i, :size]
        room.force[i] = room.slope[i] + dot(row, room.line)
        for k in range(dim):  # A shift's levers are −1 on its own axis.
            total = 0.0
            for member in range(held):
                total -= row[member * dim + k]
            room.coupling[k, i] = total
        for k in range(dim, dof):
            room.coupling[k, i] = dot(row, room.levers[k])
    for k in range(dof):
        for m in range(k + 1):
            room.lower[0, k, m] = room.lower[1, k, m] = dot(room.coupling[k, :size], room.levers[m])


@inlined
def _move(dim: int, dof: int, room: Room, step: Floats) -> None:
    """Rodrigues' formula, on each row of R."""
    angle = sqrt(dot(step[dim:dof], step[dim:dof])) + 1e-100
    once, twice = room.small[1], room.small[2]
    sine, versine = sin(angle) / angle, (1 - cos(angle)) / angle**2 if angle > 1e-4 else 0.5
    for i in range(dim):
        row = room.rotation[i]
        room.position[i] += dot(row, step)
        _times_turn(dim, dof, room, step, row, once)
        _times_turn(dim, dof, room, step, once, twice)
        for j in range(dim):
            row[j] += sine * once[j] + versine * twice[j]


@inlined
def _times_turn(dim: int, dof: int, room: Room, step: Floats, row: Floats, out: Floats) -> None:
    for j in range(dim):
        out[j] = 0.0
        for k in range(dof - dim):
            for i in range(dim):
                out[j] += row[i] * step[dim + k] * room.turn[k, i, j]


@inlined
def squares_at_pose(room: Room, size: int, at_zero: float) -> float:
    return at_zero + dot(room.line[:size], room.force) + dot(room.line[:size], room.slope)


@inlined
def factorise(dof: int, lower: Floats) -> bool:
    for k in range(dof):
        for m in range(k + 1):
            total = lower[k, m]
            for i in range(m):
                total -= lower[k, i] * lower[m, i]
            if m == k and not total > 0:
                return False
            lower[k, m] = sqrt(total) if m == k else total / lower[m, m]
    return True


@inlined
def forward(dof: int, lower: Floats, vector: Floats) -> None:
    for k in range(dof):
        for m in range(k):
            vector[k] -= lower[k, m] * vector[m]
        vector[k] /= lower[k, k]
