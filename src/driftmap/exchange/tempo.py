"""How eagerly a robot works. Each wake-up and each datagram costs CPU; each nap costs time at every hop.

Most robots pass on little, and can nap for long. The few that carry others' traffic take short naps, and are
preferred for that: as feeders, and for letters.
"""

import math
from typing import NamedTuple

NAPS_S = (0.025, 0.05, 0.125, 0.5)  # A datagram names its sender's by its place here.
RELAY_SHARE = 0.1  # A robot that feeds a neighbour this share of the sources is a relay.


class Tempo(NamedTuple):
    """A nap is how long a datagram may wait to be read and answered."""

    hurried: bool  # If so, the robot naps only while datagrams come thick and fast.
    pressed_nap_s: float  # With a backlog to move: a link's queue holds too little to last a long nap.
    relay_nap_s: float
    leaf_nap_s: float
    relay_letters: int  # To pass on this many after one nap makes a robot a relay too, for a while.
    offer_gap_per_neighbour_s: float  # Between offers to a neighbour that is not waiting for any.
    grace_s: float  # How far a feeder may lag behind another neighbour's offer.
    chore_gap_s: float
    route_gap_s: float  # Between searches for routes, unless its own links or its group change.
    beacons_heard_per_s: float


HURRY = Tempo(True, 0.025, 0.025, 0.125, 1, 0.2, 0.3, 0.5, 0.9, 3)  # The measurements have stopped.
ECONOMY = Tempo(False, 0.05, 0.125, 0.5, 6, 0.25, 1.0, 1.0, 2.5, 2)


def next_tick_s(now_s: float, gap_s: float, phase: float) -> float:
    """The first multiple of a gap after now, shifted by `phase` so that neighbours don't tick together."""
    return (math.floor((now_s - phase) / gap_s + 1e-3) + 1) * gap_s + phase
