"""The factor of everything but the iterated closures: the shared columns here, the kept ones at the desks."""

from collections.abc import Mapping
from functools import cached_property
from itertools import starmap

import numpy as np
from scipy import sparse

from driftmap.audit.solving import kernels
from driftmap.audit.solving.calibration import errors_of
from driftmap.audit.solving.normal import Factoriser, Normal, columns_of
from driftmap.audit.streamed.condense import Condensed
from driftmap.audit.streamed.desks import Desks, ask
from driftmap.audit.streamed.plan import Plan
from driftmap.audit.streamed.requests import Pulling, Pushing, Rooting
from driftmap.model.arrays import Bools, Floats, Ints

_SUMMED_ENTRIES = 8_000_000


class Spread:
    """It holds until the desks condense again. `free` is by shared variable."""

    def __init__(
        self, desks: Desks, plan: Plan, parts: Mapping[int, Condensed], state: Floats, free: Bools
    ) -> None:
        self._desks, self._plan = desks, plan
        columns = columns_of(free)
        here = Normal(plan.top, columns).at(plan.top, state[plan.shared])
        self.cost = here.cost + sum(part.cost for part in parts.values())
        self.gradient = np.zeros((len(state), columns.shape[1]))
        self.gradient[plan.shared] = here.gradient * free
        total, pieces, places, waiting = here.upper, [], {}, 0
        for robot, part in parts.items():
            outer = plan.outer[robot]
            self.gradient[outer] += part.gradient
            wanted = columns[plan.top_of(outer[plan.is_shared[outer]])]
            to = places[robot] = wanted[wanted >= 0].astype(np.int32)
            pieces.append((part.schur, *_entries(part.starts, part.rows, to)))
            if (waiting := waiting + len(part.schur)) > _SUMMED_ENTRIES:
                total, pieces, waiting = _summed(total, pieces), [], 0
        self.top = Factoriser(columns)(_summed(total, pieces))
        position = np.empty(len(self.top.pivots), dtype=np.int32)
        position[columns[free]] = self.top.columns[free]
        self._places = {robot: position[to] for robot, to in places.items()}
        self._patterns = {robot: (part.starts, part.rows) for robot, part in parts.items()}

    def times(self, pushed: Ints, forces: Floats, wanted: Ints) -> Floats:
        """M⁻¹ · forces. Variables are sorted; arrays go by variable, coordinate and right-hand side."""
        plan, top = self._plan, self.top
        vectors = np.zeros((len(top.pivots) + 1, forces.shape[2]))  # The last row is for what is held fixed.
        shared, owned = self._sorted_out(pushed)
        vectors[top.columns[plan.top_of(pushed[shared])]] = forces[shared]
        own_forces = np.delete(_as_rows(forces), shared).view(np.float64).reshape(-1, *forces.shape[1:])
        loaded = [(robot, rows, own_forces[span]) for robot, rows, span in owned if own_forces[span].any()]
        for (robot, _, _), reply in zip(loaded, ask(self._desks, starmap(Pushing, loaded)), strict=True):
            vectors[self._places[robot]] += reply
        for vector in vectors.T:
            vector[:] = np.append(top.coloured(top.whitened(vector[:-1])), 0.0)
        robots, (shared, owned) = {robot for robot, _, _ in loaded}, self._sorted_out(wanted)
        del own_forces, loaded
        pulls = (Pulling(r, r in robots, vectors[self._places[r]], rows) for r, rows, _ in owned)
        moves, is_own = np.empty((len(wanted), *forces.shape[1:])), np.ones(len(wanted), dtype=bool)
        moves[shared], is_own[shared] = vectors[top.columns[plan.top_of(wanted[shared])]], False
        _as_rows(moves)[is_own] = _as_rows(np.concatenate([moves[:0], *ask(self._desks, pulls)]))
        return moves

    def roots(self, variables: Ints) -> tuple[sparse.csr_matrix, sparse.csr_matrix]:
        """Under M, the sorted variables' coordinates are N · unit noises + S · the shared columns: N and S.

        Both are sparse, because a pose depends only on the stretch of its path about it.
        """
        top, size, dof = self.top, len(self.top.pivots), self.gradient.shape[1]
        shared, owned = self._sorted_out(variables)
        columns = top.columns[self._plan.top_of(variables[shared])].ravel()
        data, indices, counts = [np.ones((columns >= 0).sum())], [columns[columns >= 0]], [columns >= 0]
        replies, width = ask(self._desks, (Rooting(robot, rows) for robot, rows, _ in owned)), size
        for (robot, _, _), roots in zip(owned, replies, strict=True):
            data.append(roots.data)
            indices.append(np.r_[width + np.arange(roots.noises), self._places[robot]][roots.indices])
            counts.append(np.diff(roots.bounds))
            width += roots.noises
        entries = np.concatenate(data), np.concatenate(indices), np.r_[0, np.cumsum(np.concatenate(counts))]
        order = np.argsort(np.r_[shared, np.delete(np.arange(len(variables)), shared)])
        both = sparse.csr_matrix(entries, shape=(len(variables) * dof, width))
        both = both[(order[:, None] * dof + np.arange(dof)).ravel()]
        return both[:, size:], both[:, :size]

    def shared_roots(self, columns: Ints) -> sparse.csr_matrix:
        """Those shared columns as sums of unit noises."""
        top = self.top
        entries = kernels.inverse_columns(top.starts, top.rows, top.values, top.pivots**-0.5, columns, 0.0)
        return sparse.csr_matrix(entries, shape=(len(columns), len(top.pivots)))

    def errors(self, parts: Mapping[int, Condensed], fit: float) -> tuple[Floats, float]:
        """As in a posterior, by shared variable."""
        return errors_of(self.top, ((self._places[r], x.loads) for r, x in parts.items() if x.loads), fit)

    def inverse_for(self, robot: int) -> Floats:
        """M⁻¹ at the entries of the robot's Schur complement."""
        if robot not in self._patterns:
            return np.empty(0)
        low, high = _entries(*self._patterns[robot], self._places[robot])
        return kernels.entries_at(*self._inverse, low, high)

    def on_columns_of(self, robot: int, by_variable: Floats) -> Floats:
        """Rows by shared variable and coordinate, as rows by the robot's shared columns."""
        free = self.top.columns >= 0
        by_column = np.empty((len(self.top.pivots), by_variable.shape[2]))
        by_column[self.top.columns[free]] = by_variable[free]
        return by_column[self._places.get(robot, slice(0))]

    @cached_property
    def _inverse(self) -> tuple[Ints, kernels.Rows, Floats, Floats]:
        top, size = self.top, len(self.top.pivots)
        diagonal, inverse = top.selected_inverse
        lower = sparse.csc_matrix((inverse, top.rows, top.starts), shape=(size, size)).sorted_indices()
        return top.starts, lower.indices.astype(np.int32, copy=False), lower.data, diagonal

    def _sorted_out(self, variables: Ints) -> tuple[Ints, list[tuple[int, kernels.Rows, slice]]]:
        """Where the shared ones stand. For the rest: each robot, their rows at its desk, and their span."""
        is_shared, firsts = self._plan.is_shared[variables], self._plan.direct.variables.first_pose
        own = variables[~is_shared]
        bounds = [*np.searchsorted(own, list(firsts.values())).tolist(), len(own)]
        return np.flatnonzero(is_shared), [
            (robot, (own[start:stop] - first).astype(np.int32), slice(start, stop))
            for (robot, first), start, stop in zip(firsts.items(), bounds, bounds[1:], strict=False)
            if start < stop
        ]


def _as_rows(array: Floats) -> np.ndarray:
    """One item a variable, which NumPy picks out several times as fast as it does the rows of an array."""
    width = array.shape[1] * array.shape[2]
    return np.ascontiguousarray(array).reshape(-1, width).view(f"V{8 * width}")[:, 0]


def _entries(starts: Ints, rows: kernels.Rows, to: kernels.Rows) -> tuple[kernels.Rows, kernels.Rows]:
    """The lower and the higher column of each entry of a Schur complement, renumbered."""
    down, across = np.r_[np.repeat(to, np.diff(starts)), to], np.r_[to[rows], to]
    return np.minimum(down, across), np.maximum(down, across)


def _summed(
    total: sparse.csc_matrix, pieces: list[tuple[Floats, kernels.Rows, kernels.Rows]]
) -> sparse.csc_matrix:
    """Unlike `+`, this keeps entries that are zero, on which the selected inverse depends."""
    old = total.tocoo()
    data, row, col = (
        np.concatenate(column) for column in zip((old.data, old.row, old.col), *pieces, strict=True)
    )
    return sparse.csc_matrix((data, (row, col)), shape=total.shape)
