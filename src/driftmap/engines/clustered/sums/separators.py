"""Sums that hold only the forces of closures between two other sums.

A closure's term is a force that was made from two paths, and it is wrong beside only one of them. If one sum
has both paths, the term goes into that sum. Otherwise it needs both. In a place's own boundary such a need
would cost the joints there whenever the other sum is late, so each pair of sums has a *separator sum* for
these terms. It has only a boundary side, and nothing needs it.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.engines.clustered.sums.held import BOUNDARY, INNER, SIDES, HeldSum
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.wire.sums import Account, merged_rows
from driftmap.model.arrays import Ints


def is_separator(held: HeldSum) -> bool:
    return not held.sizes[INNER] and bool(held.sizes[BOUNDARY]) and not len(held.shape(BOUNDARY).informed)


def side_with(holdings: Holdings, measurement: Sequence[int], landmarks: Ints) -> Side | None:
    """The side that has that robot and seq, which was measured near those landmarks."""
    robot, seq = measurement
    row = np.array([[robot, seq, seq]])
    near = [held for _, held in holdings.holding(landmarks)]
    for some in (near, holdings.sums.values()) if holdings.has(robot, seq, seq) else ():
        for held, side in ((held, side) for held in some for side in SIDES):
            if not len(without_rows(row, held.account(side).ranges_near(row))):
                return held.name, side
    return None


def between(holdings: Holdings, places: Iterable[HeldSum]) -> Iterator[HeldSum]:
    """The separator sums that need nothing beyond those sums, largest first."""
    rows = [held.account(side).ranges for held in places for side in SIDES]
    ranges = merged_rows(np.concatenate([Account.empty().ranges, *rows]), False)
    bare = (held for held in holdings.sums.values() if not held.sizes[INNER])
    for held in sorted(bare, key=lambda held: (held.sizes[BOUNDARY], held.name), reverse=True):
        if not len(without_rows(held.account(BOUNDARY).needs, ranges)) and is_separator(held):
            yield held


def places_of(holdings: Holdings, separator: HeldSum) -> list[HeldSum]:
    """The sums that it needs. They may have been absorbed since, by each other too."""
    needs, places = separator.account(BOUNDARY).needs, []
    for _, held in holdings.holding(separator.shape(BOUNDARY).landmarks):
        if any(not np.array_equal(without_rows(needs, held.account(x).ranges), needs) for x in SIDES):
            places.append(held)
    return places


def lies_within(separator: HeldSum, place: HeldSum) -> bool:
    return not len(without_rows(separator.account(BOUNDARY).needs, place.account(INNER).ranges))
