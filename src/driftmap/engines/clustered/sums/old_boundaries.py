"""Earlier versions of boundary sides, which stay in use while the newest lacks a need.

A boundary is believed whole. An increment may give it a term whose path is in another sum, and get here
first. Then all its earlier terms would leave the belief, for good if the contact ended there.

Any two old boundaries are apart, or one has the other, since boundaries only grow and absorb each other.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from driftmap.engines.clustered.sums.coverage import rows_meet, without_rows
from driftmap.engines.clustered.sums.held import BOUNDARY, HeldSum
from driftmap.engines.clustered.wire.sums import Account, Head
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.messages import SumNews


@dataclass(frozen=True)
class OldBoundary:
    """All that one sum's boundary had at one time. It is stored and sent as a term for that sum would be."""

    body: bytes

    @classmethod
    def of(cls, held: HeldSum) -> "OldBoundary":
        return cls(Addressed(held.name, Head(held.dim, None), held.share(BOUNDARY)).to_bytes())

    @cached_property
    def term(self) -> Addressed:
        return Addressed.from_bytes(self.body)

    @cached_property
    def first_owner(self) -> int:
        return int(self.account.ranges[0, 0])

    @property
    def account(self) -> Account:
        return self.term.share.account


def earlier_boundaries(whole: SumNews) -> Iterator[OldBoundary]:
    """At the versions between that sum's bodies, the newest first."""
    if len(whole.bodies) < 2:
        return
    held = HeldSum.of(whole.sum, 0, whole.bodies[:1])  # That one may be a shift long.
    versions = [held.as_it_is()] if held.sizes[BOUNDARY] else []
    for body in whole.bodies[1:-1]:
        if held.add(0, [body], are_all=False).ranges[BOUNDARY]:
            versions.append(held.as_it_is())
    yield from map(OldBoundary.of, reversed(versions))


def standing_in(
    held: HeldSum, old_boundaries: Iterable[OldBoundary], is_backed: Callable[[OldBoundary], bool]
) -> list[OldBoundary]:
    """Those that have most of that sum's boundary, and whose needs are met."""
    boundary, found = held.account(BOUNDARY).ranges, list[OldBoundary]()
    owners = {*boundary[:, 0].tolist()}
    parts = (
        x for x in old_boundaries if x.first_owner in owners and rows_meet(x.account.ranges[:1], boundary)
    )
    for old_boundary in sorted(parts, key=lambda x: (-x.account.size, x.body)):
        rows = old_boundary.account.ranges
        is_apart = not any(rows_meet(rows, other.account.ranges) for other in found)
        if is_apart and not len(without_rows(rows, boundary)) and is_backed(old_boundary):
            found.append(old_boundary)
    return found
