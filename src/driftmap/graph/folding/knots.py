"""Keeps each knot where it belongs: in a place's sum, or else in the graph."""

from collections.abc import Container, Iterable, Sequence, Set
from typing import BinaryIO, NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import PoseKey
from driftmap.graph.folding import gate
from driftmap.graph.folding.atlas import Atlas
from driftmap.graph.folding.bulk import FIRST, HOLD, PULL, Codec, Knots
from driftmap.graph.folding.gate import ACCEPTED, REFUSED, UNTESTED
from driftmap.graph.folding.index import GONE, OPEN, PINNED, TIP, Cards, Index
from driftmap.graph.folding.loose import LooseRecords
from driftmap.graph.folding.places import Places
from driftmap.graph.folding.shelf import Shelf
from driftmap.graph.ragged import ints, runs, starts_of
from driftmap.model.arrays import Bools, Ints
from driftmap.model.messages import Record

BATCH_KNOTS = 2048  # Read at a time, which bounds the memory that they take.
_NONE = np.empty(0, np.int64)


class Arrivals(NamedTuple):
    """Records, with the pose ids at which their first factors are anchored."""

    paths: Sequence[Record] = ()
    path_anchors: Ints = _NONE
    pulls: Sequence[Record] = ()
    pull_anchors: Ints = _NONE

    def keys(self) -> Ints:
        """The poses of the first factors, then of the holds, then of the pulls."""
        owners = ints([record.owner for record in self.paths])
        robots = np.concatenate([owners, owners, ints([record.owner for record in self.pulls])])
        poses = [self.path_anchors, ints([record.last for record in self.paths]), self.pull_anchors]
        return np.column_stack([robots, np.concatenate(poses)])


class _Reading(NamedTuple):
    """The records that some cards name, paths first."""

    records: list[Record]
    tickets: Ints
    record_of: Ints  # By entry.
    knots: Knots


