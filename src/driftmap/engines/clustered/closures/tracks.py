"""Roughly where each robot has been, by its reports, so that a false closure need not cross the mine.

A false closure may name any robot. Its ask and the answer take seconds, and after a stop the whole fleet
waits for them. But a report names tags near one pose, and a vehicle gets only so far from there by another.
Pose ids are turned into time by the slowest rate in that robot's own reports, so no two clocks are compared.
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

    def around(self, robot: int, life: int | None, pose: int, may_be_later: bool) -> list[Vicinity]:
        """One for each report. `may_be_later`: whether that pose may lie beyond the newest."""
        if life is None or not (track := self._of.get(robot)) or track.span != span_of(life):
            return []
        states = (State.from_bytes(body, with_where=True) for body in (*track.bodies, track.newest))
        words = sorted({x.where.pose: x.where for x in states if x.where}.values())
        paces_s = [(later.t - word.t) / (later.pose - word.pose) for word, later in pairwise(words)]
        if min(paces_s, default=0) <= 0 or (pose > words[-1].pose and not may_be_later):
            return []
        pace_m = TOP_SPEED_M_S * max(paces_s)
        return [
            Vicinity(
                np.array(word.tags[: len(word.seen)], np.int64), SIGHT_M + pace_m * abs(pose - word.pose)
            )
            for word in words
        ]
