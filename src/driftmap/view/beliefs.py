"""What robots believe, fetched as seldom as a live page allows."""

import asyncio
import itertools
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from driftmap.model.beliefs import Estimates, Evidence
from driftmap.view.caller import Account, Caller
from driftmap.view.drawing import Drawer, Marks, path_share
from driftmap.view.paced import Paced
from driftmap.view.sightings import Sightings

OWN_PATH_POINTS = 1500
PATHS_AT_ONCE = 8
LEFT_S = 3.0  # A page asks for the robot that it shows once a second.

_editions = itertools.count(1)  # One count for all, so that a robot followed afresh reuses no number.


class Belief(msgspec.Struct):
    """The picked robot. Its map is left out if the browser has that `edition` already."""

    answering: bool
    account: Account | None  # As last heard, but with its ages brought up to now.
    heard_ago_s: float
    now_s: float  # In the shift.
    edition: int
    fetched_ago_s: float | None
    landmarks: Marks | None
    path: Marks | None


class _Fetched(NamedTuple):
    landmarks: Estimates
    evidence: Evidence
    marks: Marks
    path: Marks


class Follower:
    """Follows one robot. Its map is asked for only when its status says that the belief has changed."""

    def __init__(self, robot: int, caller: Caller, drawer: Drawer, sightings: Sightings) -> None:
        self._robot, self._caller, self._drawer, self._sightings = robot, caller, drawer, sightings
        self._account: Account | None = None
        self._answering = False
        self._heard_s = self._fetched_s = self._asked_s = 0.0
        self._version, self._edition = "", 0
        self._marks: tuple[Marks, Marks] | tuple[None, None] = None, None
        self._undated: _Fetched | None = None
        self._status, self._map = Paced(self._hear, 0.5, longest_rest_s=0.5), Paced(self._fetch, 0.95)

    async def belief(self, edition: int) -> Belief:
        was_left, self._asked_s = time.monotonic() > self._asked_s + LEFT_S, time.monotonic()
        if was_left and not edition:  # It is picked again, and what it believed back then is no answer.
            self._version, self._edition, self._marks, self._undated = "", 0, (None, None), None
        await self._status.refresh(0.5)
        if self._answering and not self._is_current():
            await self._map.refresh(0.5)
        if self._undated:
            await self._date(self._undated)
        account, now_s = self._account, self._sightings.now_s
        if self._answering and self._is_current():
            self._fetched_s = self._heard_s
        if account:
            ages_s = {
                peer: round(age + now_s - self._heard_s, 1) for peer, age in account.peer_ages_s.items()
            }
            account = msgspec.structs.replace(account, peer_ages_s=ages_s)
        return Belief(
            self._answering,
            account,
            now_s - self._heard_s,
            now_s,
            self._edition,
            now_s - self._fetched_s if self._edition else None,
            *(self._marks if edition != self._edition else (None, None)),
        )

    def close(self) -> None:
        self._status.cancel()
        self._map.cancel()

    def _is_current(self) -> bool:
        return self._account is not None and self._account.belief_version == self._version

    async def _hear(self) -> None:
        account = await self._caller.account(self._robot)
        self._answering = account is not None
        if account:
            self._account, self._heard_s = account, self._sightings.now_s

    async def _fetch(self) -> None:
        account = self._account
        assert account
        answer, fetched_s = await self._caller.map(self._robot), self._sightings.now_s
        poses = await self._caller.path(self._robot, account, OWN_PATH_POINTS)
        if answer is None or poses is None:
            return
        path = self._drawer.path(self._robot, poses, OWN_PATH_POINTS + 1)
        self._undated = _Fetched(*answer, self._drawer.landmarks(answer[0]), path)
        self._version, self._fetched_s = account.belief_version, fetched_s

    async def _date(self, fetched: _Fetched) -> None:
        """Outside the fetch, which is paced by the robot's work. A map waits only a little for its ages."""
        sighted_s = await self._sightings.newest_s(fetched.landmarks.ids, fetched.evidence)
        if fetched is not self._undated:
            return
        if sighted_s is not None:
            fetched.marks.sighted_s, self._undated = sighted_s.astype("<f8").tobytes(), None
        self._marks, self._edition = (fetched.marks, fetched.path), next(_editions)


class Trail(msgspec.Struct):
    robot: str
    edition: int
    path: Marks


class Trails:
    """Those robots' paths as their owners believe them, since no simulator places them."""

    def __init__(
        self, robots: Sequence[int], accounts: Mapping[int, Account], caller: Caller, drawer: Drawer
    ) -> None:
        self._accounts, self._caller, self._drawer = accounts, caller, drawer
        self._most = min(path_share(len(robots) or 1), OWN_PATH_POINTS)
        self._versions = dict.fromkeys(robots, "")  # Those that have waited longest come first.
        self._trails: dict[int, Trail] = {}
        self._round = Paced(self._fetch_some, 1.0)

    async def since(self, edition: int) -> list[Trail]:
        await self._round.refresh(0.5)
        return [trail for trail in self._trails.values() if trail.edition > edition]

    def close(self) -> None:
        self._round.cancel()

    async def _fetch_some(self) -> None:
        stale = [
            (robot, account)
            for robot, version in self._versions.items()
            if (account := self._accounts.get(robot)) and account.belief_version != version
        ]
        await asyncio.gather(*itertools.starmap(self._fetch, stale[:PATHS_AT_ONCE]))

    async def _fetch(self, robot: int, account: Account) -> None:
        self._versions[robot] = self._versions.pop(robot)
        if (poses := await self._caller.path(robot, account, self._most)) is not None:
            path = self._drawer.path(robot, poses, self._most + 1)
            self._trails[robot] = Trail(str(robot), next(_editions), path)
            self._versions[robot] = account.belief_version
