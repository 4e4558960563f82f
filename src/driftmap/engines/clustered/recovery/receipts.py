"""When a robot floods a term that it keeps as a *receipt*, by which every belief can tell it from its sum.

A robot that has lost its disk may share measurements again that a sum already has. A sum is believed whole or
not at all, so that would cost all else in the sum, or in what it overlaps. Then the keepers flood the terms
of the doubled stretch, and each belief takes one segmentation of it out: see `sums/held.py`. If something is
still left out after that, as when no copy of a doubled term is in reach, they flood the terms that are left
out, which can be believed without their sum. The cost may also be a pin that only the other segmentation has.

Nothing is flooded while the overlap costs nothing, or only what a robot in reach is about to issue again.
A term is also flooded if its sum has it at the wrong one of a tag's two places, or if no belief can use its
sum and its owner can't issue it again.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Set
from functools import cache
from math import inf

import numpy as np

from driftmap.engines.clustered.belief.flaws import Flaws
from driftmap.engines.clustered.evidence.evidence import choose
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.issuing.second_places import SecondPlaces
from driftmap.engines.clustered.recovery.keeping import CUSTODIANS_TURN, KeptTerms
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.sums.coverage import Coverage, without_rows
from driftmap.engines.clustered.sums.held import OLD_BOUNDARY, SIDES, HeldSum
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.wire.sums import Rows
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.arrays import Ints

TURN_S = 0.6  # A term's keepers take turns, twice over. The last ends before an owner issues anything again.


class Overlaps:
    """What the sums and records that a belief leaves out have in common with it, and what they don't."""

    def __init__(
        self,
        holdings: Holdings,
        raw: RawRecords,
        retained_records: RetainedRecords,
        unpinned: Set[int],
        unsound: Set[Side],
    ) -> None:
        self.doubled = self.lacking = self.dropped = Coverage()  # The last are terms that are taken out.
        self.annulled = Coverage()  # What void or unsound sums have, and nothing has replaced.
        self.at_a_cost = defaultdict[int, bool](bool)  # By owner: whether its overlap costs others too.
        items = [
            x.account.ranges for x in (*raw.items(), *retained_records.items()) if holdings.meets(x.rows)
        ]
        are_spare = (holdings.has(*row) and row[0] not in unpinned for x in items for row in x.tolist())
        useless = {side for side in (*holdings.void, *unsound) if side[0] in holdings.sums}
        void = [holdings.sums[x].account(side).ranges for x, side in useless]
        are_replaced = (holdings.has(*row) for rows in void for row in rows.tolist())
        if holdings.skipped <= holdings.void and all(are_spare) and all(are_replaced) and not unsound:
            return
        choice = choose(holdings, raw.items(), retained_records.items(), useless - holdings.void)
        # Raw path that goes on from one segmentation's sum may be in the way of the other's.
        owners, passed = (
            {int(x[0, 0]) for x in items},
            {*raw.items(), *retained_records.items()} - {*choice.items},
        )
        items += [x.account.ranges for x in passed if x.owner in owners and choice.coverage.meets(x.rows)]
        sides = {(name, side) for name in holdings.sums for side in SIDES} - useless - {*choice.sides}
        unused = [(holdings.sums[name], holdings.sums[name].account(side).ranges) for name, side in sides]
        unused = [(held, without_rows(rows, held.account(OLD_BOUNDARY).ranges)) for held, rows in unused]
        used, doubled, lacking = choice.coverage.rows(), list[Ints](), list[Ints]()
        self.annulled = Coverage.of_all([without_rows(rows, used) for rows in void])
        # A sum that an outcast has added to doubles nothing. Its other terms are all that is wanted of it.
        lacking += [without_rows(rows, used) for held, rows in unused if holdings.is_tainted(held.absorbed)]
        unused = [(held, rows) for held, rows in unused if not holdings.is_tainted(held.absorbed)]
        for rows in filter(len, (*(rows for _, rows in unused), *items)):
            lacking.append(without_rows(rows, used))
            doubled.append(without_rows(rows, lacking[-1]))
            for owner in np.unique(doubled[-1][:, 0]).tolist():
                if len(lacking[-1]) or owner in unpinned:
                    self.at_a_cost[owner] |= bool((lacking[-1][:, 0] != owner).any())
        self.doubled, self.lacking = Coverage.of_all(doubled), Coverage.of_all(lacking)
        self.dropped = Coverage.of_all([rows for held, rows in unused if held.term_start])

    @property
    def costs(self) -> bool:
        return bool(self.lacking.sizes or self.annulled.sizes or self.at_a_cost)


