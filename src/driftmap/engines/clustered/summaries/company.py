"""Who has been in this robot's group all along. Their sum is of use to the same robots as its own digest."""

from collections.abc import Set

_BLINK_S = 20.0  # A shorter absence leaves no one far behind.
_LONG_AGO_S = 300.0


class Company:
    def __init__(self, robot: int) -> None:
        self._robot = robot
        self._reachable: Set[int] = frozenset()
        self._started_s: float | None = None
        self._left_s: dict[int, float] = {}
        self._returned_s: dict[int, float] = {}

    def note(self, now_s: float, reachable: Set[int]) -> None:
        self._started_s = now_s if self._started_s is None else self._started_s
        if reachable is not self._reachable:
            self._left_s.update(dict.fromkeys(self._reachable - reachable, now_s))
            for robot in reachable - self._reachable:
                if now_s - self._left_s.pop(robot, self._started_s) > _BLINK_S:
                    self._returned_s[robot] = now_s
            self._reachable = reachable

    def returned(self, now_s: float) -> int:
        """How many robots have only just come back."""
        return sum(now_s - returned_s < _BLINK_S for returned_s in self._returned_s.values())

    def merger(self, now_s: float, nearby: Set[int]) -> int:
        """The first companion nearby in an order that all robots share, so that neighbours pick the same."""
        companions = {r for r in nearby if now_s - self._returned_s.get(r, -float("inf")) > _LONG_AGO_S}
        return min(companions | {self._robot}, key=lambda robot: (robot + 1) * 2654435761 % 2**32)
