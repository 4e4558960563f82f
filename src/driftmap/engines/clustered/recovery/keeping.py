"""Copies of terms, by which a term can be taken out of its sum again: see `receipts`.

A term is kept by its owner, by the custodian that adds it, and by two of the owner's nearest neighbours, to
whom the owner repeats it until they acknowledge it. So the fault that makes two sums overlap, which is the
loss of the owner's disk, leaves at least one copy even if another robot dies too. An owner that goes out of
reach may not have got so far with its newest, so whoever has those hands them on in its place.

Catching up must not cost the time away. So a robot that has been alone hands out only its newest few at once,
and one more with each term that it makes in company. Meanwhile those terms are in sums of its own, which a
belief can do without as a whole.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, MutableMapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from math import inf
from typing import NamedTuple

from driftmap.engines.clustered.sums.membership import Membership, nearest_first
from driftmap.engines.clustered.wire.kept import CHANNEL, Acknowledgement, Copy, decode, encode
from driftmap.engines.clustered.wire.terms import Reassembly, letters_of
from driftmap.model.messages import Letter
from driftmap.system.history import HISTORY, Appender, History

NOTE, OWED_NOTE = HISTORY + b"term/", b"owed copy"  # The latter is followed by the key of the former.
KEEPERS = 2
OWNERS_TURN, CUSTODIANS_TURN = 0, KEEPERS + 1  # A custodian has only whole terms, which serve less well.
_BYTES_PER_S, _BURST_S = 2000, 1.0  # A sixth of a link. Nothing waits for copies.
_MOST_UNDER_WAY, _MOST_ON_RETURN = 8, 2
_FIRST_WAIT_S, _LONGEST_WAIT_S = 3.0, 30.0
_CATCH_UP_S = 5.0  # A new link is left to that.


@dataclass(slots=True)
class _Owed:
    """One of the robot's own copies, or an absent owner's, which too few neighbours have acknowledged."""

    membership: Set[int] = (
        frozenset()
    )  # Of the latter when it came. Without them, it is this robot that left.
    keepers: tuple[int, ...] = ()
    asked: tuple[int, ...] = ()
    due_s: float = -inf
    wait_s: float = _FIRST_WAIT_S


class _Recent(NamedTuple):
    """Another robot's copy, which its owner may still be repeating to a keeper."""

    key: bytes
    owner: int
    hops: Mapping[int, int]  # When it came.
    until_s: float


@dataclass(frozen=True)
class KeepingStep:
    letters: list[Letter] = field(default_factory=list)
    notes: dict[bytes, bytes | None] = field(default_factory=dict)


