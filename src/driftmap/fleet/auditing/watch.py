"""Looking at robots from outside, through their HTTP API, without getting in their way.

Answers are saved unread: the cores belong to the robots until the settling is over.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import aiohttp
import msgspec

from driftmap.audit.report import SETTLE_LIMIT_S
from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Crew
from driftmap.fleet.record import Sample
from driftmap.model.answers import Pulse
from driftmap.system.clock import Clock
from driftmap.system.cores import core_count

PULSES_PER_CORE_S, LEAST_PULSES_PER_S = 20, 160  # Shared among the robots that have not been asked yet.
LEAST_POLL_S = 0.1
CLOSELY_WATCHED = 12  # In a big fleet, only this many are asked for beliefs that are still changing.
SMALL_FLEET = 48
REST_S, EVIDENCE_REST_S = 0.3, 1.2
LACKING_REST_S = 5.0  # Some measurements never join the evidence, such as a closure to a pose that is gone.
FAR_BEHIND, FAR_BEHIND_REST_S = 2000, 20.0  # With that many missing, records are still to come.
REVIEWED_SHARE = 0.9  # Once this many have reviewed their messages, the revisions that matter are on the air,
SPREAD_S = 2.5  # and this much later most have arrived.
MOST_COST_S = 1.0  # A longer wait for an answer was a wait for a core.
FLUSH_S = 3.0  # Until then, robots may not have noticed that the measurements have stopped.
MID_SHIFT_ROUNDS = 50
ASKED_PER_ROUND = 3  # On average, in the whole fleet.


class Goal(NamedTuple):
    """The whole fleet, and how many measurements it has acknowledged."""

    robots: int
    measurements: int

    def is_missed_by(self, pulse: Pulse) -> bool:
        """Only a robot that reaches everyone can be expected to hold everything."""
        held = self.measurements if pulse.measurements is None else pulse.measurements
        return pulse.reach == self.robots and held < self.measurements

    def is_far_from(self, pulse: Pulse) -> bool:
        return self.is_missed_by(pulse) and (pulse.measurements or 0) < self.measurements - FAR_BEHIND


class Trail:
    """Decides when one robot's belief is worth fetching. That costs a solve, when the cores are all busy.

    Any robot is asked as soon as its evidence covers every measurement, since its answer may be right long
    before it says that it has settled; and again at `revised_s`, when the first revisions have come. It is
    not asked while it is known to lack some. Otherwise it is asked once its evidence or its belief has come
    to rest, and must rest longer each time. One that is watched `closely` is also asked as soon as it says
    that it has settled, and while its belief changes, for a tenth of the time at most (less, with `crowding`
    such robots to a core).
    """

    def __init__(self, closely: bool, crowding: float, began_s: float, goal: Goal) -> None:
        self._closely, self._crowding, self._began_s, self._goal = closely, crowding, began_s, goal
        self._seen: str | None = None
        self._fetched: str | None = None
        self._evidence: int | None = None
        self._evidence_s = math.inf  # When the evidence last grew, unless it has been fetched since.
        self._asked_s = self._fetched_s = -math.inf
        self._changed_s, self._cost_s, self._fetches = began_s, 0.0, 0

    def is_worth_fetching(self, pulse: Pulse, now_s: float, revised_s: float = math.inf) -> bool:
        if pulse.belief_version != self._seen:
            self._seen, self._changed_s = pulse.belief_version, now_s
        if pulse.measurements != self._evidence:
            self._evidence, self._evidence_s = pulse.measurements, max(now_s, self._began_s + FLUSH_S)
        if self._seen == self._fetched:
            return False
        if self._evidence_s < math.inf and self._evidence == self._goal.measurements:
            return True
        lacking = self._goal.is_missed_by(pulse)
        if lacking and self._asked_s < self._began_s + SETTLE_LIMIT_S <= now_s:
            return True  # Only an answer from now can show that the promise is broken.
        if self._asked_s < revised_s <= now_s and self._fetches and not lacking:
            self._fetches -= 1  # This one is planned, so it earns the robot no longer rest.
            return True
        idle_s, rested_s = now_s - self._fetched_s, now_s - self._changed_s
        # The gaps grow with time, so that a long settling keeps few answers, at the same relative precision.
        if idle_s < max(0.03 * (now_s - self._began_s), 2 * self._cost_s):
            return False
        if self._goal.robots > SMALL_FLEET and self._goal.is_far_from(pulse):
            return min(idle_s, now_s - self._began_s if self._closely else rested_s) >= FAR_BEHIND_REST_S
        if self._closely:
            calm = pulse.settled or (rested_s >= REST_S and not lacking)
            return calm or idle_s >= max(0.5, 10 * self._cost_s * self._crowding)
        if now_s >= self._evidence_s + (LACKING_REST_S if lacking else EVIDENCE_REST_S) * (1 + self._fetches):
            return True
        needed_s = REST_S * 2 ** min(self._fetches + (0 if pulse.settled else 3), 4)
        return rested_s >= (LACKING_REST_S if lacking else needed_s)

    def note_fetch(self, asked_s: float, answered_s: float) -> None:
        self._fetched, self._asked_s, self._fetched_s = self._seen, asked_s, answered_s
        self._cost_s = min(answered_s - asked_s, MOST_COST_S)
        self._fetches, self._evidence_s = self._fetches + 1, math.inf


class Asker:
    """Asks this machine's robots, and keeps their answers in the run's folder."""

    def __init__(self, crew: Crew, folder: RunFolder, clock: Clock, session: aiohttp.ClientSession) -> None:
        self._crew, self._folder, self.clock, self._session = crew, folder, clock, session
        self._saved = 0

    async def _call(self, robot: int, path: str, take: Callable[[bytes], object]) -> bool:
        """Whether the robot gave a whole answer."""
        try:
            async with self._session.get(self._crew.members[robot].local_url + path) as response:
                async for part in response.content.iter_any():
                    take(part)
                return response.status == 200
        except CALL_ERRORS:
            return False

    async def get(self, robot: int, path: str) -> bytes | None:
        body = bytearray()
        return bytes(body) if await self._call(robot, path, body.extend) else None

    async def pulse(self, robot: int) -> Pulse | None:
        body = await self.get(robot, "/v1/pulse")
        return msgspec.json.decode(body, type=Pulse) if body else None

    async def sample(self, robot: int, acknowledged: int | None = None, path: str = "/v1/snapshot") -> Sample:
        """The answer goes straight to its file: a whole fleet's may be gigabytes."""
        self._saved += 1
        number = self._saved
        self._folder.samples.mkdir(exist_ok=True)
        with self._folder.sample(robot, number).open("wb") as file:
            asked_s = self.clock.now_s
            answered = await self._call(robot, path, file.write)
            return Sample(robot, asked_s, self.clock.now_s, number if answered else None, acknowledged)


