"""Turns the live records into the shared graph, and accounts for the measurements that they cover."""

import zlib
from bisect import insort
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import BinaryIO

import numpy as np

from driftmap.engines.clustered.evidence import Coverage
from driftmap.engines.clustered.pins import Pins
from driftmap.engines.clustered.wire import edges, pieces
from driftmap.engines.clustered.wire.contents import Content, StandIn, Subject, name_of, subject_of
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import MINE, Claim, Kind
from driftmap.graph.map_graph import MapGraph
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence, Provenance
from driftmap.model.messages import Record
from driftmap.model.ranges import size_of

Name = tuple[int, ...]
_NEWEST_RECORDS = 24  # Enough that some are left while the newest are being replaced.


class Ledger:
    """A record is added once and removed once, so the graph is a function of the live set."""

    def __init__(self, group: Group, robot: int, shelf: BinaryIO) -> None:
        self.group, self.robot = group, robot
        self.version = 0  # Counts changes.
        self.heard = 0  # Counts the records of other robots that have come.
        self.size = 0
        self.measurements = 0  # That the live records cover.
        self.digest = 0  # Of the live set, whatever the order or the life in which it came.
        self.provenance = Provenance()  # Of the last belief, so that a robot's status needs no solve.
        self.solved_version = 0
        self.owners: set[int] = set()
        self.owners_with_prior: set[int] = set()
        self.pins = Pins(group, robot)
        self._graph = MapGraph(group, robot, shelf)
        self._coverage = Coverage()
        # For each single measurement's claim: who holds it, as (robot, seq), and when they took it in.
        self._holders: defaultdict[Name, dict[tuple[int, int], float]] = defaultdict(dict)
        # By owner: its newest few pieces and pulls, as when it took them in and their names, in that order.
        self._newest: defaultdict[int, list[tuple[float, Name]]] = defaultdict(list)
        self._stand_ins: list[StandIn] = []

    def decode(self, record: Record) -> Content:
        codec = pieces if subject_of(record.topic) == Subject.PIECES else edges
        return codec.decode(self.group, record)

    def add(self, record: Record, content: Content) -> None:
        self.version, self.size = self.version + 1, self.size + 1
        self.digest ^= _digest_of(record)
        self.owners.add(owner := record.owner)
        self.heard += owner != self.robot
        self.measurements += size_of(content.covered)
        self._coverage.add(owner, content.covered, content.rejected)
        if (claim := content.claim) is None:
            return
        if claim.kind in (Kind.PATH, Kind.PULL):
            self._graph.add(replace(claim, tag=content.covered.tobytes()))
            if len(content.covered):
                insort(self._newest[owner], (content.taken_s, claim.name))
                del self._newest[owner][:-_NEWEST_RECORDS]
            return
        holders = self._holders[claim.name]
        if not holders:
            self._graph.add(claim)
        holders[owner, record.first] = content.taken_s
        self.pins.add(factor := claim.factors[0], (owner, record.first))
        if factor.anchor == MINE and factor.poses:
            self.owners_with_prior.add(owner)

    def remove(self, record: Record, content: Content) -> None:
        self.version, self.size = self.version + 1, self.size - 1
        self.digest ^= _digest_of(record)
        self.measurements -= size_of(content.covered)
        self._coverage.remove(record.owner, content.covered, content.rejected)
        if (claim := content.claim) is None:
            return
        if (entry := (content.taken_s, claim.name)) in self._newest.get(record.owner, ()):
            self._newest[record.owner].remove(entry)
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
            self.measurements += size_of(share.covered)
            self._coverage.add(owner, share.covered, share.rejected)
        for claim in stand_in.claims:
            self._graph.add(claim)

    def remove_stand_in(self, stand_in: StandIn) -> None:
        self.version, self.digest = self.version + 1, self.digest ^ stand_in.digest
        self._stand_ins.remove(stand_in)
        for owner, share in stand_in.shares.items():
            self.measurements -= size_of(share.covered)
            self._coverage.remove(owner, share.covered, share.rejected)
        for claim in stand_in.claims:
            self._graph.remove(claim)

    def reaches(self, owner: int, pose: int) -> bool:
        """Whether that robot's pieces have come as far as that pose."""
        newest = self._newest.get(owner, ())
        return any(subject_of(name[1]) == Subject.PIECES and name[3] >= pose for _, name in newest)

    def belief(self) -> Belief:
        belief = self._graph.belief()
        if self.solved_version != self.version:
            self.solved_version, self.provenance = self.version, self._provenance(belief)
        return belief

    def evidence(self, belief: Belief) -> Evidence:
        unused = [pair for claim in (*belief.waiting, *belief.clashes) for pair in self._covered_by(claim)]
        judged_out = [holder for claim in belief.rejected for holder in self._holders.get(claim.name, ())]
        return self._coverage.evidence(unused, judged_out)

    def _provenance(self, belief: Belief) -> Provenance:
        out = {claim.name for claim in belief.waiting | belief.rejected}
        taken_s = {
            owner: at_s for owner, newest in self._newest.items() for at_s, name in newest if name not in out
        }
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
        if claim.kind in (Kind.PATH, Kind.PULL):
            yield claim.name[0], np.frombuffer(claim.tag, dtype=np.int64).reshape(-1, 2)
        for owner, seq in self._holders.get(claim.name, ()):
            yield owner, np.array([[seq, seq]])


def _digest_of(record: Record) -> int:
    return hash((*name_of(record), zlib.crc32(record.body))) % 2**64
