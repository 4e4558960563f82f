"""Solves with H = M + JᵀJ, where M is factorised and J holds the closures that were left out of it.

H⁻¹ = M⁻¹ − M⁻¹·Jᵀ·A⁻¹·J·M⁻¹, where A = I + J·M⁻¹·Jᵀ. The eigenvalues of A are at least 1, and not much more
where the map holds a closure's ends about as tightly as the closure does, so conjugate gradients need few
steps. The same fact bounds what is left: with residual r, no coordinate is off by more than |r| of its sigma
under M, and bᵀ·A⁻¹·b lies between bᵀy + yᵀr and that plus rᵀr.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from scipy import sparse

from driftmap.audit.solving.normal import UnsolvableError
from driftmap.audit.solving.solution import Function
from driftmap.audit.streamed.plan import Plan
from driftmap.audit.streamed.spread import Spread
from driftmap.model.arrays import Floats, Ints

_MAX_STEPS = 2000
_SOLVED_SIGMAS = 1e-6
_STEP_SHARE = 1e-2  # A Gauss-Newton step may be off by this share of what it does to the closures.
VARIANCE_SHARE = 2e-5  # A slack within which a covariance counts as exact.
_NEAREST = 16  # Closures' ends on each side of a pose.
_NUMBERS_AT_ONCE = 6_000_000  # In the right-hand sides that are solved together.


class Coupled:
    def __init__(self, spread: Spread, ends: Ints, slopes: sparse.csr_matrix, residual: Floats) -> None:
        self._spread, self._ends, self._slopes, self._residual = spread, ends, slopes, residual
        self._dof, self._at_once = spread.gradient.shape[1], max(1, _NUMBERS_AT_ONCE // max(len(residual), 1))

    @classmethod
    def of(cls, plan: Plan, spread: Spread, state: Floats) -> "Coupled":
        return cls(spread, plan.ends, *_linearised(plan, state))

    def beside(self, poses: Sequence[int]) -> "Coupled":
        """With only the closures nearest to those poses along their paths, so its covariances are bounds.

        Those are nearly all that tightens a pose, and a solve with them asks only a few desks.
        """
        dof, is_near = self._dof, np.zeros(len(self._ends), dtype=bool)
        for at in np.searchsorted(self._ends, poses).tolist():
            is_near[max(at - _NEAREST, 0) : at + _NEAREST + 1] = True
        ends = self._slopes.indices[::dof].reshape(-1, 2) // dof
        rows = np.flatnonzero(is_near[ends].any(axis=1))
        kept, renumbered = np.unique(ends[rows].ravel(), return_inverse=True)
        across = renumbered[:, None] * dof + np.arange(dof)
        slopes = _matrix(self._slopes.data.reshape(-1, 2, dof)[rows], across, len(kept))
        return Coupled(self._spread, self._ends[kept], slopes, self._residual[rows])

    def step(self) -> tuple[Floats, float]:
        """The Gauss-Newton step by variable, and the cost that it leads to."""
        spread, ends, everything = self._spread, self._ends, np.arange(len(self._spread.gradient))
        gradient = spread.gradient[:, :, None]
        gradient[ends] += self._forces(self._residual[:, None])
        forces = gradient.copy()
        if len(ends):
            strain = self._strain(spread.times(everything, gradient, ends))
            forces[ends] -= self._forces(self._solved(strain, _SOLVED_SIGMAS, _STEP_SHARE)[0])
        step = -spread.times(everything, forces, everything)
        return step[:, :, 0], spread.cost + float(
            self._residual @ self._residual + np.vdot(gradient, step)
        ) / 2

    def covariances(
        self, groups: Sequence[Sequence[Function]], slack: float = VARIANCE_SHARE
    ) -> Iterator[tuple[Floats, Floats]]:
        """Each group's covariance under M and, from above by at most `slack` of that, under H."""
        waiting: list[Sequence[Function]] = []
        for group in groups:
            if waiting and sum(map(len, waiting)) + len(group) > self._at_once:
                yield from self._covariances(waiting, slack)
                waiting = []
            waiting.append(group)
        if waiting:
            yield from self._covariances(waiting, slack)

    def _covariances(
        self, groups: Sequence[Sequence[Function]], slack: float
    ) -> Iterator[tuple[Floats, Floats]]:
        functions = [function for group in groups for function in group]
        bound, strain = self._responses(functions)
        edges = np.cumsum([0, *map(len, groups)])
        spans, roots = list(map(slice, edges, edges[1:])), []
        for span in spans:
            # In an orthonormal basis the tolerance holds in every direction, however thin the ellipse.
            variances, axes = np.linalg.eigh(bound[span, span])
            real = variances > 1e-14 * variances.max()
            sigmas = np.sqrt(np.where(real, variances, 1.0))
            strain[:, span] = strain[:, span] @ (axes * real / sigmas)
            roots.append(axes * real * sigmas)
        solved = np.empty_like(strain)
        for some in self._turns(len(functions)):
            solved[:, some], left = self._solved(strain[:, some], slack**0.5, 0.0)
            strain[:, some] += left
        for span, root in zip(spans, roots, strict=True):
            gain = solved[:, span].T @ strain[:, span]
            yield root @ root.T, root @ (np.eye(len(root)) - (gain + gain.T) / 2) @ root.T

    def _responses(self, functions: Sequence[Function]) -> tuple[Floats, Floats]:
        """F · M⁻¹ · Fᵀ and J · M⁻¹ · Fᵀ."""
        named = np.unique([variable for function in functions for variable, _ in function])
        forces = np.zeros((len(named), self._dof, len(functions)))
        for n, function in enumerate(functions):
            for variable, weights in function:
                forces[np.searchsorted(named, variable), : len(weights), n] += weights
        others = named[~_among(self._ends, named)]
        wanted = np.insert(self._ends, np.searchsorted(self._ends, others), others)
        bound, strain = np.empty((len(functions),) * 2), np.empty((len(self._residual), len(functions)))
        for some in self._turns(len(functions)):
            moves = self._spread.times(named, forces[:, :, some], wanted)
            bound[:, some] = np.einsum("vif,vig->fg", forces, moves[np.searchsorted(wanted, named)])
            strain[:, some] = self._strain(np.delete(moves, np.searchsorted(wanted, others), axis=0))
        return bound, strain

    def _turns(self, count: int) -> list[slice]:
        return [slice(first, first + self._at_once) for first in range(0, count, self._at_once)]

    def _forces(self, tensions: Floats) -> Floats:
        return (self._slopes.T @ tensions).reshape(len(self._ends), self._dof, tensions.shape[1])

    def _strain(self, moves: Floats) -> Floats:
        return self._slopes @ moves.reshape(-1, moves.shape[2])

    def _solved(self, b: Floats, tolerance: float, share: float) -> tuple[Floats, Floats]:
        """A⁻¹ · b, and the residual, whose columns are within `tolerance` plus `share` of the result."""
        solved, left, direction = np.zeros_like(b), b.copy(), b.copy()
        squares = _dots(left, left)
        for _ in range(_MAX_STEPS):
            if not (open_ := np.sqrt(squares) > tolerance + share * np.sqrt(_dots(solved, solved))).any():
                return solved, left
            direction *= open_
            image = self._strain(self._spread.times(self._ends, self._forces(direction), self._ends))
            image += direction
            length = open_ * squares / np.where(open_, _dots(direction, image), 1.0)
            solved += length * direction
            left -= length * image
            before, squares = np.where(open_, squares, 1.0), _dots(left, left)
            direction *= squares / before
            direction += left
        raise UnsolvableError("its closures are too stiff for conjugate gradients")


