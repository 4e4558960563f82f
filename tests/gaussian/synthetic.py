"""Claims like a fleet's, drawn straight from a known mine, without the measurements behind them."""

import numpy as np
from scipy.spatial import cKDTree

from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import MINE, Body, Claim, Factor, Kind
from driftmap.gaussian.table import Row, Table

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


def chain_rows(tags, dim):
    """The lengths, angles and torsions along a chain of landmarks."""
    rows = [(Row.LENGTH, *sorted(tags[i : i + 2]), 0, 0) for i in range(len(tags) - 1)]
    rows += [(Row.ANGLE, tags[i + 1], *sorted(tags[i : i + 3 : 2]), 0) for i in range(len(tags) - 2)]
    for c, a, b, d in (tags[i : i + 4] for i in range(len(tags) - 3) if dim == 3):
        rows.append((Row.TORSION, a, b, c, d) if a < b else (Row.TORSION, b, a, d, c))
    return np.array(rows)


def table_of(rows, nominal, information, vector):
    i, j = np.nonzero(np.triu(information))
    return Table(rows, nominal, vector, np.column_stack([i, j]), information[i, j])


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

    def move(self, tag, by):
        self.landmarks[tag] += by
        self._pieces.clear()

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
        return Claim((0, robot), Kind.DOUBTFUL, factor)

    def surveys(self, every_m, kind=Kind.DOUBTFUL):
        dim, claims = self.group.dim, []
        for tag in range(0, len(self.landmarks), round(every_m / 8)):
            value = self.landmarks[[tag]] + self.rng.normal(size=dim) * 0.005
            claims.append(Claim((1, tag), kind, sighted(self.group, MINE, (tag,), value, np.eye(dim) * 200)))
        return claims

    def drive(self, robot, route):
        return [self.path(robot, route, k) for k in range((len(route) - 1) // STRIDES)]

    def path(self, robot, route, k):
        """The route's k-th piece, raw."""
        group, (tags, seen, root) = self.group, self.piece(route, k)
        ahead = group.between(self.poses[route[k * STRIDES]], self.poses[route[(k + 1) * STRIDES]])[None]
        first, last, noise = (robot, 400 * k), (robot, 400 * k + 400), self.rng.normal(size=len(root))
        factor = Factor(first, (last,), ahead, tags, seen.copy(), root, noise)
        return Claim((2, robot, k), Kind.PIECE, factor, misfit=self.rng.chisquare(2000), redundancy=2000)

    def summed(self, name, stretches, bend_rad=0.003):
        """The sum of one pass over each stretch of waypoints. Its body is turned, and bent a little."""
        group, dim, dof, terms = self.group, self.group.dim, self.group.dof, []
        for waypoints in stretches:
            tags, seen, root = self.piece(waypoints, 0)
            nearest = cKDTree(self.poses[waypoints, :dim]).query(self.landmarks[list(tags)])[1]
            chain = (
                sorted(tags, key=lambda tag: nearest[tags.index(tag)])
                if tags[-1] - tags[0] >= len(tags)
                else tags
            )
            rows = chain_rows(list(chain), dim)
            root = root[dof:, dof:] @ np.linalg.pinv(coordinates.linearised(rows, np.array(tags), seen)[1])
            terms.append((rows, root.T @ root, root.T @ self.rng.normal(size=len(root))))
        rows, at = np.unique(np.concatenate([term[0] for term in terms]), axis=0, return_inverse=True)
        information, vector = np.zeros((len(rows), len(rows))), np.zeros(len(rows))
        for _, own_information, own_vector in terms:
            own, at = at[: len(own_vector)], at[len(own_vector) :]
            information[np.ix_(own, own)] += own_information
            vector[own] += own_vector
        tags = np.unique(rows[:, 1:][coordinates.named(rows)])
        points = self.landmarks[tags] - self.landmarks[tags[0]]
        table = table_of(rows, coordinates.values(rows, tags, points), information, vector)
        turns = np.zeros((len(tags), dof))
        turns[:, -1] = np.linalg.norm(points, axis=1) / 100 * bend_rad * self.rng.normal()
        points = group.from_local(
            group.compose(group.exp(self.rng.normal(size=dof)), group.exp(turns)), points
        )
        body, redundancy = Body(tags, points + self.rng.normal(size=points.shape) * 0.01), 2000 * len(terms)
        return Claim(name, Kind.SUM, None, table, body, self.rng.chisquare(redundancy), redundancy)

    def sums(self, route, pieces, serial=0):
        """The route in sums of that many pieces."""
        stretches = [route[i : i + STRIDES + 1] for i in range(0, len(route) - STRIDES, STRIDES)]
        return [
            self.summed((4, serial, i), stretches[i : i + pieces]) for i in range(0, len(stretches), pieces)
        ]

    def amendment(self, name, of):
        """A tenth as much again on a few of a sum's rows, and forces like some closures' on the rest."""
        table, count = of.table, len(of.table.rows)
        information = np.zeros((count, count))
        information[tuple(table.pairs.T)] = table.information / 10 * (table.pairs % 7 < 2).all(axis=1)
        return Claim(
            name,
            Kind.AMENDMENT,
            table=table_of(table.rows, table.nominal, information, self.rng.normal(size=count)),
        )

    def conditional(self, key, waypoint):
        group, tags = self.group, np.sort(self.in_view[waypoint])
        seen = group.to_local(self.poses[waypoint], self.landmarks[tags])
        root, noise = self._rigid_motions(seen).T / SIGHT_SIGMA, self.rng.normal(size=group.dof)
        return Claim(
            (5, *key), Kind.CONDITIONAL, sighted(group, key, tuple(tags.tolist()), seen, root, noise)
        )

    def piece(self, route, k):
        """What every pass over the same waypoints has in common."""
        waypoints = tuple(np.asarray(route[k * STRIDES : (k + 1) * STRIDES + 1]).tolist())
        if waypoints not in self._pieces:
            tags, inner = np.unique(self.in_view[list(waypoints)]), (STRIDES - 1) * self.group.dof
            seen = self.group.to_local(self.poses[waypoints[0]], self.landmarks[tags])
            root = np.linalg.qr(self._jacobian(waypoints, tags), mode="r")[inner:, inner:].copy()
            self._pieces[waypoints] = tuple(tags.tolist()), seen, root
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
