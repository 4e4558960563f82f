"""A graph that is given claims, and folds those that can be written as records."""

import io
import pickle

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.folding.bulk import Arrivals, Paths, Pulls
from driftmap.graph.map_graph import MapGraph
from driftmap.graph.tools.ragged import ints, starts_of
from driftmap.model.messages import Record

BATCH = 600


class Pickles:
    """A record's body is its claim."""

    def __init__(self, group):
        self.dim, self.dof = group.dim, group.dof

    def claims(self, records):
        return [pickle.loads(record.body) for record in records]

    def paths(self, records):
        claims, dim, dof = self.claims(records), self.dim, self.dof
        firsts, holds = ([claim.factors[i] for claim in claims] for i in (0, 1))
        starts, landmarks = self._landmarks(firsts)
        terms = [
            start + first.landmarks.index(tag)
            for start, first, hold in zip(starts, firsts, holds, strict=False)
            for tag in hold.landmarks
        ]
        near, seen, rows = (
            np.zeros(starts[-1], bool),
            np.zeros((starts[-1], dim)),
            np.zeros((starts[-1], dof, dim)),
        )
        near[terms], seen[terms] = True, flat(f.landmark_values for f in holds).reshape(-1, dim)
        rows[terms] = flat(f.root.T for f in holds).reshape(-1, dim, dof).swapaxes(1, 2)
        return Paths(
            *(*self._anchors(firsts), self._anchors(firsts)[1] + 1, self._anchors(holds)[1]),
            *(flat(claim.misfit for claim in claims), ints(claim.redundancy for claim in claims)),
            *(starts, landmarks, flat(f.landmark_values for f in firsts).reshape(-1, dim)),
            *(starts_of((np.diff(starts) * dim) ** 2), flat(f.root for f in firsts)),
            *(starts * dim, flat(f.target for f in firsts)),
            *(near, seen, rows, flat(f.target for f in holds).reshape(-1, dof)),
        )

    def pulls(self, records):
        factors = [claim.factors[0] for claim in self.claims(records)]
        forces = flat(f.pull for f in factors).reshape(-1, self.dim)
        return Pulls(*self._anchors(factors), *self._landmarks(factors), forces)

    def arrivals(self, records):
        paths, pulls = ([record for record in records if record.topic == factors] for factors in (2, 1))
        return Arrivals(paths + pulls, self.paths(paths), self.pulls(pulls), np.arange(len(records)))

    def _anchors(self, factors):
        return ints(f.anchor[0] for f in factors), ints(f.anchor[1] for f in factors)

    def _landmarks(self, factors):
        return starts_of(ints(len(f.landmarks) for f in factors)), ints(
            i for f in factors for i in f.landmarks
        )


def flat(arrays):
    return np.concatenate([np.empty(0), *map(np.ravel, arrays)])


class FoldingGraph(MapGraph):
    def __init__(self, group, robot, shelf=None):
        super().__init__(group, robot)
        self.start_folding(Pickles(group), io.BytesIO() if shelf is None else shelf)
        self._records, self._old, self._new = {}, {}, {}

    def add(self, claim):
        first, last = claim.factors[0], claim.factors[-1]
        shaped = len(claim.factors) == {Kind.PATH: 2, Kind.PULL: 1}.get(claim.kind)
        if not shaped or first.anchor[0] == self.robot or not set(last.landmarks) <= set(first.landmarks):
            return super().add(claim)
        record = Record(
            first.anchor[0], len(claim.factors), first.anchor[1], last.anchor[1], 0, pickle.dumps(claim)
        )
        self._records[claim.name] = record
        if self._old.pop(record, None) is None:
            self._new[record] = record
        if len(self._new) >= BATCH:
            self.flush()
            self.keep_up(BATCH)

    def remove(self, claim):
        if (record := self._records.pop(claim.name, None)) is None:
            super().remove(claim)
        elif self._new.pop(record, None) is None:
            self._old[record] = record

    def flush(self):
        if self._old or self._new:
            self.fold(*(Pickles(self.group).arrivals(records) for records in (self._old, self._new)))
            self._old, self._new = {}, {}

    @property
    def unjudged(self):
        return self._folder.unjudged

    def belief(self):
        self.flush()
        return super().belief()
