"""What one robot owes to the records of release 0.2 that are still live.

Its own path is issued afresh from its log, and so are its closures. But a pull is one message for a run of
closures, and none of them can be agreed again without its peer. So a pull stays, and its closures are
withheld, until all their peers are back, and they replace it all at once.
While it stays, its forces are borne.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from functools import cached_property, partial, reduce
from itertools import groupby
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.contract import Cover, Forces, Subject, Term
from driftmap.engines.clustered.release_0_2.notes import forces_of, noted_forces
from driftmap.engines.clustered.release_0_2.records import content_of, is_piece
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Closure
from driftmap.model.messages import Change, Record
from driftmap.model.ranges import numbers_in, within

Timed = tuple[Closure, float]  # With when it was stored.


@dataclass(frozen=True, slots=True)
class _Pull:
    seqs: Ints
    pushed: tuple[int, ...]  # The own pins that it pushes. Its first anchor only lends its axes.
    loads: list[tuple[int, bytes]]  # As noted.


class Decisions(NamedTuple):
    terms: list[tuple[int, Term]]  # Each with a seq of the path beside it.
    promoted: list[Timed]


@dataclass
class InheritanceStep:
    to_agree: list[Timed] = field(default_factory=list)
    promoted: list[Timed] = field(default_factory=list)
    withdrawn: list[tuple[int, int, int]] = field(default_factory=list)  # Topic, first and last.


class Inheritance:
    def __init__(
        self, group: Group, robot: int, notes: Mapping[bytes, bytes], issued: Callable[[int], Ints]
    ) -> None:
        """`issued` gives the ranges of a robot's seqs that sums and records of this release cover."""
        self._group, self._robot, self._issued, self._noted = group, robot, issued, noted_forces(notes)
        self._own: dict[Record, Ints] = {}  # With the ranges that each covers.
        self._pulls: dict[Record, _Pull] = {}  # Those that touch its own poses.
        self._covering: dict[int, Record] = {}  # By own seq off the path.
        self._withheld: dict[Record, dict[int, Timed]] = {}  # By seq.
        self._checked: Ints | None = None  # What had been issued when it last looked for records to withdraw.
        self._replacing: dict[int, Record] = {}  # By seq: the pulls whose closures are being agreed again.
        self._decided: dict[Record, Decisions] = {}

    def absorb(self, change: Change) -> None:
        for record in change.removed:
            self._own.pop(record, None)
            self._pulls.pop(record, None)
        for record in change.added:
            is_own = record.owner == self._robot
            if not record.body or (is_piece(record) and not is_own):
                continue
            subject, cover, _, anchors = content_of(self._group, record)
            if is_own:
                self._own[record], self._checked = cover.ranges, None
            if subject is Subject.PIECE:
                continue
            seqs = numbers_in(cover.ranges)
            self._covering |= dict.fromkeys(seqs.tolist() if is_own else (), record)
            keys = [(record.owner, seq) for seq in np.setdiff1d(seqs, cover.rejected).tolist()]
            loads = [self._noted[key] for key in keys if key in self._noted]
            if subject is Subject.TERM and (is_own or loads):
                pushed = sorted({pose for robot, pose in anchors[1:] if robot == self._robot})
                self._pulls[record] = _Pull(seqs, (*pushed,), loads)

    @property
    def last_seq(self) -> int:
        """Of the robot's own records. What replaces them is sealed, so that peers can wait for it all."""
        return max((int(ranges[-1, 1]) for ranges in self._own.values() if len(ranges)), default=-1)

    def withholds(self, closure: Closure, taken_s: float) -> bool:
        """Whether it takes the closure, to give it back from a later `step`. It may be offered twice."""
        if record := self._covering.get(closure.seq):
            self._withheld.setdefault(record, {})[closure.seq] = closure, taken_s
        return record is not None

    def step(self, last_seq: int, back: Set[int]) -> InheritanceStep:
        """`back` are the robots that have been heard of under this release."""
        out = InheritanceStep(withdrawn=self._replaced() if self._own else [])
        for record, closures in [(record, [*some.values()]) for record, some in self._withheld.items()]:
            if record in self._own and record not in self._pulls:
                out.promoted += self._withheld.pop(record).values()
            elif record not in self._own or (
                record.last <= last_seq and all(closure.peer in back for closure, _ in closures)
            ):
                out.to_agree += self._withheld.pop(record).values()
                self._replacing |= {closure.seq: record for closure, _ in closures}
        return out

    def whole(self, terms: Iterable[tuple[int, Term]], promoted: Iterable[Timed]) -> Decisions:
        """Holds back a pull's closures until all are decided, and then gives their terms as one."""
        out = Decisions([], [])
        for place, term in terms:
            self._run_with(int(term.cover.ranges[0, 0]), out).terms.append((place, term))
        for pair in promoted:
            self._run_with(pair[0].seq, out).promoted.append(pair)
        for record, run in list(self._decided.items()):
            agreed = {int(term.cover.ranges[0, 0]): (place, term) for place, term in run.terms}
            rest = np.setdiff1d(self._seqs_in(record), [*agreed, *(pair[0].seq for pair in run.promoted)])
            if within(self._issued(self._robot), rest).all():
                del self._decided[record]
                out.promoted.extend(run.promoted)
                out.terms.extend([_as_one(list(agreed.values()))] if agreed else [])
        return out

    def _run_with(self, seq: int, otherwise: Decisions) -> Decisions:
        record = self._replacing.get(seq)
        return self._decided.setdefault(record, Decisions([], [])) if record in self._pulls else otherwise

    def _seqs_in(self, record: Record) -> Ints:
        return self._pulls[record].seqs if record in self._pulls else np.empty(0, dtype=np.int64)

    def forces_with(self, others: Forces, pushing_pins: bool) -> Forces:
        """Adds one kind of pull. The kind that pushes pins itself must not shift their conditionals too."""
        return WithPulls(others, partial(self._in_use, pushing_pins)) if self._pulls else others

    def _in_use(self, pushing_pins: bool) -> list[_Pull]:
        """A pull is out of the evidence once any of its closures has been issued afresh."""
        issued = {owner: self._issued(owner) for owner in {record.owner for record in self._pulls}}
        pulls = (p for r, p in self._pulls.items() if not within(issued[r.owner], p.seqs).any())
        return [pull for pull in pulls if bool(pull.pushed) == pushing_pins]

    def _replaced(self) -> list[tuple[int, int, int]]:
        """The spans of runs of own records whose every measurement has been issued afresh."""
        issued, spans = self._issued(self._robot), []
        if self._checked is not None and np.array_equal(issued, self._checked):
            return []
        self._checked, ordered = issued, sorted(self._own, key=lambda record: (record.topic, record.first))
        for (topic, is_replaced), run in groupby(ordered, lambda r: (r.topic, _holds(issued, self._own[r]))):
            if is_replaced:
                records = list(run)
                spans.append((topic, records[0].first, records[-1].last))
        return spans


