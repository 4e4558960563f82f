"""Which of the closures on the robot's poses are missing from its evidence.

A force travels apart from its closure's record, which a partition or a lost disk may keep away for good.
"""

from array import array

import numpy as np

from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.graph.belief import Belief
from driftmap.model.ranges import within


class Roll:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._rows = array("q")  # The owner, seq and page of each.
        self._called: tuple[Belief, int] | None = None
        self._absent: tuple[set[tuple[int, int]], set[int]] = set(), set()

    def add(self, owner: int, seq: int, number: int) -> None:
        self._rows.extend((owner, seq, number))

    def absent(self, belief: Belief) -> tuple[set[tuple[int, int]], set[int]]:
        """Their owners and seqs, and the stretches that they could move."""
        if self._rows and self._called != (belief, len(self._rows)):
            self._called, included = (belief, len(self._rows)), self._ledger.evidence(belief).included
            rows, missing = np.array(self._rows).reshape(-1, 3), []
            rows = rows[np.argsort(rows[:, 0])]
            for some in np.split(rows, np.flatnonzero(np.diff(rows[:, 0])) + 1):
                ranges = included.get(int(some[0, 0]), np.empty((0, 2), np.int64))
                missing += some[~within(ranges, some[:, 1])].tolist()
            affected = {number + step for _, _, number in missing for step in (-1, 0, 1)}
            self._absent = {(owner, seq) for owner, seq, _ in missing}, affected
        return self._absent