class KeptTerms:
    """They are in the history, whose keys are their only index."""

    def __init__(self, robot: int, notes: MutableMapping[bytes, bytes], history: History) -> None:
        """Takes its own out of the notes."""
        self._robot, self._copies, self._reassembly = robot, Appender(history), Reassembly()
        self._owed: dict[bytes, _Owed] = {}  # By key, oldest first.
        self._fresh: list[tuple[bytes, int]] = []  # The keys and owners of this step's copies.
        self._recent: list[_Recent] = []
        self._notes: dict[bytes, bytes | None] = {}
        self._free_s, self.wake_s = -inf, inf
        self._ready_s: dict[int, float] = {}  # By robot in reach: from when it is given copies.
        self._hops, self._ranked = dict[int, int](), list[int]()  # The second is made when it is needed.
        self._credit = _MOST_ON_RETURN  # How many more of those it may begin to hand out.
        self.version = 0  # Counts the copies.
        self._makers: set[tuple[int, int | None]] = set()  # The owners of those, and their lives if known.
        for key in sorted(key for key in notes if key.startswith(OWED_NOTE)):
            self._owed[key.removeprefix(OWED_NOTE)] = _Owed()
            del notes[key]

    def keep_own(self, bodies: Sequence[bytes]) -> None:
        """The parts of a term that is leaving for its sum."""
        if self._keep(copy := Copy.of(OWNERS_TURN, bodies)):
            self._owed[key_of(copy)], self._notes[OWED_NOTE + key_of(copy)] = _Owed(), b"1"
            self._credit += 2

    def keep_added(self, body: bytes) -> None:
        if (copy := Copy.of(CUSTODIANS_TURN, [body])).owner != self._robot:
            self._keep(copy)

    def between(self, owner: int, first: int, last: int) -> Iterator[Copy]:
        """Those that may have or need one of those seqs."""
        keys = self._copies.note_keys(prefix := NOTE + owner.to_bytes(8))
        least, beyond = int(max(first, 0)).to_bytes(8), prefix + (int(last) + 1).to_bytes(8)
        wanted = (key for key in keys if key < beyond and key[len(beyond) :] >= least)
        return map(_copy_in, filter(None, map(self._copies.note, wanted)))

    def may_have_last_copies(self, membership: Membership) -> bool:
        """Whether a neighbour gave it a term whose maker is out of reach, or may have lost its disk since."""
        are_here = (x in membership.hops and membership.lives.get(x, -1) == life for x, life in self._makers)
        return self._has_inherited or not all(are_here)

    @cached_property
    def _has_inherited(self) -> bool:
        return len(self._copies.note_keys(NOTE)) > self.version

    def step(self, letters: Sequence[Letter], membership: Membership, now_s: float) -> KeepingStep:
        heard = defaultdict[int, list[int]](list)
        for letter in (letter for letter in letters if letter.channel == CHANNEL):
            content = decode(body) if (body := self._reassembly.read(letter)) else None
            if isinstance(content, Copy):
                if self._keep(content):
                    life = membership.lives.get(letter.sender) if letter.sender == content.owner else None
                    self._makers.add((content.owner, life))
                heard[letter.sender].append(content.number)
            elif content:
                numbers = tuple(number.to_bytes(8) for number in content.numbers)
                for owed in (owed for key, owed in self._owed.items() if key.endswith(numbers)):
                    owed.keepers = (*{*owed.keepers, letter.sender},)
        out = [x for to, numbers in heard.items() for x in self._letters(to, Acknowledgement(numbers))]
        out += self._spread(membership, now_s)
        notes, self._notes = self._notes, {}
        return KeepingStep(out, self._copies.take_notes() | notes)

    def _spread(self, membership: Membership, now_s: float) -> Iterator[Letter]:
        """The newest go first, since another life is least likely to have shared the same."""
        self.wake_s, hops = inf, membership.hops
        if hops != self._hops:
            self._ready_s = {x: self._ready_s.get(x, now_s + _CATCH_UP_S) for x in hops}
            self._hops, self._ranked = dict(hops), []
        self._adopt_orphans(hops, now_s)
        self._credit = self._credit if len(hops) > 1 else min(self._credit, _MOST_ON_RETURN)
        if not self._owed:
            return
        self._ranked = self._ranked or nearest_first(self._robot, hops)

        def peers(by_s: float = now_s) -> Iterator[int]:
            return (x for x in self._ranked if x not in membership.stuck and by_s >= self._ready_s[x])

        if not (nearest := [*islice(peers(), KEEPERS)]):
            self.wake_s = min((self._ready_s[x] for x in peers(inf)), default=inf)
        for key, owed in list(islice(reversed(self._owed.items()), _MOST_UNDER_WAY)) if nearest else ():
            if len(owed.keepers) >= len(nearest) or (owed.membership and owed.membership.isdisjoint(peers())):
                del self._owed[key]
                self._notes[OWED_NOTE + key] = None
                self.wake_s = now_s if len(self._owed) >= _MOST_UNDER_WAY else self.wake_s
                continue
            if not (owed.asked or self._credit):
                continue
            asked = (*(x for x in nearest if x not in owed.keepers),)[: len(nearest) - len(owed.keepers)]
            if not membership.busy.isdisjoint(owed.asked):  # It has a letter, and has yet to get to it.
                owed.due_s = now_s + _LONGEST_WAIT_S
            if now_s >= max(owed.due_s, self._free_s - _BURST_S):
                if not (stored := self._copies.note(key)):  # The next life tries again.
                    del self._owed[key]
                    continue
                copy = _copy_in(stored)
                for turn, keeper in enumerate(asked, len(owed.keepers) + 1):
                    yield from self._letters(keeper, copy.in_turn(max(turn, copy.turn)))
                self._free_s = max(self._free_s, now_s) + len(stored) / _BYTES_PER_S
                owed.wait_s = min(2 * owed.wait_s, _LONGEST_WAIT_S) if asked == owed.asked else _FIRST_WAIT_S
                self._credit -= not owed.asked
                # Each hop repeats a letter itself, so the wait begins when an answer could be back.
                trip_s = membership.round_trip_s * max(hops[x] for x in asked)
                owed.asked, owed.due_s = asked, now_s + trip_s + owed.wait_s
            self.wake_s = min(self.wake_s, max(owed.due_s, self._free_s - _BURST_S))

    def _adopt_orphans(self, hops: Mapping[int, int], now_s: float) -> None:
        """The way to a robot that has gone grows for seconds before it is given up, so that is the sign."""
        fresh = ((x, owner) for x, owner in self._fresh if owner in hops and owner != self._robot)
        recent = [*self._recent, *(_Recent(x, owner, hops, now_s + _LONGEST_WAIT_S) for x, owner in fresh)]
        self._fresh, self._recent = [], []
        for copy in (copy for copy in recent if now_s < copy.until_s):
            if hops.get(copy.owner, inf) <= copy.hops[copy.owner] + 1:
                self._recent.append(copy)
            else:
                self._owed[copy.key], self._credit = _Owed(copy.hops.keys()), self._credit + 1

    def _letters(self, to: int, content: Copy | Acknowledgement) -> list[Letter]:
        return letters_of(self._robot, to, encode(content), CHANNEL)

    def _keep(self, copy: Copy) -> bool:
        """Returns whether it is new."""
        if is_new := not self._copies.note(key := key_of(copy)):
            self._copies.put(key, encode(copy))
            self._fresh.append((key, copy.owner))
            self.version += 1
        return is_new


def key_of(copy: Copy) -> bytes:
    return NOTE + b"".join(x.to_bytes(8) for x in (copy.owner, copy.first, copy.last, copy.number))


def _copy_in(stored: bytes) -> Copy:
    copy = decode(stored)
    assert isinstance(copy, Copy)
    return copy
