"""Passes on where an absent robot last was, if its newest report can't be placed.

A report may get here without the path that it hangs from, and it replaces the one before in every archive.
Whoever heard that one goes on using it. One of them floods it, so that a newcomer lists the robot too.
"""

from collections.abc import Iterable
from math import inf

from driftmap.engines.clustered.answers.peers import Word
from driftmap.engines.clustered.evidence.relics import wait_for_turn_s
from driftmap.engines.clustered.sums.company import Company
from driftmap.engines.clustered.wire.lineage import Testimony
from driftmap.engines.clustered.wire.states import State


class Hearsay:
    def __init__(self) -> None:
        self._since_s: dict[bytes, float] = {}  # By the state with such a report.
        self.wake_s = inf

    def step(self, replaced: Iterable[Word], company: Company, now_s: float) -> list[Testimony]:
        """It is given the reports in use that no record has. Returns those whose turn has come."""
        is_heard = company.in_sync and len(company.hops) > 1
        words = [*replaced] if is_heard else []
        self._since_s = {word.body: self._since_s.get(word.body, now_s) for word in words}
        wait_s = wait_for_turn_s(company) if words else 0.0
        due_s = {body: since_s + wait_s for body, since_s in self._since_s.items()}
        self.wake_s = min((when_s for when_s in due_s.values() if now_s < when_s), default=inf)
        return [_testimony(word) for word in words if now_s >= due_s[word.body]]


def _testimony(word: Word) -> Testimony:
    mark = max(State.from_bytes(word.body).marks.items(), default=None)
    return Testimony(word.robot, word.life, mark, word.body)
