"""Where a long difference stops, so that all who catch up after a heal keep boundaries in common.

The sums go on changing meanwhile. If each answer reached to the newest version, a robot that was answered
early would find its version inside the difference that a neighbour got later, and be sent it all again. So a
long difference stops at a version from just before the catching up began, and what is newer follows apart.
"""

import math
from collections.abc import Mapping

_NOTE_GAP_S = 4.0  # More than increments take to reach the robots about them.
_QUIET_S, _LONGEST_S = 20.0, 60.0  # With no long difference, and in all, before later versions are taken.


class Landings:
    def __init__(self, versions: Mapping[int, int]) -> None:
        self._versions = versions
        self._older, self._newer = dict(versions), dict(versions)
        self._noted_s = self._used_s = -math.inf
        self._adopted: set[int] = set()
        self._is_in_use = False

    def of(self, sum_: int) -> int:
        self._is_in_use = True
        return self._older.get(sum_, 0)

    def adopt(self, sum_: int, version: int) -> None:
        """A long difference has come that stops there. Only the first counts: the next is what was newer."""
        if sum_ not in self._adopted:
            self._adopted.add(sum_)
            self._older[sum_] = self._newer[sum_] = version
        self._is_in_use = True

    def review(self, now_s: float) -> None:
        if self._is_in_use:
            self._used_s, self._is_in_use = now_s, False
        is_free = now_s >= min(self._used_s + _QUIET_S, self._noted_s + _LONGEST_S)
        if is_free and now_s >= self._noted_s + _NOTE_GAP_S:
            self._older, self._newer, self._noted_s = self._newer, dict(self._versions), now_s
            self._adopted.clear()
