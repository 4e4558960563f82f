"""A set of measurements that refuses to take one twice. All that a robot believes passes through one."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import starmap

import numpy as np

from driftmap.engines.clustered.wire.packed_rows import Listed, meeting
from driftmap.engines.clustered.wire.sums import Account, Rows, merged_rows
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import within
from driftmap.system.compiling import compiled

_STOP = np.array([0, 1], dtype=np.int64)


class Coverage:
    def __init__(self) -> None:
        self._bounds: dict[int, array[int]] = {}  # By robot: where each range starts, and has ended.
        self._unshared: set[int] = set()  # The robots whose bounds no copy has, so that they may be changed.
        self.sizes: dict[int, int] = {}

    @classmethod
    def of(cls, rows: Ints) -> "Coverage":
        """From rows that are in order and don't touch."""
        coverage, (robots, starts) = cls(), np.unique(rows[:, 0], return_index=True)
        for robot, own in zip(robots.tolist(), np.split(rows[:, 1:] + _STOP, starts[1:]), strict=False):
            coverage._bounds[robot], coverage.sizes[robot] = (
                array("q", own.tobytes()),
                int(np.diff(own).sum()),
            )
        return coverage

    @classmethod
    def of_all(cls, some: Sequence[Ints]) -> "Coverage":
        """From any rows."""
        return cls.of(united(some))

    def copy(self) -> "Coverage":
        twin = Coverage()
        twin._bounds, twin.sizes, self._unshared = self._bounds.copy(), self.sizes.copy(), set()
        return twin

    def meets(self, rows: Rows) -> bool:
        """Whether it has any of them."""
        for robot, first, last in rows:
            own = self._bounds.get(robot, ())
            if (at := bisect_right(own, first)) % 2 or (at < len(own) and own[at] <= last):
                return True
        return False

    def has(self, robot: int, first: int, last: int) -> bool:
        own = self._bounds.get(robot, ())
        return bool((at := bisect_right(own, first)) % 2) and last < own[at]

    def has_all(self, rows: Rows) -> bool:
        return not rows or all(starmap(self.has, rows))

    def take(self, rows: Rows) -> bool:
        """Adds them all, unless it has one of them already."""
        if self.meets(rows):
            return False
        self._flip(rows, 1)
        return True

    def release(self, rows: Rows) -> None:
        """Takes out what `take` put in."""
        self._flip(rows, -1)

    def ranges(self, robot: int) -> Ints:
        return np.array(self._bounds.get(robot, ()), dtype=np.int64).reshape(-1, 2) - _STOP

    def rows(self) -> Ints:
        robots = sorted(self._bounds)
        each = [self._bounds[robot] for robot in robots]
        owners = np.repeat(np.array(robots, np.int64), [len(own) // 2 for own in each])
        return np.column_stack([owners, np.frombuffer(b"".join(each), np.int64).reshape(-1, 2) - _STOP])

    def covers(self, robot: int, seqs: Ints | Sequence[int]) -> Bools:
        return within(self.ranges(robot), np.asarray(seqs, dtype=np.int64))

    def _flip(self, rows: Rows, sign: int) -> None:
        for robot, first, last in rows:
            if robot not in self._unshared:
                self._unshared.add(robot)
                self._bounds[robot] = array("q", self._bounds.get(robot, ()))
            own = self._bounds[robot]
            self.sizes[robot] = self.sizes.get(robot, 0) + sign * (last - first + 1)
            for bound in first, last + 1:
                if (at := bisect_left(own, bound)) < len(own) and own[at] == bound:
                    del own[at]
                else:
                    own.insert(at, bound)


def united(some: Sequence[Ints]) -> Ints:
    return merged_rows(np.concatenate([Account.empty().ranges, *some]), False)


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
    """What those merged rows of robot, first and last hold, and the others don't."""
    out, count = np.empty((len(rows) + len(others), 3), np.int64), 0
    for n in range(len(rows)):
        robot, first, last = rows[n, 0], rows[n, 1], rows[n, 2]
        at, high = 0, len(others)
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
    return out[:count]
