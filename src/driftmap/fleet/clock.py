"""The one clock that a fleet's observations are made on."""

import asyncio
import math
import time
from dataclasses import dataclass


@dataclass(frozen=True)
class Pace:
    """Between a time `t` in the shift and the clock: `speed` times as fast up to `slow_t`, then real time."""

    speed: float = 1.0
    slow_t: float = math.inf

    def due_s(self, t: float) -> float:
        return min(t, self.slow_t) / self.speed + max(t - self.slow_t, 0.0)

    def shift_t(self, now_s: float) -> float:
        slow_s = self.slow_t / self.speed
        return min(now_s, slow_s) * self.speed + max(now_s - slow_s, 0.0)


class Clock:
    """Real seconds since the shift began. A copy means the same in every process of a machine."""

    def __init__(self) -> None:
        self.set(0.0)

    def set(self, now_s: float) -> None:
        self._origin_s = time.monotonic() - now_s

    @property
    def now_s(self) -> float:
        return time.monotonic() - self._origin_s

    async def sleep_until(self, due_s: float) -> None:
        await asyncio.sleep(max(due_s - self.now_s, 0.0))
