"""The part of the cost's Hessian that Gauss-Newton leaves out and that matters: forces turn with a tunnel.

A tunnel between two surveys is a loaded beam. Stretched by the misclosure it is stiffer sideways than Jᵀ Λ J
says, and squeezed it is softer, by a factor that can pass ten in a long one. Say a factor pushes with force f
on a variable at p in its anchor's frame. If the anchor turns by θ, and the variable moves by u more than the
anchor does, the cost changes at second order by −f · (θ × u) + ½ f · (θ × (θ × p)). In a table the lengths
bear the load: one of ℓ with a force f resists a sideways move of its ends by f / ℓ.

Tension only steers the search. Error bars come from Jᵀ Λ J.
"""

from collections.abc import Iterator

import numpy as np

from driftmap.gaussian.linearisation import Linearisation, Lineariser
from driftmap.gaussian.table import Row
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints


def tension(lineariser: Lineariser, point: Linearisation) -> Iterator[tuple[Ints, Ints, Floats]]:
    """Blocks between triples, each to be added along with its transpose."""
    yield from _of_factors(lineariser, point)
    problem, dim = lineariser.problem, lineariser.problem.group.dim
    rows = np.flatnonzero(lineariser.rows[:, 0] == Row.LENGTH.value)
    at = problem.first_row + rows
    along, (a, b) = point.jacobian[at, 0], lineariser.triples[at, :2].T.copy()
    across = np.diag(np.arange(3) < dim) - along[:, :, None] * along[:, None]
    across *= (point.force[at] / (point.d[at] + lineariser.nominal[rows]))[:, None, None]
    yield from ((a, a, across / 2), (b, b, across / 2), (a, b, -across))


def _of_factors(lineariser: Lineariser, point: Linearisation) -> Iterator[tuple[Ints, Ints, Floats]]:
    problem, group, values = lineariser.problem, lineariser.problem.group, point.values
    dim, first, step = group.dim, problem.first_row, group.dof // 3
    ends = np.flatnonzero(np.diff(problem.end_coordinate))
    if not len(ends):
        return
    pushes = point.jacobian[:first, 0, :dim] * (point.force * lineariser.used)[:first, None]
    pushes = np.add.reduceat(pushes, problem.end_coordinate[ends])
    anchors, nodes = problem.anchor[problem.end_claim[ends]], problem.end_node[ends]
    axes, posed = group.rotation(values[anchors]).mT.copy(), nodes < problem.pose_count
    axes[posed] = axes[posed] @ group.rotation(values[nodes[posed]])  # The end's axes, in the anchor's frame.
    crossed = -group.generators(times(axes, pushes))[:, :, dim:].mT
    levers = group.generators(group.to_local(values[anchors], values[nodes, :dim]))[:, :, dim:]
    turning, lanes = step * anchors + step - 1, slice(3 - (group.dof - dim), 3)
    blocks = np.zeros((3, len(ends), 3, 3))
    blocks[0, :, lanes, :dim], blocks[1, :, lanes, :dim] = crossed, -crossed @ axes
    blocks[2, :, lanes, lanes] = crossed @ levers / 2
    yield from zip([turning] * 3, (step * anchors, step * nodes, turning), blocks, strict=True)
