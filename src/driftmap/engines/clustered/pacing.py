"""When a robot publishes and when it thinks again. All times are the engine's `now_s`.

A review solves the whole graph, so the larger the fleet, the rarer they are: a core may serve a dozen robots.
"""

from math import inf

FRESH_S = 20.0  # While measurements flow, how long they may stay unpublished.
_SLOWEST_REVIEW_S = 90.0
_LONGEST_REVIEW_S = 3.0  # A longer gap was a stopped process.
_LONGEST_GAP_S = 1.0  # A client that posts more rarely has each of its batches published by itself.


def turn_of(robot: int) -> float:
    """From 0 to 1. The golden ratio spreads any run of ids evenly."""
    return robot * 0.618 % 1


class Pacing:
    def __init__(self, robot: int) -> None:
        self._measured_s = self._news_s = self._reviewed_s = -inf
        self._usual_gap_s, self._has_revised = 0.4, False
        self._review_took_s: float | None = 0.0
        self._stagger = 0.7 + 0.3 * turn_of(robot)  # So that a fleet doesn't review all at once.

    def measured(self, now_s: float, robots: int) -> None:
        # On an overloaded machine the feed stutters. Taking that for a pause would make a large fleet flush
        # and review, and so add to the load.
        longest_s = _LONGEST_GAP_S + robots / 50
        if (gap_s := now_s - self._measured_s) < longest_s + 4.0:
            self._usual_gap_s = max(min(gap_s, longest_s), 0.9 * self._usual_gap_s)
        self._measured_s = now_s

    def heard(self, now_s: float) -> None:
        self._news_s = now_s

    def reviewed(self, now_s: float, has_revised: bool) -> None:
        self._reviewed_s, self._review_took_s, self._has_revised = now_s, None, has_revised

    def stepped(self, now_s: float) -> None:
        """A review asks for another step at once, so the gap is how long it took on a busy machine."""
        if self._review_took_s is None:
            self._review_took_s = min(now_s - self._reviewed_s, _LONGEST_REVIEW_S)

    @property
    def pause_s(self) -> float:
        """When the measurements count as having stopped, unless another comes."""
        return self._measured_s + 1.25 * self._usual_gap_s + 0.2

    def review_s(self, now_s: float, robots: int, urgent: bool, catching_up: bool) -> float:
        """When a belief that has changed is next reviewed. `urgent`: evidence is waiting for the map."""
        usual_s = min(max(FRESH_S, robots / 4), _SLOWEST_REVIEW_S) * self._stagger
        if now_s < self.pause_s:
            # One that had to revise is in a loose part of the map. Whatever it has left unrevised when the
            # measurements stop costs the whole fleet a second wave of records and solves.
            usual_s = max(usual_s / 3, FRESH_S * self._stagger) if self._has_revised else usual_s
            return self._reviewed_s + usual_s / (1 + urgent)
        took_s = self._review_took_s or 0.0
        rest_s = max(0.2 + robots / 200, 1.5 * took_s)
        if urgent:
            return self._reviewed_s + rest_s * (1 + catching_up)
        # Wait for the wave of records to pass. A robot that stopped long ago, among others that haven't,
        # never sees that, and drifts back to the usual pace.
        # Summaries come with long gaps, while they are made and merged.
        calm_s = self._news_s + max(0.4 + robots / (50 if catching_up else 150), took_s / 2)
        least_s = 2.0 + robots / (15 if catching_up else 30)
        patience_s = min(max((now_s - self.pause_s) / 3, least_s, 5 * took_s), usual_s)
        return max(self._reviewed_s + rest_s, min(calm_s, max(self.pause_s, self._reviewed_s) + patience_s))
