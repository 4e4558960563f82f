"""Kernels that eliminate each knot's poses and add up what is left, place by place.

A quadratic is the upper triangle of one matrix over its variables and two more columns: [J r]ᵀ[J r], where r
is the whitened residual, and then the pulls' gradient. Keeping those two apart leaves the residual's square,
which the estimate of the noise needs, free of the pulls. The tension goes through the same steps beside it.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.kernel import add_scaled, bare, clear, dot, helper, inlined
from driftmap.graph.linear import (
    Chart,
    Layout,
    degree_of,
    linearise,
    local_gradient,
    node_at,
    rows_of,
    width_of,
)
from driftmap.graph.ragged import widest
from driftmap.graph.tension import local_tension
from driftmap.model.arrays import Floats, Ints

EMPTY_PIVOT = (
    1e-13  # Of the largest diagonal entry. Less is what rounding leaves of a direction with nothing.
)


class Batch(NamedTuple):
    pose_start: Ints  # By knot, into nodes.
    factor_start: Ints  # By knot.
    signs: Floats  # By knot: 1 to add it, -1 to take it out.
    sums: int  # The first so many knots are their places' earlier sums.
    knot_start: Ints  # By place, into `knots`.
    knots: Ints
    held_start: Ints  # By place, into `held`.
    held: Ints  # The nodes of the landmarks that paths hold.
    rank: Ints  # By node: its position among its place's held landmarks, or -1.


class Sums(NamedTuple):
    """By place, end to end; n is its held landmarks' coordinates."""

    rows: Floats  # (n, n + 1): [root, −target].
    tension: Floats  # (n, n).
    misfit: Floats
    pull: Floats  # (nodes, dim).


class _Room(NamedTuple):
    """For one knot."""

    whole: bool  # Whether landmarks are variables too, or are held at the chart.
    quadratic: Floats
    tension: Floats
    line: Floats
    column: Ints  # By node: its first column, or -1.
    members: Ints  # The nodes that have columns.
    columns: Ints


def _room(layout: Layout, chart: Chart, batch: Batch, whole: bool) -> _Room:
    most = (
        widest(batch.pose_start) * layout.dof
        + widest(layout.column_start[batch.factor_start])
        + 2 * layout.dof
    )
    squares, lists = np.zeros((2, most, most)), np.empty((2, most), np.int64)
    return _Room(
        whole, squares[0], squares[1], np.empty(most), np.full(len(chart.values), -1), lists[0], lists[1]
    )


def pose_steps(layout: Layout, chart: Chart, batch: Batch, knots: Ints) -> Floats:
    """A Gauss-Newton step for those knots' poses, with the landmarks held at the chart."""
    steps = np.zeros(layout.pose_count * layout.dof)
    _pose_steps(layout, chart, batch, knots, _room(layout, chart, batch, whole=False), steps)
    return steps.reshape(layout.pose_count, layout.dof)


@bare
def _pose_steps(layout: Layout, chart: Chart, batch: Batch, knots: Ints, room: _Room, steps: Floats) -> None:
    for knot in knots:
        _, size = _reduce(layout, chart, batch, knot, room)
        step = steps[batch.pose_start[knot] * layout.dof :]
        for k in range(size - 1, -1, -1):
            row = room.quadratic[k]
            step[k] = -(row[size] + row[size + 1] + dot(row[k + 1 : size], step[k + 1 :])) / row[k]


@helper
def _reduce(layout: Layout, chart: Chart, batch: Batch, knot: int, room: _Room) -> tuple[int, int]:
    """Builds the knot's quadratic and eliminates the poses.

    Returns how many nodes it has, which are in `members`, poses first; and how many variables.
    """
    factors = range(batch.factor_start[knot], batch.factor_start[knot + 1])
    count = size = len(factors) * 0  # A literal would compile a second copy of every helper.
    for node in range(batch.pose_start[knot], batch.pose_start[knot + 1]):
        room.column[node], room.members[count] = size, node
        count, size = count + 1, size + layout.dof
    poses = size
    for node in layout.term_node[layout.term_start[factors.start] : layout.term_start[factors.stop]]:
        if room.whole and room.column[node] < 0:
            room.column[node], room.members[count] = size, node
            count, size = count + 1, size + layout.dim
    for i in range(size + 2):
        clear(room.quadratic[i, i : size + 2])
        clear(room.tension[i, i : size + 2])
    for f in factors:
        _add_factor(layout, chart, f, room, size, room.whole and knot >= batch.sums)
    for k in range(poses):
        pivot, tense = room.quadratic[k], room.tension[k]
        for i in range(k + 1, size + 1):
            share = pivot[i] / pivot[k]
            add_scaled(room.quadratic[i, i : size + 2], -share, pivot[i:])
            add_scaled(room.tension[i, i:size], -share, tense[i:])
            add_scaled(room.tension[i, i:size], (share * tense[k] - tense[i]) / pivot[k], pivot[i:])
    for node in room.members[:count]:
        room.column[node] = -1
    return count, size


