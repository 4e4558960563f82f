"""The course of a check: the shift under faults, the settling, and a replay and restarts at the end."""

import asyncio
import random
from collections.abc import Callable, Sequence

from driftmap.audit.network import groups_of
from driftmap.fleet.progress import Progress
from driftmap.fleet.tasks import background
from driftmap.history.caller import Caller
from driftmap.history.feed import Feed
from driftmap.history.planner import plan_on
from driftmap.history.record import Occasion, Quiet, Recorder, Setup
from driftmap.history.saboteur import REPAIRS, Saboteur
from driftmap.history.schedule import Episode
from driftmap.model.source import Source
from driftmap.system.clock import Clock

QUERY_GAP_S = 4.0  # The mean, for one robot.
OTHER_QUERIES = ("/v1/map", "/v1/poses?step=100", "/v1/status")
KEPT_IN_SHIFT = 100  # About this many of the shift's snapshots are kept whole, besides those after repairs.
PLANNINGS = 20  # About how often a robot gets planners' calls in the shift, and at most after it.
SETTLING_LOOKS_S = (1, 2, 4, 6, 9, 12, 16, 20, 25)
RESTARTED = 4  # Robots, at the end.
OVERTIME_S = 5.0  # An episode that a slow robot has held up beyond this would only lengthen the settling.
STILL_S = 1.0
RESETTLE_S = 30.0
_TICK_S = 0.05


