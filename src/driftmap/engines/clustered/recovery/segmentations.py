"""Chooses between two lives' segmentations of one path, where they are cut at different places.

Sums come before terms, and terms before raw path. But each is used whole or not at all, so one that ends
inside a part of the other segmentation costs the rest of that part, and the pins on it. The owner would issue
that again, but it may be dead, or its log too short. So what has only that owner's measurements gives way, if
the belief then uses more. That includes the terms that receipts have lifted from a shared sum.

A piece is subtracted from its sum only where another segmentation has all of it. Otherwise its tags would be
left with nothing but the sum's rounding, and later terms in the sum would lean on path that is not there.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Sequence, Set
from dataclasses import replace
from functools import partial

import numpy as np

from driftmap.engines.clustered.evidence.choosing import Chosen, chosen
from driftmap.engines.clustered.evidence.raw import Item, conditional_in, is_path, item_of_early
from driftmap.engines.clustered.recovery.outdone import (
    has_better_pins,
    lacking_pins,
    uses_more,
    with_retained_cuts,
    without_old_pins,
    without_outdone,
)
from driftmap.engines.clustered.recovery.recuts import recuts
from driftmap.engines.clustered.recovery.rough_pins import early_pins
from driftmap.engines.clustered.sums.coverage import Coverage, without_rows
from driftmap.engines.clustered.sums.held import INNER, SIDES
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.copies import seq_and_survey
from driftmap.engines.clustered.wire.sums import Account, Rows
from driftmap.gaussian.factor import PoseKey
from driftmap.model.ranges import merged, size_of, without

Source = Side | Item


def fullest(
    holdings: Holdings,
    items: Iterable[Item],
    retained_records: Sequence[Item],
    barred: Set[Source] = frozenset(),
    pins: Set[PoseKey] = frozenset(),
    owners: Container[int] | None = None,
    exact: Set[int] = frozenset(),
) -> Chosen:
    """It takes what `chosen` does and, if the items are only some robots', which those are.

    What an outcast has told of the log that it began on may add to the choice, and never costs it anything.
    """
    items = list(items)
    among = partial(_fullest, holdings, pins=pins, owners=owners, exact=exact)
    choose = partial(_recut, among, items, retained_records)
    best = choose(barred)
    if not (inherited := _inherited(holdings, [*items, *retained_records]) - barred):
        return best
    careful = choose(barred | inherited)
    if uses_more(best, careful):
        return best._replace(lent={*best.lent, *careful.lent, *careful.items})
    return careful._replace(lent={*careful.lent, *best.lent, *best.items})


def waiting_authors(holdings: Holdings, items: Sequence[Item], retained_records: Sequence[Item]) -> list[int]:
    """The lives whose conditionals would bring more into the choice, if they did not wait for their time."""
    authors = {
        (x.owner, x.author) for x in (*items, *retained_records) if x.author is not None and conditional_in(x)
    }
    early = item_of_early(holdings.robot, (author for _, author in authors))
    owners = set[int]()
    for exact in set[int](), {owner for owner, _ in authors}:  # A belief may refuse rough pins.
        patient, hasty = (
            fullest(holdings, some, retained_records, exact=exact) for some in (items, [*items, early])
        )
        if len(without_rows(hasty.usable().rows(), patient.usable().rows())):
            owners |= {robot for robot, _ in patient.untied} | {item.owner for item in hasty.rough}
    return sorted(author for owner, author in authors if owner in owners)


def _inherited(holdings: Holdings, items: Iterable[Item]) -> set[Source]:
    if not holdings.outcasts:
        return set()
    lifted = ((name, side) for name, held in holdings.sums.items() if held.is_inherited for side in SIDES)
    return {*lifted, *(item for item in items if item.is_inherited)}


def _recut(
    among: Callable[..., Chosen], items: list[Item], retained_records: Sequence[Item], barred: Set[Source]
) -> Chosen:
    best = among(items, retained_records, barred)
    rests, sources = recuts([x for x in (*retained_records, *items) if x not in barred], lacking_pins(best))
    if not rests or not barred.isdisjoint(rests.values()):
        return best
    items, retained_records = (
        [*dict.fromkeys(rests.get(x, x) for x in some)] for some in (items, retained_records)
    )
    other = among(items, retained_records, barred)
    if not has_better_pins(other, best):
        return best
    return other._replace(lent={*other.lent, *sources})


def _fullest(
    holdings: Holdings,
    items: list[Item],
    retained_records: Sequence[Item],
    barred: Set[Source],
    pins: Set[PoseKey],
    owners: Container[int] | None,
    exact: Set[int],
) -> Chosen:
    """Of the records as they are cut."""
    with_retained = partial(chosen, holdings, items, barred=barred, pins=pins, exact=exact)
    best, retained_records = without_outdone(
        with_retained(retained_records), items, retained_records, with_retained
    )
    best, retained_records = without_old_pins(best, retained_records, with_retained)
    # Retained records come oldest first, but those of two lives have no order. The furthest may do better.
    if not all(best.coverage.has_all(x.rows) for x in retained_records):
        furthest = sorted(retained_records, key=lambda x: -x.rows[-1][2] if x.rows else 0)
        other = with_retained(furthest)
        if other.size() > best.size() and not len(without_rows(best.coverage.rows(), other.coverage.rows())):
            best, retained_records = other, furthest
    best, replaced = with_retained_cuts(
        best,
        items,
        retained_records,
        lambda out: with_retained(retained_records, barred=barred | out),
    )
    barred = barred | replaced
    if early := early_pins(best.rough, best.items, items):
        barred = barred | early
        best = chosen(holdings, items, retained_records, barred, pins, exact)
    spoilt = [*_spoilt(holdings, barred)]
    unused = {*items, *retained_records, *spoilt}.difference(best.items, barred)
    for owner, rivals, stretch in list(_in_the_way(holdings, best, unused, {*retained_records})):
        more = [*items, *(x for x in spoilt if x.owner == owner and (x in stretch or x.needs))]
        other = chosen(holdings, list(dict.fromkeys(more)), retained_records, barred | rivals, pins, exact)
        if other.size() > best.size() and _keeps(best, other, owner):
            best, items, barred = other, more, barred | rivals
    while holdings.lifting and (unreplaced := next(_unreplaced(holdings, best, owners), None)):
        source, term = unreplaced
        rivals, rest = set[Source](), best.coverage.copy()
        for rival, rows in _optional(holdings, best, term.name[1]).items():
            if rival != source and Coverage.of(term.share.account.ranges).meets(rows):
                rivals.add(rival)
                rest.release(rows)
        is_free = rivals and not rest.meets(term.share.account.ranges.tolist())
        barred = barred | (rivals if is_free else {source})  # The piece takes its place again, if it can.
        best = chosen(holdings, items, retained_records, barred, pins, exact)
    return _with_copies(holdings, best, [*items, *retained_records])


def _with_copies(holdings: Holdings, found: Chosen, items: Sequence[Item]) -> Chosen:
    """A survey that a term lists as a copy is in no table, so it stays though another segmentation is used.

    Only an account's last seq has a time, so no other may become the newest in use: it would have no age.
    """
    accounts: dict[Source, Account] = {x: x.account for x in items if len(x.account.copies)}
    accounts |= {x: holdings.sums[x[0]].account(x[1]) for x in sorted(holdings.displaced())}
    for source, account in accounts.items():
        for copy in account.copies[::-1]:
            owner, (seq, _) = int(copy[0]), seq_and_survey(int(copy[1]))
            last = int(account.ranges[account.ranges[:, 0] == owner, 2].max(initial=seq))
            is_dated = seq == last or found.coverage.meets([(owner, seq + 1, last)])
            if is_dated and found.coverage.take(rows := [(owner, seq, seq)]):
                ticks = account.ticks[(account.ticks[:, 0] == owner) & (seq == last)]
                alone = Account.empty()._replace(ranges=np.array(rows), listed_copies=copy[None], ticks=ticks)
                found.items.append(Item.of(owner, None, alone, ()))
                found = found._replace(lent={*found.lent, source}) if isinstance(source, Item) else found
    return found


def _unreplaced(
    holdings: Holdings, found: Chosen, owners: Container[int] | None
) -> Iterator[tuple[Source, Shape]]:
    """The pieces that would be subtracted though nothing has all their measurements, each after its sum."""
    sides = (side for side in found.sides if any(holdings.sums[side[0]].lifted))
    in_use: dict[Shape, Source] = {holdings.sums[x[0]].shape(x[1]): x for x in sides}
    in_use |= {x.shape: x for x in found.items if x.shape}
    for shape, rest, terms in holdings.lifted_from(in_use):
        for term in terms if len(rest.ranges) else ():
            account, is_judged = term.share.account, owners is None or term.name[1] in owners
            is_piece = account.size > 2 and len(term.informed)
            if is_piece and is_judged and not found.coverage.has_all(account.ranges.tolist()):
                yield in_use[shape], term


def _spoilt(holdings: Holdings, barred: Set[Source]) -> Iterator[Item]:
    """The sums that others have displaced, as terms, if they have one robot's measurements alone."""
    shapes = {source.shape for source in barred if isinstance(source, Item)}
    for name, side in sorted(holdings.displaced() - barred):
        held = holdings.sums[name]
        account, inner = held.account(side), held.account(INNER).ranges[:1]
        owners = np.unique(np.append(account.ranges[:, 0], inner[:, 0]))
        if len(account.ranges) and len(owners) == 1 and held.shape(side) not in shapes:
            item = Item.of(int(owners[0]), held.shape(side), account, ())
            yield item if side == INNER else replace(item, needs=[*item.needs, *inner.tolist()])


