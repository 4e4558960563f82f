"""Independent runs on many cores."""

from collections.abc import Callable, Iterator, Sequence

from threadpoolctl import threadpool_limits

from driftmap.system.cores import Item, Result, core_count, in_parallel


def on_cores(work: Callable[[Item], Result], jobs: Sequence[Item], workers: int | None) -> Iterator[Result]:
    """The results in the jobs' order. With no `workers`, there is a process for each core."""
    with threadpool_limits(1):
        yield from in_parallel(work, jobs, workers or core_count())
