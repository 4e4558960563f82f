"""Earlier versions of boundary sides, which stay in use while the newest lacks a need.

A boundary is believed whole. An increment may give it a term whose path is in another sum, and get here
first. Then all its earlier terms would leave the belief, for good if the contact ended there.

Any two formers are apart, or one has the other, since boundaries only grow and absorb each other.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from driftmap.engines.clustered.sums.coverage import Coverage, without_rows
from driftmap.engines.clustered.sums.held import BOUNDARY, HeldSum
from driftmap.engines.clustered.wire.sums import Head, Rows
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.messages import SumNews


@dataclass(frozen=True)
class Former:
    """All that one sum's boundary had at one time. It is stored and sent as a term for that sum would be."""

    body: bytes

    @classmethod
    def of(cls, held: HeldSum) -> "Former":
        return cls(Addressed(held.name, Head(held.dim, None), held.share(BOUNDARY)).to_bytes())

    @cached_property
    def term(self) -> Addressed:
        return Addressed.from_bytes(self.body)

    @cached_property
    def rows(self) -> Rows:
        return self.term.share.account.ranges.tolist()

    @cached_property
    def needs(self) -> Rows:
        return self.term.share.account.needs.tolist()


def earlier_boundaries(whole: SumNews) -> Iterator[Former]:
    """At the versions between that sum's bodies."""
    held = HeldSum(whole.sum)
    for body in whole.bodies[:-1]:
        if held.add(0, [body], are_all=False).ranges[BOUNDARY]:
            yield Former.of(held)


def standing_in(held: HeldSum, formers: Iterable[Former], met: Coverage) -> list[Former]:
    """Those that have most of that sum's boundary, and whose needs are met."""
    boundary, taken, found = held.account(BOUNDARY).ranges, Coverage(), []
    for former in sorted(formers, key=lambda x: (-x.term.share.account.size, x.body)):
        is_part = not len(without_rows(former.term.share.account.ranges, boundary))
        if is_part and met.has_all(former.needs) and taken.take(former.rows):
            found.append(former)
    return found