def _as_one(terms: list[tuple[int, Term]]) -> tuple[int, Term]:
    cover = reduce(Cover.joined, (term.cover for _, term in terms))
    return terms[0][0], Term(cover, tuple(message for _, term in terms for message in term.messages))


def _holds(ranges: Ints, others: Ints) -> bool:
    at = ranges[:, 0].searchsorted(others[:, 0], side="right") - 1
    return bool((at >= 0).all() and (others[:, 1] <= ranges[at, 1]).all())


@dataclass
class _Unloaded:
    like: Forces

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.like.on(0, -1)

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.like.stiffness(0, -1)


@dataclass
class WithPulls:
    others: Forces
    pulls: Callable[[], list[_Pull]]

    @cached_property
    def _loads(self) -> list[tuple[int, bytes]]:
        return sorted(load for pull in self.pulls() for load in pull.loads)

    def apart(self) -> Iterator[tuple[Forces, tuple[int, ...]]]:
        """The same forces in groups, each with the pins that its records push by themselves."""
        yield self.others, ()
        for pull in sorted(self.pulls(), key=lambda pull: pull.loads):
            yield WithPulls(_Unloaded(self.others), [pull].copy), pull.pushed

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        poses, forces = self.others.on(first, last)
        if not (loads := [load for load in self._loads if first <= load[0] <= last]):
            return poses, forces
        poses, which = np.unique(np.append(poses, [pose for pose, _ in loads]), return_inverse=True)
        totals = np.zeros((len(poses), forces.shape[1]))
        np.add.at(totals, which, np.vstack([forces, forces_of([force for _, force in loads])]))
        return poses, totals

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.others.stiffness(first, last)
