"""Other robots' pieces and pulls, decoded many at a time."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import compress

import numpy as np

from driftmap.engines.clustered.ledger.coverage import Coverage
from driftmap.engines.clustered.wire import edges, pieces, pulls
from driftmap.engines.clustered.wire.contents import Content, Subject, name_of, topic_of
from driftmap.geometry import Group
from driftmap.graph.factor import Claim, Kind
from driftmap.graph.folding.bulk import MOST_BYTES, MOST_LANDMARKS, Arrivals, Both, Paths, Pulls
from driftmap.graph.tools.ragged import ints, starts_of
from driftmap.model.arrays import Bools
from driftmap.model.messages import Record
from driftmap.model.ranges import size_of


class Decoder:
    """What folding reads its records with."""

    def __init__(self, group: Group) -> None:
        self._group = group

    def paths(self, records: Sequence[Record]) -> Paths:
        return _as(Paths, pieces.decode_many(self._group, records))

    def pulls(self, records: Sequence[Record]) -> Pulls:
        return _as(Pulls, pulls.decode_many(self._group.dim, records))

    def claims(self, records: Sequence[Record]) -> list[Claim]:
        """Of a pull, like `pulls`, only the first part."""
        batch, found = Batch(self._group, records), {}
        for i, claim in batch.claims(batch.has_claim):
            divided = claim.kind is Kind.PULL and len(claim.factors) > 1
            found[batch.records[i]] = replace(claim, factors=claim.factors[:1]) if divided else claim
        return [found[record] for record in records]


class Batch:
    """Arrays by record have the pieces first, as `records` does."""

    def __init__(self, group: Group, records: Sequence[Record]) -> None:
        topic = topic_of(Subject.PIECES, group.dim)
        paths, pulling = [r for r in records if r.topic == topic], [r for r in records if r.topic != topic]
        self._group, self._split, self.records = group, len(paths), paths + pulling
        self._pieces, self._pulls = pieces.decode_many(group, paths), pulls.decode_many(group.dim, pulling)
        self.measurements = size_of(self._pieces.covered) + len(self._pulls.seqs)
        sizes = np.concatenate([np.diff(self._pieces.landmark_starts), np.diff(self._pulls.landmark_starts)])
        self.has_claim = (sizes > 0) | (np.arange(len(sizes)) < self._split)
        held = np.diff(starts_of(self._pieces.near * 1)[self._pieces.landmark_starts]) > 0
        plain = np.concatenate([held, ~self._pulls.has_more])
        self.small = (sizes <= MOST_LANDMARKS) & (ints([len(r.body) for r in self.records]) <= MOST_BYTES)
        self.foldable = self.has_claim & plain & self.small

    def count(self, coverage: Coverage, sign: int) -> None:
        paths, pulling = self._pieces, self._pulls
        coverage.cover(paths.owners.repeat(np.diff(paths.covered_starts)), paths.covered, sign)
        coverage.reject(paths.owners.repeat(np.diff(paths.rejected_starts)), paths.rejected, sign)
        owners = pulling.owners.repeat(np.diff(pulling.seq_starts))
        coverage.cover(owners, pulling.seqs[:, None].repeat(2, axis=1), sign)
        coverage.reject(owners[pulling.rejected], pulling.seqs[pulling.rejected], sign)

    def times(self) -> Iterator[tuple[Record, float]]:
        """When their owners took them in, of those that put a measurement to use."""
        covers = np.concatenate([np.diff(self._pieces.covered_starts), np.diff(self._pulls.seq_starts)]) > 0
        taken_s = np.concatenate([self._pieces.taken_s, self._pulls.taken_s]).tolist()
        return compress(zip(self.records, taken_s, strict=True), (covers & self.has_claim).tolist())

    def claims(self, chosen: Bools) -> Iterator[tuple[int, Claim]]:
        for i in np.flatnonzero(chosen & self.has_claim).tolist():
            record = self.records[i]
            if i < self._split:
                yield i, tagged(pieces.content(self._group, self._pieces, i, record))
            else:
                yield i, tagged(edges.decode(self._group, record))

    def arrivals(self, chosen: Bools) -> Arrivals:
        return Arrivals(
            self.records, _as(Paths, self._pieces), _as(Pulls, self._pulls), np.flatnonzero(chosen)
        )


class Inbox:
    """Records that wait to be added or removed. One that comes and goes meanwhile is never read."""

    def __init__(self, group: Group) -> None:
        self._group = group
        self._signs: dict[Record, int] = {}
        self._uncounted: dict[int, list[Record]] = {1: [], -1: []}
        self._counted = 0
        self.leaving: set[tuple[int, ...]] = set()  # The names of those to be removed.
        self.measurements = 0  # What they add, as last counted.

    def __len__(self) -> int:
        return len(self._uncounted[1]) + len(self._uncounted[-1]) + self._counted

    def put(self, record: Record, sign: int) -> None:
        if self._signs.setdefault(record, sign) != sign:
            del self._signs[record]
        self._uncounted[sign].append(record)
        if sign < 0:
            self.leaving.add(name_of(record))

    def count_measurements(self) -> int:
        for sign, records in self._uncounted.items():
            self.measurements += sign * Batch(self._group, records).measurements if records else 0
            self._counted += len(records)
            records.clear()
        return self.measurements

    def take(self, most: int) -> Iterator[tuple[Batch | None, Batch | None]]:
        """Records to remove, and records to add. None is added before the last is removed."""
        old, new = ([record for record, its in self._signs.items() if its == sign] for sign in (-1, 1))
        self._signs, self._uncounted, self._counted, self.measurements = {}, {1: [], -1: []}, 0, 0
        self.leaving.clear()
        for start in range(0, len(old) + len(new), most):
            going = old[start : start + most]
            coming = new[max(start - len(old), 0) : max(start + most - len(old), 0)]
            yield Batch(self._group, going) if going else None, Batch(self._group, coming) if coming else None


def _as(kind: type[Both], batch: object) -> Both:
    return kind._make([getattr(batch, name) for name in kind._fields])


def tagged(content: Content) -> Claim:
    """A piece's or a pull's claim, which remembers what it covers."""
    assert content.claim is not None
    return replace(content.claim, tag=content.covered.tobytes())
