"""What one robot owes to the closures that an earlier release agreed, while they are retained records.

A pull is one message for a run of closures, and none of them can be agreed again without its peer. So its
closures are withheld until all their peers are back, and then replace it all at once; or until new path has
made it stale. While it stays, its forces are borne.
"""

from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, partial, reduce
from math import inf
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.engines.clustered.contract import Cover, Draft, Forces, Grouped, Springs, Subject, Term
from driftmap.engines.clustered.evidence.choosing import is_path
from driftmap.engines.clustered.legacy import OldEvidence, Placed, Timed
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.recovery.backlog import Backlog
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.wire import inherited
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Closure
from driftmap.model.messages import Record
from driftmap.model.ranges import numbers_in, within
from driftmap.upgrade.release_0_2.new_path import NewPath

NOTE = b"forces of pulls"


class Load(NamedTuple):
    """One closure's force on one of the robot's own poses."""

    owner: int
    seq: int
    pose: int
    force: list[float]


@dataclass(frozen=True, slots=True)
class _Pull:
    seqs: Ints
    pushed: tuple[int, ...]  # The own pins that it pushes.
    loads: list[Load]


class Decisions(NamedTuple):
    terms: list[Placed]
    promoted: list[Timed]


class Pulls(OldEvidence):
    def __init__(
        self,
        robot: int,
        notes: Mapping[bytes, bytes],
        retained_records: RetainedRecords,
        new_path: NewPath,
        issued: Callable[[int], Ints],
    ) -> None:
        """`issued` gives the ranges of a robot's seqs that sums and live records cover."""
        self._robot, self.retained, self._issued, self._version = robot, retained_records, issued, -1
        self.new_path, retained_records.new_tags = new_path, new_path.tags
        loads = msgspec.msgpack.decode(notes[NOTE], type=list[Load]) if NOTE in notes else []
        self._noted = {(load.owner, load.seq): load for load in loads}
        self._pulls: dict[Record, _Pull] = {}  # Those that touch its own poses.
        self._covering: dict[int, Record] = {}  # By own seq off the path.
        self._pins: set[int] = set()
        self._withheld: dict[Record, dict[int, Timed]] = {}  # By seq.
        self._replacing: dict[int, Record] = {}  # By seq: the pulls whose closures are being agreed again.
        self._has_spoken = False
        self._decided: dict[Record, Decisions] = {}

    def has_news(self) -> bool:
        if self._version == self.retained.version or not self.new_path.old_until:
            return False
        before, self._version = (self._pulls.keys(), self._pins), self.retained.version
        self._pulls, self._covering, self._pins = {}, {}, self.retained.pins_of(self._robot)
        for record in self.retained.records():
            is_own, is_single = record.owner == self._robot, subject_of(record.topic) is Subject.SINGLE
            is_inherited = subject_of(record.topic) is Subject.INHERITED
            for item in self.retained.of(record.owner)[record] if is_single or is_inherited else ():
                if is_path(item):
                    continue
                seqs, rejected = (numbers_in(rows[:, 1:]) for rows in item.account.lists[:2])
                self._covering |= dict.fromkeys(seqs.tolist() if is_own else (), record)
                keys = [(record.owner, seq) for seq in np.setdiff1d(seqs, rejected).tolist()]
                loads = [self._noted[key] for key in keys if key in self._noted]
                if is_inherited and (is_own or loads):
                    pushed = inherited.pushed_by(record)
                    pins = sorted({pose for robot, pose in pushed if robot == self._robot})
                    self._pulls[record] = _Pull(seqs, (*pins,), loads)
        return before != (self._pulls.keys(), self._pins)

    def seal(self, backlog: Backlog, logged: int) -> None:
        """So that peers can wait for all that replaces it."""
        if self._robot in self.new_path.old_until:
            items = (item for items in self.retained.of(self._robot).values() for item in items)
            if lasts := [item.rows[-1][2] for item in items if item.rows and is_path(item)]:
                backlog.seal(max(*lasts, logged))

    def word(self, path: Path, backlog: int) -> Iterator[Draft]:
        """Says once where the robot's old path ends, when its log has all of that: see `new_path`."""
        new_path, robot = self.new_path, self._robot
        if robot in new_path.old_until and not self._has_spoken:
            pose = new_path.old_until[robot]
            self._has_spoken = new_path.last_old_seq(robot) < inf
            if not self._has_spoken and (number := path.store.number_of(pose)) is not None:
                last = path.seq_of(pose + 1) if number < path.store.newest else path.last_seq
                yield Draft(Subject.INHERITED, 0, max(last, backlog), inherited.write(Cover(), []))

    def seqs(self) -> Iterable[int]:
        return self._covering.keys()

    def withholds(self, closure: Closure, taken_s: float) -> bool:
        self.has_news()
        if record := self._covering.get(closure.seq):
            self._withheld.setdefault(record, {})[closure.seq] = closure, taken_s
        return record is not None

    def release(self, last_seq: int, *back: Container[int]) -> tuple[list[Timed], list[Timed]]:
        self.has_news()
        to_agree, promoted = list[Timed](), list[Timed]()
        for record, closures in [(record, [*some.values()]) for record, some in self._withheld.items()]:
            are_back = all(any(closure.peer in some for some in back) for closure, _ in closures)
            if subject_of(record.topic) is Subject.SINGLE:
                promoted += self._withheld.pop(record).values()
            elif record not in self._pulls or (record.last <= last_seq and are_back):
                to_agree += self._withheld.pop(record).values()
                self._replacing |= {closure.seq: record for closure, _ in closures}
        return to_agree, promoted

    def whole(self, terms: Iterable[Placed], promoted: Iterable[Timed]) -> Decisions:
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
        return WithPulls(others, partial(self._in_use, pushing_pins)) if self._pulls else others

    def _in_use(self, pushing_pins: bool) -> list[_Pull]:
        """A pull is out of the evidence once any of its closures has been issued afresh."""
        issued = {owner: self._issued(owner) for owner in {record.owner for record in self._pulls}}
        pulls = (p for r, p in self._pulls.items() if not within(issued[r.owner], p.seqs).any())
        return [pull for pull in pulls if bool(pull.pushed) == pushing_pins]