def _dots(a: Floats, b: Floats) -> Floats:
    return np.einsum("ij,ij->j", a, b)


def _among(ordered: Ints, values: Ints) -> np.ndarray:
    return np.searchsorted(ordered, values, side="right") > np.searchsorted(ordered, values)


def _linearised(plan: Plan, state: Floats) -> tuple[sparse.csr_matrix, Floats]:
    """The iterated closures' whitened Jacobian, over every coordinate of their ends, and residual."""
    group, count = plan.direct.group, sum(f.root.shape[0] * f.root.shape[1] for f in plan.iterated)
    dof, end_of = group.dof, np.zeros(len(state), dtype=np.int32)
    end_of[plan.ends] = np.arange(len(plan.ends))
    slopes, across = np.zeros((count, 2, dof)), np.empty((count, 2, dof), dtype=np.int32)
    residuals, filled = np.empty(count), 0
    for _, chunk in (item for factors in plan.iterated for item in factors.chunks()):
        residual, for_a, for_b = chunk.linearised(group, state)
        rows, filled = slice(filled, filled + residual.size), filled + residual.size
        residuals[rows], slopes[rows, 0] = residual.ravel(), for_a.reshape(residual.size, -1)
        slopes[rows, 1, : for_b.shape[2]] = for_b.reshape(residual.size, -1)
        ends = np.repeat(np.column_stack([end_of[chunk.a], end_of[chunk.b]]), residual.shape[1], axis=0)
        across[rows] = ends[:, :, None] * dof + np.arange(dof)
    return _matrix(slopes, across, len(plan.ends)), residuals


def _matrix(slopes: Floats, columns: np.ndarray, ends: int) -> sparse.csr_matrix:
    """From arrays by row, end and coordinate."""
    count, _, dof = slopes.shape
    entries = slopes.ravel(), columns.ravel(), np.arange(count + 1) * 2 * dof
    return sparse.csr_matrix(entries, shape=(count, ends * dof))
