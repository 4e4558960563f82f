"""`--speed max`: how hard the clock presses this machine.

A robot's lag is how far its feed and its engine are behind the clock, in seconds of the shift. It counts from
the least that it has been since the robot last started, so one that is catching up after a fault holds the
clock back only if it loses ground. A strain of 1 is as much lag as is wanted. See journal/steered-clock.md.
"""

import asyncio
import itertools
import math
import statistics
import time
from dataclasses import dataclass

from driftmap.fleet.auditing.watch import Asker
from driftmap.fleet.local.feeding import STALL_S
from driftmap.fleet.local.machine import Machine
from driftmap.radio.relay import Relay

LOOK_S = 0.5
MOST_PULSES = 32  # At one look. A larger crew takes turns.
MEAN_LAG_S, WORST_LAG_S, RELAY_LAG_S = 1.0, 20.0, 1.0


@dataclass
class _Lag:
    life: tuple[float, int]  # When the robot last changed its state, and how often its feed has gone back.
    least_s: float = math.inf
    last_s: float = math.inf
    fell_s: float = 0.0  # In real time.
    engine_s: float = 0.0
    asked_s: float | None = None  # While its pulse is awaited.


class Gauge:
    """Keeps the `strain` in this machine's standing up to date."""

    def __init__(self, machine: Machine, asker: Asker) -> None:
        self._machine, self._asker, self._clock = machine, asker, machine.clock
        self._lags: dict[int, _Lag] = {}

    async def follow(self) -> None:
        """A pulse would make a fixed radio solve, and so they are left out."""
        machine, members = self._machine, self._machine.crew.members
        solvers = [robot for robot in machine.feeding.acknowledged if robot in members]
        solvers = [robot for robot in solvers if members[robot].role != "relay"]
        turns = itertools.cycle(solvers)
        async with asyncio.TaskGroup() as calls:
            while machine.roll.is_steered:
                asked_s = self._clock.now_s
                await machine.airwaves.tell(Relay.heal, [])
                relays_s = self._clock.now_s - asked_s
                lags_s = [lag_s for robot in solvers if (lag_s := self._lag_s(robot)) is not None] or [0.0]
                strains = statistics.fmean(lags_s) / MEAN_LAG_S, max(lags_s) / WORST_LAG_S
                machine.roll.standing.strain = max(*strains, relays_s / RELAY_LAG_S)
                for robot in itertools.islice(turns, min(len(solvers), MOST_PULSES)):
                    if (lag := self._lags.get(robot)) and lag.asked_s is None:
                        lag.asked_s = self._clock.now_s
                        calls.create_task(self._ask(robot, lag))
                await asyncio.sleep(LOOK_S)

    async def _ask(self, robot: int, lag: _Lag) -> None:
        if (pulse := await self._asker.pulse(robot)) and lag.asked_s is not None:
            lag.engine_s = pulse.backlog_s + self._clock.now_s - lag.asked_s
        lag.asked_s = None

    def _lag_s(self, robot: int) -> float | None:
        """None for a robot that no speed would help."""
        member, feeding = self._machine.crew.members[robot], self._machine.feeding
        if member.state != "running" or robot in feeding.stuck:
            self._lags.pop(robot, None)
            return None
        life = member.changed_s, feeding.setbacks[robot]
        if robot not in self._lags or self._lags[robot].life != life:
            self._lags[robot] = _Lag(life)
            return None
        lag = self._lags[robot]
        silent_s = 0.0 if lag.asked_s is None else self._clock.now_s - lag.asked_s
        lag_s = feeding.behind_s.get(robot, 0.0) + lag.engine_s + silent_s
        lag.fell_s = time.monotonic() if lag_s <= lag.last_s else lag.fell_s
        lag.least_s, lag.last_s = min(lag.least_s, lag_s), lag_s
        return None if time.monotonic() > lag.fell_s + STALL_S else lag_s - lag.least_s
