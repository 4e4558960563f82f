"""When this robot issues a digest, renews its head and withdraws it."""

from collections.abc import Callable, Sequence
from math import inf
from typing import NamedTuple

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.author import Author, Issue
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.wire.contents import Subject, is_evidence, subject_of
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.messages import Record

# A closure that is agreed after the digest lengthens the head. So both wait while they make progress.
_CLOSURES_STALL_S, _CLOSURES_WAIT_S = 3.0, 10.0
_RENEW_S = 0.5
_OUTDATED_S = 60.0  # How long a head stands after its owner has gone on measuring.
_RECALLED_RECORDS = 1024


class Moment(NamedTuple):
    now_s: float
    last_seq: int
    is_quiet: bool  # Measurements have stopped, and every piece has been published.
    open_closures: int  # With peers in reach.


class Offering:
    def __init__(
        self,
        group: Group,
        robot: int,
        own: OwnRecords,
        author: Author,
        board: Board,
        belief: Callable[[], Belief],
    ) -> None:
        self._group, self._robot, self._own, self._author, self._board = group, robot, own, author, board
        self._belief = belief
        self.issue: Issue | None = None
        self._open_closures = 0
        self._tried: tuple[int, int] | None = None  # The last seq, and the pose that was held.
        self._spans: dict[Record, None] = {}  # As bare records, in the order first published.
        self._wanted_s = self._progress_s = self._renew_s = inf
        self._withdraw_s = -inf  # A head from an earlier life can't be kept true.

    def published(self, records: Sequence[Record], now_s: float) -> None:
        if records := [record for record in records if is_evidence(record.topic)]:
            self._spans |= {Record(r.owner, r.topic, r.first, r.last, 0, b""): None for r in records}
            while len(self._spans) > _RECALLED_RECORDS:
                del self._spans[next(iter(self._spans))]
            self._renew_s = min(self._renew_s, now_s + _RENEW_S) if self.issue else inf

    def step(self, moment: Moment, held_pose: int | None) -> float:
        """`held_pose` is None if no one wants a summary. Returns when to look again."""
        now_s = moment.now_s
        if self.issue and self._tried and self._tried[0] != moment.last_seq:
            self.issue, self._withdraw_s = None, now_s + _OUTDATED_S
        if now_s >= (issue_s := self._issue_s(moment, held_pose)):
            assert held_pose is not None
            issue_s, self._tried = inf, (moment.last_seq, held_pose)
            start = self._author.start_for(held_pose)
            if start is not None and not (self.issue and self.issue.scope.first_pose <= start):
                self._make(start, now_s)
        renew_s = max(self._renew_s, self._progress_s + _CLOSURES_STALL_S if moment.open_closures else now_s)
        if now_s >= renew_s and moment.is_quiet:
            self._renew(now_s)
        if not self.issue and now_s >= self._withdraw_s and self._robot in self._board.heads:
            self._withdraw_s = now_s + _OUTDATED_S
            self._own.publish(Subject.HEAD, 0, 0, b"")
        withdraw_s = self._withdraw_s if not self.issue and self._robot in self._board.heads else inf
        return min(issue_s, max(self._renew_s, renew_s, now_s + 0.2), withdraw_s)

    def _issue_s(self, moment: Moment, held_pose: int | None) -> float:
        """When to make a digest. Each state of the log is tried once for each reach into the past."""
        if moment.open_closures != self._open_closures:
            self._open_closures, self._progress_s = moment.open_closures, moment.now_s
        seq, pose = self._tried or (-1, 0)
        if held_pose is None or not moment.is_quiet or (seq == moment.last_seq and pose <= held_pose):
            self._wanted_s = inf
            return inf
        self._wanted_s = min(self._wanted_s, moment.now_s)
        patience_s = min(self._wanted_s + _CLOSURES_WAIT_S, self._progress_s + _CLOSURES_STALL_S)
        return patience_s if moment.open_closures else moment.now_s

    def _make(self, first_pose: int, now_s: float) -> None:
        self.issue, self._withdraw_s = self._author.issue(first_pose, self._belief()), now_s
        if self.issue:
            self._publish_head(self.issue)

    def _renew(self, now_s: float) -> None:
        self._renew_s = inf
        if self.issue and not self._author.still_holds(self.issue):
            self._make(self.issue.scope.first_pose, now_s)
        elif self.issue:
            self._publish_head(self.issue)

    def _publish_head(self, issue: Issue) -> None:
        if not (head := self._author.head(issue, self._belief, self._is_whole(issue))):
            self.issue = None
            return
        # A revision changes the weight and the misfit, but is not worth a new head.
        gist = head._replace(scope=head.scope._replace(weight=0), misfit=0).to_bytes(
            self._group, issue.fineness
        )
        if gist != issue.head:
            issue.head = gist
            self._own.publish(Subject.HEAD, 0, 0, head.to_bytes(self._group, issue.fineness))

    def _is_whole(self, issue: Issue) -> bool:
        """Whether every new span since the digest's first piece is in its scope. Revisions matter less."""
        inside = [issue.scope.takes(span) for span in self._spans]
        firsts = (
            at
            for at, span in enumerate(self._spans)
            if inside[at] and subject_of(span.topic) == Subject.PIECES
        )
        return all(inside[next(firsts, 0) :])
