"""The overlap rule of `Record`: which of the known records are live.

A record that has lost may still outrank a third that its victor does not overlap, so losers leave
tombstones. A loser is forgotten only once a single higher record contains its whole span, since that record
then beats everything that the loser could.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence

from driftmap.model.messages import Change, Record


def shadows(higher: Record, lower: Record) -> bool:
    """Whether knowing `higher` makes `lower` irrelevant for good. A record shadows its own copy."""
    return higher.first <= lower.first and lower.last <= higher.last and higher.rank >= lower.rank


def judge(record: Record, rivals: Sequence[Record]) -> tuple[bool, list[int], list[int]] | None:
    """What a new record does to the known ones that overlap it, or None if it changes nothing.

    Returns whether it is live, the places in `rivals` of those that it outranks, and of those that it shadows.
    """
    rank, live, beaten, shadowed = record.rank, True, [], []
    for place, rival in enumerate(rivals):
        if rival.rank >= rank:
            if shadows(rival, record):
                return None
            live = False
        else:
            beaten.append(place)
            if shadows(record, rival):
                shadowed.append(place)
    return live, beaten, shadowed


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

    def take(self) -> Change:
        change = Change(list(self._removed), list(self._added))
        self._removed, self._added = {}, {}
        return change


class _Topic:
    """One owner's known records of one topic, by `first`."""

    __slots__ = ("firsts", "live", "reach", "records")

    def __init__(self) -> None:
        self.records: list[Record] = []
        self.live: list[bool] = []
        self.firsts: list[int] = []
        self.reach: list[int] = []  # The largest `last` up to each place, so that overlaps can be bisected.

    def overlapping(self, first: int, last: int) -> list[int]:
        places = range(bisect_left(self.reach, first), bisect_right(self.firsts, last))
        return [place for place in places if self.records[place].last >= first]

    def put(self, record: Record, live: bool, drop: list[int]) -> None:
        """Insert a record in place of some that it contains."""
        for place in reversed(drop):
            del self.records[place], self.live[place], self.firsts[place], self.reach[place]
        place = bisect_left(self.firsts, record.first)
        self.records.insert(place, record)
        self.live.insert(place, live)
        self.firsts.insert(place, record.first)
        self.reach.insert(place, max(record.last, self.reach[place - 1]) if place else record.last)
        end = bisect_left(self.reach, record.last, place + 1)
        self.reach[place + 1 : end] = [record.last] * (end - place - 1)


class Spans:
    """The live set of any owners and topics, in memory. The order and number of `add`s make no difference."""

    def __init__(self, records: Iterable[Record] = ()) -> None:
        self._topics: dict[tuple[int, int], _Topic] = {}
        for record in records:
            self.add(record)

    def add(self, record: Record) -> Change:
        """Learn of a record. One that is not live itself may still remove others."""
        return self.insert(record)[0]

    def insert(self, record: Record) -> tuple[Change, list[Record] | None]:
        """As `add`, and also the records now forgotten, or None if this one was not worth keeping."""
        topic = self._topics.get((record.owner, record.topic))
        if topic is None:
            topic = self._topics[record.owner, record.topic] = _Topic()
        places = topic.overlapping(record.first, record.last)
        rivals = [topic.records[place] for place in places]
        verdict = judge(record, rivals)
        if verdict is None:
            return Change([], []), None
        live, beaten, shadowed = verdict
        removed = [rivals[i] for i in beaten if topic.live[places[i]]]
        for i in beaten:
            topic.live[places[i]] = False
        topic.put(record, live, [places[i] for i in shadowed])
        return Change(removed, [record] if live else []), [rivals[i] for i in shadowed]

    def live(self) -> Iterator[Record]:
        """Every live record, by owner, topic and span."""
        for key in sorted(self._topics):
            topic = self._topics[key]
            yield from (record for record, live in zip(topic.records, topic.live, strict=True) if live)

    def overlapping(self, owner: int, topic: int, first: int = 0, last: int = 2**63) -> list[Record]:
        """The live records that claim any of `first..last`, in order."""
        known = self._topics.get((owner, topic))
        return [known.records[p] for p in known.overlapping(first, last) if known.live[p]] if known else []

    def next_revision(self, owner: int, topic: int, first: int, last: int) -> int:
        """The lowest revision with which a new record of this span is sure to beat all that are known."""
        known = self._topics.get((owner, topic))
        return (
            max((known.records[p].revision + 1 for p in known.overlapping(first, last)), default=0)
            if known
            else 0
        )
