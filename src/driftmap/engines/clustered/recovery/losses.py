"""Notices own measurements that were shared once, and that nothing covers any more.

One that has left the sums counts as lost even if an earlier life's raw record has it, since the conditionals
around it have to be made again. One in a boundary that lacks a need is only awaited: that sum may yet come.
"""

from math import inf

import numpy as np

from driftmap.model.arrays import Ints
from driftmap.model.ranges import merged, without

# A boundary sum may arrive just before what it needs. Issuing its measurements again costs every robot bytes.
GRACE_S = 5.0
_NONE = np.empty((0, 2), dtype=np.int64)


class Losses:
    def __init__(self, addressed: int) -> None:
        """Earlier lives have addressed terms up to that seq, which some sum out of reach may have."""
        self._owed, self.lost = np.array([[0, addressed]]) if addressed >= 0 else _NONE, _NONE
        self._summed = _NONE  # Those of them that sums and terms have had.
        self._missed = _NONE
        self._due_s = -inf  # The first step comes after catching up, and needs no grace.

    def of(self, covered: Ints, summed: Ints) -> Ints:
        lost, unsummed = without(self._owed, covered), without(self._summed, summed)
        return merged(np.vstack([lost, unsummed])) if len(unsummed) else lost

    def suspect(self, addressed: int) -> None:
        """An earlier life may have addressed terms up to that seq, though no note says so."""
        self._owed = merged(np.vstack([self._owed, [0, addressed]]))

    def owe(self, ranges: Ints) -> None:
        """A new term's. It may lack what it needs, or be given up, before it has once counted as covered."""
        self._summed = merged(np.vstack([self._summed, ranges]))

    def forget(self, ranges: Ints) -> None:
        """They are being issued again."""
        self._owed, self._summed = without(self._owed, ranges), without(self._summed, ranges)

    def miss(self, ranges: Ints) -> bool:
        """Nothing covers these, or is going to. Returns whether that is news: each gets one more try."""
        if len(ranges := without(ranges, self._missed)):
            self._missed, self._owed = (merged(np.vstack([x, ranges])) for x in (self._missed, self._owed))
        return bool(len(ranges))

    def step(self, covered: Ints, summed: Ints, awaited: Ints, in_sync: bool, now_s: float) -> Ints:
        """Returns the ranges to issue again now, which are then forgotten until something covers them."""
        if covered is self._owed and summed is self._summed:
            self.lost, self._due_s = _NONE, inf
            return _NONE
        missing = self.of(covered, summed)
        self._summed = merged(np.vstack([self._summed, summed])) if len(missing) else summed
        self._owed = merged(np.vstack([self._owed, covered])) if len(missing) else covered
        self.lost = without(missing, awaited)
        if not len(self.lost) or not (in_sync or self._due_s == -inf):
            self._due_s = inf
            return _NONE
        self._due_s = min(self._due_s, now_s + GRACE_S)
        if now_s < self._due_s:
            return _NONE
        lost, self.lost, self._due_s = self.lost, _NONE, inf
        self.forget(lost)
        return lost

    @property
    def wake_s(self) -> float:
        return self._due_s if len(self.lost) else inf
