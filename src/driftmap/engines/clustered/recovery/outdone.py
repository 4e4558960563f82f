"""A retained record stands in for missing successors. It must never keep out those that are all here.

A choice takes retained records by the strand, so one that is needed brings back its neighbours. If their
successors have more, such as late sightings or new pins, that would leave the belief again.
"""

from collections.abc import Callable, Sequence
from itertools import groupby

from driftmap.engines.clustered.evidence.choosing import Chosen
from driftmap.engines.clustered.evidence.raw import Item, brought_by
from driftmap.engines.clustered.sums.coverage import Coverage, united, without_rows


def without_outdone(
    found: Chosen,
    live: Sequence[Item],
    retained_records: Sequence[Item],
    choose: Callable[[Sequence[Item]], Chosen],
) -> tuple[Chosen, Sequence[Item]]:
    """That choice and its retained records; or one from fewer of them, if it uses all that and more."""
    if not (owners := _owners_kept_out(found, live, retained_records)):
        return found, retained_records
    suspects = [x for x in retained_records if x.rows and x.owner in owners]
    outdone = _outdone(suspects, live, choose(_less(retained_records, {*suspects})))
    raw = {x for x in outdone if not x.shape}  # A closure's retained record may still rest on the terms.
    for gone in filter(None, (outdone, raw if raw != outdone else None)):
        if uses_more(other := choose(fewer := _less(retained_records, gone)), found):
            return other, fewer
    return found, retained_records


def without_old_pins(
    found: Chosen, retained_records: Sequence[Item], choose: Callable[[Sequence[Item]], Chosen]
) -> tuple[Chosen, Sequence[Item]]:
    """The same for withdrawn conditionals. One that knows nothing of the new pins before it puts them out."""
    owners = lacking_pins(found)
    old = (
        {x for x in retained_records if x.window and x.owner in owners}.intersection(found.items)
        if owners
        else set()
    )
    if old and has_better_pins(other := choose(fewer := _less(retained_records, old)), found):
        return other, fewer
    return found, retained_records


def with_retained_cuts(
    found: Chosen,
    live: Sequence[Item],
    retained_records: Sequence[Item],
    choose: Callable[[set[Item]], Chosen],
) -> tuple[Chosen, set[Item]]:
    """That choice; or one without the live path that its retained records have replaced, if that uses more.

    A choice either prefers an owner's retained records for their pins, or gives it rough pins. One stretch of
    its path may need the first, and another the second.
    """
    in_use = set(retained_records).intersection(found.items) if found.untied else ()
    told = Coverage.of_all([x.account.ranges for x in in_use])
    replaced = {x for x in live if x.rows and told.has_all(x.rows)} if in_use else set()
    if replaced and uses_more(other := choose(replaced), found):
        return other, replaced
    return found, set()


def _owners_kept_out(found: Chosen, live: Sequence[Item], retained_records: Sequence[Item]) -> set[int]:
    """Those with a retained record in use, and a live one whose measurements or pins the choice lacks."""
    owners = (
        {x.owner for x in set(retained_records).intersection(found.items) if x.rows}
        if retained_records
        else set()
    )
    theirs = (x for x in live if x.owner in owners) if owners else ()
    return {x.owner for x in theirs if not found.coverage.has_all(x.rows) or found.is_missed(x)}


def _outdone(retained_records: list[Item], live: Sequence[Item], alone: Chosen) -> set[Item]:
    """Those of which newer records have everything. `alone` is the choice that has none of them.

    A newer record does not count if it shares a measurement with an older one that is still needed.
    """
    records = [list(items) for _, items in groupby(retained_records, lambda x: (x.owner, x.extent))]
    rows = [united([x.account.ranges for x in items]) for items in records]
    coverages, owners = [*map(Coverage.of, rows)], {x.owner for x in retained_records}
    usable, live = alone.usable().rows(), [x for x in live if x.owner in owners]
    needed: set[int] = set()
    while True:
        held_back = [x.account.ranges for x in live if any(coverages[n].meets(x.rows) for n in needed)]
        newer, absent, more = without_rows(usable, united(held_back)), set(alone.absent), set()
        for n in reversed(range(len(records))):
            if len(without_rows(rows[n], newer)) or not absent.isdisjoint(brought_by(records[n])):
                more.add(n)
                if not any(coverages[older].meets(rows[n].tolist()) for older in needed if older < n):
                    newer, absent = united([newer, rows[n]]), absent - brought_by(records[n])
        if more <= needed:
            return {x for n, items in enumerate(records) if n not in needed for x in items}
        needed |= more


def lacking_pins(found: Chosen) -> set[int]:
    """The robots with an absent pin, or a rough one."""
    return {robot for robot, _ in found.absent} | {x.owner for x in found.rough}


def has_better_pins(one: Chosen, other: Chosen) -> bool:
    return uses_more(one, other) or (bool(other.rough) and not one.rough and _uses_as_much(one, other))


def _uses_as_much(one: Chosen, other: Chosen) -> bool:
    return not len(without_rows(other.usable().rows(), one.usable().rows())) and one.absent <= other.absent


def uses_more(one: Chosen, other: Chosen) -> bool:
    return _uses_as_much(one, other) and (one.size() > other.size() or one.absent < other.absent)


def _less(retained_records: Sequence[Item], some: set[Item]) -> list[Item]:
    return [x for x in retained_records if x not in some]
