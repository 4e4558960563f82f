"""Path and closures that went raw for a passing reason stay raw. They stay right too, but they pile up."""

from functools import cache
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.closures.cavities import Vector
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, PosePrior
from driftmap.model.spans import Spans
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, moments
from tests.engines.clustered.fleet.table import Table, demo, logs_in, renumbered
from tests.open_bugs import open_bug

STEP_M = 0.1
EARLY_S, LOOK_S = 45.0, 55.0
STAY_RAW = "records stay raw"
stays_raw = open_bug(STAY_RAW, "no record is ever summed: see journal/no-retirement.md")


def with_late_prior(dim, log, pose):
    group = GROUPS[dim]
    value = group.identity().tolist()
    value[0] = STEP_M * pose
    sigma = [0.02] * dim + [0.002] * (group.dof - dim)
    prior = PosePrior(seq=0, t=pose / 20, pose=pose, value=value, sigma=sigma)
    return renumbered(sorted([*log, prior], key=lambda m: m.t))


def raw_pieces(table, robot):
    held = table.engine(robot)._mapper._raw.by_owner.values()
    return sum(subject_of(record.topic) is Subject.PIECE for records in held for record in records)


def in_a_local_frame_at_first(dim):
    table = Table({0: with_late_prior(dim, drive(dim, 2200, step_m=STEP_M), 700), 1: []})
    table.run_until(40.0)
    assert raw_pieces(table, 1)
    return table


@cache
def in_the_mine_at_last(dim):
    return in_a_local_frame_at_first(dim).rest()


@pytest.mark.parametrize("dim", [2, 3])
def test_path_of_a_local_frame_is_right_once_it_is_in_the_mine_and_is_never_withdrawn(dim):
    table = in_the_mine_at_last(dim)
    table.assert_exact()
    assert all(x.body for x in table.records if subject_of(x.topic) is Subject.PIECE)


def test_and_so_it_is_in_a_later_life():
    table = in_a_local_frame_at_first(2)
    table.reboot(0)
    table.rest().assert_exact()


@stays_raw
def test_path_of_a_local_frame_is_summed_once_it_is_in_the_mine():
    assert not raw_pieces(in_the_mine_at_last(2), 1), STAY_RAW


def test_closures_on_that_path_stay_in_use():
    table = Table(demo(3, **{"duration_s": 120, "control.priors": 0.3, "mine.length_m": 100}))
    table.run_until(22.0)
    assert raw_pieces(table, 0)
    table.rest().assert_exact()


@stays_raw
def test_old_passes_through_an_untagged_tunnel_leave_no_records():
    mine = {"mine.length_m": 120, "mine.tunnel_m": 40, "tags.untagged": 0.5, "rates.speed_m_s": 4}
    table = Table(demo(2, **mine, **{"duration_s": 120, "rates.poses_per_s": 5}))
    table.run_until(60.0)
    assert (early := raw_pieces(table, 0))
    assert raw_pieces(table.rest(), 0) < 1.25 * early, STAY_RAW


@stays_raw
def test_a_dead_robots_raw_path_is_summed_once_its_ground_is_known():
    table = Table({0: drive(2, 300, step_m=STEP_M), 1: with_late_prior(2, drive(2, 1500, 1, STEP_M), 0)})
    table.run_until(19.0)
    table.kill(0)
    assert not raw_pieces(table.rest(), 1), STAY_RAW


@cache
def early_closures(seed=5):
    """Three robots go to and fro, and have tight closures only while the ground is new, away from priors."""
    settings = {"duration_s": 240, "mine.length_m": 80, "rates.closures_per_min": 60, "rates.in_bursts": 0.3}
    settings |= {"rates.burst_size": 8, "partitions": []}

    def is_kept(m):
        return not isinstance(m, Closure) or (m.t < EARLY_S and min(m.pose, m.peer_pose) > 150)

    logs = logs_in(open_source("tight-closures", robots=3, seed=seed, overrides=settings))
    return {robot: renumbered(filter(is_kept, log)) for robot, log in logs.items()}


def raw_closures(table):
    """Their live records."""
    live = [record for record in Spans(table.records).live() if record.body]
    singles = (record for record in live if subject_of(record.topic) is Subject.SINGLE)
    return [x for x in singles if isinstance(table.logs[x.owner][x.first], Closure)]


def with_raw_closures():
    table = Table(early_closures())
    table.run_for(LOOK_S)
    assert len(raw_closures(table)) >= 8
    return table


def gaps(table, owned):
    """By owner and seq, as those ends have them."""
    found = {}
    for robot in table.up:
        ends = table.engine(robot)._mapper._closures._ends
        for row in (row for row in ends.rows(ends.pages) if row["owned"] == owned):
            found[robot if owned else int(row["peer"]), int(row["seq"])] = row["vectors"][Vector.GAP]
    return found


@cache
def after_an_old_disk(robot):
    table = with_raw_closures()
    disk = table.backup(robot)
    table.rest().restore(robot, disk)
    table.restart(robot)
    return table.rest()


@pytest.mark.parametrize("robot", [0, 2])
def test_a_disk_from_when_the_closures_were_new_counts_none_twice_and_has_their_gaps(robot):
    table = after_an_old_disk(robot)
    table.assert_exact()
    owners, peers = gaps(table, owned=True), gaps(table, owned=False)
    assert owners.keys() == peers.keys()
    assert max(np.abs(owners[key] + peers[key]).max() for key in owners) < 5e-4
    before = table.snapshot(0)
    table.reboot(0)
    table.rest().assert_same(before)


@stays_raw
def test_closures_that_were_promoted_on_new_ground_are_summed_once_it_is_firm():
    assert not raw_closures(after_an_old_disk(2)), STAY_RAW


def test_those_of_a_robot_that_dies_stay_in_the_evidence():
    table = with_raw_closures()
    records = raw_closures(table)
    table.kill(0)
    table.rest().assert_right()
    for record in records:
        assert any(first <= record.first <= last for first, last in table.included(1)[record.owner])


@pytest.mark.parametrize("seed", [4, 5])
def test_a_robot_that_gets_the_records_before_the_sums_loses_none(seed):
    table = Table(early_closures(seed) | {3: []})
    table.run_for(LOOK_S)
    table.isolate(3)
    table.run_for(45.0)
    assert_nothing_is_lost([*moments(table, 3, 0, 2, sums_last=True)])


def test_nor_do_more_new_closures_beside_them_displace_any():
    table = Table(early_closures(4) | {3: []})
    table.run_for(LOOK_S)
    early = [(x.owner, table.logs[x.owner][x.first]) for x in raw_closures(table)]
    table.isolate(3)
    table.rest()
    for (owner, old), ahead in product(early[::2], (-3, 2, 5)):
        ends = (owner, old.pose + ahead), (old.peer, old.peer_pose + ahead)
        value = GROUPS[2].between(*(table.engine(x).poses(pose, pose, 1).means[0] for x, pose in ends))
        new = replace(old, pose=ends[0][1], peer_pose=ends[1][1], value=value.tolist(), trusted=True)
        table.give(owner, [replace(new, t=table.logs[owner][-1].t)])
    table.run_for(5.0)
    snapshots = [*moments(table.rest(), 3, 0, 2, sums_last=True)]
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots[::20], table.logs)
