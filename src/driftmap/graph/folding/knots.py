"""Keeps each knot where it belongs: in a place's sum, or else in the graph."""

from collections.abc import Container, Iterable, Set
from typing import BinaryIO, NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import PoseKey
from driftmap.graph.folding import gate
from driftmap.graph.folding.atlas import Atlas
from driftmap.graph.folding.bulk import FIRST, PULL, Arrivals, Codec, Knots, Paths, Pulls, joined
from driftmap.graph.folding.gate import ACCEPTED, REFUSED, UNTESTED
from driftmap.graph.folding.index import GONE, OPEN, PINNED, TIP, Cards, Index
from driftmap.graph.folding.loose import LooseRecords
from driftmap.graph.folding.places import Places
from driftmap.graph.folding.shelf import Shelf
from driftmap.graph.tools.ragged import ints, runs, starts_of
from driftmap.model.arrays import Bools, Ints
from driftmap.model.messages import Record

BATCH_KNOTS = 1024  # Read at a time, which bounds the memory that they take.


class _Reading(NamedTuple):
    """The records that some cards name, paths first."""

    records: list[Record]
    path_tickets: Ints
    knots: Knots

    @property
    def record_of(self) -> Ints:
        """By entry."""
        return self.knots.items + (self.knots.roles == PULL) * len(self.path_tickets)


class KnotKeeper:
    """A knot is folded if no claim pins its pose, its pieces are accepted, and it has a place to go."""

    def __init__(self, group: Group, codec: Codec, file: BinaryIO, pinned: Container[PoseKey]) -> None:
        self._group, self._codec, self._pinned, self._shelf = group, codec, pinned, Shelf(file)
        self.index, self.atlas, self.loose = Index(self._shelf), Atlas(group.dim), LooseRecords(codec)
        self.places = Places(group, self.atlas)
        self.scale = 1.0  # How many times the stated variance the data show.
        self.gaps: set[int] = set()  # The slots of the landmarks of pieces whose removal broke a path.

    def change(self, old: Arrivals | None, new: Arrivals | None) -> None:
        """No record may be in both."""
        keys = [some.entries()[0] for some in (old, new) if some is not None]
        gone = frozenset(old.records[i] for i in old.chosen.tolist()) if old is not None else frozenset()
        self._rearrange(self.index.rows_of(np.concatenate(keys)), new, gone)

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

    def _rearrange(
        self, rows: Ints, new: Arrivals | None = None, gone: Set[Record] = frozenset(), refuse: bool = False
    ) -> Ints:
        """Takes the knots out of their sums, changes them and puts them back. Returns pieces' tickets."""
        rows, cards = self.index.read(rows)
        before = self.index.places[rows].astype(np.int64)
        old = np.ones(len(cards.knots), bool)
        reading = self._read(cards)
        if new is not None:
            cards, reading, old, known = self._with_new(cards, reading, new)
            rows, before = np.append(rows, -1)[known], np.append(before, GONE)[known]
        if (before >= 0).any():
            self.places.sum(_only(reading.knots, cards, old), before.copy(), -1)
        kept = np.ones_like(old)
        if gone:
            kept = np.array([record not in gone for record in reading.records], bool)[reading.record_of]
        pieces = reading.path_tickets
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
        paths, pulls = self._in_slots(self._codec.paths(path_records), self._codec.pulls(pull_records))
        knots = Knots(starts_of(cards.counts), cards.roles, items, paths, pulls)
        return _Reading(path_records + pull_records, path_tickets, knots)

    def _with_new(self, cards: Cards, old: _Reading, new: Arrivals) -> tuple[Cards, _Reading, Bools, Ints]:
        """Shelves them. Also returns which entries are old, and each card's old position, or -1."""
        (keys, roles, of), tickets = new.entries(), np.full(len(new.records), -1)
        tickets[new.chosen] = self._shelf.put_records([new.records[i] for i in new.chosen.tolist()])
        known, split, chosen = old.knots, len(new.paths.owners), new.chosen[of]
        old_split, paths, pulls = len(known.paths.owners), *self._in_slots(new.paths, new.pulls)
        items = np.append(
            known.items, chosen + np.where(roles == PULL, len(known.pulls.owners) - split, old_split)
        )
        both, entries, positions = _merged(cards, Cards(keys, np.arange(len(keys)), roles, tickets[chosen]))
        knots = Knots(
            starts_of(both.counts),
            both.roles,
            items[entries],
            joined(known.paths, paths),
            joined(known.pulls, pulls),
        )
        reading = _Reading(
            [*old.records[:old_split], *new.records[:split], *old.records[old_split:], *new.records[split:]],
            np.append(old.path_tickets, tickets[:split]),
            knots,
        )
        return both, reading, entries < len(cards.knots), positions

    def _in_slots(self, paths: Paths, pulls: Pulls) -> tuple[Paths, Pulls]:
        slots, split = self.atlas.slots(np.append(paths.landmarks, pulls.landmarks)), len(paths.landmarks)
        return paths._replace(landmarks=slots[:split]), pulls._replace(landmarks=slots[split:])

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


def _merged(old: Cards, new: Cards) -> tuple[Cards, Ints, Ints]:
    """Both, with one card to a pose. Also each entry's position in both, and each card's in `old` or -1."""
    keys = np.concatenate([old.keys, new.keys])
    order = np.lexsort(keys.T[::-1])
    heads = np.diff(keys[order], axis=0, prepend=-1).any(axis=1)
    card_of = np.empty_like(order)
    card_of[order] = heads.cumsum() - 1
    knots = card_of[np.concatenate([old.knots, len(old.keys) + new.knots])]
    roles, tickets = np.concatenate([old.roles, new.roles]), np.concatenate([old.tickets, new.tickets])
    entries, firsts = np.argsort(knots * (PULL + 1) + roles, kind="stable"), order[heads]
    cards = Cards(keys[firsts], knots[entries], roles[entries], tickets[entries])
    return cards, entries, np.where(firsts < len(old.keys), firsts, -1)


def _only(knots: Knots, cards: Cards, entries: Bools) -> Knots:
    starts = starts_of(np.bincount(cards.knots[entries], minlength=len(cards.keys)))
    return knots._replace(starts=starts, roles=knots.roles[entries], items=knots.items[entries])


def _in_graph(places: Ints) -> Bools:
    return (places == OPEN) | (places == PINNED)


def _batches(rows: Ints) -> list[Ints]:
    return [rows[start : start + BATCH_KNOTS] for start in range(0, len(rows), BATCH_KNOTS)]
