"""The part of the cost's Hessian that Gauss-Newton leaves out and that matters: forces turn with a tunnel.

A tunnel between two surveys is a loaded beam. Stretched by the misclosure it is stiffer sideways than Jᵀ Λ J
says, and squeezed it is softer, by a factor that can pass ten in a long one. Say a factor pushes with force f
on a variable at p in its anchor's frame. If the anchor turns by θ, and the variable moves by u more than the
anchor does, the cost changes at second order by −f · (θ × u) + ½ f · (θ × (θ × p)). In a table the lengths
bear the load: one of ℓ with a force f resists a sideways move of its ends by f / ℓ.

The forces are those that the last step aimed at. Those where it landed are mostly from the stretch that any
straight step gives a turning tunnel, which the next step undoes.

Tension only steers the search. Error bars come from Jᵀ Λ J.
"""

import numpy as np

from driftmap.gaussian.blocks import (
    ZERO,
    Block,
    applied,
    crossing,
    entry_at,
    load,
    negated,
    plus,
    plus_outer,
    plus_product,
    store,
    transposed,
)
from driftmap.gaussian.cholesky import Pattern, Sparse
from driftmap.gaussian.kernel import inlined, kernel
from driftmap.gaussian.linearisation import Linearisation, Lineariser, in_frame_of
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Floats, Ints

_LENGTH = int(Row.LENGTH)
_HALF: Block = (0.5, 0.0, 0.0, 0.0, 0.5, 0.0, 0.0, 0.0, 0.5)


def with_arcs(lineariser: Lineariser, point: Linearisation, loads: Floats) -> Sparse:
    """Λ, and what a loaded range adds to its bearings': f / r sideways. With ranges alone, that is all."""
    problem, upper = lineariser.problem, lineariser.information
    if not len(ends := problem.polar_ends):
        return upper
    rows, entries = problem.end_coordinate[ends], upper.entries.copy()
    range_m, *angles = (problem.end_value[ends, i] + point.d[rows + i] for i in range(problem.group.dim))
    entries[upper.starts[rows + 1]] += loads[rows] * range_m * (np.cos(angles[1]) ** 2 if angles[1:] else 1)
    if angles[1:]:
        entries[upper.starts[rows + 2]] += loads[rows] * range_m
    return upper._replace(entries=entries)


def add_tension(
    lineariser: Lineariser, point: Linearisation, loads: Floats, pattern: Pattern, matrix: Floats
) -> None:
    """To H's lower triangle, where the pattern has room."""
    first, triples, force = lineariser.problem.first_row, lineariser.triples, loads * lineariser.used
    places = point.values, point.rotations
    _of_factors(pattern, matrix, lineariser.problem.end_coordinate, triples, point.jacobian, force, *places)
    rows = lineariser.rows, triples[first:], point.jacobian[first:], force[first:]
    _of_lengths(pattern, matrix, *rows, lineariser.row_values(point))


@kernel
def _of_lengths(
    pattern: Pattern,
    matrix: Floats,
    rows: Ints,
    triples: Ints,
    jacobian: Floats,
    force: Floats,
    length: Floats,
) -> None:
    for row in range(len(rows)):
        if rows[row, 0] == _LENGTH:
            along, f = (
                (jacobian[row, 0, 0], jacobian[row, 0, 1], jacobian[row, 0, 2]),
                force[row] / length[row],
            )
            every_way = f, 0.0, 0.0, 0.0, f, 0.0, 0.0, 0.0, f * (triples.shape[1] - 3)
            across = plus_outer(every_way, along, (-f * along[0], -f * along[1], -f * along[2]))
            a, b = pattern.column[triples[row, 0]], pattern.column[triples[row, 1]]
            _add(pattern, matrix, a, a, across)
            _add(pattern, matrix, b, b, across)
            _add(pattern, matrix, a, b, negated(across))


@kernel
def _of_factors(
    pattern: Pattern,
    matrix: Floats,
    end_rows: Ints,
    triples: Ints,
    jacobian: Floats,
    force: Floats,
    values: Floats,
    rotations: Floats,
) -> None:
    """In the plane, a pose's one triple holds a position with no z, and a turn about z."""
    dim, column = triples.shape[1] - 1, pattern.column
    for end in range(len(end_rows) - 1):
        top = end_rows[end]
        if top == end_rows[end + 1]:
            continue
        node, anchor, x, y, z = triples[top, 0] // (dim - 1), triples[top, 1] // (dim - 1), 0.0, 0.0, 0.0
        for row in range(top, end_rows[end + 1]):
            x, y = x + jacobian[row, 0, 0] * force[row], y + jacobian[row, 0, 1] * force[row]
            z += jacobian[row, 0, 2] * force[row] * (dim - 2)
        axes = transposed(load(rotations, anchor))  # The end's, in the anchor's frame.
        axes = plus_product(ZERO, axes, load(rotations, node)) if node < len(rotations) else axes
        pushed = crossing(applied(axes, (x, y, z)))
        pushed = pushed if dim == 3 else (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, pushed[6], pushed[7], 0.0)
        twist = plus_product(ZERO, pushed, crossing(in_frame_of(values, rotations, anchor, node, dim)))
        turning, moving = column[triples[top, 2 * dim - 3]], column[triples[top, 1]]
        _add(pattern, matrix, turning, turning, plus_product(ZERO, plus(twist, transposed(twist)), _HALF))
        for other, block in (
            (moving, negated(pushed)),
            (column[triples[top, 0]], plus_product(ZERO, pushed, axes)),
        ):
            _add(
                pattern, matrix, turning, other, plus(block, transposed(block)) if other == turning else block
            )


@inlined
def _add(pattern: Pattern, matrix: Floats, i: int, j: int, block: Block) -> None:
    if min(i, j) >= 0:
        p = pattern.starts[i] if i == j else entry_at(pattern.starts, pattern.rows, max(i, j), min(i, j))
        if p >= 0:
            store(matrix, p, plus(load(matrix, p), block if i >= j else transposed(block)))
