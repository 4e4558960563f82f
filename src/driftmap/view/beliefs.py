"""What robots believe, fetched as seldom as a live page allows."""

import asyncio
import itertools
import time
from collections.abc import Mapping, Sequence

import msgspec

from driftmap.view.caller import Account, Caller, Pulse
from driftmap.view.drawing import Drawer, Marks, path_share
from driftmap.view.paced import Paced

OWN_PATH_POINTS = 1500
PATHS_AT_ONCE = 8

_editions = itertools.count(1)  # One count for all, so that a robot followed afresh reuses no number.


class Belief(msgspec.Struct):
    """The picked robot. Its map is left out if the browser has that `edition` already."""

    answering: bool
    state: str
    reason: str
    acknowledged: int
    in_reach: int
    noise_scale: float
    peer_ages_s: dict[int, float]
    edition: int
    fetched_ago_s: float | None
    landmarks: Marks | None
    path: Marks | None


class Follower:
    """Follows one robot. Its map is asked for only when its status says that the belief has changed."""

    def __init__(self, robot: int, caller: Caller, drawer: Drawer) -> None:
        self._robot, self._caller, self._drawer = robot, caller, drawer
        self._account = Account("", "", -1, None, "", {}, [], 1.0)
        self._answering = False
        self._heard_s = self._fetched_s = 0.0
        self._version, self._edition = "", 0
        self._marks: tuple[Marks, Marks] | tuple[None, None] = None, None
        self._status, self._map = Paced(self._hear, 0.5, longest_rest_s=0.5), Paced(self._fetch, 0.95)

    async def belief(self, edition: int) -> Belief:
        await self._status.refresh(0.5)
        if self._answering and self._account.belief_version != self._version:
            await self._map.refresh(0.5)
        account, now_s = self._account, time.monotonic()
        if self._answering and account.belief_version == self._version:
            self._fetched_s = self._heard_s
        return Belief(
            self._answering,
            account.state,
            account.reason,
            account.acknowledged,
            len(set(account.peers) - {self._robot}),
            account.noise_scale,
            {peer: round(age_s + now_s - self._heard_s, 1) for peer, age_s in account.peer_ages_s.items()},
            self._edition,
            now_s - self._fetched_s if self._edition else None,
            *(self._marks if edition != self._edition else (None, None)),
        )

    def close(self) -> None:
        self._status.cancel()
        self._map.cancel()

    async def _hear(self) -> None:
        account = await self._caller.account(self._robot)
        self._answering = account is not None
        if account:
            self._account, self._heard_s = account, time.monotonic()

    async def _fetch(self) -> None:
        account = self._account
        landmarks = await self._caller.landmarks(self._robot)
        poses = await self._caller.path(self._robot, account, OWN_PATH_POINTS)
        if landmarks is not None and poses is not None:
            path = self._drawer.path(self._robot, poses, OWN_PATH_POINTS + 1)
            self._marks = self._drawer.landmarks(landmarks), path
            self._version, self._edition = account.belief_version, next(_editions)
            self._fetched_s = time.monotonic()


class Trail(msgspec.Struct):
    robot: str
    edition: int
    path: Marks


class Trails:
    """Every robot's path as its owner believes it, for inputs with no simulator to place the robots."""

    def __init__(
        self, robots: Sequence[int], pulses: Mapping[int, Pulse], caller: Caller, drawer: Drawer
    ) -> None:
        self._pulses, self._caller, self._drawer = pulses, caller, drawer
        self._most = min(path_share(len(robots)), OWN_PATH_POINTS)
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
            (robot, pulse)
            for robot, version in self._versions.items()
            if (pulse := self._pulses.get(robot)) and pulse.belief_version != version
        ]
        await asyncio.gather(*itertools.starmap(self._fetch, stale[:PATHS_AT_ONCE]))

    async def _fetch(self, robot: int, pulse: Pulse) -> None:
        self._versions[robot] = self._versions.pop(robot)
        if (poses := await self._caller.path(robot, pulse, self._most)) is not None:
            path = self._drawer.path(robot, poses, self._most + 1)
            self._trails[robot] = Trail(str(robot), next(_editions), path)
            self._versions[robot] = pulse.belief_version
