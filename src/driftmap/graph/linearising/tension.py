"""The part of the cost's Hessian that Gauss-Newton leaves out and that matters: forces turn with a tunnel.

A tunnel between two surveys is a loaded beam. Stretched by the misclosure it is stiffer sideways than JᵀJ
says, and squeezed it is softer, by a factor that can pass ten in a long one. Say a factor pushes with force f
on a variable at p in its anchor's frame. If the anchor turns by θ, and the variable moves by u more than the
anchor does, the cost changes at second order by −f · (θ × u) + ½ f · (θ × (θ × p)).

Tension bears on the means alone. Error bars come from JᵀJ.
"""

from driftmap.graph.linearising.linear import (
    PLANE,
    SPACE,
    Axes,
    Chart,
    Layout,
    degree_of,
    local_gradient,
    node_at,
    rows_of,
    sizes_of,
    width_of,
)
from driftmap.graph.tools.kernel import helper, inlined
from driftmap.graph.tools.lanes import Pointer, at, wipe


@helper
def local_tension(layout: Layout, chart: Chart, f: int) -> None:
    """Puts in scratch[2 + k] the tension between the anchor's k-th rotation and each local column.

    It also does what `local_gradient` does.
    """
    local_gradient(layout, chart, f, rows_of(layout, f))
    if layout.dim == 2:
        _turn_forces(layout, chart, f, PLANE)
    else:
        _turn_forces(layout, chart, f, SPACE)


@inlined
def _turn_forces(layout: Layout, chart: Chart, f: int, axes: Axes) -> None:
    (dim, dof, size), anchor, stride = sizes_of(axes), layout.anchor[f], layout.scratch.shape[1]
    gradient, out = at(layout.jacobian, (len(layout.jacobian) - 1) * stride), at(layout.scratch, 2 * stride)
    force, point, crossed = at(layout.scratch, 0), at(layout.scratch, dim), at(layout.scratch, stride)
    rotation = at(chart.rotation, anchor * dim * dim)
    origin = at(chart.values, anchor * size)
    turn = at(chart.turn, 0)
    for k in range(dof - dim):
        wipe(at(out, k * stride), layout.column_start[f + 1] - layout.column_start[f] + 2 * dof)
    column = dof
    for term in range(layout.term_start[f], layout.term_start[f + 1]):
        node = layout.term_node[term]
        own = at(chart.rotation, node * dim * dim)  # Read only if it is a pose.
        for i in range(dim):
            force[i] = point[i] = 0.0
            for j in range(dim):
                force[i] += _axis(rotation, own, node < layout.pose_count, axes, i, j) * gradient[column + j]
                point[i] += rotation[j * dim + i] * (at(chart.values, node * size)[j] - origin[j])
        for k in range(dof - dim):
            for i in range(dim):
                crossed[i] = 0.0
                for j in range(dim):
                    crossed[i] += force[j] * turn[(k * dim + j) * dim + i]
                out[k * stride + i] += crossed[i]
                for j in range(dim):
                    axis = _axis(rotation, own, node < layout.pose_count, axes, i, j)
                    out[k * stride + column + j] -= crossed[i] * axis
                    for m in range(dof - dim):
                        half = crossed[i] * turn[(m * dim + i) * dim + j] * point[j] / 2
                        out[k * stride + dim + m] += half
                        out[m * stride + dim + k] += half
        column += width_of(layout, node)


@inlined
def _axis(anchor: Pointer, own: Pointer, is_pose: bool, axes: Axes, i: int, j: int) -> float:
    """The i-th coordinate, in the anchor's frame, of a node's j-th axis. It takes their rotations."""
    dim, total = len(axes), 0.0
    if not is_pose:
        return anchor[j * dim + i]
    for k in range(dim):
        total += anchor[k * dim + i] * own[k * dim + j]
    return total


@helper
def add_tension(
    layout: Layout,
    chart: Chart,
    f: int,
    weight: float,
    places: Pointer,
    front: Pointer,
    size: int,
    stride: int,
) -> None:
    """Adds the factor's tension to the front's columns, in which its i-th variable starts at places[i].

    A variable that is held still is placed beyond the front's size.
    """
    turning = places[0] + layout.dim
    if turning >= size:
        return
    local_tension(layout, chart, f)
    # A bare pull has no entries between its variables, so take them to turn with the anchor: u = θ × p.
    linked = rows_of(layout, f) > 0
    for k in range(layout.dof - layout.dim):
        tension, column = at(layout.scratch, (2 + k) * layout.scratch.shape[1]), 0
        for m in range(k + 1):
            front[(turning + m) * stride + turning + k] += (weight if linked else -weight) * tension[
                layout.dim + m
            ]
        for i in range(degree_of(layout, f) if linked else 0):
            for j in range(layout.dim if places[i] < size else 0):
                low, high = min(turning + k, places[i] + j), max(turning + k, places[i] + j)
                front[low * stride + high] += weight * tension[column + j]
            column += width_of(layout, node_at(layout, f, i))
