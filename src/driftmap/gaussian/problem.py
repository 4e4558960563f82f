"""A set of claims as flat arrays, which are a function of that set alone.

A variable is a *node*. Node 0 is `MINE`; then come the poses in key order, one made-up pose for the frame of
each sum's body, and the landmarks in id order. Values are one (nodes, size) array, in which a landmark uses
the first `dim` of its row. Claims are in name order. Each has an anchor node and *ends*, which are its other
variables: a factor's pose and then its landmarks, or a table's landmarks, those of its body first.

Factors and tables take one form here: cost = ½ dᵀ Λ d − ηᵀ d, where each *coordinate* of d is a function of a
few nodes. An end is *borrowed* if its claim relies on others to hold that variable.
"""

import copy
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.cholesky import Sparse
from driftmap.gaussian.factor import MINE, Claim, Factor, Key, Kind, PoseKey
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ragged import found, ints, joined, owners, runs, spans, starts_of
from driftmap.gaussian.table import Row, Table
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints

NOWHERE = -1  # The frame of a node that isn't in the belief.
_SEEN = int(Row.SEEN)
_NO_IDS = np.empty(0, dtype=np.int64)


class Numbers(NamedTuple):
    """Each factor's arrays, flattened and laid end to end. The starts are by claim."""

    coordinate_start: Ints
    row_start: Ints
    target: Floats
    root_start: Ints
    root: Floats
    curve_start: Ints
    curve: Floats
    cubic_start: Ints
    cubic: Floats


@dataclass(frozen=True, eq=False)
class Keys:
    """What the nodes stand for. A key that has no node is given -1."""

    poses: list[PoseKey]  # The real ones.
    pose_node: dict[PoseKey, int]
    pose_count: int
    landmarks: Ints
    copies: Ints  # For each node after those, the node of the landmark that it is a copy of.

    def find_landmarks(self, ids: Ints) -> Ints:
        at = found(self.landmarks, ids)
        return np.where(at >= 0, self.pose_count + at, -1)

    def find_poses(self, keys: Sequence[PoseKey]) -> Ints:
        return ints([self.pose_node.get(key, -1) for key in keys])

    def find(self, keys: Sequence[Key]) -> Ints:
        nodes = ints([self.pose_node.get(key, -1) if isinstance(key, tuple) else -2 for key in keys])
        nodes[nodes == -2] = self.find_landmarks(ints(key for key in keys if not isinstance(key, tuple)))
        return nodes

    def ids_of(self, nodes: Ints) -> Ints:
        """The landmark that each node is, or is a copy of."""
        return np.append(self.landmarks, self.landmarks[self.copies - self.pose_count])[
            nodes - self.pose_count
        ]


