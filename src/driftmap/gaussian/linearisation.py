"""A problem at given values: its coordinates d, their Jacobian J, and the cost and its gradient.

J has `dim + 1` entries in each row, and each entry is the derivative by one triple of slots (see `cholesky`).
Triple 0 belongs to `MINE`, which never moves, so it also serves as padding.
"""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import coordinates, tables
from driftmap.gaussian.cholesky import Sparse
from driftmap.gaussian.kernel import inlined, kernel
from driftmap.gaussian.problem import Numbers, Problem
from driftmap.gaussian.ragged import runs, spans, starts_of
from driftmap.gaussian.table import Row
from driftmap.geometry.group import wrapped
from driftmap.model.arrays import Bools, Floats, Ints

# A factor's higher orders are exact up to this cost, plus this share of the quadratic's.
_FREE_COST, _EXACT_SHARE = 5.0, 0.4


@dataclass(frozen=True, eq=False)
class Linearisation:
    values: Floats
    d: Floats
    jacobian: Floats  # (coordinates, dim + 1, 3)
    force: Floats  # The derivative of its claim's cost by each coordinate.
    residual: Floats  # The factors' root · d − target.
    chi2: Floats  # By claim, in or out: the square of that. A table has none.
    cost: float  # Of the claims that are in.
    gradient: Floats  # By slot.


