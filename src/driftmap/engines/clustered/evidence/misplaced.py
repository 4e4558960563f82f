"""Terms that a sum has at the wrong one of a tag's two places.

A few far sightings can't show a small move, so their term is added to those of the other place. Once the tag
is disputed, that bends the map. So the keepers of such a term flood its receipt, and every belief then gives
it the place that it fits. Terms that follow each other along a path saw one track, and go together.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.evidence.hanging import meets
from driftmap.engines.clustered.evidence.raw import Item, conditional_in
from driftmap.engines.clustered.sums.coverage import Coverage, united
from driftmap.engines.clustered.sums.held import SIDES
from driftmap.engines.clustered.sums.holdings import Side
from driftmap.engines.clustered.sums.shape import SAME_PLACE_M, Shape
from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.table import Row, Table
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.belief import Belief
from driftmap.outliers.reassigning import Reassignment

_ROUNDING = 1.0  # In χ². A term that says next to nothing of the tag stays.


class Places(NamedTuple):
    """A tag that some sums have at one place, and that is at another too."""

    tag: int
    other: int  # That variable's id.
    hosts: dict[Side, Claim]
    landmarks: Ints  # Of those sums.
    points: Floats  # (2, landmarks, dim): with the tag at their place, and at the other.

    @property
    def are_close(self) -> bool:
        """Otherwise no term of the one place passes the test of a sum that has the other."""
        return bool(np.linalg.norm(self.points[0] - self.points[1]) < SAME_PLACE_M)

    def misplaced(self, terms: Iterable[Shape]) -> Iterator[list[Shape]]:
        """The runs of those terms that fit the other place better."""
        held = (x for x in terms if self.tag in x.informed and np.isin(x.landmarks, self.landmarks).all())
        for run in _runs(held):
            here, there = (sum(_chi2(x.table, self.landmarks, points) for x in run) for points in self.points)
            if here - there > _ROUNDING:
                yield run


def places_in(choice: Choice, belief: Belief) -> list[Places]:
    names, found = defaultdict[int, set[int]](set), list[Places]()
    private = {claim.name: own for claim, own in belief.anonymous.items()}
    for tag, name in (pair for own in private.values() for pair in own.items()):
        names[tag] |= {tag, name}
    hosts = defaultdict[tuple[int, int], dict[Side, Claim]](dict)
    for side, _, claims, _ in choice.parts if names else ():
        for claim in claims[::-1]:
            if isinstance(side, tuple) and claim.table and claim not in belief.waiting:
                for tag in np.intersect1d([*names], _landmarks_of(claim.table)).tolist():
                    hosts[tag, private.get(claim.name, {}).get(tag, tag)][side] = claim
    for (tag, here), own in sorted(hosts.items()):
        if not (frame := belief.frame_of(here)):
            continue
        ids = np.unique(np.concatenate([_landmarks_of(x.table) for x in own.values() if x.table]))
        # Its neighbours may be in two places too, and are taken where those sums have them.
        theirs = {x: name for host in own.values() for x, name in private.get(host.name, {}).items()}
        meant = ints(theirs.get(x, x) for x in ids.tolist())
        is_held = belief.holds_in(meant, frame) | (ids == tag)
        ids, meant = ids[is_held], meant[is_held]
        for other in (x for x in sorted(names[tag] - {here}) if belief.frame_of(x) == frame):
            points = np.stack(
                [belief.landmarks(np.where(ids == tag, x, meant), frame) for x in (here, other)]
            )
            found.append(Places(tag, other, own, ids, points))
    return found


def parting_joints(choice: Choice, belief: Belief) -> set[Side | Item]:
    """The flooded joints whose two sides have been given different places of a tag.

    The judge sees only the sides, and one with few tags may fit either place. But the joint was fitted to
    both with one place for each tag, so it can't suit them unless all three make one claim.
    """
    private = {claim.name: own for claim, own in belief.anonymous.items()}
    sides = [
        (x.account, c.name, c.body.landmarks) for x in choice.parts for c in x.claims if private and c.body
    ]
    found = set[Side | Item]()
    for joint, _, claims, _ in choice.parts if private else ():
        if isinstance(joint, Item) and joint.shape and claims and claims[0].kind is Kind.AMENDMENT:
            places = {
                (tag, private.get(name, {}).get(tag, tag))
                for account, name, tags in sides
                if meets(account, joint.needs)
                for tag in np.intersect1d(tags, joint.shape.informed).tolist()
            }
            found.update([joint] * (len(places) > len(dict(places))))
    return found


def reassignments(
    choice: Choice, belief: Belief, places: Sequence[Places]
) -> list[tuple[Ints, Reassignment]]:
    """Each after the rows of its seqs."""
    found = _of_terms(choice, [each for each in places if each.are_close])
    hosts = {change.host for _, change in found}
    strays = {pair[1].host: pair for pair in _of_tables(choice, belief, places) if pair[1].host not in hosts}
    return [*found, *strays.values()]


def _of_terms(choice: Choice, places: Sequence[Places]) -> list[tuple[Ints, Reassignment]]:
    """For the terms in use with a receipt. A term is moved once at most."""
    sums, found, moved = choice.holdings.sums, list[tuple[Ints, Reassignment]](), set[Shape]()
    in_use = set(choice.sides) if places else set()
    for each in places:
        hosts = {
            term.shape(term.term_side): host
            for (name, side), host in each.hosts.items()
            if side in SIDES
            for term in sums[name].lifted[side]
            if (term.name, term.term_side) in in_use
        }
        for run in each.misplaced([term for term in hosts if term not in moved]):
            moved.update(run)
            for term in run:
                ranges = term.share.account.ranges
                pins = [*_conditionals_on(choice, ranges)]
                found.append((ranges, Reassignment(hosts[term], term.table, each.tag, each.other, pins)))
    return found


def _of_tables(
    choice: Choice, belief: Belief, places: Sequence[Places]
) -> Iterator[tuple[Ints, Reassignment]]:
    """For whole tables that fit either place, as one of two tags may, and whose joints say which.

    A joint is made from one fit of the path on both its sides, with one place for each tag.
    """
    private = {claim.name: own for claim, own in belief.anonymous.items()}
    for each in places:
        for host in dict.fromkeys(each.hosts.values()):
            if not (host.body and host.table and np.isin(_landmarks_of(host.table), each.landmarks).all()):
                continue
            here, there = (_chi2(host.table, each.landmarks, points) for points in each.points)
            if there - here > gate(each.points.shape[-1]):
                continue
            ranges = united([part.account.ranges for part in choice.holding({host})])
            joints = _joints_on(choice, ranges, host.body.landmarks)
            if {private.get(x.name, {}).get(each.tag, each.tag) for x in joints} == {each.other}:
                own = Coverage.of(ranges)
                pins = [x.claims[0] for x in choice.items if conditional_in(x) and own.meets(x.needs)]
                yield ranges, Reassignment(host, host.table, each.tag, each.other, pins)


def _joints_on(choice: Choice, ranges: Ints, tags: Ints) -> Iterator[Claim]:
    """The amendments that need some of that path, and name all those tags."""
    path = Coverage.of(ranges)
    for part in (part for part in choice.parts if path.meets(part.account.needs.tolist())):
        for claim in part.claims:
            if (
                claim.kind is Kind.AMENDMENT
                and claim.table
                and np.isin(tags, _landmarks_of(claim.table)).all()
            ):
                yield claim


def _conditionals_on(choice: Choice, ranges: Ints) -> Iterator[Claim]:
    for item in (item for item in choice.items if item.owner == ranges[0, 0] and item.needs):
        needs = item.account.needs
        if needs[:, 1].min() <= ranges[-1, 2] and ranges[0, 1] <= needs[:, 2].max():
            yield from (claim for claim in item.claims if claim.kind is Kind.CONDITIONAL)


def _runs(terms: Iterable[Shape]) -> list[list[Shape]]:
    """A joint needs the pieces on both sides, so their spans overlap."""

    def span(term: Shape) -> tuple[int, int, int]:
        rows = np.vstack([term.share.account.ranges, term.share.account.needs])
        seqs = rows[rows[:, 0] == rows[0, 0], 1:]
        return int(rows[0, 0]), int(seqs.min()), int(seqs.max())

    runs, end = list[list[Shape]](), (-1, 0)
    for term in sorted(terms, key=span):
        owner, first, last = span(term)
        if (owner, first) > end:
            runs.append([])
        runs[-1].append(term)
        end = max(end, (owner, last))
    return runs


def _landmarks_of(table: Table) -> Ints:
    return table.rows[:, 1:][coordinates.named(table.rows)]


def _chi2(table: Table, landmarks: Ints, points: Floats) -> float:
    """But for a constant, and for what no shape shows."""
    is_shape = (table.rows[:, 0] != Row.SEEN) & ~coordinates.is_vertical(table.rows)
    rows, gaps = table.rows[is_shape], np.zeros(len(table.rows))
    values = coordinates.linearised(rows, landmarks, points)[0]
    gaps[is_shape] = coordinates.difference(rows, values, table.nominal[is_shape])
    i, j = table.pairs.T
    return float((2 - (i == j)) * table.information @ (gaps[i] * gaps[j]) - 2 * table.vector @ gaps)
