"""Experiments on a fleet whose answers are already saved, for the promises that watching can't test."""

import asyncio
import random
import time
from collections.abc import Sequence

import msgspec

from driftmap.audit.observed import ReadBack
from driftmap.fleet.airwaves import Airwaves
from driftmap.fleet.crew import Crew
from driftmap.fleet.feeding import Feeding
from driftmap.fleet.record import PlannerSample, Sample
from driftmap.fleet.watch import Asker
from driftmap.model.answers import NearbyJson
from driftmap.radio.relay import Relay

COMPARED = 12  # Robots whose answers are compared before and after, in the whole fleet.
PLANNERS = 3  # Robots that are asked what a route planner would ask; at least one on each machine.
REPLAY_WAIT_S = 0.5
STILL_S = 0.5  # A robot may say that it has settled while a message for it is on the air.
RESETTLE_S = 30.0
READ_BACK_LIMIT = 1_000_000  # Measurements, on one machine. Longer logs are sampled.
PAGE = 1000


class Probes:
    """Asks planners' questions, replays datagrams, restarts a robot and reads logs back."""

    def __init__(
        self, asker: Asker, crew: Crew, airwaves: Airwaves, feeding: Feeding, fleet_size: int
    ) -> None:
        self.repeats: list[tuple[str, Sample, Sample]] = []
        self.notes: list[str] = []
        self._asker, self._crew, self._airwaves, self._feeding = asker, crew, airwaves, feeding
        self._robots = crew.in_state("running")
        self._compared = self._robots[:: max(1, fleet_size // COMPARED)]
        self._planners = self._robots[:: max(1, fleet_size // PLANNERS)]

    async def planner_samples(self) -> list[PlannerSample]:
        return [each for found in await asyncio.gather(*map(self._plan_on, self._planners)) for each in found]

    async def _plan_on(self, robot: int) -> list[PlannerSample]:
        """Nothing unless the belief holds still throughout: only its snapshot names the evidence."""
        pulse = await self._asker.pulse(robot)
        if not (pulse and pulse.settled) or (pose := pulse.newest_pose) is None:
            return []
        snapshot = await self._asker.sample(robot)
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
        return found if await self._asker.pulse(robot) == pulse else []

    async def replay_and_restart(self) -> None:
        if not self._robots:
            return
        restarted = self._compared[len(self._compared) // 2]
        # A belief that is still moving would differ afterwards whatever was done to it.
        before = await self._settled_answers(self._compared, 2.0)
        if before:
            await self._airwaves.tell(Relay.replay_in_range, self._robots)
            await asyncio.sleep(REPLAY_WAIT_S)
            await self._compare("replay", before)
        else:
            self.notes.append("the robots had not settled, so answers were not compared across a replay")
        await self._crew.restart([restarted])
        await self._crew.until_started([restarted])
        if before and self._crew.members[restarted].state == "running":
            await asyncio.sleep(REPLAY_WAIT_S)
            await self._compare("restart", [sample for sample in before if sample.robot == restarted])

    async def _compare(self, what: str, before: Sequence[Sample]) -> None:
        robots = [sample.robot for sample in before]
        after = await self._settled_answers(robots, RESETTLE_S) or await self._answers(robots)
        self.repeats += [(what, *pair) for pair in zip(before, after, strict=True)]

    async def _settled_answers(self, robots: Sequence[int], patience_s: float) -> list[Sample]:
        """These robots' answers once the whole machine has settled and stayed so; none if it doesn't."""
        deadline_s, earlier = time.monotonic() + patience_s, None
        while True:
            pulses = await asyncio.gather(*map(self._asker.pulse, self._crew.in_state("running")))
            if pulses == earlier and all(pulse and pulse.settled for pulse in pulses):
                return await self._answers(robots)
            if earlier is not None and time.monotonic() > deadline_s:
                return []
            earlier = pulses
            await asyncio.sleep(STILL_S)

    async def _answers(self, robots: Sequence[int]) -> list[Sample]:
        return await asyncio.gather(*map(self._asker.sample, robots))

    async def read_backs(self) -> list[ReadBack]:
        robots, lost = self._crew.in_state("running"), self._feeding.lost
        found = await asyncio.gather(*(self._read_back(robot, len(robots)) for robot in robots))
        return [*found, *(ReadBack(robot, count, count, 0) for robot, count in lost.items())]

    async def _read_back(self, robot: int, robots: int) -> ReadBack:
        parts = []
        for first, last in _windows(self._feeding.acknowledged[robot] + 1, READ_BACK_LIMIT // robots, robot):
            pages = [
                await self._asker.get(robot, f"/v1/measurements?from={at}&limit={min(PAGE, last + 1 - at)}")
                for at in range(first, last + 1, PAGE)
            ]
            parts.append(await self._feeding.compare(robot, first, last, [page or b"[]" for page in pages]))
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
