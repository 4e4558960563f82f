"""When a robot takes its measurements to have paused."""

from math import inf

FIRST_GAP_S, LONGEST_GAP_S = 1.0, 5.0  # Between a client's posts. A longer gap is a pause, not its habit.


class Schedule:
    def __init__(self) -> None:
        self._measured_s, self._usual_gap_s = -inf, FIRST_GAP_S
        self.delay_s = (
            0.0  # By which a shortage of cores may hold up a post; or -∞, once a pause is announced.
        )

    def measured(self, now_s: float) -> None:
        if (gap_s := now_s - self._measured_s) < LONGEST_GAP_S:
            self._usual_gap_s = max(gap_s, 0.9 * self._usual_gap_s)
        self._measured_s = now_s if self.delay_s > -inf else -inf

    @property
    def pause_s(self) -> float:
        """When everything is to be issued, unless another measurement comes first."""
        return self._measured_s + 1.25 * self._usual_gap_s + 0.2 + self.delay_s
