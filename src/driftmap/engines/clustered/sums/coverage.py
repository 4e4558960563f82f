"""A set of measurements that refuses to take one twice. All that a robot believes passes through one.

A term has a few rows, which are quickest as lists. A sum's may be a shift long, and go through kernels.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from itertools import pairwise, starmap

import numpy as np

from driftmap.engines.clustered.wire.packed_rows import NO_ROWS, Listed, meeting
from driftmap.engines.clustered.wire.sums import Rows, merged_rows
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import within
from driftmap.system.compiling import compiled

_STOP = np.array([0, 1], dtype=np.int64)
LAST_SEQ = 2**62
_FEW_ROWS = 64
_NO_BOUNDS = array("q")


class Coverage:
    def __init__(self) -> None:
        self._bounds: dict[int, array[int]] = {}  # By robot: where each range starts, and has ended.
        self._unshared: set[int] = set()  # The robots whose bounds no copy has, so that they may be changed.
        self.sizes: dict[int, int] = {}

    @classmethod
    def of(cls, rows: Ints) -> "Coverage":
        """From rows that are in order and don't touch."""
        coverage = cls()
        for robot, bounds, size in _by_robot(rows):
            coverage._bounds[robot], coverage.sizes[robot] = bounds, size
        return coverage

    @classmethod
    def of_all(cls, some: Sequence[Ints]) -> "Coverage":
        """From any rows."""
        return cls.of(united(some))

    def copy(self) -> "Coverage":
        twin = Coverage()
        twin._bounds, twin.sizes, self._unshared = self._bounds.copy(), self.sizes.copy(), set()
        return twin

    def meets(self, rows: Rows | Ints) -> bool:
        """Whether it has any of them."""
        if len(rows) > _FEW_ROWS:
            return rows_meet(many := _merged(rows), self._near(many))
        for robot, first, last in _listed(rows):
            own = self._bounds.get(robot, ())
            if (at := bisect_right(own, first)) % 2 or (at < len(own) and own[at] <= last):
                return True
        return False

    def has(self, robot: int, first: int, last: int) -> bool:
        own = self._bounds.get(robot, ())
        return bool((at := bisect_right(own, first)) % 2) and last < own[at]

    def has_all(self, rows: Rows | Ints) -> bool:
        if len(rows) > _FEW_ROWS:
            return not len(self.lacking(_merged(rows)))
        return all(starmap(self.has, _listed(rows)))

    def lacking(self, rows: Ints) -> Ints:
        """What those merged rows hold, and it doesn't."""
        return without_rows(rows, self._near(rows)) if len(rows) else rows

    def take(self, rows: Rows | Ints) -> bool:
        """Adds them all, unless it has one of them already."""
        if self.meets(rows := _merged(rows) if len(rows) > _FEW_ROWS else _listed(rows)):
            return False
        self._flip(rows, 1)
        return True

    def release(self, rows: Rows | Ints) -> None:
        """Takes out what `take` put in."""
        self._flip(rows, -1)

    def without(self, other: "Coverage") -> Ints:
        """The rows that it has and the other lacks. Two beliefs mostly differ in few, at the end."""
        robots = sorted(x for x, own in self._bounds.items() if own is not other._bounds.get(x))
        ours, theirs = [], []
        for robot in robots:
            alike = _alike(own := self._bounds[robot], bounds := other._bounds.get(robot, _NO_BOUNDS))
            ours.append(own[alike:])
            theirs.append(bounds[alike:])
        return without_rows(_as_rows(robots, ours), _as_rows(robots, theirs))

    def tails(self, size: int) -> Ints:
        """A row for each robot, from that many seqs before the end of its last range, and without an end."""
        ends = ((robot, own[-1] if own else 0) for robot, own in sorted(self._bounds.items()))
        return np.array([(x, max(end - size, 0), LAST_SEQ) for x, end in ends], np.int64).reshape(-1, 3)

    def ranges(self, robot: int) -> Ints:
        return np.array(self._bounds.get(robot, ()), dtype=np.int64).reshape(-1, 2) - _STOP

    def rows(self) -> Ints:
        robots = sorted(self._bounds)
        return _as_rows(robots, [self._bounds[robot] for robot in robots])

    def covers(self, robot: int, seqs: Ints | Sequence[int]) -> Bools:
        return within(self.ranges(robot), np.asarray(seqs, dtype=np.int64))

    def _spans(self, rows: Ints) -> dict[int, slice]:
        """By robot: its bounds of the ranges that meet or touch the stretch in which those rows lie."""
        starts, spans = _starts(rows), {}
        stretches = zip(rows[starts[:-1], :2].tolist(), rows[starts[1:] - 1, 2].tolist(), strict=True)
        for (robot, first), last in stretches:
            own = self._bounds.get(robot, _NO_BOUNDS)
            spans[robot] = slice(bisect_left(own, first) & ~1, bisect_right(own, last + 1) + 1 & ~1)
        return spans

    def _near(self, rows: Ints) -> Ints:
        spans = self._spans(rows)
        return _as_rows([*spans], [self._bounds.get(x, _NO_BOUNDS)[span] for x, span in spans.items()])

    def _flip(self, rows: Rows | Ints, sign: int) -> None:
        if len(rows) > _FEW_ROWS:
            self._flip_many(_merged(rows), sign)
            return
        for robot, first, last in _listed(rows):
            own = self._own(robot)
            self.sizes[robot] = self.sizes.get(robot, 0) + sign * (last - first + 1)
            for bound in first, last + 1:
                if (at := bisect_left(own, bound)) < len(own) and own[at] == bound:
                    del own[at]
                else:
                    own.insert(at, bound)

    def _flip_many(self, rows: Ints, sign: int) -> None:
        near, spans = self._near(rows), self._spans(rows)
        after = Coverage.of(united([near, rows]) if sign > 0 else without_rows(near, rows))
        for robot, _, size in _by_robot(rows):
            self._own(robot)[spans[robot]] = after._bounds.get(robot, _NO_BOUNDS)
            self.sizes[robot] = self.sizes.get(robot, 0) + sign * size

    def _own(self, robot: int) -> "array[int]":
        if robot not in self._unshared:
            self._unshared.add(robot)
            self._bounds[robot] = self._bounds.get(robot, _NO_BOUNDS)[:]
        return self._bounds[robot]


