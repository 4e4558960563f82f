"""Remembers its neighbours' old marks, in case one of them comes back on a copy of its running disk.

Such a log ends in the middle of a life, of which the fleet keeps only the first marks and the newest. A new
drive would not show until it was as long as all that was lost. With a witness it shows within a term.
Its next milestone shows it to every holder too, since the new life marks the same seq.

A robot that has paused floods its newest mark only once it is done. Until then only its neighbours have it.
"""

from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping

from driftmap.engines.clustered.wire.lineage import CHAPTERS, MILESTONE, Chapter, Testimony, name_of
from driftmap.engines.clustered.wire.states import LIFE_SPAN, State, life_of
from driftmap.engines.clustered.wire.topics import LINEAGE_TOPIC, STATE_TOPIC
from driftmap.model.messages import Change, Letter

_NEAR_HOPS = 1  # So that what it keeps does not grow with the fleet.
_CHECK_BITS = 16


class Witness:
    def __init__(self) -> None:
        # By robot and life: each mark as one number, ascending.
        self._marks = defaultdict[tuple[int, int], "array[int]"](lambda: array("Q"))
        self._returns: list[tuple[int, Chapter]] = []
        self._confided: dict[tuple[int, int], Testimony] = {}

    def read(self, letter: Letter) -> None:
        said = Testimony.from_bytes(letter.body)
        self._confided[said[:2]] = max(said, self._confided.get(said[:2], said))

    def hear(self, change: Change, hops: Mapping[int, int]) -> None:
        """A change in other robots' records."""
        for record in change.added:
            if record.topic == LINEAGE_TOPIC and record.first % CHAPTERS <= 1:
                self._returns.append((record.owner, Chapter.from_bytes(record.body)))
        for record in (*change.removed, *change.added):
            is_near = hops.get(record.owner, _NEAR_HOPS + 1) <= _NEAR_HOPS
            if is_near and record.topic == STATE_TOPIC and record.first != LIFE_SPAN:
                known = self._marks[record.owner, life_of(record.first)]
                marks = (seq << _CHECK_BITS | x for seq, x in State.from_bytes(record.body).marks.items())
                known.extend([mark for mark in marks if not known or mark > known[-1]])

    def take_testimonies(self) -> Iterator[tuple[int, bytes]]:
        """Spans and bodies: for each life that has inherited part of its parent's log, the next old mark."""
        returns, self._returns = self._returns, []
        for robot, first in returns:
            if first.parent is not None and first.inherited is not None:
                known = self._marks.get((robot, first.parent), ())
                at = bisect_right(known, first.inherited, key=lambda mark: mark >> _CHECK_BITS)
                later = [divmod(mark, 2**_CHECK_BITS) for mark in known[at:]]
                common = [mark for mark in later if not mark[0] % MILESTONE]
                for seq, checksum in sorted({*later[:1], *common[:1]}):
                    span = ~name_of(robot, first.parent + seq)
                    yield span, Testimony(robot, first.parent, (seq, checksum)).to_bytes()
                said = self._confided.get((robot, first.parent))
                if said and said.mark and said.mark[0] > first.inherited and at == len(known):
                    yield ~name_of(robot, first.parent + said.mark[0]), said.to_bytes()
