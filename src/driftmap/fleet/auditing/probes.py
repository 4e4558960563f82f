"""Experiments on a fleet whose answers are already saved, for the promises that watching can't test."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Sequence

import msgspec

from driftmap.audit.observed import ReadBack
from driftmap.fleet.auditing.watch import Asker, Pulse
from driftmap.fleet.local.airwaves import Airwaves
from driftmap.fleet.local.crew import Crew
from driftmap.fleet.local.feeding import Feeding
from driftmap.fleet.record import PlannerSample, Sample
from driftmap.fleet.roll import Roll
from driftmap.model.answers import NearbyJson, PosesJson, Status
from driftmap.radio.relay import Relay

PLANNERS = 3  # Robots that are asked what a route planner would ask; at least one on each machine.
NEARBY_M = 20.0
REPLAY_WAIT_S = 0.5
_ROLL_S = 0.05  # For a machine on its own to hear itself.
LOOK_S = 0.25
STILL_S = 1.0  # A robot may say that it has settled while a message for it is on the air.
STUCK_S = 10.0  # After this long with no belief changing, the messages are over, whatever some robot says.
ISOLATION_S = 8.0  # The longest that robots are given to notice that they are cut off.
RESETTLE_S = 30.0
# How long a fleet is given to settle after its final answers: the first, plus a second for so many
# measurements, up to the last. An answer may be right well before the last of its records has arrived.
LEAST_WAIT_S, MEASUREMENTS_PER_WAIT_S, MOST_WAIT_S = 2.0, 10_000, 150.0
READ_BACK_LIMIT = 1_000_000  # Measurements, on one machine. Longer logs are sampled.
PAGE = 1000


class Probes:
    """Asks planners' questions, replays datagrams, kills a robot, cuts all off and reads logs back."""

    def __init__(
        self, asker: Asker, crew: Crew, airwaves: Airwaves, feeding: Feeding, roll: Roll, fleet_size: int
    ) -> None:
        self._roll = roll
        more_s = (roll.agreement.measurements or 0) / MEASUREMENTS_PER_WAIT_S
        self._patience_s = min(LEAST_WAIT_S * (1 if roll.alone else 3) + more_s, MOST_WAIT_S)
        self.repeats: list[tuple[str, Sample, Sample]] = []
        self.killed: list[int] = []
        self.notes: list[str] = []
        self._asker, self._crew, self._airwaves, self._feeding = asker, crew, airwaves, feeding
        self._robots = crew.in_state("running")
        self._versions: list[str | None] = []
        self._changed_s = time.monotonic()
        self._planners = self._robots[:: max(1, fleet_size // PLANNERS)]

    async def until_settled(self) -> bool:
        """Whether the whole fleet came to rest in time, and so has had all its messages."""
        deadline_s, standing = time.monotonic() + self._patience_s, self._roll.standing
        async for standing.settled in self._stillness():
            if standing.settled:
                await asyncio.sleep(_ROLL_S)
            if standing.settled and self._roll.agreement.settled:
                return True
            if time.monotonic() > deadline_s:
                break
        return False

    async def planner_samples(self) -> list[PlannerSample]:
        return [each for found in await asyncio.gather(*map(self._plan_on, self._planners)) for each in found]

    async def _plan_on(self, robot: int) -> list[PlannerSample]:
        """Nothing unless the belief holds still throughout: only its snapshot names the evidence."""
        pulse = await self._asker.pulse(robot)
        if not (pulse and pulse.settled) or (pose := pulse.newest_pose) is None:
            return []
        snapshot = await self._asker.sample(robot)
        snapshot = msgspec.structs.replace(snapshot, settled_s=snapshot.answered_s)
        nearby = await self._asker.get(robot, f"/v1/nearby?origin={pose}")
        if snapshot.number is None or nearby is None:
            return []
        found = [PlannerSample(snapshot, "nearby", nearby)]
        if ids := [str(each.id) for each in msgspec.json.decode(nearby, type=NearbyJson).landmarks[:5]]:
            start, end = f"pose:{pose}", f"landmark:{ids[0]}"
            if joint := await self._asker.get(robot, f"/v1/joint?landmarks={','.join(ids)}&poses={pose}"):
                found.append(PlannerSample(snapshot, "joint", joint))
            if relative := await self._asker.get(robot, f"/v1/relative?from={start}&to={end}"):
                found.append(PlannerSample(snapshot, "relative", relative, start, end))
        found += await self._around_the_start(snapshot) + await self._whereabouts(snapshot)
        return found if await self._asker.pulse(robot) == pulse else []

    async def _whereabouts(self, snapshot: Sample) -> list[PlannerSample]:
        asked = [await self._asker.get(snapshot.robot, f"/v1/{x}") for x in ("pose", "robots", "status")]
        pose, robots, status = asked
        found = [PlannerSample(snapshot, "pose", pose, peers=[snapshot.robot])] if pose else []
        if robots and status:
            peers = msgspec.json.decode(status, type=Status).peers
            found.append(PlannerSample(snapshot, "robots", robots, peers=peers))
        return found

    async def _around_the_start(self, snapshot: Sample) -> list[PlannerSample]:
        """A snapshot has the robot's first pose, and so shows which landmarks are owed around that."""
        robot = snapshot.robot
        body = await self._asker.get(robot, f"/v1/poses?step={2**31}")
        for first in msgspec.json.decode(body, type=PosesJson).poses[:1] if body else ():
            if nearby := await self._asker.get(robot, f"/v1/nearby?origin={first.id}&within={NEARBY_M}"):
                return [PlannerSample(snapshot, "nearby", nearby, within_m=NEARBY_M)]
        return []

    async def replay_and_restart(self, settled: bool) -> None:
        """Only a `settled` fleet's answers are compared: any other's would change whatever was done to it."""
        if not self._robots:
            return
        vehicles = [robot for robot in self._robots if self._crew.members[robot].role == "vehicle"]
        restarted = (vehicles or self._robots)[len(vehicles) // 2]  # A fixed radio has no log to lose.
        settled = settled and (self._roll.alone or await self._comes_to_rest(self._patience_s))
        before = await asyncio.gather(*map(self._asker.current, self._robots)) if settled else []
        if before:
            await self._airwaves.tell(Relay.replay_in_range, self._robots)
            await asyncio.sleep(REPLAY_WAIT_S)
            await self._comes_to_rest(RESETTLE_S)
            await self._compare("replay", before)
        else:
            self.notes.append(
                f"the robots had not settled {self._patience_s:.0f} s after their final answers, "
                "so answers were not compared across a replay or a restart"
            )
        self.killed.append(restarted)
        await self._crew.restart([restarted])
        await self._crew.until_started([restarted])
        if before and self._crew.members[restarted].state == "running":
            await asyncio.sleep(REPLAY_WAIT_S)
            await self._compare_restarted([sample for sample in before if sample.robot == restarted])

    async def _compare_restarted(self, before: Sequence[Sample]) -> None:
        """A robot that still says that it is catching up may not have got all its messages back yet."""
        rests = await self._comes_to_rest(patience_s := max(RESETTLE_S, self._patience_s))
        pulse = await self._asker.pulse(before[0].robot)
        if pulse and not (pulse.settled or rests):
            self.notes.append(
                f"robot {before[0].robot} had not settled again {patience_s:.0f} s after a restart, "
                "so its answers were not compared across it"
            )
        else:
            await self._compare("restart", before)

    async def _compare(self, what: str, before: Sequence[Sample]) -> None:
        after = await asyncio.gather(*(self._asker.look(sample.robot) for sample in before))
        self.repeats += [(what, *pair) for pair in zip(before, after, strict=True)]

    async def _comes_to_rest(self, patience_s: float) -> bool:
        deadline_s = time.monotonic() + patience_s
        async for still in self._stillness():
            if still or time.monotonic() > deadline_s:
                break
        return still

    async def _stillness(self) -> AsyncIterator[bool]:
        """Again and again: whether this machine's beliefs have come to rest."""
        while True:
            pulses = await self._pulses()
            if (versions := [pulse.belief_version if pulse else None for pulse in pulses]) != self._versions:
                self._versions, self._changed_s = versions, time.monotonic()
            settled = all(pulse and pulse.settled for pulse in pulses)
            yield time.monotonic() - self._changed_s >= (STILL_S if settled else STUCK_S)
            await asyncio.sleep(LOOK_S)

    async def _pulses(self) -> list[Pulse | None]:
        return await asyncio.gather(*map(self._asker.pulse, self._crew.in_state("running")))

    async def isolations(self) -> list[tuple[Sample, Sample]]:
        """Every robot's answers before it is cut off for good, and once it has noticed."""
        robots = self._crew.in_state("running")
        before = await asyncio.gather(*map(self._asker.current, robots))
        await self._airwaves.isolate(robots)
        deadline_s = time.monotonic() + ISOLATION_S
        while time.monotonic() < deadline_s and any(p and p.reach > 1 for p in await self._pulses()):
            await asyncio.sleep(LOOK_S)
        after = await asyncio.gather(*(self._asker.sample(r, self._feeding.acknowledged[r]) for r in robots))
        return [
            (old, msgspec.structs.replace(new, cut_off=True)) for old, new in zip(before, after, strict=True)
        ]

    async def read_backs(self) -> list[ReadBack]:
        robots, lost = self._crew.in_state("running"), self._feeding.lost
        found = await asyncio.gather(*(self._read_back(robot, len(robots)) for robot in robots))
        return [*filter(None, found), *(ReadBack(robot, count, count, 0) for robot, count in lost.items())]

    def dead(self) -> list[int]:
        """Those whose logs can only be read from their disks. A wiped one owes nothing until it is fed."""
        members, receipts = self._crew.members, self._feeding.acknowledgements
        return [
            robot
            for robot in self._crew.in_state("down", "paused", "starting")
            if receipts[robot] and receipts[robot][-2] > members[robot].wiped_s
        ]

    async def _read_back(self, robot: int, robots: int) -> ReadBack | None:
        """None if the robot died meanwhile."""
        parts = []
        for first, last in _windows(self._feeding.acknowledged[robot] + 1, READ_BACK_LIMIT // robots, robot):
            pages = [
                await self._asker.get(robot, f"/v1/measurements?from={at}&limit={min(PAGE, last + 1 - at)}")
                for at in range(first, last + 1, PAGE)
            ]
            parts.append(await self._feeding.compare(robot, first, last, [page or b"[]" for page in pages]))
        if self._crew.members[robot].state != "running":
            return None
        return ReadBack(
            robot,
            sum(part.acknowledged for part in parts),
            sum(part.missing for part in parts),
            sum(part.changed for part in parts),
        )


def _windows(count: int, allowance: int, seed: int) -> list[tuple[int, int]]:
    """Inclusive ranges of `seq`: the whole log or, if it is too long, a random stretch and its end."""
    if count <= allowance:
        return [(0, count - 1)] if count else []
    half = allowance // 2
    first = random.Random(seed).randrange(count - 2 * half + 1)
    return [(first, first + half - 1), (count - half, count - 1)]
