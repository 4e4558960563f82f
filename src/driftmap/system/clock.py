"""The one clock of a fleet: its feeders, links, robots' timers and observations all keep the shift's time.

A replay at ten times real speed is then the same shift, as long as the machine keeps up. The clock turns to
real speed at a fixed time of the shift. A robot's engine and exchange are only ever given its readings, in
which that moment can't be seen.
"""

import asyncio
import math
import mmap
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass

_SETTING = struct.Struct("5d")  # The pace, when the shift began and the clock was started, and its lead.


@dataclass(frozen=True)
class Pace:
    """The shift runs `speed` times as fast as real time from its start to its time `slow_t`."""

    speed: float = 1.0
    slow_t: float = 0.0

    def elapsed_s(self, t: float) -> float:
        """The real seconds from the shift's start to its time `t`."""
        fast_t = min(max(t, 0.0), self.slow_t)
        return t - fast_t + fast_t / self.speed

    def shift_t(self, elapsed_s: float) -> float:
        fast_s = min(max(elapsed_s, 0.0), self.slow_t / self.speed)
        return elapsed_s - fast_s + fast_s * self.speed

    def real_span_s(self, from_t: float, to_t: float) -> float:
        return self.elapsed_s(to_t) - self.elapsed_s(from_t)

    def gain_s(self, t: float) -> float:
        """How much the shift has yet to gain on real time, from its time `t` on."""
        t = min(t, self.slow_t)
        return self.slow_t - t - self.real_span_s(t, self.slow_t)


class Clock:
    """Keeps real time until it is started. It is shared with every process forked after it was made."""

    def __init__(self) -> None:
        self._shared = mmap.mmap(-1, _SETTING.size + 1)  # The last byte is set once the rest is whole.
        self._started = False
        self.least_wall_s = -math.inf  # At the shift's start, so that it comes after an earlier one.
        self.least_lead_s = 0.0
        self._adopt(Pace(), time.monotonic(), time.monotonic(), 0.0)

    def start(self, pace: Pace, elapsed_s: float = 0.0) -> None:
        """Call it once. The shift began `elapsed_s` real seconds ago."""
        at_s, began_at = time.monotonic(), time.time() - elapsed_s - pace.gain_s(0.0)
        lead_s = max(self.least_wall_s - began_at, self.least_lead_s)
        _SETTING.pack_into(self._shared, 0, pace.speed, pace.slow_t, at_s - elapsed_s, at_s, lead_s)
        self._shared[-1] = 1

    def _look(self) -> None:
        if not self._started and self._shared[-1]:
            speed, slow_t, *times_s = _SETTING.unpack_from(self._shared)
            self._adopt(Pace(speed, slow_t), *times_s)
            self._started = True

    def _adopt(self, pace: Pace, began_s: float, started_s: float, lead_s: float) -> None:
        self._pace, self._began_s, self._lead_s = pace, began_s, lead_s
        self._steady_offset_s = started_s - pace.shift_t(started_s - began_s)

    @property
    def pace(self) -> Pace:
        self._look()
        return self._pace

    @property
    def lead_s(self) -> float:
        """How far `wall_s` is ahead of `time.time` once the shift runs in real time."""
        self._look()
        return self._lead_s

    @property
    def elapsed_s(self) -> float:
        """Real seconds since the shift began."""
        self._look()
        return time.monotonic() - self._began_s

    @property
    def now_s(self) -> float:
        """The time in the shift."""
        return self.pace.shift_t(self.elapsed_s)

    async def sleep_until(self, due_s: float) -> None:
        await asyncio.sleep(max(self.pace.elapsed_s(due_s) - self.elapsed_s, 0.0))

    @property
    def steady_s(self) -> float:
        """In place of `time.monotonic`: it runs as `now_s` does, but doesn't jump when the clock starts."""
        return self.now_s + self._steady_offset_s

    def call_at(self, steady_s: float, callback: Callable[[], object]) -> asyncio.TimerHandle:
        due_s = self.pace.elapsed_s(steady_s - self._steady_offset_s)
        return asyncio.get_running_loop().call_at(self._began_s + due_s, callback)

    @property
    def wall_s(self) -> float:
        """In place of `time.time`. It meets that at `slow_t`, so the ages on a disk stay true afterwards."""
        return time.time() - self.pace.gain_s(self.now_s) + self._lead_s
