"""The one clock that a fleet's observations are made on."""

import asyncio
import time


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