def _listed(rows: Rows | Ints) -> Rows:
    return rows.tolist() if isinstance(rows, np.ndarray) else rows


def _merged(rows: Rows | Ints) -> Ints:
    return united([np.asarray(rows, dtype=np.int64)])


def _starts(rows: Ints) -> Ints:
    """Where each robot's rows begin, and then where the last one's end."""
    return np.concatenate([[0], np.flatnonzero(rows[1:, 0] != rows[:-1, 0]) + 1, [len(rows)]])


def _by_robot(rows: Ints) -> Iterator[tuple[int, "array[int]", int]]:
    """Each with its bounds, and how many measurements lie within them."""
    if len(rows):
        bounds, starts = rows[:, 1:] + _STOP, _starts(rows)
        sizes = np.add.reduceat(bounds[:, 1] - bounds[:, 0], starts[:-1]).tolist()
        each = (array("q", bounds[start:stop].tobytes()) for start, stop in pairwise(starts.tolist()))
        yield from zip(rows[starts[:-1], 0].tolist(), each, sizes, strict=True)


def _alike(one: "array[int]", other: "array[int]") -> int:
    """A number of bounds, of whole ranges, with which both begin."""
    if (count := min(len(one), len(other))) <= 2 * _FEW_ROWS:
        return 0
    differs = np.frombuffer(one, np.int64, count) != np.frombuffer(other, np.int64, count)
    return int(differs.argmax()) & ~1 if differs.any() else count


