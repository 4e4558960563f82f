"""The radio's news since a fix, where the fix may stand for some seconds without it.

A large fleet always has news, and nearly all of it only tightens the map. That can move a pose by no more
than its error bars, unless the pose rests on one prior or survey that nothing checks, or a raw measurement
names the robot or a tag around it, or places the map. See journal/quick-only-where-safe.md.
"""

from collections import deque
from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from driftmap.engines.clustered.news import RAW, TAME, named_in
from driftmap.gaussian.factor import MINE
from driftmap.model.messages import Record
from driftmap.robot.fixes import Fix

LONGEST_S = 10.0  # A steady caller's fixes come at most 5 s apart.
_MOST = 256


class _News(NamedTuple):
    handover: int  # The first that takes it to the engine.
    heard_s: float
    raw: Record | None


class Unweighed:
    def __init__(self) -> None:
        self._news, self._now_s = deque[_News](), -inf
        self.first_informed = 0  # A fix from an earlier hand-over can't stand.

    def add(self, handover: int, records: Iterable[Record]) -> None:
        """Sums have come, or those records have come or gone."""
        if not self._news or self._news[-1].handover < handover:
            self._news.append(_News(handover, self._now_s, None))
        for record in (record for record in records if record.topic not in TAME):
            if record.topic not in RAW:
                self.first_informed = handover
            elif record.body:
                self._news.append(_News(handover, self._now_s, record))
        self.note_time(self._now_s)

    def note_time(self, now_s: float) -> None:
        self._now_s = now_s
        while self._news and (len(self._news) > _MOST or self._news[0].heard_s < now_s - LONGEST_S):
            self.first_informed = max(self.first_informed, self._news.popleft().handover)

    def has_any_for(self, fix: Fix) -> bool:
        return fix.handover < max(self.first_informed, self._news[-1].handover if self._news else 0)

    def may_overturn(self, fix: Fix, robot: int, of_pose: bool) -> bool:
        """Its pose, or else the tags as seen from that."""
        if fix.handover < self.first_informed or not (fix.is_checked if of_pose else fix.are_tags_checked):
            return self.has_any_for(fix)
        named = (named_in(news.raw) for news in self._news if news.raw and news.handover > fix.handover)
        return any({robot, MINE[0]} & robots or not tags.isdisjoint(fix.near) for robots, tags in named)
