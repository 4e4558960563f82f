"""Long accounts go through kernels, and news costs no look at the past. Plain sets are the judge."""

import random

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.recovery import standby
from driftmap.engines.clustered.recovery.partly_summed import PartlySummed
from driftmap.engines.clustered.sums.coverage import Coverage, rows_meet, within_rows, without_rows
from driftmap.engines.clustered.sums.held import BOUNDARY, INNER, OLD_BOUNDARY
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.packed_rows import unpack
from driftmap.engines.clustered.wire.sums import Account, Head, Share, Version, decode, merged_rows
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change, Record, SumNews
from driftmap.upgrade import upgrade_notes
from tests.engines.clustered.test_packed_accounts import seqs_in

ROBOTS = 3


def rows_of(seqs):
    return merged_rows(np.array([(x, seq, seq) for x, seq in sorted(seqs)], np.int64).reshape(-1, 3), False)


def scattered(seed, share):
    chance = random.Random(seed)
    return {(robot, seq) for robot in range(ROBOTS) for seq in range(300) if chance.random() < share}


SETS = st.builds(scattered, st.integers(0, 1000), st.sampled_from([0.0, 0.01, 0.2, 0.5, 0.9, 1.0]))


@given(SETS, SETS)
def test_many_rows_give_what_sets_do(held, other):
    coverage, rows = Coverage.of(rows_of(held)), rows_of(other)
    assert seqs_in(without_rows(rows_of(held), rows)) == held - other
    assert seqs_in(within_rows(rows_of(held), rows)) == held & other
    assert coverage.meets(rows) == rows_meet(rows_of(held), rows) == bool(held & other)
    assert coverage.has_all(rows) == coverage.has_all(rows.tolist()) == (other <= held)
    assert seqs_in(coverage.lacking(rows)) == other - held
    assert seqs_in(coverage.without(Coverage.of(rows))) == held - other
    changed = coverage.copy()
    assert changed.take(rows_of(other - held))
    changed.release(rows_of(held & other))
    assert np.array_equal(changed.rows(), rows_of(held ^ other))
    assert sum(changed.sizes.values()) == len(held ^ other)
    assert np.array_equal(coverage.rows(), rows_of(held))
    late = {(robot, seq) for robot, seq in other if seq > 280}
    assert seqs_in(coverage.without(Coverage.of(rows_of(held ^ late)))) == held & late


def share_of(seqs, needs=()):
    return Share.empty()._replace(
        account=Account.empty()._replace(ranges=rows_of(seqs), needs=rows_of(needs))
    )


class Fleet:
    """Sums that grow and absorb each other, whose needs may come late, and which overlap now and then."""

    def __init__(self, seed, doubles):
        self.chance, self.doubles = random.Random(seed), doubles
        self.unused = [(robot, seq) for seq in range(400) for robot in range(ROBOTS)]
        self.used, self.sides, self.bodies, self.absorbed, self.terms = [], {}, {}, {}, []

    def news(self):
        chance, names = self.chance, [*self.sides]
        if len(names) > 3 and chance.random() < 0.1:
            host, guest = chance.sample(names, 2)
            if set().union(*self.sides[host][:2]).isdisjoint(set().union(*self.sides[guest][:2])):
                self.absorbed[host] += (*self.absorbed[guest], guest)
                return [SumNews(guest, 0, (), whole=True), self.grown(host, *self.sides.pop(guest))]
        name = chance.choice(names) if names and chance.random() < 0.85 else len(self.bodies) + 1
        seqs = {self.unused.pop(chance.randrange(12)) for _ in range(chance.choice([1, 3]))}
        if self.used and chance.random() < self.doubles:
            seqs |= {chance.choice(self.used)}.difference(*self.sides.get(name, [])[:2])
        needs = {chance.choice([*self.used[-30:], *self.unused[:3]]) for _ in range(chance.choice([0, 0, 2]))}
        self.used += seqs
        self.terms.append(Addressed(name, Head(2, None), share_of(seqs, needs - seqs)).to_bytes())
        return [self.grown(name, *((set(), seqs, needs - seqs) if needs - seqs else (seqs, set(), set())))]

    def grown(self, name, inner, boundary, needs):
        sides, bodies = self.sides.setdefault(name, [set(), set(), set()]), self.bodies.setdefault(name, [])
        head = Head(2, (0, 1), self.absorbed.setdefault(name, ()))
        later = Version.of(head, share_of(inner), share_of(boundary, needs))
        bodies.append(later.since(decode(bodies) if bodies else Version()))
        for side, more in zip(sides, (inner, boundary, needs), strict=True):
            side |= more
        return SumNews(name, len(bodies), (bodies[-1],))


def plainly_skipped(holdings):
    taken, skipped = set(), set()

    def take(name, side):
        seqs = seqs_in(holdings.sums[name].account(side).ranges)
        is_free = (name, side) not in holdings.void and taken.isdisjoint(seqs)
        taken.update(seqs if is_free else ())
        skipped.update([] if is_free else [(name, side), (name, BOUNDARY)])

    for name in sorted(holdings.sums, key=lambda x: holdings._rank(x, INNER), reverse=True):
        take(name, INNER)
    rest = [name for name in holdings.sums if (name, INNER) not in skipped]
    backed = {name: seqs_in(holdings.sums[name].account(BOUNDARY).needs) <= taken for name in rest}
    for name in sorted(rest, key=lambda x: (backed[x], holdings._rank(x, BOUNDARY)), reverse=True):
        take(name, BOUNDARY)
    return skipped


