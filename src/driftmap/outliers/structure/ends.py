"""What each claim says about its variables by itself: where they are from its anchor, and how surely."""

from operator import ne
from weakref import WeakValueDictionary

import numpy as np

from driftmap.gaussian import coordinates
from driftmap.gaussian.cholesky import Sparse
from driftmap.gaussian.factor import Body, Kind
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.problem import Numbers, Problem
from driftmap.gaussian.ragged import starts_of
from driftmap.gaussian.table import Row, Table
from driftmap.gaussian.tables import diagonal
from driftmap.model.arrays import Bools, Floats, Ints

UNKNOWN_SIGMA = 1e3  # A coordinate with a larger sigma than this isn't measured.
# A body, or a factor that isn't of full rank, has no sigmas of its own. Its values are about this good.
ASSUMED_SIGMA_M, ASSUMED_SIGMA_RAD = 0.05, 0.01
TRUSTED_INFORMATION = 1e40  # Stands for a trusted piece's, so that no number of others outweighs it.


class Ends:
    """Arrays by end, unless they say otherwise."""

    def __init__(self, problem: Problem) -> None:
        count, group = len(problem.end_node), problem.group
        self.problem, self.anchor = problem, problem.anchor[problem.end_claim]
        self.is_point = problem.end_node >= problem.pose_count
        self.trusted = np.array([claim.trusted for claim in problem.claims], dtype=bool)  # By claim.
        self.value = problem.end_value.copy()  # The mean. A polar one is made Cartesian.
        self.sigma_m = np.full(count, ASSUMED_SIGMA_M)  # The root of the position covariance's trace.
        self.sigma_rad = np.full(count, ASSUMED_SIGMA_RAD)
        # By claim: whether it is a factor of full rank, and the covariance of its first coordinates.
        self.whole, self.pose_covariance, shift, variance = _moments(
            problem.numbers, problem.factor_information, group.dof
        )
        whole = self.whole[problem.end_claim]
        poses = problem.pose_ends[whole[problem.pose_ends]]
        at = problem.end_coordinate[poses, None] + np.arange(group.dof)
        self._take_poses(poses, shift[at], variance[at])
        points = np.append(problem.point_ends, problem.polar_ends)
        points = points[whole[points]]
        at = problem.end_coordinate[points, None] + np.arange(group.dim)
        self._take_points(points, shift[at], variance[at])
        self.rigid = np.zeros(count, dtype=bool)  # It gives a whole pose.
        self.rigid[poses] = True
        self.rigid[self._bare_fixes(variance)] = False
        is_void = self._take_unmeasured(np.flatnonzero(~whole), variance)
        # By claim: a piece that is one step, and measures no axis of it.
        self.void_steps = is_void & problem.of_kind(Kind.PIECE) & (np.diff(problem.end_start) == 1)
        self.void_steps[problem.end_claim[self.is_point]] = False
        self.void_steps |= np.array([claim.is_broken for claim in problem.claims], dtype=bool)
        # The rows that are lengths within a body, and their ends.
        lengths = np.flatnonzero(
            (problem.tables.kind == Row.LENGTH.value) & ~problem.borrowed[problem.tables.ends[:, 0]]
        )
        self.lengths = lengths[~problem.borrowed[problem.tables.ends[lengths, 1]]]
        self.edges = problem.tables.ends.take(self.lengths, 0)[:, :2].copy()
        self.information = self._information()  # The trace of a point's, roughly. It adds up over claims.

    @staticmethod
    def of(problem: Problem) -> "Ends":
        """The same object for as long as anything holds it."""
        return _HELD.get(problem) or _HELD.setdefault(problem, Ends(problem))

    def _take_poses(self, ends: Ints, shift: Floats, variance: Floats) -> None:
        group, moved = self.problem.group, shift.any(axis=1)
        if moved.any():
            self.value[ends[moved]] = group.retract(self.value[ends[moved]], shift[moved])
        self.sigma_m[ends] = np.sqrt(variance[:, : group.dim].sum(axis=1))
        self.sigma_rad[ends] = np.sqrt(variance[:, group.dim :].sum(axis=1))

    def _take_points(self, ends: Ints, shift: Floats, variance: Floats) -> None:
        problem, dim = self.problem, self.problem.group.dim
        mean, polar = self.value[ends, :dim] + shift, problem.polar[problem.end_claim[ends]]
        if polar.any():
            variance[polar, 1:] *= mean[polar, :1] ** 2
            mean[polar] = problem.group.cartesian(mean[polar])
        self.value[ends, :dim], self.sigma_m[ends] = mean, np.sqrt(variance.sum(axis=1))

    def _take_unmeasured(self, ends: Ints, variance: Floats) -> Bools:
        """Gives the lone ends among those their true sigmas. Returns the claims that measure no axis."""
        problem, dim = self.problem, self.problem.group.dim
        claim, starts = problem.end_claim[ends], problem.numbers.coordinate_start
        is_lone = (np.diff(problem.end_start)[claim] == 1) & ~problem.polar[claim] & ~problem.is_table[claim]
        ends = ends[is_lone]
        sigma_m = np.sqrt(variance[problem.end_coordinate[ends, None] + np.arange(dim)].sum(axis=1))
        self.sigma_m[ends] = np.where(sigma_m > 0, sigma_m, ASSUMED_SIGMA_M)
        measured = starts_of(~(variance >= UNKNOWN_SIGMA**2))[starts]
        return (np.diff(starts) > 0) & (np.diff(measured) == 0)

    def _bare_fixes(self, variance: Floats) -> Ints:
        """The position fixes, which give only a point, but for those of a robot that has a compass too."""
        problem, group = self.problem, self.problem.group
        if not len(fixes := problem.pose_ends[problem.fixes]):
            return fixes
        priors = problem.pose_ends[(self.anchor[problem.pose_ends] == 0) & ~self.rigid[problem.pose_ends]]
        turns = variance[problem.end_coordinate[priors, None] + np.arange(group.dim, group.dof)]
        compasses = priors[((turns > 0) & (turns < 1)).all(axis=1)]
        steered = self.robots_of(problem.end_node[compasses])
        return fixes[~np.isin(self.robots_of(problem.end_node[fixes]), steered)]

    def _information(self) -> Floats:
        problem, count = self.problem, len(self.anchor)
        total = (
            np.bincount(problem.coordinate_end + 1, diagonal(problem.factor_information), count + 1)[1:]
            + UNKNOWN_SIGMA**-2
        )
        stiffness = problem.group.dim * diagonal(problem.tables.upper)[self.lengths]
        total += np.bincount(self.edges.ravel(), stiffness.repeat(2), count)
        polar = problem.polar_ends[self.whole[problem.end_claim[problem.polar_ends]]]
        total[polar] = (problem.group.dim / self.sigma_m[polar]) ** 2  # Their own Λ is partly by the radian.
        return np.where(
            (self.trusted & ~problem.of_kind(Kind.DOUBTFUL))[problem.end_claim], TRUSTED_INFORMATION, total
        )

    def own_information(self, ends: Ints) -> Floats:
        """Their `information`, less what a sum's lengths have of the landmarks beyond them."""
        problem, out = self.problem, self.information[ends]
        for at, end in enumerate(ends.tolist()):
            claim = problem.claims[problem.end_claim[end]]
            if claim.table and claim.body and not claim.trusted:
                landmark = problem.keys.landmarks[problem.end_node[end] - problem.pose_count]
                out[at] = _against_a_move(claim.table, claim.body, landmark) + UNKNOWN_SIGMA**-2
        return out

    def robots_of(self, poses: Ints) -> Ints:
        """A label for each pose node's robot. An id won't do, since a made-up pose's is beyond 64 bits."""
        robots = [robot for robot, _ in self.problem.keys.poses]
        return np.cumsum([False, *map(ne, robots, robots[1:])])[poses]

    def points(self, ends: Ints, values: Floats) -> Floats:
        """Where those ends put their variables, with their anchors at those values."""
        group = self.problem.group
        rotation, anchor = group.rotation(values[: self.problem.pose_count]), self.anchor[ends]
        turned = np.einsum("nij,nj->ni", rotation.take(anchor, 0), self.value.take(ends, 0)[:, : group.dim])
        return turned + values.take(anchor, 0)[:, : group.dim]


