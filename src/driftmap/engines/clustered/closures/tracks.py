"""Roughly where each robot has been, by its reports, so that a false closure need not cross the mine.

A false closure may name any robot. Its ask and the answer take seconds, and after a stop the whole fleet
waits for them. But a report names tags near one pose, and a vehicle gets only so far from there by another.
That pose may be at any time between the reports around it, since a vehicle may be carried with no poses.
"""

from collections import deque
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.states import State, span_of
from driftmap.model.arrays import Ints

TOP_SPEED_M_S, SIGHT_M = 20.0, 100.0  # Far beyond any vehicle's in a mine, and its camera's.
_GAP_S, _KEPT = 40, 24  # So a track goes back by at least a quarter of an hour.


class Vicinity(NamedTuple):
    """A pose is within that distance of each of those tags."""

    tags: Ints
    radius_m: float


class Moment(NamedTuple):
    """Of a closure: its own time, and when it was stored."""

    t: float
    taken_s: float


class _Track:
    __slots__ = "bodies", "kept_s", "newest", "span"

    def __init__(self, span: int) -> None:
        self.span, self.kept_s, self.newest = span, -_GAP_S, b""
        self.bodies: deque[bytes] = deque(maxlen=_KEPT)


class Tracks:
    """Some states of each robot's last life. They stay bytes until a closure is in doubt."""

    def __init__(self) -> None:
        self._of: dict[int, _Track] = {}

    def add(self, robot: int, span: int, shift_s: int, body: bytes) -> None:
        if not (track := self._of.get(robot)) or track.span != span:
            track = self._of[robot] = _Track(span)
        track.newest = body
        if shift_s >= track.kept_s + _GAP_S:
            track.kept_s = shift_s
            track.bodies.append(body)

    def around(self, robot: int, life: int | None, pose: int, by: Moment | None) -> list[Vicinity]:
        """One for each report. A pose beyond the newest gets none, unless it was made `by` some moment."""
        if life is None or not (track := self._of.get(robot)) or track.span != span_of(life):
            return []
        states = (State.from_bytes(body, with_where=True) for body in (*track.bodies, track.newest))
        words = sorted({x.where.pose: x.where for x in states if x.where}.values())
        paces_s = [(later.t - word.t) / (later.pose - word.pose) for word, later in pairwise(words)]
        if min(paces_s, default=0) <= 0 or (pose > words[-1].pose and not by):
            return []
        first, last = words[0], words[-1]
        from_s = max((x.t for x in words if x.pose <= pose), default=None)
        until_s = min((x.t for x in words if x.pose >= pose), default=None)
        if from_s is None:
            from_s = min(0.0, first.t - max(paces_s) * (first.pose - pose))
        if until_s is None:  # Whichever clock allows most, since the two robots' need not agree.
            assert by
            until_s = last.t + max(
                max(paces_s) * (pose - last.pose), by.t - last.t, by.taken_s - last.taken_s
            )
        spans_s = (max(until_s - word.t, word.t - from_s) for word in words)
        return [
            Vicinity(np.array(word.tags[: len(word.seen)], np.int64), SIGHT_M + TOP_SPEED_M_S * span_s)
            for word, span_s in zip(words, spans_s, strict=True)
        ]
