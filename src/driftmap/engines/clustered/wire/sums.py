"""Sums and terms as bytes. A sum of sums is a sum, and an increment is one too: `compose` adds them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire import table_columns, tables
from driftmap.engines.clustered.wire.bits import pack, unpack_many
from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

TICKS_PER_S = 16
Life = tuple[int, int]  # A robot, and one of its lives.
Rows = Sequence[Sequence[int]]  # Of robot, first seq and last seq.

_RANGES, _REJECTED, _NEEDS, _COPIES, _TICKS = 1, 5, 9, 13, 17  # Each is four columns, after the share's own.
_TABLE = 21
_SHARE_COLUMNS = _TABLE + table_columns.COLUMNS
_HEAD_COLUMNS = 3
_SUM_COLUMNS = _HEAD_COLUMNS + 2 * _SHARE_COLUMNS


class Account(NamedTuple):
    """The measurements behind a table. Each list is rows of robot, first and last, in order."""

    ranges: Ints  # Of the seqs that it covers.
    rejected: Ints
    needs: Ints
    copies: Ints  # Of surveys, each twice: see `copies`.
    ticks: Ints  # For each robot, twice: when it stored its newest one that is in use.
    misfit: int
    redundancy: int

    @classmethod
    def empty(cls) -> "Account":
        none = np.empty((0, 3), dtype=np.int64)
        return cls(none, none, none, none, none, 0, 0)

    @property
    def size(self) -> int:
        return int((self.ranges[:, 2] - self.ranges[:, 1]).sum()) + len(self.ranges)


class Share(NamedTuple):
    """Some evidence: a term, or one of the two sums of a place."""

    account: Account
    table: WholeTable

    @classmethod
    def empty(cls) -> "Share":
        return cls(Account.empty(), WholeTable.empty())


class Head(NamedTuple):
    dim: int
    custodian: Life | None  # None in an increment that leaves it as it was.
    absorbed: tuple[int, ...] = ()  # The other sums that have been added to this one.


class Outline(NamedTuple):
    """All of a body but its numbers, in plain lists, which are quicker than arrays at this size."""

    head: Head
    landmarks: list[int]  # Of its inner side.
    ranges: tuple[Rows, Rows]  # By side.
    rejected: Rows
    needs: Rows
    copies: Rows


class Unpacked:
    """Bodies of one sum, oldest first. Each part of their total is worked out only if it is asked for.

    Side 0 is the place's sum, which needs nothing. Side 1 is its boundary sum: what joins it to other places.
    """

    def __init__(self, bodies: Sequence[bytes]) -> None:
        self._values, self._starts = unpack_many(bodies)
        self._firsts = np.arange(len(bodies)) * _SUM_COLUMNS
        if len(self._starts) != len(bodies) * _SUM_COLUMNS + 1:
            raise ValueError("these are not the bytes of a sum")

    def head(self) -> Head:
        heads = [outline.head for outline in self.outlines()]
        custodian = next((head.custodian for head in reversed(heads) if head.custodian), None)
        return Head(heads[0].dim, custodian, tuple(name for head in heads for name in head.absorbed))

    def outlines(self) -> list[Outline]:
        """Of each body by itself. They need not be of one sum."""
        numbers, rows, ends = (part.tolist() for part in _outlines(self._values, self._starts, self._firsts))
        outlines, at, row = [], 0, 0
        for named, absorbed, landmarks, inner, boundary, rejected, needs, copies in ends:
            custodian = (numbers[at + 1], numbers[at + 2]) if named > at + 1 else None
            head = Head(numbers[at] + 2, custodian, tuple(numbers[named:absorbed]))
            ranges = rows[row:inner], rows[inner:boundary]
            lists = rows[boundary:rejected], rows[rejected:needs], rows[needs:copies]
            outlines.append(Outline(head, numbers[absorbed:landmarks], ranges, *lists))
            at, row = landmarks, copies
        return outlines

    def has(self, side: int) -> bool:
        return _has_rows(self._starts, self._side(side) + _RANGES)

    def account(self, side: int) -> Account:
        return Account(*_account(self._values, self._starts, self._side(side)))

    def table(self, side: int) -> WholeTable:
        return table_columns.table_in(self._values, self._starts, self._side(side) + _TABLE)

    def share(self, side: int) -> Share:
        return Share(self.account(side), self.table(side)) if self.has(side) else _NOTHING

    def _side(self, side: int) -> Ints:
        return self._firsts + (_HEAD_COLUMNS + side * _SHARE_COLUMNS)


_NOTHING = Share.empty()
_NO_COLUMNS = [np.empty(0, dtype=np.int64)] * _SHARE_COLUMNS


def encode(head: Head, inner: Share = _NOTHING, boundary: Share = _NOTHING) -> bytes:
    columns = [[head.dim - 2], head.custodian or (), head.absorbed]
    return pack(*columns, *_columns_of(inner), *_columns_of(boundary))


def compose(bodies: Sequence[bytes]) -> bytes:
    """One body for several in a row. It is exact, so any grouping gives the same bytes."""
    total = Unpacked(bodies)
    return encode(total.head(), total.share(0), total.share(1))


def _columns_of(share: Share) -> list[Ints]:
    account = share.account
    if not len(account.ranges):
        return _NO_COLUMNS
    newest = int(account.ticks[:, 1].max(initial=0))
    ages = account.ticks.copy()
    ages[:, 1:] = newest - ages[:, 1:]
    lists = [column for rows in (*account[:4], ages) for column in _list_columns(rows)]
    own = [newest, account.misfit, account.redundancy] if account.redundancy else [newest]
    return [np.array(own), *lists, *table_columns.columns_of(share.table)]


@compiled
def _list_columns(rows: Ints) -> tuple[Ints, Ints, Ints, Ints]:
    """The gaps between robots, each robot's first number, the gaps between its rows, and their lengths."""
    robots, firsts, gaps = np.empty(len(rows), np.int64), [0][:0], [0][:0]
    for i in range(len(rows)):
        robots[i] = rows[i, 0] - (rows[i - 1, 0] if i else 0)
        if i and not robots[i]:
            gaps.append(rows[i, 1] - rows[i - 1, 2] - 2)
        else:
            firsts.append(rows[i, 1])
    return robots, np.array(firsts), np.array(gaps), rows[:, 2] - rows[:, 1]


