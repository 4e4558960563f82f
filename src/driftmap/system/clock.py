"""The one clock of a fleet: its feeders, links, robots' timers and observations all keep the shift's time.

A replay at ten times real speed is then the same shift, as long as the machine keeps up. The clock may change
its speed or stand still, and never goes back. A robot's engine and exchange are only ever given its readings,
in which none of that can be seen.
"""

import asyncio
import math
import mmap
import struct
import time
from collections.abc import Callable
from dataclasses import astuple, dataclass

_EDITION_BYTES = 8
_SLOT = struct.Struct("8d")  # A `Setting`, when its shift began, and the steady clock's offset.
_LOOK_AGAIN_S = 0.25  # No wait is longer while the clock stands still, or may soon change its speed.


@dataclass(frozen=True)
class Pace:
    """The shift runs at `earlier_speed` until `turn_t`, then at `speed`, and in real time from `slow_t`."""

    speed: float = 1.0
    slow_t: float = 0.0
    turn_t: float = 0.0
    earlier_speed: float = 1.0

    def elapsed_s(self, t: float) -> float:
        """The real seconds from the shift's start to its time `t`, had it always kept this pace."""
        fast_t = min(max(t, 0.0), self.slow_t)
        early_t = min(fast_t, self.turn_t)
        return t - fast_t + early_t / self.earlier_speed + (fast_t - early_t) / self.speed

    def shift_t(self, elapsed_s: float) -> float:
        turn_t = min(self.turn_t, self.slow_t)
        if elapsed_s <= (turn_s := turn_t / self.earlier_speed):
            return elapsed_s * self.earlier_speed if elapsed_s > 0 else elapsed_s
        slow_s = turn_s + (self.slow_t - turn_t) / self.speed
        return (
            turn_t + (elapsed_s - turn_s) * self.speed
            if elapsed_s < slow_s
            else self.slow_t + elapsed_s - slow_s
        )

    def speed_at(self, t: float) -> float:
        return 1.0 if t >= self.slow_t else self.speed if t >= self.turn_t else self.earlier_speed

    def real_span_s(self, from_t: float, to_t: float) -> float:
        return self.elapsed_s(to_t) - self.elapsed_s(from_t)

    def gain_s(self, t: float) -> float:
        """How much the shift has yet to gain on real time, from its time `t` on."""
        t = min(t, self.slow_t)
        return self.slow_t - t - self.real_span_s(t, self.slow_t)


@dataclass(frozen=True)
class Setting:
    """With the real seconds that have elapsed, it is all that another machine needs to keep the same time."""

    pace: Pace = Pace()
    floor_t: float = -1e9  # The clock stands here until its pace has brought it as far.
    epoch_s: float = 0.0  # The robots' time of day at the shift's start.


class Clock:
    """Keeps real time until it is started. It is shared with every process forked after it was made.

    Only one process may set it. That writes one of two slots, and then counts up the edition that names it.
    """

    def __init__(self) -> None:
        self._shared = mmap.mmap(-1, _EDITION_BYTES + 2 * _SLOT.size)
        self._editions, self._edition = memoryview(self._shared).cast("Q"), 0
        self.least_wall_s = -math.inf  # At the shift's start, so that it comes after an earlier one.
        self.least_lead_s = 0.0
        self._setting, self._read_t = Setting(), -math.inf
        self._began_s = self._steady_offset_s = time.monotonic()

    def epoch_for(self, pace: Pace, elapsed_s: float = 0.0) -> float:
        """The robots' time of day meets the true one at `slow_t`, so ages on a disk stay true afterwards."""
        return max(time.time() - elapsed_s - pace.gain_s(0.0) + self.least_lead_s, self.least_wall_s)

    def start(self, pace: Pace, elapsed_s: float = 0.0) -> None:
        """The shift began `elapsed_s` real seconds ago."""
        self.set(Setting(pace, epoch_s=self.epoch_for(pace, elapsed_s)), elapsed_s)

    def set(self, setting: Setting, elapsed_s: float) -> None:
        """After the first time it can only jump ahead, or stand still: for good, if `elapsed_s` is −inf."""
        now_t, at_s = self.now_s, time.monotonic()
        floor_t, offset_s = max(setting.floor_t, now_t), self._steady_offset_s
        if not self.has_started:
            floor_t = setting.floor_t
            offset_s = at_s - max(floor_t, setting.pace.shift_t(elapsed_s))
        numbers = *astuple(setting.pace), floor_t, setting.epoch_s, at_s - elapsed_s, offset_s
        _SLOT.pack_into(self._shared, _slot_of(self._edition + 1), *numbers)
        self._editions[0] = self._edition + 1

    def steer(self, pace: Pace) -> None:
        """It goes on from where it is."""
        was = self.setting
        self.set(Setting(pace, was.floor_t, was.epoch_s), pace.elapsed_s(was.pace.shift_t(self.elapsed_s)))

    def _look(self) -> None:
        while (edition := self._editions[0]) != self._edition:
            *pace, floor_t, epoch_s, began_s, offset_s = _SLOT.unpack_from(self._shared, _slot_of(edition))
            if self._editions[0] == edition:
                self._read_t = self._read_t if self._edition else -math.inf
                self._setting, self._began_s = Setting(Pace(*pace), floor_t, epoch_s), began_s
                self._steady_offset_s, self._edition = offset_s, edition

    @property
    def has_started(self) -> bool:
        return self._editions[0] > 0

    @property
    def setting(self) -> Setting:
        self._look()
        return self._setting

    @property
    def pace(self) -> Pace:
        return self.setting.pace

    @property
    def elapsed_s(self) -> float:
        """Real seconds since the shift began, had it always kept its present pace."""
        self._look()
        return time.monotonic() - self._began_s

    @property
    def now_s(self) -> float:
        """The time in the shift. A reading may have been taken while a slower pace was being written."""
        self._look()
        setting = self._setting
        paced_t = setting.pace.shift_t(time.monotonic() - self._began_s)
        self._read_t = now_t = max(paced_t, setting.floor_t, self._read_t)
        return now_t

    def wait_s(self, due_s: float) -> float:
        """How long to wait, in real seconds, before looking again whether that time of the shift has come."""
        if due_s <= (now_s := self.now_s):
            return 0.0
        pace = self._setting.pace
        left_s = max(pace.elapsed_s(due_s) - self.elapsed_s, 0.0)
        may_change = self._began_s == math.inf or (pace.turn_t and now_s < pace.slow_t)
        return min(left_s, _LOOK_AGAIN_S) if may_change else left_s

    async def sleep_until(self, due_s: float) -> None:
        await asyncio.sleep(self.wait_s(due_s))
        while wait_s := self.wait_s(due_s):
            await asyncio.sleep(wait_s)

    @property
    def steady_s(self) -> float:
        """In place of `time.monotonic`: it runs as `now_s` does, but doesn't jump when the clock starts."""
        return self.now_s + self._steady_offset_s

    def call_at(self, steady_s: float, callback: Callable[[], object]) -> asyncio.TimerHandle:
        """It may call early, if the clock is being steered."""
        self._look()
        return asyncio.get_running_loop().call_later(self.wait_s(steady_s - self._steady_offset_s), callback)

    @property
    def wall_s(self) -> float:
        """In place of `time.time`. It runs as `now_s` does, and alike on all the machines of a fleet."""
        return self.now_s + self._setting.epoch_s if self.has_started else time.time()


def _slot_of(edition: int) -> int:
    return _EDITION_BYTES + edition % 2 * _SLOT.size
