"""Closures to a new drive, and sightings of it, follow it to its new id.

They name the old id, and a log never changes. So `driftmap rename` leaves word of the move, and each robot
says which of its closures follow: those made since the drive began, to poses that it may have. The rest of
its engine then reads them with the new id, and every answer's evidence lists them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from struct import Struct

import numpy as np
from msgspec.structs import replace

from driftmap.engines.base import Move
from driftmap.engines.clustered.path.store import ReadLog
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Chapter, Redirect
from driftmap.engines.clustered.wire.topics import LINEAGE_TOPIC, TESTIMONY_TOPIC
from driftmap.model.arrays import Ints
from driftmap.model.measurements import Closure, Measurement, PeerSighting
from driftmap.model.messages import Change

ToPeer = Closure | PeerSighting
_REFUSED_NOTE, _REFUSED = b"refused drive", Struct("<qdd")


class Refused:
    """When a drive began of which the robot has acknowledged nothing, so that its log can't say."""

    def __init__(self, notes: Mapping[bytes, bytes]) -> None:
        self._first = self._noted = notes.get(_REFUSED_NOTE)

    def add(self, m: Measurement, wall_s: float) -> None:
        """It may be called from any thread."""
        if not self.times_of(m.seq):
            self._first = _REFUSED.pack(m.seq, m.t, wall_s)

    def times_of(self, seq: int) -> tuple[float, float] | None:
        """Its `t`, and when it was first posted."""
        first, t, wall_s = _REFUSED.unpack(self._first) if self._first else (-1, 0.0, 0.0)
        return (t, wall_s) if first == seq else None

    def take_notes(self) -> dict[bytes, bytes | None]:
        before, self._noted = self._noted, self._first
        return {_REFUSED_NOTE: self._noted} if before != self._noted else {}


class Redirects:
    def __init__(self, robot: int, read_log: ReadLog) -> None:
        self._robot, self._read_log = robot, read_log
        self.moves: dict[int, list[Move]] = {}  # By old id.
        self._peers = defaultdict[int, dict[int, int]](dict)  # By robot and seq: the new id.
        self._examined, self._unheeded = set[int](), set[int]()  # Own seqs.

    def hear(self, change: Change) -> None:
        for record in change.added:
            if record.topic == LINEAGE_TOPIC and (move := Chapter.from_bytes(record.body).move):
                self.moves.setdefault(record.owner, []).append(move)
                self._examined.clear()
            elif record.topic == TESTIMONY_TOPIC and record.first >= REDIRECT_SPANS:
                peer, seqs = Redirect.from_bytes(record.body)
                self._peers[record.owner] |= dict.fromkeys(seqs, peer)
                self._unheeded.update(seqs if record.owner == self._robot else ())

    def translated(self, batch: Sequence[Measurement]) -> Sequence[Measurement]:
        if not (peers := self._peers[self._robot]):
            return batch
        return [replace(m, peer=peers.get(m.seq, m.peer)) if isinstance(m, ToPeer) else m for m in batch]

    def read_log(self, first: int, last: int) -> Sequence[Measurement]:
        return self.translated(self._read_log(first, last))

    def decide(self, unsummed: Iterable[int], taken_s: Callable[[int], float]) -> Iterator[tuple[int, bytes]]:
        """Spans and bodies, for the closures among those seqs that follow a move."""
        following = defaultdict[int, list[int]](list)
        for seq in sorted({*unsummed} - self._examined - self._peers[self._robot].keys()):
            self._examined.add(seq)
            for m in (m for m in self._read_log(seq, seq) if isinstance(m, ToPeer)):
                begun = [x for x in self.moves.get(m.peer, ()) if x.stored_s <= taken_s(seq)]
                move = max(begun, key=lambda x: x.stored_s, default=None)
                if move and move.t <= m.t and move.first_pose <= m.peer_pose and m.peer != self._robot:
                    following[move.new_id].append(seq)
        return ((REDIRECT_SPANS + seqs[0], Redirect(x, seqs).to_bytes()) for x, seqs in following.items())

    def take_unheeded(self, logged: int) -> list[ToPeer]:
        """Its own that the engine may have begun on under the old id."""
        seqs, self._unheeded = sorted(seq for seq in self._unheeded if seq <= logged), set()
        return [m for seq in seqs for m in self.read_log(seq, seq) if isinstance(m, ToPeer)]

    def rows(self) -> Ints:
        """As in `Evidence`."""
        rows = sorted((robot, *pair) for robot, peers in self._peers.items() for pair in peers.items())
        return np.array(rows, dtype=np.int64).reshape(-1, 3)
