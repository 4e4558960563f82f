"""Sums and terms as bytes. Each body leads from one version to a later one, and the first from nothing.

It can be read only by a robot that has the version that it starts from, which is why it is short.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from driftmap.engines.clustered.wire import tables
from driftmap.engines.clustered.wire.coder import READING, WRITING, Coder, frame_at, framed, written
from driftmap.engines.clustered.wire.headings import (
    ACCOUNT_PARTS,
    NO_GAINS,
    NO_HEADING,
    code_accounts,
    joined,
)
from driftmap.engines.clustered.wire.packed_rows import Listed, meeting, pack, unpack
from driftmap.engines.clustered.wire.parts import packed
from driftmap.engines.clustered.wire.table_versions import (
    NO_TABLES,
    code_tables,
    counted,
    uncounted,
)
from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

TICKS_PER_S = 16
MOST_UNREAD = 8  # Halves with tables. Several are read in little more time than one, from a cold cache.
MOST_BUNDLED_BYTES = 250  # Composing so few would save less than reading the sum from its first body costs.
MOST_PLAIN_ROWS = 256  # Of a held account's ranges and needs. More are packed, to an eighth of their size.
_BUNDLE = 255  # In place of the length of a first half: whole bodies follow, each in a frame.
Life = tuple[int, int]  # A robot, and one of its lives.
Rows = Sequence[Sequence[int]]  # Of robot, first seq and last seq.


class Account(NamedTuple):
    """The measurements behind a table. Each list is rows of robot, first and last, in order.

    The lists grow with every pass, so a sum that is held keeps them packed.
    """

    ranges: Ints  # Of the seqs that it covers.
    listed_rejected: Listed
    needs: Ints
    listed_copies: Listed  # Of surveys, each twice: see `copies`.
    ticks: Ints  # For each robot, twice: when it stored its newest one that is in use.
    misfit: int
    redundancy: int

    @classmethod
    def empty(cls) -> "Account":
        none = np.empty((0, 3), dtype=np.int64)
        return cls(none, none, none, none, none, 0, 0)

    @property
    def rejected(self) -> Ints:
        return unpack(self.listed_rejected)

    @property
    def copies(self) -> Ints:
        return unpack(self.listed_copies)

    @property
    def lists(self) -> tuple[Ints, Ints, Ints, Ints]:
        return self.ranges, self.rejected, self.needs, self.copies

    def packed(self) -> "Account":
        """It keeps no larger array alive."""
        ranges, rejected, needs, copies, ticks, misfit, redundancy = self
        rest = pack(copies), ticks.copy(), misfit, redundancy
        if isinstance(self, _LongAccount) or len(ranges) + len(needs) > MOST_PLAIN_ROWS:
            return _LongAccount._make((pack(ranges), pack(rejected), pack(needs), *rest))
        return Account(ranges.copy(), pack(rejected), needs.copy(), *rest)

    @property
    def has_needs(self) -> bool:
        return bool(len(self[2]))

    def ranges_near(self, wanted: Ints) -> Ints:
        """At least those that overlap any of the wanted rows."""
        return meeting(self[0], wanted) if isinstance(self, _LongAccount) else self.ranges

    @property
    def size(self) -> int:
        ranges = self.ranges
        return int((ranges[:, 2] - ranges[:, 1]).sum()) + len(ranges)


class _LongAccount(Account):
    """Its ranges and needs are packed too, and are unpacked for whoever asks."""

    __slots__ = ()

    @property
    def ranges(self) -> Ints:
        return unpack(self[0])

    @property
    def needs(self) -> Ints:
        return unpack(self[2])


def own_and_other_needs(term: Account) -> tuple[Rows, Rows]:
    """Only terms and sums meet a term's needs of its owner's path. A closure's peer's path may be raw."""
    needs, owner = term.needs.tolist(), term.ranges[0, 0] if len(term.needs) else -1
    return [row for row in needs if row[0] == owner], [row for row in needs if row[0] != owner]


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
    # The names of what has been added to it: other sums, and the authors of its terms (see `lineage`).
    absorbed: tuple[int, ...] = ()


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


class Gains:
    """The parts of both sides' accounts."""

    __slots__ = ("numbers",)

    def __init__(self, numbers: Ints = NO_GAINS) -> None:
        self.numbers = numbers

    def outline(self) -> Outline:
        flat = self.numbers.tolist()
        lists = [[flat[at : at + 3] for at in range(flat[n], flat[n + 1], 3)] for n in _OUTLINED]
        return Outline.of(lists[:4], lists[4:])

    def account(self, side: int) -> Account:
        starts = self.numbers[side * ACCOUNT_PARTS : (side + 1) * ACCOUNT_PARTS + 1].tolist()
        rows, (a, b, c, d) = self.numbers[starts[0] : starts[5]].reshape(-1, 3), starts[1:5]
        a, b, c, d = (a - starts[0]) // 3, (b - starts[0]) // 3, (c - starts[0]) // 3, (d - starts[0]) // 3
        misfit, redundancy = self.numbers[starts[5] : starts[6]].tolist()
        return Account(rows[:a], rows[a:b], rows[b:c], rows[c:d], rows[d:], misfit, redundancy)

    def plus(self, later: Sequence["Gains"]) -> "Gains":
        return Gains(joined(np.concatenate([gains.numbers for gains in (self, *later)])))


_NOTHING = Share.empty()
_OUTLINED = *range(4), *range(ACCOUNT_PARTS, ACCOUNT_PARTS + 4)


