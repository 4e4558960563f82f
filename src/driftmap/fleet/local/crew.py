"""One machine's robot processes: their states, and the faults that act on processes and disks."""

import asyncio
import contextlib
import math
import os
import re
import shutil
import signal
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import RobotEntry, RobotState, RunFolder
from driftmap.fleet.local.nursery import REFUSED_CODE, AnyNews, Exited, Nursery, Paused, Ready, Spawn, Started
from driftmap.fleet.progress import Progress
from driftmap.model.errors import ENGINE_FAILED, InputError
from driftmap.model.source import Role
from driftmap.robot.settings import Settings
from driftmap.system.clock import Clock
from driftmap.system.cores import core_count

# A robot ends in these ways when someone signals it (it leaves cleanly on SIGTERM). Any other is a crash.
_ENDED_FROM_OUTSIDE = (0, -signal.SIGKILL, -signal.SIGTERM)
# When hundreds of robots solve at once, a relay with an equal share of the cores would make the links slow,
# and the supervisor would see answers late. So a crowd of robots gives way to them.
CROWD, CROWD_PER_CORE, CROWD_NICENESS = 64, 8, 7


@dataclass
class Member:
    """One robot, through all its lives."""

    settings: Settings
    host: str  # The name that callers use, whatever address it listens on.
    role: Role = "vehicle"
    pid: int = 0
    alive: bool = False
    ready: bool = False
    paused: bool = False
    doomed: bool = False  # We have told it to end, so its end is no news.
    ending: str = ""  # How it last ended, unless a fault accounts for that.
    changed_s: float = 0.0
    wiped_s: float = -math.inf
    earlier_cpu_s: float = 0.0

    @property
    def robot(self) -> int:
        return self.settings.robot

    @property
    def url(self) -> str:
        return f"http://{self.host}:{self.settings.http_port}"

    @property
    def local_host(self) -> str:
        """For this machine's own calls: its name may be an address that only the others can reach."""
        return "127.0.0.1" if self.settings.host == "0.0.0.0" else self.settings.host

    @property
    def local_url(self) -> str:
        return f"http://{self.local_host}:{self.settings.http_port}"

    @property
    def state(self) -> RobotState:
        if not self.alive:
            return "down"
        return "paused" if self.paused else "running" if self.ready else "starting"

    def entry(self) -> RobotEntry:
        return RobotEntry(self.robot, self.url, self.pid, self.state, self.settings.folder, self.role)


