"""A robot has some of what a settled pair holds. Its map must be right for the evidence that it names."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.measurements import Sighting, Start
from driftmap.model.messages import Change
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_new_disks import drive, later

SPARSE = {"spacing_m": 12.0, "reach_m": 11.0, "at_once": False}


def tight(pose):
    """To robot 1, which drives the same way. It is two sigmas off."""
    return replace(closure(pose, 1, pose, [0.03, -0.03, 0.003], [0.02, 0.02, 0.002]), trusted=True)


def test_raw_path_waits_for_the_pin_that_joins_it_to_summed_path():
    """The step after a backlog is raw. A later pin has the conditional before that step issued again."""
    logs = {robot: located(900, robot, **SPARSE) for robot in range(2)}
    logs[0] = [replace(m, t=m.t - 15) for m in logs[0]]
    table = Table(logs | {2: []})
    table.isolate(2)
    table.rest().give(0, [tight(297)])
    snapshots = list(moments(table.rest(), 2, 0, seed=1))
    assert_each_is_right(snapshots, table.logs, within_m=0.002)
    assert_nothing_is_lost(snapshots)


def test_a_raw_step_is_not_used_while_its_pin_lacks_the_pin_that_it_is_given():
    """Or the sum before it would take it out again. A pin near a stop has the next step stay raw."""
    log = located(600, 0, **SPARSE)
    table = Table({0: [m for m in log if m.t < 13], 1: located(600, 1, **SPARSE), 2: []})
    table.isolate(2)
    table.rest().give(0, [tight(239)])
    table.rest().give(0, [replace(m, t=m.t + table.now_s - 13) for m in log if m.t >= 13])
    engine, theirs = table.rest().engine(2), table.hosts[0].disk.archive
    lacking = topic_of(Subject.CONDITIONAL, 2), 239
    engine.absorb(Change([], [x for x in theirs.live() if x.owner == 0 and (x.topic, x.first) != lacking]))
    before = table.snapshot(2)
    engine.add_sums(theirs.sums.wholes())
    assert lost(before, table.snapshot(2)) == {}


def test_so_does_a_step_that_was_issued_while_the_path_before_it_was_raw():
    """Its owner had lost its archive, so the step names no tie to the sum that has come back since."""
    log = located(600, 0, **SPARSE)
    table = Table({0: [m for m in log if m.t < 13], 1: [], 2: []})
    table.isolate(2)
    table.rest().isolate(0)
    table.lose_archive(0)
    table.restart(0)
    table.rest().give(0, [replace(m, t=m.t + table.now_s - 13) for m in log if m.t >= 13])
    table.rest().heal()
    table.isolate(2)
    table.run_for(10.0)
    assert_each_is_right(moments(table.rest(), 2, 0, seed=1), table.logs)


@pytest.mark.parametrize("has_start", [False, True])
def test_raw_path_that_opens_a_run_waits_for_no_pin_on_the_summed_run_before(has_start):
    table = Table({0: drive(90, 1), 1: []}).rest()
    run = later(drive(130, 5, 30.0), table.now_s, poses=1000)
    run = [Start(seq=0, t=0.0, pose=1000)] * has_start + run
    table.give(0, [replace(m, t=table.now_s) for m in run if not isinstance(m, Sighting)])
    table.rest().assert_exact()


def after_a_stop(seed, poses=(239, 259), noise=0):
    """Robot 2 holds a closure at the end of the path, and then the sums of the path beyond."""
    logs = {robot: located(900, robot + noise, **SPARSE) for robot in range(2)}
    table = Table({robot: [m for m in log if m.t < 13] for robot, log in logs.items()} | {2: []})
    table.rest().give(0, [tight(pose) for pose in poses])
    table.rest().isolate(2)
    for robot, log in logs.items():
        table.give(robot, [replace(m, t=m.t + table.now_s - 13) for m in log if m.t >= 13])
    return list(moments(table.rest(), 2, 0, seed)), table.logs


@pytest.mark.parametrize("seed", [1, 2])
def test_a_conditional_is_not_used_beside_path_that_it_knows_nothing_of(seed):
    assert_each_is_right(*after_a_stop(seed))


def test_nor_is_one_further_from_the_end_if_the_tunnel_beyond_would_follow_its_pin():
    assert_each_is_right(*after_a_stop(9, [200], noise=18))


def test_the_closure_on_it_stays_in_the_evidence_meanwhile():
    assert_nothing_is_lost(after_a_stop(1)[0])
