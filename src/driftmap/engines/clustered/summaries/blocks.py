"""A Gaussian over many landmarks that says nothing about rigid motion, as a sparse triangular root."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_matrix

from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints

UNUSED = -1


@dataclass(frozen=True)
class Blocks:
    """Block i holds node i, given a few nodes nearby: its cost is ½ |rows · (x − points) + residuals|².

    A node is a landmark. Two nodes may be the same one, which keeps a loop of tunnel from being a loop here.
    """

    group: Group
    ids: Ints  # (nodes,)
    points: Floats  # (nodes, dim)
    support: Ints  # (nodes, most): the node itself, then the others, then `UNUSED`.
    rows: Floats  # (nodes, dim, most · dim)
    residuals: Floats  # (nodes, dim)

    @property
    def used(self) -> Bools:
        """By block, which columns of its rows are real."""
        return np.repeat(self.support != UNUSED, self.group.dim, axis=1)

    def times(self, moves: Floats) -> Floats:
        """The rows applied to moves of the nodes, (nodes, dim, ...)."""
        gathered = moves[self.support].reshape(len(moves), self.rows.shape[2], -1)
        return (self.rows @ gathered).reshape(moves.shape)

    def at(self, points: Floats) -> "Blocks":
        """The same Gaussian about nearby points."""
        moved = replace(self, points=points, residuals=self.residuals + self.times(points - self.points))
        shapes = Shapes(moved)
        return replace(moved, rows=shapes.rows(shapes.coordinates(self.rows)))

    def matrix(self, nodes: Ints) -> csr_matrix:
        """The rows, with each node's columns at its place in `nodes`."""
        count, dim = self.points.shape
        columns = (nodes[self.support][:, :, None] * dim + np.arange(dim)).reshape(count, 1, -1)
        columns = np.broadcast_to(columns, self.rows.shape)
        rows = np.repeat(np.arange(count * dim), self.rows.shape[2])
        shape = count * dim, (nodes.max() + 1) * dim
        return csr_matrix((self.rows.ravel(), (rows, columns.ravel())), shape=shape)


class Shapes:
    """For each block, orthonormal coordinates of its nodes that no rigid motion changes.

    A row in these has `dof` fewer numbers, and can't be rounded into a hold on the mine's frame.
    """

    def __init__(self, blocks: Blocks) -> None:
        group, points = blocks.group, blocks.points
        motions = group.generators(points[blocks.support] - points[:, None])
        motions = (motions.reshape(len(points), -1, group.dof) * blocks.used[:, :, None]).swapaxes(1, 2)
        self._used, self._mirrors = blocks.used, []
        for axis in range(group.dof):  # Householder's reflections take the motions to the first axes.
            normal = motions[:, axis] * (np.arange(motions.shape[2]) >= axis)
            normal[:, axis] += np.copysign(np.linalg.norm(normal, axis=1), normal[:, axis] + 1e-7)
            self._mirrors.append(normal / np.maximum(np.linalg.norm(normal, axis=1, keepdims=True), 1e-12))
            motions = _reflected(motions, self._mirrors[-1])

    def coordinates(self, rows: Floats) -> Floats:
        rows = rows * self._used[:, None]
        for mirror in self._mirrors:
            rows = _reflected(rows, mirror)
        return rows[:, :, len(self._mirrors) :]

    def rows(self, coordinates: Floats) -> Floats:
        rows = np.pad(coordinates, [(0, 0), (0, 0), (len(self._mirrors), 0)])
        for mirror in reversed(self._mirrors):
            rows = _reflected(rows, mirror)
        return rows


def _reflected(rows: Floats, mirrors: Floats) -> Floats:
    return rows - 2 * (rows @ mirrors[:, :, None]) * mirrors[:, None]
