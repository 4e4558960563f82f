"""Factors linearised at given values: residuals, Jacobians, gradient and normal equations.

Terms that are poses, and polar ones, are worked out on arrays by the `Group`. The many plain landmark terms,
d = Rᵀ(l − t) − value, are worked out inside the kernels. A factor's local columns are its anchor's, then each
term's.
"""

from functools import cache
from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.kernel import add_scaled, bare, dot, helper, inlined
from driftmap.model.arrays import Bools, Floats, Ints


class Layout(NamedTuple):
    """A `Problem`'s arrays, in a form that kernels accept."""

    dim: int
    dof: int
    pose_count: int
    anchor: Ints
    term_start: Ints
    term_node: Ints
    term_value: Floats
    bent: Ints  # By factor: its first term's row in the chart's `bent_*` arrays, or -1 for a plain landmark.
    polar: Bools
    row_start: Ints
    column_start: Ints
    root_start: Ints
    root: Floats
    target: Floats
    pull: Floats
    # Room to work on one factor.
    scratch: Floats  # d, the derivative by d, and a lever for each rotation coordinate.
    jacobian: Floats  # Its last row is for the gradient.
    residual: Floats


class Chart(NamedTuple):
    values: Floats
    rotation: Floats  # By pose node.
    turn: Floats  # turn[k] · p is the derivative of a point p by the k-th rotation coordinate.
    bent_d: Floats  # (n, dof), padded with zeros, like the next two.
    bent_for_anchor: Floats
    bent_for_term: Floats

    @staticmethod
    def at(
        group: Group, layout: Layout, pose_terms: Ints, polar_terms: Ints, term_factor: Ints, values: Floats
    ) -> "Chart":
        dim, dof, split = group.dim, group.dof, len(pose_terms)
        count = split + len(polar_terms)
        d, for_anchor, for_term = (
            np.zeros((count, dof)),
            np.zeros((count, dof, dof)),
            np.zeros((count, dof, dof)),
        )
        rotation = group.rotation(values[: layout.pose_count])
        if split:
            anchors, nodes = layout.anchor[term_factor[pose_terms]], layout.term_node[pose_terms]
            d[:split], for_anchor[:split], for_term[:split] = group.pose_residual(
                values[anchors], values[nodes], layout.term_value[pose_terms]
            )
        if count > split:
            anchors, nodes = layout.anchor[term_factor[polar_terms]], layout.term_node[polar_terms]
            d[split:, :dim], for_anchor[split:, :dim], for_point = group.polar_residual(
                values[anchors], values[nodes, :dim], layout.term_value[polar_terms, :dim]
            )
            is_pose = nodes < layout.pose_count
            for_point[is_pose] = for_point[is_pose] @ rotation[nodes[is_pose]]
            for_term[split:, :dim, :dim] = for_point
        return Chart(np.ascontiguousarray(values), rotation, turns(group), d, for_anchor, for_term)


@cache
def turns(group: Group) -> Floats:
    return np.ascontiguousarray(group.generators(np.eye(group.dim))[:, :, group.dim :].transpose(2, 1, 0))


@inlined
def width_of(layout: Layout, node: int) -> int:
    return layout.dof if node < layout.pose_count else layout.dim


@inlined
def _coordinates(layout: Layout, chart: Chart, f: int) -> tuple[int, int]:
    """Fills d, and lever[k] with its plain landmarks' derivative by the anchor's k-th rotation coordinate.

    Returns the first plain landmark's term and its column in d.
    """
    d, lever = layout.scratch[0], layout.scratch[2:]
    dim, anchor, first, bent_width = layout.dim, layout.anchor[f], layout.term_start[f], 0
    if layout.bent[f] >= 0:
        first, bent_width = first + 1, dim if layout.polar[f] else layout.dof
        for i in range(bent_width):
            d[i] = chart.bent_d[layout.bent[f], i]
    at = bent_width
    for term in range(first, layout.term_start[f + 1]):
        node = layout.term_node[term]
        for i in range(dim):
            local = 0.0
            for j in range(dim):
                local += chart.rotation[anchor, j, i] * (chart.values[node, j] - chart.values[anchor, j])
            d[at + i] = local
        for k in range(layout.dof - dim):
            for i in range(dim):
                moved = 0.0
                for j in range(dim):
                    moved -= chart.turn[k, i, j] * d[at + j]
                lever[k, at + i] = moved
        for i in range(dim):
            d[at + i] -= layout.term_value[term, i]
        at += dim
    return first, bent_width


@inlined
def _chain(layout: Layout, chart: Chart, f: int, first: int, at: int, by_d: Floats, out: Floats) -> None:
    """The chain rule: a derivative by d becomes one by the factor's local columns."""
    dim, dof, anchor, bent = layout.dim, layout.dof, layout.anchor[f], layout.bent[f]
    lever = layout.scratch[2:]
    for j in range(dof):
        out[j] = 0.0
    column = dof
    if bent >= 0:
        width = width_of(layout, layout.term_node[first - 1])
        for j in range(dof):
            for i in range(at):
                out[j] += by_d[i] * chart.bent_for_anchor[bent, i, j]
        for j in range(width):
            total = 0.0
            for i in range(at):
                total += by_d[i] * chart.bent_for_term[bent, i, j]
            out[column + j] = total
        column += width
    count, turn = layout.term_start[f + 1] - first, chart.rotation[anchor]
    if dim == 2:  # With constant sizes the loops unroll, and run three times as fast.
        _chain_landmarks(2, 1, count, turn, lever[:, at:], by_d[at:], out, out[column:])
    else:
        _chain_landmarks(3, 3, count, turn, lever[:, at:], by_d[at:], out, out[column:])


