"""How many of each peer's closures pulled at a robot's path in the sums of releases 0.3 and 0.4.

Those sums have no `tallies`. So a robot that still has its old notes publishes the counts, once, and a later
life without those notes learns from them that its poses lack forces. One that had lost them before can't
tell which peers' closures named it, so it is unsure until it has met them all.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Set

import msgspec
import numpy as np

from driftmap.engines.clustered.contract import Draft, Standing, Subject
from driftmap.engines.clustered.legacy import Answered, OldCounts
from driftmap.engines.clustered.wire import bits
from driftmap.model.messages import Record

_NOTE = b"unmet old peers"


class OldPeers(OldCounts):
    """The upgraded robots that one which has lost its notes uncounted has yet to meet."""

    def __init__(self, robot: int, notes: Mapping[bytes, bytes], believed: Standing) -> None:
        self._robot, self._believed, self._is_listed = robot, believed, _NOTE in notes
        self.unmet = self._noted = msgspec.json.decode(notes.get(_NOTE, b"[]"), type=frozenset[int])

    def step(self, upgraded: Set[int], said: list[Record], is_lost: bool, ends: Answered) -> Iterable[Draft]:
        if self._robot not in upgraded or said:
            self.meet(upgraded)
            return ()
        if is_lost and not self._is_listed:
            self.unmet, self._is_listed = frozenset(upgraded - {self._robot}), True
        return () if self.unmet else [_draft_of(ends(), self._believed)]

    def lacking(self, said: list[Record], ends: Answered) -> int:
        return sum(_lacking(record.body, ends()) for record in said)

    def meet(self, peers: Set[int]) -> bool:
        before, self.unmet = self.unmet, self.unmet.difference(peers)
        return before != self.unmet

    def take_notes(self) -> dict[bytes, bytes | None]:
        before, self._noted = self._noted, self.unmet
        if before == self.unmet:
            return {}
        return {_NOTE: msgspec.json.encode(sorted(self.unmet)) if self.unmet else None}


def _draft_of(answered: Set[tuple[int, int]], believed: Standing) -> Draft:
    seqs = defaultdict[int, list[int]](list)
    for owner, seq in sorted(answered):
        seqs[owner].append(seq)
    terms = ((x, np.array(some)[believed.includes(x, np.array(some))]) for x, some in seqs.items())
    rows = np.array([(x, some[-1], len(some)) for x, some in terms if len(some)], dtype=np.int64)
    return Draft(Subject.UNCOUNTED, 0, 0, bits.pack(*rows.reshape(-1, 3).T.tolist()))


def _lacking(body: bytes, answered: Set[tuple[int, int]]) -> int:
    owners, seqs = np.array(sorted(answered), dtype=np.int64).reshape(-1, 2).T
    rows = zip(*bits.unpack(body), strict=True)
    return sum(max(int(count - ((owners == x) & (seqs <= last)).sum()), 0) for x, last, count in rows)
