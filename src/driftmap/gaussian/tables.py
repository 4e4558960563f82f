"""A problem's tables, laid end to end, and their product: one table with each distinct row once.

Sums overlap, and amendments repeat their rows, so the product is several times smaller than its parts.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.gaussian.cholesky import Sparse
from driftmap.gaussian.coordinates import gap_of
from driftmap.gaussian.kernel import inlined, kernel
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Bools, Floats, Ints

NOWHERE = -1  # The frame of a node that isn't in the belief.
_SEEN = int(Row.SEEN)


class Tables(NamedTuple):
    """Arrays by row."""

    kind: Ints
    ends: Ints  # (rows, dim + 1), padded with -1. Up is no end, and is node 0 in a product's rows.
    seen: Ints  # For a SEEN row: 3 · the pose's node + the axis.
    nominal: Floats
    vector: Floats
    upper: Sparse  # Λ's upper triangle.


class Product(NamedTuple):
    rows: Ints  # As in a `Table`, with nodes for landmarks. A SEEN row is (kind, landmark, pose, 0, axis).
    nominal: Floats
    vector: Floats
    row_of: Ints  # By row of the tables: its place here, or -1 if it is left out.
    upper: Sparse


@kernel
def table_ends(
    rows: Ints, heights: Ints, body_ids: Ints, held: Ints, firsts: Ints, width: int
) -> tuple[Ints, Ints, Ints]:
    """Each table's landmarks, their number, and each row's ends. `firsts` counts other claims' ends."""
    ids, counts = np.empty(len(body_ids) + width * len(rows), np.int64), np.empty(len(heights), np.int64)
    ends, first_row, first_body, done = np.full((len(rows), width), -1), 0, 0, 0
    for table in range(len(heights)):
        size = 4
        while size <= held[table] + width * heights[table]:
            size *= 2
        place_of, count = np.full(size, -1, np.int32), held[table]  # A hash table, open at the next bucket.
        for place in range(count):
            ids[done + place] = body_ids[first_body + place]
            place_of[_bucket(place_of, ids, done, ids[done + place])] = place
        for row in range(first_row, first_row + heights[table]):
            for corner in range(1 if rows[row, 0] == _SEEN else min(rows[row, 0] + 2, width)):
                if corner > 1 and rows[row, corner + 1] == rows[row, 1]:  # It stands for up.
                    continue
                bucket = _bucket(place_of, ids, done, rows[row, corner + 1])
                if place_of[bucket] < 0:
                    place_of[bucket], ids[done + count], count = count, rows[row, corner + 1], count + 1
                ends[row, corner] = firsts[table] + done + place_of[bucket]
        counts[table], done = count, done + count
        first_row, first_body = first_row + heights[table], first_body + held[table]
    return ids[:done], counts, ends


@inlined
def _bucket(place_of: NDArray[np.int32], ids: Ints, first: int, landmark: int) -> int:
    bucket = ((landmark ^ landmark >> 31) * 0x2545F4914F6CDD1D >> 32) & (len(place_of) - 1)
    while place_of[bucket] >= 0 and ids[first + place_of[bucket]] != landmark:
        bucket = (bucket + 1) & (len(place_of) - 1)
    return bucket


@kernel
def upper_triangle(heights: Ints, sizes: Ints, pairs: NDArray[np.int32], entries: Floats) -> Sparse:
    """The tables' Λ, from each one's pairs."""
    starts, columns, first, done = np.zeros(heights.sum() + 1, np.int64), np.empty(len(pairs), np.int32), 0, 0
    for table in range(len(heights)):
        last = 0
        for n in range(done, done + sizes[table]):
            if not last <= pairs[n, 0] <= pairs[n, 1] < heights[table]:
                raise ValueError("a table's pairs are out of order")
            last, columns[n] = pairs[n, 0], first + pairs[n, 1]
            starts[first + last + 1] += 1
        first, done = first + heights[table], done + sizes[table]
    return Sparse(np.cumsum(starts), columns, entries)


