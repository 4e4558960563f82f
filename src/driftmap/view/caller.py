"""The live page's calls to robots. They are those that any client may make."""

import math
from typing import TypeVar

import aiohttp
import msgspec

from driftmap.fleet.calls import CALL_ERRORS
from driftmap.model.answers import MapJson, PosesJson, estimates_from_json
from driftmap.model.beliefs import Estimates

T = TypeVar("T")

STATUS_TIMEOUT_S, BELIEF_TIMEOUT_S = 2.0, 30.0


class Pulse(msgspec.Struct):
    """What the page uses of every robot's status."""

    state: str
    belief_version: str
    acknowledged: int
    newest_pose: int | None


class Account(Pulse):
    """What it uses of the picked robot's."""

    reason: str
    peer_ages_s: dict[int, float]
    peers: list[int]
    noise_scale: float


class Caller:
    """Each call gives None if the robot doesn't answer."""

    def __init__(self, session: aiohttp.ClientSession, urls: dict[int, str]) -> None:
        self._session, self._urls = session, urls

    async def pulse(self, robot: int) -> Pulse | None:
        return await self._get(robot, "/v1/status", Pulse, STATUS_TIMEOUT_S)

    async def account(self, robot: int) -> Account | None:
        return await self._get(robot, "/v1/status", Account, STATUS_TIMEOUT_S)

    async def landmarks(self, robot: int) -> Estimates | None:
        answer = await self._get(robot, "/v1/map", MapJson, BELIEF_TIMEOUT_S)
        return None if answer is None else estimates_from_json(answer.landmarks)

    async def path(self, robot: int, pulse: Pulse, most: int) -> Estimates | None:
        """At most `most` poses from all along the robot's path, and its newest."""
        if pulse.newest_pose is None:
            return Estimates.empty()
        # No more poses than this, whatever the ids.
        count = min(pulse.newest_pose, pulse.acknowledged + 1) + 1
        step = math.ceil(count / most)
        answer = await self._get(robot, f"/v1/poses?step={step}", PosesJson, BELIEF_TIMEOUT_S)
        if answer and answer.poses and answer.poses[-1].id < pulse.newest_pose:
            only = f"from={pulse.newest_pose}&to={pulse.newest_pose}"
            newest = await self._get(robot, f"/v1/poses?{only}", PosesJson, BELIEF_TIMEOUT_S)
            answer.poses += newest.poses if newest else []
        return None if answer is None else estimates_from_json(answer.poses)

    async def _get(self, robot: int, path: str, shape: type[T], timeout_s: float) -> T | None:
        timeout = aiohttp.ClientTimeout(total=timeout_s)
        try:
            async with self._session.get(self._urls[robot] + path, timeout=timeout) as response:
                body = await response.read()
                return msgspec.json.decode(body, type=shape) if response.status == 200 else None
        except (*CALL_ERRORS, msgspec.DecodeError):
            return None
