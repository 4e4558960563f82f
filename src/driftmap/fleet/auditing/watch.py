"""Looking at robots from outside, through their HTTP API, without getting in their way.

Answers are saved unread: the cores belong to the robots until the settling is over.
"""

import asyncio
import itertools
import math
import random
import statistics
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import aiohttp
import msgspec

from driftmap.audit.checks.timing import FEW_S
from driftmap.audit.promises import SETTLE_LIMIT_S
from driftmap.fleet.calls import CALL_ERRORS
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Crew
from driftmap.fleet.local.feeding import Feeding
from driftmap.fleet.record import Sample
from driftmap.model.answers import Pulse
from driftmap.model.source import Source, relays_of, stations_of
from driftmap.robot.front import FETCHING_MAP
from driftmap.system.clock import Clock
from driftmap.system.cores import core_count

PULSES_PER_CORE_S, LEAST_PULSES_PER_S = 20, 160  # Shared among the robots that are still awaited.
LEAST_POLL_S = 0.1
CLOSELY_WATCHED = 12  # About this many robots are also asked for beliefs that are still changing,
CLOSE_SHARE = 0.1  # for this share of their time at most.
REST_S = 0.3  # A belief that has stood this long is at rest. Each fetch doubles the wait for the next.
UNSETTLED_REST_S = 5.0  # The same for a robot that doesn't say that it has settled, or is known to lack some.
MOST_COST_S = 1.0  # A longer wait for an answer was a wait for a core.
MID_SHIFT_ROUNDS = 50
ASKED_PER_ROUND = 3  # On average, in the whole fleet.
OK, NO_ANSWER, _QUOTED = 200, "no answer", 200
NEWS_S = 2.0  # A robot's end may be seen this much sooner by a caller than by its crew.


class Goal(NamedTuple):
    """The whole fleet, and how many measurements it has acknowledged."""

    robots: int
    measurements: int

    def is_missed_by(self, pulse: Pulse) -> bool:
        """Only a robot that reaches everyone can be expected to hold everything."""
        held = self.measurements if pulse.measurements is None else pulse.measurements
        return pulse.reach == self.robots and held < self.measurements


class Trail:
    """Decides when one robot's belief is worth fetching. That costs a solve, when the cores are all busy.

    A robot is asked as soon as it says that it has settled, which is normally once. It is asked again if its
    belief changes and comes to rest, but not while others wait for a core. From the last
    call on, one that is still unsettled is asked once more, since its answer may be right all the same and
    must arrive in time to count. One that is watched closely is also asked while its belief changes, for
    `share` of the time. Times count from the stop.
    """

    def __init__(self, share: float, goal: Goal) -> None:
        self._share, self._goal = share, goal
        self._seen: str | None = None
        self._fetched: str | None = None
        self._asked_s = self._fetched_s = -math.inf
        self._changed_s, self._cost_s, self._fetches = 0.0, 0.0, 0
        self._is_ready = False
        self.is_awaited = True  # No answer has been fetched since it last came to say that it has settled.

    def is_worth_fetching(
        self, pulse: Pulse, now_s: float, last_call_s: float = math.inf, is_crowded: bool = False
    ) -> bool:
        if pulse.belief_version != self._seen:
            self._seen, self._changed_s = pulse.belief_version, now_s
        lacking = self._goal.is_missed_by(pulse)
        self._is_ready = pulse.settled and not lacking
        if self._seen == self._fetched:
            self.is_awaited = not self._is_ready
            return False
        # Within its first seconds, a robot may call itself settled without the last measurements.
        self.is_awaited |= not self._is_ready or self._asked_s < FEW_S <= now_s
        if self.is_awaited and not lacking and self._asked_s < last_call_s <= now_s:
            return True
        idle_s = now_s - self._fetched_s
        if self.is_awaited and self._is_ready and idle_s >= REST_S * (2**self._fetches - 1):
            return True
        if self._share and idle_s >= max(0.5, 0.03 * now_s, self._cost_s / self._share):
            return True
        if is_crowded and not self.is_awaited:
            return False
        return now_s - self._changed_s >= (REST_S * 4**self._fetches if self._is_ready else UNSETTLED_REST_S)

    def note_fetch(self, asked_s: float, answered_s: float) -> None:
        self._fetched, self._asked_s, self._fetched_s = self._seen, asked_s, answered_s
        self._cost_s = min(answered_s - asked_s, MOST_COST_S)
        self._fetches, self.is_awaited = self._fetches + self._is_ready, not self._is_ready


