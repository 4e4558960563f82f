"""The part of the cost's Hessian that Gauss-Newton leaves out and that matters: forces turn with a tunnel.

A tunnel between two surveys is a loaded beam. Stretched by the misclosure it is stiffer sideways than JᵀJ
says, and squeezed it is softer, by a factor that can pass ten in a long one. Say a factor pushes with force f
on a variable at p in its anchor's frame. If the anchor turns by θ, and the variable moves by u more than the
anchor does, the cost changes at second order by −f · (θ × u) + ½ f · (θ × (θ × p)).

Tension bears on the means alone. Error bars come from JᵀJ.
"""

from driftmap.graph.kernel import bare, clear, helper, inlined
from driftmap.graph.linear import Chart, Layout, degree_of, local_gradient, node_at, rows_of, width_of
from driftmap.graph.pattern import Pattern, entry_at
from driftmap.model.arrays import Floats


@helper
def local_tension(layout: Layout, chart: Chart, f: int) -> None:
    """Puts in scratch[2 + k] the tension between the anchor's k-th rotation and each local column."""
    local_gradient(layout, chart, f, rows_of(layout, f))
    if layout.dim == 2:  # With constant sizes the loops unroll.
        _turn_forces(layout, chart, f, 2, 1)
    else:
        _turn_forces(layout, chart, f, 3, 3)


@inlined
def _turn_forces(layout: Layout, chart: Chart, f: int, dim: int, turns: int) -> None:
    anchor, gradient, out, at = layout.anchor[f], layout.jacobian[-1], layout.scratch[2:], layout.dof
    force, point, crossed = layout.scratch[0], layout.scratch[0, dim:], layout.scratch[1]
    for k in range(turns):
        clear(out[k])
    for term in range(1, degree_of(layout, f)):
        node = node_at(layout, f, term)
        for i in range(dim):
            force[i] = point[i] = 0.0
            for j in range(dim):
                force[i] += _axis(layout, chart, anchor, node, i, j) * gradient[at + j]
                point[i] += chart.rotation[anchor, j, i] * (chart.values[node, j] - chart.values[anchor, j])
        for k in range(turns):
            for i in range(dim):
                crossed[i] = 0.0
                for j in range(dim):
                    crossed[i] += force[j] * chart.turn[k, j, i]
                out[k, i] += crossed[i]
                for j in range(dim):
                    out[k, at + j] -= crossed[i] * _axis(layout, chart, anchor, node, i, j)
                    for m in range(turns):
                        half = crossed[i] * chart.turn[m, i, j] * point[j] / 2
                        out[k, dim + m] += half
                        out[m, dim + k] += half
        at += width_of(layout, node)


@inlined
def _axis(layout: Layout, chart: Chart, anchor: int, node: int, i: int, j: int) -> float:
    """The i-th coordinate, in the anchor's frame, of the node's j-th axis of translation."""
    if node >= layout.pose_count:
        return chart.rotation[anchor, j, i]
    total = 0.0
    for k in range(layout.dim):
        total += chart.rotation[anchor, k, i] * chart.rotation[node, k, j]
    return total


@bare
def add_tension(layout: Layout, chart: Chart, weights: Floats, pattern: Pattern, entries: Floats) -> None:
    """Adds every factor's tension to the Hessian's entries."""
    for f in range(len(weights)):
        turning = pattern.column[layout.anchor[f]] + layout.dim
        if weights[f] <= 0 or turning < layout.dim:
            continue
        local_tension(layout, chart, f)
        # A bare pull has no entries between its variables, so take them to turn with the anchor: u = θ × p.
        linked = rows_of(layout, f) > 0
        for k in range(layout.dof - layout.dim):
            tension, at = layout.scratch[2 + k], 0
            for m in range(k + 1):
                both = weights[f] * tension[layout.dim + m]
                entries[entry_at(pattern, turning + k, turning + m)] += both if linked else -both
            for i in range(degree_of(layout, f) if linked else 0):
                node = node_at(layout, f, i)
                column = pattern.column[node]
                if column >= 0:
                    # A node's columns share a panel, so one search finds all its entries.
                    entry = entry_at(pattern, turning + k, column)
                    stride = 1 if column > turning else pattern.entry[column + 1] - pattern.entry[column]
                    for j in range(layout.dim):
                        entries[entry + j * stride] += weights[f] * tension[at + j]
                at += width_of(layout, node)
