"""The peers' closures that a robot has just been asked about, and whose terms are still to come.

Such a term puts a force on its pose, which changes the conditionals around that. If the robot had said that
it was done, its peers would solve without the new ones, and then all solve again.
"""

from collections.abc import Callable, Iterable
from math import inf

from driftmap.engines.clustered.contract import Believed
from driftmap.engines.clustered.wire.letters import Ask

PATIENCE_S = 8.0  # A term may never come, and two robots may each be waiting for the other's.


class Expected:
    def __init__(self) -> None:
        self._asked: dict[tuple[int, int], tuple[int, float]] = {}  # By owner and seq: the pose, and a time.

    def step(self, asks: Iterable[tuple[int, Ask]], now_s: float) -> None:
        self._asked = {name: x for name, x in self._asked.items() if now_s < x[1]}
        self._asked |= {(owner, ask.seq): (ask.pose, now_s + PATIENCE_S) for owner, ask in asks}

    def until_s(
        self, spans: Iterable[tuple[int, int]], believed: Believed, is_sending: Callable[[int], bool]
    ) -> float:
        """When it gives up on the first that is expected within those spans of poses. Infinite if none is."""
        asked = self._asked.items()
        near = (
            {(name, end_s) for a, b in spans for name, (pose, end_s) in asked if a <= pose <= b}
            if asked
            else ()
        )
        due = (end_s for (x, seq), end_s in near if is_sending(x) and not believed.covers(x, [seq])[0])
        return min(due, default=inf)