class Problem:
    def __init__(self, group: Group, claims: Iterable[Claim]) -> None:
        self.group, self.claims = group, sorted(claims, key=attrgetter("name"))
        self.kinds = ints([claim.kind._value_ for claim in self.claims])
        self.is_table = self.of_kind(Kind.SUM) | self.of_kind(Kind.AMENDMENT)
        factors = [claim.factor for claim in self.claims if claim.factor is not None]
        tables = [claim.table for claim in self.claims if claim.table is not None]
        if len(tables) != self.is_table.sum() or len(factors) + len(tables) != len(self.claims):
            raise ValueError("a sum or an amendment has a table, and any other claim a factor")
        rows = np.concatenate([np.empty((0, 5), np.int64), *(table.rows for table in tables)])
        heights = ints([len(table.rows) for table in tables])
        self._wire(factors, rows, heights)
        self._read(factors, tables, heights)

    def _wire(self, factors: list[Factor], rows: Ints, heights: Ints) -> None:
        """Numbers the nodes and the ends."""
        group, is_table, is_factor = self.group, self.is_table, ~self.is_table
        bodies = [claim.body for claim in self.claims if claim.body is not None]
        sums, held = self.of_kind(Kind.SUM), np.zeros(len(is_table), dtype=np.int64)
        held[sums] = [len(body.landmarks) for body in bodies]
        body_ids = np.concatenate([_NO_IDS, *(body.landmarks for body in bodies)])
        table_ids, table_ends, row_ends = _table_ends(rows, heights, body_ids, held[is_table])
        seen = np.flatnonzero(rows[:, 0] == _SEEN)
        seers: list[PoseKey] = list(zip(*rows[seen, 2:4].T.tolist(), strict=True))
        anchors, poses = [f.anchor for f in factors], list(chain.from_iterable([f.poses for f in factors]))
        real = [MINE, *sorted({*anchors, *poses, *seers} - {MINE})]
        factor_ids = ints(chain.from_iterable([f.landmarks for f in factors]))
        ids, landmarks = np.unique(np.append(factor_ids, table_ids), return_inverse=True)
        self.pose_count, self.node_count = len(real) + len(bodies), len(real) + len(bodies) + len(ids)
        self.keys = Keys(real, dict(zip(real, range(len(real)), strict=True)), self.pose_count, ids, _NO_IDS)
        node = self.keys.pose_node.__getitem__

        self.anchor, counts, posed = np.zeros((3, len(is_table)), dtype=np.int64)
        self.anchor[is_factor], self.anchor[sums] = (
            ints(map(node, anchors)),
            range(len(real), self.pose_count),
        )
        posed[is_factor] = [len(f.poses) for f in factors]
        counts[is_factor], counts[is_table] = [len(f.landmarks) for f in factors], table_ends
        self.end_start = starts_of(counts + posed)
        self.end_claim = owners(self.end_start)
        self.polar = np.zeros(len(is_table), dtype=bool)
        self.polar[is_factor] = [f.polar for f in factors]
        self.end_node = np.empty(len(self.end_claim), dtype=np.int64)
        self.end_node[self.end_start[:-1][posed > 0]] = ints(map(node, poses))
        order = np.argsort(is_table, kind="stable")
        self.end_node[spans((self.end_start[:-1] + posed)[order], counts[order])] = (
            landmarks + self.pose_count
        )

        of_factor, polar = is_factor[self.end_claim], self.polar[self.end_claim]
        whole_pose = (self.end_node < self.pose_count) & ~polar
        self.pose_ends, self.polar_ends = np.flatnonzero(whole_pose), np.flatnonzero(polar)
        self.point_ends = np.flatnonzero(of_factor & ~whole_pose & ~polar)
        self.end_value, in_body = np.zeros((len(polar), group.size)), spans(self.end_start[:-1], held)
        self.end_value[self.pose_ends] = joined(f.pose_values for f in factors if f.poses).reshape(
            -1, group.size
        )
        points = joined(f.landmark_values for f in factors if f.landmarks or f.polar)
        self.end_value[of_factor & ~whole_pose, : group.dim] = points.reshape(-1, group.dim)
        self.end_value[in_body, : group.dim] = joined(body.points for body in bodies).reshape(-1, group.dim)
        self.borrowed = (is_table | self.of_kind(Kind.CONDITIONAL))[self.end_claim]
        self.borrowed[in_body] = False

        # The factors' coordinates come first, and then the tables' rows.
        self.end_coordinate = starts_of(np.where(whole_pose, group.dof, group.dim) * of_factor)
        self.first_row, self.coordinate_end = int(self.end_coordinate[-1]), owners(self.end_coordinate)
        self.row_kind, self.row_claim = rows[:, 0].copy(), np.repeat(np.flatnonzero(is_table), heights)
        self.row_ends = np.where(row_ends >= 0, row_ends + self.end_start[self.row_claim, None], -1)
        self.seen_rows, self.seen_pose, self.seen_axis = seen, ints(map(node, seers)), rows[seen, 4]

    def _read(self, factors: list[Factor], tables: list[Table], heights: Ints) -> None:
        def starts(sizes: list[int]) -> Ints:
            counts = np.zeros(len(self.claims), dtype=np.int64)
            counts[~self.is_table] = sizes
            return starts_of(counts)

        def optional(arrays: list[Floats | None]) -> tuple[Ints, Floats]:
            sizes = [0 if array is None else array.size for array in arrays]
            return starts(sizes), joined(array for array in arrays if array is not None)

        coordinate_start = self.end_coordinate[self.end_start]
        row_start, widths = starts([len(f.target) for f in factors]), np.diff(coordinate_start)
        self.claim_rows = np.diff(row_start)  # Of a whitened residual, which only a factor has.
        self.numbers = numbers = Numbers(
            *(coordinate_start, row_start, joined(f.target for f in factors)),
            *(starts_of(self.claim_rows * widths), joined(f.root for f in factors)),
            *optional([f.curve for f in factors]),
            *optional([f.cubic for f in factors]),
        )
        pull_start, pull = optional([f.pull for f in factors])
        stated = (numbers.curve_start, 2), (numbers.cubic_start, 3), (pull_start, 1)
        if numbers.root_start[-1] != len(numbers.root) or any(
            np.any((np.diff(start) != 0) & (np.diff(start) != widths**order)) for start, order in stated
        ):
            raise ValueError("a factor's arrays don't match its variables")
        self.coordinate_claim = np.append(owners(coordinate_start), self.row_claim)
        # A factor's η is only its pull here: its root and target give the rest with less rounding.
        self.vector = np.concatenate([np.zeros(self.first_row), *(table.vector for table in tables)])
        self.vector[runs(coordinate_start, np.flatnonzero(np.diff(pull_start)))] = -pull
        self.nominal = np.concatenate([np.empty(0), *(table.nominal for table in tables)])
        pairs = np.concatenate([np.empty((0, 2), np.int64), *(table.pairs for table in tables)])
        entries = np.concatenate([np.empty(0), *(table.information for table in tables)])
        sizes = ints([len(table.pairs) for table in tables])
        self.information = Sparse(*_information(numbers, heights, sizes, pairs, entries))

    def of_kind(self, kind: Kind) -> Bools:
        return self.kinds == kind.value

    def rewired(self, end_node: Ints, copies: Ints) -> "Problem":
        """The same claims with other ends. Extra nodes are copies of those landmarks' nodes.

        A borrowed landmark may be given node 0, which leaves out every coordinate that needs it.
        """
        other = copy.copy(self)
        vars(other).pop("nodes", None)
        other.end_node, other.keys = end_node, replace(self.keys, copies=copies)
        other.node_count = self.pose_count + len(self.keys.landmarks) + len(copies)
        return other

    @cached_property
    def nodes(self) -> Ints:
        """(coordinates, dim + 1): the nodes that each coordinate is a function of, padded with -1."""
        out, ends = np.full((len(self.vector), self.group.dim + 1), -1), self.coordinate_end
        out[: self.first_row, 0], out[: self.first_row, 1] = (
            self.end_node[ends],
            self.anchor[self.end_claim[ends]],
        )
        out[self.first_row :] = np.append(self.end_node, -1)[self.row_ends[:, : self.group.dim + 1]]
        out[self.first_row + self.seen_rows, 1] = self.seen_pose
        return out

    def coordinates_of(self, claims: Ints) -> Ints:
        """Claim after claim."""
        table, first = self.is_table[claims], self.numbers.coordinate_start[claims]
        first = np.where(table, self.first_row + np.searchsorted(self.row_claim, claims), first)
        last = self.first_row + np.searchsorted(self.row_claim, claims, side="right")
        return spans(first, np.where(table, last, self.numbers.coordinate_start[claims + 1]) - first)

    def stranded(self, frames: Ints) -> Bools:
        """The coordinates that borrow a variable which is absent, or is in another frame."""
        out, nodes = np.zeros(len(self.vector), dtype=bool), self.nodes
        out[: self.first_row] = self.borrowed[self.coordinate_end]
        _strand(nodes, self.row_ends, self.borrowed, frames, out)
        return out

    def ends_of(self, chosen: Ints) -> Ints:
        """Like `nodes`, for those coordinates: the ends, with -1 for anything else."""
        out, rows = np.full((len(chosen), self.group.dim + 1), -1), chosen >= self.first_row
        out[~rows, 0] = self.coordinate_end[chosen[~rows]]
        out[rows] = self.row_ends[chosen[rows] - self.first_row, : self.group.dim + 1]
        return out

    def blank_values(self) -> Floats:
        return np.tile(self.group.identity(), (self.node_count, 1))


