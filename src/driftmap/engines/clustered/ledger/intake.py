"""Takes other robots' pieces and pulls into the graph: folded where that pays, and else as claims."""

from dataclasses import replace
from typing import BinaryIO

import numpy as np

from driftmap.engines.clustered.ledger.batch import Batch, Decoder
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Kind
from driftmap.graph.folding.bulk import Arrivals
from driftmap.graph.map_graph import MapGraph
from driftmap.model.messages import Record


class Intake:
    """A pull with parts at several poses waits as one claim. Once it is in, its first part is folded."""

    def __init__(self, graph: MapGraph, shelf: BinaryIO) -> None:
        self._graph, self._shelf = graph, shelf
        self.folds = False
        self._unfolded: dict[Record, Claim] = {}  # Until it folds: the claims that it then will.
        self._undivided: dict[Record, Claim] = {}  # Pulls of several parts,
        self._divisible: list[Record] = []  # and those of them that the last belief had in.

    def start_folding(self) -> None:
        self.folds = True
        for claim in self._unfolded.values():
            self._graph.remove(claim)
        self._graph.start_folding(Decoder(self._graph.group), self._shelf)
        self._fold(list(self._unfolded))
        self._unfolded = {}

    def change(self, old: Batch | None, new: Batch | None) -> None:
        going = None if old is None else self._remove(old)
        coming = None if new is None else self._add(new)
        if self.folds:
            self._send(going, coming)

    def note(self, belief: Belief) -> None:
        if self.folds:
            self._divisible = [
                record for record, claim in self._undivided.items() if claim not in belief.waiting
            ]

    def divide(self) -> None:
        """It changes the graph, though not the belief, so call it when the next is needed anyway."""
        records, self._divisible = [record for record in self._divisible if record in self._undivided], []
        for claim in map(self._undivided.pop, records):
            self._graph.remove(claim)
            self._graph.add(_rest_of(claim))
        self._fold(records)

    def _fold(self, records: list[Record]) -> None:
        if records:
            batch = Batch(self._graph.group, records)
            self._send(None, batch.arrivals(batch.has_claim))

    def _send(self, old: Arrivals | None, new: Arrivals | None) -> None:
        """A pose that opens a run stays in the graph, since the closures near it lean on it."""
        for some, count in (old, -1), (new, 1):
            if some is not None:
                opening = np.flatnonzero(some.paths.anchors == some.paths.firsts)
                records = [some.records[i] for i in np.intersect1d(opening, some.chosen).tolist()]
                self._graph.pin([(record.owner, record.first) for record in records], count)
        self._graph.fold(old, new)

    def _add(self, batch: Batch) -> Arrivals:
        for i, claim in batch.claims(~(batch.foldable & self.folds)):
            self._graph.add(claim)
            if batch.foldable[i]:
                self._unfolded[batch.records[i]] = claim
            elif claim.kind is Kind.PULL and batch.small[i]:
                self._undivided[batch.records[i]] = claim
        return batch.arrivals(batch.foldable & self.folds)

    def _remove(self, batch: Batch) -> Arrivals:
        folded = batch.foldable & self.folds
        for i, claim in batch.claims(~folded):
            held = self._unfolded.pop(batch.records[i], None) or self._undivided.pop(batch.records[i], None)
            folded[i] = not held and claim.kind is Kind.PULL and batch.small[i]
            self._graph.remove(_rest_of(claim) if folded[i] else claim)
        return batch.arrivals(folded)


def _rest_of(pull: Claim) -> Claim:
    return replace(pull, name=(*pull.name, 1), factors=pull.factors[1:])
