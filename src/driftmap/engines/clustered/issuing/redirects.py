"""The closures that release 0.5.0 sent after a renamed drive.

Each owner then flooded which of its closures follow, and issued them with the new id. Sums may have those, so
its engine goes on reading them that way. For all others, see `evidence/attribution.py`.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.path.store import ReadLog
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Redirect
from driftmap.engines.clustered.wire.topics import TESTIMONY_TOPIC
from driftmap.model.arrays import Ints
from driftmap.model.measurements import Closure, Measurement, PeerSighting
from driftmap.model.messages import Change

ToPeer = Closure | PeerSighting


class Redirects:
    def __init__(self, robot: int, read_log: ReadLog) -> None:
        self._robot, self._read_log = robot, read_log
        self._peers = defaultdict[int, dict[int, int]](dict)  # By robot and seq: the new id.
        self._unheeded = set[int]()  # Own seqs.

    def hear(self, change: Change) -> None:
        for record in change.added:
            if record.topic == TESTIMONY_TOPIC and record.first >= REDIRECT_SPANS:
                peer, seqs = Redirect.from_bytes(record.body)
                self._peers[record.owner] |= dict.fromkeys(seqs, peer)
                self._unheeded.update(seqs if record.owner == self._robot else ())

    def translated(self, batch: Sequence[Measurement]) -> Sequence[Measurement]:
        if not (peers := self._peers[self._robot]):
            return batch
        return [replace(m, peer=peers.get(m.seq, m.peer)) if isinstance(m, ToPeer) else m for m in batch]

    def read_log(self, first: int, last: int) -> Sequence[Measurement]:
        return self.translated(self._read_log(first, last))

    def take_unheeded(self, logged: int) -> list[ToPeer]:
        """Its own that the engine may have begun on under the old id."""
        seqs, self._unheeded = sorted(seq for seq in self._unheeded if seq <= logged), set()
        return [m for seq in seqs for m in self.read_log(seq, seq) if isinstance(m, ToPeer)]

    def joined(self, others: Ints) -> Ints:
        """With those, as in `Evidence`."""
        peers = {(robot, seq): peer for robot, some in self._peers.items() for seq, peer in some.items()}
        peers |= {(robot, seq): peer for robot, seq, peer in others.tolist()}
        return np.array([(*key, peers[key]) for key in sorted(peers)], dtype=np.int64).reshape(-1, 3)
