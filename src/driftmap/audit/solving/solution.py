"""A solved problem, read out in any frame and in the answers' conventions."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import ClassVar

import numpy as np

from driftmap.audit.solving.normal import Triangle, packed
from driftmap.audit.solving.problem import MINE, Variables
from driftmap.audit.solving.ties import Rigid
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Estimates

SOLVED_M = 5e-4  # After a step this short, the covariances too are right, to about 0.01% in sigma.
SAMPLED_POSES = 500
_LOOSE_M = 1e3
_MOST_WORK = 1e9  # Variables times the factor's entries, which is some seconds.

Function = Sequence[tuple[int, Floats]]  # A sum over variables of weights on their tangent vectors.


@dataclass
class Optimum:
    """Where the minimum is."""

    group: Group
    variables: Variables
    centre: Floats
    ties: Rigid
    state: Floats

    def means(self, variables: Ints, origin: int) -> Floats:
        """As poses, in the frame of `origin`; a landmark is the position of its row."""
        means = self.group.between(self.state[origin], self.state[variables])
        if origin == MINE:
            means[:, : self.group.dim] += self.centre
        return means

    def slopes(self, variables: Ints, origin: int) -> tuple[Floats, Floats]:
        """The derivatives of an answer's coordinates, for the variable's tangent and for the origin's."""
        seen = self.group.between(self.state[origin], self.state[variables])
        own = self.group.along_frame_axes(seen)
        return own, -own @ self.group.adjoint(self.group.inverse(seen))

    def coordinates(self, variables: Ints, origin: int) -> list[Function]:
        """An answer's coordinates of the variables, each with only those that it has."""
        own, for_origin = self.slopes(variables, origin)
        return [
            ((int(v), own[n, i]), (origin, for_origin[n, i]))
            for n, v in enumerate(variables)
            for i in range(self.group.dof if v < self.variables.first_landmark else self.group.dim)
        ]


