"""The live page's calls to robots. They are those that any client may make."""

import math
from typing import Any, TypeVar

import aiohttp
import msgspec

from driftmap.fleet.calls import CALL_ERRORS
from driftmap.model.answers import (
    EstimateJson,
    EvidenceJson,
    Heading,
    PosesJson,
    State,
    estimates_from_json,
    evidence_from_json,
)
from driftmap.model.beliefs import Estimates, Evidence

T = TypeVar("T")

STATUS_TIMEOUT_S, BELIEF_TIMEOUT_S = 2.0, 30.0


class Account(msgspec.Struct):
    """What the page uses of a robot's status."""

    state: State
    reason: str
    belief_version: str
    acknowledged: int
    newest_pose: int | None
    peers: list[int]
    peer_ages_s: dict[int, float] = {}
    own_age_s: float | None = None
    backlog_s: float = 0.0
    noise_scale: float = 1.0


class Entry(msgspec.Struct, gc=False):
    """What it uses of a measurement."""

    t: float
    kind: str
    landmark: Any = -1  # An id may be written as 7.0, and another kind's extra field may be anything.


class _Map(msgspec.Struct):
    """What it uses of a snapshot."""

    landmarks: list[EstimateJson]
    evidence: EvidenceJson


class Caller:
    """Each call gives None if the robot doesn't answer."""

    def __init__(self, session: aiohttp.ClientSession, urls: dict[int, str]) -> None:
        self._session, self._urls = session, urls

    async def account(self, robot: int) -> Account | None:
        return await self._get(robot, "/v1/status", Account, STATUS_TIMEOUT_S)

    async def fresh_ages(self, robot: int) -> dict[int, float] | None:
        """By peer, from a belief over all that it holds."""
        answer = await self._get(robot, "/v1/map?bbox=0,0,0,0", Heading, BELIEF_TIMEOUT_S)
        return answer.peer_ages_s if answer else None

    async def map(self, robot: int) -> tuple[Estimates, Evidence] | None:
        answer = await self._get(robot, "/v1/snapshot", _Map, BELIEF_TIMEOUT_S)
        if answer is None:
            return None
        return (estimates_from_json(answer.landmarks), evidence_from_json(answer.evidence))

    async def log(self, robot: int, first_seq: int) -> list[Entry] | None:
        """The next of its stored measurements."""
        return await self._get(robot, f"/v1/measurements?from={first_seq}", list[Entry], STATUS_TIMEOUT_S)

    async def worked_s(self, robot: int, last_seq: int) -> float | None:
        """From its first measurement to that one."""
        paths = (f"/v1/measurements?from={seq}&limit=1" for seq in (0, last_seq))
        first, last = [await self._get(robot, path, list[Entry], STATUS_TIMEOUT_S) for path in paths]
        return last[0].t - first[0].t if first and last else None

    async def path(self, robot: int, account: Account, most: int) -> Estimates | None:
        """At most `most` poses from all along the robot's path, and its newest."""
        if account.newest_pose is None:
            return Estimates.empty()
        # No more poses than this, whatever the ids.
        count = min(account.newest_pose, account.acknowledged + 1) + 1
        step = math.ceil(count / most)
        answer = await self._get(robot, f"/v1/poses?step={step}", PosesJson, BELIEF_TIMEOUT_S)
        if answer and answer.poses and answer.poses[-1].id < account.newest_pose:
            only = f"from={account.newest_pose}&to={account.newest_pose}"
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
