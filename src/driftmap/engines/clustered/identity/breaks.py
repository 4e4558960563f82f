"""Breaks: the seqs at which the time of a log's path jumps, with the whole seconds by which it does.

A copy of a running disk ends where no life has a mark. But a vehicle that is restored from it has stood still
meanwhile, or its clock has begun anew, so its new drive begins with a break that the first drive lacks.
"""

from collections.abc import Sequence

from driftmap.engines.clustered.path.store import ReadLog
from driftmap.engines.clustered.wire.lineage import UNBROKEN_S, Breaks
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Start

OF_PATH = Start, PosePrior, Odometry  # Other kinds may be posted long after their time.
_LOOKS = 16, 4096  # Seqs back, for the last of those.
_LONGEST_S = 2**40


class BreakFinder:
    """Goes through a log from that seq on. What it finds depends on the log alone."""

    def __init__(self, read_log: ReadLog, first: int) -> None:
        earlier = (m for n in _LOOKS if first for m in reversed(read_log(max(first - n, 0), first - 1)))
        self._last: Measurement | None = next((m for m in earlier if isinstance(m, OF_PATH)), None)

    def among(self, more: Sequence[Measurement]) -> Breaks:
        found = Breaks()
        for m in (m for m in more if isinstance(m, OF_PATH)):
            last, self._last = self._last, m
            if last and abs(m.t - last.t) >= UNBROKEN_S + 1 and m.seq - last.seq <= _LOOKS[-1]:
                found[m.seq] = int(min(max(m.t - last.t, -_LONGEST_S), _LONGEST_S))
        return found


def longest(breaks: Breaks) -> Breaks:
    """Those that are longer than any later one in their direction. They are few, and bound all the others."""
    kept, least, most = Breaks(), 0, 0
    for seq, by_s in sorted(breaks.items(), reverse=True):
        if not least <= by_s <= most:
            kept[seq], least, most = by_s, min(least, by_s), max(most, by_s)
    return dict(reversed(kept.items()))
