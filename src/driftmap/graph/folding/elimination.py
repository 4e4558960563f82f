"""Kernels that eliminate each knot's poses and add up what is left, place by place.

A quadratic is one symmetric matrix over its variables and two more columns: [J r p]ᵀ[J r p] in effect, where r
is the whitened residual and p's column holds the pulls' gradient. Keeping the two apart leaves the residual's
square, which the estimate of the noise needs, free of the pulls.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.kernel import add_scaled, inlined, kernel
from driftmap.graph.linear import Chart, Layout, degree_of, linearise, local_pull, node_at, widest, workspace
from driftmap.model.arrays import Bools, Floats, Ints

EMPTY_PIVOT = (
    1e-13  # Of the largest diagonal entry. Less is what rounding leaves of a direction with nothing.
)


class Batch(NamedTuple):
    pose_start: Ints  # By knot, into nodes.
    factor_start: Ints  # By knot.
    signs: Floats  # By knot: 1 to add it, -1 to take it out.
    knot_start: Ints  # By place, into `knots`.
    knots: Ints
    landmark_start: Ints  # By place, into nodes.
    held: Bools  # By node: whether a path holds it in that place.


@inlined
def _knot_quadratic(
    layout: Layout,
    chart: Chart,
    batch: Batch,
    knot: int,
    room: tuple[Floats, Floats, Floats, Ints, Ints],
    out: Floats,
) -> int:
    """Fills the upper triangle of `out`, over the poses, the landmarks given a `rank`, r and p.

    Returns where r's column is. rank[0] is the number of landmarks; 0 leaves them out.
    """
    scratch, jacobian, residual, rank, columns = room
    first_pose, dim, dof = batch.pose_start[knot], layout.dim, layout.dof
    poses = (batch.pose_start[knot + 1] - first_pose) * dof
    size = poses + dim * rank[0]
    for i in range(size + 2):
        out[i, i : size + 2] = 0.0
    for f in range(batch.factor_start[knot], batch.factor_start[knot + 1]):
        count = 0
        for i in range(degree_of(layout, f)):
            node = node_at(layout, f, i)
            if node < layout.pose_count:
                for j in range(dof):
                    columns[count + j] = (node - first_pose) * dof + j
                count += dof
            elif rank[0]:
                for j in range(dim):
                    columns[count + j] = poses + rank[node] * dim + j
                count += dim
        rows, _ = linearise(layout, chart, f, scratch, jacobian, residual)
        line = out[-1, : size + 1]
        for row in range(rows):
            line[:] = 0.0
            for i in range(count):
                line[columns[i]] = jacobian[row, i]
            line[size] = residual[row]
            for i in range(size + 1):
                if line[i] != 0:
                    add_scaled(out[i, i : size + 1], line[i], line[i:])
        if local_pull(layout, chart, f, scratch, out[-1]):
            for i in range(count):
                out[columns[i], size + 1] += out[-1, i]
    return size


@inlined
def _eliminate(quadratic: Floats, count: int, end: int) -> None:
    """Gaussian elimination of the first variables, on the upper triangle."""
    for k in range(count):
        for i in range(k + 1, end):
            add_scaled(quadratic[i, i:end], -quadratic[k, i] / quadratic[k, k], quadratic[k, i:end])


@kernel
def _room(
    layout: Layout, batch: Batch, nodes: int
) -> tuple[tuple[Floats, Floats, Floats, Ints, Ints], Floats]:
    scratch, jacobian, residual = workspace(layout)
    most = widest(batch.pose_start) * layout.dof + widest(batch.landmark_start) * layout.dim + 2
    room = scratch, jacobian, residual, np.zeros(nodes, np.int64), np.empty(jacobian.shape[1], np.int64)
    return room, np.zeros((most + 1, max(most, jacobian.shape[1])))


@kernel
def pose_steps(layout: Layout, chart: Chart, batch: Batch, knots: Ints) -> Floats:
    """A Gauss-Newton step for those knots' poses, with the landmarks held at the chart."""
    room, quadratic = _room(layout, batch, len(chart.values))
    steps = np.zeros(layout.pose_count * layout.dof)
    for knot in knots:
        size = _knot_quadratic(layout, chart, batch, knot, room, quadratic)
        _eliminate(quadratic, size, size + 2)
        step = steps[batch.pose_start[knot] * layout.dof :]
        for k in range(size - 1, -1, -1):
            step[k] = -quadratic[k, size] - quadratic[k, size + 1]
            for i in range(k + 1, size):
                step[k] -= quadratic[k, i] * step[i]
            step[k] /= quadratic[k, k]
    return steps.reshape(layout.pose_count, layout.dof)


