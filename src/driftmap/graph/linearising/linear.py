"""Factors linearised at given values: residuals, Jacobians, gradient and normal equations.

Terms that are poses, and polar ones, are *bent*: a chart holds their part of d and its derivatives. The many
plain landmark terms, d = Rᵀ(l − t) − value, are worked out where they are used. A factor's local columns are
its anchor's, then each term's.
"""

from functools import cache
from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.linearising import motion
from driftmap.graph.tools.kernel import bare, helper, inlined
from driftmap.graph.tools.lanes import (
    LANES,
    Pointer,
    at,
    load_before,
    plus_product,
    product,
    splat,
    store,
    wipe,
)
from driftmap.model.arrays import Bools, Floats, Ints

# A tuple's length is part of its type, so a kernel that takes one of these is compiled with constant sizes.
Axes = tuple[float, ...]
PLANE, SPACE = (0.0, 0.0), (0.0, 0.0, 0.0)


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
    scratch: Floats  # d, the derivative by d, and three more rows. They are as long as the Jacobian's.
    jacobian: Floats  # Its last row is for the gradient.
    residual: Floats
    places: Ints


class Chart(NamedTuple):
    values: Floats
    rotation: Floats  # By pose node.
    turn: Floats  # turn[k] · p is the derivative of a point p by the k-th rotation coordinate.
    bent_d: Floats  # (n, dof), padded with zeros, like the next two.
    bent_for_anchor: Floats
    bent_for_term: Floats

    @staticmethod
    def at(
        group: Group, layout: Layout, pose_ends: Ints, polar_terms: Ints, term_factor: Ints, values: Floats
    ) -> "Chart":
        """`pose_ends` has the anchor, the node and the term of each term that is a whole pose."""
        dim, dof, split = group.dim, group.dof, pose_ends.shape[1]
        count, values = split + len(polar_terms), np.ascontiguousarray(values)
        d, (for_anchor, for_term) = np.zeros((count, dof)), np.zeros((2, count, dof, dof))
        rotation = np.empty((layout.pose_count, dim, dim))
        motion.rotations(values, rotation)
        motion.pose_residuals(values, rotation, pose_ends, layout.term_value, d, for_anchor, for_term)
        if count > split:
            anchors, nodes = layout.anchor[term_factor[polar_terms]], layout.term_node[polar_terms]
            d[split:, :dim], for_anchor[split:, :dim], for_point = group.polar_residual(
                values[anchors], values[nodes, :dim], layout.term_value[polar_terms, :dim]
            )
            is_pose = nodes < layout.pose_count
            for_point[is_pose] = for_point[is_pose] @ rotation[nodes[is_pose]]
            for_term[split:, :dim, :dim] = for_point
        return Chart(values, rotation, turns(group), d, for_anchor, for_term)


@cache
def turns(group: Group) -> Floats:
    return np.ascontiguousarray(group.generators(np.eye(group.dim))[:, :, group.dim :].transpose(2, 1, 0))


@inlined
def width_of(layout: Layout, node: int) -> int:
    return layout.dof if node < layout.pose_count else layout.dim


@inlined
def node_at(layout: Layout, f: int, i: int) -> int:
    """The factor's i-th variable, counting its anchor as the 0th."""
    return layout.anchor[f] if i == 0 else layout.term_node[layout.term_start[f] + i - 1]


@inlined
def rows_of(layout: Layout, f: int) -> int:
    return _length(layout.row_start, f)


@inlined
def degree_of(layout: Layout, f: int) -> int:
    return _length(layout.term_start, f) + 1


@inlined
def _length(starts: Ints, i: int) -> int:
    return at(starts, i)[1] - at(starts, i)[0]


@inlined
def sizes_of(axes: Axes) -> tuple[int, int, int]:
    """The group's dim, dof and size."""
    return (2, 3, 3) if len(axes) == 2 else (3, 6, 7)