class Version:
    """A sum's head and tables at one time, and what its accounts gained in the bodies that were read last.

    Side 0 is the place's sum, which needs nothing. Side 1 is its boundary sum: what joins it to other places.
    """

    __slots__ = ("_heading", "_tables", "_unread", "gains")

    def __init__(
        self,
        heading: Ints = NO_HEADING,
        gains: Ints = NO_GAINS,
        tables: Ints = NO_TABLES,
        unread: Sequence[bytes] = (),
    ) -> None:
        """By default, the version that a first body starts from."""
        self._heading, self.gains, self._tables, self._unread = heading, Gains(gains), tables, unread

    @classmethod
    def of(cls, head: Head, inner: Share, boundary: Share) -> "Version":
        """Each share is a side's whole table, which is rounded, and what its account gains."""
        first = [head.dim, *(head.custodian or (-1, 0)), len(inner.table.landmarks), 0]
        gains = [
            part for account, _ in (inner, boundary) for part in (*account.lists, account.ticks, account[5:])
        ]
        parts = [part for _, table in (inner, boundary) for part in (table[0], *counted(*table[1:]))]
        return cls(packed([first, head.absorbed, ()]), packed(gains), packed(parts))

    def after(self, bodies: Sequence[bytes], with_gains: bool = True) -> "Version":
        """Their tables are read when they are asked for."""
        firsts, unread = [], []
        for body in _unbundled(bodies):
            stop = frame_at(body, 0)[1]
            firsts.append(body[:stop])
            unread.append(framed(body[stop:]))
        data = b"".join(firsts)
        _, heading, gains = code_accounts(READING, self._heading, NO_HEADING, NO_GAINS, data, with_gains)
        gains = NO_GAINS if not len(gains) else gains if len(firsts) == 1 else joined(gains)
        if len(self._unread) >= MOST_UNREAD:
            self._read()
        return Version(heading, gains, self._tables, [*self._unread, *unread])

    def since(self, earlier: "Version") -> bytes:
        """The body that leads here from that version, whose every landmark and row this one has."""
        first, second = (written(coder).tobytes() for coder in self.coders(earlier, WRITING))
        return framed(first) + second

    def coders(self, earlier: "Version", mode: int) -> tuple[Coder, Coder]:
        gains, frame = self.gains.numbers, framed(b"")
        return (
            code_accounts(mode, earlier._heading, self._heading, gains, frame, True)[0],
            code_tables(mode, earlier._read(), self._read(), frame)[0],
        )

    def head(self) -> Head:
        return self.heading()[0]

    def heading(self) -> tuple[Head, int]:
        """And how many landmarks the inner side has, with no need to read the tables."""
        _, _, _, _, dim, robot, life, landmarks, _, *absorbed = self._heading[: self._heading[2]].tolist()
        return Head(dim, (robot, life) if robot >= 0 else None, tuple(absorbed)), landmarks

    def landmarks(self) -> Ints:
        """Of the inner side."""
        numbers = self._read()
        return numbers[numbers[0] : numbers[1]].copy()

    def table(self, side: int) -> WholeTable:
        return WholeTable(*uncounted(self._read(), side))

    def share(self, side: int) -> Share:
        """After all of a sum's bodies."""
        return Share(self.gains.account(side), self.table(side))

    def _read(self) -> Ints:
        """Every robot keeps every sum's tables, so they are kept in half the bits if they fit."""
        tables = self._tables.astype(np.int64, copy=False)
        if self._unread:
            tables = code_tables(READING, tables, NO_TABLES, b"".join(self._unread))[1]
            narrow: Any = tables.astype(np.int32)
            self._tables, self._unread = narrow if (narrow == tables).all() else tables, ()
        return tables


def _unbundled(bodies: Sequence[bytes]) -> list[bytes]:
    plain = []
    for body in bodies:
        if body[0] != _BUNDLE:
            plain.append(body)
            continue
        at = 1
        while at < len(body):
            start, at = frame_at(body, at)
            plain.append(body[start:at])
    return plain


def encode(head: Head, inner: Share = _NOTHING, boundary: Share = _NOTHING) -> bytes:
    """A first body."""
    return Version.of(head, inner, boundary).since(Version())


def decode(bodies: Sequence[bytes]) -> Version:
    return Version().after(bodies)


def compose(earlier: Sequence[bytes], runs: Sequence[Sequence[bytes]]) -> list[bytes]:
    """One body for each run of them. A long run's depends only on the versions at its ends."""
    version, unread, bodies = Version(), list(earlier), list[bytes]()
    for run in runs:
        if len(run) == 1 or sum(map(len, run)) <= MOST_BUNDLED_BYTES:
            unread += run
            bodies.append(
                run[0] if len(run) == 1 else bytes([_BUNDLE]) + b"".join(map(framed, _unbundled(run)))
            )
        else:
            start = version.after(unread, with_gains=False)
            start.landmarks()  # Reads its tables, once for both.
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
    ranges, rejected, needs, copies = map(_united, lists)
    newest = merged_rows(np.concatenate(ticks), True)
    return Account(unpack(ranges), rejected, unpack(needs), copies, newest, sum(misfits), sum(redundancies))


def _united(lists: Sequence[Listed]) -> Listed:
    if isinstance(lists[0], bytes) and not any(map(len, lists[1:])):
        return lists[0]
    return merged_rows(np.concatenate([*map(unpack, lists)]), False)


def added(shares: Sequence[Share]) -> Share:
    """The same for shares. It is not rounded."""
    if len(shares) < 2:
        return shares[0] if shares else _NOTHING
    accounts, some = zip(*shares, strict=True)
    return Share(accounted(accounts), tables.added(*some))
