"""The operations on poses that every step of a fit or a solve repeats, as kernels.

They give what `Group.rotation`, `retract` and `pose_residual` give. A vector is a tuple of three, and a
quaternion a vector and a scalar.
"""

import numpy as np

from driftmap.gaussian.blocks import Vector, cross, dot
from driftmap.gaussian.kernel import helper, inlined, kernel
from driftmap.model.arrays import Floats, Ints

Quaternion = tuple[Vector, float]
Room = tuple[Floats, Floats, Floats]  # For a residual, and its two Jacobians row by row.


@kernel
def rotations_of(poses: Floats) -> Floats:
    dim = 2 if poses.shape[1] == 3 else 3
    rotations = np.empty((len(poses), dim, dim))
    _rotations(poses, rotations)
    return rotations


@helper
def _rotations(poses: Floats, out: Floats) -> None:
    for n in range(len(poses)):
        if poses.shape[1] == 3:
            cos, sin = np.cos(poses[n, 2]), np.sin(poses[n, 2])
            out[n, 0, 0], out[n, 0, 1], out[n, 1, 0], out[n, 1, 1] = cos, -sin, sin, cos
            continue
        for i in range(3):
            _put(out[n, i], _turned(_inverse(_turn_of(poses[n])), _unit(i)))


@kernel
def reckon(steps: Floats) -> Floats:
    """The running products of the steps, from the identity on."""
    poses = np.zeros((len(steps) + 1, steps.shape[1]))
    poses[0, -1] = steps.shape[1] == 7
    for n in range(len(steps)):
        _compose(poses[n], steps[n], poses[n + 1])
    return poses


@kernel
def composed(origins: Floats, chosen: Ints, poses: Floats) -> Floats:
    """origins[chosen[i]] · poses[i]"""
    out = np.empty_like(poses)
    for n in range(len(poses)):
        _compose(origins[chosen[n]], poses[n], out[n])
    return out


@helper
def _compose(a: Floats, b: Floats, out: Floats) -> None:
    if len(a) == 3:
        cos, sin = np.cos(a[2]), np.sin(a[2])
        _put(out, (a[0] + cos * b[0] - sin * b[1], a[1] + sin * b[0] + cos * b[1], _wrapped(a[2] + b[2])))
        return
    _put(out, _mix(1.0, _vector(a), 1.0, _turned(_turn_of(a), _vector(b))))
    axis, out[6] = _product(_turn_of(a), _turn_of(b))
    _put(out[3:], axis)


@kernel
def moved(poses: Floats, rotations: Floats, moves: Floats, share: float) -> Floats:
    """Each pose, retracted by that share of its move."""
    out, by = poses.copy(), np.empty(moves.shape[1])
    for n in range(len(poses)):
        for i in range(len(by)):
            by[i] = share * moves[n, i]
        if len(by) == 3:
            _retract_flat(out[n], rotations[n, 0, 0], rotations[n, 1, 0], by)
        else:
            _retract(out[n], by)
    return out


@kernel
def residuals(a: Floats, b: Floats, stated: Floats) -> tuple[Floats, Floats, Floats]:
    """Of each pair of poses, and their Jacobians for a and for b."""
    count, dof = len(a), min(a.shape[1], 6)
    own, for_a, for_b = np.empty((count, dof)), np.empty((count, dof * dof)), np.empty((count, dof * dof))
    _residuals(a, b, stated, own, for_a, for_b)
    return own, for_a.reshape(count, dof, dof), for_b.reshape(count, dof, dof)


@helper
def _residuals(a: Floats, b: Floats, stated: Floats, own: Floats, for_a: Floats, for_b: Floats) -> None:
    for n in range(len(a)):
        room = own[n], for_a[n], for_b[n]
        if a.shape[1] == 3:
            _residual_flat(a[n], np.cos(a[n, 2]), np.sin(a[n, 2]), b[n], stated[n], room)
        else:
            _residual(a[n], b[n], stated[n], room)


@kernel
def step_rows(poses: Floats, rotations: Floats, values: Floats, roots: Floats) -> Floats:
    """Whitened: the Jacobians for each step's two poses, and its residual."""
    dof = roots.shape[1]
    rows = np.zeros((len(roots), dof, 2 * dof + 1))
    _step_rows(
        poses, rotations, values, roots, (np.empty(dof), np.empty(dof * dof), np.empty(dof * dof)), rows
    )
    return rows


