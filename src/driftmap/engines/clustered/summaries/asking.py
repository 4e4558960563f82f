"""Tells the fleet when this robot is far behind, and of which owners."""

from collections.abc import Callable, Mapping
from math import inf

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.board import NEED_LASTS_S
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.engines.clustered.wire.summaries import Need

LEAST_OWNER_LAG_BYTES = 600  # An owner's share of a summary takes about half of this.
LEAST_NEED_BYTES = 12_000  # One fragment of many may know of only this much of what it lacks.
LEAST_FLEET_LAG_BYTES = 100_000  # Less crosses a link before summaries could be made and sent.
_AGAIN_S = 2.0


def wanted_from(owner: int, needs: Mapping[int, Need]) -> int | None:
    """The last of the owner's poses that every robot in need holds. None if no summary of it is wanted."""
    lags = {
        named: need.lag_bytes
        for need in sorted(needs.values(), key=lambda n: n.lag_bytes)
        for named in need.held
    }
    if owner not in lags or sum(lags.values()) < LEAST_FLEET_LAG_BYTES:
        return None
    return min(need.held[owner] for need in needs.values() if owner in need.held)


class Asker:
    def __init__(self, robot: int, own: OwnRecords, last_pose: Callable[[int], int]) -> None:
        self._robot, self._own, self._last_pose = robot, own, last_pose
        # Everyone at the edge of a group sees the same lag at once. The first to speak spares the rest.
        self._hesitation_s = 0.3 + 0.8 * (robot * 0.618 % 1)
        self._ask_s, self._withdraw_s = inf, -inf

    def step(self, now_s: float, lag: Mapping[int, int], needs: Mapping[int, Need]) -> float:
        """Returns when to look again."""
        if now_s >= self._withdraw_s:
            self._withdraw_s = inf
            if any(record.body for record in self._own.overlapping(Subject.NEED)):
                self._own.publish(Subject.NEED, 0, 0, b"")
        far = {
            owner: size
            for owner, size in lag.items()
            if size >= LEAST_OWNER_LAG_BYTES and owner != self._robot
        }
        held = self._unasked(far, needs) if sum(far.values()) >= LEAST_NEED_BYTES else {}
        if sum(far[owner] for owner in held) < LEAST_NEED_BYTES:
            self._ask_s = inf
        elif self._ask_s == inf:
            self._ask_s = now_s + (_AGAIN_S if self._robot in needs else self._hesitation_s)
        elif now_s >= self._ask_s:
            earlier = needs[self._robot].held if self._robot in needs else {}
            need = Need(sum(far.values()) // len(far), held | earlier)
            self._own.publish(Subject.NEED, 0, 0, need.to_bytes())
            self._ask_s, self._withdraw_s = inf, now_s + NEED_LASTS_S
        return min(self._ask_s, self._withdraw_s)

    def _unasked(self, far: Mapping[int, int], needs: Mapping[int, Need]) -> dict[int, int]:
        held = {owner: self._last_pose(owner) for owner in far}
        for need in needs.values():
            held = {owner: pose for owner, pose in held.items() if need.held.get(owner, inf) > pose}
        return held
