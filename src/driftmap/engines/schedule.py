"""When a robot takes its measurements to have paused."""

from math import inf

FIRST_GAP_S, LONGEST_GAP_S = 1.0, 5.0  # Between a client's posts. A longer gap is a pause, not its habit.
_STEADY_POSTS = 30  # In a row, before one can be late. A caller who waits for each answer has no such habit.
_MOST_GRACE_S, _GRACE_KEPT = 3.0, 0.9998  # Of it, at each post: half after an hour.


class Schedule:
    def __init__(self) -> None:
        self._measured_s, self._usual_gap_s = -inf, FIRST_GAP_S
        self.delay_s = (
            0.0  # By which a shortage of cores may hold up a post; or -∞, once a pause is announced.
        )
        # Twice the most by which a post has been late. A false pause leaves records for good: see
        # journal/false-pauses.md.
        self.grace_s, self._in_a_row = 0.0, 0

    def measured(self, now_s: float) -> None:
        gap_s = now_s - self._measured_s
        self._in_a_row = self._in_a_row + 1 if gap_s < LONGEST_GAP_S else 0
        if self._in_a_row > _STEADY_POSTS:
            needed_s = min(2 * (gap_s - self._usual_gap_s), _MOST_GRACE_S)
            self.grace_s = max(needed_s, _GRACE_KEPT * self.grace_s)
        if self._in_a_row:
            self._usual_gap_s = max(gap_s, 0.9 * self._usual_gap_s)
        self._measured_s = now_s if self.delay_s > -inf else -inf

    @property
    def pause_s(self) -> float:
        """When everything is to be issued, unless another measurement comes first."""
        return self._measured_s + 1.25 * self._usual_gap_s + 0.2 + self.delay_s
