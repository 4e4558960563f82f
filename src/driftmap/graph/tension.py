"""The part of the cost's Hessian that Gauss-Newton leaves out and that matters: forces turning with a tunnel.

A tunnel between two surveys is a loaded beam. Stretched by the misclosure it is stiffer sideways than JᵀJ says,
and squeezed it is softer, by a factor that can pass ten in a long one. If a factor pushes with force f on a
variable at p in its anchor's frame, the anchor turns by θ, and the variable moves by u relative to the anchor's
position, then the cost changes at second order by −f · (θ × u) + ½ f · (θ × (θ × p)).

This only speeds up the search. Error bars come from JᵀJ alone.
"""

import numpy as np

from driftmap.graph.kernel import inlined, kernel
from driftmap.graph.linear import Chart, Layout, degree_of, local_gradient, node_at, width_of, workspace
from driftmap.graph.pattern import Pattern, entry_at
from driftmap.model.arrays import Floats


@kernel
def add_tension(layout: Layout, chart: Chart, weights: Floats, pattern: Pattern, entries: Floats) -> None:
    """Adds those terms to the Hessian's entries. It works along the frame's axes."""
    dim, turns = layout.dim, layout.dof - layout.dim
    scratch, _, _ = workspace(layout)
    local, turn = np.empty(scratch.shape[1]), np.empty((turns, dim, dim))
    force, crossed, total = np.empty(dim), np.empty((turns, dim)), np.empty((turns, layout.dof))
    for f in range(len(weights)):
        anchor = layout.anchor[f]
        own = pattern.column[anchor]
        if weights[f] <= 0 or own < 0:
            continue
        local_gradient(layout, chart, f, scratch, local)
        _turns_along_frame(chart, anchor, turn)
        # A bare pull has no entries between its variables, so take them to turn with the anchor: u = θ × p.
        linked = layout.row_start[f + 1] > layout.row_start[f]
        total[:], at = 0.0, layout.dof
        for term in range(1, degree_of(layout, f)):
            node = node_at(layout, f, term)
            for i in range(dim):
                force[i] = 0.0
                for j in range(dim):
                    force[i] += weights[f] * _axis(layout, chart, node, i, j) * local[at + j]
            at += width_of(layout, node)
            for k in range(turns):
                for j in range(dim):
                    crossed[k, j] = 0.0
                    for i in range(dim):
                        crossed[k, j] += force[i] * turn[k, i, j]
                for i in range(dim):
                    for j in range(dim):
                        lever = chart.values[node, j] - chart.values[anchor, j]
                        total[k, j] += crossed[k, i] * chart.rotation[anchor, i, j]
                        for m in range(turns):
                            total[k, dim + m] += crossed[k, i] * turn[m, i, j] * lever
                for j in range(dim if linked and pattern.column[node] >= 0 else 0):
                    entry = entry_at(pattern, own + dim + k, pattern.column[node] + j)
                    for i in range(dim):
                        entries[entry] -= crossed[k, i] * _axis(layout, chart, node, i, j)
        for k in range(turns):
            for j in range(dim if linked else 0):
                entries[entry_at(pattern, own + dim + k, own + j)] += total[k, j]
            for m in range(k + 1):
                both = (total[k, dim + m] + total[m, dim + k]) / 2
                entries[entry_at(pattern, own + dim + k, own + dim + m)] += both if linked else -both


@inlined
def _axis(layout: Layout, chart: Chart, node: int, i: int, j: int) -> float:
    """The i-th frame coordinate of the node's j-th axis of translation."""
    return chart.rotation[node, i, j] if node < layout.pose_count else 1.0 * (i == j)


@inlined
def _turns_along_frame(chart: Chart, anchor: int, out: Floats) -> None:
    """out[k] = R · turn[k] · Rᵀ."""
    out[:] = 0.0
    for k, i, j in np.ndindex(out.shape):
        for a, b in np.ndindex(out.shape[1:]):
            out[k, i, j] += chart.rotation[anchor, i, a] * chart.turn[k, a, b] * chart.rotation[anchor, j, b]