@dataclass
class Posterior(Optimum, ABC):
    """The minimum, and each variable's covariance at it."""

    cost: float
    redundancy: int
    last_step_m: float
    # The variables that ranges alone hold, and how far off a mirror image or an arc fits about as well.
    # Also the poses of a map that its surveys allow a second placing.
    ambiguous: dict[int, float] = field(default_factory=dict, kw_only=True)
    is_adrift: bool = field(default=False, kw_only=True)  # As in a `Minimum`.
    # By variable, the columns of `calibration.errors_of`. They are found only once an answer looks wide.
    errors: Floats | None = field(default=None, kw_only=True)
    explained: float = field(default=0.0, kw_only=True)  # The χ² that those account for.

    @property
    @abstractmethod
    def marginals(self) -> Floats:
        """Of each variable's tangent vector."""

    @abstractmethod
    def cross(self, origin: int) -> Floats:
        """The covariance of every variable's tangent vector with that of `origin`."""

    @property
    def fit(self) -> float:
        """Near 1 when the stated noise describes the data."""
        return 2 * self.cost / self.redundancy if self.redundancy > 0 else 1.0

    def optimum(self) -> Optimum:
        """Without the factorisation, which is most of the memory."""
        return Optimum(self.group, self.variables, self.centre, self.ties, self.state)

    def exact(self, variables: Ints, origin: int) -> Bools:
        """Where `covariances` gives the marginal itself, and not an upper bound on it."""
        return np.ones(len(variables), dtype=bool)

    def covariances(self, variables: Ints, origin: int) -> Floats:
        """As poses', in the frame of `origin`; a landmark's is the position block."""
        own, for_origin = self.slopes(variables, origin)
        marginals = self.marginals
        covariances = own @ marginals[variables] @ own.swapaxes(1, 2)
        if marginals[origin].any():
            cross = own @ self.cross(origin)[variables] @ for_origin.swapaxes(1, 2)
            covariances += cross + cross.swapaxes(1, 2)
            covariances += for_origin @ marginals[origin] @ for_origin.swapaxes(1, 2)
        covariances[variables == origin] = 0.0
        return covariances

    def miscalibration(self, variables: Ints, origin: int) -> Floats:
        """What honest error bars add to `covariances`."""
        own, for_origin = self.slopes(variables, origin)
        if self.errors is None:
            return np.zeros_like(own)
        moves = own @ self.errors[variables] + for_origin @ self.errors[origin]
        return moves @ moves.mT

    def sampled_poses(self) -> Ints:
        last = self.variables.first_landmark
        return np.arange(1, last, max(1, last // SAMPLED_POSES))


@dataclass
class Sharp:
    """The covariances that were solved for, as exactly as an answer needed. The others are upper bounds."""

    bounds_only: bool
    solved: dict[tuple[int, int], tuple[Floats, bool]]  # By variable and origin; with whether it is exact.
    slack: float = 1.0  # The most that a bound's sigma was over the exact one's, as a geometric mean.

    def add(self, variable: int, origin: int, bound: Floats, exact: Floats, is_exact: bool) -> None:
        self.solved[variable, origin] = exact, is_exact
        if (volume := np.linalg.det(exact)) > 0:
            self.slack = max(self.slack, float(np.linalg.det(bound) / volume) ** (0.5 / len(exact)))

    def covers(self, variables: Ints, origin: int) -> Bools:
        exact = [v for (v, frame), (_, is_exact) in self.solved.items() if frame == origin and is_exact]
        return np.isin(variables, exact) | (not self.bounds_only)

    def applied(self, bounds: Floats, variables: Ints, origin: int) -> Floats:
        for at in np.flatnonzero(np.isin(variables, [v for v, frame in self.solved if frame == origin])):
            exact, _ = self.solved[int(variables[at]), int(origin)]
            bounds[at, : len(exact), : len(exact)] = exact
        return bounds


@dataclass
class Solution(Posterior):
    """With the factorisation, and so the covariance of anything."""

    method: ClassVar[str] = "plain"
    pose_step: ClassVar[int] = 1  # `outermost` has about one pose in this many.

    triangle: Triangle
    _with_origin: dict[int, Floats] = field(default_factory=dict, init=False)

    @property
    def marginals(self) -> Floats:
        return self.triangle.marginals

    @property
    def is_exact(self) -> bool:
        """Whether the factorisation has every measurement."""
        return True

    def outermost(self) -> Optimum:
        """Over as many of the variables as are at hand."""
        return self

    def covariances(self, variables: Ints, origin: int) -> Floats:
        """Within a frame that is itself loose by kilometres, they are small differences of huge marginals.

        Rounding would decide those, so each is solved for by itself.
        """
        is_loose = self.marginals[origin].trace() > _LOOSE_M**2
        if not is_loose or len(variables) * len(self.triangle.values) > _MOST_WORK:
            return super().covariances(variables, origin)
        own, for_origin = self.slopes(variables, origin)
        covariances, triangle = np.zeros_like(own), self.triangle
        for n in np.flatnonzero(variables != origin).tolist():
            rows = zip(own[n], for_origin[n], strict=True)
            spreads = (self._spread([(variables[n], a), (origin, b)]) for a, b in rows)
            roots = np.array([triangle.whitened(packed(triangle.columns, each)) for each in spreads])
            covariances[n] = roots @ roots.T
        return covariances

    def joint(self, variables: Ints, origin: int) -> Floats:
        """The exact covariance of the variables together."""
        return self.covariance_of(self.coordinates(variables, origin))

    def covariance_of(self, functions: Sequence[Function]) -> Floats:
        """The exact covariance of linear functions of the tangent vectors."""
        return self.bound_of(functions)

    def bound_of(self, functions: Sequence[Function]) -> Floats:
        """At least `covariance_of`, and never slow."""
        covariance = np.empty((len(functions), len(functions)))
        for n, function in enumerate(functions):
            solved = self.triangle.solve(self._spread(function))
            covariance[n] = [sum(solved[v, : len(weights)] @ weights for v, weights in f) for f in functions]
        return (covariance + covariance.T) / 2

    def sharpen(self, wanted: Sequence[tuple[int, int]]) -> None:
        """Makes `covariances` exact for these pairs of a variable and an origin. Here it always is."""

    def landmarks(self) -> Estimates:
        """Each in the mine's frame, or else in that of the first pose that it is rigid with."""
        ids = self.variables.tag_ids
        return self._estimates(ids, self.variables.landmarks(ids), self.group.dim, self.group.dim)

    def poses(self, robot: int, step: int = 1) -> Estimates:
        ids = self.variables.pose_ids.get(robot, np.empty(0, dtype=np.int64))[::step]
        return self._estimates(ids, self.variables.poses(robot, ids), self.group.size, self.group.dof)

    def _spread(self, function: Function) -> Floats:
        spread = np.zeros((len(self.state), self.group.dof))
        for variable, weights in function:
            spread[variable, : len(weights)] += weights
        return spread

    def cross(self, origin: int) -> Floats:
        if origin not in self._with_origin:
            self._with_origin.clear()
            units = (self._spread([(origin, unit)]) for unit in np.eye(self.group.dof))
            self._with_origin[origin] = np.stack([self.triangle.solve(unit) for unit in units], axis=-1)
        return self._with_origin[origin]

    @cached_property
    def _first_origins(self) -> Ints:
        return self.ties.first_origins()

    def _estimates(self, ids: Ints, variables: Ints, size: int, dof: int) -> Estimates:
        origins = self._first_origins[variables]
        means, covariances = np.empty((len(ids), size)), np.empty((len(ids), dof, dof))
        names = {origin: self.variables.frame_at(origin) for origin in set(origins.tolist())}
        for origin in names:
            rows = origins == origin
            means[rows] = self.means(variables[rows], origin)[:, :size]
            covariances[rows] = self.covariances(variables[rows], origin)[:, :dof, :dof]
        return Estimates(ids, [names[origin] for origin in origins.tolist()], means, covariances)
