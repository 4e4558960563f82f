"""The live page of a real fleet."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import AbstractAsyncContextManager
from pathlib import Path

import aiohttp

from driftmap.fleet.faults import Action, request_fault
from driftmap.fleet.folder import FleetFile
from driftmap.fleet.local.machine import Machine
from driftmap.fleet.roll import Stage
from driftmap.model.source import LinkEvent
from driftmap.view.live import LivePage


def serve_page(
    machine: Machine, session: aiohttp.ClientSession, secret: bool
) -> AbstractAsyncContextManager[str]:
    """Serves the page for as long as the block lasts, and gives its URL, which may hold a secret."""
    return LivePage(_MachineSubject(machine), session).serving(secret)


class _MachineSubject:
    def __init__(self, machine: Machine) -> None:
        self._machine, self.source = machine, machine.job.source
        self.timeline = machine.job.folder.timeline

    @property
    def now_s(self) -> float:
        return 0.0 if self._machine.roll.standing.now_s is None else max(self._machine.clock.now_s, 0.0)

    @property
    def stopped_s(self) -> Mapping[int, float]:
        members = self._machine.crew.members.items()
        return {robot: member.changed_s for robot, member in members if member.state != "running"}

    @property
    def report(self) -> Path | None:
        job = self._machine.job
        return job.folder.report.with_suffix(".html") if self._machine.is_audited else None

    @property
    def answered(self) -> bool:
        return self._machine.roll.standing.stage >= Stage.ANSWERED

    @property
    def quiet_for_s(self) -> float | None:
        quiet_s = self._machine.roll.standing.quiet_s
        return None if quiet_s is None else self._machine.clock.now_s - quiet_s

    @property
    def links(self) -> Collection[LinkEvent] | None:
        return None if self._machine.airwaves.all_linked else self._machine.airwaves.links_up.values()

    @property
    def isolated(self) -> Collection[int]:
        return self._machine.airwaves.isolated

    def describe(self) -> FleetFile:
        return self._machine.describe()

    async def sent_bytes(self) -> Mapping[tuple[int, int], int]:
        return await self._machine.airwaves.sent_bytes()

    async def inject(self, do: Action, robot: int) -> str:
        # Through the control API, which knows which machine has the robot.
        fleet_key = self._machine.job.fleet_key
        return await asyncio.to_thread(request_fault, self.describe(), do, [robot], fleet_key)
