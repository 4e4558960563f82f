"""A problem linearised and factored at its solution, and the covariances that follow.

Σ is the inverse of the Gauss-Newton Hessian. A pose's coordinates perturb it on the right; a landmark's are
along its frame's axes. A node that is fixed, or that no weighted claim touches, has no variance.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_matrix

from driftmap.graph.linearising.linear import Chart, Rows, stacked
from driftmap.graph.problem import Problem
from driftmap.graph.sparse import cholesky, inverse
from driftmap.graph.sparse.pattern import Pattern
from driftmap.graph.tools.ragged import runs, starts_of
from driftmap.model.arrays import Floats, Ints

MANY_GROUPS = 200  # From here, one selected inversion is quicker than a solve for each.


@dataclass(frozen=True, eq=False)
class Solution:
    problem: Problem
    chart: Chart
    weights: Floats  # By claim.
    chi2: Floats  # By claim, unweighted, whether it is in or out.
    converged: bool
    loose: Ints  # Nodes that the claims don't hold. Σ means nothing near them.
    pattern: Pattern
    lower: Floats  # L's entries.
    staleness: float  # How far the values are from where L was made.
    gradient: Floats  # What is left of the cost's, by column.
    derived: dict[str, Floats]  # What has been worked out from L. It goes wherever L goes.

    @property
    def values(self) -> Floats:
        return self.chart.values

    @property
    def unknowns(self) -> int:
        return len(self.pattern.slot)

    def refreshed(self) -> "Solution":
        """With L made at these very values."""
        if not self.staleness:
            return self
        problem, weights = self.problem, self.weights[self.problem.claim_of]
        lower = cholesky.factorise(problem.layout, self.chart, weights, self.pattern)[0]
        return replace(self, lower=lower, staleness=0.0, derived={})

    def slots(self, nodes: Ints) -> Ints:
        """node · dof + coordinate, for each coordinate of each node."""
        group, nodes = self.problem.group, np.asarray(nodes, dtype=np.int64)
        slots = nodes[:, None] * group.dof + np.arange(group.dof)
        return slots[(nodes < self.problem.pose_count)[:, None] | (np.arange(group.dof) < group.dim)]

    def covariance(self, nodes: Ints) -> Floats:
        """The joint covariance of a few nodes, any distance apart."""
        return self.covariances(np.asarray(nodes, dtype=np.int64)[None])[0]

    def covariances(self, nodes: Ints) -> Floats:
        """The same for each row of nodes. All rows have the same number of poses."""
        slots = self.slots(nodes.ravel())
        rows = Rows(np.arange(len(slots) + 1), slots, np.ones(len(slots)))
        return self._sandwiches(np.arange(len(nodes) + 1) * (len(slots) // max(len(nodes), 1)), rows)

    def marginals(self, nodes: Ints) -> Floats:
        """The covariance of each node. They are all poses or all landmarks."""
        nodes = np.asarray(nodes, dtype=np.int64)
        if len(nodes) and nodes[0] < self.problem.pose_count:
            return inverse.blocks(self.pattern, self._inverse, nodes, nodes, self.problem.group.dof)[0]
        return self._of_landmarks.take(nodes - self.problem.pose_count, axis=0)

    @property
    def _of_landmarks(self) -> Floats:
        if "landmarks" not in self.derived:
            nodes, dim = np.arange(self.problem.pose_count, len(self.values)), self.problem.group.dim
            self.derived["landmarks"] = inverse.blocks(self.pattern, self._inverse, nodes, nodes, dim)[0]
        return self.derived["landmarks"]

    def gap_covariances(self, pairs: Ints) -> Floats:
        """The covariance of the vector between each pair of landmarks. Neighbours are the quickest."""
        dim, (one, other) = self.problem.group.dim, pairs.T
        shared, held = inverse.blocks(self.pattern, self._inverse, one, other, dim)
        out = self.marginals(one) + self.marginals(other) - 2 * shared
        if not held.all():
            joint = self.covariances(pairs[~held]).reshape(-1, 2, dim, 2, dim)
            out[~held] = joint[:, 0, :, 0] + joint[:, 1, :, 1] - joint[:, 0, :, 1] - joint[:, 1, :, 0]
        return out

    @property
    def _inverse(self) -> Floats:
        if "inverse" not in self.derived:
            self.derived["inverse"] = inverse.selected_inverse(self.pattern, self.lower)
        return self.derived["inverse"]

    def response(self, nodes: Ints, gradient: Floats) -> Floats:
        """Σ · gradient as (all nodes, dof), for a gradient over those nodes' coordinates."""
        size = len(self.values) * self.problem.group.dof
        return self.solved(
            np.bincount(self.slots(nodes), np.ravel(gradient), size)[self.pattern.slot].astype(float)
        )

    def solved(self, gradient: Floats) -> Floats:
        """The same for a gradient by column."""
        x = np.array(gradient, dtype=float)
        cholesky.forward(self.pattern, self.lower, x)
        cholesky.backward(self.pattern, self.lower, x)
        return self._by_node(x)

    def samples(self, normal: Floats) -> Floats:
        """Turns (unknowns, k) standard normal numbers into (nodes, dof, k) draws with covariance Σ."""
        draws = np.zeros((len(normal), normal.shape[1] + -normal.shape[1] % cholesky.ABREAST))
        draws[:, : normal.shape[1]] = normal
        cholesky.backward_many(self.pattern, self.lower, draws)
        return self._by_node(draws[:, : normal.shape[1]])

    def _by_node(self, by_column: Floats) -> Floats:
        shape = len(self.values), self.problem.group.dof
        out = np.zeros((shape[0] * shape[1], *by_column.shape[1:]))
        out[self.pattern.slot] = by_column
        return out.reshape(*shape, *by_column.shape[1:])

    def sparse_jacobian(self, claims: Ints) -> tuple[csr_matrix, Floats]:
        """The whitened Jacobian, whose columns are slots, and residual of those claims, in or out."""
        (starts, slots, entries), residual = self._stacked(claims)
        shape = len(residual), len(self.values) * self.problem.group.dof
        return csr_matrix((entries, slots, starts), shape=shape), residual

    def jacobian(self, claim: int) -> tuple[Ints, Floats, Floats]:
        """One claim's nodes, its dense whitened Jacobian over their coordinates, and its residual."""
        jacobian, residual = self.sparse_jacobian(np.array([claim]))
        nodes = np.unique(jacobian.indices // self.problem.group.dof).astype(np.int64)
        return nodes, jacobian[:, self.slots(nodes)].toarray(), residual

    def innovations(self, claims: Ints) -> tuple[Floats, Floats]:
        """Each claim's whitened residual and J Σ Jᵀ, padded with zeros to the most rows."""
        jacobian, residual = self._stacked(claims)
        rows = self.problem.claim_rows[np.asarray(claims, dtype=np.int64)]
        spreads = self._sandwiches(starts_of(rows), jacobian)
        residuals = np.zeros(spreads.shape[:2])
        residuals[np.arange(spreads.shape[1]) < rows[:, None]] = residual
        return residuals, spreads

    def joint_innovation(self, claims: Ints) -> tuple[Floats, Floats]:
        """The claims' stacked residual and J Σ Jᵀ, with the terms between claims."""
        residuals, spreads = self.joint_innovations(np.asarray(claims)[None])
        return residuals[0], spreads[0]

    def joint_innovations(self, claims: Ints) -> tuple[Floats, Floats]:
        """The same for each row of claims. All rows have equally long residuals."""
        jacobian, residual = self._stacked(claims.ravel())
        residuals = residual.reshape(len(claims), -1)
        return residuals, self._sandwiches(np.arange(len(claims) + 1) * residuals.shape[1], jacobian)

    def cross_spread(self, these: Ints, those: Ints) -> Floats:
        """J Σ Jᵀ between two sets of claims, each stacked."""
        dof, jacobians = self.problem.group.dof, (self._stacked(claims)[0] for claims in (these, those))
        left, right = (inverse.whitened(self.pattern, self.lower, dof, rows) for rows in jacobians)
        return (left @ right.T).toarray()

    def _stacked(self, claims: Ints) -> tuple[Rows, Floats]:
        factors = runs(self.problem.factor_start, np.asarray(claims, dtype=np.int64))
        return stacked(self.problem.layout, self.chart, factors)

    def _sandwiches(self, groups: Ints, matrix: Rows) -> Floats:
        """B Σ Bᵀ for each group of B's rows."""
        dof, pattern = self.problem.group.dof, self.pattern
        if len(groups) <= MANY_GROUPS:
            return inverse.sandwiches(pattern, self.lower, dof, groups, matrix)
        out, held = inverse.near_sandwiches(pattern, self._inverse, dof, groups, matrix)
        far = np.flatnonzero(~held)
        rows = runs(groups, far)
        at = runs(matrix.starts, rows)
        matrix = Rows(starts_of(np.diff(matrix.starts)[rows]), matrix.slots[at], matrix.entries[at])
        rest = inverse.sandwiches(pattern, self.lower, dof, starts_of(np.diff(groups)[far]), matrix)
        out[far, : rest.shape[1], : rest.shape[1]] = rest
        return out
