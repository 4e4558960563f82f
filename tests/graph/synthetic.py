"""Claims like a fleet's, drawn straight from a known mine, without the measurements behind them."""

import numpy as np
from scipy.spatial import cKDTree

from driftmap.graph.factor import MINE, Claim, Factor, Kind
from driftmap.graph.map_graph import MapGraph
from tests.graph.folding_graph import FoldingGraph

STRIDE_M = 4.0  # Between waypoints. Each stands for 80 poses, with their noise pooled.
STRIDES = 5  # To a piece of path.
MOVE_SIGMA, TURN_SIGMA, SIGHT_SIGMA = 0.002 * 80**0.5, 0.0005 * 80**0.5, 0.07 / 80**0.5


def measured(group, anchor, pose, value, sigma, rng=None):
    """A factor for one pose as seen from another, with noise if there is an `rng`."""
    sigma = np.broadcast_to(sigma, group.dof)
    value = value if rng is None else group.retract(value, rng.normal(size=group.dof) * sigma)
    no_points = np.empty((0, group.dim))
    return Factor(anchor, (pose,), value[None], (), no_points, np.diag(1 / sigma), np.zeros(group.dof))


def sighted(group, anchor, landmarks, values, root, target=None, pull=None):
    target = np.zeros(len(root)) if target is None else target
    return Factor(anchor, (), np.empty((0, group.size)), landmarks, values, root, target, pull)


def graph_of(group, claims, robot=0, folding=False):
    graph = FoldingGraph(group, robot) if folding else MapGraph(group, robot)
    for claim in claims:
        graph.add(claim)
    return graph


def map_gap(a, b):
    """The largest distance between two maps' means, and relative difference in variance in any direction."""
    assert np.array_equal(a.ids, b.ids) and a.frames == b.frames
    ratios = np.linalg.eigvals(np.linalg.solve(a.covariances, b.covariances)).real
    return np.linalg.norm(a.means - b.means, axis=1).max(), np.abs(ratios - 1).max()


def assert_same_map(a, b):
    distance_m, variance = map_gap(a, b)
    assert distance_m < 1e-4 and variance < 1e-3, (distance_m, variance)


