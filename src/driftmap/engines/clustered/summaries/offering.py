"""When this robot issues a digest, sends it, renews its head and withdraws it."""

from collections.abc import Callable, Sequence
from math import inf
from typing import NamedTuple

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.author import Author, Issue
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.wire.contents import Subject, is_evidence
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.messages import Record

_CLOSURES_WAIT_S = 5.0  # A closure that is agreed after the digest has to travel whole, in the head.
_RENEW_S = 1.0
# With no sum, the digest is sent again at this gap; after so many times its owner makes a sum alone.
_RESEND_S, _MOST_SENDS = 4.0, 3
_MERGER_MATTERS_S = 60.0
_OUTDATED_S = 60.0  # How long a head stands after its owner has gone on measuring.
_RECALLED_RECORDS = 1024


class Moment(NamedTuple):
    now_s: float
    last_seq: int
    is_quiet: bool  # Measurements have stopped, and every piece has been published.
    is_agreeing: bool  # Closures are still being agreed.


class Offering:
    """`send` takes a digest to a merger; told that it is alone, it makes a sum of that digest by itself."""

    def __init__(
        self,
        group: Group,
        robot: int,
        own: OwnRecords,
        author: Author,
        board: Board,
        belief: Callable[[], Belief],
        send: Callable[[Issue, bool], None],
    ) -> None:
        self._group, self._robot, self._own, self._author, self._board = group, robot, own, author, board
        self._belief, self._send = belief, send
        self._issue: Issue | None = None
        self._sends = 0
        self._tried: tuple[int, int] | None = None  # The last seq, and the pose that was held.
        self._spans: dict[Record, None] = {}  # As bare records, in the order first published.
        self._wanted_s = self._renew_s = self._resend_s = inf
        self._issued_s = self._withdraw_s = -inf  # A head from an earlier life can't be kept true.

    def published(self, records: Sequence[Record], now_s: float) -> None:
        if records := [record for record in records if is_evidence(record.topic)]:
            self._spans |= {Record(r.owner, r.topic, r.first, r.last, 0, b""): None for r in records}
            while len(self._spans) > _RECALLED_RECORDS:
                del self._spans[next(iter(self._spans))]
            self._renew_s = min(self._renew_s, now_s + _RENEW_S) if self._issue else inf

    def step(self, moment: Moment, held_pose: int | None) -> float:
        """`held_pose` is None if no one wants a summary. Returns when to look again."""
        now_s = moment.now_s
        if self._issue and self._tried and self._tried[0] != moment.last_seq:
            self._issue, self._withdraw_s = None, now_s + _OUTDATED_S
        is_new = held_pose is not None and (
            not self._tried or (-moment.last_seq, held_pose) < (-self._tried[0], self._tried[1])
        )
        self._wanted_s = min(self._wanted_s, now_s) if is_new and moment.is_quiet else inf
        if self._wanted_s < inf and (not moment.is_agreeing or now_s >= self._wanted_s + _CLOSURES_WAIT_S):
            assert held_pose is not None
            self._wanted_s, self._tried = inf, (moment.last_seq, held_pose)
            start = self._author.start_for(held_pose)
            if start is not None and not (self._issue and self._issue.scope.first_pose <= start):
                self._make(start, now_s)
        if now_s >= self._renew_s and moment.is_quiet:
            self._renew(now_s)
        self._watch_merger(now_s)
        if not self._issue and now_s >= self._withdraw_s and self._robot in self._board.heads:
            self._withdraw_s = now_s + _OUTDATED_S
            self._own.publish(Subject.HEAD, 0, 0, b"")
        withdraw_s = self._withdraw_s if not self._issue and self._robot in self._board.heads else inf
        return min(
            self._wanted_s + _CLOSURES_WAIT_S, max(self._renew_s, now_s + 0.2), self._resend_s, withdraw_s
        )

    def _make(self, first_pose: int, now_s: float) -> None:
        self._issue, self._withdraw_s = self._author.issue(first_pose, self._belief()), now_s
        if self._issue and self._publish_head(self._issue):
            self._issued_s, self._resend_s, self._sends = now_s, now_s + _RESEND_S, 1
            self._send(self._issue, False)

    def _renew(self, now_s: float) -> None:
        self._renew_s = inf
        if self._issue and not self._author.still_holds(self._issue):
            self._make(self._issue.scope.first_pose, now_s)
        elif self._issue and self._issue.head_basis != self._basis(self._issue):
            self._publish_head(self._issue)

    def _publish_head(self, issue: Issue) -> bool:
        if head := self._author.head(issue, self._belief(), self._is_whole(issue)):
            issue.head_basis = self._basis(issue)
            self._own.publish(Subject.HEAD, 0, 0, head.to_bytes(self._group, issue.fineness))
        else:
            self._issue = None
        return head is not None

    def _basis(self, issue: Issue) -> object:
        return self._author.head_basis(issue), self._is_whole(issue)

    def _is_whole(self, issue: Issue) -> bool:
        """Whether every new span since the digest's first piece is in its scope. Revisions matter less."""
        inside = [issue.scope.takes(span) for span in self._spans]
        firsts = (
            at for at, span in enumerate(self._spans) if inside[at] and span.topic // 2 == Subject.PIECES
        )
        return all(inside[next(firsts, 0) :])

    def _watch_merger(self, now_s: float) -> None:
        """A merger may die, or its sum may be spoiled by another owner's change."""
        if not self._issue or now_s > self._issued_s + _MERGER_MATTERS_S or self._is_summed(self._issue):
            self._resend_s = inf
        elif now_s >= self._resend_s:
            self._resend_s, self._sends = now_s + _RESEND_S, self._sends + 1
            self._send(self._issue, self._sends > _MOST_SENDS)
        else:
            self._resend_s = min(self._resend_s, now_s + _RESEND_S)

    def _is_summed(self, issue: Issue) -> bool:
        return any(m.get(self._robot) == issue.scope.digest for m in self._board.valid_sums().values())