class Crew:
    """States follow what the kernel reports, so a signal from any program counts as a fault does."""

    def __init__(
        self,
        nursery: Nursery,
        members: Sequence[Member],
        folder: RunFolder,
        clock: Clock,
        progress: Progress,
    ) -> None:
        self.members = {member.robot: member for member in members}
        self._crashes: list[str] = []
        self._unread: dict[int, int] = {}  # By robot: the offset in its output of what is new.
        self.stopping = False  # Ctrl-C reaches the robots too, and their ends are then no news.
        self.on_change: Callable[[Member], None] = lambda member: None
        self._nursery, self._folder, self._clock, self._progress = nursery, folder, clock, progress
        crowded = len(members) > min(max(CROWD, 2 * core_count()), CROWD_PER_CORE * core_count())
        self._niceness = CROWD_NICENESS if crowded else 0
        for member in members if crowded else ():
            member.settings = msgspec.structs.replace(member.settings, crowded=True)
        self._changed = asyncio.Event()
        self._spawning = asyncio.Lock()
        nursery.socket.setblocking(False)

    def in_state(self, *states: RobotState) -> list[int]:
        return [robot for robot, member in self.members.items() if member.state in states]

    async def listen(self) -> None:
        """Follow the nursery's news. Nothing else here works unless this runs."""
        unread = b""
        with contextlib.suppress(ConnectionError):
            while data := await asyncio.get_running_loop().sock_recv(self._nursery.socket, 1 << 16):
                *lines, unread = (unread + data).split(b"\n")
                for line in lines:
                    self._note(msgspec.json.decode(line, type=AnyNews))
        raise FleetError("the process that robots are forked from ended unexpectedly")

    async def restart(self, robots: Sequence[int]) -> None:
        """Start new processes, killing the old ones if need be. Returns once their ports take calls."""
        async with self._spawning:
            await self._kill(robots)
            old_pids = {robot: self.members[robot].pid for robot in robots}
            for robot in robots:
                (log := self._folder.log(robot)).parent.mkdir(exist_ok=True)
                self._unread.setdefault(robot, log.stat().st_size if log.exists() else 0)
                request = Spawn(self.members[robot].settings, str(log), self._niceness)
                line = msgspec.json.encode(request) + b"\n"
                await asyncio.get_running_loop().sock_sendall(self._nursery.socket, line)
            await self._until(lambda: all(self.members[r].pid != pid for r, pid in old_pids.items()))
        for robot in robots:
            await self._until_listening(self.members[robot])

    async def until_started(self, robots: Sequence[int]) -> list[str]:
        """Wait until these robots have read their disks, and return what stopped those that could not."""
        members = [self.members[robot] for robot in robots]
        await self._until(lambda: all(member.state != "starting" for member in members))
        return [member.ending for member in members if member.ending]

    async def kill(self, robots: Sequence[int]) -> None:
        async with self._spawning:
            await self._kill(robots)

    async def stop(self, robots: Sequence[int]) -> None:
        """Let them save what they have heard, and end."""
        async with self._spawning:
            await self._kill(robots, signal.SIGTERM)

    async def _kill(self, robots: Sequence[int], number: int = signal.SIGKILL) -> None:
        members = [self.members[robot] for robot in robots]
        for member in members:
            member.doomed, member.ending = member.alive, ""
        self._signal(members, number)
        await self._until(lambda: not any(member.doomed for member in members))

    async def pause(self, robots: Sequence[int], paused: bool) -> None:
        members = [self.members[robot] for robot in robots]
        self._signal(members, signal.SIGSTOP if paused else signal.SIGCONT)
        with contextlib.suppress(TimeoutError):  # Another program may have sent the opposite signal.
            async with asyncio.timeout(5):
                await self._until(lambda: all(m.paused == paused or not m.alive for m in members))

    async def require_down(self, robots: Sequence[int]) -> None:
        members = [self.members[robot] for robot in robots]
        with contextlib.suppress(TimeoutError):  # One killed from outside a moment ago may still be dying.
            async with asyncio.timeout(1):
                await self._until(lambda: not any(member.alive for member in members))
        if alive := [member.robot for member in members if member.alive]:
            raise InputError(f"robot {alive[0]} is not down; kill it before wiping its disk")

    async def wipe(self, robots: Sequence[int]) -> None:
        """Empty the disks of robots that are down."""
        async with self._spawning:
            await self.require_down(robots)
            for member in map(self.members.__getitem__, robots):
                disk = self._folder.disk(member.robot)
                if disk.exists():
                    shutil.rmtree(disk.resolve())
                disk.resolve().mkdir(parents=True)
                member.wiped_s, member.ending = self._clock.now_s, ""

    @property
    def crashes(self) -> list[str]:
        """A failure of an engine is one too, though its robot survives it."""
        for robot in self._unread:
            if found := re.search(f"{ENGINE_FAILED}.*", self._new_lines(robot)):
                self._crashes.append(f"robot {robot} crashed: {found[0]} (see {self._folder.log(robot)})")
        return self._crashes

    def _new_lines(self, robot: int) -> str:
        with contextlib.suppress(OSError), self._folder.log(robot).open("rb") as log:
            log.seek(self._unread[robot])
            lines = log.read().rpartition(b"\n")[0]
            self._unread[robot] += len(lines)
            return lines.decode(errors="replace")
        return ""

    def failures(self) -> list[str]:
        """Crashes, and robots that something outside ended and that were never brought back."""
        return list(dict.fromkeys([*self.crashes, *(m.ending for m in self.members.values() if m.ending)]))

    def _signal(self, members: Sequence[Member], number: int) -> None:
        for member in members:
            if member.alive:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(member.pid, number)

    async def _until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._changed.wait()

    async def _until_listening(self, member: Member) -> None:
        while member.state == "starting":
            try:
                _, writer = await asyncio.open_connection(member.local_host, member.settings.http_port)
            except OSError:
                await asyncio.sleep(0.005)
            else:
                writer.close()
                return

    def _note(self, news: AnyNews) -> None:
        member = self.members[news.robot]
        match news:
            case Started():
                # A quick robot's Ready may overtake this.
                member.ready &= member.pid == news.pid
                member.pid, member.alive, member.paused = news.pid, True, False
            case Ready():
                member.pid, member.alive, member.ready = news.pid, True, True
            case Paused():
                member.paused = news.paused
            case Exited():
                if not (member.doomed or self.stopping) or news.code not in _ENDED_FROM_OUTSIDE:
                    self._report_end(member, news.code)
                member.alive = member.ready = member.paused = member.doomed = False
                member.earlier_cpu_s += news.cpu_s
        member.changed_s = self._clock.now_s
        self.on_change(member)
        self._changed.set()
        self._changed = asyncio.Event()

    def _report_end(self, member: Member, code: int) -> None:
        how = signal.strsignal(-code) if code < 0 else f"exit code {code}"
        if code in _ENDED_FROM_OUTSIDE:
            member.ending = f"robot {member.robot} was ended from outside the fleet ({how})"
        else:
            log = self._folder.log(member.robot)
            what = "crashed" if member.ready else "could not start"
            member.ending = f"robot {member.robot} {what} ({how}): {_last_line(log)} (see {log})"
            if code != REFUSED_CODE and member.ending not in self._crashes:
                self._crashes.append(member.ending)
        self._progress.say(member.ending)


def _last_line(log: os.PathLike[str]) -> str:
    with contextlib.suppress(OSError, IndexError), open(log, "rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - 1000, 0))
        return file.read().decode(errors="replace").strip().splitlines()[-1]
    return "it printed nothing"
