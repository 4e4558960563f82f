"""What the machinery around the engine costs: start-up, feed, radio, supervision, restarts and shutdown.

    python benchmarks/fleet_overhead.py [ROBOTS] [SECONDS]

The robots take the full-size scenario's measurements, but their engine solves nothing. It only publishes a
record now and then, at the size and rate of the real one's, so that the relays have a flood to carry.
"""

import os
import sys
import time
from collections.abc import Sequence, Set

import psutil

from driftmap import Fleet
from driftmap.engines.base import Outbox, Setup
from driftmap.fleet.folder import RunFolder
from driftmap.model.beliefs import Progress, Provenance
from driftmap.model.measurements import Measurement
from driftmap.model.messages import Record

RECORD_BYTES = 240
RECORD_PERIOD_S = 10.0
WARM_UP_S = 10.0


class Chatter:
    """The part of an engine that a robot needs when nobody asks it for a map."""

    def __init__(self, setup: Setup) -> None:
        self._robot, self._published = setup.robot, 0
        self._due_s = time.monotonic() + RECORD_PERIOD_S * (setup.life % 1000) / 1000

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        pass

    def absorb(self, change: object) -> None:
        pass

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        records = []
        if now_s >= self._due_s:
            self._due_s, self._published = now_s + RECORD_PERIOD_S, self._published + 1
            records = [Record(self._robot, 0, self._published, self._published, 0, os.urandom(RECORD_BYTES))]
        return Outbox(records, wake_s=self._due_s)

    def provenance(self) -> Provenance:
        return Provenance()

    def progress(self) -> Progress:
        return Progress("settled")


def processes_of(fleet: Fleet) -> dict[str, list[psutil.Process]]:
    """Helpers are told apart by the order in which they are forked."""
    supervisor = psutil.Process(RunFolder(fleet.folder).read_fleet().pid)
    nursery, *helpers = sorted(supervisor.children(), key=lambda child: (child.create_time(), child.pid))
    half = len(helpers) // 2
    return {
        "robots": nursery.children(),
        "feeders": helpers[:half],
        "relays": helpers[half:],
        "supervisor": [supervisor],
    }


def cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def main(robots: int = 400, seconds: int = 30) -> None:
    began_s = time.monotonic()
    with Fleet("underfold", robots=robots, engine="fleet_overhead:Chatter") as fleet:
        print(f"start: {time.monotonic() - began_s:.1f} s for {robots} robots")
        kinds = processes_of(fleet)
        time.sleep(WARM_UP_S)
        before_s = {kind: cpu_s(processes) for kind, processes in kinds.items()}
        time.sleep(seconds)
        spent_s = {kind: cpu_s(processes) - before_s[kind] for kind, processes in kinds.items()}
        for kind, processes in kinds.items():
            share_ms = 1e3 * spent_s[kind] / robots / seconds
            private_mb = sum(process.memory_full_info().uss for process in processes) / len(processes) / 1e6
            print(f"{len(processes)} {kind}: {share_ms:.2f} ms per robot-second, {private_mb:.0f} MB each")
        began_s = time.monotonic()
        fleet.fault("restart", 0)
        print(f"restart of one robot: {time.monotonic() - began_s:.2f} s")
        began_s = time.monotonic()
    print(f"stop, and deleting the disks: {time.monotonic() - began_s:.1f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
