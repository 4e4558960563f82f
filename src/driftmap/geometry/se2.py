"""Poses in the plane: `[x, y, heading]`."""

import numpy as np

from driftmap.geometry.group import TINY, Group, matrix_of, vector_of, wrapped
from driftmap.model.arrays import Floats


def _half_cot(angle: Floats) -> Floats:
    """(θ/2) · cot(θ/2), which is 1 at 0."""
    return np.cos(angle / 2) / np.sinc(angle / (2 * np.pi))


class SE2(Group):
    dim, dof, size = 2, 3, 3

    def compose(self, a: Floats, b: Floats) -> Floats:
        cos, sin, x, y = np.cos(a[..., 2]), np.sin(a[..., 2]), b[..., 0], b[..., 1]
        heading = wrapped(a[..., 2] + b[..., 2])
        return vector_of(a[..., 0] + (cos * x - sin * y), a[..., 1] + (sin * x + cos * y), heading)

    def between(self, a: Floats, b: Floats) -> Floats:
        cos, sin, gap = np.cos(a[..., 2]), np.sin(a[..., 2]), b - a
        x, y = gap[..., 0], gap[..., 1]
        return vector_of(cos * x + sin * y, cos * y - sin * x, wrapped(gap[..., 2]))

    def exp(self, tangent: Floats) -> Floats:
        x, y, angle = tangent[..., 0], tangent[..., 1], tangent[..., 2]
        chord = np.sinc(angle / (2 * np.pi))
        along, across = chord * np.cos(angle / 2), chord * np.sin(angle / 2)
        return vector_of(along * x - across * y, across * x + along * y, wrapped(angle))

    def log(self, pose: Floats) -> Floats:
        x, y, angle = pose[..., 0], pose[..., 1], wrapped(pose[..., 2])
        along, across = _half_cot(angle), angle / 2
        return vector_of(along * x + across * y, along * y - across * x, angle)

    def log_jacobian(self, tangent: Floats) -> Floats:
        x, y, angle = tangent[..., 0], tangent[..., 1], tangent[..., 2]
        along, small = _half_cot(angle), np.abs(angle) < 1e-3
        bend = np.where(small, angle / 12, (1 - along) / np.where(small, 1.0, angle))
        return matrix_of(3, along, -angle / 2, bend * x + y / 2, angle / 2, along, bend * y - x / 2, 0, 0, 1)

    def adjoint(self, pose: Floats) -> Floats:
        cos, sin = np.cos(pose[..., 2]), np.sin(pose[..., 2])
        return matrix_of(3, cos, -sin, pose[..., 1], sin, cos, -pose[..., 0], 0, 0, 1)

    def rotation(self, pose: Floats) -> Floats:
        cos, sin = np.cos(pose[..., 2]), np.sin(pose[..., 2])
        return matrix_of(2, cos, -sin, sin, cos)

    def pose_of(self, rotation: Floats, position: Floats) -> Floats:
        heading = np.arctan2(rotation[..., 1, 0], rotation[..., 0, 0])
        return vector_of(position[..., 0], position[..., 1], heading)

    def generators(self, point: Floats) -> Floats:
        return matrix_of(3, 1, 0, -point[..., 1], 0, 1, point[..., 0])

    def polar(self, point: Floats) -> tuple[Floats, Floats]:
        x, y = point[..., 0], point[..., 1]
        square = x * x + y * y + TINY
        distance = np.sqrt(square)
        slope = matrix_of(2, x / distance, y / distance, -y / square, x / square)
        return vector_of(distance, np.arctan2(y, x)), slope

    def cartesian(self, polar: Floats) -> Floats:
        return polar[..., :1] * vector_of(np.cos(polar[..., 1]), np.sin(polar[..., 1]))
