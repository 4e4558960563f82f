"""What a link costs in routes: more than a hop if it is shaky, or if letters crowd it.

A thinly manned tunnel can be the short cut for a fifth of all letters. Only a higher cost, known to every
robot, sends them another way.
"""

import math

from driftmap.exchange.routing.routes import SHAKY_COST, STEADY_COST

SHAKY_FOR_S = 60.0
SPAN_S = 4.0  # Over which the load is measured.
HIGH_LOAD, LOW_LOAD = 0.38, 0.25  # Of a link. Only a load that is a third letters is high.
LOW_FOR_S = 30.0  # Before the cost comes down a step.
MATTERS_SOURCES = (
    4  # A link that this many pass over, and a relay's share, is worth a new list if it worsens,
)
MATTERS_FOR_S = 15.0  # for this long.


class LinkCost:
    def __init__(self) -> None:
        self.letter_bytes = 0  # Sent so far.
        self._cost = STEADY_COST
        self._shaky_until_s = self._matters_until_s = self._span_start_s = self._high_s = -math.inf
        self._counts = 0, 0  # Of all bytes and of letters', when the span began.

    def cost(self, now_s: float) -> int:
        return SHAKY_COST if now_s < self._shaky_until_s else self._cost

    def matters(self, now_s: float) -> bool:
        return now_s < self._matters_until_s

    def note_silence(self, now_s: float) -> None:
        self._shaky_until_s = now_s + SHAKY_FOR_S

    def review(self, is_used: bool, bytes_sent: int, bytes_per_s: float, now_s: float) -> None:
        """Given whether many sources pass over the link, and what it has carried so far."""
        if is_used or self._cost > STEADY_COST:
            self._matters_until_s = now_s + MATTERS_FOR_S
        if now_s < self._span_start_s + SPAN_S:
            return
        sent, letters = bytes_sent - self._counts[0], self.letter_bytes - self._counts[1]
        load = sent / bytes_per_s / (now_s - self._span_start_s)
        self._span_start_s, self._counts = now_s, (bytes_sent, self.letter_bytes)
        if load > LOW_LOAD and 3 * letters > sent:
            self._high_s, self._cost = now_s, min(self._cost + (load > HIGH_LOAD), SHAKY_COST)
        elif now_s > self._high_s + LOW_FOR_S:
            self._high_s, self._cost = now_s, max(self._cost - 1, STEADY_COST)