class KnotKeeper:
    """A knot is folded if no claim pins its pose, its pieces are accepted, and it has a place to go."""

    def __init__(self, group: Group, codec: Codec, file: BinaryIO, pinned: Container[PoseKey]) -> None:
        self._group, self._codec, self._pinned, self._shelf = group, codec, pinned, Shelf(file)
        self.index, self.atlas, self.loose = Index(self._shelf), Atlas(group.dim), LooseRecords(codec)
        self.places = Places(group, self.atlas)
        self.scale = 1.0  # How many times the stated variance the data show.
        self.gaps: set[int] = set()  # The slots of the landmarks of pieces whose removal broke a path.

    def change(self, old: Arrivals, new: Arrivals) -> None:
        """No record may be in both."""
        paths, pulls = (self._shelf.put_records(records) for records in (new.paths, new.pulls))
        keys, roles = new.keys(), np.repeat([FIRST, HOLD, PULL], [len(paths), len(paths), len(pulls)])
        cards = Cards(keys, np.arange(len(keys)), roles, np.concatenate([paths, paths, pulls]))
        rows = self.index.rows_of(np.concatenate([old.keys(), keys]))
        self._rearrange(rows, cards, gone={*old.paths, *old.pulls})

    def revisit(self, rows: Ints) -> None:
        for batch in _batches(rows):
            self._rearrange(batch)

    def revisit_poses(self, keys: Iterable[PoseKey]) -> None:
        self.revisit(self.index.rows_of(np.array(list(keys), np.int64).reshape(-1, 2)))

    def open(self, rows: Ints) -> None:
        """Puts those knots in the graph, with the whole of each of their pieces."""
        for batch in _batches(rows):
            self.revisit_poses(self.loose.doubt(self._rearrange(batch, refuse=True).tolist()))

    def sum_again(self, places: Ints) -> None:
        """In charts taken from the atlas."""
        self.places.clear(places)
        for batch in _batches(self.index.rows_in(places)):
            rows, cards = self.index.read(batch)
            self.places.sum(self._read(cards).knots, self.index.places[rows].astype(np.int64), 1)

    def landmark_at(self, key: PoseKey) -> int | None:
        """One that is rigid with a folded pose."""
        rows, cards = self.index.read(self.index.rows_of(np.array([key])))
        here = (cards.keys == key).all(axis=1) & ~_in_graph(self.index.places[rows].astype(np.int64))
        if not here.any():
            return None
        return int(self.atlas.ids[self._read(cards.where(here[cards.knots])).knots.paths.landmarks[0]])

    def _rearrange(
        self, rows: Ints, new: Cards | None = None, gone: Set[Record] = frozenset(), refuse: bool = False
    ) -> Ints:
        """Takes the knots out of their sums, changes them and puts them back. Returns pieces' tickets."""
        rows, cards = self.index.read(rows)
        before = self.index.places[rows].astype(np.int64)
        old = np.ones(len(cards.knots), bool)
        if new is not None:
            cards, old, known = _merged(cards, new)
            rows, before = np.append(rows, -1)[known], np.append(before, GONE)[known]
        reading = self._read(cards)
        if (before >= 0).any():
            self.places.sum(_only(reading.knots, cards, old), before.copy(), -1)
        kept = np.ones_like(old)
        if gone:
            kept = np.array([record not in gone for record in reading.records], bool)[reading.record_of]
        pieces = reading.tickets[: len(reading.knots.paths.owners)]
        footing = np.full(len(pieces), REFUSED) if refuse else ints(self.loose.footings(pieces.tolist()))
        footing[reading.record_of[~old & (cards.roles == FIRST)]] = UNTESTED
        footing[reading.record_of[~kept & (cards.roles != PULL)]] = REFUSED
        after = self._fold(_only(reading.knots, cards, kept), cards.where(kept), footing)
        self.index.write(rows, cards.where(kept), after)
        if gone:
            self._note_gaps(reading.knots, cards, kept, after)
        self._tell(reading, cards, old & _in_graph(before)[cards.knots], kept & _in_graph(after)[cards.knots])
        return pieces

    def _read(self, cards: Cards) -> _Reading:
        pulling, items = cards.roles == PULL, np.empty_like(cards.tickets)
        path_tickets, items[~pulling] = np.unique(cards.tickets[~pulling], return_inverse=True)
        pull_tickets, items[pulling] = np.unique(cards.tickets[pulling], return_inverse=True)
        path_records, pull_records = map(self._shelf.get_records, (path_tickets, pull_tickets))
        paths, pulls = self._codec.paths(path_records), self._codec.pulls(pull_records)
        paths = paths._replace(landmarks=self.atlas.slots(paths.landmarks))
        pulls = pulls._replace(landmarks=self.atlas.slots(pulls.landmarks))
        knots = Knots(starts_of(cards.counts), cards.roles, items, paths, pulls)
        tickets = np.concatenate([path_tickets, pull_tickets])
        return _Reading(path_records + pull_records, tickets, items + pulling * len(path_tickets), knots)

    def _note_gaps(self, knots: Knots, cards: Cards, kept: Bools, places: Ints) -> None:
        """A path is broken where a knot is left with one piece of two, and no claim takes over."""
        pieces = cards.roles != PULL
        broken = (cards.where(kept & pieces).counts == 1) & (places != PINNED)
        items = knots.items[~kept & pieces & broken[cards.knots]]
        self.gaps.update(knots.paths.landmarks[runs(knots.paths.landmark_starts, items)].tolist())

    def _fold(self, knots: Knots, cards: Cards, footing: Ints) -> Ints:
        """Returns where each knot now is."""
        count, piece = len(cards.keys), cards.roles != PULL

        def knots_with(entries: Bools) -> Bools:
            return np.bincount(cards.knots[entries], minlength=count) > 0

        def knots_with_piece(pieces: Bools) -> Bools:
            return np.bincount(cards.knots[piece], pieces[knots.items[piece]], count) > 0

        untested = knots_with_piece(footing == UNTESTED)
        gate.admit(self._group, knots.paths, footing, self.atlas.marks, self.scale)
        pinned = np.array([key in self._pinned for key in zip(*cards.keys.T.tolist(), strict=True)], bool)
        ready, led = ~pinned & ~knots_with_piece(footing != ACCEPTED), knots_with(cards.roles == FIRST)
        places = np.where(pinned, PINNED, np.where(ready & ~led & ~knots_with(~piece), TIP, OPEN))
        places[np.diff(knots.starts) == 0] = GONE
        # Two pieces that each agree with the map may still disagree on their pose, where a loop is open.
        self.places.add(
            knots, cards.keys, np.flatnonzero(ready & led), np.where(untested, self.scale, np.inf), places
        )
        return places

    def _tell(self, reading: _Reading, cards: Cards, were_shown: Bools, shown: Bools) -> None:
        """Notes the entries that come into the graph or leave it."""
        changed, paths = np.flatnonzero(were_shown != shown), reading.knots.paths
        columns = cards.tickets, cards.roles, reading.record_of, shown
        for ticket, role, n, comes in zip(*(column[changed].tolist() for column in columns), strict=True):
            if comes:
                record = reading.records[n]
                poses = (
                    ()
                    if role == PULL
                    else ((record.owner, int(paths.anchors[n])), (record.owner, record.last))
                )
                self.loose.show(ticket, role, record, poses)
            else:
                self.loose.hide(ticket, role)


def _merged(old: Cards, new: Cards) -> tuple[Cards, Bools, Ints]:
    """Both, with one card to a pose. Also which entries are old, and each card's position in `old`, or -1."""
    keys = np.concatenate([old.keys, new.keys])
    order = np.lexsort(keys.T[::-1])
    heads = np.diff(keys[order], axis=0, prepend=-1).any(axis=1)
    card_of = np.empty_like(order)
    card_of[order] = heads.cumsum() - 1
    knots = card_of[np.concatenate([old.knots, len(old.keys) + new.knots])]
    roles, tickets = np.concatenate([old.roles, new.roles]), np.concatenate([old.tickets, new.tickets])
    entries, firsts = np.argsort(knots * (PULL + 1) + roles, kind="stable"), order[heads]
    cards = Cards(keys[firsts], knots[entries], roles[entries], tickets[entries])
    return cards, entries < len(old.knots), np.where(firsts < len(old.keys), firsts, -1)


def _only(knots: Knots, cards: Cards, entries: Bools) -> Knots:
    starts = starts_of(np.bincount(cards.knots[entries], minlength=len(cards.keys)))
    return knots._replace(starts=starts, roles=knots.roles[entries], items=knots.items[entries])


def _in_graph(places: Ints) -> Bools:
    return (places == OPEN) | (places == PINNED)


def _batches(rows: Ints) -> list[Ints]:
    return [rows[start : start + BATCH_KNOTS] for start in range(0, len(rows), BATCH_KNOTS)]
