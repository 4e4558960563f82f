"""Moves claims between the live graph and the places' sums."""

from collections.abc import Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, count, pairwise
from typing import BinaryIO

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Claim, Factor, PoseKey
from driftmap.graph.factor_arrays import Numbers
from driftmap.graph.folding import parcels, sums
from driftmap.graph.folding.knots import Knot, choose_hub, find_knots
from driftmap.graph.folding.shelf import Shelf
from driftmap.graph.folding.sums import PLACES, Change, Place
from driftmap.graph.problem import Folded, Problem, numbers_of
from driftmap.graph.ragged import ints, joined, runs, starts_of
from driftmap.graph.verdict import IN, NOWHERE, Verdict
from driftmap.model.arrays import Bools, Floats, Ints

WIDEST = 2.5  # A place may have this many times the landmarks of a knot that joins it.
BATCH_KNOTS = 600  # Summed at a time, which bounds the memory that summing takes.

Live = dict[tuple[int, ...], Claim]


@dataclass
class Handover:
    """What folding has put in the live graph since the last verdict. All of it is in, and already placed."""

    claims: set[Claim] = field(default_factory=set)
    # By pose: its value, and its frame as a node of the last verdict.
    poses: dict[PoseKey, tuple[Floats, int]] = field(default_factory=dict)


