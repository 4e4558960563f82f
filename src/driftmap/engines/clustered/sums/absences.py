"""Which sums are not to be joined yet, since much of a large fleet has just left with them.

Joining floods a sum again, with all its accounts, and late in a shift those are far longer than what five
minutes add. Robots that are away would get that on their return, when every link is full.
"""

from collections import deque
from collections.abc import Iterable, Set
from math import inf

from driftmap.engines.clustered.sums.held import SIDES, HeldSum

LARGE_GROUP, STAYING_SHARE = 32, 2 / 3
AWAY_S, _NOTE_GAP_S = 600.0, 10.0  # A longer absence is not waited for. See journal/bytes-of-a-heal.md.
LEAST_BYTES = 1000  # A smaller sum costs more by staying apart.


class Absences:
    def __init__(self) -> None:
        self._counts = deque([(-inf, 0)])  # When it had how many robots in reach.
        self._held: Set[int] | None = None  # When they left.

    def kept_apart(self, in_reach: int, sums: Iterable[HeldSum], now_s: float) -> Set[int]:
        """Given the sums that are held now."""
        if now_s >= self._counts[-1][0] + _NOTE_GAP_S:
            self._counts.append((now_s, in_reach))
            while now_s > self._counts[0][0] + AWAY_S:
                self._counts.popleft()
        most = max(count for _, count in self._counts)
        if most <= LARGE_GROUP or in_reach >= STAYING_SHARE * most:
            self._held = None
        elif self._held is None:
            self._held = {held.name for held in sums if _bytes_of(held) >= LEAST_BYTES}
        return self._held or frozenset()


def _bytes_of(held: HeldSum) -> int:
    """Roughly."""
    return 20 * held.landmark_count + 4 * sum(len(held.account(side).ranges) for side in SIDES)
