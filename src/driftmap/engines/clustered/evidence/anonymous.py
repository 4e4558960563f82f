"""Which sightings are behind each of a belief's private landmarks.

A losing place is one private landmark for all the robots that saw it, so it may need several rows. It gets as
few as can be: a row runs on until the same robot's next sighting that may be of another place with that id.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import groupby

from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import Claim, Kind
from driftmap.model.arrays import Ints
from driftmap.outliers.belief import Belief
from driftmap.outliers.reassigning import Reassignment

Row = tuple[int, int, int, int, int]  # Robot, first seq, last seq, tag, and the private landmark's id.
Moved = Sequence[tuple[Ints, Reassignment]]  # Each after its rows of robot, first and last seq.


def rows_of(parts: Iterable[tuple[Ints, Sequence[Claim]]], belief: Belief, moved: Moved = ()) -> list[Row]:
    """Sorted. `parts` are all that is in the belief: rows of robot, first and last seq, and their claims.

    Where several claims of a part name a tag, its sightings are in the first that holds it. The rows
    that have `moved` are in some part too, but mean another place than the rest of it.
    """
    private = {claim.name: names for claim, names in belief.anonymous.items()}
    if not (tags := {tag for names in private.values() for tag in names}):
        return []
    spans: dict[tuple[int, int], list[tuple[int, int, int]]] = defaultdict(list)
    for ranges, claims in parts:
        named = {
            tag: private.get(claim.name, {}).get(tag, tag)
            for tags_of in (_borrowed_by, _held_by)
            for claim in claims[::-1]
            for tag in tags & tags_of(claim)
        }
        for tag, name in named.items():
            rest = reduce(without_rows, (rows for rows, change in moved if change.landmark == tag), ranges)
            for robot, first, last in rest.tolist():
                spans[robot, tag].append((first, last, name))
    for ranges, change in moved:
        for robot, first, last in ranges.tolist():
            spans[robot, change.landmark].append((first, last, change.place))
    rows = []
    for (robot, tag), some in spans.items():
        for name, alike in groupby(sorted(some), key=lambda span: span[2]):
            run = list(alike)
            rows += [(robot, run[0][0], run[-1][1], tag, name)] * (name != tag)
    return sorted(rows)


def _borrowed_by(claim: Claim) -> set[int]:
    """A term with needs has sightings of its own, though it may only amend what others hold."""
    return (
        set(claim.table.rows[:, 1:][coordinates.named(claim.table.rows)].tolist()) if claim.table else set()
    )


def _held_by(claim: Claim) -> set[int]:
    if claim.body:
        return set(claim.body.landmarks.tolist())
    return set(claim.factor.landmarks) if claim.factor and claim.kind is not Kind.CONDITIONAL else set()
