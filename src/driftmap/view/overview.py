"""The fleet as a whole, for the live page: robots, links and groups, and the plots of the last minutes."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.audit.network import carries, groups_of
from driftmap.view.caller import Caller, Pulse
from driftmap.view.drawing import packed
from driftmap.view.paced import Paced
from driftmap.view.plot import COLOURS, Axis, Curve, Plot, svg
from driftmap.view.subject import Subject
from driftmap.world import Shift

STATUS_CALLS_PER_S = 100
HISTORY_S = 180
_STALE_S = 15.0  # After a gap this long, nobody was watching, and what was heard before no longer holds.


class FleetState(msgspec.Struct):
    """Lists are in the order of the robots' ids, and links name robots by their place in that order."""

    shift_s: float
    quiet_for_s: float | None
    states: list[str]  # The process's state, or the robot's own word if it is running.
    isolated: list[int]
    groups: list[int]  # From 0 for the largest; -1 for a robot that is not running.
    positions: bytes | None  # The true ones, if a simulator knows them.
    links: list[tuple[int, int, float]] | None  # With the share of the rate in use. None: all pairs.
    plots: list[str]


class _Moment(NamedTuple):
    at_s: float
    settled: float
    mean_kbps: float
    most_kbps: float


class Overview:
    def __init__(self, subject: Subject, caller: Caller) -> None:
        self.robots = sorted(subject.source.robots)
        self.pulses: dict[int, Pulse] = {}  # Of the robots that answered when last asked.
        self._subject, self._caller = subject, caller
        self._asked: set[int] = set()
        self._turns = itertools.cycle(self.robots)
        self._sent: Mapping[tuple[int, int], int] = {}
        self._counted_s = -np.inf
        self._kbps: dict[tuple[int, int], float] = {}
        self._history: deque[_Moment] = deque(maxlen=HISTORY_S)
        self._polling: dict[int, asyncio.Task[None]] = {}
        self._sampling = Paced(self._sample, 0.95)

    async def state(self) -> FleetState:
        await self._sampling.refresh(0.3)
        subject, place = self._subject, {robot: n for n, robot in enumerate(self.robots)}
        processes = {entry.id: entry.state for entry in subject.describe().robots}
        states = {robot: self._state_of(robot, processes.get(robot)) for robot in self.robots}
        running = {robot for robot, state in states.items() if state not in ("down", "paused", "starting")}
        on_air = running.difference(subject.isolated)
        links = [link for link in subject.links or () if {link.a, link.b} <= on_air and carries(link)]
        if subject.links is None:
            groups = [sorted(on_air)] * bool(on_air) + [[robot] for robot in sorted(running - on_air)]
        else:
            groups = groups_of(running, links)
        group_of = {robot: number for number, group in enumerate(groups) for robot in group}
        loads = [(place[k.a], place[k.b], round(self._busier_way(k.a, k.b) / k.kbps, 2)) for k in links]
        shift = subject.source if isinstance(subject.source, Shift) else None
        return FleetState(
            shift_s=subject.shift_s,
            quiet_for_s=subject.quiet_for_s,
            states=list(states.values()),
            isolated=[place[robot] for robot in subject.isolated],
            groups=[group_of.get(robot, -1) for robot in self.robots],
            positions=packed(shift.positions(subject.shift_s)) if shift else None,
            links=None if subject.links is None else loads,
            plots=self._plots(),
        )

    def close(self) -> None:
        self._sampling.cancel()
        for task in self._polling.values():
            task.cancel()

    def _state_of(self, robot: int, process: str | None) -> str:
        """Of a robot on another machine, `process` is None, and all that is known is whether it answers."""
        if process not in ("running", None):
            return str(process)
        if pulse := self.pulses.get(robot):
            return pulse.state
        return "down" if process is None and robot in self._asked else "running"

    def _busier_way(self, a: int, b: int) -> float:
        return max(self._kbps.get((a, b), 0.0), self._kbps.get((b, a), 0.0))

    async def _sample(self) -> None:
        sent, now_s = await self._subject.sent_bytes(), time.monotonic()
        if (gap_s := now_s - self._counted_s) > _STALE_S:
            self.pulses.clear()
            self._asked.clear()
            self._history.clear()
            self._kbps = {}
        else:
            grown = ((pair, count - self._sent.get(pair, 0)) for pair, count in sent.items())
            self._kbps = {pair: count / 125 / gap_s for pair, count in grown if count}
            self._note_moment(now_s)
        self._sent, self._counted_s = sent, now_s
        turns = list(itertools.islice(self._turns, min(len(self.robots), STATUS_CALLS_PER_S)))
        for number, robot in enumerate(turns):
            if robot not in self._polling:
                self._polling[robot] = asyncio.create_task(self._poll(robot, 0.8 * number / len(turns)))

    async def _poll(self, robot: int, after_s: float) -> None:
        await asyncio.sleep(after_s)  # Spread out, so that the fleet's own timing never waits for a burst.
        if pulse := await self._caller.pulse(robot):
            self.pulses[robot] = pulse
        else:
            self.pulses.pop(robot, None)
        self._asked.add(robot)
        del self._polling[robot]

    def _note_moment(self, now_s: float) -> None:
        settled = [float(pulse.state == "settled") for pulse in self.pulses.values()] or [np.nan]
        rates = list(self._kbps.values()) or [0.0]
        self._history.append(_Moment(now_s, 100 * float(np.mean(settled)), float(np.mean(rates)), max(rates)))

    def _plots(self) -> list[str]:
        at_s, settled, mean_kbps, most_kbps = np.array(self._history).reshape(-1, len(_Moment._fields)).T
        ago_s = at_s - self._counted_s
        recent = Axis("seconds", (-60 * max(1, np.ceil(-ago_s.min(initial=0) / 60)), 0))
        settling = [Curve(ago_s, settled, COLOURS[2])]
        use = [
            Curve(ago_s, most_kbps, COLOURS[1], "busiest link"),
            Curve(ago_s, mean_kbps, COLOURS[0], "mean"),
        ]
        return [
            svg([Plot("Robots that have settled", recent, Axis("%", (0, 100)), settling, height=150)]),
            svg([Plot("Link use, each way", recent, Axis("kbps", from_zero=True), use, height=150)]),
        ]
