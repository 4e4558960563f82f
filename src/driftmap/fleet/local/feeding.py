"""One machine's feeder processes, and what their robots have acknowledged."""

import asyncio
import contextlib
import math
import time
from array import array
from collections import Counter
from collections.abc import Callable, Mapping, Sequence

from driftmap.audit.observed import ReadBack
from driftmap.fleet.local.crew import Member
from driftmap.fleet.local.feeder import Feeder, FeedNews, Receipt, post_period_s
from driftmap.fleet.local.receipts import Receipts
from driftmap.fleet.local.series import Series
from driftmap.fleet.local.worker import Worker
from driftmap.fleet.progress import Progress
from driftmap.model.source import Source
from driftmap.system.clock import Clock

STALL_S = 180.0  # A live robot that takes nothing for this long has failed.


class Feeding:
    """Forks its feeders at once, so make it before any thread or event loop."""

    def __init__(
        self,
        source: Source,
        shards: Sequence[list[int]],
        clock: Clock,
        fleet_key: str,
        stack: contextlib.ExitStack,
        kept: Receipts | None = None,
    ) -> None:
        self.feeders: list[Worker[Feeder]] = []
        for _ in shards:
            self.feeders.append(Worker("feeder", lambda: Feeder(source, clock, fleet_key, kept)))
            stack.callback(self.feeders[-1].close)
        self._shards, self._clock, self._period_s = shards, clock, post_period_s(source)
        self._feeder_of = {
            r: feeder for feeder, shard in zip(self.feeders, shards, strict=True) for r in shard
        }
        self.acknowledged = dict.fromkeys(self._feeder_of, -1)
        self.acknowledgements = {
            robot: array("d") for robot in self._feeder_of
        }  # Rows of a time and a `seq`.
        self.count = 0  # Of the measurements that have been acknowledged since this start.
        self.setbacks: Counter[int] = Counter()  # How often each feed has gone back.
        self.behind_s: dict[int, float] = {}  # How far each is behind its turn.
        self.on_latency: Callable[[float], None] = lambda took_s: None
        # After a return, a robot that has lost some takes them in again, and its rows may not show it.
        self.fed_unseen: dict[int, int] = {}
        self._returned_s, self._unheard = -math.inf, set[int]()
        self.latencies_s: Series[float] = Series(50_000)
        self.lags_s: Series[float] = Series(50_000)
        self.lost: Counter[int] = Counter()  # Acknowledged, and then gone without a wipe.
        self.failures: dict[int, str] = {}  # Each robot's first, even if it has recovered since.
        self.stuck: dict[int, str] = {}  # Those that still hold.
        self.last_receipt_s = 0.0
        self.lag_s = self.worst_lag_s = 0.0
        self._promised_s = dict.fromkeys(self._feeder_of, -math.inf)
        self._seen_s: dict[int, float] = {}  # Each robot's `changed_s`, as its feeder last heard it.
        self._seen_at: dict[int, float] = {}  # When that was, in real time.
        self._finished: set[int] = set()

    async def end_at(self, end_s: float) -> None:
        await asyncio.gather(*(feeder.call(Feeder.end_at, end_s) for feeder in self.feeders))

    async def start(self, members: Mapping[int, Member], has_returned: bool) -> None:
        if has_returned:
            self._returned_s, self._unheard = self._clock.now_s, set(self._feeder_of)
        await asyncio.gather(
            *(
                feeder.call(Feeder.start, {robot: members[robot].local_url for robot in shard})
                for feeder, shard in zip(self.feeders, self._shards, strict=True)
            )
        )

    async def refresh(self, members: Mapping[int, Member], progress: Progress) -> None:
        changed = {r: m.changed_s for r, m in members.items() if m.changed_s != self._seen_s.get(r)}
        all_news = await asyncio.gather(
            *(
                feeder.call(Feeder.news, [robot for robot in shard if robot in changed])
                for feeder, shard in zip(self.feeders, self._shards, strict=True)
            )
        )
        self._seen_s |= changed
        self._seen_at |= dict.fromkeys(changed, time.monotonic())
        self._finished = {robot for news in all_news for robot in news.finished}
        lags_s = {
            r: lag for news in all_news for r, lag in news.lag_s.items() if members[r].state == "running"
        }
        self.lag_s = max(lags_s.values(), default=0.0)
        self.behind_s = {robot: max(lag_s - self._period_s, 0.0) for robot, lag_s in lags_s.items()}
        for receipt in (receipt for news in all_news for receipt in news.receipts):
            self._note(receipt, members[receipt.robot], progress)
        self.stuck = {
            r: why for news in all_news for r, why in _failures_in(news, members, self._seen_at).items()
        }
        for robot, failure in self.stuck.items():
            if robot not in self.failures:
                self.failures[robot] = failure
                progress.say(failure)

    def is_done(self, members: Mapping[int, Member]) -> bool:
        """Whether every robot that could take a measurement has taken all of its own."""
        return all(
            member.state in ("down", "paused")
            or robot in self.stuck
            or (robot in self._finished and member.changed_s == self._seen_s[robot])
            for robot, member in members.items()
            if robot in self._feeder_of
        )

    def owed(self, robot: int, wiped_s: float) -> int | None:
        """The last `seq` that it has acknowledged, unless that was before its disk was wiped."""
        return self.acknowledged[robot] if wiped_s <= self._promised_s[robot] else None

    async def compare(self, robot: int, first: int, last: int, pages: Sequence[bytes]) -> ReadBack:
        return await self._feeder_of[robot].call(Feeder.compare, robot, first, last, pages)

    def _note(self, receipt: Receipt, member: Member, progress: Progress) -> None:
        robot, rows = receipt.robot, self.acknowledgements[receipt.robot]
        if robot in self._unheard and not (rows and rows[-1] <= receipt.acknowledged):
            self.fed_unseen[robot] = 0
        if robot in self.fed_unseen and (
            receipt.lag_s is None or receipt.answered_s - receipt.lag_s <= self._returned_s
        ):
            self.fed_unseen[robot] = max(self.fed_unseen[robot], receipt.acknowledged + 1)
        self._unheard.discard(robot)
        if self.acknowledged[robot] == receipt.acknowledged == -1:
            return
        lost = self.acknowledged[robot] - receipt.acknowledged
        if lost > 0 and member.wiped_s <= self._promised_s[robot]:
            self.lost[robot] += lost
            progress.say(f"robot {robot} came back without {lost} measurements that it had acknowledged")
        self.setbacks[robot] += lost > 0
        self.count += 0 if receipt.lag_s is None else max(-lost, 0)
        self.acknowledged[robot], self._promised_s[robot] = receipt.acknowledged, receipt.sent_s
        rows.extend((receipt.answered_s, receipt.acknowledged))
        self.last_receipt_s = max(self.last_receipt_s, receipt.answered_s)
        # A robot that was paused or down meanwhile says nothing about how fast a healthy one answers.
        if receipt.lag_s is not None and member.state == "running":
            if member.changed_s <= receipt.sent_s:
                self.latencies_s.add(receipt.took_s)
                self.on_latency(receipt.took_s)
            if member.changed_s <= receipt.answered_s - receipt.lag_s:
                self.lags_s.add(receipt.lag_s)
                self.worst_lag_s = max(self.worst_lag_s, receipt.lag_s)


def _failures_in(
    news: FeedNews, members: Mapping[int, Member], changed_at: Mapping[int, float]
) -> dict[int, str]:
    failures = {r: f"robot {r} refused its measurements ({why})" for r, why in news.refusals.items()}
    for robot, (since_s, why) in news.troubles.items():
        stalled_s = time.monotonic() - max(since_s, changed_at[robot])
        if members[robot].state in ("starting", "running") and stalled_s > STALL_S:
            failures[robot] = f"robot {robot} has taken no measurement for {STALL_S:.0f} s ({why})"
    return failures