def _as_rows(robots: list[int], bounds: list["array[int]"]) -> Ints:
    pairs = np.frombuffer(b"".join(bounds), np.int64).reshape(-1, 2)
    rows = np.empty((len(pairs), 3), np.int64)
    rows[:, 0] = np.repeat(np.array(robots, np.int64), [len(own) // 2 for own in bounds])
    rows[:, 1], rows[:, 2] = pairs[:, 0], pairs[:, 1] - 1
    return rows


def united(some: Sequence[Ints]) -> Ints:
    return merged_rows(np.concatenate([NO_ROWS, *some]), False)


def rows_meet(one: Ints, other: Ints) -> bool:
    """Whether two lists of merged rows have a measurement in common. It bisects the longer."""
    fewer, more = (one, other) if len(one) < len(other) else (other, one)
    return without_rows(fewer, more).tobytes() != fewer.tobytes()


def within_rows(rows: Ints, wanted: Ints) -> Ints:
    """What two lists of merged rows have in common. The first may be far longer."""
    return without_rows(wanted, without_rows(wanted, rows))


def doubled_robots(some: Sequence[Ints], union: Ints) -> list[int]:
    """Those of whose measurements two lists have one. It is given what they have together."""
    if sum(_size(rows) for rows in some) == _size(union):
        return []
    rows, sizes = np.concatenate(some), Coverage.of(union).sizes
    robots = np.array([*sizes])
    listed = np.zeros(len(robots), np.int64)
    np.add.at(listed, robots.searchsorted(rows[:, 0]), rows[:, 2] - rows[:, 1] + 1)
    return robots[listed > np.array([*sizes.values()])].tolist()


def _size(rows: Ints) -> int:
    return int((rows[:, 2] - rows[:, 1]).sum()) + len(rows)


def highest_without(rows: Ints, lists: Sequence[Listed]) -> Ints:
    """Of each robot, the highest seq in those merged rows that no list has, as a row."""
    plain = united([x for x in lists if not isinstance(x, bytes) and len(x)])
    rows, packed, back = without_rows(rows, plain), [x for x in lists if isinstance(x, bytes) and x], 64
    while True:
        highest = rows[np.flatnonzero(np.diff(rows[:, 0], append=-1))][:, [0, 2, 2]].copy()
        near = highest - (0, back, 0)
        found = united([meeting(x, near) for x in packed])
        if len(without_rows(highest, found)) == len(highest):
            return highest
        rows, back = without_rows(rows, found), min(16 * back, 2**62)


@compiled
def without_rows(rows: Ints, others: Ints) -> Ints:
    """What those merged rows of robot, first and last hold, and the others don't.

    Each search gallops on from the last, so two long lists cost one pass, and a short one a few bisections.
    """
    out, count, at = np.empty((len(rows) + len(others), 3), np.int64), 0, 0
    for n in range(len(rows)):
        robot, first, last = rows[n, 0], rows[n, 1], rows[n, 2]
        at = max(at - 1, 0)
        if at and (others[at - 1, 0], others[at - 1, 2]) >= (robot, first):
            at = 0
        high, leap = at, 1
        while high < len(others) and (others[high, 0], others[high, 2]) < (robot, first):
            at, high, leap = high + 1, min(high + leap, len(others)), 2 * leap
        while at < high:
            middle = (at + high) // 2
            if (others[middle, 0], others[middle, 2]) < (robot, first):
                at = middle + 1
            else:
                high = middle
        while at < len(others) and others[at, 0] == robot and others[at, 1] <= last:
            if first < others[at, 1]:
                out[count, 0], out[count, 1], out[count, 2], count = (
                    robot,
                    first,
                    others[at, 1] - 1,
                    count + 1,
                )
            first, at = others[at, 2] + 1, at + 1
        if first <= last:
            out[count, 0], out[count, 1], out[count, 2], count = robot, first, last, count + 1
    return out[:count] if 2 * count > len(out) else out[:count].copy()
