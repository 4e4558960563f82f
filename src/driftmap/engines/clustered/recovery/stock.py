"""All that a belief is made from, apart from the robot's log: as a copy in memory, or as one note."""

from collections import Counter
from copy import copy
from typing import Any, NamedTuple, TypeVar

import msgspec

from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords, key_of
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.custodian import Custodian
from driftmap.engines.clustered.sums.delivery import Delivery
from driftmap.engines.clustered.sums.held import SIDES, HeldSum
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.sums.needs import Needs
from driftmap.engines.clustered.sums.old_boundaries import OldBoundary
from driftmap.engines.clustered.wire import retained_records, sums
from driftmap.engines.clustered.wire.drives import Drives
from driftmap.geometry import Group
from driftmap.model.messages import Change, Record, SumNews

T = TypeVar("T")


class _Stored(msgspec.Struct, array_like=True):
    sums: list[SumNews]
    receipts: list[bytes]
    void: set[Side]
    old_boundaries: list[bytes]
    records: list[Record]
    retained_records: list[Record]
    unsent: list[bytes]


class Stock(NamedTuple):
    holdings: Holdings
    raw: RawRecords
    retained_records: RetainedRecords
    delivery: Delivery

    def detached(self) -> "Stock":
        holdings = detached(self.holdings)
        holdings.lifting = [holdings.sums[held.name] for held in holdings.lifting]
        return Stock(holdings, detached(self.raw), detached(self.retained_records), detached(self.delivery))

    def to_bytes(self) -> bytes:
        holdings = self.holdings
        stored = _Stored(
            [_whole(held) for held in holdings.sums.values() if not held.term_start],
            holdings.receipts(),
            holdings.void,
            [old_boundary.body for old_boundary in holdings.old_boundaries],
            [record for records in self.raw.by_owner.values() for record in records],
            [*self.retained_records.records()],
            [pending.body for pending in self.delivery.pending.values()],
        )
        return msgspec.msgpack.encode(stored)

    @classmethod
    def from_bytes(cls, body: bytes, group: Group, robot: int, drives: Drives) -> "Stock":
        stored = msgspec.msgpack.decode(body, type=_Stored)
        holdings, raw = Holdings(robot), RawRecords(group)
        holdings.add(stored.sums)
        holdings.add_receipts(stored.receipts)
        holdings.add_old_boundaries(map(OldBoundary, stored.old_boundaries))
        for side in stored.void:
            holdings.annul(side)
        holdings.cast_out(drives)
        raw.cast_out(drives)
        raw.apply(Change([], stored.records))
        kept = RetainedRecords(
            group,
            robot,
            holdings,
            raw,
            {key_of(x): retained_records.to_bytes(x) for x in stored.retained_records},
        )
        kept.reconsider(())
        delivery = Delivery(robot, group.dim, holdings, Custodian((robot, 0), holdings))
        for term in stored.unsent:
            delivery.adopt(term, is_flooded=False)
        return cls(holdings, raw, kept, delivery)


def _whole(held: HeldSum) -> SumNews:
    inner, boundary = map(held.share, SIDES)
    inner = inner._replace(account=inner.account._replace(needs=held.tallies))
    return SumNews(held.name, held.version, (sums.encode(held.head, inner, boundary),), whole=True)


def detached(part: T) -> T:
    """A copy with containers of its own, so that later news leaves it alone."""
    twin = copy(part)
    vars(twin).update({name: _copied(value) for name, value in vars(part).items()})
    return twin


def _copied_counts(counts: Counter[T]) -> Counter[T]:
    """Each robot of the fleet has two, and their own `copy` takes ten times as long."""
    dict.update(twin := Counter.__new__(Counter), counts)
    return twin


def _copied(value: Any) -> Any:
    if isinstance(value, dict):
        twin = value.copy() if type(value) is not Counter else _copied_counts(value)
        if isinstance(next(iter(value.values()), None), dict | set | HeldSum):
            twin.update({key: _copied(each) for key, each in value.items()})
        return twin
    if isinstance(value, Needs):
        return detached(value)
    if isinstance(value, HeldSum):
        return value.in_reserve()
    return value.copy() if isinstance(value, set | list | Coverage | Issued) else value
