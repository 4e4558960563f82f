"""Kernels that eliminate each knot's pose and add what is left to its place's sum, or take it out.

A sum is an expansion about the place's chart, in d = Anchor⁻¹ · landmark − chart. It is the lower triangle of
[r J]ᵀ[r J], row by row, so a new member only appends to it; r is the whitened residual. The pulls' gradient
is kept apart, which leaves r's square, which the estimate of the noise needs, free of them. The tension is
what the true Hessian has beyond JᵀJ, and corrects the gradient only.

What a knot adds depends only on its records and the chart, so taking it out subtracts the same.
"""

from math import sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.graph.folding import knot
from driftmap.graph.folding.atlas import Marks
from driftmap.graph.folding.bulk import FIRST, PULL, Knots
from driftmap.graph.folding.gate import MOST_SQUARES
from driftmap.graph.folding.homes import Roll
from driftmap.graph.folding.index import OPEN
from driftmap.graph.folding.knot import Room, position_of
from driftmap.graph.tools.kernel import add_scaled, bare, dot, inlined
from driftmap.model.arrays import Floats, Ints

RIDGE = 1e-11  # Of each diagonal entry. It is above rounding, for a direction about which a sum says nothing.


class Sums(NamedTuple):
    member_starts: Ints  # By place, like the next five.
    entry_starts: Ints
    rotations: Floats  # The anchor's.
    positions: Floats
    knots: Ints
    spare: Ints  # Rows and redundancy, less the poses' coordinates.
    chart: Floats  # By member, like the next two. It is taken from the atlas when the member comes into use.
    pull: Floats
    uses: NDArray[np.int32]  # How many knots name it, and how many of those with rows.
    entries: Floats
    tension: NDArray[np.float32]  # Laid out like the entries.


@inlined
def _entry(a: int, b: int) -> int:
    return max(a, b) * (max(a, b) + 1) // 2 + min(a, b)


@inlined
def _from_anchor(sums: Sums, place: int, point: Floats, i: int) -> float:
    total = 0.0
    for j in range(len(point)):
        total += sums.rotations[place, j, i] * (point[j] - sums.positions[place, j])
    return total


@bare
def add_knots(
    knots: Knots, places: Ints, sign: int, scales: Floats, marks: Marks, roll: Roll, sums: Sums, room: Room
) -> None:
    """Each knot that has a place. One that fails the gate's test at its scale is left out, and made OPEN."""
    for k in range(len(places)):
        if places[k] < 0:
            continue
        if len(room.position) == 2:
            added = _add_knot(2, 3, knots, k, places[k], sign, scales[k], marks, roll, sums, room)
        else:
            added = _add_knot(3, 6, knots, k, places[k], sign, scales[k], marks, roll, sums, room)
        if not added:
            places[k] = OPEN


@inlined
def _add_knot(
    dim: int,
    dof: int,
    knots: Knots,
    k: int,
    place: int,
    sign: int,
    scale: float,
    marks: Marks,
    roll: Roll,
    sums: Sums,
    room: Room,
) -> bool:
    lead, held, count = knot.gather(dim, knots, k, room)
    squares, misfit, spare = _load(dim, dof, knots, k, room, held, count)
    for member in range(count):
        slot = room.slots[member]
        rank = room.columns[member] = position_of(roll.members[place], roll.sizes[place], slot)
        at = sums.member_starts[place] + rank
        for i in range(dim):
            if not sums.uses[at, 0]:
                sums.chart[at, i] = _from_anchor(sums, place, marks.points[slot], i)
            room.points[member, i] = sums.chart[at, i]
    knot.guess_pose(dim, room, lead)
    if not knot.settle(dim, dof, room, held, count, knot.SETTLED):
        return False
    squares = knot.squares_at_pose(room, held * dim, squares)
    if not squares < scale * (MOST_SQUARES + held * dim):
        return False
    _add_tension(dim, dof, room, held, count)
    sums.entries[sums.entry_starts[place]] += sign * (
        squares + misfit - _eliminate(dim, dof, room, held, count)
    )
    _scatter(dim, dof, room, held, count, place, sign, sums)
    sums.knots[place] += sign
    sums.spare[place] += sign * spare
    return True


