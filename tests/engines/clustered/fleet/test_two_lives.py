"""A robot loses its disk and shares its path again, and its peers hold a part of each segmentation."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered import mapper
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path.planner import Planner
from driftmap.model.measurements import Survey
from driftmap.model.source import LinkEvent
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_brief_contact import summed_out_of_range
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_partial_catch_up import SPARSE, tight


def told_again(table, robot, log):
    """Alone, from an empty disk."""
    table.kill(robot)
    table.wipe(robot)
    table.isolate(robot)
    table.logs[robot] = log
    table.hosts[robot].feed.rewind(-1)
    table.restart(robot)
    table.run_for(20.0)


@pytest.mark.parametrize("first_life", ["raw", "summed"])
def test_the_second_lifes_terms_cost_no_closure_on_the_first_ones_pins(first_life, monkeypatch):
    log = located(900, 0, **SPARSE)
    with monkeypatch.context() as patch:
        if first_life == "raw":
            patch.setattr("driftmap.engines.clustered.path.planner.is_hinged", lambda summand: True)
        table = Table({0: [m for m in log if m.t < 13], 1: []}).rest()
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(900, 1, **SPARSE)])
    table.rest().give(1, [replace(tight(pose), peer=0) for pose in (100, 239, 259)])
    table.rest()
    told_again(table, 0, log)
    snapshots = list(moments(table, 1, 0, seed=1))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots, table.logs)


def test_a_conditional_of_the_second_life_does_not_take_back_a_pin_that_it_knows_nothing_of(monkeypatch):
    """Robot 1's closure pins pose 200 in the first life, and robot 0's own pins the next in both."""
    log = renumbered([*located(280, 0, **SPARSE), replace(tight(201), t=14.0)])
    table = Table({0: log, 1: located(280, 1, **SPARSE)}).rest()
    table.give(1, [replace(tight(200), peer=0)])
    table.rest()
    monkeypatch.setattr(mapper, "_OF_PATH", (*Subject,))  # So that its records outrank the first life's.
    told_again(table, 0, log)
    snapshots = list(moments(table, 1, 0, seed=1))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots, table.logs)


def assert_both_segmentations_are_kept(monkeypatch, summed_poses, pins, is_raw):
    """Robot 1 holds the first life's sum, and robot 2 the second's path. They meet after its death."""
    log = located(700, 0, **SPARSE)
    early = [m for m in log if getattr(m, "pose", getattr(m, "to", 0)) < summed_poses]
    table = Table({0: early, 1: [], 2: located(700, 2, **SPARSE)})
    table.isolate(2)
    first = table.rest().snapshot(1)
    summand = Planner._summand
    monkeypatch.setattr(
        Planner,
        "_summand",
        lambda self, x, *ends: (None, False) if is_raw(x.first) else summand(self, x, *ends),
    )
    table.give(2, [replace(tight(pose), peer=0) for pose in pins])
    table.heal()
    table.partition({1})
    table.kill(0)
    table.wipe(0)
    table.give(0, log[len(early) :])
    table.restart(0)
    table.run_for(20.0)
    second = table.rest().snapshot(2)
    table.kill(0)
    table.heal()
    table.run_for(10.0)
    table.rest().assert_right()
    assert [lost(before, table.snapshot(1)) for before in (first, second)] == [{}, {}]


@pytest.mark.parametrize("pins", [(), (100, 104, 200, 299)])
def test_raw_path_of_the_second_life_goes_on_from_the_first_ones_sum(pins, monkeypatch):
    assert_both_segmentations_are_kept(monkeypatch, 300, pins, lambda pose: True)


@pytest.mark.parametrize("pins", [(290,), (280, 295, 300, 304)])
def test_a_pin_near_the_end_of_that_raw_path_is_held_by_the_summed_path_beyond(pins, monkeypatch):
    assert_both_segmentations_are_kept(monkeypatch, 700, pins, lambda pose: pose < 300)


def test_a_piece_of_the_second_life_is_used_though_the_first_ones_sum_ends_inside_it(monkeypatch):
    assert_both_segmentations_are_kept(monkeypatch, 280, (), lambda pose: True)


@pytest.mark.parametrize("mishap", ["power loss", "lost notes"])
def test_a_record_that_was_withdrawn_outlasts(mishap):
    """Robot 1 drives on, so it has no cause to sync its notes."""
    table = summed_out_of_range()
    drive = located(400, 1, at_once=False)[len(table.logs[1]) :]
    table.give(1, [replace(m, t=m.t + table.now_s - 2) for m in drive])
    table.run_for(1.0)
    before, records = table.snapshot(1), table.status(1).engine["raw_records"]
    table.set_link(LinkEvent(table.now_s, 0, 1, up=True, kbps=10))
    table.heal(0)
    while table.status(1).engine["raw_records"] > records - 5:
        table.run_for(0.02)
    table.kill(0)
    table.kill(1)
    if mishap == "power loss":
        table.hosts[1].disk.archive.sync()
        table.power_loss(1)
    table.reboot(1, notes={} if mishap == "lost notes" else None)
    assert lost(before, table.rest().snapshot(1)) == {}


@pytest.mark.parametrize("is_isolated", [False, True])
def test_path_that_is_shared_again_is_no_younger_than_a_survey_that_came_after_it(is_isolated):
    """The first life shared the survey at once, and lost its disk before it had shared the path."""
    survey = Survey(seq=0, t=10.0, landmark=0, value=tag_at(2, 0).tolist(), sigma=[0.05, 0.05])
    table = Table({0: renumbered([*located(200, 0, at_once=False), survey]), 1: []})
    table.run_until(10.6)
    table.kill(0)
    assert table.included(1)[0][-1] == [len(table.logs[0]) - 1] * 2
    table.run_for(20.0)
    table.wipe(0)
    if is_isolated:
        table.isolate(0)
    table.restart(0)
    table.run_for(10.0)
    table.heal()
    table.run_for(10.0)
    table.rest().assert_exact()
    assert table.snapshot(1).peer_age_s == pytest.approx(table.now_s - 10.0, abs=1.0)
