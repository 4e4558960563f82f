"""Whether a robot holds all that the robots in its reach have to give, by what each says it has shared."""

from collections.abc import Callable, Iterable, Set
from itertools import repeat
from math import inf

from driftmap.engines.clustered.closures.tracks import Tracks
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.wire.states import LIFE_SPAN, Done, Life, State, span_of
from driftmap.model.arrays import Ints
from driftmap.model.messages import Change, Reach
from driftmap.model.ranges import size_of, without

_SILENT = State({})


class States:
    """Every robot's newest word on how far it has got."""

    def __init__(self) -> None:
        self.lives: dict[int, int] = {}
        self.stuck: set[int] = set()  # The robots whose disks refuse what they add to sums.
        self.tracks = Tracks()
        self._speakers: set[int] = set()
        self._done: dict[int, Done] = {}  # In those lives.
        self._awaiting: set[int] = set()  # Those of them that name robots out of their reach.
        self._shift_s: dict[int, float] = {}  # The same, or -∞ if it has not said.
        self._said: dict[tuple[int, int], State] = {}  # By robot and span, since any may come first.
        self.stored: dict[tuple[int, int], tuple[int, float]] = {}  # The same, of those that have one.

    def apply(self, change: Change) -> None:
        for record in change.added:
            robot = record.owner
            self._speakers.add(robot)
            if record.first == LIFE_SPAN:
                self.lives[robot], is_stuck, *_ = Life.from_bytes(record.body)
                (self.stuck.add if is_stuck else self.stuck.discard)(robot)
            else:
                state = self._said[robot, record.first] = State.from_bytes(record.body)
                self.tracks.add(robot, record.first, state.shift_s or 0, record.body)
                self.stored.pop((robot, record.first), None)
                if state.stored:
                    self.stored[robot, record.first] = state.stored
            newest = self._newest(robot)
            self._shift_s[robot] = -inf if newest.shift_s is None else newest.shift_s
            if done := newest.done:
                self._done[robot] = done
            else:
                self._done.pop(robot, None)
            (self._awaiting.add if done and done.awaited else self._awaiting.discard)(robot)

    def words_on_times(self) -> list[tuple[int, tuple[int, float]]]:
        """Each after its robot. A robot's newest life speaks last, after the one with the least time."""
        newest = {(robot, span_of(life)) for robot, life in self.lives.items()}
        ordered = sorted(self.stored, key=lambda key: (key in newest, -self.stored[key][1]))
        return [(key[0], self.stored[key]) for key in ordered]

    def take_speakers(self) -> set[int]:
        """The robots from which a word has come since the last call."""
        speakers, self._speakers = self._speakers, set()
        return speakers

    def _newest(self, robot: int) -> State:
        span = span_of(self.lives[robot]) if robot in self.lives else LIFE_SPAN
        return self._said.get((robot, span), _SILENT)

    def shift_s(self, robots: Iterable[int]) -> float:
        """The shift is at least so old, by the times in those robots' measurements."""
        return max(map(self._shift_s.get, robots, repeat(-inf)), default=-inf)

    def said(self, robot: int) -> tuple[int, int] | None:
        """How many measurements it has shared, and the digest of its records, if it is done."""
        return self._done[robot][:2] if robot in self._done else None

    def lacks(self, robot: int, seq: int, acknowledged: int) -> bool:
        """Whether it is done with all that it has acknowledged, and its log ends before that seq."""
        return robot in self._done and acknowledged <= self._done[robot].next_seq <= seq

    def done_among(self, robots: Set[int]) -> dict[int, Done]:
        return {robot: self._done[robot] for robot in self._done.keys() & robots}

    def working(self, reach: Reach) -> set[int]:
        """Those that are not done: by their word, or since, by more measurements or an awaited robot."""
        done, said = self._done, reach.acknowledged.items()
        ahead = (x for x, count in said if x in done and done[x].measurements + done[x].unshared < count)
        waiting = (x for x in self._awaiting if not reach.isdisjoint(done[x].awaited))
        return {*reach.difference(done), *reach.intersection(ahead), *reach.intersection(waiting)}

    def lacking(self, peers: Set[int], held: Callable[[int], tuple[int, int]]) -> int:
        """Of peers that are done: how many have more measurements, or other records, than are `held`."""
        counts = ((self._done[peer], *held(peer)) for peer in peers)
        return sum(size < done.measurements or digest != done.digest for done, size, digest in counts)

    def are_covered(self, peers: Set[int], coverage: Coverage, shared: Callable[[int], Ints]) -> bool:
        """`shared` gives the ranges that are held of a robot's, whether or not a belief can use them."""
        return all(self._is_covered(peer, coverage, shared) for peer in peers)

    def _is_covered(self, peer: int, coverage: Coverage, shared: Callable[[int], Ints]) -> bool:
        done, size = self._done[peer], coverage.sizes.get(peer, 0)
        if size == done.measurements:
            return True
        if size_of(held := shared(peer)) > done.measurements:
            return False  # A newer word is on its way, behind its backlog.
        if size > done.measurements:
            return True
        # What its log has lost, it can't make usable.
        unused = without(held, coverage.ranges(peer))
        return done.logged is not None and size_of(held) == done.measurements and unused[0, 0] >= done.logged
