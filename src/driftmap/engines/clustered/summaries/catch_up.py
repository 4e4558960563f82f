"""One robot's parts in catching up: it may be in need, an owner, a merger and a receiver, all at once."""

from collections.abc import Callable, Mapping, Set
from math import inf

from driftmap.engines.base import Outbox
from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.asking import LEAST_OWNER_LAG_BYTES, Asker, wanted_from
from driftmap.engines.clustered.summaries.author import Author
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.summaries.company import Company
from driftmap.engines.clustered.summaries.delivery import Delivery
from driftmap.engines.clustered.summaries.merger import Merger
from driftmap.engines.clustered.summaries.offering import Moment, Offering
from driftmap.engines.clustered.summaries.overlay import Overlay
from driftmap.engines.clustered.wire.contents import Subject, is_evidence, subject_of
from driftmap.engines.clustered.wire.summaries import Need
from driftmap.graph.belief import Belief
from driftmap.model.messages import Change, RadioView

_HEAD_WAIT_S = 15.0  # An owner that has given no head by then may be unable to.
_RECONSIDER_S = 2.0


class CatchUp:
    def __init__(
        self, ledger: Ledger, own: OwnRecords, radio: Callable[[], RadioView], belief: Callable[[], Belief]
    ) -> None:
        group, robot = ledger.group, ledger.robot
        self._robot, self._own, self._radio = robot, own, radio
        self._board, self._company = Board(), Company(robot)
        self.overlay = Overlay(ledger, self._board)
        self.merger = Merger(group, own, self._board)
        self._asker = Asker(robot, own, self.overlay)
        author = Author(group, robot, own, ledger.pins)
        self._offering = Offering(group, robot, own, author, self._board, belief)
        self._delivery = Delivery(group.dim, robot, self._board, self.merger, self._choose_merger)
        self._now_s = 0.0
        self._needed_since_s = inf

    @property
    def is_under_way(self) -> bool:
        """Anywhere in the fleet."""
        return self._needed_since_s < inf

    def absorb(self, change: Change) -> None:
        """Takes every record. Those of other robots that are evidence go on to the ledger."""
        evidence = Change([], [])
        for records, passed, post in (
            (change.removed, evidence.removed, self._board.remove),
            (change.added, evidence.added, self._board.add),
        ):
            for record in records:
                if is_evidence(record.topic):
                    if record.owner != self._robot:
                        passed.append(record)
                elif subject_of(record.topic) != Subject.LIFE:
                    post(record)
        self.overlay.absorb(evidence)
        for record in evidence.added if self._company.owed_bytes else ():
            self._company.owed_bytes.pop(record.owner, None)

    def step(self, moment: Moment, reachable: Set[int], out: Outbox) -> float:
        """Call it last, when `out` has the step's other records. Returns when to look again."""
        self._now_s = now_s = moment.now_s
        self._company.note(now_s, reachable, sum(len(record.body) for record in out.records))
        self._offering.published(out.records, now_s)
        needs = self._board.needs(now_s)
        self._needed_since_s = min(self._needed_since_s, now_s) if needs else inf
        wake_s = min(
            self._asker.step(now_s, self._lag() if moment.is_quiet else {}, needs),
            self._offering.step(moment, wanted_from(self._robot, needs)),
        )
        out.letters += self._delivery.step(now_s, self._offering.issue, reachable)
        wake_s = min(wake_s, self._delivery.wake_s, self.merger.step(now_s))
        self.overlay.keep_up()
        out.records += self._own.take_ready(now_s)
        out.postponed = self.overlay.postponed
        if needs and moment.is_quiet:
            out.postponed |= self._awaited(needs, reachable)
            wake_s = min(wake_s, now_s + _RECONSIDER_S)
        return wake_s

    def _awaited(self, needs: Mapping[int, Need], reachable: Set[int]) -> set[int]:
        """The owners that this robot is behind, and whose summary is on its way."""
        behind = {owner for owner, size in self._radio().lag.items() if size >= LEAST_OWNER_LAG_BYTES}
        behind = (
            (behind | self._company.just_back(self._now_s)) & set().union(*needs.values()) & set(reachable)
        )
        if self._now_s > self._needed_since_s + _HEAD_WAIT_S:
            behind &= self._board.heads.keys()
        return behind - self.overlay.beyond_help(behind)

    def _lag(self) -> dict[int, int]:
        """Neighbours offer only what they hold, so one robot in each neighbourhood also guesses."""
        radio, owed = self._radio(), self._company.owed_bytes
        speaks = owed and self._choose_merger() == self._robot
        return owed | radio.lag if speaks else radio.lag

    def _choose_merger(self) -> int:
        return self._company.merger(self._now_s, self._radio().nearby)
