"""Sums and terms as bytes. Each body leads from one version to a later one, and the first from nothing.

It can be read only by a robot that has the version that it starts from, which is why it is short.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire import tables, versions
from driftmap.engines.clustered.wire.coder import PRIORS, WRITING, reader, writer, written
from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.engines.clustered.wire.versions import ACCOUNT_PARTS, GAINS, TABLE_PARTS, TABLES, WIDTHS
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

TICKS_PER_S = 16
Life = tuple[int, int]  # A robot, and one of its lives.
Rows = Sequence[Sequence[int]]  # Of robot, first seq and last seq.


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
    custodian: Life | None  # None in a term for a sum that has one.
    absorbed: tuple[int, ...] = ()  # The other sums that have been added to this one.


class Outline(NamedTuple):
    """What a sum's accounts have gained, in plain lists, which are quicker than arrays at this size."""

    ranges: tuple[Rows, Rows]  # By side.
    rejected: Rows
    needs: Rows
    copies: Rows

    @classmethod
    def of(cls, inner: Sequence[list[list[int]]], boundary: Sequence[list[list[int]]]) -> "Outline":
        """From the first four lists of each."""
        return cls((inner[0], boundary[0]), inner[1] + boundary[1], boundary[2], inner[3] + boundary[3])


class Gains(NamedTuple):
    """The parts of both sides' accounts, end to end."""

    starts: list[int]
    numbers: Ints

    def outline(self) -> Outline:
        lists = [
            self.numbers[start:stop].reshape(-1, 3).tolist() if start < stop else []
            for first in (0, ACCOUNT_PARTS)
            for start, stop in pairwise(self.starts[first : first + 5])
        ]
        return Outline.of(lists[:4], lists[4:])

    def account(self, side: int) -> Account:
        *lists, fit = (
            self.numbers[a:b] for a, b in pairwise(self.starts[side * ACCOUNT_PARTS :][: ACCOUNT_PARTS + 1])
        )
        ranges, rejected, needs, copies, ticks = (rows.reshape(-1, 3) for rows in lists)
        return Account(ranges, rejected, needs, copies, ticks, *fit.tolist())

    def plus(self, later: Sequence["Gains"]) -> "Gains":
        """It costs little more than a copy of itself, however long the shift has made it."""
        starts = np.array([gains.starts for gains in (self, *later)])
        ends, numbers = versions.joined(starts, np.concatenate([gains.numbers for gains in (self, *later)]))
        return Gains(ends.tolist(), numbers)

    def beyond(self, earlier: "Gains") -> Outline:
        """What it has that those lack, which are all among its own."""
        inner, boundary = (
            [*map(np.ndarray.tolist, map(versions.lacking, self.account(n)[:4], earlier.account(n)[:4]))]
            for n in (0, 1)
        )
        return Outline.of(inner, boundary)


_NOTHING = Share.empty()


class Version:
    """A sum's head and tables at one time, and what its accounts gained in the bodies that were read last.

    Side 0 is the place's sum, which needs nothing. Side 1 is its boundary sum: what joins it to other places.
    """

    __slots__ = ("numbers",)

    def __init__(self, numbers: Ints = versions.NOTHING) -> None:
        """By default, the version that a first body starts from."""
        self.numbers = numbers

    @classmethod
    def of(cls, head: Head, inner: Share, boundary: Share) -> "Version":
        """Each share is a side's whole table, which is rounded, and what its account gains."""
        parts: list[object] = [[head.dim, *(head.custodian or (-1, 0)), 0], head.absorbed, ()]
        for table in inner.table, boundary.table:
            parts += [table.landmarks, *versions.counted(*table[1:])]
        for account in inner.account, boundary.account:
            parts += [*account[:5], account[5:]]
        return cls(versions.packed([np.asarray(part, np.int64).ravel() for part in parts]))

    def after(self, bodies: Sequence[bytes], with_gains: bool = True) -> "Version":
        numbers, keep = self.numbers, versions.OWN_GAINS if with_gains else versions.NO_GAINS
        for body in bodies:
            numbers = versions.code(reader(PRIORS, bytes(body)), numbers, versions.NOTHING, keep)
            keep = keep and versions.ALL_GAINS
        return Version(numbers)

    def since(self, earlier: "Version") -> bytes:
        """The body that leads here from that version, whose every landmark and row this one has."""
        coder = writer(PRIORS, len(self.numbers) + len(earlier.numbers), WRITING)
        versions.code(coder, earlier.numbers, self.numbers, versions.OWN_GAINS)
        return written(coder).tobytes()

    def head(self) -> Head:
        numbers = self.numbers
        dim, robot, life, _, *absorbed = numbers[
            numbers[versions.HEAD] : numbers[versions.ABSORBED + 1]
        ].tolist()
        return Head(dim, (robot, life) if robot >= 0 else None, tuple(absorbed))

    def gains(self) -> Gains:
        starts = self.numbers[GAINS : len(WIDTHS) + 1]
        return Gains((starts - starts[0]).tolist(), self.numbers[starts[0] :].copy())

    def landmarks(self) -> Ints:
        """Of the inner side. It is a view, which keeps the whole version in memory."""
        return self.numbers[self.numbers[TABLES] : self.numbers[TABLES + 1]]

    def table(self, side: int) -> WholeTable:
        landmarks, rows, entries = self._parts(TABLES + side * TABLE_PARTS, TABLE_PARTS)
        return WholeTable(landmarks.ravel(), *versions.uncounted(rows, entries))

    def share(self, side: int) -> Share:
        """After all of a sum's bodies."""
        return Share(self.gains().account(side), self.table(side))

    def _parts(self, first: int, count: int) -> list[Ints]:
        starts = self.numbers[first : first + count + 1].tolist()
        return [
            self.numbers[start:stop].reshape(-1, width).copy()
            for start, stop, width in zip(starts, starts[1:], WIDTHS[first:], strict=False)
        ]


