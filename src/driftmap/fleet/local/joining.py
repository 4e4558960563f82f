"""Vehicles that are added to a running fleet. They are no part of its input, and a client feeds them."""

import asyncio
import itertools
from collections.abc import Iterator, Sequence
from contextlib import suppress

from driftmap.fleet.folder import RobotEntry
from driftmap.fleet.folders.manifest import Manifest
from driftmap.fleet.folders.shifts import FurtherShift, today
from driftmap.fleet.local.machine import Machine
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, PeerSighting
from driftmap.model.source import stations_of
from driftmap.robot.admission import MAX_ID
from driftmap.robot.sqlite_disk import read_log
from driftmap.world import Shift


class Joining:
    """An addition is in the manifest before its robot can acknowledge anything, so no resumption loses it."""

    def __init__(self, machine: Machine, manifest: Manifest) -> None:
        self._machine, self._job, self._manifest = machine, machine.job, manifest
        self._one_at_a_time = asyncio.Lock()

    async def recall(self) -> None:
        """Enrols those that were added before this start."""
        for robot, near in self._manifest.added.items():
            await self._machine.enrol(robot, near)

    async def add(self, robot: int | None, near: Sequence[int]) -> RobotEntry:
        """Returns once it answers."""
        machine, plan = self._machine, self._job.plan
        if machine.is_audited:
            raise InputError("`run` audits its input alone, so no vehicle can be added; use `up`")
        if len(plan.hosts) > 1:
            raise InputError("a vehicle can be added only to a fleet on one machine")
        async with self._one_at_a_time:
            members, stations = machine.crew.members, stations_of(self._job.source)
            for other in (other for other in near if other not in members):
                raise InputError(f"the fleet has no robot {other}")
            if near and machine.airwaves.all_linked:
                raise InputError("every pair of this fleet is linked, so leave out --near")
            robot = await asyncio.to_thread(self._unused, robot)
            near = [*members] if machine.airwaves.all_linked else [*(near or stations[:1] or members)]
            self._manifest.note_added(robot, near)
            await machine.enrol(robot, near)
        await machine.inject("restart", [robot])
        machine.progress.say(f"added robot {robot}")
        return members[robot].entry()

    def _unused(self, robot: int | None) -> int:
        source, members = self._job.source, self._machine.crew.members
        used = {*members, *(source.earlier.robots if isinstance(source, FurtherShift) else ())}
        disks = (disk for disk in self._job.folder.disks() if disk.name.isdecimal() and any(disk.glob("*")))

        def is_free(number: int) -> bool:
            return number <= MAX_ID and number not in used

        if robot is None:
            used.update(self._named())  # Or their closures would place the newcomer.
            used.update(int(disk.name) for disk in disks)
            last = max((x for x in members if x not in stations_of(source)), default=-1)
            return next(filter(is_free, itertools.chain(range(last + 1, MAX_ID), itertools.count())))
        if robot in members:
            raise InputError(f"the fleet has a robot {robot}")
        if not is_free(robot):
            raise InputError(f"robot {robot} has worked an earlier shift; give the vehicle a new id")
        return robot

    def _named(self) -> Iterator[int]:
        """The robots that any measurement names. A generated day names only its own, and is not read."""
        source, folder = self._job.source, self._job.folder
        yield from source.earlier.named if isinstance(source, FurtherShift) else ()
        day = today(source)
        generated = day.robots if isinstance(day, Shift) else ()
        for robot in self._machine.crew.members.keys() - generated:
            to_come = day.measurements(robot) if robot in day.robots else ()
            with suppress(InputError, OSError):  # It is for the robot to say what is wrong with its disk.
                for item in itertools.chain(to_come, read_log(folder.disk(robot))):
                    if isinstance(item, Closure | PeerSighting):
                        yield item.peer