@kernel
def product(tables: Tables, end_node: Ints, borrowed: Bools, frames: Ints) -> Product:
    """Without the rows that borrow something which is absent (at node 0), or is in another frame."""
    kind, ends, seen, nominal, vector, (starts, columns, entries) = tables
    rows, row_of, count = np.empty((len(kind), 5), np.int64), np.full(len(kind), -1), 0
    # Lists: of the distinct rows at each first node, and of the tables' rows that each of those stands for.
    at_node, same_node = np.full(len(frames), -1), np.empty(len(kind), np.int32)
    member, same_row, common = (
        np.empty(len(kind), np.int32),
        np.empty(len(kind), np.int32),
        np.empty(len(kind)),
    )
    for row in range(len(kind)):
        a, borrows = end_node[ends[row, 0]], kind[row] == _SEEN
        apart = frames[a] == NOWHERE or (borrows and frames[seen[row] // 3] != frames[a])
        rows[count, 0], rows[count, 2], rows[count, 3], rows[count, 4] = (
            kind[row],
            seen[row] // 3,
            0,
            seen[row] % 3,
        )
        for k in range(ends.shape[1]):
            if ends[row, k] >= 0:
                node = rows[count, k + 1] = end_node[ends[row, k]]
                borrows, apart = (
                    borrows | borrowed[ends[row, k]],
                    apart | (frames[node] != frames[a]) | (node == 0),
                )
        if borrows and apart:
            continue
        m = at_node[a]
        while m >= 0 and not _equal(rows, m, count):
            m = same_node[m]
        if m < 0:
            m, count = count, count + 1
            same_node[m], at_node[a], member[m], common[m] = at_node[a], m, -1, nominal[row]
        row_of[row], same_row[row], member[m] = m, member[m], row

    out_starts, out_columns, out = (
        np.zeros(count + 1, np.int64),
        np.empty_like(columns),
        np.empty_like(entries),
    )
    total, place, done = np.zeros(count), np.full(count, -1), 0
    shift = gaps(tables, row_of, common)  # A table's own d is the product's plus this.
    for m in range(count):
        row = member[m]
        while row >= 0:
            total[m] += vector[row]
            for p in range(starts[row], starts[row + 1]):
                other = row_of[columns[p]]
                if other >= 0:
                    if place[other] < out_starts[m]:
                        place[other], out_columns[done], out[done], done = done, other, 0.0, done + 1
                    out[place[other]] += entries[p]
                    total[m] -= entries[p] * shift[columns[p]]
                    total[other] -= entries[p] * shift[row] if other != m else 0.0
            row = same_row[row]
        out_starts[m + 1] = done
    upper = Sparse(out_starts, out_columns[:done], out[:done])
    return Product(rows[:count].copy(), common[:count].copy(), total, row_of, upper)


@inlined
def _equal(rows: Ints, a: int, b: int) -> bool:
    return (rows[a, 0], rows[a, 2], rows[a, 3], rows[a, 4]) == (
        rows[b, 0],
        rows[b, 2],
        rows[b, 3],
        rows[b, 4],
    )


@kernel
def gaps(tables: Tables, row_of: Ints, values: Floats) -> Floats:
    """Each table's own d, when the product's rows have those values."""
    d = np.zeros(len(row_of))
    for row in range(len(d)):
        if row_of[row] >= 0:
            d[row] = gap_of(tables.kind[row], values[row_of[row]] - tables.nominal[row])
    return d


@kernel
def forces(tables: Tables, row_of: Ints, values: Floats) -> Floats:
    """Λ d − η in each table, when the product's rows have those values."""
    (starts, columns, entries), d, force = tables.upper, gaps(tables, row_of, values), -tables.vector
    for row in range(len(d)):
        for p in range(starts[row], starts[row + 1]):
            force[row] += entries[p] * d[columns[p]]
            force[columns[p]] += entries[p] * d[row] if columns[p] != row else 0.0
    return force


@kernel
def diagonal(matrix: Sparse) -> Floats:
    (starts, columns, entries), out = matrix, np.zeros(len(matrix.starts) - 1)
    for row in range(len(out)):
        for p in range(starts[row], starts[row + 1]):
            if columns[p] == row:
                out[row] = entries[p]
                break
    return out


@kernel
def beside(first: Sparse, upper: Sparse) -> Sparse:
    """One upper triangle, for the dense blocks of `first` and then the other matrix."""
    before, count = len(first.starts) - 1, 0
    starts = np.zeros(before + len(upper.starts), np.int64)
    room = (len(first.columns) + before) // 2 + len(upper.columns)
    columns, entries = np.empty(room, np.int32), np.empty(room)
    for row in range(before):
        for p in range(first.starts[row] + row - first.columns[first.starts[row]], first.starts[row + 1]):
            columns[count], entries[count], count = first.columns[p], first.entries[p], count + 1
        starts[row + 1] = count
    for row in range(len(upper.starts)):
        starts[before + row] = count + upper.starts[row]
    for p in range(len(upper.columns)):
        columns[count + p], entries[count + p] = before + upper.columns[p], upper.entries[p]
    return Sparse(starts, columns, entries)