@kernel
def _table_ends(rows: Ints, heights: Ints, body_ids: Ints, held: Ints) -> tuple[Ints, Ints, Ints]:
    """Each table's landmarks and their number, and for each row its landmarks' places among them, or -1."""
    ids, counts = np.empty(len(body_ids) + 4 * len(rows), np.int64), np.empty(len(heights), np.int64)
    places, first_row, first_body, done = np.full((len(rows), 4), -1), 0, 0, 0
    for table in range(len(heights)):
        size = 4
        while size < 2 * held[table] + 8 * heights[table]:
            size *= 2
        place_of, count = np.full(size, -1), 0  # A hash table, open at the next free bucket.
        for n in range(held[table] + 4 * heights[table]):
            row, corner = first_row + (n - held[table]) // 4, (n - held[table]) % 4
            if n >= held[table] and corner >= (1 if rows[row, 0] == _SEEN else rows[row, 0] + 2):
                continue
            landmark = body_ids[first_body + n] if n < held[table] else rows[row, corner + 1]
            bucket = ((landmark ^ landmark >> 31) * 0x2545F4914F6CDD1D >> 32) & (size - 1)
            while place_of[bucket] >= 0 and ids[done + place_of[bucket]] != landmark:
                bucket = (bucket + 1) & (size - 1)
            if place_of[bucket] < 0:
                place_of[bucket], ids[done + count], count = count, landmark, count + 1
            if n >= held[table]:
                places[row, corner] = place_of[bucket]
        counts[table], done = count, done + count
        first_row, first_body = first_row + heights[table], first_body + held[table]
    return ids[:done], counts, places


