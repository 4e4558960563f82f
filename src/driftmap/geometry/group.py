"""The Lie group of poses. A subclass gives the few formulas that depend on the dimension.

Every argument may have leading batch axes, which broadcast. A tangent vector is ordered translation, then
rotation, and perturbs on the right: X ⊕ δ = X · Exp(δ). Jacobians are with respect to that δ for a pose, and
to a plain shift for a point. Source: Solà, Deray and Atchuthan, "A micro Lie theory", arXiv 1812.01537.
"""

from abc import ABC, abstractmethod

import numpy as np

from driftmap.model.arrays import Floats

TINY = 1e-12  # Keeps a bearing's derivative finite when the point is at the robot.


def vector_of(*entries: Floats | float) -> Floats:
    """A batch of vectors from their entries, which broadcast."""
    out = np.empty((*np.broadcast(*entries).shape, len(entries)))
    for i, entry in enumerate(entries):
        out[..., i] = entry
    return out


def matrix_of(columns: int, *entries: Floats | float) -> Floats:
    """A batch of matrices from their entries, row by row."""
    flat = vector_of(*entries)
    return flat.reshape(*flat.shape[:-1], len(entries) // columns, columns)


def times(matrix: Floats, vector: Floats) -> Floats:
    """Batched matrix times vector."""
    return np.einsum("...ij,...j->...i", matrix, vector)


def wrapped(angle: Floats) -> Floats:
    """The same angle within ±π."""
    return angle - 2 * np.pi * np.rint(angle / (2 * np.pi))


class Group(ABC):
    dim: int  # Coordinates of a point.
    dof: int  # Coordinates of a tangent vector.
    size: int  # Numbers that store a pose; the first `dim` are its position.

    @abstractmethod
    def compose(self, a: Floats, b: Floats) -> Floats:
        """a · b."""

    @abstractmethod
    def between(self, a: Floats, b: Floats) -> Floats:
        """a⁻¹ · b. It subtracts the positions first, so coordinates of millions of metres lose nothing."""

    @abstractmethod
    def exp(self, tangent: Floats) -> Floats: ...

    @abstractmethod
    def log(self, pose: Floats) -> Floats: ...

    @abstractmethod
    def log_jacobian(self, tangent: Floats) -> Floats:
        """The derivative of Log(Exp(tangent) · Exp(δ)) at δ = 0: the inverse right Jacobian."""

    @abstractmethod
    def adjoint(self, pose: Floats) -> Floats:
        """The matrix with pose · Exp(δ) = Exp(adjoint · δ) · pose."""

    @abstractmethod
    def rotation(self, pose: Floats) -> Floats:
        """The rotation matrix."""

    @abstractmethod
    def pose_of(self, rotation: Floats, position: Floats) -> Floats:
        """The pose with that rotation matrix and position."""

    @abstractmethod
    def generators(self, point: Floats) -> Floats:
        """The derivative of Exp(δ) · point at δ = 0."""

    @abstractmethod
    def polar(self, point: Floats) -> tuple[Floats, Floats]:
        """Range, bearing (and elevation), and their derivative."""

    @abstractmethod
    def cartesian(self, polar: Floats) -> Floats:
        """The inverse of `polar`."""

    def identity(self) -> Floats:
        return self.exp(np.zeros(self.dof))

    def normalised(self, pose: Floats) -> Floats:
        """The same pose in its canonical form."""
        return self.compose(pose, self.identity())

    def inverse(self, pose: Floats) -> Floats:
        return self.between(pose, self.identity())

    def retract(self, pose: Floats, tangent: Floats) -> Floats:
        return self.compose(pose, self.exp(tangent))

    def difference(self, start: Floats, end: Floats) -> Floats:
        """The tangent vector that `retract` takes from `start` to `end`."""
        return self.log(self.between(start, end))

    def to_local(self, pose: Floats, point: Floats) -> Floats:
        """pose⁻¹ · point."""
        return np.einsum("...ji,...j->...i", self.rotation(pose), point - pose[..., : self.dim])

    def from_local(self, pose: Floats, point: Floats) -> Floats:
        """pose · point."""
        return times(self.rotation(pose), point) + pose[..., : self.dim]

    def accumulate(self, steps: Floats) -> Floats:
        """The running products steps[0], steps[0] · steps[1], ..., by doubling."""
        poses, stride = steps.copy(), 1
        while stride < len(poses):
            poses[stride:] = self.compose(poses[:-stride], poses[stride:])
            stride *= 2
        return poses

    def pose_residual(self, a: Floats, b: Floats, measured: Floats) -> tuple[Floats, Floats, Floats]:
        """Log(measured⁻¹ · a⁻¹ · b), and its Jacobians for a and for b."""
        a_from_b = self.between(a, b)
        residual = self.difference(measured, a_from_b)
        for_b = self.log_jacobian(residual)
        return residual, -for_b @ self.adjoint(self.inverse(a_from_b)), for_b

    def point_residual(self, pose: Floats, point: Floats, measured: Floats) -> tuple[Floats, Floats, Floats]:
        """pose⁻¹ · point − measured, and its Jacobians for the pose and for the point."""
        local = self.to_local(pose, point)
        into_local = np.swapaxes(self.rotation(pose), -1, -2)
        return (
            local - measured,
            -self.generators(local),
            np.broadcast_to(into_local, (*local.shape, self.dim)),
        )

    def polar_residual(self, pose: Floats, point: Floats, measured: Floats) -> tuple[Floats, Floats, Floats]:
        """Like `point_residual`, in range and bearing."""
        local, for_pose, for_point = self.point_residual(pose, point, np.zeros(self.dim))
        predicted, slope = self.polar(local)
        residual = predicted - measured
        residual[..., 1:] = wrapped(residual[..., 1:])
        return residual, slope @ for_pose, slope @ for_point

    def along_frame_axes(self, pose: Floats) -> Floats:
        """The matrix that turns a tangent vector's translation from the pose's axes to its frame's."""
        turn = np.zeros((*pose.shape[:-1], self.dof, self.dof))
        turn[...] = np.eye(self.dof)
        turn[..., : self.dim, : self.dim] = self.rotation(pose)
        return turn
