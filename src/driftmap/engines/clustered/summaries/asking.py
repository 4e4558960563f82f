"""Tells the fleet when this robot is far behind, and of which owners."""

from collections.abc import Mapping
from math import inf

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.pacing import turn_of
from driftmap.engines.clustered.summaries.board import NEED_LASTS_S
from driftmap.engines.clustered.summaries.overlay import Overlay
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.engines.clustered.wire.summaries import POSE_GRAIN, Need, encode_need

LEAST_OWNER_LAG_BYTES = 600  # An owner's share of a summary takes over half of this.
_LEAST_LAG_BYTES = 6000
_SLOW_S = 15.0  # A backlog that will be here sooner beats summaries, which also load every other link.
_AGAIN_S = 2.0


def wanted_from(owner: int, needs: Mapping[int, Need]) -> int | None:
    """The last of the owner's poses that every robot in need holds. None if no summary of it is wanted."""
    return min((need[owner] for need in needs.values() if owner in need), default=None)


class Asker:
    def __init__(self, robot: int, own: OwnRecords, overlay: Overlay) -> None:
        self._robot, self._own, self._overlay = robot, own, overlay
        # Everyone at the edge of a group sees the same lag at once. The first to speak spares the rest.
        self._hesitation_s = 0.7 + 0.6 * turn_of(robot)
        self._ask_s, self._withdraw_s = inf, -inf
        self._timed_from = 0.0, 0  # A moment, and the bytes that had come by then.

    def step(self, now_s: float, lag: Mapping[int, int], needs: Mapping[int, Need]) -> float:
        """Returns when to look again."""
        if now_s >= self._withdraw_s:
            self._withdraw_s = inf
            if any(record.body for record in self._own.overlapping(Subject.NEED)):
                self._own.publish(Subject.NEED, 0, 0, b"")
        far = {o: size for o, size in lag.items() if size >= LEAST_OWNER_LAG_BYTES and o != self._robot}
        held = self._unasked(far, needs)
        if sum(far[owner] for owner in held) < _LEAST_LAG_BYTES:
            self._ask_s = inf
        elif self._ask_s == inf:
            self._time(now_s, _AGAIN_S if self._robot in needs else self._hesitation_s)
        elif now_s >= self._ask_s:
            if self._is_slow(now_s, sum(far.values())):
                self._own.publish(Subject.NEED, 0, 0, encode_need(held | needs.get(self._robot, {})))
                self._withdraw_s = now_s + NEED_LASTS_S
            self._time(now_s, _AGAIN_S)
        return min(self._ask_s, self._withdraw_s)

    def _time(self, now_s: float, wait_s: float) -> None:
        self._ask_s, self._timed_from = now_s + wait_s, (now_s, self._overlay.bytes_heard)

    def _is_slow(self, now_s: float, lag_bytes: float) -> bool:
        since_s, heard = self._timed_from
        return lag_bytes > _SLOW_S * (self._overlay.bytes_heard - heard) / (now_s - since_s)

    def _unasked(self, far: Mapping[int, int], needs: Mapping[int, Need]) -> Need:
        owners = [owner for owner in far if owner not in self._overlay.postponed]
        held = {owner: self._overlay.last_pose(owner) // POSE_GRAIN * POSE_GRAIN for owner in owners}
        for need in needs.values():
            held = {owner: pose for owner, pose in held.items() if need.get(owner, inf) > pose}
        return held
