"""A term can be taken out of a sum, so measurements that were shared twice cost no other evidence."""

import pytest
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.engines.clustered.recovery import keeping
from driftmap.engines.clustered.sums.held import DROPPED_NAMES
from driftmap.engines.clustered.wire import kept
from driftmap.engines.clustered.wire.terms import NAME_BYTES, Addressed
from driftmap.engines.clustered.wire.topics import RECEIPT_TOPICS, VOID_TOPICS
from driftmap.gaussian.soundness import UnsoundClaimError
from driftmap.outliers import map_graph
from tests.engines.clustered.fleet.contact import lost, moments
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located

OWNER = 4


def drive(poses, robot, from_s):
    return [replace(m, t=m.t + from_s) for m in located(poses, robot, start_m=2.0 * robot, at_once=False)]


def twice_summed(first_life_s=45.0, loses=lambda letter: False):
    """Robots 0 and 1 are on one side, and 2 and 3 on the other. Robot 4 crosses over, and loses its disk.

    Its client posts the log again with new times, so nothing tells it not to share a sum with robot 2.
    """
    logs = {robot: located(1400, robot, start_m=2.0 * robot) for robot in (0, 2)}
    table = Table(logs | {1: [], 3: [], OWNER: drive(1200, OWNER, 5)})
    table.loses = loses
    table.partition({2, 3})
    table.run_until(first_life_s)
    table.kill(OWNER)
    table.run_until(60.0)
    had = [table.snapshot(1)]
    table.wipe(OWNER)
    table.heal()
    table.partition({0, 1})
    table.logs[OWNER] = drive(1200, OWNER, 65)
    table.hosts[OWNER].feed.rewind(-1)
    table.restart(OWNER)
    return table, [*had, table.rest().snapshot(3)]


def meet(table, had, dead):
    for robot in dead:
        table.kill(robot)
    table.heal()
    table.run_for(10.0)
    table.rest().assert_right(within_m=0.01, within_rad=0.001)
    return [gone for before in had for robot in table.up if (gone := lost(before, table.snapshot(robot)))]


def receipts(table):
    return [record for record in table.records if record.topic in RECEIPT_TOPICS]


def rows_in(body):
    return Addressed.from_bytes(body).share.account.ranges.tolist()


def test_only_the_doubled_stretch_is_flooded_and_each_term_once():
    table, had = twice_summed(first_life_s=30.0)
    assert not receipts(table)
    assert meet(table, had, dead=[OWNER]) == []
    doubled = had[0].evidence.included[OWNER][-1, 1]
    starts = [rows_in(receipt.body)[0][:2] for receipt in receipts(table)]
    assert {owner for owner, _ in starts} == {OWNER}
    assert sum(first > doubled for _, first in starts) <= 1  # The joint that leans on that stretch.
    assert len({receipt.body for receipt in receipts(table)}) == len(starts)


def test_every_belief_is_honest_while_the_receipts_arrive():
    table, _ = twice_summed()
    table.kill(OWNER)
    table.heal()
    table.isolate(1)
    table.run_for(10.0)
    findings = map(Auditor(table.logs.get).examine, moments(table.rest(), 1, 3, seed=1))
    assert [x.faults for x in findings if x.faults or not x.near] == []


def test_copies_are_repeated_until_they_are_acknowledged():
    seen = set()

    def loses_the_first(letter):
        is_first = letter.channel == kept.CHANNEL and letter not in seen
        seen.add(letter)
        return is_first

    table, had = twice_summed(loses=loses_the_first)
    assert meet(table, had, dead=[0, 2, OWNER]) == []
    table.letters.clear()
    table.run_for(100.0)
    assert not table.letters


def test_copies_outlast_a_restart_of_their_keepers():
    table, had = twice_summed()
    for robot in 1, 3:
        table.reboot(robot)
    assert meet(table, had, dead=[0, 2, OWNER]) == []


