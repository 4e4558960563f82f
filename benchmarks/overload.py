"""A fleet that has too few cores for ten minutes: does it go on answering, and how soon does it recover?

    taskset -c 0-3 python benchmarks/overload.py [--robots 75] [--cores 1] [--seed 84517] [--set KEY=VALUE]

With as many `--cores` as there are, it shows the usual costs of the same shift. 75 robots need three cores.
The fleet is cut in halves for one minute in three, as a long shift often is.
"""

import argparse
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from fleet_overhead import cpu_s, processes_of

from driftmap import Fleet
from driftmap.cli.options import overrides_from
from driftmap.client import RobotClient, RobotError

ROW_S, FROM_S, UNTIL_S, END_S = 60, 180, 780, 1140


def confine(processes, cores):
    for thread in (thread for process in processes for thread in process.threads()):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


def status_of(url):
    try:
        with RobotClient(url, patience_s=0, timeout_s=ROW_S / 2) as client:
            return client.status()
    except RobotError:
        return None


def map_wait_s(url):
    asked_s = time.monotonic()
    with RobotClient(url, patience_s=0, timeout_s=END_S) as client:
        client.map()
    return round(time.monotonic() - asked_s, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in ("robots", 75), ("cores", 1), ("seed", 84517):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--set", action="append", metavar="KEY=VALUE")
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    cuts = [{"from_s": from_s, "until_s": from_s + 60} for from_s in range(70, END_S, 180)]
    overrides = {"duration_s": END_S + ROW_S, "partitions": cuts} | overrides_from(options.set)
    with (
        Fleet("underfold", robots=options.robots, seed=options.seed, overrides=overrides) as fleet,
        ThreadPoolExecutor(options.robots + END_S // ROW_S) as pool,
    ):
        processes, urls = processes_of(fleet), list(fleet.urls.values())
        began_s, maps = time.monotonic(), []
        before = Counter(s=began_s, cpu=cpu_s(processes["robots"]))
        print("until, s | CPU, ms a robot-s | silent | behind, s: p50, most | sums | raw records | terms")
        for row, end_s in enumerate(range(ROW_S, END_S + 1, ROW_S)):
            time.sleep(max(began_s + end_s - time.monotonic(), 0))
            now = Counter(s=time.monotonic(), cpu=cpu_s(processes["robots"]))
            spent, before = now - before, now
            for some in processes.values():
                confine(some, cores[: options.cores] if FROM_S <= end_s < UNTIL_S else cores)
            said = [*filter(None, pool.map(status_of, urls))]
            behind = np.percentile([x.backlog_s for x in said], [50, 100])
            names = "sums", "raw_records", "terms_on_their_way"
            counts = (np.mean([x.engine.get(name, 0) for x in said]) for name in names)
            figures = end_s, 1e3 * spent["cpu"] / spent["s"] / len(urls), len(urls) - len(said)
            print(" | ".join(f"{x:.0f}" for x in (*figures, *behind, *counts)), flush=True)
            maps.append(pool.submit(map_wait_s, urls[row % len(urls)]))
        print("a map that was asked for after each row took, in s:", *(x.result() for x in maps))


if __name__ == "__main__":
    main()