@inlined
def _chain_landmarks(
    dim: int,
    turns: int,
    count: int,
    rotation: Floats,
    lever: Floats,
    by_d: Floats,
    for_anchor: Floats,
    out: Floats,
) -> None:
    for i in range(dim):
        total = 0.0
        for n in range(count):
            total += by_d[n * dim + i]
        for_anchor[i] -= total
    for k in range(turns):
        total = 0.0
        for i in range(count * dim):
            total += by_d[i] * lever[k, i]
        for_anchor[dim + k] += total
    for n in range(count):
        for i in range(dim):
            total = 0.0
            for j in range(dim):
                total += rotation[i, j] * by_d[n * dim + j]
            out[n * dim + i] = total


@inlined
def node_at(layout: Layout, f: int, i: int) -> int:
    """The factor's i-th variable, counting its anchor as the 0th."""
    return layout.anchor[f] if i == 0 else layout.term_node[layout.term_start[f] + i - 1]


@inlined
def rows_of(layout: Layout, f: int) -> int:
    return layout.row_start[f + 1] - layout.row_start[f]


@inlined
def degree_of(layout: Layout, f: int) -> int:
    return layout.term_start[f + 1] - layout.term_start[f] + 1


@helper
def local_gradient(layout: Layout, chart: Chart, f: int, rows: int) -> tuple[float, float]:
    """Puts the gradient of the factor's pull and first rows in the Jacobian's last row.

    Returns those rows' |root · d − target|², and pull · d.
    """
    first, bent_width = _coordinates(layout, chart, f)
    pull = layout.pull[layout.column_start[f] : layout.column_start[f + 1]]
    d, force, chi2 = layout.scratch[0, : len(pull)], layout.scratch[1, : len(pull)], 0.0
    for i in range(len(pull)):
        force[i] = pull[i]
    for row in range(rows):
        root = layout.root[layout.root_start[f] + row * len(pull) :]
        residual = dot(d, root) - layout.target[layout.row_start[f] + row]
        add_scaled(force, residual, root)
        chi2 += residual * residual
    _chain(layout, chart, f, first, bent_width, force, layout.jacobian[-1])
    return chi2, dot(pull, d)


@helper
def linearise(layout: Layout, chart: Chart, f: int) -> None:
    """Fills in the factor's whitened Jacobian and residual."""
    first, bent_width = _coordinates(layout, chart, f)
    d = layout.scratch[0, : layout.column_start[f + 1] - layout.column_start[f]]
    for row in range(rows_of(layout, f)):
        root = layout.root[layout.root_start[f] + row * len(d) :]
        layout.residual[row] = dot(d, root) - layout.target[layout.row_start[f] + row]
        _chain(layout, chart, f, first, bent_width, root, layout.jacobian[row])


def evaluate(layout: Layout, chart: Chart, weights: Floats, gradient: Floats) -> tuple[Floats, Floats]:
    """Each factor's |root · d − target|² and pull · d. Adds the weighted cost's gradient, by node."""
    chi2, pulled = np.empty((2, len(weights)))
    _evaluate(layout, chart, weights, chi2, pulled, gradient)
    return chi2, pulled


@bare
def _evaluate(
    layout: Layout, chart: Chart, weights: Floats, chi2: Floats, pulled: Floats, gradient: Floats
) -> None:
    for f in range(len(weights)):
        chi2[f], pulled[f] = local_gradient(layout, chart, f, rows_of(layout, f))
        at = 0
        for i in range(degree_of(layout, f) if weights[f] > 0 else 0):
            node = node_at(layout, f, i)
            for j in range(width_of(layout, node)):
                gradient[node, j] += weights[f] * layout.jacobian[-1, at]
                at += 1


class Rows(NamedTuple):
    """A sparse matrix by rows. A slot, node · dof + coordinate, names a column."""

    starts: Ints
    slots: Ints
    entries: Floats


def stacked(layout: Layout, chart: Chart, factors: Ints) -> tuple[Rows, Floats]:
    """Those factors' whitened Jacobian and residual."""
    heights = layout.row_start[factors + 1] - layout.row_start[factors]
    room = heights @ (layout.column_start[factors + 1] - layout.column_start[factors] + 2 * layout.dof)
    residuals, slots, entries = np.empty(heights.sum()), np.empty(room, np.int64), np.empty(room)
    starts = np.zeros(len(residuals) + 1, np.int64)
    _stack(layout, chart, factors, Rows(starts, slots, entries), residuals)
    return Rows(starts, slots[: starts[-1]], entries[: starts[-1]]), residuals


@bare
def _stack(layout: Layout, chart: Chart, factors: Ints, out: Rows, residuals: Floats) -> None:
    done = filled = 0
    for f in factors:
        linearise(layout, chart, f)
        for row in range(rows_of(layout, f)):
            for i in range(degree_of(layout, f)):
                node = node_at(layout, f, i)
                for j in range(width_of(layout, node)):
                    out.slots[filled] = node * layout.dof + j
                    out.entries[filled] = layout.jacobian[row, filled - out.starts[done]]
                    filled += 1
            residuals[done] = layout.residual[row]
            done += 1
            out.starts[done] = filled
