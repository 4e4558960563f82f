"""Poses in space: `[x, y, z, qx, qy, qz, qw]`, with a unit quaternion."""

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry.group import TINY, Group, matrix_of, times, vector_of
from driftmap.model.arrays import Floats

_CONJUGATE = np.array([-1.0, -1.0, -1.0, 1.0])


def _hat(v: Floats) -> Floats:
    x, y, z = v[..., 0], v[..., 1], v[..., 2]
    return matrix_of(3, 0, -z, y, z, 0, -x, -y, x, 0)


def _product(p: Floats, q: Floats) -> Floats:
    """The quaternion product, at unit length and with w ≥ 0."""
    (a, b, c, d), (x, y, z, w) = np.moveaxis(p, -1, 0), np.moveaxis(q, -1, 0)
    out = vector_of(
        d * x + a * w + b * z - c * y,
        d * y + b * w + c * x - a * z,
        d * z + c * w + a * y - b * x,
        d * w - a * x - b * y - c * z,
    )
    return out / np.copysign(np.linalg.norm(out, axis=-1, keepdims=True), out[..., 3:])


def _series(turn: Floats) -> tuple[Floats, Floats, Floats, Floats]:
    """(1 − cos θ)/θ², (θ − sin θ)/θ³ and the next two of that family, shaped to scale matrices."""
    angle = np.linalg.norm(turn, axis=-1)[..., None, None]
    # Below this the closed forms cancel, and two terms are exact enough.
    square, small = angle**2, angle < 0.03
    safe = np.where(small, 1.0, square)
    second = np.sinc(angle / (2 * np.pi)) ** 2 / 2
    third = np.where(small, 1 / 6 - square / 120, (1 - np.sinc(angle / np.pi)) / safe)
    fourth = np.where(small, 1 / 24 - square / 720, (1 / 2 - second) / safe)
    fifth = np.where(small, 1 / 120 - square / 5040, (1 / 6 - third) / safe)
    return second, third, fourth, fifth


def _inverse_left_jacobian(turn: Floats) -> Floats:
    second, third, fourth, _ = _series(turn)
    hat = _hat(turn)
    return np.eye(3) - hat / 2 + (third - 2 * fourth) / (2 * second) * (hat @ hat)


def _triangular(diagonal: Floats, corner: Floats) -> Floats:
    out = np.zeros((*corner.shape[:-2], 6, 6))
    out[..., :3, :3] = out[..., 3:, 3:] = diagonal
    out[..., :3, 3:] = corner
    return out


class SE3(Group):
    dim, dof, size = 3, 6, 7

    def compose(self, a: Floats, b: Floats) -> Floats:
        return np.concatenate([self.from_local(a, b[..., :3]), _product(a[..., 3:], b[..., 3:])], axis=-1)

    def between(self, a: Floats, b: Floats) -> Floats:
        turn = _product(a[..., 3:] * _CONJUGATE, b[..., 3:])
        return np.concatenate([self.to_local(a, b[..., :3]), turn], axis=-1)

    def exp(self, tangent: Floats) -> Floats:
        turn = tangent[..., 3:]
        angle, hat = np.linalg.norm(turn, axis=-1, keepdims=True), _hat(turn)
        second, third, _, _ = _series(turn)
        position = times(np.eye(3) + second * hat + third * (hat @ hat), tangent[..., :3])
        return np.concatenate([position, turn * np.sinc(angle / (2 * np.pi)) / 2, np.cos(angle / 2)], axis=-1)

    def log(self, pose: Floats) -> Floats:
        axis = pose[..., 3:6] * np.copysign(1.0, pose[..., 6:])
        half = np.arctan2(np.linalg.norm(axis, axis=-1, keepdims=True), np.abs(pose[..., 6:]))
        turn = 2 * axis / np.sinc(half / np.pi)
        return np.concatenate([times(_inverse_left_jacobian(turn), pose[..., :3]), turn], axis=-1)

    def log_jacobian(self, tangent: Floats) -> Floats:
        # The right Jacobian at ξ is the left one at −ξ, whose corner block is Barfoot's Q.
        move, turn = _hat(-tangent[..., :3]), _hat(-tangent[..., 3:])
        _, third, fourth, fifth = _series(tangent[..., 3:])
        before, after = turn @ move, move @ turn
        both = before @ turn
        corner = (
            move / 2
            + third * (before + after + both)
            + fourth * (turn @ before + after @ turn - 3 * both)
            + (fourth - 3 * fifth) / 2 * (both @ turn + turn @ both)
        )
        inverse = _inverse_left_jacobian(-tangent[..., 3:])
        return _triangular(inverse, -inverse @ corner @ inverse)

    def adjoint(self, pose: Floats) -> Floats:
        rotation = self.rotation(pose)
        return _triangular(rotation, _hat(pose[..., :3]) @ rotation)

    def rotation(self, pose: Floats) -> Floats:
        x, y, z, w = np.moveaxis(pose[..., 3:], -1, 0) * np.sqrt(2)
        return matrix_of(
            3,
            *(1 - y * y - z * z, x * y - z * w, x * z + y * w),
            *(x * y + z * w, 1 - x * x - z * z, y * z - x * w),
            *(x * z - y * w, y * z + x * w, 1 - x * x - y * y),
        )

    def pose_of(self, rotation: Floats, position: Floats) -> Floats:
        turn = Rotation.from_matrix(rotation.reshape(-1, 3, 3)).as_quat(canonical=True)
        return np.concatenate([position, turn.reshape(*rotation.shape[:-2], 4)], axis=-1)

    def generators(self, point: Floats) -> Floats:
        hat = _hat(point)
        return np.concatenate([np.broadcast_to(np.eye(3), hat.shape), -hat], axis=-1)

    def polar(self, point: Floats) -> tuple[Floats, Floats]:
        x, y, z = point[..., 0], point[..., 1], point[..., 2]
        flat_square = x * x + y * y + TINY
        square = flat_square + z * z
        flat, distance = np.sqrt(flat_square), np.sqrt(square)
        slope = matrix_of(
            3,
            *(x / distance, y / distance, z / distance),
            *(-y / flat_square, x / flat_square, 0.0),
            *(-x * z / (square * flat), -y * z / (square * flat), flat / square),
        )
        return vector_of(distance, np.arctan2(y, x), np.arctan2(z, flat)), slope

    def cartesian(self, polar: Floats) -> Floats:
        bearing, elevation = polar[..., 1], polar[..., 2]
        flat = np.cos(elevation)
        return polar[..., :1] * vector_of(flat * np.cos(bearing), flat * np.sin(bearing), np.sin(elevation))
