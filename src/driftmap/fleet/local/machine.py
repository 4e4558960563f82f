"""One machine's share of a fleet: its robots, relays and feeders, and the faults that act on them."""

import asyncio
import contextlib
import itertools
import math
import os
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import Action, named
from driftmap.fleet.folder import FleetFile, RunFolder, is_same_start
from driftmap.fleet.folders.inputs import fingerprint_of
from driftmap.fleet.folders.ledger import Ledger
from driftmap.fleet.folders.manifest import Manifest
from driftmap.fleet.folders.shifts import FurtherShift, today
from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Crew, Member
from driftmap.fleet.local.feeding import Feeding
from driftmap.fleet.local.logbook import Logbook
from driftmap.fleet.local.nursery import Nursery
from driftmap.fleet.local.receipts import Receipts
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.progress import Progress
from driftmap.fleet.record import Cut
from driftmap.fleet.roll import Roll
from driftmap.formats.recording import datum_of
from driftmap.model.datum import Datum
from driftmap.model.errors import InputError
from driftmap.model.source import FaultEvent, Source, relays_of, role_of
from driftmap.radio.relay import Relay
from driftmap.robot.process import reserve_port
from driftmap.robot.settings import Settings
from driftmap.system.clock import Pace, Setting

RESTART_WAIT_S = 20.0  # How long a requested restart waits for the robots to read their disks.


@dataclass(frozen=True)
class Assignment:
    """What one machine is to do."""

    plan: Plan
    index: int
    source: Source
    layout: Layout
    folder: RunFolder
    fleet_key: str
    is_key_given: bool = True  # Otherwise it was made up to sign datagrams, and no caller can know it.

    @property
    def host(self) -> str:
        return self.plan.hosts[self.index]

    @property
    def listen_address(self) -> str:
        return self.layout.listen_address(self.index)

    @property
    def pace(self) -> Pace:
        speed = math.inf if self.plan.speed == "max" else self.plan.speed
        return Pace(speed, max(self.source.duration_s - self.plan.real_time_s, 0.0))


