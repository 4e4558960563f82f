"""Raw is a waiting room: a promoted closure is offered to the sums again, and withdrawn once a term has it.

Most closures are promoted because their ground is new, or because their path is raw or ends there. All of
that passes. So the owner asks its peer again, and the rule that promoted the closure decides afresh. A
belief takes terms first and skips the record, so nothing counts twice in between.

Only path makes ground firm, so the clock is the pieces that the robot has summed. None of this happens at
rest, when the whole fleet would wait for it. Nothing is noted: the robot's live records say what waits.
"""

from collections.abc import Callable, Container, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.closures.ends import PAGE_POSES
from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.evidence.raw import RawRecords, named_by
from driftmap.engines.clustered.path.issued import overlap
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.model.measurements import Closure, Measurement
from driftmap.model.ranges import merged, within

_FIRST_WAIT = 2  # Pieces, in which the closures beside it come. Later waits are half of its age.
_PAGES_A_PIECE = 3  # Each costs a window of the path, so the work is bounded however many wait.


class _Waiting(NamedTuple):
    seq: int
    pose: int
    peer: int
    peer_pose: int


class _Turn(NamedTuple):
    """Of a page of poses, by the clock."""

    due: int
    since: int


class Retiring:
    def __init__(
        self,
        robot: int,
        holdings: Holdings,
        raw: RawRecords,
        read_log: Callable[[int, int], Sequence[Measurement]],
    ) -> None:
        self._robot, self._holdings, self._raw, self._read_log = robot, holdings, raw, read_log
        self._pieces, self._reviewed = 0, (-1, -1)
        self._turns: dict[int, _Turn] = {}

    def due(self, pieces: int, path: Path, reach: Container[int]) -> list[Closure]:
        """Those to ask about again, now that so many more pieces have been summed."""
        if not pieces:
            return []
        now = self._pieces = self._pieces + pieces
        pages: dict[int, list[_Waiting]] = {}
        for each in self._waiting():
            pages.setdefault(path.number_of(each.pose) // PAGE_POSES, []).append(each)
        turns = self._turns = {page: self._turns.get(page, _Turn(now + 1, now - 1)) for page in pages}
        found, room = list[Measurement](), _PAGES_A_PIECE * pieces
        for page in sorted((page for page in pages if turns[page].due <= now), key=turns.__getitem__):
            if not (near := [x for x in pages[page] if x.peer in reach and x.seq <= path.last_seq]):
                continue
            turns[page] = turns[page]._replace(due=now + max((now - turns[page].since) // 2, _FIRST_WAIT))
            ready = sorted(x.seq for x in near if path.is_summed(x.pose) and not self._has_copy(x))
            found += [m for seq in ready for m in self._read_log(seq, seq)]
            if not (room := room - bool(ready)):
                break
        return [m for m in found if isinstance(m, Closure)]

    def withdrawn(self) -> list[Draft]:
        """The records of those that a sum or a flooded term has. Others keep them until they hold that."""
        held = self._holdings.version, self._raw.version
        if held == self._reviewed:
            return []
        self._reviewed = held
        terms = (item.account.ranges[:, 1:] for item in self._raw.terms.get(self._robot, ()))
        summed = merged(np.vstack([self._holdings.ranges(self._robot), *terms]))
        if not overlap(self._raw.ranges(self._robot), summed).any():
            return []
        seqs = np.array(sorted(each.seq for each in self._waiting()), dtype=np.int64)
        return [Draft(Subject.SINGLE, seq, seq, b"") for seq in seqs[within(summed, seqs)].tolist()]

    def _waiting(self) -> Iterator[_Waiting]:
        for record, items in self._raw.by_owner[self._robot].items():
            if record.first == record.last and subject_of(record.topic) is Subject.SINGLE:
                poses = dict(named_by(items))
                if len(poses) == 2:
                    yield _Waiting(record.first, poses.pop(self._robot), *poses.popitem())

    def _has_copy(self, closure: _Waiting) -> bool:
        """Whether the peer may have flooded the same closure. Only while both are raw can a belief tell."""
        ends = {(self._robot, closure.pose), (closure.peer, closure.peer_pose)}
        if any(self._raw.pins[robot][pose] < 2 for robot, pose in ends):
            return False
        return any(named_by(items) == ends for items in self._raw.by_owner[closure.peer].values())
