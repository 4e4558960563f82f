"""The terms that an engine issues late, since it was short of time.

Their closures wait for them. Weighed against sums that lack so many passes, far more would be promoted, and
each of those costs every robot something in every later solve.
"""

from driftmap.engines.clustered.path.cuts import PIECE_S
from driftmap.engines.clustered.sums.delivery import Delivery


class Backpressure:
    def __init__(self, delivery: Delivery) -> None:
        self._delivery, self.is_behind = delivery, False
        self._numbers: set[int] = set()

    def note_time(self, took_s: float) -> None:
        """Of the last step."""
        self.is_behind = took_s > PIECE_S

    def step(self) -> bool:
        """Once the path is issued. Returns whether any is still on its way to a sum."""
        on_their_way = {number for number, term in self._delivery.pending.items() if not term.is_flooded}
        self._numbers = on_their_way if self.is_behind else self._numbers & on_their_way
        return bool(self._numbers)
