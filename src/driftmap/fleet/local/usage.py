"""The CPU and memory that a machine's processes use."""

import asyncio
import contextlib
from collections.abc import Mapping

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
        self.latest_bytes: dict[int, int] = {}
        self._most_bytes: dict[int, int] = {}

    def recall(self, earlier: Mapping[int, Usage]) -> None:
        for robot in earlier.keys() & self._members.keys():
            self._members[robot].earlier_cpu_s += earlier[robot].cpu_s
            self._most_bytes[robot] = earlier[robot].memory_bytes

    async def sweep(self) -> None:
        while True:
            for robot in list(self._members):
                await asyncio.sleep(max(SWEEP_S / len(self._members), LEAST_GAP_S))
                await self._sample(robot)

    def cpu_s(self) -> dict[int, float]:
        return {r: m.earlier_cpu_s + (cpu_s_of(m.pid) if m.alive else 0.0) for r, m in self._members.items()}

    def so_far(self) -> dict[int, Usage]:
        return {robot: Usage(cpu_s, self._most_bytes.get(robot, 0)) for robot, cpu_s in self.cpu_s().items()}

    async def usage(self) -> dict[int, Usage]:
        await asyncio.gather(*map(self._sample, self._members))
        return self.so_far()

    async def _sample(self, robot: int) -> None:
        if self._members[robot].alive:
            with contextlib.suppress(psutil.Error):
                info = await asyncio.to_thread(psutil.Process(self._members[robot].pid).memory_full_info)
                self.latest_bytes[robot] = info.uss
                self._most_bytes[robot] = max(self._most_bytes.get(robot, 0), info.uss)


def cpu_s_of(pid: int) -> float:
    """A process's own CPU time; 0 if it is gone."""
    try:
        times = psutil.Process(pid).cpu_times()
    except psutil.Error:
        return 0.0
    return times.user + times.system
