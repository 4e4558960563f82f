"""Small graphs with a known truth, and a way to ask for their belief."""

from dataclasses import replace

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind
from driftmap.outliers.map_graph import MapGraph
from tests.gaussian.synthetic import measured, sighted


class Graph:
    """A `MapGraph` and the claims that it is asked about."""

    def __init__(self, group, claims):
        self.graph, self.claims = MapGraph(group), {claim.name: claim for claim in claims}

    def add(self, claim):
        self.claims[claim.name] = claim

    def remove(self, claim):
        del self.claims[claim.name]

    def belief(self):
        return self.graph.belief(self.claims)


def belief_of(group, claims):
    return Graph(group, claims).belief()


def names(claims):
    return {claim.name for claim in claims}


def misread(claim, real, read_as):
    """The path, with one tag's id changed."""
    tags = tuple(read_as if tag == real else tag for tag in claim.factor.landmarks)
    return replace(claim, factor=replace(claim.factor, landmarks=tags))


class Laps:
    """Robots that drive round one ring on odometry alone. Robot r's pose k is at place k + 7r."""

    def __init__(self, group, robots, poses, places=60, seed=0, noise=1.0, drift=(0.02, 0.004)):
        self.group, self.robots, self.poses, self.places = group, robots, poses, places
        self.rng, self.noise, self.drift, self.count = np.random.default_rng(seed), noise, drift, 0
        step = np.zeros(group.dof)
        step[0], step[-1] = 4.0, 2 * np.pi / places
        self.ring = group.exp(np.arange(places)[:, None] * step)

    def truth(self, key):
        return self.ring[(key[1] + 7 * key[0]) % self.places]

    def _claim(self, kind, a, b, value, sigma):
        group, self.count = self.group, self.count + 1
        sigma = np.repeat(sigma, [group.dim, group.dof - group.dim])
        value = group.retract(value, self.rng.normal(size=group.dof) * sigma * self.noise)
        return Claim((kind.value, *b, self.count), kind, measured(group, a, b, value, sigma))

    def paths(self):
        steps = [((r, k), (r, k + 1)) for r in range(self.robots) for k in range(self.poses - 1)]
        between = self.group.between
        return [
            self._claim(Kind.PIECE, a, b, between(self.truth(a), self.truth(b)), self.drift) for a, b in steps
        ]

    def prior(self, robot):
        return self._claim(Kind.DOUBTFUL, MINE, (robot, 0), self.truth((robot, 0)), (0.02, 0.002))

    def closure(self, a, b, error=None, kind=Kind.DOUBTFUL):
        """With an `error`, b is taken to be moved by that rigid motion of the mine."""
        end = self.truth(b) if error is None else self.group.compose(error, self.truth(b))
        return self._claim(kind, a, b, self.group.between(self.truth(a), end), (0.05, 0.01))

    def meeting(self, run=1):
        """Pairs of poses at the same places, one after another."""
        while True:
            a, b = (tuple(self.rng.integers([self.robots, self.poses - run]).tolist()) for _ in range(2))
            if a != b and np.array_equal(self.truth(a), self.truth(b)):
                return [((a[0], a[1] + i), (b[0], b[1] + i)) for i in range(run)]

    def true_closures(self, count):
        return [self.closure(*self.meeting()[0]) for _ in range(count)]

    def false_run(self, run, size_m=4.0):
        """Closures that agree with each other about a wrong place."""
        group, pairs = self.group, self.meeting(run)
        tangent = self.rng.normal(size=group.dof) * 0.1
        tangent[: group.dim] *= size_m / np.linalg.norm(tangent[: group.dim])
        here = self.truth(pairs[0][1])
        error = group.compose(group.retract(here, tangent), group.inverse(here))
        return [self.closure(a, b, error) for a, b in pairs]

    def sighting(self, key, landmark, point):
        """A lone one, by range and bearing."""
        group, self.count = self.group, self.count + 1
        value = group.polar(group.to_local(self.truth(key), np.asarray(point, dtype=float)))[0]
        root = np.diag([20.0, 100.0, 100.0][: group.dim])
        no_pose = np.empty((0, group.size))
        factor = Factor(key, (), no_pose, (landmark,), value[None], root, np.zeros(group.dim), polar=True)
        return Claim((5, self.count), Kind.DOUBTFUL, factor)

    def peer_sighting(self, a, b):
        factor = self.sighting(a, 0, self.truth(b)[: self.group.dim]).factor
        return Claim((6, self.count), Kind.DOUBTFUL, replace(factor, poses=(b,), landmarks=()))

    def seeing(self, claim, points):
        """The path, also holding those landmarks (by id)."""
        factor, dim = claim.factor, self.group.dim
        seen = self.group.to_local(self.truth(factor.anchor), np.array(list(points.values()), dtype=float))
        seen = seen + self.rng.normal(size=seen.shape) * 0.01
        root = np.diag([*np.diag(factor.root), *[100.0] * (dim * len(points))])
        factor = replace(
            factor, landmarks=tuple(points), landmark_values=seen, root=root, target=np.zeros(len(root))
        )
        return replace(claim, factor=factor)


def survey(group, landmark, point, serial=0):
    factor = sighted(group, MINE, (landmark,), np.array([point], dtype=float), np.eye(group.dim) * 200)
    return Claim((1, landmark, serial), Kind.DOUBTFUL, factor)
