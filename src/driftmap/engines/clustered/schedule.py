"""When a robot takes its measurements to have paused, and when it looks at the whole map again."""

from math import inf

FIRST_GAP_S, LONGEST_GAP_S = 1.0, 5.0  # Between a client's posts. A longer gap is a pause, not its habit.
LONGEST_LOOK_S = 120.0  # Between solves that no query asks for. They only tell whether the map is floppy.
FIRST_PIECES_S = 20.0  # By then peers that started with this robot have shared some path.


class Schedule:
    def __init__(self, robot: int) -> None:
        self._measured_s, self._usual_gap_s = -inf, FIRST_GAP_S
        self._look_s, self._look_gap_s = -inf, 8.0 + 8.0 * (robot * 0.618 % 1)  # So that robots take turns.

    def measured(self, now_s: float) -> None:
        if (gap_s := now_s - self._measured_s) < LONGEST_GAP_S:
            self._usual_gap_s = max(gap_s, 0.9 * self._usual_gap_s)
        self._measured_s = now_s

    @property
    def pause_s(self) -> float:
        """When everything is to be issued, unless another measurement comes first. Robots are never told."""
        return self._measured_s + 1.25 * self._usual_gap_s + 0.2

    def takes_look(self, now_s: float) -> bool:
        """A young map changes quickly, so the gaps double."""
        if now_s < self._look_s:
            return False
        self._look_s = now_s + self._look_gap_s
        self._look_gap_s *= 2 if 2 * self._look_gap_s < LONGEST_LOOK_S else 1
        return True