class Asker:
    """Asks this machine's robots, and keeps their answers in the run's folder."""

    def __init__(self, crew: Crew, folder: RunFolder, clock: Clock, session: aiohttp.ClientSession) -> None:
        self._crew, self._folder, self.clock, self._session = crew, folder, clock, session
        numbers = (file.stem.partition("-")[2] for file in folder.samples.glob("*.json"))
        self._saved = max(map(int, filter(str.isdecimal, numbers)), default=0)
        self.refusals: dict[int, str] = {}  # What each robot last gave in place of a sample.
        self._looks: dict[int, tuple[str, Sample]] = {}  # Each robot's last, with its belief's version.

    async def _call(self, robot: int, path: str, take: Callable[[bytes], object]) -> int | None:
        """The status of the robot's whole answer."""
        try:
            async with self._session.get(self._crew.members[robot].local_url + path) as response:
                async for part in response.content.iter_any():
                    take(part)
                return response.status
        except CALL_ERRORS:
            return None

    async def get(self, robot: int, path: str) -> bytes | None:
        body = bytearray()
        return bytes(body) if await self._call(robot, path, body.extend) == OK else None

    async def pulse(self, robot: int, patience_s: float = 0.0) -> Pulse | None:
        """It is put off until the robot has settled, but for no longer than that."""
        body = await self.get(robot, f"/v1/pulse?settled=true&wait={patience_s:.3f}")
        return msgspec.json.decode(body, type=Pulse) if body else None

    async def sample(self, robot: int, acknowledged: int | None = None, path: str = "/v1/snapshot") -> Sample:
        """The answer goes straight to its file: a whole fleet's may be gigabytes."""
        self._saved += 1
        number = self._saved
        self._folder.samples.mkdir(exist_ok=True)
        with self._folder.sample(robot, number).open("wb") as file:
            asked_s, began_s = self.clock.now_s, time.monotonic()
            status = await self._call(robot, path, file.write)
            filed, took_s = number if status == OK else None, time.monotonic() - began_s
            sample = Sample(robot, asked_s, self.clock.now_s, filed, acknowledged, took_s=took_s)
        if status != OK:
            body = self._folder.sample(robot, number).read_bytes()[:_QUOTED].decode(errors="replace")
            self.refusals[robot] = NO_ANSWER if status is None else f"status {status} {body}"
        return sample

    async def look(self, robot: int, acknowledged: int | None = None, before: Pulse | None = None) -> Sample:
        """A snapshot between two pulses, which tell whether the robot calls that very belief settled."""
        before = before or await self.pulse(robot)
        sample = await self.sample(robot, acknowledged)
        after = await self.pulse(robot)
        if sample.number is not None and before and after and before.belief_version == after.belief_version:
            sample = msgspec.structs.replace(sample, settled_s=sample.answered_s if after.settled else None)
            self._looks[robot] = after.belief_version, sample
        return sample

    async def last_look(self, robot: int, acknowledged: int, quiet_s: float) -> Sample:
        """A wiped robot may fetch its map for as long as promise 4 allows, even in a run that is shorter."""
        while True:
            sample = await self.look(robot, acknowledged)
            is_fetching = sample.number is None and FETCHING_MAP in self.refusals[robot]
            if not is_fetching or self.clock.now_s + LEAST_POLL_S >= quiet_s + SETTLE_LIMIT_S:
                return sample
            await self.clock.sleep_until(self.clock.now_s + LEAST_POLL_S)

    async def current(self, robot: int) -> Sample:
        """The robot's last snapshot if its belief is still that, and otherwise a new one."""
        pulse, (version, sample) = await self.pulse(robot), self._looks.get(robot, ("", None))
        return (
            sample
            if sample and pulse and pulse.belief_version == version
            else await self.look(robot, None, pulse)
        )


