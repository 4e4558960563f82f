"""The fleet as a whole, for the live page: robots, links and groups, and the plots of the last minutes."""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse.csgraph import connected_components

from driftmap.audit.network import carries, groups_of
from driftmap.fleet.folder import RobotState
from driftmap.fleet.folders.shifts import today
from driftmap.model.source import LinkEvent
from driftmap.view.caller import Account, Caller
from driftmap.view.drawing import packed
from driftmap.view.lags import Lags
from driftmap.view.paced import Paced
from driftmap.view.plot import COLOURS, Axis, Curve, Plot, svg
from driftmap.view.standing import Standing, standing_of
from driftmap.view.subject import Subject
from driftmap.view.timeline import timeline_plots
from driftmap.world import Shift

STATUS_CALLS_PER_S = 100
HISTORY_S = 180
_STALE_S = 15.0  # After a gap this long, nobody was watching, and what was heard before no longer holds.


class FleetState(msgspec.Struct):
    """Lists are in the order of the robots' ids, and links name robots by their place in that order."""

    shift_s: float
    quiet_for_s: float | None
    answered: bool
    standings: list[Standing]
    median_lag_s: float
    positions: bytes | None  # The true ones, if a simulator knows them.
    links: list[tuple[int, int, float]] | None  # With the share of the rate in use. None: all pairs.
    plots: list[str]


class _Moment(NamedTuple):
    at_s: float
    settled: float  # These two are percentages of the whole fleet.
    keeping_up: float
    median_lag_s: float
    most_lag_s: float
    mean_kbps: float
    most_kbps: float


class _Roll(NamedTuple):
    standings: list[Standing]
    median_lag_s: float
    links: list[LinkEvent]