@inlined
def coordinates(layout: Layout, chart: Chart, f: int, axes: Axes) -> None:
    """Puts d in scratch[0], and in the same places of scratch[2] the landmarks as the anchor sees them."""
    (dim, dof, size), anchor, bent = sizes_of(axes), at(layout.anchor, f)[0], at(layout.bent, f)[0]
    rotation, origin = at(chart.rotation, anchor * dim * dim), at(chart.values, anchor * size)
    d, local, column = at(layout.scratch, 0), at(layout.scratch, 2 * layout.scratch.shape[1]), 0
    if bent >= 0:
        column = dim if layout.polar[f] else dof
        for i in range(dof):
            d[i] = at(chart.bent_d, bent * dof)[i]
    for term in range(at(layout.term_start, f)[0] + (bent >= 0), at(layout.term_start, f)[1]):
        point = at(chart.values, at(layout.term_node, term)[0] * size)
        stated = at(layout.term_value, term * size)
        x, y, z = point[0] - origin[0], point[1] - origin[1], point[2] - origin[2]
        for i in range(dim):
            seen = rotation[i] * x + rotation[dim + i] * y + (rotation[6 + i] * z if dim == 3 else 0.0)
            local[column + i], d[column + i] = seen, seen - stated[i]
        column += dim


@inlined
def add_chained(
    layout: Layout,
    chart: Chart,
    f: int,
    axes: Axes,
    by_d: Pointer,
    scale: float,
    places: Pointer,
    out: Pointer,
) -> None:
    """The chain rule, after `coordinates`: adds scale · by_d, as a derivative by the factor's variables.

    Its i-th variable's coordinates start at out[places[i]].
    """
    (dim, dof, _), anchor, bent = sizes_of(axes), at(layout.anchor, f)[0], at(layout.bent, f)[0]
    rotation, local = at(chart.rotation, anchor * dim * dim), at(layout.scratch, 2 * layout.scratch.shape[1])
    own, column = at(out, places[0]), 0
    if bent >= 0:
        column, far = dim if layout.polar[f] else dof, at(out, places[1])
        for_anchor = at(chart.bent_for_anchor, bent * dof * dof)
        for_term = at(chart.bent_for_term, bent * dof * dof)
        width = width_of(layout, at(layout.term_node, at(layout.term_start, f)[0])[0])
        for j in range(dof):
            near_sum = far_sum = 0.0
            for i in range(column):
                near_sum += by_d[i] * for_anchor[i * dof + j]
                far_sum += by_d[i] * for_term[i * dof + j]
            own[j] += scale * near_sum
            if j < width:
                far[j] += scale * far_sum
    sum_x = sum_y = sum_z = about_x = about_y = about_z = 0.0
    for term in range(bent >= 0, _length(layout.term_start, f)):
        far, seen = at(out, places[term + 1]), at(local, column)
        x, y, z = scale * by_d[column], scale * by_d[column + 1], scale * by_d[column + dim - 1]
        sum_x, sum_y, sum_z, about_z = sum_x + x, sum_y + y, sum_z + z, about_z + x * seen[1] - y * seen[0]
        if dim == 3:
            about_x, about_y = about_x + y * seen[2] - z * seen[1], about_y + z * seen[0] - x * seen[2]
        for i in range(dim):
            axis = at(rotation, i * dim)
            far[i] += axis[0] * x + axis[1] * y + (axis[2] * z if dim == 3 else 0.0)
        column += dim
    own[0], own[1], own[dof - 1] = own[0] - sum_x, own[1] - sum_y, own[dof - 1] + about_z
    if dim == 3:
        own[2], own[3], own[4] = own[2] - sum_z, own[3] + about_x, own[4] + about_y


