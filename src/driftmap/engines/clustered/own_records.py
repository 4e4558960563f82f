"""The records that this robot owns: drafts that only it uses, those it has sent, and its earlier lives'."""

from collections.abc import Iterable
from functools import lru_cache

from msgspec.structs import replace

from driftmap.engines.clustered.ledger.ledger import Ledger
from driftmap.engines.clustered.wire.contents import (
    Content,
    Subject,
    is_evidence,
    is_void,
    subject_of,
    topic_of,
)
from driftmap.model.messages import Change, Record
from driftmap.model.spans import Spans

_ECHO_WAIT_S = 3.0
_DECODED_RECORDS = 128


class OwnRecords:
    """Applies the same overlap rule as every peer, so it can't hold a measurement twice either."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._spans = Spans()
        self._live: set[Record] = set()
        self._decoded = lru_cache(_DECODED_RECORDS)(ledger.decode)
        self._drafts: dict[Record, None] = {}
        self._ready: list[Record] = []
        self._unechoed: dict[Record, float] = {}
        self._has_disowned = False
        self._withdrawn: list[Record] = []  # Not yet told to those who mend.

    def overlapping(self, subject: Subject, first: int = 0, last: int = 2**63) -> list[Record]:
        records = self._spans.overlapping(self._ledger.robot, self._topic(subject), first, last)
        return [record for record in records if not is_void(record)]

    def content(self, record: Record) -> Content:
        return self._decoded(record) if is_evidence(record.topic) else Content(None)

    def record(self, subject: Subject, first: int, last: int, body: bytes) -> Record:
        """A record that would outrank all that it overlaps."""
        owner, topic = self._ledger.robot, self._topic(subject)
        return Record(owner, topic, first, last, self._spans.next_revision(owner, topic, first, last), body)

    def draft(self, subject: Subject, first: int, last: int, body: bytes) -> Record:
        """Use this in the robot's own belief. Peers get it at `release`, unless it is replaced first."""
        record = self.record(subject, first, last, body)
        self._drafts[record] = None
        self._learn(record)
        return record

    def publish(self, subject: Subject, first: int, last: int, body: bytes) -> None:
        self.draft(subject, first, last, body)
        self.release(subject, first, last)

    def release(self, subject: Subject, first: int, last: int) -> None:
        for record in self.overlapping(subject, first, last):
            if record in self._drafts:
                del self._drafts[record]
                self._ready.append(record)

    def disown(self, last_pose: int, last_seq: int, contradicted: Iterable[Record]) -> None:
        """The log is not the one that earlier lives had, so it will never bear out the rest of theirs."""
        self._has_disowned = True
        ends = {Subject.PIECES: last_pose, Subject.EDGES: last_seq}
        beyond = [record for subject, last in ends.items() for record in self.overlapping(subject, last + 1)]
        self._withdraw([*contradicted, *beyond])

    def hear(self, change: Change) -> list[Record]:
        """Take in what the exchange holds in this robot's name. Returns the records that came as news."""
        news = []
        for record in change.added:
            self._unechoed.pop(record, None)
            news += self._learn(record)
        if self._has_disowned:
            self._withdraw(news)
        for record in change.removed:
            if record in self._live:
                self._unechoed.setdefault(record, -float("inf"))
        return news

    def insist(self, now_s: float) -> list[Record]:
        """Reissue what the exchange has dropped for a record of an earlier life, which we may never see."""
        news, self._withdrawn = self._withdrawn, []
        for record in [r for r, sent_s in self._unechoed.items() if now_s >= sent_s + _ECHO_WAIT_S]:
            self._ready.append(bolder := replace(record, revision=2 * record.revision + 1))
            news += self._learn(bolder)
        return news

    def take_ready(self, now_s: float) -> list[Record]:
        ready, self._ready = [record for record in self._ready if record in self._live], []
        self._unechoed.update(dict.fromkeys(ready, now_s))
        return ready

    @property
    def wake_s(self) -> float:
        return min(self._unechoed.values(), default=float("inf")) + _ECHO_WAIT_S

    def _topic(self, subject: Subject) -> int:
        return topic_of(subject, self._ledger.group.dim)

    def _withdraw(self, records: Iterable[Record]) -> None:
        for record in records:
            if record in self._live and is_evidence(record.topic) and not is_void(record):
                self._ready.append(
                    void := self.record(subject_of(record.topic), record.first, record.last, b"")
                )
                self._learn(void)
                self._withdrawn.append(record)

    def _learn(self, news: Record) -> list[Record]:
        """Returns the records that came or went."""
        change = self._spans.add(news)
        for record in change.removed:
            self._drafts.pop(record, None)
            self._unechoed.pop(record, None)
            self._live.remove(record)
            if is_evidence(record.topic) and not is_void(record):
                self._ledger.remove(record, self.content(record))
        for record in change.added:
            self._live.add(record)
            if is_evidence(record.topic) and not is_void(record):
                self._ledger.add(record, self.content(record))
        return change.removed + change.added