@helper
def _step_rows(
    poses: Floats, rotations: Floats, values: Floats, roots: Floats, room: Room, rows: Floats
) -> None:
    dof, (residual, for_a, for_b) = roots.shape[1], room
    for n in range(len(roots)):
        if dof == 3:
            _residual_flat(poses[n], rotations[n, 0, 0], rotations[n, 1, 0], poses[n + 1], values[n], room)
        else:
            _residual(poses[n], poses[n + 1], values[n], room)
        for i in range(dof):
            for r in range(i, dof):
                root = roots[n, i, r]
                if root != 0.0:
                    rows[n, i, -1] += root * residual[r]
                    for j in range(dof):
                        rows[n, i, j] += root * for_a[r * dof + j]
                        rows[n, i, dof + j] += root * for_b[r * dof + j]


@inlined
def _wrapped(angle: float) -> float:
    return angle - 2 * np.pi * np.rint(angle / (2 * np.pi))


@inlined
def _sinc(angle: float) -> float:
    return 1 - angle * angle / 6 if abs(angle) < 1e-4 else np.sin(angle) / angle


@inlined
def _retract_flat(pose: Floats, cos: float, sin: float, by: Floats) -> None:
    chord = _sinc(by[2] / 2)
    along, across = chord * np.cos(by[2] / 2), chord * chord * by[2] / 2
    x, y = along * by[0] - across * by[1], across * by[0] + along * by[1]
    pose[0], pose[1], pose[2] = (
        pose[0] + (cos * x - sin * y),
        pose[1] + (sin * x + cos * y),
        _wrapped(pose[2] + by[2]),
    )


@inlined
def _residual_flat(a: Floats, cos: float, sin: float, b: Floats, stated: Floats, out: Room) -> None:
    (d, for_a, for_b), x, y = out, b[0] - a[0], b[1] - a[1]
    x, y, turn = cos * x + sin * y, cos * y - sin * x, b[2] - a[2]
    cos, sin, u, v = np.cos(stated[2]), np.sin(stated[2]), x - stated[0], y - stated[1]
    u, v, angle = cos * u + sin * v, cos * v - sin * u, _wrapped(turn - stated[2])
    along, across = np.cos(angle / 2) / _sinc(angle / 2), angle / 2
    u, v, bend = (
        along * u + across * v,
        along * v - across * u,
        angle / 12 if abs(angle) < 1e-3 else (1 - along) / angle,
    )
    _put(d, (u, v, angle))
    cos, sin = np.cos(turn), np.sin(turn)
    for i, row in enumerate(
        ((along, -across, bend * u + v / 2), (across, along, bend * v - u / 2), (0.0, 0.0, 1.0))
    ):
        p, q = row[0] * cos - row[1] * sin, row[0] * sin + row[1] * cos
        _put(for_b[3 * i :], row)
        _put(for_a[3 * i :], (-p, -q, p * y - q * x - row[2]))


@inlined
def _put(target: Floats, vector: Vector) -> None:
    target[0], target[1], target[2] = vector


@inlined
def _vector(source: Floats) -> Vector:
    return source[0], source[1], source[2]


@inlined
def _unit(axis: int) -> Vector:
    return 1.0 * (axis == 0), 1.0 * (axis == 1), 1.0 * (axis == 2)


@inlined
def _mix(p: float, a: Vector, q: float, b: Vector) -> Vector:
    return p * a[0] + q * b[0], p * a[1] + q * b[1], p * a[2] + q * b[2]


@helper
def _swept(turn: Vector, once: float, twice: float, vector: Vector) -> Vector:
    """(I + once · turn× + twice · turn× turn×) vector: the form of a rotation and of its Jacobians."""
    crossed = cross(turn, vector)
    return _mix(1.0, vector, 1.0, _mix(once, crossed, twice, cross(turn, crossed)))


@inlined
def _turn_of(pose: Floats) -> Quaternion:
    return _vector(pose[3:]), pose[6]


@inlined
def _inverse(q: Quaternion) -> Quaternion:
    return (-q[0][0], -q[0][1], -q[0][2]), q[1]


