"""Mending the one difference that streams can't see.

A robot is told that a record is superseded, and loses its source before the successor arrives. A neighbour
may still hold the record, while both hold the same prefixes. So quiet neighbours compare digests, narrow any
difference down by splitting ranges, and give each other the few records in it.
"""

import math
from collections import deque
from collections.abc import Iterable
from itertools import islice, takewhile

from driftmap.exchange.flooding.runs import Head, cells_of, head_of, is_sound
from driftmap.exchange.flooding.streams import Streams
from driftmap.exchange.storage.archive import MemoryArchive, Source, fingerprint
from driftmap.exchange.wire import Check, Gift, Malformed, Mend, Summary, encode
from driftmap.model.messages import Record
from driftmap.model.spans import Held

QUIET_S = 3.0  # With no new record, before neighbours compare digests.
MAX_QUEUED = 8192
MAX_UNFINISHED_GIFTS = 64
GIFT_BYTES = 1000
FEW = 4  # Records in a range that is not split further.
BRANCHES = 8
_MASK = 2**32 - 1


def summary_of(archive: MemoryArchive) -> Summary:
    prefixes = records = 0
    for (owner, life), prefix in archive.prefixes.items():
        if prefix:
            name = fingerprint(fingerprint(owner) << 40 | life) << 48
            prefixes += fingerprint(name + prefix)
            records += fingerprint(name + archive.digests.get((owner, life), 0))
    sums = sum(fingerprint(sum_ << 48 | archive.sums.held(sum_)) for sum_ in archive.sums.rows)
    return Summary(prefixes & _MASK, records & _MASK, sums & _MASK)


class Repair:
    """One side of the comparison with one neighbour."""

    def __init__(self, streams: Streams) -> None:
        self._streams, self._archive = streams, streams.archive
        self.outbox: deque[Mend] = deque()
        self.busy_s = -math.inf  # When a difference was last being narrowed down or mended.
        self._ours: Summary | None = None
        self._theirs: Summary | None = None
        self._compared: tuple[Summary, Summary] | None = None
        self._parts: dict[tuple[Source, int], dict[int, bytes]] = {}

    def compare(self, ours: Summary, leads: bool) -> bool:
        """Called while the robot is quiet. Of two neighbours, the one that `leads` narrows a difference down.

        Returns whether they have just been found to hold different sums or prefixes, which offers will mend.
        """
        if ours != self._ours:
            self._ours = ours
            self._say(ours)
        if not (theirs := self._theirs) or (ours, theirs) == self._compared:
            return False
        self._compared = ours, theirs
        if leads and ours.prefixes == theirs.prefixes and ours.records != theirs.records:
            self.check(self._archive.prefixes)
        return (ours.prefixes, ours.sums) != (theirs.prefixes, theirs.sums)

    def check(self, sources: Iterable[Source]) -> None:
        """Begins to narrow down a difference in those, of which both hold the same prefixes."""
        for source in sources:
            prefix = self._archive.prefixes[source]
            self._say(Check(*source, 0, prefix, self._digest(source, 0, prefix)))

    @property
    def sums_differ(self) -> bool:
        return self._compared is not None and self._compared[0].sums != self._compared[1].sums

    def take(self, mend: Mend, now_s: float) -> None:
        if isinstance(mend, Summary):
            self._theirs = mend
            return
        self.busy_s = now_s
        if (mend.owner, mend.life) not in self._archive.prefixes:
            return
        if isinstance(mend, Check):
            self._take_check(mend)
        else:
            self._take_gift(mend)

    def write(self, room_bytes: int) -> list[Mend]:
        mends = []
        while self.outbox and (room_bytes := room_bytes - len(encode(self.outbox[0]))) >= 0:
            mends.append(self.outbox.popleft())
        return mends

    def _say(self, mend: Mend) -> None:
        if len(self.outbox) < MAX_QUEUED:  # What is dropped here turns up again in the next comparison.
            self.outbox.append(mend)

    def _rows(self, source: Source, start: int, stop: int) -> "takewhile[Held]":
        return takewhile(lambda held: held.stop <= stop, self._archive.read(source, start))

    def _digest(self, source: Source, start: int, stop: int) -> int:
        if (start, stop) == (0, self._archive.prefixes[source]):
            return self._archive.digests.get(source, 0) & _MASK
        return sum(fingerprint(held.stop) for held in self._rows(source, start, stop)) & _MASK

    def _take_check(self, check: Check) -> None:
        source, start, stop = (check.owner, check.life), check.start, check.stop
        digest = self._digest(source, start, stop)
        if digest == check.digest:
            return
        if check.final or len(list(islice(self._rows(source, start, stop), FEW + 1))) <= FEW:
            for held in islice(self._rows(source, start, stop), MAX_QUEUED):
                body, head = held.record.body, head_of(held.record)
                for offset in range(0, len(body) or 1, GIFT_BYTES):
                    self._say(Gift(*source, held.stop, head, offset, body[offset : offset + GIFT_BYTES]))
            if not check.final:
                self._say(Check(*source, start, stop, digest, final=True))
            return
        step = -(-(stop - start) // BRANCHES)
        for low in range(start, stop, step):
            high = min(low + step, stop)
            self._say(Check(*source, low, high, self._digest(source, low, high)))

    def _take_gift(self, gift: Gift) -> None:
        source, head = (gift.owner, gift.life), Head(*gift.head)
        cell = gift.stop - cells_of(head.length)
        if not is_sound(*head) or cell < 0 or gift.offset % GIFT_BYTES or gift.offset > head.length:
            raise Malformed("a gift is out of range")
        parts = self._parts.setdefault((source, gift.stop), {})
        parts[gift.offset] = gift.part
        if len(parts) * GIFT_BYTES >= head.length:
            del self._parts[source, gift.stop]
            body = b"".join(parts[offset] for offset in sorted(parts))
            if len(body) == head.length and gift.stop <= self._archive.prefixes[source]:
                self._streams.put(Held(Record(gift.owner, *head[:4], body), gift.life, gift.stop))
        elif len(self._parts) > MAX_UNFINISHED_GIFTS:
            del self._parts[next(iter(self._parts))]
