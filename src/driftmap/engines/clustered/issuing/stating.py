"""When a robot floods its `State`, and what it gives to its neighbours alone.

Every robot must hear each state, so a stop costs one: a robot that has paused floods its newest mark only
once it is done. Until then that mark goes to two witnesses, in the letter that has its trail.
"""

from collections.abc import Callable, Mapping
from heapq import nsmallest
from typing import Protocol

from driftmap.engines.clustered.issuing.marks import Marks
from driftmap.engines.clustered.issuing.own_records import OwnRecords
from driftmap.engines.clustered.issuing.reporting import Reporting
from driftmap.engines.clustered.path.lateness import Lateness
from driftmap.engines.clustered.path.times import Times
from driftmap.engines.clustered.wire import lineage
from driftmap.engines.clustered.wire.states import Done, State, span_of
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.model.messages import MAX_LETTER_BYTES, Change, Letter

_WITNESSES = 2
_LATEST_S = 2**62


class Sharer(Protocol):
    """What a state needs of the mapper."""

    is_paused: bool
    reporting: Reporting

    @property
    def addressed(self) -> tuple[int, int] | None: ...

    @property
    def times(self) -> Times: ...

    @property
    def lateness(self) -> Lateness: ...


class Stating:
    def __init__(
        self, robot: int, life: int, own: OwnRecords, marks: Marks, newest_pose: Callable[[int], int]
    ) -> None:
        """`newest_pose`: in any word of a robot's that is held."""
        self._robot, self._life, self._own, self._marks = robot, life, own, marks
        self._newest_pose = newest_pose
        self._state: State | None = None  # As last published.
        self._shift_s: int | None = None

    @property
    def done(self) -> Done | None:
        """As last published."""
        return self._state.done if self._state else None

    @property
    def is_silent(self) -> bool:
        """Whether this life has neither spoken nor measured."""
        return self._state is None and self._shift_s is None

    def measured(self, t: float) -> None:
        self._shift_s = int(min(max(t, 0), _LATEST_S))

    def step(
        self, mapper: Sharer | None, done: Done | None, logged: int, hops: Mapping[int, int]
    ) -> tuple[Change, list[Letter]]:
        is_renewed = bool(mapper and mapper.addressed and self._marks.renew(mapper.addressed[1]))
        waits = bool(mapper and mapper.is_paused and not done and self._state and self._state.marks)
        marked = self._state if self._state and waits else self._marks.newest
        letters = self._confided(hops, waits) if is_renewed else []
        return self._publish(mapper, marked, done, logged, len(hops)), letters

    def _confided(self, hops: Mapping[int, int], with_mark: bool) -> list[Letter]:
        trail, newest = self._marks.take_trail(), self._marks.newest
        words = [lineage.Testimony(self._robot, self._life, None, trail=trail)] if trail.size else []
        if with_mark:
            mark = lineage.Testimony(self._robot, self._life, max(newest.marks.items()), newest.to_bytes())
            both = mark._replace(trail=trail if trail.size else None)
            words = [both] if len(both.to_bytes()) <= MAX_LETTER_BYTES else [mark, *words]
        # Each robot prefers the next ids, as for its terms' keepers, so that both letters share a datagram.
        near = (robot for robot, count in hops.items() if count == 1)
        witnesses = nsmallest(_WITNESSES, near, key=lambda robot: (robot < self._robot, robot))
        return [Letter(self._robot, x, word.to_bytes(), lineage.CHANNEL) for x in witnesses for word in words]

    def _publish(
        self, mapper: Sharer | None, marked: State, done: Done | None, logged: int, in_reach: int
    ) -> Change:
        span, nothing = span_of(self._life), Change([], [])
        stored = _stored(mapper.times, logged if done else max(marked.marks, default=-1)) if mapper else None
        state = State(marked.marks, done, shift_s=self._shift_s, stored=stored, breaks=marked.breaks)
        before = self._state and self._state._replace(shift_s=self._shift_s)
        state = state._replace(where=before.where, late=before.late) if before else state
        if mapper and (done or state != before):
            where = mapper.reporting.whereabouts(bool(done), in_reach)
            state = state._replace(where=where or state.where, late=mapper.lateness.own)
        if state == before:
            return nothing
        self._state = state
        is_due = state.marks or state.done or self._own.overlapping(STATE_TOPIC, span, span)
        # A power loss can take an earlier life's last word, and leave its path.
        if is_due or (state.where and state.where.pose > self._newest_pose(self._robot)):
            return self._own.publish(STATE_TOPIC, span, span, state.to_bytes())
        return nothing


def _stored(times: Times, seq: int) -> tuple[int, float] | None:
    """See `State`."""
    if not 0 <= seq <= times.last_seq:
        return None
    taken_s, newest_s = (times.taken_s(x) + times.stepped_s(x, _LATEST_S) for x in (seq, times.last_seq))
    return (seq, taken_s) if times.latest_s > newest_s + 1 or times.is_set_since(seq) else None
