"""Tells which of a robot's measurements an earlier life may have shared, unknown to this one.

Only those that were made before this life began can have been, and their times show which: the newest was
made no later than now, and so were its peers' newest, which matters if a client posts the log again at its
old pace. A client may also give them new times. So a robot that knows that it has forgotten a life doubts
them all, until it has caught up with every robot that may hold what that life shared, or until its log is
longer than that life's can have been. So does one that starts on an empty disk among parked robots, until one
of them measures again and shows how old the shift is.
Their terms are sealed: see `sums/delivery.py`.

A life that doubted its disk only for want of company ceases to, once most of the fleet has vouched for it.
"""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from math import inf

import msgspec

from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.schedule import FIRST_GAP_S
from driftmap.model.measurements import Measurement

NOTE, FORGOTTEN_NOTE, UNVOUCHED_NOTE = b"backlog", b"forgotten", b"unvouched"
_ANY_TIMES, _OLD_TIMES = b"1", b"2"  # With which a forgotten life's measurements are known to come back.
_EVERY = 8  # Measurements whose times stand for their neighbours'.


class _Unvouched(msgspec.Struct):
    """The doubt that would end if the fleet vouched for the disk."""

    after: int  # The last seq that stays in doubt in any case.
    starts: list[tuple[int, int]]  # Each life since, with the last seq of any term that it recalled at first.

    def recalls(self, addressed: Mapping[int, int]) -> bool:
        """Whether each of those lives knew at its start how far the lives before it had got."""
        limits = {life: seq for (life, _), (_, seq) in pairwise(self.starts)}
        return all(seq <= limits.get(life, self.starts[0][1]) for life, seq in addressed.items())


class Backlog:
    def __init__(self, notes: Mapping[bytes, bytes], life: int, addressed: int) -> None:
        """The notes recall terms up to that seq."""
        self.last_seq = self._noted = int(notes.get(NOTE, b"-1"))  # Of those in doubt.
        self._noted_unvouched = note = notes.get(UNVOUCHED_NOTE)
        self._unvouched = (
            msgspec.json.decode(note, type=_Unvouched) if note else _Unvouched(self.last_seq, [])
        )
        self._unvouched.starts.append((life, addressed))
        self._is_belied, self._met = FORGOTTEN_NOTE in notes, set[int]()
        self.is_vouched = False  # Most robots have been met, and none knows more of it than its disk did.
        self._before_life = -1  # The last seq that is known to be older than this life.
        self._began_t = -inf  # This life began no earlier in the shift, by what robots in reach have said.
        self._times: list[tuple[float, int]] = []  # With seqs, since the last step.
        self._is_in_doubt: bool | None = None
        self._forgotten = self._noted_forgotten = notes.get(FORGOTTEN_NOTE)
        self._reminded = inf  # The last seq that a forgotten life is known to have shared.
        self._first_heard_t = -inf  # The first age of the shift that peers gave this life.
        self._last_measured = -1
        self._stopped_t: float | None = None  # What its peers' newest time was when it joined them.

    @property
    def has_forgotten(self) -> bool:
        """Its notes are known to lack something of an earlier life."""
        return self._is_belied

    def measured(self, batch: Sequence[Measurement]) -> None:
        self._times += [(m.t, m.seq) for m in batch[::-_EVERY]]
        self._last_measured = batch[-1].seq if batch else self._last_measured

    def seal(self, last_seq: int) -> None:
        """Records of another kind have the measurements up to that seq."""
        self.last_seq = self._unvouched.after = max(self.last_seq, last_seq)

    def doubt(self, addressed: int) -> None:
        """The notes don't know that earlier lives have shared measurements up to that seq."""
        self._is_in_doubt = self._is_belied = True
        self._forgotten, self._reminded = _ANY_TIMES, addressed
        self._stopped_t = None

    def step(self, age_s: float, inherited: int, membership: Membership, shift_s: float = -inf) -> None:
        """`inherited` is the last seq that was on the disk at the start. The shift is at least `shift_s` old.

        An old disk looks like any other. So a life trusts one only if it has caught up with most of the
        robots that it knows of, and none of them knows better. Strangers alone would not.
        """
        if self._is_in_doubt is None:
            peers = (membership.lives.keys() | membership.hops.keys()) - {membership.own[0]}
            near, self._is_belied = peers & membership.hops.keys(), self._is_belied or inherited < 0
            self._is_in_doubt = (
                inherited < 0 or len(near) <= len(peers) / 2 or near.isdisjoint(membership.known)
            )
            self._stopped_t = shift_s if inherited < 0 and membership.is_late and shift_s > age_s else None
        if self._stopped_t is not None and shift_s > self._stopped_t:
            self._stopped_t = None
        times, self._times = self._times, []
        # Nothing is shared until it is at least a pause old.
        self._began_t = max(self._began_t, shift_s - age_s)
        began_t = max(max(times, default=(0.0,))[0] - age_s, self._began_t) - FIRST_GAP_S
        self._before_life = max(self._before_life, inherited, *(seq for t, seq in times if t < began_t))
        if self._is_in_doubt:
            self.last_seq = max(self.last_seq, self._before_life)
        self._first_heard_t = shift_s if self._first_heard_t == -inf else self._first_heard_t
        if self._forgotten and self._before_life >= self._reminded:
            self._forgotten = _OLD_TIMES
        if membership.has_met_all or (times and self._is_beyond_forgotten(min(times)[0], shift_s)):
            self._forgotten = None
        if self._forgotten or self._stopped_t is not None:
            self.last_seq = max(self.last_seq, self._last_measured)

    def _is_beyond_forgotten(self, t: float, shift_s: float) -> bool:
        """Whether no earlier life can have had a measurement of that time. The dead will never say so.

        Peers that are measuring show how old the shift was at this life's start. Given new times, the old
        log may take that long again.
        """
        return shift_s > self._first_heard_t and t > self._began_t * (
            1 if self._forgotten == _OLD_TIMES else 2
        )

    def meet(self, membership: Membership, addressed: Mapping[int, int]) -> None:
        """Once it has issued what is in doubt. Other lives are known to have addressed up to those seqs."""
        self._is_belied |= not self._unvouched.recalls(addressed)
        if self._is_belied:
            self.is_vouched, self._is_in_doubt = False, self._is_in_doubt or self.is_vouched
        elif membership.in_sync and not self.is_vouched:
            met = self._met = self._met | membership.hops.keys()
            if (
                2 * len(met) > len(met | membership.lives.keys())
                and (met - {membership.own[0]}) & membership.known
            ):
                self.is_vouched, self._is_in_doubt, self.last_seq = True, False, self._unvouched.after

    def notes(self, last_seq: int) -> dict[bytes, bytes | None]:
        """A piece that begins in doubt is in doubt to its end, which is now at that seq."""
        self.last_seq = max(self.last_seq, last_seq)
        is_new, self._noted = self.last_seq != self._noted, self.last_seq
        notes: dict[bytes, bytes | None] = {NOTE: b"%d" % self.last_seq} if is_new else {}
        if self._forgotten != self._noted_forgotten:
            notes[FORGOTTEN_NOTE] = self._noted_forgotten = self._forgotten
        may_end = not self._is_belied and self.last_seq > self._unvouched.after
        if (note := msgspec.json.encode(self._unvouched) if may_end else None) != self._noted_unvouched:
            notes[UNVOUCHED_NOTE] = self._noted_unvouched = note
        return notes