_HELD = WeakValueDictionary[Problem, Ends]()


def _against_a_move(table: Table, body: Body, landmark: int) -> float:
    """The trace of the Λ on that landmark, while the rest of the body stays."""
    ids, is_named = table.rows[:, 1:], coordinates.named(table.rows)
    is_inside = (np.isin(ids, body.landmarks) | ~is_named).all(axis=1) & (table.rows[:, 0] != Row.SEEN)
    is_inside &= ~coordinates.is_vertical(table.rows)
    rows = np.flatnonzero(is_inside & ((ids == landmark) & is_named).any(axis=1))
    jacobian = coordinates.linearised(table.rows[rows], body.landmarks, body.points)[1]
    slopes = np.zeros((len(table.rows), body.points.shape[1]))
    slopes[rows] = jacobian.reshape(len(rows), *body.points.shape)[:, body.landmarks == landmark].sum(axis=1)
    i, j = table.pairs.T
    return max(float((table.information * (2 - (i == j))) @ (slopes[i] * slopes[j]).sum(axis=1)), 0.0)


@kernel
def _moments(numbers: Numbers, information: Sparse, dof: int) -> tuple[Bools, Floats, Floats, Floats]:
    """For factors of full rank. The last two are each coordinate's mean and variance."""
    first_of, row_start, root, target = (
        numbers.coordinate_start,
        numbers.row_start,
        numbers.root,
        numbers.target,
    )
    whole, covariance = np.zeros(len(first_of) - 1, np.bool_), np.zeros((len(first_of) - 1, dof, dof))
    mean, variance, most = np.zeros(first_of[-1]), np.zeros(first_of[-1]), 0
    for claim in range(len(whole)):
        most = max(most, first_of[claim + 1] - first_of[claim])
    x, column = np.empty((most, most)), np.empty(most)
    for claim in range(len(whole)):
        first, size = first_of[claim], first_of[claim + 1] - first_of[claim]
        rows = row_start[claim + 1] - row_start[claim]
        whole[claim] = 0 < size <= rows
        for i in range(size if whole[claim] else 0):
            for j in range(size):
                x[i, j] = information.entries[information.starts[first + i] + j]
            x[i, i] += 1e-15 * x[i, i] + 1e-3 / UNKNOWN_SIGMA**2
        for k in range(size if whole[claim] else 0):  # Goodnight's sweep operator leaves −Λ⁻¹.
            whole[claim] &= x[k, k] > 0
            scale = 1 / x[k, k]
            for j in range(size):
                column[j] = x[k, j]
            for i in range(size):
                share = column[i] * scale
                for j in range(size):
                    x[i, j] -= share * column[j]
            for j in range(size):
                x[k, j] = x[j, k] = column[j] * scale
            x[k, k] = -scale
        for i in range(size if whole[claim] else 0):
            variance[first + i], pulled = -x[i, i], 0.0
            whole[claim] &= 0 < -x[i, i] < UNKNOWN_SIGMA**2
            for row in range(rows):
                pulled += root[numbers.root_start[claim] + row * size + i] * target[row_start[claim] + row]
            for j in range(size):
                mean[first + j] -= x[i, j] * pulled
                if max(i, j) < dof:
                    covariance[claim, i, j] = -x[i, j]
    return whole, covariance, mean, variance