class Overview:
    def __init__(self, subject: Subject, caller: Caller) -> None:
        self.robots = sorted(subject.describe().urls())
        self.accounts: dict[int, Account] = {}  # Of the robots that answered when last asked.
        self._subject, self._caller = subject, caller
        self._lags = Lags(self.robots, caller, lambda: subject.now_s)
        self._asked: set[int] = set()
        self._turns = itertools.cycle(self.robots)
        self._sent: Mapping[tuple[int, int], int] = {}
        self._counted_s = -np.inf  # In real time,
        self._counted_t = 0.0  # and on the fleet's clock.
        self._kbps: dict[tuple[int, int], float] = {}
        self._history: deque[_Moment] = deque(maxlen=HISTORY_S)
        self._course: tuple[int, list[str]] = 0, []  # The plots of the timeline, and when it was written.
        self._polling: dict[int, asyncio.Task[None]] = {}
        self._sampling = Paced(self._sample, 0.95, longest_rest_s=_STALE_S / 5)

    async def state(self) -> FleetState:
        await self._sampling.refresh(0.3)
        await self._lags.checking.refresh(0.0)
        subject, place = self._subject, {robot: n for n, robot in enumerate(self.robots)}
        standings, median_lag_s, links = self._roll()
        loads = [(place[k.a], place[k.b], round(self._busier_way(k.a, k.b) / k.kbps, 2)) for k in links]
        shift_s = min(subject.now_s, subject.source.duration_s)
        return FleetState(
            shift_s=shift_s,
            quiet_for_s=subject.quiet_for_s,
            answered=subject.answered,
            standings=standings,
            median_lag_s=median_lag_s,
            positions=self._positions(shift_s),
            links=None if subject.links is None else loads,
            plots=[*self._plots(), *self._course_plots()],
        )

    def _positions(self, shift_s: float) -> bytes | None:
        """No simulator drives a vehicle that was added, so its place is NaN."""
        if not isinstance(shift := today(self._subject.source), Shift):
            return None
        stopped_s = self._subject.stopped_s
        known = shift.positions(np.array([stopped_s.get(robot, shift_s) for robot in shift.robots]))
        places = np.full((len(self.robots), known.shape[1]), np.nan)
        places[np.isin(self.robots, shift.robots)] = known
        return packed(places)

    def close(self) -> None:
        self._sampling.cancel()
        self._lags.checking.cancel()
        for task in self._polling.values():
            task.cancel()

    def _roll(self) -> _Roll:
        subject, stopped = self._subject, self._stopped()
        running = set(self.robots) - stopped.keys()
        on_air = running.difference(subject.isolated)
        links = [link for link in subject.links or () if {link.a, link.b} <= on_air and carries(link)]
        if subject.links is None:
            groups = [sorted(on_air)] * bool(on_air) + [[robot] for robot in sorted(running - on_air)]
        else:
            groups = groups_of(running, links)
        groups = sorted((part for group in groups for part in self._parted(group)), key=len, reverse=True)
        self._lags.main_group = groups[0] if groups else ()
        group_of = {robot: number for number, group in enumerate(groups) for robot in group}
        links = [link for link in links if group_of[link.a] == group_of[link.b]]
        median_lag_s = float(np.median([self._lags.of(r) for r in running & self.accounts.keys()] or [0.0]))
        cause = "the run's own check" if subject.answered else "a fault"

        def standing(robot: int) -> Standing:
            heard = self.accounts.get(robot), self._lags.of(robot), self._lags.lags(robot)
            cut_off_by = cause if robot in subject.isolated else ""
            found = standing_of(
                *heard, groups, group_of[robot], cut_off_by=cut_off_by, fleet=len(self.robots)
            )
            if found.state == "silent" and robot not in self._asked:
                found.state, found.why = "unasked", ""
            return found

        return _Roll([stopped.get(robot) or standing(robot) for robot in self.robots], median_lag_s, links)

    def _parted(self, group: list[int]) -> list[list[int]]:
        """By who is in whose reach, since only the robots know of other machines' faults."""
        accounts = [self.accounts.get(robot) for robot in group]
        reach = np.array([np.isin(group, each.peers) if each else [True] * len(group) for each in accounts])
        count, labels = connected_components(reach & reach.T)
        return [np.array(group)[labels == label].tolist() for label in range(count)]

    def _stopped(self) -> dict[int, Standing]:
        """Of a robot on another machine, all that is known is whether it answers."""
        states: dict[int, RobotState] = dict.fromkeys(self._asked - self.accounts.keys(), "down")
        states |= {entry.id: entry.state for entry in self._subject.describe().robots}
        return {
            robot: Standing(state, cut_off=robot in self._subject.isolated)
            for robot, state in states.items()
            if state != "running"
        }

    def _busier_way(self, a: int, b: int) -> float:
        return max(self._kbps.get((a, b), 0.0), self._kbps.get((b, a), 0.0))

    async def _sample(self) -> None:
        sent, now_s, t = await self._subject.sent_bytes(), time.monotonic(), self._subject.now_s
        if now_s - self._counted_s > _STALE_S:
            for robot in list(self.accounts):
                self._forget(robot)
            self._asked.clear()
            self._history.clear()
            self._kbps = {}
        else:
            gap_s = t - self._counted_t or now_s - self._counted_s
            grown = ((pair, count - self._sent.get(pair, 0)) for pair, count in sent.items())
            self._kbps = {pair: count / 125 / gap_s for pair, count in grown if count}
            if len(self._asked) == len(self.robots):
                self._note_moment(t)
        self._sent, self._counted_s, self._counted_t = sent, now_s, t
        turns = list(itertools.islice(self._turns, min(len(self.robots), STATUS_CALLS_PER_S)))
        for number, robot in enumerate(turns):
            if robot not in self._polling:
                self._polling[robot] = asyncio.create_task(self._poll(robot, 0.8 * number / len(turns)))

    async def _poll(self, robot: int, after_s: float) -> None:
        await asyncio.sleep(after_s)  # Spread out, so that the fleet's own timing never waits for a burst.
        if account := await self._caller.account(robot):
            self.accounts[robot] = account
            self._lags.hear(robot, account)
            await self._lags.find_start(robot)
        else:
            self._forget(robot)
        self._asked.add(robot)
        del self._polling[robot]

    def _forget(self, robot: int) -> None:
        self.accounts.pop(robot, None)
        self._lags.forget(robot)

    def _note_moment(self, now_s: float) -> None:
        states = np.array([standing.state for standing in self._roll().standings])
        shares = (100 * np.isin(states, some).mean() for some in (["settled"], ["settled", "catching_up"]))
        lags_s = [self._lags.of(robot) for robot in self.accounts] or [np.nan]
        rates = list(self._kbps.values()) or [0.0]
        figures = now_s, *shares, np.median(lags_s), max(lags_s), np.mean(rates), max(rates)
        self._history.append(_Moment(*map(float, figures)))

    def _course_plots(self) -> list[str]:
        with contextlib.suppress(OSError):
            if (path := self._subject.timeline) and (written := path.stat().st_mtime_ns) != self._course[0]:
                self._course = written, [svg([replace(plot, height=140)]) for plot in timeline_plots(path)]
        return self._course[1]

    def _plots(self) -> list[str]:
        past = dict(
            zip(_Moment._fields, np.reshape(self._history, (-1, len(_Moment._fields))).T, strict=True)
        )
        ago_s = past["at_s"] - self._counted_t
        recent = Axis("seconds", (-60 * max(1, np.ceil(-ago_s.min(initial=0) / 60)), 0))

        def plot(title: str, up: Axis, **curves: tuple[int, str]) -> str:
            drawn = [Curve(ago_s, past[name], COLOURS[n], label) for name, (n, label) in curves.items()]
            return svg([Plot(title, recent, up, drawn, height=140)])

        seconds, kbps = Axis("s", from_zero=True), Axis("kbps", from_zero=True)
        return [
            plot(
                "The whole fleet", Axis("%", (0, 100)), keeping_up=(0, "not behind"), settled=(2, "settled")
            ),
            plot(
                "Lag of the news, as last solved",
                seconds,
                most_lag_s=(1, "worst"),
                median_lag_s=(0, "median"),
            ),
            plot("Link use, each way", kbps, most_kbps=(1, "busiest link"), mean_kbps=(0, "mean")),
        ]