class Trial:
    def __init__(
        self,
        setup: Setup,
        source: Source,
        speed: float,
        caller: Caller,
        saboteur: Saboteur,
        clock: Clock,
        recorder: Recorder,
        progress: Progress,
    ) -> None:
        self._plan, self._source, self._caller, self._saboteur = setup.plan, source, caller, saboteur
        self._clock, self._recorder, self._progress = clock, recorder, progress
        self._robots, self._seed = caller.robots, setup.plan.seed or 0
        self._end_s = source.duration_s / speed
        self._feeds = {r: Feed(source, r, caller, clock, speed, self._seed) for r in self._robots}
        self._turns = {robot: asyncio.Lock() for robot in self._robots}
        self._begun = 0

    async def run(self, episodes: Sequence[Episode]) -> None:
        queries = [*map(self._query, self._robots), self._plan_in_shift()]
        async with background(*(feed.run() for feed in self._feeds.values()), *queries, self._show_shift()):
            await asyncio.gather(self._clock.sleep_until(self._end_s), *map(self._play, episodes))
            await self._until_fed()
        quiet_s = max(self._end_s, self._saboteur.last_s, *(feed.fed_s for feed in self._feeds.values()))
        self._recorder.add(Quiet(at_s=quiet_s))
        await self._settle(quiet_s)
        await self._replay_and_restart()
        for done, (robot, feed) in enumerate(self._feeds.items()):
            self._progress.show("reading the logs back", done / len(self._feeds))
            await self._caller.read_back(self._source, robot, 0, feed.acknowledged)

    async def _query(self, robot: int) -> None:
        draw = random.Random(f"queries {self._seed} {robot}")
        gap_s = min(QUERY_GAP_S, max(self._end_s / 20, 0.2))
        kept_share = KEPT_IN_SHIFT * gap_s / (len(self._robots) * max(self._end_s, gap_s))
        while True:
            await asyncio.sleep(draw.expovariate(1 / gap_s))
            await self._caller.look(robot, "shift", keep=draw.random() < kept_share)
            if draw.random() < 0.3:
                await self._caller.get(robot, draw.choice(OTHER_QUERIES))

    async def _plan_in_shift(self) -> None:
        draw = random.Random(f"planners {self._seed}")
        while True:
            await asyncio.sleep(draw.expovariate(1 / max(self._end_s / PLANNINGS, 0.5)))
            await self._ask_as_planner(draw.choice(self._robots))

    async def _ask_as_planner(self, robot: int) -> None:
        async with self._feeds[robot].turn:
            if planning := await plan_on(self._caller, robot):
                self._recorder.add(planning)

    async def _play(self, episode: Episode) -> None:
        robot, intact = episode.robot, True
        await self._clock.sleep_until(episode.start_s)
        async with self._turns[robot]:
            if self._clock.now_s > self._end_s + OVERTIME_S:
                return
            self._begun += 1
            self._feeds[robot].troubled = True
            for due_s, deed in episode.deeds():
                await self._clock.sleep_until(due_s)
                if deed == "heal":
                    await self._caller.look(robot, "shift", keep=False)
                # After a step that failed, such as a kill, a disk must not be touched.
                if intact or deed in REPAIRS:
                    intact &= await self._saboteur.do(robot, deed)
                self._feeds[robot].restarted |= deed == "restart"
            # While old and new messages mix, an answer is likeliest to be wrong.
            await asyncio.sleep(3 * random.Random(episode.start_s).random() ** 2)
            await self._caller.look(robot, "repaired")
            self._feeds[robot].troubled = False

    async def _until_fed(self) -> None:
        """Until every robot has said, since the last repair, that it holds its whole input."""
        since_s = max(self._end_s, self._saboteur.last_s)
        feeds = self._feeds.values()
        while any(feed.complete_s is None or feed.complete_s < since_s for feed in feeds):
            if self._clock.now_s > max(since_s, *(feed.fed_s for feed in feeds)) + self._plan.patience_s:
                return
            await asyncio.sleep(_TICK_S)

    async def _settle(self, quiet_s: float) -> None:
        settle_s = self._plan.settle_s or 0.0
        async with background(
            self._show("settling", lambda: (self._clock.now_s - quiet_s) / (settle_s or 1))
        ):
            async with background(*(self._watch(robot, quiet_s, settle_s) for robot in self._robots)):
                await self._clock.sleep_until(quiet_s + settle_s)
            await self._look_at_all("final")

    async def _watch(self, robot: int, quiet_s: float, settle_s: float) -> None:
        for after_s in SETTLING_LOOKS_S:
            if self._clock.now_s < quiet_s + after_s < quiet_s + settle_s:
                await self._clock.sleep_until(quiet_s + after_s)
                await self._caller.look(robot, "settling")

    async def _replay_and_restart(self) -> None:
        self._progress.show("replaying old datagrams and restarting robots")
        # A belief that is still moving would differ afterwards whatever was done to it.
        if not await self._until_settled():
            return
        await self._look_at_all("settled")
        await asyncio.gather(*map(self._ask_as_planner, self._robots[:: 1 + len(self._robots) // PLANNINGS]))
        # Across a split, an old datagram that was lost the first time is news.
        if len(groups_of(self._robots, self._source.links())) == 1:
            for robot in self._robots:
                await self._saboteur.do(robot, "replay")
            await self._until_settled()
            await self._look_at_all("replay")
        draw = random.Random(f"restarts {self._seed}")
        for robot in draw.sample(self._robots, min(RESTARTED, len(self._robots))):
            await self._saboteur.do(robot, "restart")
        await self._until_settled()
        await self._look_at_all("restart")

    async def _until_settled(self) -> bool:
        """Whether, in time, every robot said that it had settled, and its belief then stayed as it was."""
        deadline_s, earlier = self._clock.now_s + RESETTLE_S, None
        while self._clock.now_s < deadline_s:
            statuses = await asyncio.gather(*map(self._caller.status, self._robots))
            versions = [status.belief_version if status and status.settled else None for status in statuses]
            if versions == earlier and None not in versions:
                return True
            earlier = versions
            await asyncio.sleep(STILL_S)
        return False

    async def _look_at_all(self, occasion: Occasion) -> None:
        await asyncio.gather(*(self._caller.look(robot, occasion) for robot in self._robots))

    async def _show_shift(self) -> None:
        while True:
            now_s = self._clock.now_s
            detail = f"{now_s:.0f} of {self._end_s:.0f} s; {self._begun} faults"
            self._progress.show("feeding", now_s / self._end_s if self._end_s else None, detail)
            await asyncio.sleep(4 * _TICK_S)

    async def _show(self, stage: str, fraction: Callable[[], float]) -> None:
        while True:
            self._progress.show(stage, fraction())
            await asyncio.sleep(4 * _TICK_S)