class Watch:
    """Collects the timed answers from which the audit finds staleness and the settle time."""

    def __init__(self, asker: Asker, crew: Crew, feeding: Feeding, source: Source) -> None:
        """Relays are left alone until the measurements stop."""
        self._relays, self._control_room = set(relays_of(source)), set(stations_of(source)[:1])
        fleet = set(source.robots) - self._relays
        self.timed: list[Sample] = []
        self.refusals: list[str] = []  # Of robots that were running, and had no map to fetch.
        self._answered_s: dict[int, float] = {}  # When each was last asked for a snapshot that it gave.
        self.settled: set[int] = set()
        self.backlog_s = 0.0  # The most that an engine was seen to be behind its robot's measurements.
        self._asker, self._crew, self._feeding = asker, crew, feeding
        self._fleet_size, self._clock = len(source.robots), asker.clock
        self._close = set(sorted(fleet)[:: max(1, len(fleet) // CLOSELY_WATCHED)]).intersection(crew.members)
        self._awaited: set[int] = set()
        self._cost_s = MOST_COST_S  # Of a snapshot, lately.
        self._cores = asyncio.Semaphore(core_count())  # More solves than cores only slow each other down.
        self._pulses_per_s = max(PULSES_PER_CORE_S * core_count(), LEAST_PULSES_PER_S)

    async def mid_shift(self, airwaves: Airwaves, duration_s: float) -> None:
        """Ask a few robots at a time, among them any control room, and one that is cut off if any is."""
        round_s = max(3.0, duration_s / MID_SHIFT_ROUNDS)
        draw, count = random.Random(min(self._crew.members)), self._fleet_size - len(self._relays)
        while True:
            # All machines ask together.
            await self._clock.sleep_until((self._clock.now_s // round_s + 1) * round_s)
            running = [robot for robot in self._crew.in_state("running") if robot not in self._relays]
            asked = {robot for robot in running if draw.random() < ASKED_PER_ROUND / count}
            asked |= self._control_room.intersection(running)
            if (cut_off := airwaves.cut_off(running)) and draw.random() < len(running) / count:
                asked.add(draw.choice(cut_off))
            await asyncio.gather(*(self._take(robot, cut_off=robot in cut_off) for robot in asked))

    async def settling(self, robots: Sequence[int], measurements: int, quiet_s: float) -> None:
        self.settled.clear()
        self._awaited, goal = set(robots), Goal(self._fleet_size, measurements)
        share = CLOSE_SHARE * min(1.0, core_count() / max(len(self._close), 1))

        async def follow(place: int, robot: int) -> None:
            await asyncio.sleep(place / len(robots) * self._poll_s(robot))
            await self._follow(robot, Trail(share * (robot in self._close), goal), quiet_s)

        await asyncio.gather(*itertools.starmap(follow, enumerate(robots)))

    async def _follow(self, robot: int, trail: Trail, quiet_s: float) -> None:
        version, place = "", 0  # Of its last answer in `timed`.
        patience_s = 0.0
        while True:
            polled_s = self._clock.now_s
            if pulse := await self._asker.pulse(robot, patience_s):
                polled_s = self._clock.now_s if patience_s else polled_s  # A held one speaks of its end.
                (self.settled.add if pulse.settled else self.settled.discard)(robot)
                self.backlog_s = max(self.backlog_s, pulse.backlog_s)
                if pulse.settled and pulse.belief_version == version:
                    self.timed[place] = msgspec.structs.replace(self.timed[place], settled_s=polled_s)
                since_s, is_crowded = self._clock.now_s - quiet_s, self._cores.locked()
                worth = trail.is_worth_fetching(pulse, since_s, self._last_call_s(), is_crowded)
                if worth and (sample := await self._take_in_turn(robot, pulse)):
                    trail.note_fetch(sample.asked_s - quiet_s, sample.answered_s - quiet_s)
                    version, place = pulse.belief_version, len(self.timed) - 1
                (self._awaited.add if trail.is_awaited else self._awaited.discard)(robot)
            is_unsettled = pulse and not pulse.settled and robot not in self._close
            patience_s = self._patience_s(quiet_s) if is_unsettled else 0.0
            await asyncio.sleep(LEAST_POLL_S if patience_s else self._poll_s(robot))

    def _patience_s(self, quiet_s: float) -> float:
        """For a robot that has yet to settle. From the last call on it is polled."""
        left_s = quiet_s + self._last_call_s() - self._clock.now_s - LEAST_POLL_S
        return min(max(left_s, 0.0), UNSETTLED_REST_S / 2)

    def _last_call_s(self) -> float:
        """As late as leaves time for every awaited robot to be polled and to answer, twice over."""
        answering_s = self._cost_s * max(1.0, len(self._awaited) / core_count())
        return SETTLE_LIMIT_S - min(
            0.5 + len(self._awaited) / self._pulses_per_s + 2 * answering_s, SETTLE_LIMIT_S / 3
        )

    def _poll_s(self, robot: int) -> float:
        """The last robots to be ready set the settle time, and are the ones polled most often."""
        eager = robot in self._awaited or robot in self._close
        sharing = self._awaited if eager else self._crew.members
        return max(LEAST_POLL_S, len(sharing) / self._pulses_per_s)

    async def _take_in_turn(self, robot: int, pulse: Pulse) -> Sample | None:
        waits = self._cores.locked()
        async with self._cores:
            return await self._take(robot, None if waits else pulse)

    async def _take(self, robot: int, pulse: Pulse | None = None, cut_off: bool = False) -> Sample | None:
        member = self._crew.members[robot]
        state, changed_s = member.state, member.changed_s
        sample = await self._asker.look(robot, self._feeding.owed(robot, member.wiped_s), pulse)
        refusal = self._asker.refusals[robot] if sample.number is None else ""
        if refusal == NO_ANSWER and state == "running":
            await asyncio.sleep(NEWS_S)
        # Across a fault, what the robot had acknowledged may have been wiped, and silence is no failing.
        if state != "running" or member.changed_s != changed_s or (refusal and member.doomed):
            return None
        if refusal:
            if FETCHING_MAP not in refusal or self._answered_s.get(robot, -math.inf) > changed_s:
                self.refusals.append(f"robot {robot}, running at {sample.asked_s:.1f} s, gave {refusal}")
            return None
        self._answered_s[robot] = sample.asked_s
        self.timed.append(msgspec.structs.replace(sample, cut_off=cut_off))
        self._cost_s = min(statistics.median(each.took_s for each in self.timed[-9:]), MOST_COST_S)
        return sample