class Folder:
    """Edits `live`. Methods that take a problem and a verdict want the last ones."""

    def __init__(self, group: Group, robot: int, live: Live, file: BinaryIO) -> None:
        self._group, self._robot, self._live, self._shelf = group, robot, live, Shelf(file)
        self.places: dict[int, Place] = {}
        self.handover = Handover()
        self._by_hub: dict[int, list[Place]] = {}  # By the hub's first landmark.
        self._numbers = count()

    def stand_in(self, key: PoseKey) -> int | None:
        """A landmark that is rigid with a folded pose."""
        ticket = self._shelf.ticket_of(key)
        return None if ticket is None else self.places[self._shelf.get(ticket)[1]].hub[0]

    def unfold(self, keys: Iterable[PoseKey], problem: Problem, verdict: Verdict) -> None:
        """Brings back whichever of those poses are folded, with their factors."""
        if self.places:
            tickets = {ticket for key in keys if (ticket := self._shelf.ticket_of(key)) is not None}
            self._take_out(sorted(tickets), problem, verdict)

    def open_doubted(self, problem: Problem, verdict: Verdict) -> bool:
        """Unfolds what the verdict calls into question, so that it can be judged claim by claim."""
        if not self.places:
            return False
        doubted = verdict.standing != IN
        doubted[problem.claim_of[problem.term_factor[_disputed(problem, verdict)[problem.term_node]]]] = True
        numbers, keys = set[int](), list[PoseKey]()
        for claim in (problem.claims[i] for i in np.flatnonzero(doubted & problem.folded)):
            assert isinstance(claim, Folded)
            keys += claim.anchors
            numbers |= set() if claim.anchors else {claim.factors[0].anchor[1]}
        first = problem.pose_count - len(self.places)
        for node in (first + np.flatnonzero(verdict.frames[first : problem.pose_count] > 0)).tolist():
            place = self.places[problem.pose_key(node)[1]]
            if place.least < problem.pose_key(verdict.frames[node]):  # It may hold the frame's true origin.
                numbers.add(place.number)
        tickets = {ticket for number in numbers for ticket in self.places[number].tickets}
        tickets |= {ticket for key in keys if (ticket := self._shelf.ticket_of(key)) is not None}
        self._take_out(sorted(tickets), problem, verdict)
        return bool(tickets)

    def fold(self, problem: Problem, verdict: Verdict, changing: Set[PoseKey]) -> None:
        """Folds what it can of the claims that are in, but no pose that a change is about to name."""
        settled = verdict.standing == IN
        settled[[problem.position[claim] for claim in verdict.unsettled]] = False
        pinned = _disputed(problem, verdict) | (verdict.frames[: len(problem.keys)] == NOWHERE)
        pinned[verdict.frames[verdict.frames >= 0]] = True
        pinned[problem.nodes(changing & problem.node.keys())] = True
        robots = (problem.pose_key(node)[0] for node in range(problem.pose_count))
        pinned[: problem.pose_count] |= [robot in (self._robot, PLACES) for robot in robots]
        self._apply(
            self._shelve(list(find_knots(problem, settled, pinned)), problem, verdict), problem, verdict
        )

    def sharpen(self, problem: Problem, verdict: Verdict, drift_rad: float) -> tuple[Ints, Numbers, Floats]:
        """What `Problem.retune` needs to make the sums exact at the verdict's values.

        A place that has bent from its chart by more than that angle is summed again; others add tension.
        """
        sums = problem.anchor >= problem.pose_count - len(self.places)
        factors = np.flatnonzero(sums & (problem.rows > 0))
        places = [self.places[problem.pose_key(node)[1]] for node in problem.anchor[factors].tolist()]
        strayed, starts, bent_rad = _strayed(problem, verdict.values, factors)
        flat, more_pull = strayed.ravel().astype(np.float32), np.zeros(len(problem.pull))
        bounds = pairwise((starts * self._group.dim).tolist())
        pulls = [place.tension @ flat[start:end] for place, (start, end) in zip(places, bounds, strict=True)]
        more_pull[runs(problem.column_start, factors)] = joined(pulls)
        drifted = np.flatnonzero(bent_rad > drift_rad).tolist()
        self._apply([Change(places[i], fresh=True) for i in drifted], problem, verdict)
        fresh = {factors[i] + k: c.factors[0] for i in drifted for k, c in enumerate(places[i].claims)}
        more_pull[runs(problem.column_start, ints(fresh))] = 0.0
        return ints(fresh), numbers_of(list(fresh.values())), more_pull

    def _shelve(self, knots: list[Knot], problem: Problem, verdict: Verdict) -> Iterable[Change]:
        """Finds each knot a place, writes it to the shelf and takes its factors out of the live graph."""
        reach: dict[Place, set[int]] = {}
        homed = [(knot, place) for knot in knots if (place := self._home(knot, reach, problem, verdict))]
        if not homed:
            return ()
        anchors = np.array([self._where(place.anchor, problem, verdict)[0] for _, place in homed])
        sizes = ints([len(knot.poses) for knot, _ in homed])
        nodes, starts = ints(chain.from_iterable(knot.poses for knot, _ in homed)), starts_of(sizes).tolist()
        local = self._group.between(anchors.repeat(sizes, axis=0), verdict.values[nodes])
        claim_of, packed, keys = problem.claim_of.tolist(), [], []
        for i, (knot, _) in enumerate(homed):
            keys.append([problem.pose_key(node) for node in knot.poses])
            parts = [_part(problem.claims[claim_of[f]], (problem.factors[f],)) for f in knot.factors]
            packed.append(parcels.pack(self._group, parts, keys[i], local[starts[i] : starts[i + 1]]))
        try:
            tickets = self._shelf.put(packed, [place.number for _, place in homed])
        except OSError:  # A full disk costs speed and memory, never the answer.
            for place in reach:
                if not place.tickets:
                    self._close(place)
            return ()
        changes: dict[Place, Change] = {}
        for (knot, place), parcel, ticket, poses in zip(homed, packed, tickets, keys, strict=True):
            changes.setdefault(place, Change(place)).parcels.append(parcel)
            place.tickets.append(ticket)
            place.least = min(place.least, *poses)
            for key in poses:
                self._shelf.list_pose(key, ticket)
            for f in knot.factors:
                claim = self._live[problem.claims[claim_of[f]].name]
                rest = tuple(factor for factor in claim.factors if factor is not problem.factors[f])
                self._replace(claim, _part(claim, rest) if rest else None)
        return changes.values()

    def _home(
        self, knot: Knot, reach: dict[Place, set[int]], problem: Problem, verdict: Verdict
    ) -> Place | None:
        """The place that the knot widens least, or a new one. `reach` has each one's landmarks so far."""
        held = {
            tag
            for f in knot.factors
            if len(problem.factors[f].target)
            for tag in problem.factors[f].landmarks
        }
        best, fewest = None, len(held)
        for place in chain.from_iterable(self._by_hub.get(tag, ()) for tag in held):
            if held.issuperset(place.hub):
                if place not in reach:
                    reach[place] = set(place.claims[0].factors[0].landmarks)
                extra = len(held - reach[place])
                if extra < fewest and (not extra or len(reach[place]) + extra <= WIDEST * len(held)):
                    best, fewest = place, extra
        if best is None and (hub := choose_hub(problem, verdict.values, held)):
            node = knot.poses[0]
            best = Place(next(self._numbers), hub, problem.pose_key(node))
            self.places[best.number], reach[best] = best, set()
            self._by_hub.setdefault(hub[0], []).append(best)
            self.handover.poses[best.anchor] = verdict.values[node].copy(), verdict.frames[node]
        if best is not None:
            reach[best] |= held
        return best

    def _take_out(self, tickets: Sequence[int], problem: Problem, verdict: Verdict) -> None:
        changes: dict[Place, Change] = {}
        for ticket in tickets:
            parcel, number = self._shelf.get(ticket)
            place = self.places[number]
            place.tickets.remove(ticket)
            changes.setdefault(place, Change(place, sign=-1)).parcels.append(parcel)
            parts, keys, local = parcels.unpack(self._group, parcel)
            anchor, frame = self._where(place.anchor, problem, verdict)
            for key, value in zip(keys, self._group.compose(anchor, local), strict=True):
                self._shelf.forget_pose(key)
                self.handover.poses[key] = value, frame
            for part in parts:
                rest = self._live.get(part.name)
                self._replace(rest, _joined(part, rest))
        for place in [place for place in changes if not place.tickets]:
            del changes[place]
            self._close(place)
        self._apply(changes.values(), problem, verdict)

    def _batches(self, changes: Iterable[Change]) -> Iterator[list[Change]]:
        """Groups of changes, in which no place comes twice."""
        batch, size = [], 0
        for change in chain.from_iterable(map(self._read, changes)):
            batch.append(change)
            size += len(change.parcels) + 2
            if size >= BATCH_KNOTS:
                yield batch
                batch, size = [], 0
        if batch:
            yield batch

    def _read(self, change: Change) -> Iterator[Change]:
        """A fresh sum's parcels, a whole batch at a time; any other change as it is."""
        if not change.fresh:
            yield change
            return
        for start in range(0, len(change.place.tickets), BATCH_KNOTS):
            tickets = change.place.tickets[start : start + BATCH_KNOTS]
            yield Change(change.place, [self._shelf.get(ticket)[0] for ticket in tickets], fresh=not start)

    def _apply(self, changes: Iterable[Change], problem: Problem, verdict: Verdict) -> None:
        for batch in self._batches(changes):
            for claim in (claim for change in batch for claim in change.place.claims):
                self._replace(claim, None)
            sums.apply(self._group, batch, partial(self._locate, batch, problem, verdict))
            for claim in (claim for change in batch for claim in change.place.claims):
                self._replace(None, claim)

    def _locate(
        self, batch: list[Change], problem: Problem, verdict: Verdict, places: Ints, ids: Ints
    ) -> Floats:
        anchors = np.array([self._where(change.place.anchor, problem, verdict)[0] for change in batch])
        return self._group.to_local(
            anchors[places], verdict.values[problem.nodes(ids.tolist()), : self._group.dim]
        )

    def _close(self, place: Place) -> None:
        for claim in place.claims:
            self._replace(claim, None)
        del self.places[place.number]
        self._by_hub[place.hub[0]].remove(place)

    def _replace(self, old: Claim | None, new: Claim | None) -> None:
        if old is not None:
            self.handover.claims.discard(self._live.pop(old.name))
        if new is not None:
            self._live[new.name] = new
            self.handover.claims.add(new)

    def _where(self, key: PoseKey, problem: Problem, verdict: Verdict) -> tuple[Floats, int]:
        if key in self.handover.poses:
            return self.handover.poses[key]
        return verdict.values[problem.node[key]], verdict.frames[problem.node[key]]


