"""What one robot owes to the records of release 0.2 that are still live.

Its own path is issued afresh from its log, and so are its closures. But a pull is one message for a run of
closures, and none of them can be agreed again without its peer. So a pull stays, and its closures are
withheld, until all their peers are back. While it stays, its anchors are pins and its forces are borne.
"""

from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import groupby

import numpy as np

from driftmap.engines.clustered.contract import Forces, Subject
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
    pins: frozenset[int]
    pushes_pins: bool  # Its first anchor only lends its axes.
    loads: list[tuple[int, bytes]]  # As noted.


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
        self._withheld: dict[Record, list[Timed]] = {}
        self._checked: Ints | None = None  # What had been issued when it last looked for records to withdraw.
        self._staying: frozenset[int] = frozenset()
        self._pins: tuple[frozenset[int], frozenset[int]] = frozenset(), frozenset()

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
            pins = frozenset(pose for robot, pose in anchors if robot == self._robot)
            if subject is Subject.TERM and (is_own or loads or pins):
                self._pulls[record] = _Pull(seqs, pins, self._robot in dict(anchors[1:]), loads)

    def withholds(self, closure: Closure, taken_s: float) -> bool:
        """Whether it takes the closure, to give it back from a later `step`."""
        if record := self._covering.pop(closure.seq, None):
            self._withheld.setdefault(record, []).append((closure, taken_s))
        return record is not None

    def step(self, last_seq: int, back: Set[int]) -> InheritanceStep:
        """`back` are the robots that have been heard of under this release."""
        out = InheritanceStep(withdrawn=self._replaced() if self._own else [])
        for record, closures in list(self._withheld.items()):
            if record in self._own and record not in self._pulls:
                out.promoted += self._withheld.pop(record)
            elif record not in self._own or (
                record.last <= last_seq and all(closure.peer in back for closure, _ in closures)
            ):
                out.to_agree += self._withheld.pop(record)
        # A pin is for good, so a pull of its own that is about to go gets none.
        staying = (p for r, p in self._pulls.items() if r.owner != self._robot or r in self._withheld)
        if (pins := frozenset(pose for pull in staying for pose in pull.pins)) != self._staying:
            self._staying, self._pins = pins, (frozenset(), pins)
        return out

    def pins_with(self, others: frozenset[int]) -> Set[int]:
        """The same object while they stay the same."""
        if self._staying and self._pins[0] is not others:
            self._pins = others, others | self._staying
        return self._pins[1] if self._staying else others

    def forces_with(self, others: Forces, pushing_pins: bool) -> Forces:
        """Adds one kind of pull. The kind that pushes pins itself must not shift their conditionals too."""
        return _WithPulls(others, partial(self._loads, pushing_pins)) if self._pulls else others

    def _loads(self, pushing_pins: bool) -> list[tuple[int, bytes]]:
        """A pull is out of the evidence once any of its closures has been issued afresh."""
        issued = {owner: self._issued(owner) for owner in {record.owner for record in self._pulls}}
        pulls = (p for r, p in self._pulls.items() if not within(issued[r.owner], p.seqs).any())
        return sorted(load for pull in pulls if pull.pushes_pins == pushing_pins for load in pull.loads)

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


def _holds(ranges: Ints, others: Ints) -> bool:
    at = ranges[:, 0].searchsorted(others[:, 0], side="right") - 1
    return bool((at >= 0).all() and (others[:, 1] <= ranges[at, 1]).all())


@dataclass
class _WithPulls:
    others: Forces
    loads: Callable[[], list[tuple[int, bytes]]]

    @cached_property
    def _loads(self) -> list[tuple[int, bytes]]:
        return self.loads()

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