def _as_one(terms: list[Placed]) -> Placed:
    cover = reduce(Cover.joined, (term.cover for _, term in terms))
    messages = tuple(message for _, term in terms for message in term.messages)
    return terms[0][0], Term(cover, messages, np.vstack([term.needs for _, term in terms]))


@dataclass
class _Unloaded:
    like: Forces

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.like.on(0, -1)

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.like.stiffness(0, -1)

    def springs(self, first: int, last: int) -> Springs:
        return self.like.springs(0, -1)


@dataclass
class WithPulls(Grouped):
    others: Forces
    pulls: Callable[[], list[_Pull]]

    @cached_property
    def _loads(self) -> list[Load]:
        return sorted(load for pull in self.pulls() for load in pull.loads)

    def apart(self) -> Iterator[tuple[Forces, tuple[int, ...]]]:
        yield self.others, ()
        for pull in sorted(self.pulls(), key=lambda pull: pull.loads):
            yield WithPulls(_Unloaded(self.others), [pull].copy), pull.pushed

    def on(self, first: int, last: int) -> tuple[Ints, Floats]:
        poses, forces = self.others.on(first, last)
        if not (loads := [load for load in self._loads if first <= load.pose <= last]):
            return poses, forces
        poses, which = np.unique(np.append(poses, [load.pose for load in loads]), return_inverse=True)
        totals = np.zeros((len(poses), forces.shape[1]))
        np.add.at(totals, which, np.vstack([forces, [load.force for load in loads]]))
        return poses, totals

    def stiffness(self, first: int, last: int) -> tuple[Ints, Floats]:
        return self.others.stiffness(first, last)

    def springs(self, first: int, last: int) -> Springs:
        return self.others.springs(first, last)
