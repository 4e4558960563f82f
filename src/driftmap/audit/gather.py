"""Gathers the robots' condensed equations into one linear system."""

import numpy as np
from scipy import sparse

from driftmap.audit.condense import Condensed
from driftmap.audit.normal import Factoriser, Normal, Triangle, columns_of, packed
from driftmap.audit.plan import Plan
from driftmap.model.arrays import Bools, Floats, Ints


def assembled(
    plan: Plan, parts: dict[int, Condensed], state: Floats, free: Bools
) -> tuple[Triangle, Floats, float]:
    """The factor of everything but the iterated closures, with its gradient and cost. It empties `parts`."""
    shared_columns = columns_of(free & plan.shared[:, None])
    here = Normal(plan.direct, shared_columns).at(plan.direct, state)
    pieces = [here.upper.tocoo()]
    for robot, part in parts.items():
        to = _renumbering(part, shared_columns[plan.outer[robot]])[len(part.pivots) :]
        down, across = to[part.schur.row], to[part.schur.col]
        place = np.minimum(down, across), np.maximum(down, across)
        pieces.append(sparse.coo_matrix((part.schur.data, place), shape=here.upper.shape))
    top = Factoriser(shared_columns)(_summed(pieces))
    kept_count, entries = sum(len(p.pivots) for p in parts.values()), sum(len(p.rows) for p in parts.values())
    columns = np.where(top.columns >= 0, top.columns + kept_count, columns_of(free & ~plan.shared[:, None]))
    rows, values = np.empty(entries + len(top.rows), dtype=np.int32), np.empty(entries + len(top.rows))
    starts, pivots, gradient, cost, filled = [], [], packed(columns, here.gradient), here.cost, 0
    for robot in sorted(parts):
        part = parts.pop(robot)
        to, span = _renumbering(part, columns[plan.outer[robot]]), slice(filled, filled + len(part.rows))
        rows[span], values[span] = to[part.rows], part.factor
        starts.append(part.starts[:-1] + filled)
        pivots.append(part.pivots)
        gradient[to] += part.gradient
        cost, filled = cost + part.cost, span.stop
    rows[filled:], values[filled:] = top.rows + kept_count, top.values
    starts, pivots = [*starts, top.starts + filled], [*pivots, top.pivots]
    return Triangle(np.concatenate(starts), rows, values, np.concatenate(pivots), columns), gradient, cost


def _renumbering(part: Condensed, columns: Ints) -> Ints:
    """For each of the part's columns, its number in `columns`, which describes the same variables."""
    to = np.empty(len(part.gradient), dtype=np.int64)
    to[part.columns[part.columns >= 0]] = columns[part.columns >= 0]
    return to


def _summed(pieces: list[sparse.coo_matrix]) -> sparse.csc_matrix:
    """Unlike `+`, this keeps entries that are zero, on which the selected inverse depends."""
    data, row, col = (np.concatenate([getattr(p, name) for p in pieces]) for name in ("data", "row", "col"))
    return sparse.csc_matrix((data, (row, col)), shape=pieces[0].shape)


def closure_rows(plan: Plan, state: Floats, triangle: Triangle) -> tuple[sparse.csr_matrix, Floats]:
    """The whitened Jacobian and residual of the iterated closures."""
    size = len(triangle.pivots)
    jacobians = [sparse.csr_matrix((0, size))]
    residuals: list[np.ndarray] = [np.empty(0)]
    for _, chunk in (item for factors in plan.iterated for item in factors.chunks()):
        residual, for_a, for_b = chunk.linearised(plan.direct.group, state)
        slopes = np.concatenate([for_a, for_b], axis=2)
        across = np.column_stack([triangle.columns[chunk.a], triangle.columns[chunk.b, : for_b.shape[2]]])
        down, across = np.broadcast_arrays(
            np.arange(residual.size).reshape(len(chunk), -1, 1), across[:, None]
        )
        entries = slopes[across >= 0], (down[across >= 0], across[across >= 0])
        jacobians.append(sparse.csr_matrix(entries, shape=(residual.size, size)))
        residuals.append(residual.ravel())
    return sparse.vstack(jacobians, format="csr"), np.concatenate(residuals)
