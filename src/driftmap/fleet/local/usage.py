"""The CPU and memory that a machine's processes use."""

import asyncio
import contextlib

import psutil

from driftmap.audit.observed import Usage
from driftmap.fleet.local.crew import Crew

# Reading a process's private memory walks its page tables, which takes milliseconds and may wait for the
# process. So the reads are spread out, and made in other threads.
SWEEP_S = 10.0
LEAST_GAP_S = 0.2


class Meter:
    """Each robot's CPU time over all its lives, and its private memory at the highest sample."""

    def __init__(self, crew: Crew) -> None:
        self._members = crew.members
        self._memory_bytes = dict.fromkeys(crew.members, 0)

    async def sweep(self) -> None:
        while True:
            for robot in self._members:
                await asyncio.sleep(max(SWEEP_S / len(self._members), LEAST_GAP_S))
                await asyncio.to_thread(self._sample, robot)

    async def usage(self) -> dict[int, Usage]:
        members = self._members.items()
        cpu_s = {robot: m.earlier_cpu_s + (cpu_s_of(m.pid) if m.alive else 0.0) for robot, m in members}
        await asyncio.gather(*(asyncio.to_thread(self._sample, robot) for robot in cpu_s))
        return {robot: Usage(cpu_s[robot], self._memory_bytes[robot]) for robot in cpu_s}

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
