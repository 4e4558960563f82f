"""Gets this robot's digest into a sum, though letters are lost and mergers die."""

from collections.abc import Callable, Set
from math import inf

from driftmap.engines.clustered.summaries.author import Issue
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.summaries.merger import Merger
from driftmap.engines.clustered.wire.summaries import SUMMARY_CHANNEL, letters_of
from driftmap.model.messages import Letter

# A sum is most often late because the links are full, and a sum for each owner would fill them further.
_RESEND_S, _MOST_SENDS = 8.0, 3
_MATTERS_S = 90.0


class Delivery:
    def __init__(self, dim: int, robot: int, board: Board, merger: Merger, choose: Callable[[], int]) -> None:
        """`choose` names the robot that should merge this one's digest."""
        self._dim, self._robot, self._board, self._merger, self._choose = dim, robot, board, merger, choose
        self._issue: Issue | None = None
        self._recipient, self._sends = robot, 0
        self.wake_s, self._until_s = inf, -inf

    def step(self, now_s: float, issue: Issue | None, reachable: Set[int]) -> list[Letter]:
        if issue is not self._issue:
            # A second digest goes where the first did, since it spoils that robot's sum.
            self._recipient = self._recipient if self._issue else self._choose()
            self._issue, self._sends, self.wake_s, self._until_s = issue, 0, now_s, now_s + _MATTERS_S
        if not issue or now_s > self._until_s or self._is_summed(issue):
            self.wake_s = inf
            return []
        if self._recipient not in reachable:
            self._recipient, self.wake_s = self._choose(), now_s
        if now_s < self.wake_s:
            self.wake_s = min(self.wake_s, now_s + _RESEND_S)
            return []
        self._sends, self.wake_s = self._sends + 1, now_s + _RESEND_S
        if self._recipient == self._robot or self._sends > _MOST_SENDS:
            self._merger.take(self._robot, issue.scope.digest, issue.data)
            return []
        bodies = letters_of(self._dim, issue.scope.digest, issue.data)
        return [Letter(self._robot, self._recipient, body, SUMMARY_CHANNEL) for body in bodies]

    def _is_summed(self, issue: Issue) -> bool:
        return any(m.get(self._robot) == issue.scope.digest for m in self._board.valid_sums().values())
