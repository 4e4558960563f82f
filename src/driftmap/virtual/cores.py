"""Independent runs on many cores."""

import multiprocessing
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

from threadpoolctl import threadpool_limits

Job = TypeVar("Job")
Result = TypeVar("Result")


def on_cores(work: Callable[[Job], Result], jobs: Sequence[Job], workers: int | None) -> Iterator[Result]:
    """The results in the jobs' order. With no `workers`, there is a process for each core."""
    with threadpool_limits(1):
        if workers == 1 or len(jobs) < 2:
            yield from map(work, jobs)
            return
        # Forked workers share what is already imported and compiled. Ctrl-C ends them with no traceback.
        pool = ProcessPoolExecutor(
            min(workers or multiprocessing.cpu_count(), len(jobs)),
            multiprocessing.get_context("fork"),
            initializer=signal.signal,
            initargs=(signal.SIGINT, signal.SIG_DFL),
        )
        try:
            yield from pool.map(work, jobs)
        finally:
            pool.shutdown(cancel_futures=True)
