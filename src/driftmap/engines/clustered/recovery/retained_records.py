"""Records that have been replaced or withdrawn, and whose successors are not held yet.

One change travels as several messages, and its owner may die after any of them. So what a record said stays
evidence here until the live records and the sums say it all. A retained record is kept in the archive and in
the notes, since either may be lost. If its owner can't make up for it, one holder floods it in its own name,
so that a whole group has the same evidence. In mid-shift news is slow, so turns for withdrawn terms are long.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from dataclasses import replace
from functools import partial
from itertools import chain
from math import inf, log2
from typing import NamedTuple

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.evidence.raw import (
    Item,
    RawRecords,
    brought_by,
    is_pull,
    items_in,
    named_by,
)
from driftmap.engines.clustered.recovery.segmentations import fullest
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.copies import survey_of
from driftmap.engines.clustered.wire.topics import (
    CAMERA_TOPICS,
    OLD_BOUNDARY_TOPICS,
    RECEIPT_TOPICS,
    VOID_TOPICS,
    dimension_of_topic,
    topic_of,
)
from driftmap.gaussian.factor import PoseKey
from driftmap.geometry import Group
from driftmap.model.messages import Change, Record
from driftmap.model.ranges import numbers_in, within

NOTE = b"relic"
_FOR_GOOD = *VOID_TOPICS, *RECEIPT_TOPICS
TURN_S = 2.0  # Holders take turns by id, twice as many in each, so that few flood the same retained record.
MEASURING_TURN_S = 60.0
_REVIEWED_PER_S = 500  # Records, of owners that are still sending. That is a few hundredths of a core.


class RetainedStep(NamedTuple):
    drafts: list[Draft]
    notes: dict[bytes, bytes | None]


class RetainedRecords:
    def __init__(
        self, group: Group, robot: int, holdings: Holdings, raw: RawRecords, notes: Mapping[bytes, bytes]
    ) -> None:
        self._group, self._robot, self._holdings, self._raw = group, robot, holdings, raw
        self._topic = topic_of(Subject.RETAINED, group.dim)
        self._kept: dict[int, dict[Record, list[Item]]] = {}  # By owner.
        self._noted: set[Record] = set()
        self._flooded: dict[Record, set[int]] = {}  # By whom.
        self._offered: dict[Record, list[Item]] = {}  # The same. One that is of no use yet may come to be.
        self._passed: dict[Record, list[Item]] = {}  # Pulls that are left out.
        self._orphaned_s: dict[int, float] = {}  # By owner: since when it is of no help.
        self._is_at_rest = True
        self._done: dict[int, tuple[int, int]] = {}  # By owner: what it had shared when it was last done.
        self._reviewed: dict[tuple[int, ...], object] = {}  # By owners: what was held at their last review.
        self._reviewed_s: dict[int, float] = {}  # By owner.
        self._pins_given: tuple[frozenset[int], int, frozenset[int]] | None = None
        self.version, self.wake_s = 0, inf
        self.new_tags: Callable[[], set[int]] = set  # Those that path has passed since the pulls were made.
        for key in [key for key in notes if key.startswith(NOTE)]:
            if dimension_of_topic((record := retained_records.from_bytes(notes[key])).topic) == group.dim:
                self._noted.add(record)
                self._keep(record, items_in(group, record))

    def absorb(self, change: Change) -> None:
        """Call it before the raw records change."""
        for record in (record for record in change.removed if record.body and record.topic not in _FOR_GOOD):
            if record.topic == self._topic:
                self._flooded[retained_records.from_bytes(record.body)].discard(record.owner)
            elif record.topic not in (*CAMERA_TOPICS, *OLD_BOUNDARY_TOPICS):
                items = self._raw.by_owner[record.owner][record]
                if record.owner != self._robot or self._are_dear(items):
                    self._keep(record, items)
        for record in (record for record in change.added if record.body and record.topic == self._topic):
            self._flooded.setdefault(retained := retained_records.from_bytes(record.body), set()).add(
                record.owner
            )
            if retained not in self._kept.get(retained.owner, ()):
                self._keep(retained, self._raw.items_in(retained))
            self._offered[retained] = self._kept[retained.owner][retained]

    def _are_dear(self, own: list[Item]) -> bool:
        """Whether they may have measurements that the robot can't share again.

        Its log may end before raw ones, or be cast out. And a closure can't be agreed again without its peer.
        """
        logged, is_summed = self._holdings.logged, self._holdings.meets
        return any(x.is_inherited for x in own) or any(
            _is_force(x) and not is_summed(x.rows) if x.shape else x.rows and x.rows[-1][2] > logged
            for x in own
        )

    def reconsider(self, spared: Iterable[Record]) -> None:
        """Other authors have been cast out, so these records may have lost their successors."""
        self._reviewed = {}
        for record in {*self.records(), *self._offered, *spared}:
            if dimension_of_topic(record.topic) == self._group.dim:
                self._keep(record, self._raw.items_in(record))
        self._offered = {record: self._kept[record.owner][record] for record in self._offered}

    def items(self) -> list[Item]:
        """Oldest first."""
        return _items_of(self._kept)

    @property
    def last_own(self) -> int:
        """The highest of the robot's own seqs in any."""
        own = self._kept.get(self._robot, {}).values()
        return max((items[0].extent[1] for items in own if items and items[0].extent), default=-1)

    def records(self) -> set[Record]:
        return {record for records in self._kept.values() for record in records}

    def of(self, owner: int) -> Mapping[Record, list[Item]]:
        return self._kept.get(owner, {})

    def pins_of(self, robot: int) -> set[int]:
        """The poses of that robot's that measurements and pulls name."""
        return {pose for owner, pose in named_by(self.items()) if owner == robot}

    def with_pins(self, live: frozenset[int]) -> frozenset[int]:
        """Those pins of the robot's, and the ones that these name. It is one object while both stay."""
        if not (given := self._pins_given) or given[0] is not live or given[1] != self.version:
            more = self.pins_of(self._robot)
            given = self._pins_given = live, self.version, live if more <= live else live | more
        return given[2]

    def look(self) -> bool:
        """Sets aside the pulls that new path has passed. Returns whether that changes what is retained."""
        held = chain(self._offered.items(), *(records.items() for records in self._kept.values()))
        pulls = self._passed | {record: items for record, items in held if any(map(is_pull, items))}
        tags, before = self.new_tags() if pulls else set(), self.version
        for record, items in pulls.items():
            if any(x.table and not tags.isdisjoint(x.table.rows[:, 1].tolist()) for x in items[0].claims):
                self._passed[record] = items
                self._offered.pop(record, None)
                self.version += bool(self._kept.get(record.owner, {}).pop(record, None))
            elif self._passed.pop(record, None):  # That path has turned out to be old.
                self._keep(record, self._offered.setdefault(record, items))
        return self.version > before

    def step(
        self, membership: Membership, is_at_rest: bool, now_s: float, holds_all_of: Callable[[int], bool]
    ) -> RetainedStep:
        """An owner can't make up for a retained record if it is out of reach, or has nothing more to share.

        It may take that word back just to wait for its own turn, so the word stands until it shares more.
        """
        shared = {
            x: (self._holdings.size(x), self._raw.digest(x)) for x in self._kept if x in membership.hops
        }
        self._done = {x: now for x, now in shared.items() if self._done.get(x) == now or holds_all_of(x)}
        notes = self.take_notes(shared.keys() - self._done.keys() - {self._robot}, now_s)
        self._done = {x: now for x, now in self._done.items() if x in self._kept}
        orphans = {owner for owner in self._kept if owner not in membership.hops or owner in self._done}
        spent = [
            record for record, by in self._flooded.items() if self._robot in by and record not in self._noted
        ]
        drafts = [_draft(record, b"") for record in spent]
        if is_at_rest != self._is_at_rest:  # Or all turns would end at the stop.
            self._is_at_rest, self._orphaned_s = is_at_rest, {}
        drafts += self._due(orphans if membership.in_sync else set(), membership, now_s)
        return RetainedStep(drafts, notes)

    def take_notes(self, sending: Set[int] = frozenset(), now_s: float = -inf) -> dict[bytes, bytes | None]:
        self._flooded = {record: by for record, by in self._flooded.items() if by}
        self._offered = {record: items for record, items in self._offered.items() if record in self._flooded}
        self._review(sending, now_s)
        kept = self.records()
        changed, self._noted = kept ^ self._noted, kept
        return {key_of(x): retained_records.to_bytes(x) if x in kept else None for x in changed}

    def _due(self, orphans: set[int], membership: Membership, now_s: float) -> Iterator[Draft]:
        self._orphaned_s, self.wake_s = {x: self._orphaned_s.get(x, now_s) for x in sorted(orphans)}, inf
        for owner, since_s in self._orphaned_s.items():
            unknown = [record for record in self._kept.get(owner, ()) if record not in self._flooded]
            if not unknown or len(membership.hops) == 1:
                continue
            # Peers may be on standby for a raw record's sake, and that ends sooner than a long turn.
            are_terms = all(item.shape for record in unknown for item in self._kept[owner][record])
            turn_s = MEASURING_TURN_S if are_terms and not self._is_at_rest else TURN_S
            due_s = since_s + wait_for_turn_s(membership) * turn_s / TURN_S
            if now_s >= due_s:
                yield from (_draft(record, retained_records.to_bytes(record)) for record in unknown)
            else:
                self.wake_s = min(self.wake_s, due_s)

    def _keep(self, record: Record, items: list[Item]) -> None:
        if seqs := [seq for item in items for row in item.rows for seq in row[1:]]:
            extent = min(seqs), max(seqs)
            items = [replace(item, extent=extent) for item in items]
        # Its owner's path may be raw by now, as its peer's may always be.
        items = [replace(x, needs=(), peers=[*x.needs, *x.peers]) if _is_force(x) else x for x in items]
        self._kept.setdefault(record.owner, {})[record] = items
        self.version += 1

    def _review(self, sending: Set[int], now_s: float) -> None:
        """Each owner's by themselves, so that news of one costs nothing for the others.

        All stay while a pin's conditional is yet to come from an owner that is still `sending`. And a review
        reads all of an owner's records, so the more there are, the longer such an owner's waits.
        """
        if not (self._kept or self._offered):
            return
        self.look()
        raw, version, reviewed = self._raw, self.version, dict[tuple[int, ...], object]()
        held = {owner: kept.copy() for owner, kept in self._kept.items()}
        for record, items in self._offered.items():
            held.setdefault(record.owner, {}).setdefault(record, items)
        # A pull is replaced by closures, which need their peers' pins.
        pulls = filter(is_pull, _items_of(held))
        is_wide = any(within(raw.ranges(x.owner), numbers_in(x.account.ranges[:, 1:])).any() for x in pulls)
        named = self._peers_poses()
        since_s = now_s - raw.count / _REVIEWED_PER_S
        waiting = {x for x in sending if self._reviewed_s.get(x, -inf) > since_s or self._holds_a_pin(x)}
        for owners in [(*sorted({*held, *raw.by_owner}),)] if is_wide else [(x,) for x in sorted(held)]:
            if not is_wide and owners[0] in waiting:
                continue
            pins = set() if is_wide else {pin for pin in named if pin[0] in owners}
            if self._reviewed.get(owners) != (state := self._state(owners, pins)):
                self._drop_spent(owners, {x: held[x] for x in owners if x in held}, pins)
                state, self._reviewed_s[owners[0]] = self._state(owners, pins), now_s
            reviewed[owners] = state
        self._reviewed = reviewed
        if self.version > version and self._peers_poses() < named:
            self._review(sending, now_s)

    def _peers_poses(self) -> set[PoseKey]:
        return {pose for item in self.items() for pose in named_by([item]) if pose[0] != item.owner}

    def _holds_a_pin(self, owner: int) -> bool:
        """Whether one of its retained records brings a pin that no live record does."""
        pins = {x for x in brought_by(chain(*self.of(owner).values())) if x[1] in self._raw.pins[owner]}
        return bool(pins and pins - brought_by(chain(*self._raw.by_owner[owner].values())))

    def _drop_spent(
        self, owners: tuple[int, ...], held: dict[int, dict[Record, list[Item]]], named: set[PoseKey]
    ) -> None:
        """Successors may be cut at other places, so a strand's records all stay until all can go."""
        raw, retained_records = self._raw, _items_of(held)
        live = [item for owner in owners for items in raw.by_owner[owner].values() for item in items]
        pins = named | {(owner, pose) for owner in held for pose in raw.pins[owner]}
        choose = partial(fullest, self._holdings, live, retained_records, pins=pins, owners=set(owners))
        found = choose()
        # Only a solve shows whether rough pins will do, so what a belief would take without them stays too.
        exact = choose(exact={x.owner for x in found.rough}) if found.rough else found
        taken = {*found.items, *found.lent, *exact.items, *exact.lent}
        strands = {**exact.strands, **found.strands}
        behind = {strands[item] for item in taken.intersection(strands) if item.rows}
        # A conditional that can't be used for the moment may be the only one that its pin will ever have.
        owing = {owner for owner, _ in behind} | {
            x.owner for x in retained_records if not x.rows and found.is_missed(x)
        }
        # So may one of a segmentation that has to wait, where the other life's has outranked it.
        sums = (
            self._holdings.sums[x].account(side).ranges.tolist() for x, side in self._holdings.displaced()
        )
        told = chain(*sums, *(x.rows for owner in held for x in raw.terms.get(owner, ()) if x.size > 2))
        owing.update(row[0] for row in told if row[1] < row[2] and not found.coverage.has(*row))
        # One that has given way to another segmentation is in no strand.
        taken.update(
            x for x in retained_records if (strands.get(x) in behind if x.rows else x.owner in owing)
        )
        # A boundary that has grown waits for its new needs, and meanwhile so do the terms that need it.
        has_terms = any(x.shape for x in retained_records)
        idle = (
            {*self._holdings.unskipped(), *self._holdings.displaced()} - {*found.sides} if has_terms else ()
        )
        rows = chain.from_iterable(self._holdings.sums[x].account(side).ranges.tolist() for x, side in idle)
        waiting = {row[0] for row in rows if row[0] in held and not found.coverage.has(*row)}
        taken.update(
            x for x in retained_records if x.shape and x.owner in waiting and not found.coverage.meets(x.rows)
        )
        # A term that another life's sum cuts into waits for a receipt, and then needs the terms before it.
        cut = (x for owner in held for x in raw.terms.get(owner, ()) if found.coverage.meets(x.rows))
        torn = {x.owner for x in cut if not found.coverage.has_all(x.rows)}
        taken.update(x for x in retained_records if x.shape and x.owner in torn)
        resting = {owner for owner in held if self._bears_a_closure(owner, retained_records, found.coverage)}
        taken.update(x for x in retained_records if x.owner in resting)
        # A term may list a survey as a copy of a record that has yet to come.
        surveys = ((x, survey_of(claim)) for x in retained_records for claim in x.claims)
        taken.update(x for x, survey in surveys if survey is not None and survey not in raw.surveys)
        for owner, records in held.items():
            held[owner] = {x: items for x, items in records.items() if not taken.isdisjoint(items)}
        kept = {owner: records for owner, records in (self._kept | held).items() if records}
        self._kept, self.version = kept, self.version + (kept != self._kept)

    def _bears_a_closure(self, owner: int, retained_records: list[Item], used: Coverage) -> bool:
        """Whether a live closure's term is out for want of retained terms. It will be retained itself.

        Its owner can't issue it again without the peer.
        """
        terms = self._raw.terms.get(owner, ())
        if all(used.meets(x.rows) for x in terms if x.shape and not len(x.shape.informed)):
            return False
        withdrawn = Coverage.of_all(
            [x.account.ranges for x in retained_records if x.shape and x.owner == owner]
        )
        return any(withdrawn.meets(x.needs) for x in terms)

    def _state(self, owners: tuple[int, ...], named: set[PoseKey]) -> object:
        raw, holdings = self._raw, self._holdings
        retained_records = [{*self.of(x)} for x in owners], {x for x in self._offered if x.owner in owners}
        held = [(holdings.ranges(x).tobytes(), raw.digest(x), {*raw.terms.get(x, ())}) for x in owners]
        return (
            retained_records,
            named,
            held,
            holdings.logged if self._robot in owners else -1,
            len(raw.surveys),
        )


def _is_force(item: Item) -> bool:
    """Whether it is a term of closures alone."""
    return bool(item.peers and item.shape and not len(item.shape.informed))


def wait_for_turn_s(membership: Membership) -> float:
    return TURN_S * log2(1 + sum(robot < membership.own[0] for robot in membership.hops))


def _items_of(kept: Mapping[int, Mapping[Record, list[Item]]]) -> list[Item]:
    ranked = (records[x] for records in kept.values() for x in sorted(records, key=lambda x: x.rank))
    return [item for items in ranked for item in items]


def key_of(record: Record) -> bytes:
    return NOTE + retained_records.span_of(record).to_bytes(7)


def _draft(record: Record, body: bytes) -> Draft:
    return Draft(Subject.RETAINED, retained_records.span_of(record), retained_records.span_of(record), body)
