"""When a robot publishes and when it thinks again. All times are the engine's `now_s`."""

from math import inf

FRESH_S = 20.0  # While measurements flow, how long anything may stay unpublished or unreviewed.
_CALM_S = 0.4  # No news for this long, and the rest of a wave of records has probably arrived.
_RECORDS_PER_S = 12_000  # Reviews of a large graph are spaced out, since a core may serve a dozen robots.


class Pacing:
    def __init__(self) -> None:
        self._measured_s = self._news_s = self._reviewed_s = -inf
        self._usual_gap_s = 0.4

    def measured(self, now_s: float) -> None:
        if (gap_s := now_s - self._measured_s) < 5.0:
            self._usual_gap_s = max(gap_s, 0.9 * self._usual_gap_s)
        self._measured_s = now_s

    def heard(self, now_s: float) -> None:
        self._news_s = now_s

    def reviewed(self, now_s: float) -> None:
        self._reviewed_s = now_s

    @property
    def pause_s(self) -> float:
        """When the measurements count as having stopped, unless another comes."""
        return self._measured_s + 1.4 * self._usual_gap_s + 0.15

    def review_s(self, now_s: float, records: int, urgent: bool) -> float:
        """When a belief that has changed is next reviewed. `urgent`: evidence is waiting for the map."""
        rest_s = 0.2 + min(records / _RECORDS_PER_S, 3.0)
        if now_s < self.pause_s:
            return self._reviewed_s + (FRESH_S / 2 if urgent else FRESH_S)
        # A robot that stopped long ago, among others that haven't, drifts back to the usual pace.
        latest_s = max(self.pause_s, self._reviewed_s) + min(
            max((now_s - self.pause_s) / 3, 2 * rest_s, 2.0), FRESH_S
        )
        return max(self._reviewed_s + rest_s, -inf if urgent else min(self._news_s + _CALM_S, latest_s))
