"""Comparing what two neighbours hold of the robots that are out of their reach.

Such an owner may have been lost between a hole in its stream and the record that fills it (see `repair`), and
it can't say what is missing. Its streams stand still, so they are compared at once, while the rest grow.
"""

import math
import zlib
from collections.abc import Sequence, Set
from itertools import repeat

from driftmap.exchange.flooding.repair import QUIET_S, Repair
from driftmap.exchange.storage.archive import MemoryArchive, Source
from driftmap.exchange.wire import Absent, encode

Digests = tuple[int, int]  # Of the prefixes, and of the records.


class AbsentSources:
    """Those that have published anything. The list is kept for as long as the group stays as it is."""

    def __init__(self, archive: MemoryArchive) -> None:
        self._archive, self._known = archive, list[Source]()
        self.group: Set[int] = frozenset()
        self._sources = 0

    def review(self, group: Set[int]) -> tuple[list[Source], Digests]:
        prefixes, digests = self._archive.prefixes, self._archive.digests
        if (self.group, self._sources) != (group, len(prefixes)):
            self._sources, self._known = len(prefixes), sorted(x for x in prefixes if x[0] not in group)
        self.group = group
        sources = [*filter(prefixes.get, self._known)]
        held = sources, [*map(prefixes.get, sources)]
        return sources, (
            zlib.crc32(encode(held)),
            zlib.crc32(encode([*map(digests.get, sources, repeat(0))])),
        )


class Absentees:
    """One side of that comparison. A side with no digests takes no part in it."""

    def __init__(self, repair: Repair) -> None:
        self._repair = repair
        self._ours = self._theirs = Absent(0, None)
        self._checked: tuple[Digests, Digests] | None = None
        self.due_s = math.inf  # When ours must go, if no datagram has taken it by then.

    @property
    def differ(self) -> bool:
        ours, theirs = self._ours.digests, self._theirs.digests
        return ours is not None and theirs is not None and ours != theirs

    def update(self, digests: Digests | None, due_s: float) -> None:
        if is_new := digests != self._ours.digests:
            self._ours = Absent(self._ours.serial + 1, digests)
        if is_new or self.due_s < math.inf:
            self.due_s = min(self.due_s, due_s)

    def narrow_down(self, sources: Sequence[Source], now_s: float) -> None:
        """For one side to do. Offers mend a difference in the prefixes, and that comes first."""
        ours, theirs = self._ours.digests, self._theirs.digests
        if not (ours and theirs and ours[0] == theirs[0] and ours != theirs):
            self._checked = None
        elif self._repair.outbox:
            self._repair.busy_s = now_s
        elif self._checked != (ours, theirs) and now_s >= self._repair.busy_s + QUIET_S:
            self._checked, self._repair.busy_s = (ours, theirs), now_s
            self._repair.check(sources)

    def take(self, theirs: Absent) -> None:
        self._theirs = max(self._theirs, theirs, key=lambda each: each.serial)

    def write(self) -> Absent:
        self.due_s = math.inf
        return self._ours

    def recover(self, lost: Absent | None) -> None:
        if lost is self._ours:
            self.due_s = -math.inf