class Lineariser:
    """For one choice of the claims that are in, and of frames.

    The coordinates are the factors', and then the rows of the tables' product. One that borrows a variable
    which is absent, or is in another frame, is left out.
    """

    def __init__(self, problem: Problem, inside: Bools, frames: Ints) -> None:
        self.problem, self.inside, dim, first = problem, inside, problem.group.dim, problem.first_row
        product = tables.product(problem.tables, problem.end_node, problem.borrowed, frames)
        self.information = tables.symmetric(problem.factor_information, product.upper)
        self.rows, self.nominal, self.row_of = product.rows, product.nominal, product.row_of
        self._vector = np.append(
            -problem.pull, product.vector
        )  # A factor's root and target give the rest of η.
        ends, nodes = problem.coordinate_end, np.zeros((len(self._vector), dim + 1), dtype=np.int64)
        claims = problem.end_claim[ends]
        nodes[:first, 0], nodes[:first, 1], nodes[first:] = (
            problem.end_node[ends],
            problem.anchor[claims],
            self.rows[:, 1 : dim + 2],
        )
        stranded = problem.borrowed[ends] & (frames[nodes[:first, 0]] != frames[nodes[:first, 1]])
        self._stranded = np.flatnonzero(stranded)
        self.used = np.append(inside[claims] & ~stranded, np.ones(len(self.rows), dtype=bool))
        self._seen_rows = np.flatnonzero(self.rows[:, 0] == Row.SEEN.value)
        self._angles = first + np.flatnonzero(np.isin(self.rows[:, 0], (Row.ANGLE, Row.TORSION)))
        self.triples = nodes * (problem.group.dof // 3)
        if dim == 3:  # A pose's rotation is a triple of its own.
            posed = np.append(np.arange(first), first + self._seen_rows)
            self.triples[posed, 2] = np.where(
                nodes[posed, 0] < problem.pose_count, 2 * nodes[posed, 0] + 1, 0
            )
            self.triples[posed, 3] = 2 * nodes[posed, 1] + 1

    def at(self, values: Floats, higher_orders: bool = True) -> Linearisation:
        problem, dim, first = self.problem, self.problem.group.dim, self.problem.first_row
        d, jacobian = np.empty(len(self.used)), np.zeros((len(self.used), dim + 1, 3))
        coordinates.fill(self.rows, values, dim, d[first:], jacobian[first:])
        self._factors(values, d, jacobian)
        self._seen(values, d, jacobian)
        d[first:] -= self.nominal
        d[self._angles] = wrapped(d[self._angles])
        d[self._stranded] = jacobian[self._stranded] = 0.0
        force, residual, chi2, costs = _forces(
            problem.numbers, self.information, self._vector, d, higher_orders
        )
        gradient = _chained(self.triples, jacobian, force, self.used, len(values) * problem.group.dof)
        cost = float(costs.sum(where=self.used) + chi2.sum(where=self.inside) / 2)
        return Linearisation(values, d, jacobian, force, residual, chi2, cost, gradient)

    def _factors(self, values: Floats, d: Floats, jacobian: Floats) -> None:
        problem, group = self.problem, self.problem.group
        for ends in problem.pose_ends, problem.point_ends, problem.polar_ends:
            if not len(ends):
                continue
            anchors, nodes = values[problem.anchor[problem.end_claim[ends]]], problem.end_node[ends]
            if ends is problem.pose_ends:
                own, for_anchor, for_end = group.pose_residual(
                    anchors, values[nodes], problem.end_value[ends]
                )
            else:
                residual = group.point_residual if ends is problem.point_ends else group.polar_residual
                points, stated = values[nodes, : group.dim], problem.end_value[ends, : group.dim]
                own, for_anchor, for_end = residual(anchors, points, stated)
                if ends is problem.polar_ends:
                    posed = nodes < problem.pose_count
                    for_end[posed] = for_end[posed] @ group.rotation(values[nodes[posed]])
            at = problem.end_coordinate[ends, None] + np.arange(own.shape[1])
            d[at] = own
            _put(jacobian, at, for_end, for_anchor)

    def _seen(self, values: Floats, d: Floats, jacobian: Floats) -> None:
        if len(self._seen_rows):
            group, at, (_, point, pose, _, axis) = (
                self.problem.group,
                self.problem.first_row + self._seen_rows,
                self.rows[self._seen_rows].T,
            )
            local, for_pose, for_point = group.point_residual(
                values[pose], values[point, : group.dim], np.zeros(group.dim)
            )
            each = np.arange(len(at)), axis
            d[at] = local[each]
            _put(jacobian, at, for_point[each], for_pose[each])

    def row_values(self, point: Linearisation) -> Floats:
        return point.d[self.problem.first_row :] + self.nominal

    def sparse(self, jacobian: Floats, chosen: Ints) -> csr_array:
        """Those coordinates' rows of J, by slot."""
        slots = 3 * self.triples[chosen, :, None] + np.arange(3)
        starts = np.arange(len(chosen) + 1) * 3 * self.triples.shape[1]
        shape = len(chosen), self.problem.node_count * self.problem.group.dof
        return csr_array((jacobian[chosen].ravel(), slots.ravel(), starts), shape=shape)

    def whitened(self, jacobian: Floats, claims: Ints) -> csr_array:
        """root · J for those factors, stacked."""
        numbers, rows = self.problem.numbers, self.problem.claim_rows[claims]
        widths = np.diff(numbers.coordinate_start)[claims]
        firsts, lengths = starts_of(widths), np.repeat(widths, rows)
        entries, columns = (
            numbers.root[runs(numbers.root_start, claims)],
            spans(np.repeat(firsts[:-1], rows), lengths),
        )
        roots = csr_array((entries, columns, starts_of(lengths)), shape=(len(lengths), firsts[-1]))
        return roots @ self.sparse(jacobian, runs(numbers.coordinate_start, claims))


def _put(jacobian: Floats, at: Ints, for_end: Floats, for_pose: Floats) -> None:
    jacobian[at, 0, : for_end.shape[-1]], jacobian[at, 1] = for_end[..., :3], for_pose[..., :3]
    if for_end.shape[-1] > 3:
        jacobian[at, 2] = for_end[..., 3:]
    if for_pose.shape[-1] > 3:
        jacobian[at, 3] = for_pose[..., 3:]


@kernel
def _forces(
    numbers: Numbers, information: Sparse, vector: Floats, d: Floats, higher_orders: bool
) -> tuple[Floats, Floats, Floats, Floats]:
    """Also returns each coordinate's share of the cost, apart from the factors' χ²."""
    first_of, row_start, target, root_start, root, curve_start, _, _, _ = numbers
    starts, columns, entries = information
    force, costs, residual, chi2 = -vector, -vector * d, -target, np.zeros(len(first_of) - 1)
    for claim in range(len(chi2)):
        first, width = first_of[claim], first_of[claim + 1] - first_of[claim]
        for row in range(row_start[claim], row_start[claim + 1]):
            at, total = root_start[claim] + (row - row_start[claim]) * width, residual[row]
            for i in range(width):
                total += root[at + i] * d[first + i]
            for i in range(width):
                force[first + i] += root[at + i] * total
            residual[row], chi2[claim] = total, chi2[claim] + total * total
        if higher_orders and curve_start[claim + 1] > curve_start[claim]:
            costs[first] += _higher_orders(
                numbers, claim, d[first : first + width], force[first : first + width]
            )
    for i in range(first_of[-1], len(d)):
        total = 0.0
        for p in range(starts[i], starts[i + 1]):
            total += entries[p] * d[columns[p]]
        force[i] += total
        costs[i] += total * d[i] / 2
    return force, residual, chi2, costs


@inlined
def _higher_orders(numbers: Numbers, claim: int, d: Floats, force: Floats) -> float:
    """A factor's cost from `curve` and `cubic`. Its derivative is added to the force.

    A cubic has no least value, and would draw a search that starts far off down for ever. So where these
    terms stop being a correction, they level off smoothly, at a share of the quadratic's.
    """
    width, root, slopes = len(d), numbers.root, np.zeros((2, len(d)))
    curve, cubic = numbers.curve[numbers.curve_start[claim] :], numbers.cubic[numbers.cubic_start[claim] :]
    cost, most, twisted = 0.0, _FREE_COST, numbers.cubic_start[claim + 1] > numbers.cubic_start[claim]
    for i in range(width):
        second = third = 0.0
        for j in range(width):
            second += curve[i * width + j] * d[j]
            line, total = cubic[(i * width + j) * width :], 0.0
            for k in range(width if twisted else 0):
                total += line[k] * d[k]
            third += total * d[j]
        slopes[0, i], cost = second + third / 2, cost + (second / 2 + third / 6) * d[i]
    for at in range(numbers.root_start[claim], numbers.root_start[claim + 1], width):
        total = 0.0
        for i in range(width):
            total += root[at + i] * d[i]
        most += _EXACT_SHARE * total * total / 2
        for i in range(width):
            slopes[1, i] += _EXACT_SHARE * total * root[at + i]
    share = cost / most
    beyond = np.tanh(2 * max(abs(share) - 1, 0.0))
    levelled, slope = np.sign(share) * (min(abs(share), 1.0) + beyond / 2), 1 - beyond**2
    for i in range(width):
        force[i] += slope * slopes[0, i] + (levelled - share * slope) * slopes[1, i]
    return float(levelled * most)


@kernel
def _chained(triples: Ints, jacobian: Floats, force: Floats, used: Bools, slots: int) -> Floats:
    gradient = np.zeros(slots)
    for n in range(len(force)):
        for k in range(triples.shape[1] if used[n] else 0):
            for i in range(3):
                gradient[3 * triples[n, k] + i] += jacobian[n, k, i] * force[n]
    return gradient
