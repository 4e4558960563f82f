"""What each factor says about its variables by itself: where they are from its anchor, and how surely."""

from collections.abc import Iterator

import numpy as np

from driftmap.graph.linearising.linear import Layout, rows_of
from driftmap.graph.problem import Problem
from driftmap.graph.tools.kernel import bare, inlined
from driftmap.graph.tools.lanes import LANES, Pointer, at, load_before, plus_product, splat, store
from driftmap.graph.tools.ragged import runs, starts_of
from driftmap.graph.tools.small import factored, short_dot
from driftmap.model.arrays import Bools, Floats, Ints

UNKNOWN_SIGMA = 1e3  # A coordinate with a larger sigma than this isn't measured.
# A path's factor that isn't of full rank has no sigmas of its own. Its values are about this good.
ASSUMED_SIGMA_M, ASSUMED_SIGMA_RAD = 0.05, 0.01


TRUSTED_INFORMATION = 1e40  # Stands for a trusted path's, so that no number of others outweighs it.


class Terms:
    """Arrays by term, which are filled in for the factors that have been `read`."""

    def __init__(self, problem: Problem) -> None:
        count, dof = len(problem.term_node), problem.group.dof
        self.problem = problem
        self.value = problem.term_value.copy()  # The mean. A polar one is made Cartesian.
        self.sigma_m = np.full(count, ASSUMED_SIGMA_M)  # The root of the position covariance's trace.
        self.sigma_rad = np.full(count, ASSUMED_SIGMA_RAD)
        self.information = np.zeros(count)  # The trace of a point's; it adds up over factors.
        self.trusted = problem.trusted  # By claim.
        self.whole = np.zeros(len(problem.anchor), dtype=bool)  # By factor: is it of full rank?
        self.pose_covariance = np.zeros((len(problem.anchor), dof, dof))  # By factor.

    def read(self, factors: Ints) -> None:
        problem, group = self.problem, self.problem.group
        factors = factors[(problem.rows[factors] > 0) & (np.diff(problem.term_start)[factors] > 0)]
        columns = np.diff(problem.column_start)[factors]
        most, own = int(columns.max(initial=0)), np.zeros((3, columns.sum()))
        room = np.empty((2, most * most + most + LANES))
        _read(problem.layout, factors, room, own, self.whole, self.pose_covariance)
        terms = runs(problem.term_start, factors)
        posed = (problem.term_node[terms] < problem.pose_count) & ~problem.polar[problem.term_factor[terms]]
        first = starts_of(np.where(posed, group.dof, group.dim))[:-1]
        whole = self.whole[problem.term_factor[terms]]
        points = own.take(first[~posed, None] + np.arange(group.dim), axis=1)
        self.information[terms[~posed]] = points[0].sum(axis=1)
        self._take_points(terms[~posed & whole], *points[1:, whole[~posed]])
        self._take_poses(
            terms[posed & whole], *own[1:].take(first[posed & whole, None] + np.arange(group.dof), axis=1)
        )
        trusted = factors[self.trusted[problem.claim_of[factors]]]
        self.information[runs(problem.term_start, trusted)] = TRUSTED_INFORMATION

    def _take_poses(self, terms: Ints, shift: Floats, variance: Floats) -> None:
        group, moved = self.problem.group, shift.any(axis=1)
        if moved.any():
            self.value[terms[moved]] = group.retract(self.problem.term_value[terms[moved]], shift[moved])
        self.sigma_m[terms] = np.sqrt(variance[:, : group.dim].sum(axis=1))
        self.sigma_rad[terms] = np.sqrt(variance[:, group.dim :].sum(axis=1))

    def _take_points(self, terms: Ints, shift: Floats, variance: Floats) -> None:
        problem, dim = self.problem, self.problem.group.dim
        mean, polar = problem.term_value[terms, :dim] + shift, problem.polar[problem.term_factor[terms]]
        if polar.any():
            variance[polar, 1:] *= mean[polar, :1] ** 2
            mean[polar] = problem.group.cartesian(mean[polar])
        self.value[terms, :dim], self.sigma_m[terms] = mean, np.sqrt(variance.sum(axis=1))


@bare
def _read(
    layout: Layout, factors: Ints, room: Floats, own: Floats, whole: Bools, pose_covariance: Floats
) -> None:
    """For each column of each factor in turn: its information, and where known its mean and variance."""
    lower, inverse, done = at(room, 0), at(room, room.shape[1]), 0
    for f in factors:
        rows, size = rows_of(layout, f), layout.column_start[f + 1] - layout.column_start[f]
        information = at(own, done)
        mean = at(own, own.shape[1] + done)
        variance = at(own, 2 * own.shape[1] + done)
        pulled, done = at(lower, size * size), done + size
        _normal_equations(layout, f, information, lower, pulled)
        if rows < size or not factored(lower, size):
            continue
        whole[f] = True
        for j in range(size):  # Row j of `inverse` is column j of L⁻¹, from the diagonal on.
            column = at(inverse, j * size)
            for i in range(j, size):
                row = at(lower, i * size)
                column[i] = ((i == j) - short_dot(at(row, j), at(column, j), i - j)) / row[i]
            variance[j] = short_dot(at(column, j), at(column, j), size - j)
            whole[f] &= variance[j] < UNKNOWN_SIGMA**2
        for i in range(size):
            pulled[i] = (pulled[i] - short_dot(at(lower, i * size), pulled, i)) / lower[i * size + i]
        for j in range(size):
            mean[j] = short_dot(at(inverse, j * size + j), at(pulled, j), size - j)
        for i in range(layout.dof if layout.bent[f] >= 0 and not layout.polar[f] and whole[f] else 0):
            for j in range(i + 1):
                both = short_dot(at(inverse, i * size + i), at(inverse, j * size + i), size - i)
                pose_covariance[f, i, j] = pose_covariance[f, j, i] = both


@inlined
def _normal_equations(
    layout: Layout, f: int, information: Pointer, hessian: Pointer, pulled: Pointer
) -> None:
    """The diagonal of rootᵀ root, its lower triangle with a ridge, and rootᵀ target."""
    size, target = layout.column_start[f + 1] - layout.column_start[f], at(layout.target, layout.row_start[f])
    root = at(layout.root, layout.root_start[f])
    for i in range(size):
        for j in range(0, i + 1, LANES):
            total = splat(0.0)
            for row in range(rows_of(layout, f)):
                entries = at(root, row * size)
                total = plus_product(total, splat(entries[i]), load_before(entries, j, size))
            store(hessian, i * size + j, total)
        information[i] = hessian[i * size + i]
        hessian[i * size + i] += 1e-15 * information[i] + 1e-3 / UNKNOWN_SIGMA**2
    for i in range(size):
        pulled[i] = 0.0
        for row in range(rows_of(layout, f)):
            pulled[i] += root[row * size + i] * target[row]


def batches(keys: Ints) -> Iterator[Ints]:
    """The positions of each distinct key in turn."""
    if len(keys):
        order = np.argsort(keys, kind="stable")
        yield from np.split(order, np.flatnonzero(np.diff(keys[order])) + 1)
