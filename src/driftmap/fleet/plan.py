"""What a fleet was asked to do, and which machine does which part."""

import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from driftmap.model.errors import InputError
from driftmap.model.source import EmptySource, Source
from driftmap.system.files import require_utf8_name
from driftmap.world.grid import Grid

ROBOTS_PER_SHARD = 50  # For one relay or feeder: about a quarter of a core at 70 measurements a second.
ROBOTS_PER_FAST_SHARD = 20  # Under `--speed max`, if there are several anyway. One shares a channel exactly.
MAX_SHARDS = 15


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """All that is needed to repeat a run. But for `after`, it is the same on every machine of a fleet."""

    input: str | None = None  # None: robots that wait for a client's measurements, all linked.
    after: str | None = None  # The folder of the shift that this one goes on from.
    robots: int | None = None
    seed: int | None = None
    overrides: dict[str, Any] = {}
    engine: str = "clustered"
    # "max" ran 8 robots 4.5 to 8 times as fast. It is off because news is then staler and calls slower than
    # a real fleet's. Use it for shifts of hours, with `real_time_s`. See journal/steered-clock.md.
    speed: float | Literal["max"] = 1.0
    # This much of the shift's end runs in real time, which lets a fast shift's backlog drain. It costs that
    # long, so give it a few minutes only if the settling is to be timed. See journal/shift-clock.md.
    real_time_s: float = 0.0
    settle_s: float | None = None  # None: stay up until told to stop.
    hosts: list[str] = msgspec.field(default_factory=lambda: ["127.0.0.1"])
    base_port: int | None = None  # None: any free ports, which suits only a fleet on one machine.
    patience_s: float = 60.0  # How long a machine may be silent before the others go on without it.

    def check(self) -> None:
        """Raises `InputError` if an option is out of range."""
        if self.speed != "max" and not 0 < self.speed < math.inf:
            raise InputError(f"--speed must be a positive number or max, not {self.speed}")
        if not 0 <= self.real_time_s < math.inf:
            raise InputError(f"--real-time must be zero or more seconds, not {self.real_time_s}")
        if self.settle_s is not None and not 0 <= self.settle_s < math.inf:
            raise InputError(f"--settle must be zero or more seconds, not {self.settle_s}")
        if not self.patience_s > 0:
            raise InputError(f"--patience must be a positive number of seconds, not {self.patience_s}")
        if self.robots is not None and self.robots < 1:
            raise InputError(f"--robots must be at least 1, not {self.robots}")
        for path in filter(None, (self.input, self.after)):
            require_utf8_name(path)
        if self.input is None and self.robots is None:
            raise InputError("give an INPUT to replay, or --robots N for robots that wait for a client")
        if self.input is None and self.overrides:
            raise InputError("--set changes a scenario, but no INPUT was given")
        if len(set(self.hosts)) < len(self.hosts):
            raise InputError("a host is listed twice; each machine is named once")

    def open(self) -> Source:
        from driftmap.formats import open_source

        if self.input is None:
            return Waiting(range(self.robots or 0))
        return open_source(self.input, robots=self.robots, seed=self.seed, overrides=self.overrides)

    @property
    def fingerprint(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self, order="sorted")).hexdigest()[:16]

    @property
    def fleet_fingerprint(self) -> str:
        """Each machine goes on from a folder of its own."""
        return msgspec.structs.replace(self, after=self.after and "its own").fingerprint


class Layout:
    """Robots in equal runs over the machines, and each machine's robots over its relays and feeders.

    From the base port up, a machine has its control port, its relays' ports, and then one for each robot.
    """

    def __init__(self, plan: Plan, robots: Sequence[int]) -> None:
        self.hosts = plan.hosts
        self._base_port, self._is_fast = plan.base_port, plan.speed == "max"
        self.robots_on = _split(sorted(robots), len(plan.hosts))
        self.machine_of = {robot: index for index, own in enumerate(self.robots_on) for robot in own}
        if len(robots) < len(plan.hosts):
            raise InputError(f"{len(robots)} robots can't be spread over {len(plan.hosts)} machines")
        needed = 1 + MAX_SHARDS + max(map(len, self.robots_on))
        if plan.base_port is not None and not 1 <= plan.base_port <= 65536 - needed:
            raise InputError(f"--base-port {plan.base_port} leaves no room for {needed} ports")

    def enrol(self, robot: int, index: int) -> None:
        """It comes last on that machine, so that the others keep their ports."""
        self.robots_on[index].append(robot)
        self.machine_of[robot] = index

    def is_on(self, robot: int, index: int) -> bool:
        """One that has retired did so in a fleet of one machine."""
        return self.machine_of.get(robot, index) == index

    def shards_on(self, index: int) -> list[list[int]]:
        own = self.robots_on[index]
        size = ROBOTS_PER_FAST_SHARD if self._is_fast and len(own) > ROBOTS_PER_SHARD else ROBOTS_PER_SHARD
        return _split(own, min(math.ceil(len(own) / size), MAX_SHARDS))

    @property
    def control_port(self) -> int:
        return self._port(0)

    def relay_port(self, shard: int) -> int:
        return self._port(1 + shard)

    def robot_port(self, robot: int) -> int:
        return self._port(1 + MAX_SHARDS + self.robots_on[self.machine_of[robot]].index(robot))

    def listen_address(self, index: int) -> str:
        """A machine's own name often means loopback to itself, or an address that only the others see."""
        host = self.hosts[index]
        literal = host == "localhost" or host.replace(".", "").isdecimal()
        return host if literal or len(self.hosts) == 1 else "0.0.0.0"

    def control_url(self, index: int) -> str:
        return f"http://{self.hosts[index]}:{self.control_port}"

    def _port(self, offset: int) -> int:
        return 0 if self._base_port is None else self._base_port + offset


def _split(robots: list[int], parts: int) -> list[list[int]]:
    return [robots[len(robots) * part // parts : len(robots) * (part + 1) // parts] for part in range(parts)]


@dataclass(frozen=True)
class Waiting(EmptySource):
    """The input of a fleet that a client feeds."""

    robots: Sequence[int]
    name: str = "waiting"
    duration_s: float = 0.0
    grid: Grid | None = None
