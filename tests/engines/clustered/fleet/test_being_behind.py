"""Terms don't pile up for a slow custodian, so a split floods few. What is flooded leaves little behind."""

from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.issuing.own_records import OwnRecords
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.sums import delivery
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.geometry import GROUPS
from driftmap.model.messages import Change
from driftmap.model.spans import Spans
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_mishaps import located

SMALL = {"mine.length_m": 80, "mine.tunnel_m": 40, "rates.closures_per_min": 5, "radio.range_m": 1000}


def flooded(table):
    return [record for record in table.records if record.topic == topic_of(Subject.TERM, 2) and record.body]


def most_sums(table):
    return max(table.status(robot).engine["sums"] for robot in table.up)


def behind_a_slow_custodian(seconds):
    """Robot 0 has the sums of a tunnel, and stops stepping. Robot 1 drives it."""
    table = Table({0: located(20 * seconds, 0, at_once=False), 1: [], 2: []}).rest()
    table.starve(0, 1000.0)
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(20 * seconds, 1, at_once=False)])
    return table


def test_a_slow_custodian_holds_up_only_half_a_minute_of_path_and_a_split_floods_no_more():
    table = behind_a_slow_custodian(150)
    table.run_for(140.0)
    assert not flooded(table)
    assert sum(last - first + 1 for first, last in table.included(2).get(1, ())) > len(table.logs[1]) / 2
    table.isolate(0)
    table.run_for(20.0)
    assert 0 < len(flooded(table)) <= 8
    table.starve(0, 0.0)
    table.heal()
    table.rest().assert_exact()


def test_an_owner_opens_no_sum_of_its_own_while_there_are_too_many(monkeypatch):
    def opened_with(spare):
        monkeypatch.setattr(delivery, "SPARE_SUMS", spare)
        table = behind_a_slow_custodian(75)
        before = table.status(2).engine["sums"]
        table.run_for(70.0)
        return table.status(2).engine["sums"] - before

    assert opened_with(delivery.SPARE_SUMS) > 0 == opened_with(-1000)


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in (2, 3, 4))])
def test_a_fleet_that_is_behind_floods_no_more_when_it_splits_and_soon_has_few_sums_again(seed):
    table = Table(demo(4, seed, **SMALL, duration_s=420), seed=seed)
    for robot, takes_s in enumerate([70.0, 25.0, 40.0, 30.0]):
        table.at(45.0, partial(table.starve, robot, takes_s))
        table.at(260.0, partial(table.starve, robot, 0.0))
    table.at(190.0, partial(table.partition, [0, 1]))
    table.at(260.0, table.heal)
    table.run_until(415.0)
    assert len(flooded(table)) <= 12
    assert most_sums(table) <= 4
    assert table.total("terms_on_their_way") <= 8
    table.rest().assert_exact()


@pytest.fixture(scope="module")
def cut_off():
    """Robot 1 has flooded its terms."""
    table = behind_a_slow_custodian(25)
    table.run_for(22.0)
    table.isolate(0)
    table.run_for(20.0)
    return table


@pytest.fixture
def term(cut_off):
    return flooded(cut_off)[0]


def test_only_at_rest_is_a_flooded_term_tested_against_every_version_of_a_sum(cut_off):
    mapper = cut_off.engine(1)._mapper

    def tests_after_an_increment(at_rest):
        for held in mapper._holdings.sums.values():
            held.version += 1
        with mock.patch.object(delivery, "clash", wraps=delivery.clash) as tests:
            mapper._delivery.give_up_clashing([], len(cut_off.logs[1]), 0.0, at_rest)
        return tests.call_count

    tests_after_an_increment(at_rest=False)
    assert tests_after_an_increment(at_rest=False) == 0 < tests_after_an_increment(at_rest=True)


def first_flood_s(term, robot, stop_s):
    """By one of eight holders, who have heard the term withdrawn and have yet to get its sum."""
    raw, membership = RawRecords(GROUPS[2]), Membership((robot, 1), dict.fromkeys(range(2, 10), 1), {}, True)
    retained_records = RetainedRecords(GROUPS[2], robot, Holdings(robot), raw, {})
    for change in Change([], [term]), Change([term], []):
        retained_records.absorb(change)
        raw.apply(change)
    return next(
        t for t in range(1000) if retained_records.step(membership, t >= stop_s, t, lambda _: False).drafts
    )


def test_in_mid_shift_the_first_holder_has_a_minute_in_which_to_pass_a_relic_on(term):
    assert [first_flood_s(term, robot, stop_s=1000) for robot in (2, 3, 5)] == [0, 60, 120]


def test_after_the_stop_the_holders_still_take_turns(term):
    assert [first_flood_s(term, robot, stop_s=50) for robot in (2, 3, 5)] == [0, 52, 54]


@pytest.mark.parametrize("subject", [Subject.RETAINED, Subject.OLD_BOUNDARY])
def test_what_has_been_passed_on_and_withdrawn_leaves_one_record(subject):
    own, peer, topic = OwnRecords(0, 1), Spans(), topic_of(subject, 2)
    spans = [n * 0x9E3779B97F4A7C15 % 2**56 for n in range(1, 41)]
    own.publish(topic, spans[0], spans[0], b"stays")
    for span in spans[1:]:
        for body in b"goes", b"":
            own.publish(topic, span, span, body)
            for record in own.take_unsent(0.0):
                peer.add(record)
    assert sorted(x.record.body for x in peer.held(0, topic, 0, 2**63)) == [b"", b"", b"stays"]