@helper
def _add_factor(layout: Layout, chart: Chart, f: int, room: _Room, size: int, tense: bool) -> None:
    columns, line, count = room.columns, room.line[: size + 1], 0
    for i in range(degree_of(layout, f)):
        node = node_at(layout, f, i)
        for j in range(width_of(layout, node) if room.column[node] >= 0 else 0):
            columns[count] = room.column[node] + j
            count += 1
    linearise(layout, chart, f)
    for row in range(rows_of(layout, f)):
        clear(line)
        for i in range(count):
            line[columns[i]] += layout.jacobian[row, i]
        line[size] = layout.residual[row]
        for i in range(size + 1):
            if line[i] != 0:
                add_scaled(room.quadratic[i, i : size + 1], line[i], line[i:])
    local_gradient(layout, chart, f, count * 0)
    for i in range(count):
        room.quadratic[columns[i], size + 1] += layout.jacobian[-1, i]
    if tense:
        local_tension(layout, chart, f)
        for k in range(layout.dim, layout.dof):
            for i in range(count):
                if not k < i < layout.dof:
                    a, b = min(columns[k], columns[i]), max(columns[k], columns[i])
                    room.tension[a, b] += layout.scratch[2 + k - layout.dim, i]


def place_sums(layout: Layout, chart: Chart, batch: Batch, tensions: Floats) -> Sums:
    """`tensions` has those of the earlier sums, end to end."""
    sizes = np.diff(batch.held_start) * layout.dim
    pull, most = np.zeros((len(chart.values), layout.dim)), sizes.max() + 1
    out = Sums(np.zeros(sizes @ (sizes + 1)), np.zeros(sizes @ sizes), np.zeros(len(sizes)), pull)
    _place_sums(
        layout,
        chart,
        batch,
        tensions,
        _room(layout, chart, batch, whole=True),
        np.empty((most + 1, most)),
        out,
    )
    return out


@bare
def _place_sums(
    layout: Layout, chart: Chart, batch: Batch, tensions: Floats, room: _Room, total: Floats, out: Sums
) -> None:
    dim, rows, tension = layout.dim, out.rows, out.tension
    for place in range(len(out.misfit)):
        held = batch.held[batch.held_start[place] : batch.held_start[place + 1]]
        size = len(held) * dim
        for i in range(size + 1):
            clear(total[i, : size + 1])
        for knot in batch.knots[batch.knot_start[place] : batch.knot_start[place + 1]]:
            count, end = _reduce(layout, chart, batch, knot, room)
            landmarks = room.members[batch.pose_start[knot + 1] - batch.pose_start[knot] : count]
            start = end - len(landmarks) * dim
            if knot < batch.sums:
                width = rows_of(layout, batch.factor_start[knot])
                for i in range(width):
                    clear(room.tension[start + i, start:end])
                    add_scaled(room.tension[start + i, start : start + width], 1.0, tensions[i * width :])
                tensions = tensions[width * width :]
            _add_knot(batch, knot, room, landmarks, start, total, size, tension, out.pull)
        _add_gauge(total, chart, held, dim)
        _take_root(total, size, rows)
        out.misfit[place] = total[size, size]
        for i in range(size):
            out.pull[held[i // dim], i % dim] += total[i, size]
        rows, tension = rows[size * (size + 1) :], tension[size * size :]


@inlined
def _add_knot(
    batch: Batch,
    knot: int,
    room: _Room,
    landmarks: Ints,
    start: int,
    total: Floats,
    size: int,
    tension: Floats,
    pull: Floats,
) -> None:
    """Adds what elimination has left, from column `start` on, to both triangles of the place's matrices."""
    dim, sign, columns = pull.shape[1], batch.signs[knot], room.columns
    width = len(landmarks) * dim
    for i in range(width):
        node = landmarks[i // dim]
        columns[i] = batch.rank[node] * dim + i % dim
        pull[node, i % dim] += sign * room.quadratic[start + i, start + width + 1]
    columns[width] = size
    for i in range(width + 1):
        for j in range(i, width + 1):
            a, b = columns[i], columns[j]
            if a >= 0 and b >= 0:
                total[a, b] = total[b, a] = total[a, b] + sign * room.quadratic[start + i, start + j]
                if j < width:
                    both = tension[a * size + b] + sign * room.tension[start + i, start + j]
                    tension[a * size + b] = tension[b * size + a] = both


@inlined
def _add_gauge(total: Floats, chart: Chart, nodes: Ints, dim: int) -> None:
    """Makes rigid motions, about which the sum says nothing, as stiff as the rest.

    That ties the place's made-up anchor to the best fit of its chart to the landmarks, and adds nothing else.
    """
    motion, stiffness = total[-1, : len(nodes) * dim], 0.0
    for i in range(len(motion)):
        stiffness += total[i, i] / len(motion)
    for k in range(dim + len(chart.turn)):
        for i in range(len(motion)):
            motion[i] = 1.0 if i % dim == k else 0.0
            for j in range(dim if k >= dim else 0):
                motion[i] += chart.turn[k - dim, i % dim, j] * chart.values[nodes[i // dim], j]
        scale = stiffness / dot(motion, motion)
        for i in range(len(motion)):
            add_scaled(total[i, : len(motion)], scale * motion[i], motion)


@inlined
def _take_root(total: Floats, size: int, rows: Floats) -> None:
    """Cholesky's method with pivoting, which stops where the rank does. What it can't take stays behind."""
    floor = 0.0
    for height in range(size):
        pivot = 0
        for i in range(size):
            pivot = i if total[i, i] > total[pivot, pivot] else pivot
        floor = max(floor, EMPTY_PIVOT * total[pivot, pivot])
        if not total[pivot, pivot] > floor:
            return
        row = rows[height * (size + 1) : (height + 1) * (size + 1)]
        add_scaled(row, 1 / np.sqrt(total[pivot, pivot]), total[pivot])
        for i in range(size + 1):
            if row[i] != 0:
                add_scaled(total[i, : size + 1], -row[i], row)
        for i in range(size + 1):
            total[pivot, i] = total[i, pivot] = 0.0
