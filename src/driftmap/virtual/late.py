"""Robots whose sightings are posted long after the poses that they were made from."""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any

from msgspec.structs import replace

from driftmap.model.measurements import Measurement, Sighting
from driftmap.model.source import Source, Truth


class LateSightings:
    """A source. `late_s` has each robot's delay, in the order of their ids."""

    def __init__(self, source: Source, late_s: Sequence[float]) -> None:
        self._source, self._late_s = source, late_s
        self._posted, self._log = cache(self._in_order_of_posting), cache(self._renumbered)
        self.duration_s = source.duration_s + max(late_s)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._source, name)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return iter(self._log(robot)[first_seq:])

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        if (truth := self._source.truth(robots)) is None:
            return None
        old = set(truth.false)
        false = [
            (robot, seq)
            for robot in sorted({robot for robot, _ in old})
            for seq, m in enumerate(self._posted(robot))
            if (robot, m.seq) in old
        ]
        return replace(truth, false=false)

    def _in_order_of_posting(self, robot: int) -> list[Measurement]:
        """With their old `seq`s."""
        late_s, log = self._late_s[robot], self._source.measurements(robot)
        delayed = [replace(m, t=m.t + late_s) if isinstance(m, Sighting) else m for m in log]
        return sorted(delayed, key=lambda m: m.t)

    def _renumbered(self, robot: int) -> list[Measurement]:
        return [replace(m, seq=seq) for seq, m in enumerate(self._posted(robot))]
