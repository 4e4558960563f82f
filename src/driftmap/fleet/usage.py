"""The CPU and memory that a machine's processes use."""

import asyncio
import contextlib

import psutil

from driftmap.audit.observed import Usage
from driftmap.fleet.crew import Crew

SWEEP_S = 10.0  # Reading one process's private memory takes about a millisecond, so the reads are spread out.


class Meter:
    """Each robot's CPU time over all its lives, and its private memory at the highest sample."""

    def __init__(self, crew: Crew) -> None:
        self._members = crew.members
        self._memory_bytes = dict.fromkeys(crew.members, 0)

    async def sweep(self) -> None:
        while True:
            for robot in self._members:
                await asyncio.sleep(SWEEP_S / len(self._members))
                self._sample(robot)

    def usage(self) -> dict[int, Usage]:
        for robot in self._members:
            self._sample(robot)
        return {
            robot: Usage(m.earlier_cpu_s + (cpu_s_of(m.pid) if m.alive else 0.0), self._memory_bytes[robot])
            for robot, m in self._members.items()
        }

    def _sample(self, robot: int) -> None:
        if self._members[robot].alive:
            with contextlib.suppress(psutil.Error):
                private_bytes = psutil.Process(self._members[robot].pid).memory_full_info().uss
                self._memory_bytes[robot] = max(self._memory_bytes[robot], private_bytes)


def cpu_s_of(pid: int) -> float:
    """A process's own CPU time; 0 if it is gone."""
    try:
        times = psutil.Process(pid).cpu_times()
    except psutil.Error:
        return 0.0
    return times.user + times.system