@inlined
def _turned(q: Quaternion, vector: Vector) -> Vector:
    return _swept(q[0], 2 * q[1], 2.0, vector)


@helper
def _product(p: Quaternion, q: Quaternion) -> Quaternion:
    """At unit length, and with a scalar that isn't negative."""
    axis, w = _mix(1.0, _mix(p[1], q[0], q[1], p[0]), 1.0, cross(p[0], q[0])), p[1] * q[1] - dot(p[0], q[0])
    length = np.copysign(np.sqrt(dot(axis, axis) + w * w), w)
    return (axis[0] / length, axis[1] / length, axis[2] / length), w / length


@helper
def _series(square: float) -> tuple[float, float, float, float]:
    """(1 − cos θ)/θ², (θ − sin θ)/θ³ and the next two of that family, given θ²."""
    second = _sinc(np.sqrt(square) / 2) ** 2 / 2
    if square < 0.03**2:
        return second, 1 / 6 - square / 120, 1 / 24 - square / 720, 1 / 120 - square / 5040
    third = (1 - _sinc(np.sqrt(square))) / square
    return second, third, (1 / 2 - second) / square, (1 / 6 - third) / square


@inlined
def _retract(pose: Floats, by: Floats) -> None:
    turn = _vector(by[3:])
    (second, third, _, _), half = _series(dot(turn, turn)), np.sqrt(dot(turn, turn)) / 2
    _put(
        pose, _mix(1.0, _vector(pose), 1.0, _turned(_turn_of(pose), _swept(turn, second, third, _vector(by))))
    )
    axis, pose[6] = _product(_turn_of(pose), (_mix(_sinc(half) / 2, turn, 0.0, turn), np.cos(half)))
    _put(pose[3:], axis)


@inlined
def _residual(a: Floats, b: Floats, stated: Floats, out: Room) -> None:
    d, for_a, for_b = out
    into_a, into_stated = _inverse(_turn_of(a)), _inverse(_turn_of(stated))
    offset, between = _turned(into_a, (b[0] - a[0], b[1] - a[1], b[2] - a[2])), _product(into_a, _turn_of(b))
    axis, w = _product(into_stated, between)
    turn = _mix(2 / _sinc(np.arctan2(np.sqrt(dot(axis, axis)), w)), axis, 0.0, axis)
    series = _series(dot(turn, turn))
    twice = (series[1] - 2 * series[2]) / (2 * series[0])
    move = _swept(turn, -0.5, twice, _turned(into_stated, _mix(1.0, offset, -1.0, _vector(stated))))
    _put(d, move)
    _put(d[3:], turn)
    for j in range(6):  # The log's Jacobian, a column at a time.
        straight = _swept(turn, 0.5, twice, _unit(j % 3))
        top = straight if j < 3 else _swept(turn, 0.5, twice, _corner(move, turn, series, straight))
        for i in range(3):
            for_b[i * 6 + j], for_b[(i + 3) * 6 + j] = top[i], straight[i] * (j >= 3)
    for i in range(6):  # Less that times the adjoint of the inverse of a⁻¹ · b, a row at a time.
        p, q = _turned(between, _vector(for_b[6 * i :])), _turned(between, _vector(for_b[6 * i + 3 :]))
        _put(for_a[6 * i :], (-p[0], -p[1], -p[2]))
        _put(for_a[6 * i + 3 :], _mix(1.0, cross(p, offset), -1.0, q))


@inlined
def _corner(move: Vector, turn: Vector, series: tuple[float, float, float, float], v: Vector) -> Vector:
    """−Q v, for Barfoot's Q at minus that tangent, with its products of cross matrices multiplied out."""
    (_, third, fourth, fifth), both = series, dot(move, turn)
    odd = _mix(1.0, _mix(0.5, move, (fourth - third) * both, turn), fourth, cross(turn, cross(turn, move)))
    even = _mix(1.0, _mix(dot(turn, v), move, dot(move, v), turn), -2 * both, v)
    bent = _mix(-third, even, (fourth - 3 * fifth) * both, cross(turn, cross(turn, v)))
    return _mix(1.0, cross(odd, v), 1.0, bent)