def _strayed(problem: Problem, values: Floats, factors: Ints) -> tuple[Floats, Ints, Floats]:
    """Those factors' d by landmark, where each factor's start, and the angle by which each has bent."""
    dim, sizes = problem.group.dim, np.diff(problem.term_start)[factors]
    terms, starts = runs(problem.term_start, factors), starts_of(sizes)
    anchors, chart = values[problem.anchor[factors]].repeat(sizes, axis=0), problem.term_value[terms, :dim]
    strayed = problem.group.to_local(anchors, values[problem.term_node[terms], :dim]) - chart
    spread = chart - (np.add.reduceat(chart, starts[:-1]) / sizes[:, None]).repeat(sizes, axis=0)
    off, size = (np.add.reduceat(np.einsum("ni,ni->n", x, x), starts[:-1]) for x in (strayed, spread))
    return strayed, starts, np.sqrt(off / size)


def _disputed(problem: Problem, verdict: Verdict) -> Bools:
    """By node: the landmarks that clash, or that are hinges with a copy in another frame."""
    solved = problem if verdict.solution is None else verdict.solution.problem
    ids = {
        *chain.from_iterable(verdict.clashes.values()),
        *solved.keys[len(problem.keys) :],
    }
    disputed = np.zeros(len(problem.keys), dtype=bool)
    disputed[problem.nodes(ids)] = True
    return disputed


def _part(claim: Claim, factors: tuple[Factor, ...]) -> Folded:
    """Some of a claim's factors. Its misfit goes with the first of the whole claim's."""
    anchors = claim.anchors if isinstance(claim, Folded) else tuple(factor.anchor for factor in claim.factors)
    misfit, redundancy = (claim.misfit, claim.redundancy) if factors[0] is claim.factors[0] else (0.0, 0)
    return Folded(claim.name, claim.kind, factors, misfit, redundancy, claim.trusted, claim.tag, anchors)


def _joined(part: Folded, rest: Claim | None) -> Claim:
    """Two parts of a claim as one, which is a plain claim again once it has all its factors."""
    factors, misfit, redundancy = part.factors, part.misfit, part.redundancy
    if rest is not None:
        factors = tuple(sorted(rest.factors + factors, key=lambda factor: part.anchors.index(factor.anchor)))
        misfit, redundancy = misfit + rest.misfit, redundancy + rest.redundancy
    if len(factors) == len(part.anchors):
        return Claim(part.name, part.kind, factors, misfit, redundancy, part.trusted, part.tag)
    return Folded(part.name, part.kind, factors, misfit, redundancy, part.trusted, part.tag, part.anchors)
