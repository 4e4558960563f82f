"""Turns the live records into the shared graph, and accounts for the measurements that they cover."""

import zlib
from bisect import insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import BinaryIO

import numpy as np

from driftmap.engines.clustered.ledger.batch import Inbox, tagged
from driftmap.engines.clustered.ledger.coverage import Coverage
from driftmap.engines.clustered.ledger.intake import Intake
from driftmap.engines.clustered.ledger.pins import Pins
from driftmap.engines.clustered.wire import edges, pieces
from driftmap.engines.clustered.wire.contents import Content, StandIn, Subject, name_of, subject_of, topic_of
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Kind
from driftmap.graph.map_graph import MapGraph
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence, Provenance
from driftmap.model.messages import Change, Record
from driftmap.model.ranges import size_of

Name = tuple[int, ...]
_NEWEST_RECORDS = 24  # Enough that some are left while the newest are being replaced.
FOLD_FROM = 4000  # Records. A smaller graph is quicker as it is,
_LARGE_FLEET = 100  # but that of so many owners won't stay small.
_DUE_RECORDS, _MOST_RECORDS = 600, 4096  # Taken in at once. Fewer cost more each, and more need more memory.
_MOST_UNJUDGED = 600  # Pieces that may wait for the next belief.


class Ledger:
    """A record is added once and removed once, so the graph is a function of the live set."""

    def __init__(self, group: Group, robot: int, shelf: BinaryIO, fold_from: int | None = FOLD_FROM) -> None:
        """`shelf` is an empty scratch file. With no `fold_from`, nothing is ever folded."""
        self.group, self.robot, self._fold_from = group, robot, fold_from
        self.version = 0  # Counts changes.
        self.heard = 0  # Counts the records of other robots that have come.
        self.size = 0
        self.digest = 0  # Of the live set, whatever the order or the life in which it came.
        self.provenance = Provenance()  # Of the last belief, so that a robot's status needs no solve.
        self.solved_version = 0
        self.owners: set[int] = set()
        self.pins = Pins(robot)
        self._graph, self._coverage = MapGraph(group, robot), Coverage()
        self._measurements, self._edges_topic = 0, topic_of(Subject.EDGES, group.dim)
        self._inbox, self._intake = Inbox(group), Intake(self._graph, shelf)
        # For each single measurement's claim: who holds it, as (robot, seq), and when they took it in.
        self._holders: defaultdict[Name, dict[tuple[int, int], float]] = defaultdict(dict)
        # By owner: its newest few pieces and pulls, as when it took them in and their names, in that order.
        self._newest: defaultdict[int, list[tuple[float, Name]]] = defaultdict(list)
        self._stand_ins: list[StandIn] = []

    @property
    def measurements(self) -> int:
        """That the live records cover. It reads the records that have come since it was last asked."""
        return self._measurements + self._inbox.count_measurements()

    @property
    def measurements_counted(self) -> int:
        """The same at no cost, but without the last few hundred records."""
        return self._measurements + self._inbox.measurements

    def decode(self, record: Record) -> Content:
        codec = pieces if subject_of(record.topic) == Subject.PIECES else edges
        return codec.decode(self.group, record)

    def absorb(self, change: Change) -> None:
        """Other robots' records. Pieces and pulls wait as bytes, for `keep_up` or a belief."""
        for records, sign in (change.removed, -1), (change.added, 1):
            for record in records:
                if record.topic != self._edges_topic or edges.is_pull(record):
                    self._note(record, sign)
                    self._inbox.put(record, sign)
                    continue
                if name_of(record) in self._inbox.leaving:  # A pull of one closure, which this one promotes.
                    self._take_in()
                (self.add if sign > 0 else self.remove)(record, self.decode(record))

    def keep_up(self) -> None:
        """Takes in what waits, if there is much. It may solve, so don't call it halfway through a swap."""
        if len(self._inbox) >= _DUE_RECORDS:
            self._take_in()
            self._graph.keep_up(_MOST_UNJUDGED)

    def add(self, record: Record, content: Content) -> None:
        """At once, and never to be folded."""
        self._note(record, 1)
        self._count(record.owner, content, 1)
        if (claim := content.claim) is None:
            return
        if claim.kind in (Kind.PATH, Kind.PULL):
            self._graph.add(tagged(content))
            self._date([(record, content.taken_s)] if len(content.covered) else [])
            return
        holders = self._holders[claim.name]
        if not holders:
            self._graph.add(claim)
        holders[record.owner, record.first] = content.taken_s
        self.pins.add(claim.factors[0], (record.owner, record.first))

    def remove(self, record: Record, content: Content) -> None:
        self._note(record, -1)
        self._count(record.owner, content, -1)
        if (claim := content.claim) is None:
            return
        self._undate([(record, content.taken_s)])
        if holders := self._holders.get(claim.name):
            del holders[record.owner, record.first]
            if holders:
                return
            del self._holders[claim.name]
        self._graph.remove(claim)

    def add_stand_in(self, stand_in: StandIn) -> None:
        """None of the records that it stands for may be in the ledger until it is removed."""
        self.version, self.digest = self.version + 1, self.digest ^ stand_in.digest
        self._stand_ins.append(stand_in)
        for owner, share in stand_in.shares.items():
            self.owners.add(owner)
            self._count(owner, share, 1)
        for claim in stand_in.claims:
            self._graph.add(claim)

    def remove_stand_in(self, stand_in: StandIn) -> None:
        self.version, self.digest = self.version + 1, self.digest ^ stand_in.digest
        self._stand_ins.remove(stand_in)
        for owner, share in stand_in.shares.items():
            self._count(owner, share, -1)
        for claim in stand_in.claims:
            self._graph.remove(claim)

    def reaches(self, owner: int, pose: int) -> bool:
        """Whether that robot's pieces have come as far as that pose."""
        self._take_in()
        newest = self._newest.get(owner, ())
        return any(subject_of(name[1]) == Subject.PIECES and name[3] >= pose for _, name in newest)

    def belief(self) -> Belief:
        self._take_in()
        belief = self._graph.belief()
        if self.solved_version != self.version:
            self.solved_version, self.provenance = self.version, self._provenance(belief)
            self._intake.note(belief)
        return belief

    def evidence(self, belief: Belief) -> Evidence:
        unused = [pair for claim in (*belief.waiting, *belief.clashes) for pair in self._covered_by(claim)]
        judged_out = [holder for claim in belief.rejected for holder in self._holders.get(claim.name, ())]
        return self._coverage.evidence(unused, judged_out)

    def _note(self, record: Record, sign: int) -> None:
        self.version, self.size = self.version + 1, self.size + sign
        self.digest ^= _digest_of(record)
        self.owners.add(record.owner)
        self.heard += sign > 0 and record.owner != self.robot

    def _count(self, owner: int, content: Content, sign: int) -> None:
        self._measurements += sign * size_of(content.covered)
        self._coverage.cover(owner, content.covered, sign)
        self._coverage.reject(owner, content.rejected, sign)

    def _take_in(self) -> None:
        if not self._inbox:
            return
        is_large = self._fold_from is not None and (
            self.size > self._fold_from or len(self.owners) >= _LARGE_FLEET
        )
        if is_large and not self._intake.folds:
            self._intake.start_folding()
        self._intake.divide()
        for n, (old, new) in enumerate(self._inbox.take(_MOST_RECORDS)):
            if n:  # A flood is judged as it comes, so that the map can take in the rest.
                self._graph.keep_up(_MOST_RECORDS)
            for batch, sign in (old, -1), (new, 1):
                if batch is not None:
                    self._measurements += sign * batch.measurements
                    batch.count(self._coverage, sign)
                    (self._date if sign > 0 else self._undate)(batch.times())
            self._intake.change(old, new)

    def _date(self, times: Iterable[tuple[Record, float]]) -> None:
        for record, taken_s in times:
            newest = self._newest[record.owner]
            insort(newest, (taken_s, name_of(record)))
            if len(newest) > _NEWEST_RECORDS:
                del newest[0]

    def _undate(self, times: Iterable[tuple[Record, float]]) -> None:
        for record, taken_s in times:
            if (entry := (taken_s, name_of(record))) in self._newest.get(record.owner, ()):
                self._newest[record.owner].remove(entry)

    def _provenance(self, belief: Belief) -> Provenance:
        out = {claim.name for claim in belief.waiting | belief.rejected}
        taken_s = {}
        for owner, newest in self._newest.items():
            for at_s, name in reversed(newest):
                if name not in out:
                    taken_s[owner] = at_s
                    break
        for name, holders in self._holders.items():
            if name not in out:
                for (owner, _), at_s in holders.items():
                    taken_s[owner] = max(at_s, taken_s.get(owner, at_s))
        for stand_in in self._stand_ins:
            for owner, share in stand_in.shares.items():
                taken_s[owner] = max(share.taken_s, taken_s.get(owner, share.taken_s))
        taken_s.pop(self.robot, None)
        return Provenance(taken_s, belief.noise_scale)

    def _covered_by(self, claim: Claim) -> Iterator[tuple[int, Ints]]:
        if claim.tag:  # A piece or a pull. A stand-in's claims have none.
            yield claim.name[0], np.frombuffer(claim.tag, dtype=np.int64).reshape(-1, 2)
        for owner, seq in self._holders.get(claim.name, ()):
            yield owner, np.array([[seq, seq]])


def _digest_of(record: Record) -> int:
    return hash((*name_of(record), zlib.crc32(record.body))) % 2**64
