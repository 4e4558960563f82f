"""Work that is done only when someone asks, and only so often."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

BUSY_SHARE = 0.1


class Paced:
    """Runs `work` once at a time, however many ask: at most every `gap_s`, and for a tenth of the time.

    It rests no longer than `longest_rest_s`, since a call that hung on a paused robot was no load on it.
    """

    def __init__(
        self, work: Callable[[], Coroutine[Any, Any, None]], gap_s: float, longest_rest_s: float = 20.0
    ) -> None:
        self._work, self._gap_s, self._longest_rest_s = work, gap_s, longest_rest_s
        self._task: asyncio.Task[None] | None = None
        self._due_s = 0.0

    async def refresh(self, patience_s: float) -> None:
        """Starts the work if it is due, and waits for it, but no longer than `patience_s`."""
        if self._task is None and time.monotonic() >= self._due_s:
            self._task = asyncio.create_task(self._run())
        if self._task:
            await asyncio.wait([self._task], timeout=patience_s)

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()

    async def _run(self) -> None:
        began_s = time.monotonic()
        try:
            await self._work()
        finally:
            took_s = time.monotonic() - began_s
            self._due_s = began_s + max(self._gap_s, min(took_s / BUSY_SHARE, took_s + self._longest_rest_s))
            self._task = None
