"""The closures that their owner reads with a drive's new id, though its log has the old one.

Those are the few whose terms have followed that drive (see `wire/drives.py`), since their forces are to be
agreed with it. Release 0.5.0 chose others. The owner floods their seqs, as it may issue them again that way.
For all other closures, see `identity/attribution.py`.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.path.store import ReadLog
from driftmap.engines.clustered.wire.lineage import REDIRECT_SPANS, Redirect
from driftmap.engines.clustered.wire.topics import ATTESTATION_TOPIC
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
            if record.topic == ATTESTATION_TOPIC and record.first >= REDIRECT_SPANS:
                peer, seqs = Redirect.from_bytes(record.body)
                self._peers[record.owner] |= dict.fromkeys(seqs, peer)
                self._unheeded.update(seqs if record.owner == self._robot else ())

    def translated(self, batch: Sequence[Measurement]) -> Sequence[Measurement]:
        if not (peers := self._peers[self._robot]):
            return batch
        return [replace(m, peer=peers.get(m.seq, m.peer)) if isinstance(m, ToPeer) else m for m in batch]

    def read_log(self, first: int, last: int) -> Sequence[Measurement]:
        return self.translated(self._read_log(first, last))

    def unsaid(self, moved: Ints) -> Iterator[tuple[int, bytes]]:
        """Spans and bodies, for its own among those rows of robot, seq and new peer."""
        for robot, seq, peer in moved.tolist():
            if robot == self._robot and self._peers[robot].get(seq) != peer:
                yield REDIRECT_SPANS + seq, Redirect(peer, [seq]).to_bytes()

    def take_unheeded(self, logged: int) -> list[ToPeer]:
        """Its own that the engine may have begun on under the old id."""
        seqs, self._unheeded = sorted(seq for seq in self._unheeded if seq <= logged), set()
        return [m for seq in seqs for m in self.read_log(seq, seq) if isinstance(m, ToPeer)]

    def joined(self, others: Ints) -> Ints:
        """With those, as in `Evidence`."""
        peers = {(robot, seq): peer for robot, some in self._peers.items() for seq, peer in some.items()}
        peers |= {(robot, seq): peer for robot, seq, peer in others.tolist()}
        return np.array([(*key, peers[key]) for key in sorted(peers)], dtype=np.int64).reshape(-1, 3)