class Machine:
    """Forks its helpers at once, so make it before any thread or event loop. `stack` ends them."""

    def __init__(self, job: Assignment, nursery: Nursery, progress: Progress, stack: contextlib.ExitStack):
        plan, layout = job.plan, job.layout
        self.job, self.progress, self._stack = job, progress, stack
        self.clock, self._datum = nursery.clock, _datum_for(job.source)
        options = f"{plan.fleet_fingerprint} {len(job.source.robots)} {job.source.duration_s}"
        options += f" {fingerprint_of(job.source)}" if len(plan.hosts) > 1 else ""
        self.roll = Roll(layout, job.index, options, plan.patience_s, self.clock, job.pace)
        may_return = len(job.plan.hosts) > 1 and job.plan.settle_s is not None
        self.receipts = Receipts(job.folder.receipts) if may_return else None
        self.feeding = Feeding(
            job.source, layout.shards_on(job.index), self.clock, job.fleet_key, stack, self.receipts
        )
        try:
            self.airwaves = Airwaves(job.source, layout, job.index, plan.seed or 0, self.clock, stack)
            self.control = stack.enter_context(
                socket.create_server((job.listen_address, layout.control_port))
            )
            members = [
                Member(self._settings(r, stack), job.host, role_of(job.source, r))
                for r in layout.robots_on[job.index]
            ]
        except OSError as error:
            ports = f" from port {plan.base_port} up" if plan.base_port else ""
            raise InputError(f"can't listen on {job.host}{ports}: {error.strerror}") from None
        if isinstance(job.source, FurtherShift):  # Retired robots too: their evidence is still in the map.
            earlier = job.source.earlier
            for robot, past in earlier.robots.items():
                held = past.measurements - past.unheld * (robot in job.source.robots)
                # A radio that was taken down has left none.
                if (past.used or robot in job.source.robots) and layout.is_on(robot, job.index):
                    self.feeding.acknowledged[robot] = held - 1
            # The robots' time of day goes on from where it is, or their ages would fall.
            self.clock.least_lead_s = earlier.lead_s + job.pace.gain_s(0.0)
            self.clock.least_wall_s = earlier.stored_s
        self.crew = Crew(nursery, members, job.folder, self.clock, progress)
        self.cuts: list[Cut] = []
        self.last_fault_s = 0.0
        self.end_s = job.source.duration_s  # When the last measurement, link event or fault falls due.
        self.after_wipe: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self._stopped_s = 0.0  # Where the shift stood when this machine left it.
        self.page_url = ""
        self.ledger = Ledger(job.folder, self.crew.members)
        self._life = secrets.token_hex(8)
        self._described: object = None  # What `fleet.json` says of the feeds and the clock.
        self._off_air: set[int] = set()
        self._starting: set[int] = set()  # Becoming ready is the end of a restart, not another fault.
        self._stale_file = asyncio.Event()

    def _settings(self, robot: int, stack: contextlib.ExitStack) -> Settings:
        job = self.job
        past = job.source.earlier.robots.get(robot) if isinstance(job.source, FurtherShift) else None
        return Settings(
            robot=robot,
            folder=str(job.folder.disk(robot)),
            engine=job.plan.engine,
            host=job.listen_address,
            http_port=job.layout.robot_port(robot)
            or stack.enter_context(reserve_port(job.host)).getsockname()[1],
            relay=self.airwaves.uplinks[robot],
            fleet_key=job.fleet_key,
            shared_channel=getattr(job.source, "shared_channel", False),
            is_relay=robot in relays_of(job.source),
            owed=past.measurements if past else 0,
            datum=self._datum,
        )

    async def enrol(self, robot: int, near: Sequence[int]) -> None:
        """Gives a robot that the input lacks its place, and a link to each of those. It has yet to start."""
        await self.airwaves.enrol(robot, near)
        self.job.layout.enrol(robot, self.job.index)
        self.crew.members[robot] = Member(self._settings(robot, self._stack), self.job.host)
        self.ledger.note(robot)

    @property
    def fleet_id(self) -> str:
        """The machine's name in the roster, and what tells this start of it from any other."""
        return f"{self.roll.roster.own}-{self._life}"

    def is_named_by(self, fleet_id: str) -> bool:
        """Whether that is its own, from before it had a name too, or another machine's of the same fleet."""
        roster, name = self.roll.roster, fleet_id.partition("-")[0]
        return is_same_start(fleet_id, self.fleet_id) or (
            name != roster.own and name in roster.names.values()
        )

    @property
    def is_audited(self) -> bool:
        return self.job.plan.settle_s is not None or self.roll.standing.finish_s is not None

    def recall(self, manifest: Manifest) -> None:
        """Reads the logbook, and stands the clock where the shift was stopped, before any robot starts.

        The logs say how far it had come since the last entry. Once the input is over there is nothing to
        stand still for: time has passed as usual, and the robots' ages show it.
        """
        self.logbook, pace = Logbook(self.job.folder), self.job.pace
        self.roll.standing.finish_s = manifest.finish_s
        if manifest.started_at is None:
            return
        last, epoch_s = self.logbook.last, manifest.started_at - pace.gain_s(0.0) + manifest.lead_s
        stored_s = self.ledger.stored_s() - epoch_s
        self._stopped_s = t = max(last.at_s, min(stored_s, self.end_s), 0.0)
        self.end_s = min(self.end_s, math.inf if manifest.finish_s is None else manifest.finish_s)
        if t < self.end_s:
            self.clock.set(Setting(Pace(), t, epoch_s), -math.inf)
        else:
            t = max(t, stored_s)
            since_s = time.time() - (last.noted_at or manifest.started_at)
            pace = Pace(pace.speed, min(pace.slow_t, self.end_s))
            self.clock.set(Setting(Pace(), t, epoch_s), pace.shift_t(pace.elapsed_s(last.at_s) + since_s))
        self.roll.standing.resumes_s = t
        self.roll.slow_at(self.end_s)

    async def end_at(self, finish_s: float) -> None:
        """No measurement, link event or fault of the input comes after that."""
        self.roll.standing.finish_s, self.end_s = finish_s, min(self.end_s, finish_s)
        self.airwaves.end_s = finish_s
        self.roll.slow_at(finish_s)
        await self.feeding.end_at(finish_s)

    def begin_shift(self) -> None:
        """The clock has just been set: from here on, whatever happens to a robot is part of the record."""
        self.last_fault_s = now_s = self.clock.now_s
        for member in self.crew.members.values():
            member.changed_s = now_s
            if self.roll.standing.late:
                self.cuts += [Cut(self._stopped_s, member.robot, True), Cut(now_s, member.robot, False)]
            self._note_cut(member)
        self.crew.on_change = self._note_change
        self.write_fleet_file()

    def describe(self) -> FleetFile:
        layout = self.job.layout
        return FleetFile(
            robots=[member.entry() for member in self.crew.members.values()],
            control_url=f"http://{self.job.host}:{self.control.getsockname()[1]}",
            fleet_id=self.fleet_id,
            pid=os.getpid(),
            feeding=self.roll.standing.quiet_s is None,
            refused=list(self.feeding.stuck.values()),
            page_url=self.page_url,
            pace=self.clock.pace,
            is_steered=self.roll.is_steered,
            started_at=time.time() - self.clock.elapsed_s,
            elsewhere={
                robot: f"http://{layout.hosts[index]}:{layout.robot_port(robot)}"
                for robot, index in layout.machine_of.items()
                if index != self.job.index
            },
            machines={
                layout.control_url(index): name
                for index, name in self.roll.roster.names.items()
                if index != self.job.index
            },
        )

    def write_fleet_file(self) -> None:
        self._stale_file.clear()
        with contextlib.suppress(OSError):  # A full disk is for the robots to report.
            self.job.folder.write_fleet(self.describe())

    def note_stop(self) -> None:
        """Mark `fleet.json`, if there is one, as that of a fleet whose ports may now be anyone's."""
        with contextlib.suppress(InputError, OSError):
            fleet = self.job.folder.read_fleet()
            self.job.folder.write_fleet(msgspec.structs.replace(fleet, stopped=True))

    def note_quiet(self, quiet_s: float | None) -> None:
        """When this machine's last measurement, link event or fault was; None while more is to come."""
        self.roll.standing.quiet_s = quiet_s
        if (described := (quiet_s, self.feeding.stuck, self.clock.pace)) != self._described:
            self._described = described
            self._stale_file.set()

    async def follow_roster(self) -> None:
        """Let the radio hear each machine of this fleet, from when it has joined, and no other."""
        names: dict[int, str] = {}
        while len(names) < len(self.job.plan.hosts):
            if names != self.roll.roster.names:
                names = self.roll.roster.names
                await self._admit()
                self._stale_file.set()
            await asyncio.sleep(0.05)

    async def end_settling(self) -> None:
        """A machine that is lost by now stays out."""
        self.roll.standing.ended_without = list(self.roll.agreement.lost)
        if self.roll.standing.ended_without:
            await self._admit()

    async def _admit(self) -> None:
        roster, left_out = self.roll.roster, set(self.roll.standing.ended_without)
        heard = [name for index, name in roster.names.items() if index not in left_out]
        await self.airwaves.tell(Relay.admit, roster.own, heard)

    async def keep_fleet_file(self) -> None:
        """Rewrite `fleet.json` after changes that no fault of ours made."""
        while True:
            await self._stale_file.wait()
            await asyncio.sleep(0.1)
            self.write_fleet_file()

    async def inject(self, do: Action, robots: Sequence[int]) -> str:
        """Do what a user asks to robots of this machine, and say what was done."""
        down = self.crew.in_state("down")
        robots = list(dict.fromkeys(robots)) or (down if do in ("restart", "wipe") else [])
        robots = robots or list(self.crew.members)
        names = named(robots)
        await self._act(do, robots)
        if do == "restart":
            try:
                async with asyncio.timeout(RESTART_WAIT_S):
                    failures = await self.crew.until_started(robots)
            except TimeoutError:
                return f"restarted {names}, still reading the disk"
            if failures:
                raise FleetError(failures[0])
            self.write_fleet_file()
        return f"{do.removesuffix('e')}ed {names}"

    async def replay(self, recipients: Sequence[int]) -> int:
        """Deliver again what this machine's robots once sent to these, wherever they are. Says how many."""
        self.last_fault_s = self.clock.now_s
        return await self.airwaves.replay(recipients)

    async def play_faults(self) -> None:
        """Act out the input's faults. Those from before this machine joined only leave their mark."""
        late, joined_s = self.roll.standing.late, self.clock.now_s
        own = [fault for fault in self.job.source.faults() if fault.robot in self.crew.members]
        past = list(
            itertools.takewhile(
                lambda fault: late and fault.t < joined_s and fault.t <= self.airwaves.end_s, own
            )
        )
        await self._catch_up_on(past)
        for (t, do), faults in itertools.groupby(own[len(past) :], lambda fault: (fault.t, fault.do)):
            if not await self.airwaves.reaches(t):
                return
            robots = list(dict.fromkeys(fault.robot for fault in faults))
            # The input means the disk to go, even if it left the robot running.
            alive = [robot for robot in robots if do == "wipe" and self.crew.members[robot].alive]
            await self.crew.kill(alive)
            await self._act(do, robots)
            if alive:
                await self._act("restart", alive)

    async def _catch_up_on(self, past: Sequence[FaultEvent]) -> None:
        down = {f.robot: f.do == "kill" for f in past if f.do in ("kill", "restart")}
        paused = {fault.robot: fault.do == "pause" for fault in past}
        await self.crew.kill([robot for robot in down if down[robot]])
        await self.crew.pause([robot for robot in paused if paused[robot]], True)

    async def _act(self, do: Action, robots: Sequence[int]) -> None:
        self.last_fault_s = self.clock.now_s
        match do:
            case "kill":
                await self.crew.kill(robots)
            case "restart":
                await self.crew.restart(robots)
            case "pause" | "resume":
                await self.crew.pause(robots, do == "pause")
            case "wipe":
                await self.crew.wipe(robots)
                if self.receipts:
                    self.receipts.forget(robots)
                await self.after_wipe()
            case "isolate":
                await self.airwaves.isolate(robots)
            case "heal":
                await self.airwaves.heal(robots)
        for robot in robots:
            self._note_cut(self.crew.members[robot])
        self.write_fleet_file()

    def _note_change(self, member: Member) -> None:
        self.ledger.note(member.robot)
        if not (member.state == "running" and member.robot in self._starting):
            self.last_fault_s = member.changed_s
        (self._starting.add if member.state == "starting" else self._starting.discard)(member.robot)
        self._note_cut(member)
        self._stale_file.set()

    def _note_cut(self, member: Member) -> None:
        off = member.state != "running" or member.robot in self.airwaves.isolated
        if off != (member.robot in self._off_air):
            self._off_air ^= {member.robot}
            self.cuts.append(Cut(self.clock.now_s, member.robot, off))


def _datum_for(source: Source) -> Datum:
    return msgspec.structs.replace(datum_of(source), levels=tuple(getattr(today(source), "levels", list)()))