@inlined
def forces(layout: Layout, f: int, rows: int) -> tuple[float, float]:
    """After `coordinates`: puts the derivative by d of the pull and the first rows in scratch[1].

    Returns those rows' |root · d − target|², and pull · d.
    """
    width, chi2 = _length(layout.column_start, f), 0.0
    d = at(layout.scratch, 0)
    force = at(layout.scratch, layout.scratch.shape[1])
    residual = at(layout.residual, 0)
    root, pull = at(layout.root, at(layout.root_start, f)[0]), at(layout.pull, at(layout.column_start, f)[0])
    target = at(layout.target, at(layout.row_start, f)[0])
    for row in range(rows):
        residual[row] = product(d, at(root, row * width), width) - target[row]
        chi2 += residual[row] * residual[row]
    for i in range(0, width, LANES):
        total = load_before(pull, i, width)
        for row in range(rows):
            total = plus_product(total, splat(residual[row]), load_before(at(root, row * width), i, width))
        store(force, i, total)
    return chi2, product(pull, d, width)


@inlined
def _local(
    layout: Layout, chart: Chart, f: int, axes: Axes, rows: int, jacobian: np.bool_
) -> tuple[float, float]:
    places, column, stride = at(layout.places, 0), 0, layout.jacobian.shape[1]
    for i in range(degree_of(layout, f)):
        places[i], column = column, column + width_of(layout, node_at(layout, f, i))
    coordinates(layout, chart, f, axes)
    sums, root = forces(layout, f, rows), at(layout.root, at(layout.root_start, f)[0])
    for row in range(rows if jacobian else 1):
        by_d = at(root, row * _length(layout.column_start, f)) if jacobian else at(layout.scratch, stride)
        out = at(layout.jacobian, (row if jacobian else len(layout.jacobian) - 1) * stride)
        wipe(out, column)
        add_chained(layout, chart, f, axes, by_d, 1.0, places, out)
    return sums


@helper
def _in_local_columns(
    layout: Layout, chart: Chart, f: int, rows: int, jacobian: np.bool_
) -> tuple[float, float]:
    if layout.dim == 2:
        return _local(layout, chart, f, PLANE, rows, jacobian)
    return _local(layout, chart, f, SPACE, rows, jacobian)


@inlined
def local_gradient(layout: Layout, chart: Chart, f: int, rows: int) -> tuple[float, float]:
    """Puts the gradient of the factor's pull and first rows in the Jacobian's last row; see `forces`."""
    return _in_local_columns(layout, chart, f, rows, np.bool_(False))


@inlined
def linearise(layout: Layout, chart: Chart, f: int) -> None:
    """Fills in the factor's whitened Jacobian and residual."""
    _in_local_columns(layout, chart, f, rows_of(layout, f), np.bool_(True))


def evaluate(
    layout: Layout, chart: Chart, weights: Floats, gradient: Floats, factors: Ints | None = None
) -> tuple[Floats, Floats]:
    """Each factor's |root · d − target|² and pull · d. Adds the weighted cost's gradient, by node."""
    factors = np.arange(len(weights)) if factors is None else factors
    sums = np.empty((2, len(factors)))
    _evaluate(layout, chart, axes_of(layout), factors, weights, sums, gradient)
    return sums[0], sums[1]


def axes_of(layout: Layout) -> Axes:
    return PLANE if layout.dim == 2 else SPACE


@bare
def _evaluate(
    layout: Layout, chart: Chart, axes: Axes, factors: Ints, weights: Floats, sums: Floats, gradient: Floats
) -> None:
    places, force, dof = at(layout.places, 0), at(layout.scratch, layout.scratch.shape[1]), sizes_of(axes)[1]
    for n, f in enumerate(factors):
        coordinates(layout, chart, f, axes)
        sums[0, n], sums[1, n] = forces(layout, f, rows_of(layout, f))
        if weights[f] > 0:
            places[0], nodes = layout.anchor[f] * dof, at(layout.term_node, layout.term_start[f])
            for i in range(1, degree_of(layout, f)):
                places[i] = nodes[i - 1] * dof
            add_chained(layout, chart, f, axes, force, weights[f], places, at(gradient, 0))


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
