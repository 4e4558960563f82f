"""How much a robot may send over all its links together, where neighbours take turns on one channel.

A robot paces each link, so it knows how long its datagrams queue behind each other. Any further delay means
that others are using the air. Then the robot cuts what it sends, and naps for longer, which spaces out its
own small datagrams and, as it says so, its neighbours'. Where each link has its own air, there is no limit.
"""

import math
from collections import deque

CONTENDED_S = 0.8  # Of a round trip's unexplained delay. Queues overflow at about four times this.
LEAST_BYTES_PER_S = 1000
_CUT = 0.7
_GAIN_BYTES_PER_S, _GAIN = 80, 0.05  # In a second without contention; four times that with little delay.
_NAP_BYTES = 400  # A nap lasts about as long as the allowance takes to grow by this.
_SPAN_S = 2.0  # Over which the rate of sending is averaged.
_FIRST_BYTES_PER_S = 1500.0
_READINGS = 3


class Airtime:
    def __init__(self, is_shared: bool) -> None:
        self.is_shared = is_shared
        self.bytes_per_s = _FIRST_BYTES_PER_S if is_shared else math.inf
        self.free_s = -math.inf  # When a load may next be sent. Acknowledgements and probes never wait.
        self._delays_s = deque([0.0] * _READINGS, maxlen=_READINGS)
        self._recent_bytes, self._sent_s = 0.0, -math.inf
        self._changed_s = self._cut_s = -math.inf

    @property
    def least_nap_s(self) -> float:
        return _NAP_BYTES / self.bytes_per_s

    def spend(self, size_bytes: int, now_s: float) -> None:
        """On a load."""
        self._recent_bytes = self._recent_bytes * math.exp((self._sent_s - now_s) / _SPAN_S) + size_bytes
        self._sent_s = now_s
        self.free_s = min(max(self.free_s, now_s - 1.0) + size_bytes / self.bytes_per_s, now_s + _SPAN_S)

    def note_delay(self, delay_s: float, now_s: float) -> None:
        """A round trip, less the link's own delay and the queues that its two ends know of."""
        self._delays_s.append(delay_s)
        used_bytes_per_s, since_s = self._recent_bytes / _SPAN_S, min(now_s - self._changed_s, _SPAN_S)
        if (longest_s := max(self._delays_s)) < CONTENDED_S:
            gain = since_s * (_GAIN_BYTES_PER_S + _GAIN * self.bytes_per_s)
            if self.bytes_per_s < max(2 * used_bytes_per_s, _FIRST_BYTES_PER_S):
                self.bytes_per_s += gain * (4 if longest_s < CONTENDED_S / 2 else 1)
        elif min(self._delays_s) >= CONTENDED_S and now_s > self._cut_s + delay_s + 1.0:
            self.bytes_per_s, self._cut_s = max(_CUT * self.bytes_per_s, LEAST_BYTES_PER_S), now_s
        self._changed_s = now_s
