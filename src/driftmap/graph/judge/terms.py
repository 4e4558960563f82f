"""What each factor says about its variables by itself: where they are from its anchor, and how surely."""

from collections.abc import Iterator

import numpy as np

from driftmap.geometry.group import times
from driftmap.graph.problem import Problem
from driftmap.graph.ragged import runs
from driftmap.model.arrays import Ints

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
        problem = self.problem
        factors = factors[(problem.rows[factors] > 0) & (np.diff(problem.term_start)[factors] > 0)]
        columns = np.diff(problem.column_start)[factors]
        counts = np.diff(problem.term_start)[factors]
        shapes = ((columns * 2**16 + counts) * 2**16 + problem.rows[factors]) * 2 + problem.polar[factors]
        for alike in batches(shapes):
            self._read_alike(factors[alike])
        trusted = factors[self.trusted[problem.claim_of[factors]]]
        self.information[runs(problem.term_start, trusted)] = TRUSTED_INFORMATION

    def _read_alike(self, factors: Ints) -> None:
        problem, group, first = self.problem, self.problem.group, factors[0]
        rows, columns = problem.rows[first], problem.column_start[first + 1] - problem.column_start[first]
        count = problem.term_start[first + 1] - problem.term_start[first]
        posed = int(columns > count * group.dim)
        terms = problem.term_start[factors, None] + np.arange(count)
        skip = posed * group.dof
        root = problem.root[problem.root_start[factors, None] + np.arange(rows * columns)]
        root = root.reshape(-1, rows, columns)
        diagonal = np.einsum("nij,nij->nj", root, root)
        self.information[terms[:, posed:]] = diagonal[:, skip:].reshape(len(factors), -1, group.dim).sum(-1)
        if rows < columns:
            return
        hessian = root.swapaxes(1, 2) @ root
        hessian[:, np.arange(columns), np.arange(columns)] += 1e-15 * diagonal + 1e-3 / UNKNOWN_SIGMA**2
        covariance = np.linalg.inv(hessian)
        variance = np.abs(np.diagonal(covariance, axis1=1, axis2=2))
        whole = self.whole[factors] = variance.max(axis=1) < UNKNOWN_SIGMA**2
        target = problem.target[problem.row_start[factors, None] + np.arange(rows)]
        shift = times(covariance, times(root.swapaxes(1, 2), target))[whole]
        terms, variance = terms[whole], variance[whole]
        if posed:
            poses = terms[:, 0]
            self.value[poses] = group.retract(self.value[poses], shift[:, :skip])
            self.sigma_m[poses] = np.sqrt(variance[:, : group.dim].sum(-1))
            self.sigma_rad[poses] = np.sqrt(variance[:, group.dim : skip].sum(-1))
            self.pose_covariance[factors[whole]] = covariance[whole, :skip, :skip]
        points = terms[:, posed:].ravel()
        mean = self.value[points, : group.dim] + shift[:, skip:].reshape(-1, group.dim)
        variance = variance[:, skip:].reshape(-1, group.dim)
        if problem.polar[first]:
            variance = variance * np.where(np.arange(group.dim) > 0, mean[:, :1] ** 2, 1.0)
            mean = group.cartesian(mean)
        self.value[points, : group.dim], self.sigma_m[points] = mean, np.sqrt(variance.sum(-1))


def batches(keys: Ints) -> Iterator[Ints]:
    """The positions of each distinct key in turn."""
    if len(keys):
        order = np.argsort(keys, kind="stable")
        yield from np.split(order, np.flatnonzero(np.diff(keys[order])) + 1)