@kernel
def _information(
    numbers: Numbers, heights: Ints, sizes: Ints, pairs: Ints, stated: Floats
) -> tuple[Ints, Ints, Floats]:
    """Λ by rows, with both triangles: each factor's rootᵀ root, and then each table's entries."""
    first_of, root, first_row = numbers.coordinate_start, numbers.root, numbers.coordinate_start[-1]
    starts, first, done = np.zeros(first_row + heights.sum() + 2, np.int64), first_row + 2, 0
    for claim in range(len(first_of) - 1):
        for i in range(first_of[claim], first_of[claim + 1]):
            starts[i + 2] = first_of[claim + 1] - first_of[claim]
    for table in range(len(heights)):
        for n in range(done, done + sizes[table]):
            starts[first + pairs[n, 0]] += 1
            starts[first + pairs[n, 1]] += pairs[n, 0] != pairs[n, 1]
        first, done = first + heights[table], done + sizes[table]
    for i in range(len(starts) - 1):
        starts[i + 1] += starts[i]
    columns, entries = np.empty(starts[-1], np.int64), np.zeros(starts[-1])
    for claim in range(len(first_of) - 1):
        width = first_of[claim + 1] - first_of[claim]
        for i in range(width):
            at = starts[first_of[claim] + i + 1]
            for row in range(numbers.root_start[claim], numbers.root_start[claim + 1], width):
                for j in range(width if root[row + i] else 0):
                    entries[at + j] += root[row + i] * root[row + j]
            for j in range(width):
                columns[at + j] = first_of[claim] + j
            starts[first_of[claim] + i + 1] += width
    first, done = first_row, 0
    for table in range(len(heights)):
        for n in range(done, done + sizes[table]):
            i, j = first + pairs[n, 0], first + pairs[n, 1]
            columns[starts[i + 1]], entries[starts[i + 1]] = j, stated[n]
            starts[i + 1] += 1
            if i != j:
                columns[starts[j + 1]], entries[starts[j + 1]] = i, stated[n]
                starts[j + 1] += 1
        first, done = first + heights[table], done + sizes[table]
    return starts[:-1], columns, entries


@kernel
def _strand(nodes: Ints, row_ends: Ints, borrowed: Bools, frames: Ints, out: Bools) -> None:
    """`out` comes with the factors' coordinates that borrow."""
    first_row = len(nodes) - len(row_ends)
    for n in range(len(nodes)):
        borrows, apart = out[n], frames[nodes[n, 0]] == NOWHERE
        for k in range(nodes.shape[1]):
            if nodes[n, k] >= 0:
                apart |= frames[nodes[n, k]] != frames[nodes[n, 0]] or nodes[n, k] == 0
                if n >= first_row:
                    end = row_ends[n - first_row, k]
                    borrows |= end < 0 or borrowed[end]
        out[n] = borrows and apart
