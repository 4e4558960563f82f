"""A problem linearised and factored at its solution, and the covariances that follow.

Σ is the inverse of Jᵀ Λ J. A pose's coordinates perturb it on the right; a landmark's are along its frame's
axes. A node that is held still, or that no claim which is in touches, has no variance.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import tables
from driftmap.gaussian.covariance import Covariance
from driftmap.gaussian.linearisation import Linearisation, Lineariser
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import runs, starts_of
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints


@dataclass(frozen=True, eq=False)
class Marginals:
    """Σ by node."""

    group: Group
    pose_count: int
    sigma: Covariance

    def slots(self, nodes: Ints) -> Ints:
        """node · dof + coordinate, for each coordinate of each node."""
        axes = np.arange(self.group.dof)
        return (nodes[:, None] * len(axes) + axes)[
            (nodes < self.pose_count)[:, None] | (axes < self.group.dim)
        ]

    def joint(self, nodes: Ints) -> Floats:
        """The joint covariance of each row of nodes, any distance apart. Rows have equally many poses."""
        slots = self.slots(nodes.ravel())
        return self.sigma.among(slots.reshape(len(nodes), len(slots) // max(len(nodes), 1)))

    def of_poses(self, nodes: Ints) -> Floats:
        return self.joint(nodes[:, None]).reshape(len(nodes), self.group.dof, self.group.dof)

    def of_landmarks(self, nodes: Ints) -> Floats:
        return self._of_landmarks.take(nodes - self.pose_count, axis=0)

    @cached_property
    def _of_landmarks(self) -> Floats:
        step, dim = self.group.dof // 3, self.group.dim
        triples = np.arange(step * self.pose_count, len(self.sigma.pattern.column), step)
        return self.sigma.blocks(triples, triples)[0][:, :dim, :dim].copy()

    def of_gaps(self, one: Ints, other: Ints) -> Floats:
        """The covariance of the vector between each pair of landmarks. Neighbours are the quickest."""
        dim, step = self.group.dim, self.group.dof // 3
        shared, held = self.sigma.blocks(one * step, other * step)
        shared = shared[:, :dim, :dim]
        if not held.all():
            shared[~held] = self.joint(np.column_stack([one[~held], other[~held]]))[:, :dim, dim:]
        return self.of_landmarks(one) + self.of_landmarks(other) - shared - shared.mT


@dataclass(frozen=True, eq=False)
class Solution:
    lineariser: Lineariser
    point: Linearisation
    jacobian: Floats  # Where Σ was made, which is near the point. Differences such as I − J Σ Jᵀ need that.
    sigma: Covariance
    converged: bool
    lost: Ints  # Slots that have no pivot.
    is_jitter_noise: bool = False  # See `Calibration.jitter`. It is, if true claims fail otherwise.
    calibrated: Floats | None = (
        None  # The values without the errors that owners state, if those were solved for.
    )

    @property
    def loose(self) -> Ints:
        """Nodes that the claims don't hold. Σ means nothing near them."""
        return np.unique(self.lost // self.problem.group.dof)

    @property
    def problem(self) -> Problem:
        return self.lineariser.problem

    @property
    def inside(self) -> Bools:
        return self.lineariser.inside

    @property
    def values(self) -> Floats:
        return self.point.values

    @property
    def chi2(self) -> Floats:
        return self.point.chi2

    @property
    def marginals(self) -> Marginals:
        return Marginals(self.problem.group, self.problem.pose_count, self.sigma)

    @cached_property
    def bare_vector(self) -> Floats:
        """By row of the tables: its η, if it has η alone."""
        return self.problem.tables.vector * (tables.diagonal(self.problem.tables.upper) == 0)

    @cached_property
    def table_forces(self) -> Floats:
        """Λ d − η in each table by itself, but for the rows with η alone."""
        return self.bare_vector + tables.forces(
            self.problem.tables, self.lineariser.row_of, self.lineariser.row_values(self.point)
        )

    @cached_property
    def linear_optimum(self) -> tuple[Floats, float]:
        """The step to it, and twice its cost, for the linear model without the rows that have η alone."""
        point, row_of = self.point, self.lineariser.row_of
        used = row_of >= 0
        bare = np.bincount(self.problem.first_row + row_of[used], self.bare_vector[used], len(point.d))
        gradient = self.lineariser.gradient(self.jacobian, point.force + bare)
        step = self.sigma.times(-gradient)
        return step, float(2 * (point.cost + bare @ point.d) + step @ gradient)

    def halved(self, forces: Floats, first: int = 0) -> Floats:
        """See `Covariance.halved`. The forces are on the coordinates from that one on."""
        rows = slice(first, first + len(forces))
        return self.sigma.halved(self.lineariser.triples[rows], self.jacobian[rows], forces)

    def whitened(self, claims: Ints) -> tuple[csr_array, Floats]:
        """The stacked whitened Jacobian, by slot, and residual of those factors, in or out."""
        residual = self.point.residual[runs(self.problem.numbers.row_start, claims)]
        return self.lineariser.whitened(self.jacobian, claims), residual

    def predicted(self, claims: Ints) -> Floats:
        """J Σ Jᵀ for each row of factors, with the terms between them, padded with zeros to one size."""
        groups = starts_of(self.problem.claim_rows[claims].sum(axis=1))
        return self.sigma.projected(groups, self.whitened(claims.ravel())[0])

    def samples(self, count: int) -> Floats:
        """(nodes, dof, count) errors with covariance Σ: the same ones for the same solution."""
        normal = np.random.default_rng(0).standard_normal((len(self.sigma.pattern.slots), count))
        return self.sigma.coloured(normal).reshape(len(self.values), self.problem.group.dof, count)
