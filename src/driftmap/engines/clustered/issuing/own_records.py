"""The raw records that this robot owns. What this life publishes outranks whatever its earlier lives did."""

from math import inf

from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.lineage import TAG_BITS, author_of, is_authored, tag_of
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.engines.clustered.wire.topics import subject_of, topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change, Record
from driftmap.model.spans import NetChange, Spans

ECHO_WAIT_S = 3.0  # The exchange hands a record back at once, unless it holds a higher one.
_LAST = 2**63
# A revision doubles to pass one that it can't see, but no faster than this, or it would run out in 47 tries.
_LONGEST_LEAP = 2**44
_MERGED = {
    *(Subject.PIECE, Subject.CONDITIONAL, Subject.SINGLE, Subject.TERM),
    *(Subject.RETAINED, Subject.OLD_BOUNDARY, Subject.RELAYED_POSES),
}


class OwnRecords:
    """Applies the same overlap rule as every peer. Each call returns how the live records have changed."""

    def __init__(self, robot: int, life: int) -> None:
        self._robot, self._tag, self._spans = robot, tag_of(life), Spans()
        self.outcasts = frozenset[int]()  # What they have said is to be said again.
        self._wanted: set[Record] = set()  # This life's, while no later one of this life overlaps them.
        self._lost: set[Record] = set()  # Those of them that are no longer live.
        self._unechoed: dict[Record, float] = {}  # With when each was sent; ∞ if it has yet to be.

    def overlapping(self, topic: int, first: int, last: int) -> list[Record]:
        return self._spans.overlapping(self._robot, topic, first, last)

    def publish(self, topic: int, first: int, last: int, body: bytes, least_revision: int = 0) -> Change:
        """An empty body withdraws. Nothing is sent if the live records say as much already."""
        live = [record for record in self.overlapping(topic, first, last) if record.body]
        is_said = [(x.first, x.last, x.body) for x in live] == ([(first, last, body)] if body else [])
        if is_said and self.outcasts.isdisjoint(map(author_of, live)):
            return Change([], [])
        if not body and subject_of(topic) in _MERGED:
            first, last = self._with_withdrawn(topic, first, last)
        known = self._spans.next_revision(self._robot, topic, first, last)
        revision = self._signed(topic, max(known, least_revision << TAG_BITS))
        return self._issue(Record(self._robot, topic, first, last, revision, body))

    def repeat(self, topic: int, span: int) -> Change:
        """So that peers hear it anew."""
        (record,) = self.overlapping(topic, span, span)
        return self._issue(replace(record, revision=self._signed(topic, record.revision + 1)))

    def hear(self, change: Change, logged: int) -> Change:
        """Takes in what the exchange holds in this robot's name. Its log ends at that seq."""
        net = NetChange()
        for record in change.added:
            self._unechoed.pop(record, None)
            net.extend(self._spans.add(record))
        for record in change.removed:
            if record not in self._wanted:
                net.extend(self._spans.bury(record))
        changed = net.take()
        for record in self._wanted.intersection([*change.removed, *changed.removed]):
            rivals = [x for x in self.overlapping(record.topic, record.first, record.last) if x.body]
            if any(rival.last > record.last or _last_summed(rival) > logged for rival in rivals):
                self._forget(record)  # The rival may have measurements that went with a disk.
            else:
                self._lost.add(record)
        return changed

    def insist(self, now_s: float) -> Change:
        """Issues again what has lost to an earlier life's record, which this life may never even see."""
        net = NetChange()
        late = [record for record, sent_s in self._unechoed.items() if now_s >= sent_s + ECHO_WAIT_S]
        for record in [*sorted(self._lost, key=lambda record: record.rank), *late]:
            if record in self._wanted:
                known = self._spans.next_revision(self._robot, record.topic, record.first, record.last)
                self._forget(record)
                leap = min(record.revision + 1, _LONGEST_LEAP)
                revision = self._signed(record.topic, max(known, record.revision + leap))
                net.extend(self._issue(replace(record, revision=revision)))
        return net.take()

    def give_way(self) -> None:
        """Its log doesn't stand, so it no longer insists on the evidence that it has issued."""
        for record in [record for record in self._wanted if is_authored(record.topic)]:
            self._forget(record)

    def take_unsent(self, now_s: float) -> list[Record]:
        unsent = [record for record, sent_s in self._unechoed.items() if sent_s == inf]
        self._unechoed = {x: min(sent_s, now_s) for x, sent_s in self._unechoed.items() if x in self._wanted}
        return unsent

    @property
    def wake_s(self) -> float:
        return min(self._unechoed.values(), default=inf) + ECHO_WAIT_S

    def _with_withdrawn(self, topic: int, first: int, last: int) -> tuple[int, int]:
        """That span and the withdrawn ones beside it, so that one record says so between any two others."""
        low, high = 0, _LAST
        for x in (x for x in self.overlapping(topic, low, high) if x.body):
            low, high = (
                x.last + 1 if x.last < first else low,
                min(high, x.first - 1 if x.first > last else high),
            )
        gone = [x.record for x in self._spans.held(self._robot, topic, low, high) if not x.record.body]
        return max(min([first, *(x.first for x in gone)]), low), min(
            max([last, *(x.last for x in gone)]), high
        )

    def _signed(self, topic: int, least: int) -> int:
        """The lowest revision from that one on that names this life, if the topic is of its own evidence."""
        return least + (self._tag - least) % 2**TAG_BITS if is_authored(topic) else least

    def _issue(self, record: Record) -> Change:
        change = self._spans.add(record)
        for old in *change.removed, *self._lost:
            if old.topic == record.topic and old.first <= record.last and record.first <= old.last:
                is_due = not old.body and self._unechoed.get(old) == inf
                self._forget(old)
                if is_due and (old.first < record.first or record.last < old.last):
                    self._unechoed[old] = inf  # It still withdraws the rest of its span.
        self._wanted.add(record)
        self._unechoed[record] = inf
        return change

    def _forget(self, record: Record) -> None:
        self._wanted.discard(record)
        self._lost.discard(record)
        self._unechoed.pop(record, None)


def _last_summed(record: Record) -> int:
    """The last seq of a term, whose span is only its first."""
    is_term = record.body and record.topic in {topic_of(Subject.TERM, dim) for dim in GROUPS}
    return int(Addressed.from_bytes(record.body).share.account.ranges[-1, 2]) if is_term else -1