@inlined
def _load(
    dim: int, dof: int, knots: Knots, k: int, room: Room, held: int, count: int
) -> tuple[float, float, int]:
    """Builds the quadratic. Returns its value at d = 0, the owner's misfit, and the spare rows."""
    paths, pulls, squares, misfit, spare = knots.paths, knots.pulls, 0.0, 0.0, -dof
    knot.begin(dim, room, held, count)
    for entry in range(knots.starts[k], knots.starts[k + 1]):
        role, item = knots.roles[entry], knots.items[entry]
        if role == PULL:
            for term in range(pulls.landmark_starts[item], pulls.landmark_starts[item + 1]):
                column = position_of(room.slots, count, pulls.landmarks[term]) * dim
                add_scaled(room.pull[column : column + dim], 1.0, pulls.forces[term])
            continue
        squares += knot.add_rows(dim, dof, paths, item, role == FIRST, room, held)
        if role == FIRST:
            misfit += paths.misfits[item]
            spare += paths.redundancies[item] + paths.target_starts[item + 1] - paths.target_starts[item]
        else:
            spare += dof
    return squares, misfit, spare


@inlined
def _add_tension(dim: int, dof: int, room: Room, held: int, count: int) -> None:
    """Fills in `tense` and its factor. `graph.tension` explains the term."""
    size, lower = count * dim, room.lower[1]
    for i in range(held * dim, size):
        room.force[i] = 0.0
        for k in range(dof):
            room.coupling[k, i] = 0.0
    for k in range(dof):
        for column in range(size):
            turned, first = 0.0, column - column % dim
            for j in range(dim if k >= dim else 0):
                turned += room.turn[k - dim, column % dim, j] * (room.force[first + j] + room.pull[first + j])
            room.tense[k, column] = turned
        for m in range(dof if k >= dim else 0):
            share = 1.0 if m < dim or m == k else 0.5
            lower[max(k, m), min(k, m)] += share * dot(room.tense[k, :size], room.levers[m])
    if not knot.factorise(dof, lower):  # No tension is better than one that leaves the pose unstable.
        for k in range(dof):
            for column in range(size):
                room.tense[k, column] = 0.0
            for m in range(k + 1):
                lower[k, m] = room.lower[0, k, m]
    for k in range(dof):
        add_scaled(room.tense[k, :size], 1.0, room.coupling[k])


