"""Lays a table's landmarks out from its own lengths and angles, as one or more rigid bodies."""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.gaussian.blocks import Vector, cross, dot, scaled
from driftmap.gaussian.coordinates import gap_between
from driftmap.gaussian.kernel import inlined, kernel
from driftmap.gaussian.table import Row
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.placement import fitted
from driftmap.system.compiling import compiled

# Of a row's information. A table may hardly hold a direction that a closure pulls on, when other rows or sums
# do. That stays near the nominal values.
RIDGE_SHARE = 2.0**-6
STRENGTHS = (2500, 100, 1)  # Of a row's information. A weaker row places a landmark only if no stronger can.
_ROUNDS = 40
_LEAST_M = 0.25  # Shared landmarks that are nearer than this to a point, or in space a line, are a hinge.
_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)


class _Rows(NamedTuple):
    names: Ints
    starts: Ints  # Of each landmark's own rows.
    value: Floats
    strength: Floats


def laid_out(table: WholeTable, dim: int) -> tuple[Floats, Bools, Floats]:
    """Each row's best value, in metres or radians; and for each body, which landmarks it has, and where."""
    best, strength = best_values(table)
    return best, *_joined(*_bodies(table.rows, best, strength, len(table.landmarks), dim))


def _joined(members: Bools, points: Floats) -> tuple[Bools, Floats]:
    """Passes that name different rows can leave two bodies where there is one: they share a frame's worth."""
    dim = points.shape[2]
    for a, b in combinations(range(len(members)), 2):
        shared, new = members[a] & members[b], members[b] & ~members[a]
        here, there = points[a, shared], points[b, shared]
        if len(here) >= dim and np.linalg.svd(here - here.mean(axis=0), compute_uv=False)[dim - 2] > _LEAST_M:
            group = GROUPS[dim]
            points[a, new] = group.from_local(fitted(group, here[None], there[None])[0], points[b, new])
            members[a] |= new
            return _joined(np.delete(members, b, axis=0), np.delete(points, b, axis=0))
    return members, points


def best_values(table: WholeTable) -> tuple[Floats, Floats]:
    """nominal + Λ⁻¹ η, by conjugate gradients, and Λ's diagonal."""
    return _best_values(table.nominal, table.vector, table.pairs, table.information)


@kernel
def _best_values(nominal: Floats, vector: Floats, pairs: Ints, information: Floats) -> tuple[Floats, Floats]:
    strength = np.zeros(len(nominal))
    for k in range(len(pairs)):
        if pairs[k, 0] == pairs[k, 1]:
            strength[pairs[k, 0]] = max(information[k], 1)
    ridge = RIDGE_SHARE * strength
    scale = np.where(strength > 0, 1 / np.maximum(strength + ridge, 1), 0.0)
    offset, residual = np.zeros(len(nominal)), vector.copy()
    direction, pushed = residual * scale, np.empty(len(nominal))
    size, places = (residual * direction).sum(), pairs.astype(np.uint32)
    entries = np.where(pairs[:, 0] == pairs[:, 1], information / 2, information)
    for _ in range(_ROUNDS):
        curvature, before = 0.0, size
        for row in range(len(pushed)):
            pushed[row] = ridge[row] * direction[row]
        for k in range(len(places)):
            pushed[places[k, 0]] += entries[k] * direction[places[k, 1]]
            pushed[places[k, 1]] += entries[k] * direction[places[k, 0]]
        for row in range(len(pushed)):
            curvature += pushed[row] * direction[row]
        if size < 1e-5 or curvature <= 0:
            break
        share, size = size / curvature, 0.0
        for row in range(len(pushed)):
            offset[row] += share * direction[row]
            residual[row] -= share * pushed[row]
            size += residual[row] ** 2 * scale[row]
        for row in range(len(pushed)):
            direction[row] = residual[row] * scale[row] + size / before * direction[row]
    return nominal + offset, strength


@inlined
def _find(rows: _Rows, least: float, a: int, b: int, c: int) -> int:
    """The angle at a between b and c or, if c is a, the length to b. -1 unless it is that strong."""
    kind = _LENGTH if c == a else _ANGLE
    a, b, c = (min(a, b), max(a, b), 0) if kind == _LENGTH else (a, min(b, c), max(b, c))
    for i in range(rows.starts[a], rows.starts[a + 1]):
        if rows.names[i, 1] == kind and rows.names[i, 2] == b and rows.names[i, 3] == c:
            return i if rows.strength[i] >= least else -1
    return -1


@inlined
def _unit(v: Vector) -> Vector:
    return scaled(1 / (np.sqrt(dot(v, v)) + 1e-12), v)