def _keeps(before: Chosen, after: Chosen, owner: int) -> bool:
    """Whether nothing goes, but for closures that only the one life agreed: gaps in the other's path."""
    if (Counter(before.coverage.sizes) - Counter(after.coverage.sizes)).keys() - {owner}:
        return False
    gone = without(before.coverage.ranges(owner), after.coverage.ranges(owner))
    extents = [(x.rows[0][1], x.rows[-1][2]) for x in after.items if x.owner == owner and _has_path(x)]
    return not len(without(gone, merged(np.array(extents, dtype=np.int64))))


def _has_path(item: Item) -> bool:
    return bool(item.rows) and (is_path(item) or bool(item.shape and len(item.shape.informed)))


def _in_the_way(
    holdings: Holdings, found: Chosen, unused: Set[Item], retained_records: Set[Item]
) -> Iterator[tuple[int, set[Source], set[Item]]]:
    """For each stretch in which the segmentations disagree: its owner, what was taken, and what was not."""
    skipped = defaultdict[int, list[Item]](list)
    found = found._replace(absent=found.absent | found.untied)
    for item in sorted((x for x in unused if found.coverage.meets(x.rows)), key=_in_order):
        skipped[item.owner].append(item)
    for owner, some in skipped.items():
        wanted = [x for x in some if not found.coverage.has_all(x.rows) or found.is_missed(x)]
        if owner == holdings.robot and not _outlasts_log(holdings, [*found.items, *unused]):
            continue  # It issues the rest again.
        optional = _optional(holdings, found, owner) if wanted else {}
        if wanted:  # Raw path that is in their way may itself be taken for the sake of a term.
            raw = Coverage.of_all([x.account.ranges for x in found.items if x.owner == owner and is_path(x)])
            wanted += [x for x in some if raw.meets(x.rows)]
        each: list[tuple[set[Source], set[Item]]] = []
        while wanted:
            rivals, stretch = _stretch_around(wanted[0], some, optional)
            wanted = [item for item in wanted if item not in stretch]
            each += [(rivals, stretch)] * bool(rivals)
        if len(each) > 1:  # Between two of them, no pin may tie the one segmentation to the other.
            each.append(({x for some, _ in each for x in some}, {x for _, some in each for x in some}))
        for rivals, stretch in each:
            yield owner, rivals, stretch
            if third := _third_segmentation(found, stretch, retained_records):
                yield owner, rivals | third, stretch


