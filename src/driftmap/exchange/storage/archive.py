"""Where a robot keeps everyone's records: by span, for the overlap rule, and by stream, to pass them on."""

import zlib
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Container, Iterator
from operator import attrgetter

from driftmap.exchange.storage.sums import Difference, Sums
from driftmap.model.messages import Change, Record
from driftmap.model.spans import Held, SpanIndex

Source = tuple[int, int]  # An owner, and one of its lives.

_stop = attrgetter("stop")
_PRIME = 2**61 - 1


def fingerprint(stop: int) -> int:
    """A number for the record that stops at this cell, such that sums over different sets differ."""
    return zlib.crc32((stop * 0x9E3779B97F4A7C15 % _PRIME).to_bytes(8))


class MemoryArchive(SpanIndex):
    """An archive in memory, and the base of the one on disk."""

    unreadable = ""  # Why it started empty, although there is a file that may be whole.
    keeps_replaced = False  # Whoever sets it must `forget_replaced`.

    def __init__(self) -> None:
        super().__init__()
        self._streams: dict[int, dict[int, list[Held]]] = {}  # By owner, then life, in order of `stop`.
        # By source: the cell below which every record is held or known to be superseded.
        self.prefixes: dict[Source, int] = {}
        # By source: the sum of the fingerprints of the records held.
        self.digests: dict[Source, int] = {}
        self.sums = Sums()
        self.damage: list[str] = []  # What it was found to have lost at the start.
        # Records that have ceased to be live, oldest first. An engine may need one until its successors are
        # all here, so it is saved along with the news that replaces it, until the engine lets it go.
        self.replaced: list[Record] = []
        self.on_secure: Callable[[list[Difference]], bool] | None = None  # Stands in for a disk,
        self.on_sync: Callable[[], bool] | None = None  # as does this.

    @property
    def full(self) -> bool:
        """Whether the archive can't save what it has been given, so that no more should be fetched."""
        return False

    def put(self, new: Held) -> Change | None:
        """Take in a record. None means that it changed nothing."""
        change = self.learn(new)
        if change and self.keeps_replaced:
            self.replaced += [record for record in change.removed if record.body]
        if change is None:
            # An owner may publish one record in two lives. Everyone files it under the lower.
            record = new.record
            for twin in self.held(record.owner, record.topic, record.first, record.first):
                if twin.record == record and (new.life, new.stop) < (twin.life, twin.stop):
                    self._delete(twin)
                    self._insert(Held(record, new.life, new.stop, twin.live))
                    return Change([], [])
        return change

    def drop(self, owner: int, topic: int, records: Container[Record]) -> None:
        """Leaves holes in that owner's streams. A neighbour that still holds one gives it back."""
        for held in self.held(owner, topic, 0, 2**63 - 1):
            if held.record in records:
                self._delete(held)

    def forget_replaced(self, count: int, needed: Container[Record] = ()) -> int:
        """The first so many, unless they are needed. Returns how many have gone."""
        kept = [record for record in self.replaced[:count] if record in needed]
        self.replaced[:count] = kept
        return count - len(kept)

    def advance(self, source: Source, prefix: int) -> None:
        """Note that every record below this cell has been `put`, or is superseded."""
        self.prefixes[source] = prefix

    def read(self, source: Source, cell: int) -> Iterator[Held]:
        """A source's records that stop after this cell, in order. Change nothing while reading."""
        rows = self._streams.get(source[0], {}).get(source[1], ())
        for place in range(bisect_right(rows, cell, key=_stop), len(rows)):
            yield rows[place]

    def save(self) -> None:
        """Write out what is new, if there is anywhere to write it."""

    def sync(self) -> bool:
        """Save, so that all of it survives a power loss. Returns whether it could."""
        return self.on_sync is None or self.on_sync()

    def secure(self, differences: list[Difference]) -> bool:
        """Make these survive a power loss, before they are added to `sums`. Returns whether it could."""
        return self.on_secure is None or self.on_secure(differences)

    def write_ahead(self, differences: list[Difference]) -> Callable[[], object] | None:
        """A sync for any thread. Then `secure` needs none for these, nor `sync` for what is saved."""
        return None

    def close(self) -> None:
        """Save, and let go of any files."""

    def copy(self) -> "MemoryArchive":
        """An independent archive in memory with the same content."""
        twin = MemoryArchive()
        twin.prefixes, twin.sums = dict(self.prefixes), self.sums.copy()
        twin.replaced = self.replaced.copy()
        for source in self.digests:
            for held in self.read(source, 0):
                twin._insert(held)
        return twin

    def _insert(self, held: Held) -> None:
        super()._insert(held)
        insort(self._streams.setdefault(held.record.owner, {}).setdefault(held.life, []), held, key=_stop)
        self._tally(held, 1)

    def _delete(self, held: Held) -> None:
        super()._delete(held)
        rows = self._streams[held.record.owner][held.life]
        del rows[rows.index(held, bisect_left(rows, held.stop, key=_stop))]
        self._tally(held, -1)

    def _tally(self, held: Held, sign: int) -> None:
        source = held.record.owner, held.life
        self.digests[source] = self.digests.get(source, 0) + sign * fingerprint(held.stop)