@compiled
def _has_rows(starts: Ints, columns: Ints) -> bool:
    return bool((starts[columns + 1] > starts[columns]).any())


@compiled
def _list(values: Ints, starts: Ints, columns: Ints) -> Ints:
    rows, count = np.empty(((starts[columns + 1] - starts[columns]).sum(), 3), np.int64), 0
    for column in columns:
        robot, first, gap = 0, starts[column + 1], starts[column + 2]
        for i in range(starts[column + 1] - starts[column]):
            step = values[starts[column] + i]
            if i and not step:
                start, gap = rows[count - 1, 2] + 2 + values[gap], gap + 1
            else:
                start, first = values[first], first + 1
            robot += step
            rows[count, 0], rows[count, 1] = robot, start
            rows[count, 2], count = start + values[starts[column + 3] + i], count + 1
    return rows


@compiled
def _outlines(values: Ints, starts: Ints, firsts: Ints) -> tuple[Ints, Ints, Ints]:
    """Each body's head and landmarks, and its lists, end to end; and where each of those ends."""
    numbers, rows, at, row = np.empty(len(values), np.int64), np.empty((len(values) // 3, 3), np.int64), 0, 0
    ends = np.empty((len(firsts), 8), np.int64)
    for n, first in enumerate(firsts):
        inner, boundary = first + _HEAD_COLUMNS, first + _HEAD_COLUMNS + _SHARE_COLUMNS
        ends[n, 0] = at + starts[first + 2] - starts[first]
        for i in range(starts[first], starts[inner]):
            numbers[at], at = values[i], at + 1
        ends[n, 1] = at
        for i in range(starts[inner + _TABLE], starts[inner + _TABLE + 2]):
            numbers[at], at = values[i] + (numbers[at - 1] + 1 if at > ends[n, 1] else 0), at + 1
        ends[n, 2] = at
        lists = np.array([inner + _RANGES, boundary + _RANGES, inner + _REJECTED, boundary + _REJECTED])
        needs, copies = np.array([boundary + _NEEDS]), np.array([inner + _COPIES, boundary + _COPIES])
        for place, columns in enumerate((lists[:1], lists[1:2], lists[2:], needs, copies)):
            for robot, low, high in _list(values, starts, columns):
                rows[row, 0], rows[row, 1], rows[row, 2], row = robot, low, high, row + 1
            ends[n, 3 + place] = row
    return numbers[:at], rows[:row], ends


@compiled
def merged_rows(rows: Ints, by_robot: bool = False) -> Ints:
    """Rows of robot, first and last, in order and joined where they touch; or else just each robot's last."""
    if len(rows) < 2:
        return rows
    order = np.argsort(rows[:, 1], kind="mergesort")
    order = order[np.argsort(rows[:, 0][order], kind="mergesort")]
    out, count = np.empty_like(rows), 0
    for i in order:
        same = count > 0 and rows[i, 0] == out[count - 1, 0]
        if same and not by_robot and rows[i, 1] <= out[count - 1, 2] + 1:
            out[count - 1, 2] = max(out[count - 1, 2], rows[i, 2])
        else:
            count += 0 if same and by_robot else 1
            out[count - 1, 0], out[count - 1, 1], out[count - 1, 2] = rows[i, 0], rows[i, 1], rows[i, 2]
    return out[:count]


@compiled
def _account(values: Ints, starts: Ints, columns: Ints) -> tuple[Ints, Ints, Ints, Ints, Ints, int, int]:
    ticks, count, misfit, redundancy = _list(values, starts, columns + _TICKS), 0, 0, 0
    for column in columns:
        own = starts[column]
        for _ in range(starts[column + _TICKS + 1] - starts[column + _TICKS]):
            ticks[count, 1] = ticks[count, 2] = values[own] - ticks[count, 1]
            count += 1
        if starts[column + 1] - own > 1:
            misfit, redundancy = misfit + values[own + 1], redundancy + values[own + 2]
    ranges = merged_rows(_list(values, starts, columns + _RANGES), False)
    rejected = merged_rows(_list(values, starts, columns + _REJECTED), False)
    needs = merged_rows(_list(values, starts, columns + _NEEDS), False)
    copies = merged_rows(_list(values, starts, columns + _COPIES), False)
    return ranges, rejected, needs, copies, merged_rows(ticks, True), misfit, redundancy


def added(shares: Sequence[Share]) -> Share:
    """The sum of shares that don't overlap."""
    if len(shares) < 2:
        return shares[0] if shares else _NOTHING
    *lists, ticks, misfits, redundancies = zip(*(share.account for share in shares), strict=True)
    ranges, rejected, needs, copies = (merged_rows(np.concatenate(rows), False) for rows in lists)
    newest = merged_rows(np.concatenate(ticks), True)
    account = Account(ranges, rejected, needs, copies, newest, sum(misfits), sum(redundancies))
    return Share(account, tables.added(*(share.table for share in shares)))
