"""How far back along the path readings reach, if they are posted after later steps.

A robot on an old disk gives no pose that what it has lost would move. Its own log can't say which poses those
readings were of, so each life says in its state how late they have been.
"""

from collections.abc import Sequence

from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.wire.states import Late
from driftmap.model.measurements import Measurement, Odometry, Sighting, Tilt


class Lateness:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._newest = store.blocks[-1].last if store.blocks else -1  # A pose id.
        self.own: tuple[Late, ...] = ()  # Of this life.
        self.stated: Sequence[Late] = ()  # By any life of the robot's.

    def note(self, batch: Sequence[Measurement]) -> None:
        """Once the store has them."""
        for m in batch:
            if isinstance(m, Odometry):
                self._newest = max(self._newest, m.to)
            elif isinstance(m, Sighting | Tilt) and m.pose < self._newest:
                poses = self._store.number_from(self._newest) - self._store.number_from(m.pose)
                self._add(m.seq, poses)

    def _add(self, seq: int, poses: int) -> None:
        """Those up to the same power of two share one entry, so that there are few."""
        later = [late for late in self.own if late.poses.bit_length() > poses.bit_length()]
        alike = [late.poses for late in self.own[len(later) :]]
        self.own = *later, Late(seq, max([poses, *alike]))

    def after(self, seq: int) -> int:
        """By at most how many poses any reading after that one was late."""
        return max((late.poses for late in self.stated if late.last_seq > seq), default=0)
