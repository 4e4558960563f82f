"""How far each robot's news is behind what its peers have stored.

A robot's lag is that of its news of a typical peer in the main radio group. Nobody lags just because the
measurements have stopped, or have begun again.

A status gives the ages of the last solve, and a robot that nobody queries solves seldom. So it shows only the
most that a lag can be. A robot is said to lag once an answer from a fresh solve has shown it.
"""

import asyncio
import math
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np

from driftmap.view.caller import Account, Caller
from driftmap.view.paced import Paced

BEHIND_S = 30.0  # The time in which the fleet promises to settle.
CHECKS_AT_ONCE = 4
_NEAR_ENOUGH_S = 2.0


class Lags:
    def __init__(self, robots: Sequence[int], caller: Caller, now_s: Callable[[], float]) -> None:
        self._place, self._caller, self._now_s = {robot: n for n, robot in enumerate(robots)}, caller, now_s
        # By robot: when it stored its newest measurement, and its first;
        self._newest_s, self._first_s = np.full((2, len(robots)), np.nan)
        # when it was last asked, and its last pause between measurements.
        self._asked_s, self._paused_s, self._resumed_s = np.full((3, len(robots)), -np.inf)
        self._is_missed = np.zeros(len(robots), dtype=bool)  # Some robot has had no news of it at all.
        self._accounts: dict[int, Account] = {}
        self._most_s: dict[int, float] = {}
        self._shown: dict[int, tuple[float, float]] = {}  # A lag by a fresh solve, and when that was.
        self.main_group: Collection[int] = robots
        self.checking = Paced(self._check_some, 0.9)

    def hear(self, robot: int, account: Account) -> None:
        """Takes a status that was given just now."""
        now_s, place = self._now_s(), self._place[robot]
        if account.own_age_s is not None:
            self._note_stored(place, now_s - account.own_age_s)
        self._asked_s[place], self._accounts[robot] = now_s, account
        self._most_s[robot] = most_s = self._lag_s(robot, account.peer_ages_s)
        if account.state == "settled" or most_s < self._shown_s(robot):
            self._shown[robot] = most_s, now_s

    async def find_start(self, robot: int) -> None:
        """After `hear`. A page may open at any time, so the robot's log says since when it has worked."""
        place = self._place[robot]
        last = self._accounts[robot].acknowledged
        if self._is_missed[place] and np.isnan(self._first_s[place]) and last >= 0:
            newest_s, worked_s = self._newest_s[place], await self._caller.worked_s(robot, last)
            self._first_s[place] = np.nan if worked_s is None else newest_s - worked_s

    def forget(self, robot: int) -> None:
        for each in self._accounts, self._most_s, self._shown:
            each.pop(robot, None)

    def lags(self, robot: int) -> bool:
        return self._shown_s(robot) > BEHIND_S

    def of(self, robot: int) -> float:
        """As of its last solve."""
        if robot not in self._accounts:
            return 0.0
        lag_s = self._shown_s(robot) if self.lags(robot) else self._most_s[robot]
        return max(lag_s, self._accounts[robot].backlog_s)

    def _shown_s(self, robot: int) -> float:
        return self._shown.get(robot, (0.0, 0.0))[0]

    def _note_stored(self, place: int, stored_s: float) -> None:
        if self._newest_s[place] + _NEAR_ENOUGH_S < self._asked_s[place] < stored_s:
            self._paused_s[place], self._resumed_s[place] = self._newest_s[place], self._asked_s[place]
        self._newest_s[place] = np.fmax(self._newest_s[place], stored_s)

    def _lag_s(self, robot: int, ages_s: Mapping[int, float]) -> float:
        """News that never came counts from the peer's first measurement."""
        known = {self._place[peer]: age for peer, age in ages_s.items() if peer in self._place}
        now_s, taken_s = self._now_s(), np.full(len(self._place), np.nan)
        taken_s[list(known)] = now_s - np.fromiter(known.values(), float)
        self._newest_s = np.fmax(self._newest_s, taken_s)
        self._is_missed |= np.isnan(taken_s) & (np.arange(len(taken_s)) != self._place[robot])
        taken_s = np.maximum(np.where(np.isnan(taken_s), self._first_s, taken_s), 0.0)
        pauses_s = np.maximum(self._resumed_s - np.maximum(self._paused_s, taken_s), 0.0)
        peers = {*self.main_group} - {robot} or self._place.keys() - {robot}
        lags_s = (self._newest_s - taken_s - pauses_s)[[self._place[peer] for peer in peers]]
        lags_s = lags_s[np.isfinite(lags_s)]
        return max(float(np.median(lags_s)), 0.0) if len(lags_s) else 0.0

    async def _check_some(self) -> None:
        """Of the robots that may lag, those of which least is known. Each costs its robot a solve."""
        doubts_s = {}
        for robot, most_s in self._most_s.items():
            shown_s, at_s = self._shown.get(robot, (0.0, -math.inf))
            most_s = min(most_s, shown_s + self._now_s() - at_s)
            if most_s > max(BEHIND_S, shown_s + _NEAR_ENOUGH_S):
                doubts_s[robot] = most_s - shown_s
        chosen = sorted(doubts_s, key=doubts_s.__getitem__, reverse=True)[:CHECKS_AT_ONCE]
        await asyncio.gather(*map(self._check, chosen))

    async def _check(self, robot: int) -> None:
        ages_s = await self._caller.fresh_ages(robot)
        if robot in self._accounts:  # One that can't solve in time is as far behind as its status says.
            lag_s = self._most_s[robot] if ages_s is None else self._lag_s(robot, ages_s)
            self._shown[robot] = lag_s, self._now_s()