class Watch:
    """Collects the timed answers from which the audit finds staleness and the settle time."""

    def __init__(
        self, asker: Asker, crew: Crew, acknowledged: Mapping[int, int], fleet: Sequence[int]
    ) -> None:
        self.timed: list[Sample] = []
        self.settled: set[int] = set()
        self.backlog_s = 0.0  # The most that an engine was seen to be behind its robot's measurements.
        self._asker, self._crew, self._acknowledged = asker, crew, acknowledged
        robots = sorted(crew.members)
        self._fleet_size, self._clock = len(fleet), asker.clock
        stride = 1 if len(fleet) <= SMALL_FLEET else len(fleet) // CLOSELY_WATCHED
        self._close = set(sorted(fleet)[::stride]).intersection(robots)
        self._unasked: set[int] = set()
        self._unreviewed: set[int] = set()
        self._revised_s = math.inf
        self._pulses_per_s = max(PULSES_PER_CORE_S * core_count(), LEAST_PULSES_PER_S)
        self._crowding = max(1.0, len(self._close) / core_count())

    async def mid_shift(self, airwaves: Airwaves, duration_s: float) -> None:
        """Ask a few robots at a time, among them one that is cut off if there is any."""
        round_s = max(3.0, duration_s / MID_SHIFT_ROUNDS)
        draw = random.Random(min(self._crew.members))
        while True:
            # All machines ask together.
            await self._clock.sleep_until((self._clock.now_s // round_s + 1) * round_s)
            running = self._crew.in_state("running")
            asked = {robot for robot in running if draw.random() < ASKED_PER_ROUND / self._fleet_size}
            if (cut_off := airwaves.cut_off(running)) and draw.random() < len(running) / self._fleet_size:
                asked.add(draw.choice(cut_off))
            await asyncio.gather(*map(self._take, asked))

    async def settling(self, robots: Sequence[int], measurements: int) -> None:
        self.settled.clear()
        self._unasked, self._unreviewed, self._revised_s = set(robots), set(robots), math.inf
        goal = Goal(self._fleet_size, measurements)
        await asyncio.gather(*(self._follow(r, place / len(robots), goal) for place, r in enumerate(robots)))

    async def _follow(self, robot: int, phase: float, goal: Goal) -> None:
        trail = Trail(robot in self._close, self._crowding, time.monotonic(), goal)
        await asyncio.sleep(phase * self._poll_s(robot))
        while True:
            if pulse := await self._asker.pulse(robot):
                self._note(robot, pulse)
                asked_s = time.monotonic()
                if trail.is_worth_fetching(pulse, asked_s, self._revised_s):
                    self._unasked.discard(robot)
                    if await self._take(robot):
                        trail.note_fetch(asked_s, time.monotonic())
            await asyncio.sleep(self._poll_s(robot))

    def _note(self, robot: int, pulse: Pulse) -> None:
        (self.settled.add if pulse.settled else self.settled.discard)(robot)
        self.backlog_s = max(self.backlog_s, pulse.backlog_s)
        if pulse.reviewed or pulse.settled:
            self._unreviewed.discard(robot)
            if len(self._unreviewed) <= (1 - REVIEWED_SHARE) * len(self._crew.members):
                self._revised_s = min(self._revised_s, time.monotonic() + SPREAD_S)

    def _poll_s(self, robot: int) -> float:
        """The last robots to be ready set the settle time, and are the ones polled most often."""
        eager = robot in self._unasked or robot in self._close
        sharing = self._unasked if eager else self._crew.members
        return max(LEAST_POLL_S, len(sharing) / self._pulses_per_s)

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
