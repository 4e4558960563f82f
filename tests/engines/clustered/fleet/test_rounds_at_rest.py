import pytest
from msgspec.structs import replace

from driftmap.engines.clustered import mapper
from driftmap.engines.clustered.closures.expected import PATIENCE_S
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path import pins
from driftmap.engines.clustered.sums.delivery import FLOOD_S, LONGEST_WAIT_S
from driftmap.engines.clustered.wire import letters, terms
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.model.source import LinkEvent
from tests.engines.clustered.closures.bench import convoy
from tests.engines.clustered.fleet.table import Table, demo


def crowded():
    return Table(demo(3, 1, duration_s=30, **{"mine.length_m": 30, "rates.closures_per_min": 500}))


@pytest.fixture
def remade(monkeypatch):
    poses, reloaded = [], pins.reloaded
    monkeypatch.setattr(pins, "reloaded", lambda *given: poses.append(given[-1]) or reloaded(*given))
    return poses


def test_conditionals_are_not_made_again_for_every_round_of_a_crowd(remade):
    table = crowded().rest()
    assert len(remade) < 1.5 * table.total("pins")


def test_nor_for_every_query_meanwhile(remade):
    table = crowded()
    table.run_shift()
    for _ in range(16):
        table.run_for(0.25)
        table.snapshot(0)
    assert len(remade) < 1.5 * table.rest().total("pins")


def with_a_late_term_beside_a_pin():
    """Robot 0 has a pin at pose 300. Robot 1's closure names the next pose, and the answers are lost."""
    logs = convoy(2, 600, [(0, 300, 2, 300), (1, 310, 0, 301)])
    logs = {robot: [replace(m, t=0.0) for m in log] for robot, log in logs.items()}
    logs[0][-1], late = replace(logs[0][-1], trusted=True), logs[1].pop()
    table = Table(logs).rest()
    table.loses = lambda letter: (letter.sender, letter.recipient) == (0, 1)
    table.give(1, [late])
    return table


def test_a_robot_is_not_done_while_a_term_is_expected_that_will_change_its_conditionals():
    table = with_a_late_term_beside_a_pin()
    before = len(table.records)
    table.run_for(4.0)
    assert table.status(1).engine["closures_working"] and not table.engine(0).progress().is_done
    table.loses = lambda letter: False
    table.rest().assert_exact()
    own = [subject_of(x.topic) for x in table.records[before:] if x.owner == 0]
    assert own == [Subject.STATE, Subject.CONDITIONAL, Subject.STATE]


def test_nor_does_it_wait_for_long():
    table = with_a_late_term_beside_a_pin()
    table.run_for(4.0)
    table.slow_down(1, 60.0)
    table.run_for(PATIENCE_S)
    assert table.status(1).engine["closures_working"] and table.engine(0).progress().is_done


def apart_with_a_closure():
    """They have never met. Robot 1's closure waits for robot 0."""
    logs = convoy(2, 600, [(1, 310, 0, 301)])
    table = Table({robot: [replace(m, t=0.0) for m in log] for robot, log in logs.items()})
    table.isolate(1)
    return table.rest()


def test_a_word_that_awaits_a_robot_is_not_taken_back_when_that_one_returns():
    table = apart_with_a_closure()
    before = len(table.records)
    table.loses = lambda letter: letter.sender == 0
    table.heal()
    table.run_for(5.0)
    assert not any(table.status(robot).settled for robot in table.up)
    table.loses = lambda letter: False
    table.rest().assert_exact()
    assert [subject_of(x.topic) for x in table.records[before:] if x.owner == 1].count(Subject.STATE) == 1


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_stranger_is_answered_during_a_catch_up_unless_the_id_has_had_other_lives(has_restarted):
    table = apart_with_a_closure()
    if has_restarted:
        table.reboot(0)
        table.rest()
    table.robot(0).front.exchange.pause_fetching = lambda _: None
    table.robot(0).front.exchange._streams.paused = True
    table.heal()
    table.run_for(10.0)
    assert not table.robot(0).front.exchange.in_sync
    assert any(x.sender == 0 and x.channel == letters.CHANNELS[2] for x in table.letters) != has_restarted


def with_a_distant_custodian():
    """Robot 0 has summed a tunnel, and stopped. Robot 3, three hops away, is then given the same tunnel."""
    logs = convoy(2, 600, [(1, 310, 0, 301)])
    first, second = ([replace(m, t=0.0) for m in log] for log in logs.values())
    links = [LinkEvent(0.0, robot, robot + 1, up=True) for robot in range(3)]
    table = Table({0: first, 1: [], 2: [], 3: []}, links).rest()
    table.give(3, second)
    return table


def loses_terms(letter):
    return letter.channel == terms.CHANNEL


def test_a_robot_is_done_before_its_terms_are_summed_and_nobody_settles_until_they_are():
    table = with_a_distant_custodian()
    table.loses, before = loses_terms, len(table.records)
    table.run_for(8.0)
    assert table.status(3).engine["terms_on_their_way"] and table.engine(3).progress().is_done
    assert not any(table.status(robot).settled for robot in table.up)
    said, table.loses = table.records[before:], lambda letter: False
    table.rest().assert_exact()
    assert table.records[before:] == said


@pytest.mark.parametrize(("large_fleet", "custodian"), [(0, 0), (32, 3)])
def test_custody_stays_where_it_is_when_a_large_fleet_has_stopped(monkeypatch, large_fleet, custodian):
    monkeypatch.setattr(mapper, "LARGE_FLEET", large_fleet)
    table = with_a_distant_custodian().rest()
    assert {held.custodian[0] for held in table.engine(1)._mapper._holdings.sums.values()} == {custodian}


def test_so_do_flooded_terms_until_some_robot_works_on(monkeypatch):
    monkeypatch.setattr(mapper, "LARGE_FLEET", 0)
    table = with_a_distant_custodian()
    table.loses = loses_terms
    table.run_for(FLOOD_S + 10)
    table.loses, before = lambda letter: False, table.rest().snapshot(3)
    table.reboot(3)
    table.run_for(2 * LONGEST_WAIT_S)
    table.assert_same(before)
    table.assert_exact()
    assert table.status(3).engine["terms_on_their_way"]
    table.run_until(200.0)
    table.give(1, [replace(m, t=200.0) for m in table.logs[0]])
    table.rest().run_for(LONGEST_WAIT_S)
    assert not table.total("terms_on_their_way")
    table.assert_exact()
