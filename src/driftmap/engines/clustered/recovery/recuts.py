"""Cuts one life's raw piece wherever another life has cut the same path.

Only a living owner can cut its path again, and closures may name the cuts of both lives. But where a shorter
record begins a longer one, the rest of that is their difference: see `recovery/remainder.py`. That rest in
turn begins the other life's next piece, and so on until both segmentations have every cut.
"""

from collections import defaultdict
from collections.abc import Sequence, Set
from dataclasses import replace
from functools import lru_cache
from heapq import heapify, heappop, heappush
from math import comb

import numpy as np

from driftmap.engines.clustered.contract import Cover
from driftmap.engines.clustered.evidence.raw import Item, is_path
from driftmap.engines.clustered.recovery.remainder import rest_of
from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.engines.clustered.wire import pieces
from driftmap.gaussian import regular
from driftmap.gaussian.factor import Claim, Factor
from driftmap.geometry import GROUPS, Group

# Of a piece's first pose on a cut, and of the information on a tag that is left. A record's rounding then
# stays within a few hundredths of the rest's variance, which every answer allows for.
_LEAST_HOLD, _LEAST_LEFT = 0.1, 0.01
_MOST_CUTS = (
    500  # Some seconds of work. A belief bars an item by its identity, so all must stay in the cache.
)


def recuts(items: Sequence[Item], owners: Set[int]) -> tuple[dict[Item, Item], set[Item]]:
    """What is left of each of those robots' pieces after its last new cut, and the items that show it."""
    starts = defaultdict[tuple[int, int], list[Item]](list)  # By owner and first seq.
    for item in (x for x in items if x.owner in owners and x.author and x.rows and x.claims and not x.unsure):
        starts[item.owner, item.rows[0][1]].append(item)
    heapify(due := [start for start, some in starts.items() if len(some) > 1])
    rests, sources = dict[Item, Item](), set[Item]()
    while due and len(rests) < _MOST_CUTS:
        first, *others = sorted(starts[heappop(due)], key=lambda x: (x.size, x.rows, x.author))
        for piece in (x for x in others if x not in rests and _begins(first, x)):
            if not (rest := _after(piece, first)):
                continue
            rivals = starts[start := (rest.owner, rest.rows[0][1])]
            rests[piece] = next((x for x in rivals if x.rows == rest.rows and is_path(x)), rest)
            sources |= {piece, first}
            if rests[piece] is rest:
                rivals.append(rest)
                heappush(due, start)
    for piece in reversed(rests):
        rests[piece] = rests.get(rests[piece], rests[piece])
    return rests, sources


def _begins(first: Item, piece: Item) -> bool:
    """Whether it has just the first of that piece's measurements, with the same verdicts."""
    whole, part = piece.claims[0].factor, first.claims[0].factor
    if not (whole and part and whole.cubic is not None and first.author != piece.author):
        return False
    if not (is_path(piece) and part.anchor == whole.anchor and part.poses < whole.poses):
        return False
    later = np.array([[first.owner, first.rows[-1][2] + 1, piece.rows[-1][2]]])
    pairs = zip(piece.account.lists[:2], first.account.lists[:2], strict=True)
    is_part = set(part.landmarks) <= set(whole.landmarks) and (part.up is None or whole.up is not None)
    is_shorter = first.size < piece.size
    return is_part and is_shorter and all(np.array_equal(without_rows(a, later), b) for a, b in pairs)


@lru_cache(maxsize=4 * _MOST_CUTS)
def _after(piece: Item, first: Item) -> Item | None:
    """None if the two say too little of it."""
    whole, part = piece.claims[0].factor, first.claims[0].factor
    assert whole and part
    group = GROUPS[whole.landmark_values.shape[1]]
    if part.poses:
        claim = _after_path(group, piece.claims[0], whole, part)
    else:
        claim = _without_sighting(group, piece.claims[0], whole, part)
    if not (claim and claim.factor):
        return None
    ranges, rejected = (without_rows(rows, first.account.ranges) for rows in piece.account.lists[:2])
    account, anchor = piece.account._replace(ranges=ranges, listed_rejected=rejected), claim.factor.anchor
    old, start = piece.claims[0], first.claims[0]
    redundancy = max(old.redundancy - start.redundancy - group.dim * len(part.landmarks), 0)
    claim = replace(
        claim,
        misfit=old.misfit * redundancy / max(old.redundancy, 1),
        redundancy=redundancy,
        steps=max(old.steps - start.steps * len(part.poses), 1),
        trusted=old.trusted,
    )
    return replace(
        Item.of(piece.owner, None, account, [claim]),
        ties=tuple(tie for tie in piece.ties if tie[0] >= anchor[1]),
        goes_on_from=anchor,
        extent=piece.extent,
        author=piece.author,
    )


def _after_path(group: Group, claim: Claim, whole: Factor, part: Factor) -> Claim | None:
    if part.cubic is None:  # One step.
        part = replace(part, curve=np.zeros((group.dof,) * 2), cubic=np.zeros(comb(group.dof + 2, 3)))
    if whole.offsets is None or part.offsets is None:
        part = replace(part, offsets=None if whole.offsets is None else 0 * whole.offsets[: len(part.root)])
    (owner, anchor), (_, last) = *part.poses, *whole.poses
    rest, is_sure = rest_of(group, whole, part, anchor, _LEAST_HOLD)
    if not (rest and is_sure):
        return None
    piece = pieces.Piece(anchor + 1, last, Cover(taken_s=0.0), 0, rest, calibration=claim.calibration)
    return pieces.statements(group, owner, anchor + 1, last, pieces.draft(piece).body)[0].claim


def _without_sighting(group: Group, claim: Claim, whole: Factor, seen: Factor) -> Claim | None:
    """From its anchor. A piece's higher orders hardly feel one."""
    if len(seen.landmarks) != 1 or seen.up is not None:
        return None
    at = whole.landmarks.index(seen.landmarks[0])
    residual_of = group.polar_residual if seen.polar else group.point_residual
    residual, _, slope = residual_of(group.identity(), whole.landmark_values[at], seen.landmark_values[0])
    picked = np.eye(group.dim, len(whole.root), group.dof + at * group.dim)
    rows = seen.root @ slope @ picked @ regular.inverse(whole.root)
    if not np.linalg.norm(rows, 2) ** 2 < 1 - _LEAST_LEFT:
        return None
    left = regular.cholesky(np.eye(len(whole.root)) - rows.T @ rows)
    pull = whole.target - (seen.target - seen.root @ residual) @ rows
    return replace(claim, factor=replace(whole, root=left.T @ whole.root, target=regular.solve(left, pull)))