@inlined
def _mixed(share: float, u: Vector, other_share: float, v: Vector) -> Vector:
    return (
        share * u[0] + other_share * v[0],
        share * u[1] + other_share * v[1],
        share * u[2] + other_share * v[2],
    )


@inlined
def _place(points: Floats, new: int, at: int, along: int, length: float, angle: float, side: Vector) -> None:
    """Puts `new` at that distance from `at`, turned by the angle from the way to `along`, towards `side`."""
    way = _unit(gap_between(points, at, along, 3))
    across = _unit(_mixed(1.0, side, -dot(side, way), way))
    step = _mixed(length * np.cos(angle), way, length * np.sin(angle), across)
    for axis in range(3):
        points[new, axis] = points[at, axis] + step[axis]


@inlined
def _extend(rows: _Rows, i: int, least: float, has: Bools, points: Floats) -> bool:
    """Places the one landmark of row i that the body lacks, if rows of that strength can."""
    a, kind, b, c, d = (
        rows.names[i, 0],
        rows.names[i, 1],
        rows.names[i, 2],
        rows.names[i, 3],
        rows.names[i, 4],
    )
    value = rows.value
    if kind == _ANGLE:
        if not has[a] or has[b] == has[c]:
            return False
        old, new, angle = (b, c, value[i]) if has[b] else (c, b, -value[i])
        length = _find(rows, least, a, new, a)
        if length < 0:
            return False
        left = points[a, 1] - points[old, 1], points[old, 0] - points[a, 0], 0.0
        _place(points, new, a, old, value[length], angle, left)
        has[new] = True
        return True
    if not (has[a] and has[b]) or has[c] == has[d]:
        return False
    old, new, twist = (c, d, value[i]) if has[c] else (d, c, -value[i])
    for end in range(2):
        at, along = (b, a) if end else (a, b)
        length, corner = _find(rows, least, at, new, at), _find(rows, least, at, along, new)
        if min(length, corner) >= 0:
            axis, side = _unit(gap_between(points, a, b, 3)), gap_between(points, a, old, 3)
            side = _mixed(np.cos(twist), side, np.sin(twist), cross(axis, side))
            _place(points, new, at, along, value[length], value[corner], side)
            has[new] = True
            return True
    return False


@inlined
def _seeded(rows: _Rows, i: int, has: Bools, points: Floats) -> bool:
    """Starts a body from a length, or from an angle and its two arms."""
    a, kind, b, c = rows.names[i, 0], rows.names[i, 1], rows.names[i, 2], rows.names[i, 3]
    arm = _find(rows, 1.0, a, b, a)
    other = _find(rows, 1.0, a, c, a) if kind == _ANGLE else arm
    if min(arm, other) < 0:
        return False
    has[a], has[b], points[b, 0] = True, True, rows.value[arm]
    if kind == _ANGLE:
        _place(points, c, a, b, rows.value[other], rows.value[i], (0.0, 1.0, 0.0))
        has[c] = True
    return True


@compiled
def _bodies(names: Ints, value: Floats, strength: Floats, count: int, dim: int) -> tuple[Bools, Floats]:
    rows = _Rows(names, np.searchsorted(names[:, 0].copy(), np.arange(count + 1)), value, strength)
    seed_kind, growing_kind = (_LENGTH, _ANGLE) if dim == 2 else (_ANGLE, _TORSION)
    growing = np.flatnonzero(
        (names[:, 1] == growing_kind) & (strength > 0) & ((dim == 2) | (names[:, 4] != names[:, 0]))
    )
    members, shapes = np.zeros((0, count), dtype=np.bool_), np.zeros((0, count, 3))
    for seed in np.argsort(-strength, kind="mergesort"):
        if names[seed, 1] != seed_kind or strength[seed] <= 0:
            continue
        a, b, c, inside = names[seed, 0], names[seed, 2], names[seed, 3 if dim == 3 else 2], False
        for body in range(len(members)):
            inside |= members[body, a] and members[body, b] and members[body, c]
        if inside:
            continue
        has, points, level = np.zeros(count, dtype=np.bool_), np.zeros((count, 3)), 0
        if not _seeded(rows, seed, has, points):
            continue
        while level < len(STRENGTHS):
            grew, least = False, float(STRENGTHS[level])
            for n in range(2 * len(growing)):  # There and back, as a tunnel's ids may run either way.
                i = growing[min(n, 2 * len(growing) - 1 - n)]
                if strength[i] >= least and _extend(rows, i, least, has, points):
                    grew = True
                    if level:
                        break
            level = len(STRENGTHS) if has.all() else 0 if grew else level + 1
        members = np.concatenate((members, has.reshape(1, count)))
        shapes = np.concatenate((shapes, points.reshape(1, count, 3)))
    return members, np.ascontiguousarray(shapes[:, :, :dim])
