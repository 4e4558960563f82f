"""How eagerly a robot sends. Each datagram and each wake-up costs CPU; each wait costs time at every hop."""

import math
from typing import NamedTuple


class Tempo(NamedTuple):
    """Datagrams with only news or a few letters go on a robot's ticks, together. Unless hurried, all do."""

    hurried: bool
    tick_s: float
    offer_gap_per_neighbour_s: float  # Between offers to a neighbour that is not waiting for any.
    urged_gap_s: float  # And to one that may be.
    small_gap_s: float  # Between part-filled datagrams of letters and records.
    grace_s: float  # How far a feeder may lag behind another neighbour's offer.
    chore_gap_s: float
    route_gap_s: float  # Between searches for routes, while the robot's own links stay the same.
    beacons_heard_per_s: float

    @property
    def nap_s(self) -> float:
        """How long a datagram may wait to be read and answered."""
        return 0.0 if self.hurried else self.tick_s

    def on_tick(self, time_s: float, phase: float) -> float:
        """The first tick at or after a time. `phase` keeps neighbours from ticking together."""
        return (math.ceil(time_s / self.tick_s - phase - 1e-6) + phase) * self.tick_s

    def after(self, now_s: float, gap_s: float, phase: float) -> float:
        """The tick that is nearest to a gap from now, and not this one."""
        return self.on_tick(now_s + max(gap_s - self.tick_s / 2, self.tick_s / 100), phase)


HURRY = Tempo(True, 0.01, 0.08, 0.05, 0.02, 0.4, 0.5, 0.0, 6)  # The measurements have stopped.
BRISK = Tempo(False, 0.05, 0.15, 0.09, 0.04, 1.0, 1.0, 2.5, 3)  # They go on, and there is a backlog to move.
ECONOMY = Tempo(False, 0.25, 0.2, 0.2, 0.2, 1.0, 1.0, 2.5, 3)
