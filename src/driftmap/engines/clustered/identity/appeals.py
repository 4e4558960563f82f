"""Closures that one drive has rejected, and that may mean another which has had the same id.

A rejection is in a sum for good. So the owner floods such a closure as measured too, and a belief uses it in
spite of the rejection if it fits just one of the drives: see `identity/attribution.py`.
"""

import numpy as np

from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.engines.clustered.path.issued import NO_RANGES, joined
from driftmap.engines.clustered.path.store import ReadLog, read_ranges
from driftmap.engines.clustered.wire.drives import Drives
from driftmap.model.measurements import Closure
from driftmap.model.ranges import without


class Appeals:
    def __init__(self, robot: int, read_log: ReadLog, shared: Shared) -> None:
        self._robot, self._read_log, self._shared = robot, read_log, shared
        self._drives, self._examined = Drives(), NO_RANGES

    def take_due(self, drives: Drives, last_seq: int) -> list[Closure]:
        """From a log that ends at that seq."""
        if not drives.moves:
            return []
        if drives.moves != self._drives.moves:
            self._drives, self._examined = drives, NO_RANGES
        rejected = without(self._shared.rejected(self._robot), np.array([[last_seq + 1, 2**62]]))
        new, self._examined = without(rejected, self._examined), joined(self._examined, rejected)
        closures = (m for m in read_ranges(self._read_log, new) if isinstance(m, Closure))
        contested = (m for m in closures if len(drives.ids_for(m.peer, m.peer_pose)) > 1)
        return [m for m in contested if not self._shared.has_raw(self._robot, np.array([m.seq]))[0]]
