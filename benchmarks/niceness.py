"""Acknowledgements on a machine whose engines want more CPU than there is.

    taskset -c 0,1 python benchmarks/niceness.py python|kernel|call [ENGINE_NICENESS]

Twelve robots share each core. Every post makes an engine work for 110 ms: in Python, in kernels that release
the interpreter, or in 30 ms calls that hold it.
"""

import hashlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from fleet_overhead import Chatter, processes_of
from robot_shell import batch

from driftmap import Fleet
from driftmap.fleet.local import crew
from driftmap.system.cores import core_count

ROBOTS_PER_CORE, WORK_S, SECONDS = 12, 0.11, 25
_BLOCK = bytes(8_000_000)
KINDS = {
    "python": lambda: sum(range(500)),
    "kernel": lambda: hashlib.sha256(_BLOCK),
    "call": lambda: sum(range(2_000_000)),
}
# The fleet's supervisor imports this module to find the engine.
crew.ENGINE_NICENESS = int(os.environ.get("OVERLOAD_NICENESS", crew.ENGINE_NICENESS))


class Glutton(Chatter):
    def measure(self, batch, taken_s):
        work, end_s = KINDS[os.environ["OVERLOAD_KIND"]], time.thread_time() + WORK_S
        while time.thread_time() < end_s:
            work()


def waits_s(client, start_s):
    """Posts once a second, and returns how long each acknowledgement took."""
    found = []
    for second in range(SECONDS):
        measurements = [each for tenth in range(10) for each in batch(10 * second + tenth)]
        time.sleep(max(start_s + second - time.monotonic(), 0))
        asked_s = time.monotonic()
        client.post(measurements)
        found.append(time.monotonic() - asked_s)
    return found[5:]


def front_cpu_s(robots):
    """Of the main threads alone."""
    return sum(int(Path(f"/proc/{p.pid}/schedstat").read_text().split()[0]) for p in robots) / 1e9


def main(kind: str, niceness: str = str(crew.ENGINE_NICENESS)) -> None:
    os.environ |= {"OVERLOAD_KIND": kind, "OVERLOAD_NICENESS": niceness}
    robots = ROBOTS_PER_CORE * core_count()
    with Fleet(robots=robots, engine="niceness:Glutton") as fleet, ThreadPoolExecutor(robots) as pool:
        starts_s = time.monotonic() + np.arange(robots) / robots
        fronts = processes_of(fleet)["robots"]
        before_s = front_cpu_s(fronts)
        waits = list(pool.map(waits_s, map(fleet.robot, fleet.robots), starts_s))
        front_ms = 1e3 * (front_cpu_s(fronts) - before_s) / robots / SECONDS
        backlog_s = max(fleet.robot(robot).status().backlog_s for robot in fleet.robots)
    p50, p99, most = 1e3 * np.percentile(waits, [50, 99, 100])
    print(
        f"{kind}, niceness {niceness}: posts took {p50:.0f} ms (median), {p99:.0f} (p99),"
        f" {most:.0f} (most); main thread {front_ms:.1f} ms/s; engines up to {backlog_s:.0f} s behind"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
