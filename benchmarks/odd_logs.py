"""Plays many seeded logs at the edges of what a robot admits, and lists those that fail or are slow.

    python -m benchmarks.odd_logs 1000 5000    # 5,000 logs from seed 1000 on

It exits with 1 if a robot raises anything, or one step or query takes more CPU than `--limit`.
"""

import argparse
import signal
import sys
import time
import traceback
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from driftmap.engines.registry import DEFAULT_ENGINE, warm_up
from driftmap.virtual.cores import on_cores
from tests.engines.clustered.fleet.odd_shifts import play
from tests.engines.clustered.fleet.table import Table

REPORT_EVERY = 250


class TooSlow(BaseException):
    """No robot catches it."""


class Result(NamedTuple):
    seed: int
    longest_s: float
    failure: str


def tried(seed: int, limit_s: float) -> Result:
    times_s = [0.0]

    def timed(call):
        def method(*arguments):
            start_s = time.process_time()
            signal.setitimer(signal.ITIMER_PROF, limit_s)
            try:
                return call(*arguments)
            finally:
                signal.setitimer(signal.ITIMER_PROF, 0)
                times_s.append(time.process_time() - start_s)

        return method

    class TimedTable(Table):
        _poll, query, restart = timed(Table._poll), timed(Table.query), timed(Table.restart)

    def give_up(*_):
        raise TooSlow(f"over {limit_s:g} s")

    signal.signal(signal.SIGPROF, give_up)
    try:
        play(seed, TimedTable)
    except (Exception, TooSlow) as error:
        return Result(seed, max(times_s), described(error))
    return Result(seed, max(times_s), "")


def described(error: BaseException) -> str:
    while isinstance(error, SystemError) and error.__cause__:  # So a kernel passes on what interrupts it.
        error = error.__cause__
    frames = traceback.extract_tb(error.__traceback__)
    own = [f"{Path(x.filename).stem}:{x.lineno}" for x in frames if "site-packages" not in x.filename]
    return f"{type(error).__name__}: {error} at {' < '.join(reversed(own[4:] or own))}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--limit", type=float, default=10.0, help="in seconds")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    warm_up(DEFAULT_ENGINE)
    seeds, results = range(options.first, options.first + options.count), []
    for result in on_cores(partial(tried, limit_s=options.limit), seeds, options.workers):
        results.append(result)
        if result.failure:
            print(f"seed {result.seed}: {result.failure}", flush=True)
        if len(results) % REPORT_EVERY == 0 or len(results) == len(seeds):
            print(summary(results), flush=True)
    return int(any(result.failure for result in results))


def summary(results: list[Result]) -> str:
    failed = sum(bool(result.failure) for result in results)
    median_s, most_s, worst_s = np.percentile([result.longest_s for result in results], [50, 99, 100])
    times = f"median {median_s:.2f} s, 99% under {most_s:.1f} s, worst {worst_s:.1f} s"
    return f"{failed} of {len(results)} logs failed; their longest step or query: {times}"


if __name__ == "__main__":
    sys.exit(main())
