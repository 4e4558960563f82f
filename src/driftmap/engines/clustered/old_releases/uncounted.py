"""How many of each peer's closures pulled at a robot's path in the sums of releases 0.3 and 0.4.

Those sums have no `tallies`. So a robot that still has its old notes publishes the counts, once, and a later
life without those notes learns from them that its poses lack forces. One that had lost them before can't
tell which peers' closures named it, so it is unsure until it has met them all.
"""

from collections import defaultdict
from collections.abc import Mapping, Set

import msgspec
import numpy as np

from driftmap.engines.clustered.contract import Draft, Standing, Subject
from driftmap.engines.clustered.wire import bits

_NOTE = b"unmet old peers"


class OldPeers:
    """The upgraded robots that one which has lost its notes uncounted has yet to meet."""

    def __init__(self, notes: Mapping[bytes, bytes]) -> None:
        self._is_listed = _NOTE in notes
        self.unmet = self._noted = msgspec.json.decode(notes.get(_NOTE, b"[]"), type=frozenset[int])

    def suspect(self, peers: Set[int]) -> None:
        if not self._is_listed:
            self.unmet, self._is_listed = frozenset(peers), True

    def meet(self, peers: Set[int]) -> bool:
        """Returns whether any was unmet."""
        before, self.unmet = self.unmet, self.unmet.difference(peers)
        return before != self.unmet

    def take_notes(self) -> dict[bytes, bytes | None]:
        before, self._noted = self._noted, self.unmet
        if before == self.unmet:
            return {}
        return {_NOTE: msgspec.json.encode(sorted(self.unmet)) if self.unmet else None}


def draft_of(answered: Set[tuple[int, int]], believed: Standing) -> Draft:
    """From the owner and seq of each closure whose end it has."""
    seqs = defaultdict[int, list[int]](list)
    for owner, seq in sorted(answered):
        seqs[owner].append(seq)
    terms = ((x, np.array(some)[believed.includes(x, np.array(some))]) for x, some in seqs.items())
    rows = np.array([(x, some[-1], len(some)) for x, some in terms if len(some)], dtype=np.int64)
    return Draft(Subject.UNCOUNTED, 0, 0, bits.pack(*rows.reshape(-1, 3).T.tolist()))


def lacking(body: bytes, answered: Set[tuple[int, int]]) -> int:
    """How many of the closures that it counts have no end now."""
    owners, seqs = np.array(sorted(answered), dtype=np.int64).reshape(-1, 2).T
    rows = zip(*bits.unpack(body), strict=True)
    return sum(max(int(count - ((owners == x) & (seqs <= last)).sum()), 0) for x, last, count in rows)
