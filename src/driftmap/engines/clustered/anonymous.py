"""Which sightings are behind each of a belief's private landmarks.

A sum has one private landmark for all its robots and ranges, so a track may need several rows. It gets as few
as can be: a row runs on until the same robot's next sighting that may be of another landmark with that id.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby

from driftmap.gaussian.factor import Claim, Kind
from driftmap.model.arrays import Ints
from driftmap.outliers.belief import Belief

Row = tuple[int, int, int, int, int]  # Robot, first seq, last seq, tag, and the private landmark's id.


def rows_of(parts: Iterable[tuple[Ints, Sequence[Claim]]], belief: Belief) -> list[Row]:
    """Sorted. `parts` are all that is in the belief: rows of robot, first and last seq, and their claims.

    Where several claims of a part hold a tag, its sightings are in the first.
    """
    private = {
        (claim.name, tag): name
        for claim, tags in belief.anonymous.items()
        for tag, name in zip(tags, belief.private[claim], strict=True)
    }
    if not (tags := {tag for _, tag in private}):
        return []
    spans: dict[tuple[int, int], list[tuple[int, int, int]]] = defaultdict(list)
    for ranges, claims in parts:
        named = {tag: private.get((c.name, tag), tag) for c in claims[::-1] for tag in tags & _seen_in(c)}
        for tag, name in named.items():
            for robot, first, last in ranges.tolist():
                spans[robot, tag].append((first, last, name))
    rows = []
    for (robot, tag), some in spans.items():
        for name, alike in groupby(sorted(some), key=lambda span: span[2]):
            run = list(alike)
            rows += [(robot, run[0][0], run[-1][1], tag, name)] * (name != tag)
    return sorted(rows)


def _seen_in(claim: Claim) -> set[int]:
    if claim.body:
        return set(claim.body.landmarks.tolist())
    return set(claim.factor.landmarks) if claim.factor and claim.kind is not Kind.CONDITIONAL else set()
