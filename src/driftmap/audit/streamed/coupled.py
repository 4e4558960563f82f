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
_ENDS_AT_ONCE = 4096  # On one side of the poses whose closures are fetched together.
_NUMBERS_AT_ONCE = 6_000_000  # In the right-hand sides that are solved together.


class Coupled:
    def __init__(self, plan: Plan, spread: Spread, state: Floats) -> None:
        self._spread, self._ends, (self._slopes, self._residual) = spread, plan.ends, _linearised(plan, state)
        self._dof = spread.gradient.shape[1]
        self._at_once = max(1, _NUMBERS_AT_ONCE // max(len(self._residual), 1))

    def beside(
        self, poses: Sequence[int], groups: Sequence[Sequence[Function]], nearest: int
    ) -> Iterator[tuple[Floats, Floats]]:
        """Each group's covariance under M, and under M with the closures beside its pose, which bounds H's.

        Those are at the `nearest` ends on each side along its path, and are nearly all that tightens it.
        Nothing is iterated, and the desks are asked once for many poses.
        """
        dof, size = self._dof, max(_ENDS_AT_ONCE // nearest, 1)
        ends = self._slopes.indices[::dof] // dof  # Two for each row.
        by_end = sparse.csr_matrix(
            (np.ones(len(ends), dtype=bool), ends, np.arange(0, len(ends) + 1, 2)),
            shape=(len(self._residual), len(self._ends)),
        ).tocsc()
        places = np.searchsorted(self._ends, poses)[:, None] + [-nearest, nearest + 1]
        spans = by_end.indptr[places.clip(0, len(self._ends))].tolist()
        for first in range(0, len(poses), size):
            rows = [np.unique(by_end.indices[start:stop]) for start, stop in spans[first : first + size]]
            yield from self._given(groups[first : first + size], rows)

    def _given(
        self, groups: Sequence[Sequence[Function]], rows: Sequence[Ints]
    ) -> Iterator[tuple[Floats, Floats]]:
        """Each group's covariance under M, and under M with its `rows` of J."""
        dof, functions = self._dof, [function for group in groups for function in group]
        slopes = self._slopes[np.concatenate(rows)]
        ends = self._ends[slopes.indices // dof]
        variables = np.union1d(ends, [variable for function in functions for variable, _ in function])
        across = np.searchsorted(variables, ends) * dof + slopes.indices % dof
        slopes = sparse.csr_matrix(
            (slopes.data, across, slopes.indptr), (slopes.shape[0], len(variables) * dof)
        )
        noises, shared = self._spread.roots(variables)
        (noises, _), (shared, columns) = _narrowed(noises), _narrowed(shared)
        roots, edges = self._spread.shared_roots(columns), np.cumsum([0, *map(len, rows)])
        for group, start, stop in zip(groups, edges, edges[1:], strict=False):
            asked = sparse.vstack([_as_matrix(group, variables, dof), slopes[start:stop]], format="csr")
            asked, used = _narrowed(asked)
            own, (loads, used) = asked @ _narrowed(noises[used])[0], _narrowed(asked @ shared[used])
            common = loads.toarray() @ _narrowed(roots[used])[0].toarray()
            joint, n = (own @ own.T).toarray() + common @ common.T, len(group)
            gain = joint[:n, n:] @ np.linalg.solve(joint[n:, n:] + np.eye(stop - start), joint[n:, :n])
            yield joint[:n, :n].copy(), joint[:n, :n] - (gain + gain.T) / 2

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
        forces = _as_matrix(functions, named, self._dof).T.toarray("C").reshape(len(named), self._dof, -1)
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


def _narrowed(matrix: sparse.csr_matrix) -> tuple[sparse.csr_matrix, Ints]:
    """Without its empty columns, and which the others were."""
    is_used = np.zeros(matrix.shape[1], dtype=bool)
    is_used[matrix.indices] = True
    used, number = np.flatnonzero(is_used), np.empty(matrix.shape[1], dtype=np.int32)
    number[used] = np.arange(len(used))
    entries = matrix.data, number[matrix.indices], matrix.indptr
    return sparse.csr_matrix(entries, shape=(matrix.shape[0], len(used))), used.astype(np.int64)


def _as_matrix(functions: Sequence[Function], variables: Ints, dof: int) -> sparse.csr_matrix:
    """Over the coordinates of those sorted variables."""
    terms = [(n, variable, weights) for n, function in enumerate(functions) for variable, weights in function]
    down = np.concatenate([np.full(len(weights), n) for n, _, weights in terms])
    across = np.concatenate([np.searchsorted(variables, v) * dof + np.arange(len(w)) for _, v, w in terms])
    entries = np.concatenate([weights for _, _, weights in terms]), (down, across)
    return sparse.csr_matrix(entries, shape=(len(functions), len(variables) * dof))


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
    entries = slopes.ravel(), across.ravel(), np.arange(count + 1) * 2 * dof
    return sparse.csr_matrix(entries, shape=(count, len(plan.ends) * dof)), residuals
