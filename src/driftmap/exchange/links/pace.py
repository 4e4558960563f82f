"""How fast a link is, judged at its receiving end from the gaps between datagrams sent back to back."""

import math
import statistics
from collections import deque

NOMINAL_BYTES_PER_S = 12_500
_SPAN_S = 0.2  # Over which throughput is measured.


class Pace:
    """A busy computer blurs the gaps, so the nominal rate stands unless most readings clearly differ."""

    def __init__(self) -> None:
        self.bytes_per_s = self._median = NOMINAL_BYTES_PER_S
        self.unreported = False
        self._readings: deque[float] = deque([NOMINAL_BYTES_PER_S] * 2, maxlen=7)
        self._span_start_s, self._span_bytes = -math.inf, 0

    def read(self, size_bytes: int, gap_s: float) -> None:
        """The second datagram of a pair has come, this long after the first."""
        self._readings.append(size_bytes / max(gap_s, 1e-5))
        ratio = statistics.median(self._readings) / NOMINAL_BYTES_PER_S
        self._median = max(int(NOMINAL_BYTES_PER_S * (1 if 0.85 < ratio < 1.15 else ratio)), 1)
        self.bytes_per_s, self.unreported = min(self.bytes_per_s, self._median), True

    def count(self, size_bytes: int, now_s: float) -> None:
        """Datagrams that waited in a socket look infinitely fast, so only real throughput raises the rate."""
        if self._median <= self.bytes_per_s:
            return
        self._span_bytes += size_bytes
        if now_s >= self._span_start_s + _SPAN_S:
            ceiling = max(int(3 * self._span_bytes / (now_s - self._span_start_s)), NOMINAL_BYTES_PER_S)
            if ceiling > self.bytes_per_s:
                self.bytes_per_s, self.unreported = min(ceiling, self._median), True
            self._span_start_s, self._span_bytes = now_s, 0