def encode(head: Head, inner: Share = _NOTHING, boundary: Share = _NOTHING) -> bytes:
    """A first body."""
    return Version.of(head, inner, boundary).since(Version())


def decode(bodies: Sequence[bytes]) -> Version:
    return Version().after(bodies)


def compose(earlier: Sequence[bytes], runs: Sequence[Sequence[bytes]]) -> list[bytes]:
    """One body for each run of them. It depends only on the versions at its ends."""
    version, unread, bodies = Version(), list(earlier), list[bytes]()
    for run in runs:
        if len(run) == 1:
            unread += run
            bodies += run
        else:
            start = version.after(unread, with_gains=False)
            version, unread = start.after(run), []
            bodies.append(version.since(start))
    return bodies


@compiled
def _in_order(rows: Ints) -> Ints:
    """A merge of the runs that are in order already, of which there are few however many the rows."""
    order, spare, stops = np.arange(len(rows)), np.arange(len(rows)), [0][:0]
    for i in range(1, len(rows) + 1):
        if i == len(rows) or (rows[i, 0], rows[i, 1]) < (rows[i - 1, 0], rows[i - 1, 1]):
            stops.append(i)
    while len(stops) > 1:
        start, longer = 0, [0][:0]
        for n in range(0, len(stops), 2):
            middle, stop = stops[n], stops[min(n + 1, len(stops) - 1)]
            a, b = start, middle
            for at in range(start, stop):
                if a == middle or (
                    b < stop
                    and (rows[order[b], 0], rows[order[b], 1]) < (rows[order[a], 0], rows[order[a], 1])
                ):
                    spare[at], b = order[b], b + 1
                else:
                    spare[at], a = order[a], a + 1
            start = stop
            longer.append(stop)
        order, spare, stops = spare, order, longer
    return order


@compiled
def merged_rows(rows: Ints, by_robot: bool = False) -> Ints:
    """Rows of robot, first and last, in order and joined where they touch; or else just each robot's last."""
    if len(rows) < 2:
        return rows
    order = _in_order(rows)
    out, count = np.empty_like(rows), 0
    for i in order:
        same = count > 0 and rows[i, 0] == out[count - 1, 0]
        if same and not by_robot and rows[i, 1] <= out[count - 1, 2] + 1:
            out[count - 1, 2] = max(out[count - 1, 2], rows[i, 2])
        else:
            count += 0 if same and by_robot else 1
            out[count - 1, 0], out[count - 1, 1], out[count - 1, 2] = rows[i, 0], rows[i, 1], rows[i, 2]
    return out[:count]


def accounted(accounts: Sequence[Account]) -> Account:
    """The sum of accounts that don't overlap."""
    *lists, ticks, misfits, redundancies = zip(*accounts, strict=True)
    ranges, rejected, needs, copies = (merged_rows(np.concatenate(rows), False) for rows in lists)
    newest = merged_rows(np.concatenate(ticks), True)
    return Account(ranges, rejected, needs, copies, newest, sum(misfits), sum(redundancies))


def added(shares: Sequence[Share]) -> Share:
    """The same for shares. It is not rounded."""
    if len(shares) < 2:
        return shares[0] if shares else _NOTHING
    accounts, some = zip(*shares, strict=True)
    return Share(accounted(accounts), tables.added(*some))
