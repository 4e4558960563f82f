"""The tunnel graph. A place in it is a tunnel and a distance along that tunnel."""

from functools import cached_property

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, dijkstra
from scipy.spatial import KDTree

from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.world.layout import Tunnel

CELL_M = 1.0
SAME_POINT_M = 1e-3


class Mine:
    """Tunnels cut into cells of about a metre, each an arc from the pose at its start."""

    def __init__(self, group: Group, tunnels: list[Tunnel]) -> None:
        self.group, self.tunnels = group, tunnels
        self.lengths_m = np.array([tunnel.chainage_m[-1] for tunnel in tunnels])
        self.haulage = np.array([tunnel.haulage for tunnel in tunnels])
        self.ends = _junctions(np.array([tunnel.points[[0, -1]] for tunnel in tunnels]))
        self.cell_counts = np.ceil(self.lengths_m / CELL_M).astype(np.int64)
        self.first_cells = np.cumsum(self.cell_counts) - self.cell_counts
        poses = [_poses_along(group, *pair) for pair in zip(tunnels, self.cell_counts, strict=True)]
        self._cell_poses = np.concatenate([along[:-1] for along in poses])
        self._cell_arcs = group.difference(self._cell_poses, np.concatenate([along[1:] for along in poses]))

    @cached_property
    def mouths(self) -> list[Ints]:
        """By junction, the tunnel ends that open on it: 2 · tunnel for a start, 2 · tunnel + 1 for an end."""
        junctions = self.ends.ravel()
        return np.split(np.argsort(junctions, kind="stable"), np.cumsum(np.bincount(junctions))[:-1])

    def _in_cells(self, tunnel: Ints, along_m: Floats) -> tuple[Ints, Floats]:
        count = self.cell_counts[tunnel]
        exact = along_m / self.lengths_m[tunnel] * count
        whole = np.clip(exact.astype(np.int64), 0, count - 1)
        return self.first_cells[tunnel] + whole, exact - whole

    def cell_at(self, tunnel: Ints, along_m: Floats) -> Ints:
        return self._in_cells(tunnel, along_m)[0]

    def pose_at(self, tunnel: Ints, along_m: Floats) -> Floats:
        """The pose on the centre line, facing the tunnel's end."""
        cell, part = self._in_cells(tunnel, along_m)
        return self.group.retract(self._cell_poses[cell], self._cell_arcs[cell] * part[:, None])

    def nearest(self, points: Floats) -> tuple[Ints, Floats, Floats]:
        """For each point: a tunnel, the distance along it to the nearest cell, and how far off that is.

        Points with no height are compared in plan.
        """
        gap_m, cell = KDTree(self._cell_poses[:, : points.shape[1]]).query(points)
        tunnel = np.searchsorted(self.first_cells, cell, side="right") - 1
        return tunnel, (cell - self.first_cells[tunnel]) * (self.lengths_m / self.cell_counts)[tunnel], gap_m

    @cached_property
    def junction_distances_m(self) -> Floats:
        # A sparse matrix would add up two tunnels between the same junctions, so keep the shorter.
        by_length = np.argsort(self.lengths_m)
        pairs, first = np.unique(np.sort(self.ends[by_length], axis=1), axis=0, return_index=True)
        count = len(self.mouths)
        graph = coo_array((self.lengths_m[by_length[first]], tuple(pairs.T)), shape=(count, count))
        return dijkstra(graph.tocsr(), directed=False)

    def distances_m(self, tunnel: Ints, along_m: Floats, a: Ints, b: Ints) -> Floats:
        """The shortest way through the tunnels between places `a[i]` and `b[i]` of the given ones."""
        ends, to_ends_m = self.ends[tunnel].T, np.stack([along_m, self.lengths_m[tunnel] - along_m])
        between_m = self.junction_distances_m[ends[:, None, a], ends[None, :, b]]
        round_m = (to_ends_m[:, None, a] + between_m + to_ends_m[None, :, b]).min(axis=(0, 1))
        return np.minimum(round_m, np.where(tunnel[a] == tunnel[b], np.abs(along_m[a] - along_m[b]), np.inf))


def _junctions(end_points: Floats) -> Ints:
    """A junction number for each end of each tunnel. A dead end counts as a junction of one."""
    flat = end_points.reshape(-1, 3)
    pairs = KDTree(flat).query_pairs(SAME_POINT_M, output_type="ndarray")
    same = coo_array((np.ones(len(pairs)), tuple(pairs.T)), shape=(len(flat), len(flat)))
    return connected_components(same, directed=False)[1].astype(np.int64).reshape(-1, 2)


def _poses_along(group: Group, tunnel: Tunnel, cells: int) -> Floats:
    """Evenly spaced poses that face along the tunnel and don't roll."""
    points = tunnel.points_at(np.linspace(0, tunnel.chainage_m[-1], cells + 1))
    dx, dy, dz = np.gradient(points, axis=0).T
    heading, climb = np.arctan2(dy, dx), np.arctan2(dz, np.hypot(dx, dy))
    ahead = np.column_stack([np.cos(climb) * np.cos(heading), np.cos(climb) * np.sin(heading), np.sin(climb)])
    left = np.column_stack([-np.sin(heading), np.cos(heading), np.zeros(cells + 1)])
    rotation = np.stack([ahead, left, np.cross(ahead, left)], axis=-1)
    return group.pose_of(rotation[:, : group.dim, : group.dim], points[:, : group.dim])
