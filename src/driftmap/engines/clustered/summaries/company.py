"""Who has been in this robot's group all along, and who has just come back."""

from collections.abc import Set
from math import inf

_BLINK_S = 20.0  # A shorter absence leaves no one far behind.
_LONG_AGO_S = 300.0


class Company:
    def __init__(self, robot: int) -> None:
        self._robot = robot
        self._reachable: Set[int] = frozenset()
        self._published_bytes = 0
        self._start: tuple[float, int] | None = None
        self._left: dict[int, tuple[float, int]] = {}  # When, and how much this robot had published by then.
        self._returned_s: dict[int, float] = {}
        # A robot that is back but not yet heard is guessed to have published as much as this one.
        self.owed_bytes: dict[int, int] = {}

    def note(self, now_s: float, reachable: Set[int], published_bytes: int) -> None:
        self._published_bytes += published_bytes
        self._start = self._start or (now_s, self._published_bytes)
        if reachable is not self._reachable:
            self._left.update(dict.fromkeys(self._reachable - reachable, (now_s, self._published_bytes)))
            for robot in reachable - self._reachable:
                left_s, by_then = self._left.pop(robot, self._start)
                if now_s - left_s > _BLINK_S:
                    self._returned_s[robot], self.owed_bytes[robot] = now_s, self._published_bytes - by_then
            self._reachable = reachable
        for robot in [r for r in self.owed_bytes if now_s > self._returned_s[r] + _BLINK_S]:
            del self.owed_bytes[robot]

    def just_back(self, now_s: float) -> set[int]:
        return {robot for robot, back_s in self._returned_s.items() if now_s < back_s + 2 * _BLINK_S}

    def merger(self, now_s: float, nearby: Set[int]) -> int:
        """The first companion nearby in an order that all robots share, so that neighbours pick the same.

        Companions lack the same records, and are lacked by the same robots.
        """
        companions = {r for r in nearby if now_s - self._returned_s.get(r, -inf) > _LONG_AGO_S}
        return min(companions | {self._robot}, key=lambda robot: (robot + 1) * 2654435761 % 2**32)
