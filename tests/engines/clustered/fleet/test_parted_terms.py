"""A term that an earlier life addressed is flooded as its piece and its joint, like any other."""

import pytest

from driftmap.engines.clustered.sums.delivery import PARTS_NOTE
from driftmap.engines.clustered.wire.terms import CHANNEL
from tests.engines.clustered import drives
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_twins_along_a_chain import past_twins


def restarted_with_a_term_under_way(monkeypatch, keeps=lambda key: True):
    """Robot 0 addresses a term to robot 2, which has just left, restarts, and dies. Tag 6 then moves."""
    logs, tag_at = {0: located(1160, 0)}, drives.tag_at
    monkeypatch.setattr(drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) + 1.4 * (tag == 6))
    logs[2] = located(1600, 2)
    early = {x: sum(getattr(m, "pose", getattr(m, "to", 0)) < 500 for m in log) for x, log in logs.items()}
    table = Table({0: [], 1: [], 2: logs[2][: early[2]]}).rest()
    table.give(0, logs[0][: early[0]])
    table.rest().isolate(2)
    table.give(0, logs[0][early[0] :])
    while not table.status(0).engine["terms_on_their_way"]:
        table.run_for(0.1)
    table.reboot(0, {key: note for key, note in table.hosts[0].disk.notes().items() if keeps(key)})
    table.run_for(10.0)
    before = table.rest().snapshot(1)
    table.kill(0)
    table.give(2, logs[2][early[2] :])
    table.rest().heal()
    table.run_for(5.0)
    return table.rest(), before


def test_a_dead_robots_path_stays_though_a_tag_in_it_has_moved_since(monkeypatch):
    table, before = restarted_with_a_term_under_way(monkeypatch)
    after = table.snapshot(1)
    assert (lost(before, after), after.landmarks.disputed.tolist()) == ({}, [6])
    table.assert_right()


def test_it_does_so_too_if_the_term_was_under_way_during_an_upgrade(monkeypatch):
    table, before = restarted_with_a_term_under_way(monkeypatch, lambda key: not key.startswith(PARTS_NOTE))
    assert lost(before, table.snapshot(1)) == {}


def dead_past_twins(twins, monkeypatch):
    """Release 0.3 also summed pieces that share only one tag, and its joints were shorter."""
    monkeypatch.setattr("driftmap.engines.clustered.path.stretches.JOINT_FADED", 1e-3, raising=False)
    monkeypatch.setattr("driftmap.engines.clustered.path.planner.is_hinged", lambda summand: False)
    table = Table({0: past_twins(300, 0, *twins), 1: []}).rest()
    table.loses = lambda letter: letter.channel == CHANNEL
    table.give(1, past_twins(1000, 1, *twins))
    mapper = table.engine(0)._mapper
    while mapper.shared(1) < len(table.logs[1]):
        table.run_for(0.02)
    table.kill(1)
    table.run_for(10.0)
    return table.rest()


BESIDE_A_JOINT = [(5, 10), (8, 13), (9, 14)]


@pytest.mark.parametrize("twins", [(5, 13), (7, 11), (6, 9), *BESIDE_A_JOINT], ids=str)
def test_a_dead_robots_term_is_used_though_it_would_fold_its_path_onto_a_twin_tag(twins, monkeypatch):
    table = dead_past_twins(twins, monkeypatch)
    assert table.included(0)[1] == [[0, len(table.logs[1]) - 1]]
    assert table.snapshot(0).landmarks.disputed.tolist() == [twins[0]]
    table.assert_right()


@pytest.mark.parametrize("twins", BESIDE_A_JOINT, ids=str)
def test_the_map_is_not_folded_where_the_pieces_beside_a_joint_hold_both_twins(twins, monkeypatch):
    dead_past_twins(twins, monkeypatch).assert_right()
