"""Looking at robots from outside, through their HTTP API, without getting in their way.

Answers are saved unread: the cores belong to the robots until the settling is over.
"""

import asyncio
import math
import random
import time
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec

from driftmap.cores import core_count
from driftmap.fleet.airwaves import Airwaves
from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.clock import Clock
from driftmap.fleet.crew import Crew
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.record import Sample

STATUS_CALLS_PER_S = 600  # On one machine.
CLOSELY_WATCHED = 12  # In a big fleet, only this many are asked for beliefs that are still changing.
SMALL_FLEET = 48
REST_S, EVIDENCE_REST_S = 0.3, 1.2
FLUSH_S = 3.0  # Until then, robots may not have noticed that the measurements have stopped.
MID_SHIFT_ROUNDS = 50
ASKED_PER_ROUND = 3  # On average, in the whole fleet.


class Pulse(msgspec.Struct):
    """The part of a robot's status that says whether its belief is worth fetching."""

    settled: bool
    belief_version: str
    newest_pose: int | None = None
    engine: dict[str, int] = {}


class Trail:
    """Decides when one robot's belief is worth what fetching it costs the robot.

    A robot that is watched `closely` is asked as soon as it says that it has settled, and while its belief
    keeps changing, for a tenth of the time at most (less, with `crowding` such robots to a core). Any other
    is asked only once its belief has come to rest, and must rest longer each time that this proves early;
    or once no new measurement has reached it for a while, since revisions may go on long after it is right.
    """

    def __init__(self, closely: bool, crowding: float, began_s: float) -> None:
        self._closely, self._crowding, self._began_s = closely, crowding, began_s
        self._seen: str | None = None
        self._fetched: str | None = None
        self._evidence: int | None = None
        self._evidence_s = math.inf  # When the evidence last grew, unless it has been fetched since.
        self._changed_s, self._fetched_s, self._cost_s, self._fetches = began_s, -math.inf, 0.0, 0

    def is_worth_fetching(self, pulse: Pulse, now_s: float) -> bool:
        if pulse.belief_version != self._seen:
            self._seen, self._changed_s = pulse.belief_version, now_s
        if (evidence := pulse.engine.get("measurements")) != self._evidence:
            self._evidence, self._evidence_s = evidence, max(now_s, self._began_s + FLUSH_S)
        idle_s, rested_s = now_s - self._fetched_s, now_s - self._changed_s
        # The gaps grow with time, so that a long settling keeps few answers, at the same relative precision.
        if self._seen == self._fetched or idle_s < max(0.03 * (now_s - self._began_s), 2 * self._cost_s):
            return False
        if self._closely:
            return (
                pulse.settled or rested_s >= REST_S or idle_s >= max(0.5, 10 * self._cost_s * self._crowding)
            )
        if now_s >= self._evidence_s + EVIDENCE_REST_S * (1 + self._fetches):
            return True
        return rested_s >= REST_S * 2 ** min(self._fetches + (0 if pulse.settled else 3), 4)

    def note_fetch(self, asked_s: float, answered_s: float) -> None:
        self._fetched, self._fetched_s, self._cost_s = self._seen, answered_s, answered_s - asked_s
        self._fetches, self._evidence_s = self._fetches + 1, math.inf


class Asker:
    """Asks this machine's robots, and keeps their answers in the run's folder."""

    def __init__(self, session: aiohttp.ClientSession, crew: Crew, folder: RunFolder, clock: Clock) -> None:
        self._session, self._crew, self._folder, self.clock = session, crew, folder, clock
        self._saved = 0

    async def get(self, robot: int, path: str) -> bytes | None:
        try:
            async with self._session.get(self._crew.members[robot].url + path) as response:
                return await response.read() if response.status == 200 else None
        except CALL_ERRORS:
            return None

    async def pulse(self, robot: int) -> Pulse | None:
        body = await self.get(robot, "/v1/status")
        return msgspec.json.decode(body, type=Pulse) if body else None

    async def sample(self, robot: int, acknowledged: int | None = None, path: str = "/v1/snapshot") -> Sample:
        asked_s = self.clock.now_s
        body = await self.get(robot, path)
        answered_s = self.clock.now_s
        if body is None:
            return Sample(robot, asked_s, answered_s, None, acknowledged)
        self._saved += 1
        self._folder.samples.mkdir(exist_ok=True)
        self._folder.sample(robot, self._saved).write_bytes(body)
        return Sample(robot, asked_s, answered_s, self._saved, acknowledged)


class Watch:
    """Collects the timed answers from which the audit finds staleness and the settle time."""

    def __init__(
        self, asker: Asker, crew: Crew, acknowledged: Mapping[int, int], fleet: Sequence[int]
    ) -> None:
        self.timed: list[Sample] = []
        self.settled: set[int] = set()
        self._asker, self._crew, self._acknowledged = asker, crew, acknowledged
        robots = sorted(crew.members)
        self._fleet_size, self._clock = len(fleet), asker.clock
        stride = 1 if len(fleet) <= SMALL_FLEET else len(fleet) // CLOSELY_WATCHED
        self._close = set(sorted(fleet)[::stride]).intersection(robots)
        self._poll_s = max(0.1, len(robots) / STATUS_CALLS_PER_S)
        self._crowding = max(1.0, len(self._close) / core_count())

    async def mid_shift(self, airwaves: Airwaves, duration_s: float) -> None:
        """Ask a few robots at a time, among them one that is cut off if there is any."""
        round_s = max(3.0, duration_s / MID_SHIFT_ROUNDS)
        draw = random.Random(min(self._crew.members))
        while True:
            await asyncio.sleep(round_s - self._clock.now_s % round_s)  # All machines ask together.
            running = self._crew.in_state("running")
            asked = {robot for robot in running if draw.random() < ASKED_PER_ROUND / self._fleet_size}
            if (cut_off := airwaves.cut_off(running)) and draw.random() < len(running) / self._fleet_size:
                asked.add(draw.choice(cut_off))
            await asyncio.gather(*map(self._take, asked))

    async def settling(self, robots: Sequence[int]) -> None:
        self.settled.clear()
        phases_s = (self._poll_s * place / len(robots) for place in range(len(robots)))
        await asyncio.gather(*map(self._follow, robots, phases_s))

    async def _follow(self, robot: int, phase_s: float) -> None:
        trail = Trail(robot in self._close, self._crowding, time.monotonic())
        await asyncio.sleep(phase_s)
        while True:
            if pulse := await self._asker.pulse(robot):
                (self.settled.add if pulse.settled else self.settled.discard)(robot)
                asked_s = time.monotonic()
                if trail.is_worth_fetching(pulse, asked_s) and await self._take(robot):
                    trail.note_fetch(asked_s, time.monotonic())
            await asyncio.sleep(self._poll_s)

    async def _take(self, robot: int) -> bool:
        member = self._crew.members[robot]
        state, changed_s = member.state, member.changed_s
        sample = await self._asker.sample(robot, self._acknowledged[robot])
        # Across a fault, what the robot had acknowledged may have been wiped, and silence is no failing.
        if sample.number is None or state != "running" or member.changed_s != changed_s:
            return False
        if member.wiped_s > -math.inf:
            sample = msgspec.structs.replace(sample, acknowledged=None)
        self.timed.append(sample)
        return True
