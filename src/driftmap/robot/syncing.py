"""The threads that wait for the disk, so that no query does."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

from driftmap.robot.errors import Refusal

RESTARTING = "the robot is starting again from its disk"

T = TypeVar("T")


async def to_its_end(job: "asyncio.Future[T]") -> T:
    """Even if the task that waits for it is cancelled."""
    while not job.done():
        with suppress(asyncio.CancelledError):
            await asyncio.wait([job])
    return job.result()


class DiskThreads:
    """One for a post, and one for what a step leaves."""

    def __init__(self) -> None:
        self._pool: ThreadPoolExecutor | None = ThreadPoolExecutor(2, "disk")

    def run(self, job: Callable[[], T]) -> "asyncio.Future[T]":
        if self._pool is None:
            raise Refusal(503, RESTARTING)
        return asyncio.wrap_future(self._pool.submit(job))

    def close(self) -> None:
        """Returns once the disk may be closed."""
        if self._pool is not None:
            self._pool.shutdown()
            self._pool = None
