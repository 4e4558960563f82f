"""Takes this machine's part of each minute of the `timeline`, and fetches the others' if it is to report."""

import asyncio
import contextlib
import itertools
import math
import os
import time
from collections import Counter

import aiohttp
import msgspec

from driftmap.audit.network import groups_of
from driftmap.fleet.auditing.watch import Asker
from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.local.machine import Machine
from driftmap.fleet.local.usage import Meter, cpu_s_of
from driftmap.fleet.timeline import MINUTE_S, Minute, Timeline
from driftmap.model.answers import Heading, Status

ROBOTS_PER_QUERY = 50  # In a minute. A query costs its robot a solve.
# After its query a robot is asked for its pose so often, unless that takes solves too.
POSES, POSE_GAP_S, POSES_LIMIT_S = 5, 1.0, 0.1
FETCH_S = 10.0
_FETCH_TIMEOUT = aiohttp.ClientTimeout(total=5.0)


class Minutes:
    def __init__(self, machine: Machine, asker: Asker, meter: Meter) -> None:
        self._machine, self._asker, self._meter, self._clock = machine, asker, meter, machine.clock
        self.own = [minute for entry in machine.logbook.earlier for minute in entry.minutes]
        self._timeline = Timeline(machine.job.folder.timeline)
        self._fetched: Counter[int] = Counter()  # The last minute that each machine has given.
        self._fetching = asyncio.Lock()
        self._open, self._began = Minute(0), dict[str, float]()
        self._group_of: dict[int, int] = {}  # As this minute began.
        machine.feeding.on_latency = lambda took_s: self._open.note("acknowledge_ms", 1e3 * took_s)

    async def follow(self) -> None:
        """To the end of the input or, in a fleet that stays up, for good."""
        machine, clock = self._machine, self._clock
        self._timeline.add(self.own)
        await clock.sleep_until(0.0)
        self._began, number = await self._totals(), math.floor(clock.now_s / MINUTE_S) + 1
        self._note_groups()
        vehicles = [robot for robot, member in machine.crew.members.items() if member.role == "vehicle"]
        turns = itertools.cycle(vehicles)
        async with asyncio.TaskGroup() as calls:
            while not (machine.is_audited and clock.now_s >= machine.end_s):
                self._open = Minute(number)
                await self._until((number - 0.5) * MINUTE_S)
                for robot in itertools.islice(turns, math.ceil(len(vehicles) / ROBOTS_PER_QUERY)):
                    if clock.now_s < machine.end_s or not machine.is_audited:
                        calls.create_task(self._ask(robot))
                await self._until(number * MINUTE_S)
                await self._close()
                number = max(number + 1, math.floor(clock.now_s / MINUTE_S))

    async def _until(self, due_s: float) -> None:
        machine = self._machine
        while wait_s := self._clock.wait_s(min(due_s, machine.end_s) if machine.is_audited else due_s):
            await asyncio.sleep(min(wait_s, 1.0))

    async def _totals(self) -> dict[str, float]:
        machine = self._machine
        helpers = (
            os.getpid(),
            *(x.pid for x in machine.airwaves.relays),
            *(x.pid for x in machine.feeding.feeders),
        )
        return {
            "robot_s": self._clock.now_s,
            "real_robot_s": time.monotonic(),
            "measurements": machine.feeding.count,
            "cpu_s": sum(self._meter.cpu_s().values()),
            "harness_cpu_s": sum(map(cpu_s_of, helpers)),
            "sent_bytes": await machine.airwaves.total_bytes(),
        }

    async def _close(self) -> None:
        crew, totals, minute = self._machine.crew, await self._totals(), self._open
        minute.totals = {name: max(total - self._began[name], 0.0) for name, total in totals.items()}
        for name in "robot_s", "real_robot_s":
            minute.totals[name] *= len(crew.members)
        minute.robots, minute.groups = (
            {self._machine.job.index: len(crew.in_state("running"))},
            self._note_groups(),
        )
        for private_bytes in self._meter.latest_bytes.values():
            minute.note("memory_mb", private_bytes / 1e6)
        self._open, self._began = Minute(0), totals
        if minute.totals["robot_s"]:
            self.own.append(minute)
            self._timeline.add([minute])

    def _note_groups(self) -> list[int]:
        airwaves, robots = self._machine.airwaves, list(self._machine.job.layout.machine_of)
        groups = [robots] if airwaves.all_linked else groups_of(robots, airwaves.links_up.values())
        self._group_of = {robot: number for number, group in enumerate(groups) for robot in group}
        return list(map(len, groups))

    async def _ask(self, robot: int) -> None:
        """Once the input is over, nothing is asked that would make a robot solve."""
        machine, group_of = self._machine, self._group_of
        if machine.crew.members[robot].state != "running":
            return
        if not (body := await self._asker.get(robot, "/v1/status")):
            return
        status = msgspec.json.decode(body, type=Status)
        self._open.note("backlog_s", status.backlog_s)
        for name in status.engine.keys() & {"sums", "raw_records"}:
            self._open.note(name, status.engine[name])
        with contextlib.suppress(OSError):
            self._open.note(
                "disk_mb", sum(x.stat().st_size for x in machine.job.folder.disk(robot).iterdir()) / 1e6
            )
        if (newest := status.newest_pose) is None or self._clock.now_s >= machine.end_s:
            return
        if body := await self._time(robot, "query_ms", f"/v1/poses?from={newest}&to={newest}"):
            ages_s = msgspec.json.decode(body, type=Heading).peer_ages_s
            for peer in ages_s.keys() & status.peers:
                if group_of.get(peer) == group_of.get(robot):
                    self._open.note("staleness_s", ages_s[peer])
        spent_s = 0.0
        for _ in range(POSES):
            if self._clock.now_s < machine.end_s and spent_s < POSES_LIMIT_S:
                began_s = time.monotonic()
                await self._time(robot, "pose_ms", "/v1/pose")
                spent_s += time.monotonic() - began_s
                await self._clock.sleep_until(self._clock.now_s + POSE_GAP_S)

    async def _time(self, robot: int, name: str, path: str) -> bytes | None:
        """A robot that was paused meanwhile says nothing about how fast a healthy one answers."""
        member, began_s = self._machine.crew.members[robot], time.monotonic()
        changed_s, body = member.changed_s, await self._asker.get(robot, path)
        if body and member.changed_s == changed_s and member.state == "running":
            self._open.note(name, 1e3 * (time.monotonic() - began_s))
        return body

    async def keep_fetching(self, session: aiohttp.ClientSession) -> None:
        while not self._machine.roll.alone:
            await asyncio.sleep(FETCH_S)
            await self.fetch(session)

    async def fetch(self, session: aiohttp.ClientSession) -> None:
        job, agreement = self._machine.job, self._machine.roll.agreement

        async def new_at(index: int) -> list[Minute]:
            url = f"{job.layout.control_url(index)}/v1/minutes/{self._fetched[index]}"
            with contextlib.suppress(*CALL_ERRORS, msgspec.DecodeError):
                async with session.get(url, timeout=_FETCH_TIMEOUT, raise_for_status=True) as response:
                    minutes = msgspec.json.decode(await response.read(), type=list[Minute])
                self._fetched[index] = max(
                    (minute.number for minute in minutes), default=self._fetched[index]
                )
                return minutes
            return []

        others = {*range(len(job.plan.hosts))} - {job.index, *agreement.lost}
        if agreement.reporter == job.index:
            async with self._fetching:
                self._timeline.add(itertools.chain(*await asyncio.gather(*map(new_at, others))))
