"""Stands between other robots' records and the ledger, and swaps in a summary for those that are late.

An owner is in at most one sum in use, and while it is, the ledger has none of the records that its head
stands for. So no measurement is counted twice. Which sums are in use follows from the live records alone.
"""

import zlib
from collections import defaultdict
from collections.abc import Set
from typing import NamedTuple

from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.summaries.board import Board, Posted
from driftmap.engines.clustered.summaries.claims import SumClaims, hold_claim
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.contents import StandIn, Subject, subject_of, topic_of
from driftmap.engines.clustered.wire.summaries import Head, open_sum
from driftmap.model.messages import Change, Record

_RECALLED_RECORDS = 48  # Of each owner. A summary that reaches further back than these can't be used.
_PADDING_BYTES = 8  # That a record adds to a lag, on average.
_ANCHORS_A_SUM = 2**12


class _Cover(NamedTuple):
    """One owner's head, in use."""

    posted: Posted
    sum: SumClaims
    stand_in: StandIn
    undigested: list[Record]


class Overlay:
    def __init__(self, ledger: Ledger, board: Board) -> None:
        self.postponed = frozenset[int]()  # The owners of which nothing is missing from the belief.
        self.bytes_heard = 0
        self._ledger, self._board = ledger, board
        self._recent: defaultdict[int, dict[Record, None]] = defaultdict(dict)
        # By owner and topic: the one that reached furthest.
        self._forgotten: dict[tuple[int, int], Record] = {}
        self._shares: dict[int, tuple[Posted, float]] = {}
        self._sums: dict[Record, tuple[SumClaims, StandIn]] = {}
        self._covers: dict[int, _Cover] = {}
        self._sums_made, self._seen_version = 0, -1

    @property
    def in_use(self) -> int:
        """How many owners are summarised."""
        return len(self._covers)

    def absorb(self, change: Change) -> None:
        for record in change.removed:
            self._recent[record.owner].pop(record, None)
        for record in change.added:
            recent = self._recent[record.owner]
            recent[record], self.bytes_heard = None, self.bytes_heard + len(record.body) + _PADDING_BYTES
            if len(recent) > _RECALLED_RECORDS and record.owner not in self._covers:
                self._forget(next(iter(recent)))
        if self._shares:
            for record in (*change.removed, *change.added):
                if self._shares.pop(record.owner, None):
                    self._seen_version = -1
        if self._covers:
            change = Change(
                *([r for r in part if not self._hides(r)] for part in (change.removed, change.added))
            )
        self._ledger.absorb(change)

    def last_pose(self, owner: int) -> int:
        """The last that the owner's pieces here reach, or -1."""
        return max(
            (r.last for r in self._recent.get(owner, ()) if subject_of(r.topic) == Subject.PIECES), default=-1
        )

    def beyond_help(self, owners: Set[int]) -> set[int]:
        """Those whose head leaves a gap here, or whose sum is here and can't be used."""
        summed = set[int]().union(*self._board.valid_sums().values())
        unused = {owner for owner in owners & summed if owner not in self._covers}
        return unused | {owner for owner in owners & self._board.heads.keys() if not self._is_complete(owner)}

    def keep_up(self) -> None:
        """Refreshes, unless the robot lacks so little that it may well come before the next belief."""
        heads = self._board.heads
        if self._seen_version != self._board.version and (
            self._covers or any(self._share(o) < 0.6 for o in heads)
        ):
            self.refresh()

    def refresh(self) -> None:
        """Call it before a belief."""
        if self._seen_version == self._board.version:
            return
        self._seen_version, chosen = self._board.version, dict[int, Record]()
        for record, members in self._board.valid_sums().items():
            is_free = self._ledger.robot not in members and chosen.keys().isdisjoint(members)
            if is_free and any(map(self._is_late, members)) and all(map(self._recalls, members)):
                chosen |= dict.fromkeys(members, record)
        records = dict.fromkeys(chosen.values())
        for record in [record for record in self._sums if record not in records]:
            self._ledger.remove_stand_in(self._sums.pop(record)[1])
        for record in [record for record in records if record not in self._sums]:
            self._sums[record] = self._read(record)
            self._ledger.add_stand_in(self._sums[record][1])
        for owner in sorted(chosen.keys() | self._covers.keys()):
            self._cover(owner, self._sums[chosen[owner]][0] if owner in chosen else None)
        self.postponed = frozenset(filter(self._is_complete, chosen))

    def _cover(self, owner: int, claims: SumClaims | None) -> None:
        old = self._covers.get(owner)
        recent = self._recent[owner]
        posted = claims and self._board.heads[owner]
        if old and old.posted is posted and old.sum is claims:
            return
        before = [record for record in recent if not self._hides(record)]
        if old:
            self._ledger.remove_stand_in(self._covers.pop(owner).stand_in)
            before += old.undigested
        if claims and posted:
            head = Head.read(self._ledger.group, posted.record)
            fits = [(head.misfit, head.redundancy)] + [(0.0, 0)] * len(head.holds)
            holds = [hold_claim(hold.factor, *fit) for hold, fit in zip(head.holds, fits, strict=False)]
            both = (*holds, *claims.pulls(head.amendments, source=0))
            stand_in = StandIn(both, {owner: head.share}, zlib.crc32(posted.record.body))
            self._covers[owner] = _Cover(posted, claims, stand_in, head.undigested)
            self._ledger.add_stand_in(stand_in)
        after = [record for record in recent if not self._hides(record)] + (head.undigested if posted else [])
        staying = set(before) & set(after)
        self._ledger.absorb(Change(*([r for r in part if r not in staying] for part in (before, after))))
        while not posted and len(recent) > _RECALLED_RECORDS:
            self._forget(next(iter(recent)))

    def _read(self, record: Record) -> tuple[SumClaims, StandIn]:
        blocks, pulls, _ = sums.read_sum(open_sum(record.body)[1], self._ledger.group)
        self._sums_made += 1
        claims = SumClaims(blocks, self._sums_made * _ANCHORS_A_SUM)
        return claims, StandIn(
            (*claims.paths, *claims.pulls(pulls, self._sums_made)), {}, zlib.crc32(record.body)
        )

    def _hides(self, record: Record) -> bool:
        cover = self._covers.get(record.owner)
        return cover is not None and cover.posted.scope.takes(record)

    def _forget(self, record: Record) -> None:
        del self._recent[record.owner][record]
        key = record.owner, record.topic
        if record.last >= self._forgotten.get(key, record).last:
            self._forgotten[key] = record

    def _recalls(self, owner: int) -> bool:
        """Whether every record that the owner's head would hide can be taken out of the ledger."""
        scope, dim = self._board.heads[owner].scope, self._ledger.group.dim
        gone = (self._forgotten.get((owner, topic_of(subject, dim))) for subject in Subject)
        return not any(record and scope.takes(record) for record in gone)

    def _is_late(self, owner: int) -> bool:
        return self._share(owner) < 1

    def _share(self, owner: int) -> float:
        """How much this robot holds of the records that the owner's head stands for."""
        posted = self._board.heads[owner]
        if owner not in self._shares or self._shares[owner][0] is not posted:
            scope, is_own = posted.scope, owner == self._ledger.robot
            self._shares[owner] = (
                posted,
                1.0 if is_own else scope.weight_of(self._recent[owner]) / scope.weight,
            )
        return self._shares[owner][1]

    def _is_complete(self, owner: int) -> bool:
        scope = self._board.heads[owner].scope
        return scope.is_whole and self.last_pose(owner) >= scope.first_pose - 1