class Receipts:
    def __init__(
        self, holdings: Holdings, raw: RawRecords, retained_records: RetainedRecords, kept: KeptTerms
    ) -> None:
        self._holdings, self._raw, self._retained, self._kept = holdings, raw, retained_records, kept
        self._unpinned: Set[int] = frozenset()  # As in `Flaws`.
        self._unsound: Set[Side] = frozenset()
        self._overlaps = Overlaps(holdings, raw, retained_records, self._unpinned, self._unsound)
        self._second_places, self._misplaced = SecondPlaces(holdings, kept), dict[bytes, int]()
        self._looked: object = None  # What there was at the last look.
        self._weighed: object = None
        self._due_s: dict[bytes, float] = {}
        self._is_stale = False  # It has been out of sync since the last look.
        self.wake_s = inf

    def look(self, flaws: Flaws | None = None) -> bool:
        """Whether it may have any to flood. Call it after a solve: only overlaps of sums show sooner."""
        if flaws:
            self._misplaced = dict(self._second_places.misplaced(flaws.places))
            self._unpinned = flaws.unpinned
            self._unsound = {x.source for x in flaws.barred if x.is_unsound and isinstance(x.source, tuple)}
        self._overlaps = Overlaps(self._holdings, self._raw, self._retained, self._unpinned, self._unsound)
        self._weighed, self._is_stale = None, False
        self._misplaced = {x: n for x, n in self._misplaced.items() if not self._holdings.has_receipt(x)}
        return self._overlaps.costs or bool(self._misplaced or self._overlaps.dropped.sizes)

    def step(self, now_s: float, in_sync: bool, can_reissue: Callable[[int], bool]) -> list[bytes]:
        """`can_reissue` says whether an owner is in reach, with all that it has shared in its log."""
        holdings = self._holdings
        if not in_sync:  # Receipts may be on their way.
            self._due_s, self._weighed, self.wake_s, self._is_stale = {}, None, inf, True
            return []
        if (holdings.skipped and self._looked != holdings.upsets) or now_s >= self.wake_s:
            self._looked = holdings.upsets
            self.look()
        owners = {x for x, to_others in self._overlaps.at_a_cost.items() if to_others or not can_reissue(x)}
        gone = {x for x in self._overlaps.annulled.sizes if not can_reissue(x)}
        if self._weighed != (weighed := (owners, gone, self._kept.version if self._overlaps.costs else 0)):
            turns, self._weighed = self._misplaced | dict(self._wanted(owners, gone)), weighed
            self._due_s = {x: min(self._due_s.get(x, inf), now_s + TURN_S * n) for x, n in turns.items()}
        if self._due_s and self._is_stale:  # What was lacking then may have come. Waiting takes back `Done`.
            self._due_s = {}
            self.look()
            return self.step(now_s, in_sync, can_reissue)
        due = [body for body, due_s in self._due_s.items() if now_s >= due_s]
        for body in due:
            del self._due_s[body]
        self.wake_s = min(self._due_s.values(), default=inf)
        return due

    def all_wanted(self) -> list[bytes]:
        """For a robot that will have no turn."""
        self.look()
        return [*dict(self._wanted(set(), set()))]

    def _wanted(self, owners: Set[int], gone: Set[int]) -> Iterator[tuple[bytes, int]]:
        """The kept terms that a sum has with no receipt, each with its turn.

        Those `owners` have doubled ones, and those that are `gone` have annulled ones.
        """
        holdings, overlaps = self._holdings, self._overlaps

        @cache
        def unreceipted(name: int, even_void: bool) -> list[Coverage]:
            sides = (side for side in SIDES if even_void or (name, side) not in holdings.void)
            return [Coverage.of(holdings.sums[name].account(side).ranges) for side in sides]

        for owner in sorted({*overlaps.lacking.sizes, *overlaps.dropped.sizes, *owners, *gone}):
            doubled = overlaps.doubled if owner in owners else Coverage()
            wanted = doubled, overlaps.lacking, overlaps.dropped, overlaps.annulled
            seqs = np.vstack([x.ranges(owner) for x in wanted])
            for copy in self._kept.between(owner, int(seqs.min()), int(seqs.max())):
                fresh = (body for body in copy.bodies if not holdings.has_receipt(body))
                for body, term in ((body, Addressed.from_bytes(body)) for body in fresh):
                    rows, needs = term.share.account.ranges.tolist(), term.share.account.needs.tolist()
                    held = holdings.taker(term.sum, rows)
                    if not holdings.drives.standing(term):
                        continue
                    is_part = copy.turn < CUSTODIANS_TURN
                    # Another life's shorter piece, bound for the same sum, may have been lifted in its place.
                    rest = _unlifted(held, rows) if is_part and held and held.has_lifted(rows) else rows
                    if not (held and any(x.has_all(rest) for x in unreceipted(held.name, owner in gone))):
                        continue
                    if doubled.meets(rows) or (is_part and overlaps.dropped.meets(needs)):
                        yield body, copy.turn
                    elif overlaps.lacking.has_all(rows) or (owner in gone and overlaps.annulled.meets(rows)):
                        yield body, CUSTODIANS_TURN + 1 + copy.turn


def _unlifted(held: HeldSum, rows: Rows) -> Rows:
    """Those rows less the sum's lifted terms, but with their last seq."""
    lifted = Coverage.of_all([x.account(x.term_side).ranges for some in held.lifted for x in some])
    owner, _, last = rows[-1]
    return [*without_rows(np.array(rows), lifted.rows()).tolist(), (owner, last, last)]
