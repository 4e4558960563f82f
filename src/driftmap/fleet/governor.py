"""The speed of `--speed max`, from the strain on the fleet's machines."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

BEAT_S = 1.0  # Real seconds between two changes of speed.
FIRST_SPEED, LEAST_SPEED, MOST_SPEED = 2.0, 0.02, 1000.0
_SMOOTHING = 0.5
_LEVEL_GAIN, _TREND_GAIN = 0.08, 0.15
_LEAST_STRAIN = 0.02
_ONE_SPARED_IN, _SPARED_STRAIN = 16, 8.0  # A few of many machines may fall behind, and catch up later.


class Strain(NamedTuple):
    """One machine's lag, as a share of two allowances."""

    usual: float = 0.0  # What is wanted of most machines.
    most: float = 0.0  # What any one may have.


def strain_of(machines: Sequence[Strain]) -> float:
    """Among many machines one is always slow to wake, and its steady lag must not set the pace."""
    if not machines:
        return 0.0
    worst = sorted((each.most for each in machines), reverse=True)
    usual = statistics.median_high(each.usual for each in machines)
    return max(usual, worst[len(worst) // _ONE_SPARED_IN], worst[0] / _SPARED_STRAIN)


class Governor:
    """A proportional and integral controller, on the logarithms of speed and strain.

    A fleet that is too slow piles up lag. So the speed answers to the trend too, or it would swing.
    """

    def __init__(self) -> None:
        self._level: float | None = None

    def next_speed(self, speed: float, strain: float) -> float:
        heard = math.log(max(strain, _LEAST_STRAIN))
        was = heard if self._level is None else self._level
        self._level = level = was + _SMOOTHING * (heard - was)
        change = -_LEVEL_GAIN * level - _TREND_GAIN * (level - was)
        if level < was:  # The pile is shrinking already, and the robots' timers must not stand still.
            change = max(change, 0.0)
        return min(max(speed * math.exp(change), LEAST_SPEED), MOST_SPEED)