def test_copies_that_were_made_alone_are_handed_out_with_later_ones_even_after_a_restart():
    def copies():
        notes = (host.disk.notes() for host in table.hosts.values())
        return [{key for key in some if key.startswith(keeping.NOTE)} for some in notes]

    log = [replace(m, t=m.t + 5) for m in located(5000, 0, at_once=False)]
    table = Table({0: log, 1: [], 2: []})
    table.isolate(0)
    table.run_until(110.0)
    table.reboot(0)
    table.heal()
    table.run_for(10.0)
    own, *given = copies()
    assert 0 < len(given[0]) < len(own) - 2
    table.rest().run_for(10.0)
    own, *given = copies()
    assert given == [own, own]


def test_with_no_copy_of_a_doubled_term_the_other_terms_are_believed_without_their_sum(monkeypatch):
    between = keeping.KeptTerms.between
    monkeypatch.setattr(
        keeping.KeptTerms,
        "between",
        lambda x, owner, *seqs: between(x, owner, *seqs) if owner != OWNER else (),
    )
    table, had = twice_summed()
    assert {owner for gone in meet(table, had, dead=[0, 2, OWNER]) for owner in gone} <= {OWNER}


def test_what_a_custodian_of_the_last_release_has_kept_serves_as_copies():
    table, had = twice_summed(loses=lambda letter: letter.channel == kept.CHANNEL)
    table.kill(OWNER)
    for robot in table.up:
        notes = table.hosts[robot].disk.notes()
        for key in [key for key in notes if key.startswith(keeping.NOTE)]:
            copy = kept.decode(notes.pop(key))
            for body in copy.bodies:
                notes[b"kept" + body[:NAME_BYTES] + b"%d/%d" % tuple(rows_in(body)[0][:2])] = body
        table.reboot(robot, notes)
    assert meet(table.rest(), had, dead=[]) == []
    assert receipts(table)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sum_with_receipts_still_grows(restarts):
    table, had = twice_summed()
    assert meet(table, had, dead=[OWNER]) == []
    if restarts:
        table.reboot(1)
    lifting, flooded = {held.name for held in table.engine(1)._mapper._holdings.lifting}, len(receipts(table))
    table.increments.clear()
    table.give(0, located(1800, 0)[len(table.logs[0]) :])
    table.rest().assert_right(within_m=0.01, within_rad=0.001)
    assert table.included(1)[0] == [[0, len(table.logs[0]) - 1]]
    assert lifting & {new.sum for new in table.increments} and len(receipts(table)) == flooded


def test_whoever_has_the_newest_copies_of_an_owner_that_has_gone_hands_them_on():
    def never_arrives(letter):
        return letter.channel == kept.CHANNEL and (letter.sender, letter.recipient) == (OWNER, 1)

    table, had = twice_summed(first_life_s=30.0, loses=never_arrives)
    last = had[0].evidence.included[OWNER][-1, 1]
    assert [*table.engine(1)._mapper._kept.between(OWNER, last, last)]


@pytest.mark.parametrize("dead", [[], [OWNER], [OWNER, 0], [OWNER, 2]])
def test_an_unsound_sum_costs_no_dead_robots_terms(dead, monkeypatch):
    def refuses_to_subtract(problem, select):
        for claim in (x for x in problem.claims if x.name[0] == DROPPED_NAMES):
            raise UnsoundClaimError(claim)
        return corrected(problem, select)

    (table, had), corrected = twice_summed(), map_graph.corrected
    monkeypatch.setattr(map_graph, "corrected", refuses_to_subtract)
    assert meet(table, had, dead) == []
    assert any(record.topic in VOID_TOPICS for record in table.records)


def test_a_keeper_asks_for_a_step_if_it_has_a_receipt_to_flood_though_nothing_is_left_out(monkeypatch):
    """Otherwise it settles, and any datagram that wakes it changes every belief."""

    def without_joints(*given):
        for copy in between(*given):
            yield replace(
                copy, bodies=[x for x in copy.bodies if Addressed.from_bytes(x).share.account.size > 2]
            )

    (table, had), between = twice_summed(first_life_s=30.0), keeping.KeptTerms.between
    with monkeypatch.context() as patch:
        patch.setattr(keeping.KeptTerms, "between", without_joints)
        assert meet(table, had, dead=[OWNER]) == []
    keeper = table.engine(2)._mapper._receipts
    asks = keeper.look()
    flooded = [keeper.step(table.now_s + after_s, True, lambda owner: False) for after_s in (0, 10)]
    assert any(flooded) and asks