def _third_segmentation(found: Chosen, stretch: Set[Item], retained_records: Set[Item]) -> set[Item]:
    """The retained records that would keep out the item which adds most, once its rivals have gone.

    An owner's retained records come back together. So one that the stretch needs would bring those of any
    other life.
    """
    gains = {x: size_of(found.coverage.lacking(x.account.ranges)[:, 1:]) for x in stretch}
    longest = max(stretch, key=lambda x: (gains[x], x.rows))
    rows = Coverage.of(longest.account.ranges)
    return {x for x in retained_records if gains[longest] and x is not longest and rows.meets(x.rows)}


def _outlasts_log(holdings: Holdings, items: Iterable[Item]) -> bool:
    return any(x.owner == holdings.robot and x.rows and x.rows[-1][2] > holdings.logged for x in items)


def _in_order(item: Item) -> tuple[int, int]:
    return item.rows[0][1], item.rows[-1][2]


def _optional(holdings: Holdings, found: Chosen, owner: int) -> dict[Source, Rows]:
    """The terms and sums that have nobody else's measurements."""
    optional: dict[Source, Rows] = {x: x.rows for x in found.items if x.shape and x.owner == owner}
    for name, side in found.sides:
        if ((ranges := holdings.sums[name].account(side).ranges)[:, 0] == owner).all():
            optional[name, side] = ranges.tolist()
    return optional


def _stretch_around(
    item: Item, skipped: Sequence[Item], optional: dict[Source, Rows]
) -> tuple[set[Source], set[Item]]:
    """Those of each that overlaps chain to the item, as far as a place where both segmentations are cut."""
    rivals, stretch, waiting, freed = set[Source](), {item}, [item], Coverage()
    while waiting:
        for rows in (x.rows for x in waiting):
            (wanted := Coverage()).take(rows)
            for source in [x for x in optional if x not in rivals and wanted.meets(optional[x])]:
                rivals.add(source)
                freed.take(optional[source])
        waiting = [x for x in skipped if x not in stretch and freed.meets(x.rows)]
        stretch.update(waiting)
    return rivals, stretch