def plainly_believed(holdings):
    """By side: its measurements. Each boundary falls back until what is left of it has all that it needs."""
    accounts = {(name, side): holdings.sums[name].account(side) for name, side in holdings.unskipped()}
    parts = {side: [(seqs_in(x.ranges), seqs_in(x.needs))] for side, x in accounts.items()}
    old_boundaries = sorted(holdings.old_boundaries, key=lambda x: (-x.account.size, x.body))
    while True:
        met = {seq for some in parts.values() for seqs, _ in some for seq in seqs}
        side = next((side for side, some in parts.items() if any(needs - met for _, needs in some)), None)
        if side is None:
            return {side: set().union(*(seqs for seqs, _ in some)) for side, some in parts.items() if some}
        del parts[side]
        free, found = (
            seqs_in(accounts[side[0], BOUNDARY].ranges),
            parts.setdefault((side[0], OLD_BOUNDARY), []),
        )
        for seqs, needs in ((seqs_in(x.account.ranges), seqs_in(x.account.needs)) for x in old_boundaries):
            if seqs <= free and needs <= met:
                found.append((seqs, needs))
                free -= seqs


@pytest.mark.parametrize("doubles", [0.0, 0.04])
@pytest.mark.parametrize("seed", range(6))
def test_sums_that_are_taken_as_they_come_are_believed_as_if_chosen_afresh(seed, doubles):
    fleet, holdings, receipts, used = Fleet(seed, doubles), Holdings(0), [], set()
    for _ in range(150):
        news, before = fleet.news(), (used, holdings.setbacks, holdings.upsets)
        if doubles and fleet.chance.random() < 0.05:  # It may come ahead of its term.
            receipts.append(fleet.chance.choice(fleet.terms[-4:]))
            holdings.add_receipts(receipts)
        if doubles and fleet.chance.random() < 0.01:
            holdings.annul((news[-1].sum, fleet.chance.choice([INNER, BOUNDARY])))
        holdings.add(news)
        (cold := Holdings(0)).add([SumNews(x, 1, (*fleet.bodies[x],), whole=True) for x in fleet.sides])
        cold.add_receipts(receipts)
        assert holdings.sums.keys() == cold.sums.keys()
        assert holdings.skipped == plainly_skipped(holdings)
        believed = plainly_believed(holdings)
        assert {x: seqs_in(holdings.sums[x[0]].account(x[1]).ranges) for x in holdings.believed()} == believed
        everything = {(x, *pair) for x in range(ROBOTS) for pair in holdings.ranges(x).tolist()}
        used = set().union(*believed.values())
        assert everything == {*map(tuple, rows_of(used).tolist())}
        assert (holdings.setbacks > before[1]) == (holdings.upsets > before[2] or not before[0] <= used)
        holdings.forget_spent_old_boundaries()


def test_only_a_term_that_the_believed_sums_have_in_part_is_displaced():
    """One in a boundary that waits for a need is in use, and must not cost a standby's note."""
    fleet, holdings, raw, partly_summed = Fleet(0, 0.0), Holdings(0), RawRecords(GROUPS[2]), PartlySummed()
    for first in 0, 10:
        term = Addressed(1, Head(2, None), share_of({(1, first), (1, first + 1)})).to_bytes()
        raw.apply(Change([], [Record(1, topic_of(Subject.TERM, 2), first, first, 0, term)]))

    def displaced_after(*gains):
        holdings.add([fleet.grown(*gains)])
        return sorted(item.rows[0][1] for item in partly_summed.terms(holdings, raw))

    assert displaced_after(1, set(), {(1, 0), (1, 1), (1, 10)}, {(2, 0)}) == []
    assert displaced_after(2, {(2, 0)}, set(), set()) == [10]
    assert displaced_after(2, {(1, 11)}, set(), set()) == []


def test_one_receipt_does_not_make_each_join_of_two_sums_choose_afresh():
    fleet, holdings = Fleet(1, 0.0), Holdings(0)
    holdings.add(fleet.news())
    holdings.add_receipts(fleet.terms)
    holdings.add_receipts([Addressed(1, Head(2, None), share_of({(7, 0)})).to_bytes()])  # Never added.
    before, joins = holdings.upsets, 0
    for _ in range(300):
        receiver, news = holdings.find(1).name, fleet.news()
        holdings.add(news)
        before += news[0].whole and news[0].sum == receiver
        joins += news[0].whole
    assert joins > 10
    assert holdings.upsets == before


def test_a_standbys_note_of_release_0_6_is_converted_once():
    rows, key = [[0, 0, 99], [0, 101, 200], [3, 0, 7]], standby.NOTE + b"\2"
    notes = {key: msgspec.msgpack.encode([b"stock", rows, 200, [-5]])}
    assert upgrade_notes(0, notes).keys() == {key}
    stock, used, *rest = msgspec.msgpack.decode(notes[key])
    assert (stock, unpack(used).tolist(), rest) == (b"stock", rows, [200, [-5]])
    assert upgrade_notes(0, notes) == {}
