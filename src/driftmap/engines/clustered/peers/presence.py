"""When a parked robot must be heard of again.

An owner unseals a sum without waiting for robots that have been silent since before its path was driven:
see `recovery/unsealing.py`. So one that gets raw path from a courier gives that courier a word to take back.
It can't tell a courier from a relay, since an owner seems to be in reach for a while after it has gone.
"""

from math import inf

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.recovery.unsealing import ROUND_S
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change

_PIECE_TOPICS = {topic_of(Subject.PIECE, dim) for dim in GROUPS}


class Presence:
    def __init__(self) -> None:
        self.spoke_s = inf  # When this life last published its name or its state.
        self._has_new_path = False  # Since the last step.

    def hear(self, change: Change) -> None:
        self._has_new_path |= any(x.body and x.topic in _PIECE_TOPICS for x in change.added)

    def must_speak(self, now_s: float, usual_gap_s: float) -> bool:
        has_new_path, self._has_new_path = self._has_new_path, False
        return has_new_path and now_s >= self.spoke_s + max(ROUND_S, usual_gap_s)
