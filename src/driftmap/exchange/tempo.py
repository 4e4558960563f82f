"""How eagerly a robot sends. Each datagram and each timer costs CPU; each wait costs time at every hop."""

import math
from typing import NamedTuple


class Tempo(NamedTuple):
    """Full datagrams, asks and their answers never wait. The rest go on a robot's ticks, together."""

    hurried: bool
    tick_s: float
    news_gap_per_neighbour_s: float  # The least time between datagrams that carry only news,
    letter_gap_s: float  # or only a few letters.
    chore_gap_s: float
    beacons_heard_per_s: float

    def on_tick(self, time_s: float, phase: float) -> float:
        """The first tick at or after a time. `phase` keeps neighbours from ticking together."""
        return (math.ceil(time_s / self.tick_s - phase - 1e-6) + phase) * self.tick_s


HURRY = Tempo(True, 0.01, 0.015, 0.02, 0.5, 6)
ECONOMY = Tempo(False, 0.1, 0.05, 0.1, 1.0, 3)
