"""When the robot solves for `/v1/pose`, so that no caller can make it solve without pause."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from driftmap.robot.reckoning import Reckoned

# The shares of the time for solves that a caller waits for, and for those that only keep the pose sharp.
AWAITED_SHARE, BACKGROUND_SHARE = 0.5, 0.1
LONGEST_GAP_S = 5.0


class Fixing:
    """One solve runs at a time, and all who ask meanwhile share the next."""

    def __init__(self, solve: Callable[[], Awaitable[Reckoned]], busy_s: Callable[[], float]) -> None:
        """`busy_s` is the time spent on queries so far. A wait for a step or for neighbours earns no rest."""
        self._solve, self._busy_s, self._turn = solve, busy_s, asyncio.Lock()
        self._now_s = asyncio.get_running_loop().time
        self._tasks: set[asyncio.Task[Reckoned]] = set()
        self._next: asyncio.Task[Reckoned] | None = None  # It has not begun its solve.
        self._awaited_from_s = self._background_from_s = -math.inf

    async def solved(self, is_served: Callable[[], object] = lambda: False) -> Reckoned | None:
        """The pose by a solve that begins after this call. None if the one under way will do."""
        if under_way := self._tasks - {self._next}:
            await asyncio.wait(under_way)
            if is_served():
                return None
        return await asyncio.shield(self._next or self._start(is_awaited=True))

    def refresh(self) -> None:
        """Solves in the background, for the next caller's sake, if that is due."""
        if not self._tasks and self._now_s() >= self._background_from_s:
            self._start(is_awaited=False)

    def _start(self, is_awaited: bool) -> "asyncio.Task[Reckoned]":
        self._next = task = asyncio.create_task(self._solve_in_turn(is_awaited))
        self._tasks.add(task)
        task.add_done_callback(self._forget)
        return task

    def _forget(self, task: "asyncio.Task[Reckoned]") -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.exception()  # A refusal that nobody waits for is not worth a line in the log.

    async def _solve_in_turn(self, is_awaited: bool) -> Reckoned:
        async with self._turn:
            await asyncio.sleep(max(self._awaited_from_s - self._now_s(), 0.0))
            self._next, before_s, began_s = None, self._busy_s(), self._now_s()
            try:
                return await self._solve()
            finally:
                took_s = min(self._busy_s() - before_s, self._now_s() - began_s)  # A shift may run fast.
                self._background_from_s = self._now_s() + _rest_s(took_s, BACKGROUND_SHARE)
                if is_awaited:
                    self._awaited_from_s = self._now_s() + _rest_s(took_s, AWAITED_SHARE)


def _rest_s(took_s: float, share: float) -> float:
    return min(took_s * (1 / share - 1), LONGEST_GAP_S)