@kernel
def place_sums(layout: Layout, chart: Chart, batch: Batch) -> tuple[Floats, Ints, Floats, Floats]:
    """Each place's rows [root, −target], end to end; their number; the misfit left; and the pull by node."""
    dim, places = layout.dim, len(batch.knot_start) - 1
    room, quadratic = _room(layout, batch, len(chart.values))
    rank, members = room[3], np.empty(widest(batch.landmark_start), np.int64)
    rank[:] = -1
    sizes = (batch.landmark_start[1:] - batch.landmark_start[:-1]) * dim
    rows, filled = np.empty((sizes * (sizes + 1)).sum()), 0
    heights, misfit, pull = np.zeros(places, np.int64), np.zeros(places), np.zeros((len(chart.values), dim))
    for place in range(places):
        first, size = batch.landmark_start[place], sizes[place]
        total = np.zeros((size + 1, size + 1))
        for knot in batch.knots[batch.knot_start[place] : batch.knot_start[place + 1]]:
            count = _rank_landmarks(layout, batch, knot, rank, members)
            end = _knot_quadratic(layout, chart, batch, knot, room, quadratic)
            start, sign = end - count * dim, batch.signs[knot]
            _eliminate(quadratic, start, end + 2)
            columns = room[4] if len(room[4]) > count * dim else np.empty(count * dim + 1, np.int64)
            for i in range(count):
                rank[members[i]] = -1
                for j in range(dim):
                    columns[i * dim + j] = (members[i] - first) * dim + j
                    pull[members[i], j] += sign * quadratic[start + i * dim + j, end + 1]
            columns[count * dim] = size
            for i in range(count * dim + 1):
                for j in range(i, count * dim + 1):
                    total[columns[i], columns[j]] += sign * quadratic[start + i, start + j]
        held = first + np.flatnonzero(batch.held[first : batch.landmark_start[place + 1]])
        kept = _held_part(total, held - first, dim)
        _add_gauge(kept, chart, held, dim)
        heights[place] = _root(kept, rows[filled:])
        filled += heights[place] * len(kept)
        misfit[place] = kept[-1, -1]
        for i in range(len(kept) - 1):
            pull[held[i // dim], i % dim] += kept[i, -1]
    return rows[:filled], heights, misfit, pull


@inlined
def _rank_landmarks(layout: Layout, batch: Batch, knot: int, rank: Ints, members: Ints) -> int:
    """Lists the knot's landmarks in order and gives each its rank. rank[0], a pose's, holds their number."""
    count = 0
    for term in range(
        layout.term_start[batch.factor_start[knot]], layout.term_start[batch.factor_start[knot + 1]]
    ):
        node = layout.term_node[term]
        if node >= layout.pose_count and rank[node] < 0:
            rank[node], at = 0, count
            while at > 0 and members[at - 1] > node:
                members[at] = members[at - 1]
                at -= 1
            members[at] = node
            count += 1
    for i in range(count):
        rank[members[i]] = i
    rank[0] = count
    return count


@kernel
def _held_part(upper: Floats, held: Ints, dim: int) -> Floats:
    """The full symmetric matrix over those landmarks and r."""
    size = len(held) * dim
    columns, out = np.full(size + 1, len(upper) - 1), np.empty((size + 1, size + 1))
    for i in range(size):
        columns[i] = held[i // dim] * dim + i % dim
    for i in range(size + 1):
        for j in range(i, size + 1):
            out[i, j] = out[j, i] = upper[columns[i], columns[j]]
    return out


@kernel
def _add_gauge(quadratic: Floats, chart: Chart, nodes: Ints, dim: int) -> None:
    """Makes rigid motions, about which the sum says nothing, as stiff as the rest.

    That ties the place's made-up anchor to the best fit of its chart to the landmarks, and adds nothing else.
    """
    size, stiffness, centre = len(quadratic) - 1, 0.0, np.zeros(dim)
    for i in range(size):
        stiffness += quadratic[i, i] / size
        centre[i % dim] += chart.values[nodes[i // dim], i % dim] / len(nodes)
    for k in range(dim + len(chart.turn)):
        motion = np.zeros(size)
        for i in range(size):
            if k < dim:
                motion[i] = i % dim == k
            for j in range(dim if k >= dim else 0):
                motion[i] += chart.turn[k - dim, i % dim, j] * (chart.values[nodes[i // dim], j] - centre[j])
        scale = stiffness / (motion * motion).sum()
        for i in range(size):
            add_scaled(quadratic[i, :size], scale * motion[i], motion)


@kernel
def _root(quadratic: Floats, rows: Floats) -> int:
    """Cholesky's method with pivoting, which stops where the rank does. What it can't take stays behind."""
    size, floor = len(quadratic) - 1, 0.0
    for height in range(size):
        pivot = 0
        for i in range(size):
            pivot = i if quadratic[i, i] > quadratic[pivot, pivot] else pivot
        floor = max(floor, EMPTY_PIVOT * quadratic[pivot, pivot])
        if not quadratic[pivot, pivot] > floor:
            return height
        row, scale = (
            rows[height * (size + 1) : (height + 1) * (size + 1)],
            1 / np.sqrt(quadratic[pivot, pivot]),
        )
        for i in range(size + 1):
            row[i] = quadratic[pivot, i] * scale
        for i in range(size + 1):
            if row[i] != 0:
                add_scaled(quadratic[i], -row[i], row)
        quadratic[pivot, :] = 0.0
        quadratic[:, pivot] = 0.0
    return size