@inlined
def _eliminate(dim: int, dof: int, room: Room, held: int, count: int) -> float:
    """Whitens the couplings, frees the pose and turns all to the place's axes. Returns the squares gained."""
    size, by_force, by_pull = count * dim, room.small[0], room.small[1]
    for k in range(dof):
        by_force[k] = dot(room.levers[k, :size], room.force)
        by_pull[k] = dot(room.levers[k, :size], room.pull)
    knot.forward(dof, room.lower[0], by_force)
    knot.forward(dof, room.lower[0], by_pull)
    _whiten(dof, room.lower[0], room.coupling, size)
    _whiten(dof, room.lower[1], room.tense, size)
    for k in range(dof):
        add_scaled(room.force[:size], -by_force[k], room.coupling[k])
        add_scaled(room.pull[:size], -by_pull[k], room.coupling[k])
        _turn(dim, room, room.coupling[k], count)
        _turn(dim, room, room.tense[k], count)
    _turn(dim, room, room.force, held)
    _turn(dim, room, room.pull, count)
    for i in range(held * dim):
        _turn(dim, room, room.quadratic[i], i // dim + 1)
    return dot(by_force[:dof], by_force)


@inlined
def _whiten(dof: int, lower: Floats, rows: Floats, size: int) -> None:
    for i in range(size):
        for k in range(dof):
            for m in range(k):
                rows[k, i] -= lower[k, m] * rows[m, i]
            rows[k, i] /= lower[k, k]


@inlined
def _turn(dim: int, room: Room, vector: Floats, count: int) -> None:
    r = room.rotation
    for at in range(0, count * dim, dim):
        x, y, z = vector[at], vector[at + 1], vector[at + dim - 1]
        for i in range(dim):
            vector[at + i] = r[i, 0] * x + r[i, 1] * y + (r[i, dim - 1] * z if dim == 3 else 0.0)


@inlined
def _scatter(
    dim: int, dof: int, room: Room, held: int, count: int, place: int, sign: int, sums: Sums
) -> None:
    entries, tension = sums.entries[sums.entry_starts[place] :], sums.tension[sums.entry_starts[place] :]
    for a in range(count * dim):
        member, i = a // dim, a % dim
        row, at = 1 + room.columns[member] * dim + i, sums.member_starts[place] + room.columns[member]
        sums.pull[at, i] += sign * room.pull[a]
        entries[_entry(row, 0)] += sign * room.force[a]
        if not i:
            sums.uses[at, 0] += sign
            sums.uses[at, 1] += sign * (member < held)
        for b in range(a + 1):
            stiff = freed = tense = 0.0
            for j in range(dim if member < held else 0):
                stiff += room.rotation[i, j] * room.quadratic[member * dim + j, b]
            for k in range(dof):
                freed += room.coupling[k, a] * room.coupling[k, b]
                tense += room.tense[k, a] * room.tense[k, b]
            entry = _entry(row, 1 + room.columns[b // dim] * dim + b % dim)
            entries[entry] += sign * (stiff - freed)
            tension[entry] += sign * (freed - tense)


@bare
def take_roots(
    sums: Sums, places: Ints, starts: Ints, held: Ints, turn: Floats, work: Floats, out: tuple[Floats, ...]
) -> None:
    """Each place's root, target and misfit, over its run of `held` members."""
    (roots, targets, misfits), dim = out, sums.chart.shape[1]
    for n in range(len(places)):
        members = held[starts[n] : starts[n + 1]]
        size, entries = len(members) * dim, sums.entries[sums.entry_starts[places[n]] :]
        base = 1 - sums.member_starts[places[n]] * dim
        for a in range(len(members)):
            for i in range(dim):
                row, line = base + members[a] * dim + i, work[a * dim + i]
                line[size] = -entries[_entry(row, 0)]
                for b in range(a, len(members)):
                    for j in range(dim):
                        line[b * dim + j] = entries[_entry(row, base + members[b] * dim + j)]
        _add_gauge(work, sums.chart, members, turn)
        _take_root(work, size, roots, targets)
        misfits[n] = max(entries[0] - dot(targets[:size], targets), 0.0)
        roots, targets = roots[size * size :], targets[size:]


@inlined
def _add_gauge(work: Floats, chart: Floats, members: Ints, turn: Floats) -> None:
    """Makes rigid motions, about which the sum says nothing, as stiff as the rest.

    That ties the place's made-up anchor to the best fit of its chart to the landmarks, and adds nothing else.
    """
    dim, stiffness = chart.shape[1], 0.0
    motion = work[-1, : len(members) * dim]
    for i in range(len(motion)):
        stiffness += work[i, i] / len(motion)
    for k in range(dim + len(turn)):
        for a in range(len(members)):
            for i in range(dim):
                motion[a * dim + i] = dot(turn[k - dim, i], chart[members[a]]) if k >= dim else i == k
        scale = stiffness / dot(motion, motion)
        for i in range(len(motion)):
            if motion[i] != 0:
                add_scaled(work[i, i : len(motion)], scale * motion[i], motion[i:])
    for i in range(len(motion)):
        motion[i] = RIDGE * work[i, i]
        work[i, i] += motion[i]


@inlined
def _take_root(work: Floats, size: int, root: Floats, target: Floats) -> None:
    """Cholesky's method on the upper triangle and one more column. The last row of `work` has the ridge."""
    for k in range(size):
        row = work[k, : size + 1]
        for above in range(k):
            add_scaled(row[k:], -work[above, k], work[above, k:])
        scale = 1 / sqrt(row[k]) if row[k] > work[-1, k] / 2 else 0.0
        for i in range(size + 1):
            row[i] = row[i] * scale if i >= k else 0.0
        for i in range(size):
            root[k * size + i] = row[i]
        target[k] = row[size]


@bare
def strain(sums: Sums, roll: Roll, marks: Marks, d: Floats, more_pull: Floats, bent_rad: Floats) -> None:
    """Tension · d by member, and the angle by which each place has bent from its chart."""
    dim = sums.chart.shape[1]
    for place in range(len(bent_rad)):
        first, size, off, spread = sums.member_starts[place], roll.sizes[place] * dim, 0.0, 1e-300
        for rank in range(roll.sizes[place]):
            for i in range(dim):
                stated, point = sums.chart[first + rank, i], marks.points[roll.members[place, rank]]
                d[rank * dim + i] = 0.0
                if sums.uses[first + rank, 0]:
                    d[rank * dim + i] = _from_anchor(sums, place, point, i) - stated
                    off, spread = off + d[rank * dim + i] ** 2, spread + (stated - sums.chart[first, i]) ** 2
        bent_rad[place], out = sqrt(off / spread), more_pull[first * dim :]
        for a in range(size):
            row, total = sums.tension[sums.entry_starts[place] + _entry(1 + a, 1) :], 0.0
            for b in range(a):
                total += row[b] * d[b]
                out[b] += row[b] * d[a]
            out[a] += total + row[a] * d[a]


@bare
def spread_runs(old_starts: Ints, new_starts: Ints, column: NDArray[np.floating]) -> None:
    """Moves each old run to the start of its new one, which is no shorter, and fills up with zeros."""
    for n in range(len(old_starts) - 2, -1, -1):
        size, source, target = old_starts[n + 1] - old_starts[n], old_starts[n], new_starts[n]
        for i in range(target + size, new_starts[n + 1]):
            column[i] = 0.0
        for i in range(size - 1 if target > source else -1, -1, -1):
            column[target + i] = column[source + i]