class Mine:
    """Straight tunnels between junctions, with a tag every 8 m on alternate walls."""

    def __init__(self, group, junctions, tunnels, seed=0, offset=0.0):
        self.group, self.rng, self.tunnels = group, np.random.default_rng(seed), []
        points, tags = [np.asarray(junction, dtype=float) for junction in junctions], []
        for a, b in tunnels:
            line = np.linspace(
                points[a], points[b], round(np.linalg.norm(points[b] - points[a]) / STRIDE_M) + 1
            )
            self.tunnels.append([a, *range(len(points), len(points) + len(line) - 2), b])
            points += list(line[1:-1])
            across = (line[1] - line[0])[::-1] * [1, -1] / 2
            tags += [point + across * (-1) ** i for i, point in enumerate(line[1::2])]
        self.landmarks = self._lifted(np.array(tags), spread_m=0.7) + offset
        self.poses = group.exp(self.rng.normal(size=(len(points), group.dof)))
        self.poses[:, : group.dim] = self._lifted(np.array(points), spread_m=0.0) + offset
        self.in_view = cKDTree(self.landmarks).query(self.poses[:, : group.dim], group.dim + 1)[1]
        self._pieces = {}

    def _lifted(self, flat, spread_m):
        points = np.pad(flat, [(0, 0), (0, self.group.dim - 2)])
        return points + self.rng.normal(size=points.shape) * spread_m

    @classmethod
    def straight(cls, group, length_m, **options):
        return cls(group, [(0, 0), (0.8 * length_m, 0.6 * length_m)], [(0, 1)], **options)

    @classmethod
    def ring(cls, group, length_m, **options):
        corners = np.array([(0, 0), (1, 0), (1, 1), (0, 1)]) * length_m / 4
        return cls(group, corners, [(0, 1), (1, 2), (2, 3), (3, 0)], **options)

    @classmethod
    def grid(cls, group, side, tunnel_m, **options):
        """Every row of a square of junctions, and enough of its columns for about side² / 3 loops."""
        junctions = [(i * tunnel_m, j * tunnel_m) for j in range(side) for i in range(side)]
        rows = [(k, k + 1) for k in range(side * side) if (k + 1) % side]
        columns = [(k, k + side) for k in range(side * (side - 1)) if k % side % 3 == 0]
        return cls(group, junctions, rows + columns, **options)

    def end_to_end(self):
        return [self.tunnels[0][0]] + [waypoint for tunnel in self.tunnels for waypoint in tunnel[1:]]

    def wander(self, pieces, appeal=None):
        """A route from anywhere that prefers the tunnels with more appeal."""
        ways = self.tunnels + [tunnel[::-1] for tunnel in self.tunnels]
        appeal = np.ones(len(ways)) if appeal is None else np.tile(appeal, 2)
        starts = np.array([way[0] for way in ways])
        way = ways[self.rng.choice(len(ways), p=appeal / appeal.sum())]
        route = way[self.rng.integers(len(way)) :]
        while len(route) <= pieces * STRIDES:
            chance = appeal * (starts == route[-1])
            route = route + ways[self.rng.choice(len(ways), p=chance / chance.sum())][1:]
        return route[: pieces * STRIDES + 1]

    def prior(self, robot, waypoint, sigma=(0.02, 0.002)):
        sigma = np.repeat(sigma, [self.group.dim, self.group.dof - self.group.dim])
        factor = measured(self.group, MINE, (robot, 0), self.poses[waypoint], sigma, self.rng)
        return Claim((0, robot), Kind.TRUSTED, (factor,))

    def surveys(self, every_m, kind=Kind.DOUBTFUL):
        dim, claims = self.group.dim, []
        for tag in range(0, len(self.landmarks), round(every_m / 8)):
            value = self.landmarks[[tag]] + self.rng.normal(size=dim) * 0.005
            claims.append(
                Claim((1, tag), kind, (sighted(self.group, MINE, (tag,), value, np.eye(dim) * 200),))
            )
        return claims

    def drive(self, robot, route, pulls=False):
        claims = []
        for k in range((len(route) - 1) // STRIDES):
            claims += (
                [self.path(robot, route, k), self.pull(robot, route, k)]
                if pulls
                else [self.path(robot, route, k)]
            )
        return claims

    def path(self, robot, route, k, with_pose=False):
        """The route's k-th piece. Its last pose is held by landmarks, or else is in its first factor."""
        group, rng = self.group, self.rng
        tags, seen, root, last_tags, last_seen, last_root, _ = self.piece(route, k)
        first, last = (robot, 400 * k), (robot, 400 * k + 400)
        if with_pose:
            ahead = group.between(self.poses[route[k * STRIDES]], self.poses[route[(k + 1) * STRIDES]])[None]
            factors = (Factor(first, (last,), ahead, tags, seen, root, rng.normal(size=len(root))),)
        else:
            root = root[group.dof :, group.dof :].copy()
            factors = (
                sighted(group, first, tags, seen.copy(), root, rng.normal(size=len(root))),
                sighted(
                    group, last, last_tags, last_seen.copy(), last_root.copy(), rng.normal(size=group.dof)
                ),
            )
        return Claim((2, robot, k), Kind.PATH, factors, misfit=rng.chisquare(2000), redundancy=2000)

    def pull(self, robot, route, k):
        """Forces like a few closures', with no net force or moment."""
        tags, *_, rigid = self.piece(route, k)
        force = self.rng.normal(size=len(rigid)) * 10
        seen = np.zeros((len(tags), self.group.dim))
        no_rows, balanced = np.empty((0, len(force))), force - rigid @ (force @ rigid)
        factor = sighted(self.group, (robot, 400 * k), tags, seen, no_rows, pull=balanced)
        return Claim((3, robot, k), Kind.PULL, (factor,))

    def piece(self, route, k):
        """What every pass over the same waypoints has in common."""
        waypoints = tuple(np.asarray(route[k * STRIDES : (k + 1) * STRIDES + 1]).tolist())
        if waypoints not in self._pieces:
            group, poses = self.group, self.poses[list(waypoints)]
            tags, last_tags = np.unique(self.in_view[list(waypoints)]), np.sort(self.in_view[waypoints[-1]])
            seen = group.to_local(poses[0], self.landmarks[tags])
            last_seen = group.to_local(poses[-1], self.landmarks[last_tags])
            inner = (STRIDES - 1) * group.dof
            root = np.linalg.qr(self._jacobian(waypoints, tags), mode="r")[inner:, inner:].copy()
            last_root = self._rigid_motions(last_seen).T / SIGHT_SIGMA
            self._pieces[waypoints] = (
                *(tuple(tags.tolist()), seen, root),
                *(tuple(last_tags.tolist()), last_seen, last_root, self._rigid_motions(seen)),
            )
        return self._pieces[waypoints]

    def _rigid_motions(self, points):
        return np.linalg.qr(self.group.generators(points).reshape(-1, self.group.dof))[0]

    def _jacobian(self, waypoints, tags):
        """Odometry and sightings over the poses after the first, then the tags along the first's axes."""
        group, dim, dof, views = self.group, self.group.dim, self.group.dof, self.in_view[list(waypoints)]
        poses = group.between(self.poses[waypoints[0]], self.poses[list(waypoints)])
        points = group.to_local(self.poses[waypoints[0]], self.landmarks[views])
        weight = np.repeat([1 / MOVE_SIGMA, 1 / TURN_SIGMA], [dim, dof - dim])[:, None]
        _, for_a, for_b = group.pose_residual(poses[:-1], poses[1:], group.between(poses[:-1], poses[1:]))
        _, for_pose, for_point = group.point_residual(poses[:, None], points, 0.0)
        moves = np.zeros((STRIDES, dof, len(poses) * dof + len(tags) * dim))
        sights = np.zeros((*views.shape, dim, moves.shape[-1]))
        for i, columns in enumerate(len(poses) * dof + dim * np.searchsorted(tags, views)):
            if i < STRIDES:
                moves[i, :, i * dof : (i + 2) * dof] = weight * np.hstack([for_a[i], for_b[i]])
            sights[i, :, :, i * dof : (i + 1) * dof] = for_pose[i]
            for j, column in enumerate(columns):
                sights[i, j, :, column : column + dim] = for_point[i, j]
        return np.vstack([*moves, sights.reshape(-1, moves.shape[-1]) / SIGHT_SIGMA])[:, dof:]
