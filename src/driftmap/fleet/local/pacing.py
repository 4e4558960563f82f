"""`--speed max`: how hard the clock presses this machine.

A robot's lag is how far its feed and its engine are behind their turns, in seconds of the shift. A strain
of 1 is as much lag as is wanted. A robot that catches up after a fault must not hold the fleet back, and
may need the shift's time to pass, as when it fetches the map. So it counts only if it has long been losing
ground. See journal/steered-clock.md.
"""

import asyncio
import itertools
import math
import statistics
import time
from collections.abc import Sequence
from dataclasses import dataclass

from driftmap.fleet.auditing.watch import Asker
from driftmap.fleet.governor import Strain
from driftmap.fleet.local.feeding import STALL_S
from driftmap.fleet.local.machine import Machine
from driftmap.radio.relay import Relay
from driftmap.robot.front import STEP_GAP_S

LOOK_S = 0.5
SMOOTHING = 0.3  # Or the worst of many machines would always be one that has had a bad moment.
MOST_PULSES = 32  # At one look. A larger crew takes turns.
MEAN_LAG_S, RELAY_LAG_S = 0.2, 1.0  # On a lone machine.
MEDIAN_LAG_S = 0.4  # The median one of several has cores to spare, and its lag is mostly its steps' own time.
MOST_MEAN_LAG_S, MOST_RELAY_LAG_S, WORST_LAG_S = 6.0, 4.0, 30.0  # On any machine.
CAUGHT_UP_S = 3.0
GRACE_S, REAL_GRACE_S = 120.0, 30.0


def typical_s(lags_s: Sequence[float]) -> float:
    """A mean in which large lags count for less: one robot's long solve says little about its machine."""
    return statistics.geometric_mean(1 + lag_s for lag_s in lags_s) - 1


@dataclass
class _Lag:
    life: tuple[float, int]  # When the robot last changed its state, and how often its feed has gone back.
    least_s: float = math.inf  # Since then,
    least_at: tuple[float, float] = 0.0, 0.0  # and when that was, in the shift and in real time.
    last_s: float = math.inf
    fell_s: float = 0.0  # When it last did, in real time.
    engine_s: float | None = None
    asked_s: float | None = None  # While its pulse is awaited.


class Gauge:
    """Keeps the `strain` in this machine's standing up to date."""

    def __init__(self, machine: Machine, asker: Asker) -> None:
        self._machine, self._asker, self._clock = machine, asker, machine.clock
        self._lags: dict[int, _Lag] = {}

    async def follow(self) -> None:
        """A pulse would make a fixed radio solve, and so they are left out."""
        machine, members = self._machine, self._machine.crew.members
        solvers = [robot for robot, member in members.items() if member.role != "relay"]
        turns, usual_s = itertools.cycle(solvers), 0.0
        aim_s = MEAN_LAG_S if machine.roll.alone else MEDIAN_LAG_S
        async with asyncio.TaskGroup() as calls:
            while machine.roll.is_steered:
                asked_s = self._clock.now_s
                await machine.airwaves.tell(Relay.apply, [])  # A relay that lags is slow to answer.
                relays_s = self._clock.now_s - asked_s
                lags_s = [lag_s for robot in solvers if (lag_s := self._lag_s(robot)) is not None] or [0.0]
                usual_s += SMOOTHING * (typical_s(lags_s) - usual_s)
                machine.roll.standing.strain = Strain(
                    max(usual_s / aim_s, relays_s / RELAY_LAG_S),
                    max(usual_s / MOST_MEAN_LAG_S, relays_s / MOST_RELAY_LAG_S, max(lags_s) / WORST_LAG_S),
                )
                for robot in itertools.islice(turns, min(len(solvers), MOST_PULSES)):
                    if (lag := self._lags.get(robot)) and lag.asked_s is None:
                        lag.asked_s = self._clock.now_s
                        calls.create_task(self._ask(robot, lag))
                await asyncio.sleep(LOOK_S)

    async def _ask(self, robot: int, lag: _Lag) -> None:
        if (pulse := await self._asker.pulse(robot)) and lag.asked_s is not None:
            lag.engine_s = max(pulse.backlog_s - STEP_GAP_S, 0.0) + self._clock.now_s - lag.asked_s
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
        if lag.engine_s is None:
            return None
        silent_s = 0.0 if lag.asked_s is None else self._clock.now_s - lag.asked_s
        lag_s = feeding.behind_s.get(robot, 0.0) + lag.engine_s + silent_s
        lag.last_s, lag.fell_s = lag_s, time.monotonic() if lag_s <= lag.last_s else lag.fell_s
        if time.monotonic() > lag.fell_s + STALL_S:
            return None
        if lag_s < lag.least_s:
            lag.least_s, lag.least_at = lag_s, (self._clock.now_s, time.monotonic())
        losing_s, real_s = self._clock.now_s - lag.least_at[0], time.monotonic() - lag.least_at[1]
        if lag.least_s <= CAUGHT_UP_S:
            return lag_s
        return lag_s - lag.least_s if losing_s > GRACE_S and real_s > REAL_GRACE_S else None
