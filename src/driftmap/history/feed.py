"""One robot's feed: a client that retries, and now and then repeats, alters or skips on purpose."""

import asyncio
import itertools
import random

import msgspec

from driftmap.fleet.local.feeder import MAX_BATCH, POST_PERIOD_S, RETRY_S
from driftmap.history.caller import PAGE, Caller
from driftmap.model.measurements import Measurement
from driftmap.model.source import Source, as_written
from driftmap.system.clock import Clock

REPEAT_SHARE, ALTERED_SHARE, GAP_SHARE = 0.04, 0.01, 0.01  # Of the posts.


class Feed:
    """It keeps posting after its last measurement, an empty batch, and so notices a disk that was lost."""

    def __init__(
        self, source: Source, robot: int, caller: Caller, clock: Clock, speed: float, seed: int
    ) -> None:
        self.acknowledged = -1
        self.fed_s = 0.0  # When `acknowledged` last changed.
        self.complete_s: float | None = None  # When it last asked, if the robot then held the whole input.
        self.troubled = False  # While a disk may be swapped, an altered measurement could be taken as new.
        self.restarted = False  # A quick restart may fall between two posts, so the feed is told.
        self.turn = asyncio.Lock()  # Whoever holds it keeps new measurements from the robot.
        self._source, self._robot, self._caller = source, robot, caller
        self._clock, self._speed = clock, speed
        self._draw = random.Random(f"feed {seed} {robot}")
        self._batch: list[Measurement] = []
        self._stream = as_written(source, robot)
        self._upcoming = next(self._stream, None)

    async def run(self) -> None:
        await asyncio.sleep(POST_PERIOD_S * self._draw.random())
        while True:
            await self._find_place()
            while not self.restarted and await self._post_due():
                if len(self._batch) < MAX_BATCH:
                    await asyncio.sleep(POST_PERIOD_S)
                    self._top_up()
                    await self._mischief()

    async def _find_place(self) -> None:
        """Asks what the robot holds, and reads its end back before more posts can hide a loss."""
        self.complete_s, self.restarted = None, False
        while (post := await self._caller.post(self._robot, "due", [])).acknowledged is None:
            await asyncio.sleep(RETRY_S)
        self._go_on_after(post.acknowledged)
        last = self.acknowledged
        await self._caller.read_back(self._source, self._robot, max(last + 1 - PAGE, 0), last)

    async def _post_due(self) -> bool:
        async with self.turn:
            post = await self._caller.post(self._robot, "due", self._batch)
        if post.status != 200 or post.acknowledged is None:
            await asyncio.sleep(RETRY_S)
            return False
        self._go_on_after(post.acknowledged)
        self.complete_s = None if self._batch or self._upcoming else post.asked_s
        return True

    async def _mischief(self) -> None:
        luck = self._draw.random()
        if self.acknowledged < 0 or luck >= REPEAT_SHARE + ALTERED_SHARE + GAP_SHARE:
            return
        first = self._draw.randint(max(self.acknowledged - 5 * PAGE, 0), self.acknowledged)
        count = min(self._draw.randint(1, 100), self.acknowledged + 1 - first)
        old = list(itertools.islice(as_written(self._source, self._robot, first), count))
        if luck < REPEAT_SHARE:
            await self._caller.post(self._robot, "repeat", old)
        elif luck < REPEAT_SHARE + GAP_SHARE:
            if self._batch[1:]:
                await self._caller.post(self._robot, "gap", self._batch[1:])
        elif not self.troubled:
            await self._caller.post(self._robot, "altered", [msgspec.structs.replace(old[0], t=old[0].t + 1)])

    def _top_up(self) -> None:
        now_t = self._clock.now_s * self._speed
        while self._upcoming is not None and self._upcoming.t <= now_t and len(self._batch) < MAX_BATCH:
            self._batch.append(self._upcoming)
            self._upcoming = next(self._stream, None)

    def _go_on_after(self, acknowledged: int) -> None:
        stored = acknowledged - self.acknowledged
        if 0 <= stored <= len(self._batch):
            del self._batch[:stored]
        else:
            self._batch, self._stream = [], as_written(self._source, self._robot, acknowledged + 1)
            self._upcoming = next(self._stream, None)
        if stored:
            self.acknowledged, self.fed_s = acknowledged, self._clock.now_s
        self._top_up()
