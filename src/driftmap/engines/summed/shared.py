"""Which measurements the sums and raw records held now account for, without choosing among them."""

from collections.abc import Mapping, Sequence

import numpy as np

from driftmap.engines.summed.raw import RawRecords
from driftmap.engines.summed.sums.delivery import Delivery
from driftmap.engines.summed.sums.holdings import Holdings
from driftmap.engines.summed.wire.sums import Account
from driftmap.model.arrays import Bools, Ints
from driftmap.model.ranges import merged, within


class Shared:
    """The robot's own terms count from when they are addressed."""

    def __init__(
        self, robot: int, holdings: Holdings, raw: RawRecords, delivery: Delivery, lives: Mapping[int, int]
    ) -> None:
        self._robot, self._holdings, self._raw, self._delivery = robot, holdings, raw, delivery
        self.lives = lives

    def summed(self, robot: int) -> Ints:
        """The ranges of its seqs that are in sums, or on their way to one."""
        return _union(self._holdings.ranges(robot), [term.ranges for term in self._terms(robot)])

    def ranges(self, robot: int) -> Ints:
        summed, raw = self.summed(robot), self._raw.ranges(robot)
        return merged(np.vstack([summed, raw])) if len(raw) else summed

    def covers(self, robot: int, seqs: Ints | Sequence[int]) -> Bools:
        return within(self.ranges(robot), np.asarray(seqs, dtype=np.int64))

    def includes(self, robot: int, seqs: Ints) -> Bools:
        return within(self.summed(robot), seqs) & ~within(self.rejected(robot), seqs)

    def rejected(self, robot: int) -> Ints:
        """The ranges of those that are `summed`, but left out."""
        return _union(self._holdings.rejected(robot), [term.rejected for term in self._terms(robot)])

    def total(self) -> int:
        """Of all robots' measurements. A term that is both raw and in a sum counts once."""
        terms = [item for items in self._raw.terms.values() for item in items]
        twice = sum(item.size for item in terms if self._holdings.meets(item.rows))
        return self._holdings.total() + self._raw.sizes.total() - twice

    def size(self, robot: int) -> int:
        """Quick, but a measurement that is both raw and in a sum counts twice."""
        return self._holdings.size(robot) + self._raw.sizes[robot]

    def _terms(self, robot: int) -> list[Account]:
        if robot == self._robot:
            return [pending.term.share.account for pending in self._delivery.pending.values()]
        return [item.account for item in self._raw.terms[robot]]


def _union(ranges: Ints, rows: list[Ints]) -> Ints:
    return merged(np.vstack([ranges, *(some[:, 1:] for some in rows)])) if rows else ranges
