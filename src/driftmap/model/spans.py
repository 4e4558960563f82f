"""The overlap rule of `Record`: which of the known records are live.

A record that has lost may still outrank a third that its victor does not overlap, so losers stay as
tombstones. One is forgotten once higher records claim every integer of its span, since they then beat
everything that it could. What is kept, like what is live, does not depend on the order of arrival.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from operator import attrgetter

import msgspec

from driftmap.model.messages import Change, Record


class Held(msgspec.Struct, gc=False, eq=False):
    """A live record or a tombstone. An archive also notes its place: the cell where it stops, in a life."""

    record: Record
    life: int = 0
    stop: int = 0
    live: bool = True


_last = attrgetter("record.last")


class SpanIndex:
    """Held records by owner, topic and span. Subclasses keep further indexes, or keep records elsewhere."""

    def __init__(self) -> None:
        # By (owner, topic, live), in order of `last`.
        self._rows: dict[tuple[int, int, bool], list[Held]] = {}

    def learn(self, new: Held) -> Change | None:
        """Apply the rule to a record. None means that it is a repeat, or superseded, and was not kept."""
        record = new.record
        rivals = self.held(record.owner, record.topic, record.first, record.last)
        removed = []
        if rivals:
            rank = record.rank
            higher = [rival.record for rival in rivals if rival.record.rank >= rank]
            if _claim_all(higher, record.first, record.last):
                return None
            new.live = not higher
            for rival in rivals:
                if rival.record.rank < rank:
                    if rival.live:
                        removed.append(rival.record)
                    self._demote(rival, record)
        self._insert(new)
        return Change(removed, [record] if new.live else [])

    def held(self, owner: int, topic: int, first: int, last: int) -> list[Held]:
        """The live records, in order, and then the tombstones that claim any of `first..last`."""
        found = []
        if (rows := self._rows.get((owner, topic, True))) and rows[-1].record.last >= first:
            for place in range(bisect_left(rows, first, key=_last), len(rows)):
                if rows[place].record.first > last:
                    break  # Live records never overlap, so they are in order of `first` too.
                found.append(rows[place])
        if rows := self._rows.get((owner, topic, False)):
            found += [row for row in rows[bisect_left(rows, first, key=_last) :] if row.record.first <= last]
        return found

    def live(self) -> Iterator[Record]:
        """Every live record."""
        for key in sorted(self._rows):
            if key[2]:
                yield from (row.record for row in self._rows[key])

    def _demote(self, loser: Held, victor: Record) -> None:
        if self._is_hidden(loser.record, victor):
            self._delete(loser)
        elif loser.live:
            self._delete(loser)
            self._insert(Held(loser.record, loser.life, loser.stop, live=False))

    def _is_hidden(self, loser: Record, victor: Record) -> bool:
        if victor.first <= loser.first and loser.last <= victor.last:
            return True
        # Looking beside the victor first spares a wide loser a full scan for each of many narrow victors.
        beside = max(loser.first, victor.first - 1), min(loser.last, victor.last + 1)
        for first, last in (beside, (loser.first, loser.last)):
            others = (row.record for row in self.held(loser.owner, loser.topic, first, last))
            if not _claim_all([victor, *(r for r in others if r.rank > loser.rank)], first, last):
                return False
        return True

    def _insert(self, held: Held) -> None:
        record = held.record
        rows = self._rows.setdefault((record.owner, record.topic, held.live), [])
        if rows and rows[-1].record.last > record.last:
            rows.insert(bisect_left(rows, record.last, key=_last), held)
        else:
            rows.append(held)

    def _delete(self, held: Held) -> None:
        record = held.record
        rows = self._rows[record.owner, record.topic, held.live]
        del rows[rows.index(held, bisect_left(rows, record.last, key=_last))]


def _claim_all(records: list[Record], first: int, last: int) -> bool:
    for record in sorted(records, key=attrgetter("first")):
        if record.first > first:
            return False
        first = max(first, record.last + 1)
        if first > last:
            return True
    return False


class Spans(SpanIndex):
    """The live set of any owners and topics, in memory. The order and number of `add`s make no difference."""

    def __init__(self, records: Iterable[Record] = ()) -> None:
        super().__init__()
        for record in records:
            self.add(record)

    def add(self, record: Record) -> Change:
        """Learn of a record. One that is not live itself may still remove others."""
        return self.learn(Held(record)) or Change([], [])

    def bury(self, record: Record) -> Change:
        """Learn that a record has lost to one that is not known here, such as another's tombstone."""
        for row in self.held(record.owner, record.topic, record.first, record.last):
            if row.live and row.record == record:
                self._delete(row)
                self._insert(Held(record, live=False))
                return Change([record], [])
        return Change([], [])

    def overlapping(self, owner: int, topic: int, first: int = 0, last: int = 2**63) -> list[Record]:
        """The live records that claim any of `first..last`, in order."""
        return [row.record for row in self.held(owner, topic, first, last) if row.live]

    def next_revision(self, owner: int, topic: int, first: int, last: int) -> int:
        """The lowest revision with which a new record of this span is sure to beat all that are known."""
        return max((row.record.revision + 1 for row in self.held(owner, topic, first, last)), default=0)


class NetChange:
    """Gathers steps into one `Change`, in which a record that came and went leaves no trace."""

    def __init__(self) -> None:
        self._removed: dict[Record, None] = {}
        self._added: dict[Record, None] = {}

    def __len__(self) -> int:
        return len(self._removed) + len(self._added)

    def add(self, record: Record) -> None:
        self._added[record] = None

    def remove(self, record: Record) -> None:
        if record in self._added:
            del self._added[record]
        else:
            self._removed[record] = None

    def extend(self, change: Change) -> None:
        for record in change.removed:
            self.remove(record)
        for record in change.added:
            self._added[record] = None

    def take(self) -> Change:
        change = Change(list(self._removed), list(self._added))
        self._removed, self._added = {}, {}
        return change
