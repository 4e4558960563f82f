"""When a robot floods its `State`, and what it gives to its neighbours alone.

Every robot must hear each state, so a stop costs one: a robot that has paused floods its newest mark only
once it is done. Until then that mark goes to two witnesses, in the letter that has its trail.

On the way, a robot in a large fleet floods only every second or third state. Its neighbours get the others,
and pass the last on if it is lost: see `relayed_poses`.
"""

from collections.abc import Callable, Mapping
from math import inf
from typing import Protocol

from driftmap.engines.clustered.identity.marks import Marks
from driftmap.engines.clustered.issuing.own_records import OwnRecords
from driftmap.engines.clustered.path.times import Times
from driftmap.engines.clustered.peers.reporting import Reporting
from driftmap.engines.clustered.sensors.lateness import Lateness
from driftmap.engines.clustered.wire import lineage
from driftmap.engines.clustered.wire.states import Done, State, span_of
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.model.messages import MAX_LETTER_BYTES, Change, Letter

FEW_ROBOTS = 100  # In reach. Up to so many flood a state with each piece. See journal/fewer-states.md.
_STATES_PER_S, _LONGEST_GAP_S = 5.0, 50.0  # For the whole fleet, unless news of a robot would be older.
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
        self._renewed_s = self._flooded_s = -inf  # When it last made a mark, and flooded one.
        self.gap_s = 0.0  # At most, between the states that it floods on the way.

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
        self, mapper: Sharer | None, done: Done | None, logged: int, hops: Mapping[int, int], now_s: float
    ) -> tuple[Change, list[Letter]]:
        before, is_large = self._state, len(hops) > FEW_ROBOTS
        if not done and self.done and mapper and mapper.is_paused and hops.keys() & self.done.awaited:
            return Change([], []), []  # Every holder can see that its word is out of date.
        self.gap_s = min(len(hops) / _STATES_PER_S, _LONGEST_GAP_S) if is_large else 0.0
        is_renewed = bool(mapper and mapper.addressed and self._marks.renew(mapper.addressed[1]))
        is_due = is_renewed and 2 * now_s - self._renewed_s > self._flooded_s + self.gap_s  # By the next.
        self._renewed_s = now_s if is_renewed else self._renewed_s
        if not (mapper and before and before.marks):
            marked, confided = self._marks.newest, None
        elif done:  # Its terms go by letter too, and may outrun the flood.
            marked = confided = self._marks.newest
        elif mapper.is_paused:
            marked, confided = before, self._marks.newest
        elif is_large and not (is_due or before.done or before.breaks != self._marks.newest.breaks):
            marked, confided = before, self._whole(mapper, self._marks.newest) if is_renewed else None
        else:
            marked, confided = self._marks.newest, None
        letters = self._letters(hops, confided) if is_renewed else []
        published = self._publish(mapper, marked, done, logged)
        if published.added and marked.marks:  # Robots that began together take turns from their first.
            turn = (self._robot * 0.618 % 1) * (self._flooded_s == -inf)
            self._flooded_s = now_s - turn * _LONGEST_GAP_S
        return published, letters

    def _whole(self, mapper: Sharer, marked: State) -> State:
        where = mapper.reporting.pose_report(is_done=False)
        return marked._replace(shift_s=self._shift_s, where=where, late=mapper.lateness.own)

    def _letters(self, hops: Mapping[int, int], confided: State | None) -> list[Letter]:
        """The trail and that state for its witnesses, and a report of where it is for all its neighbours."""
        # Each robot prefers the next ids, as for its terms' keepers, so that both letters share a datagram.
        near = sorted((x for x, count in hops.items() if count == 1), key=lambda x: (x < self._robot, x))
        trail, said = self._marks.take_trail(), lineage.Attestation(self._robot, self._life, None)
        for_witnesses, for_others = [said._replace(trail=trail).to_bytes()] if trail.size else [], []
        if confided:
            said = said._replace(mark=max(confided.marks.items()), state=confided.to_bytes())
            both = said._replace(trail=trail if trail.size else None).to_bytes()
            for_witnesses = [both] if len(both) <= MAX_LETTER_BYTES else [said.to_bytes(), *for_witnesses]
            for_others = [said.to_bytes()] if confided.where else []
        return [
            Letter(self._robot, robot, body, lineage.CHANNEL)
            for rank, robot in enumerate(near)
            for body in (for_witnesses if rank < _WITNESSES else for_others)
            if len(body) <= MAX_LETTER_BYTES
        ]

    def _publish(self, mapper: Sharer | None, marked: State, done: Done | None, logged: int) -> Change:
        span, nothing = span_of(self._life), Change([], [])
        stored = _stored(mapper.times, logged if done else max(marked.marks, default=-1)) if mapper else None
        state = State(marked.marks, done, shift_s=self._shift_s, stored=stored, breaks=marked.breaks)
        before = self._state and self._state._replace(shift_s=self._shift_s)
        state = state._replace(where=before.where, late=before.late) if before else state
        if mapper and (done or state != before):
            where = mapper.reporting.pose_report(bool(done))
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
