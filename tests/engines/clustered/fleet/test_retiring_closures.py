"""A promoted closure becomes a term once its ground is firm, and takes its pins with it."""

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
from driftmap.model.measurements import Closure
from driftmap.model.spans import Spans
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, moments
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered

EARLY_S, LOOK_S = 45.0, 55.0


@cache
def early_closures(seed=5):
    """Three robots go to and fro, and have tight closures only while the ground is new, away from priors."""
    settings = {"duration_s": 240, "mine.length_m": 80, "rates.closures_per_min": 60, "rates.in_bursts": 0.3}
    settings |= {"rates.burst_size": 8, "partitions": []}

    def is_kept(m):
        return not isinstance(m, Closure) or (m.t < EARLY_S and min(m.pose, m.peer_pose) > 150)

    logs = logs_in(open_source("tight-closures", robots=3, seed=seed, overrides=settings))
    return {robot: renumbered(filter(is_kept, log)) for robot, log in logs.items()}


def waiting(table):
    """The live records of closures, and those of conditionals beyond each robot's first."""
    live = [record for record in Spans(table.records).live() if record.body]
    singles = (record for record in live if subject_of(record.topic) is Subject.SINGLE)
    closures = [x for x in singles if isinstance(table.logs[x.owner][x.first], Closure)]
    return closures, [x for x in live if subject_of(x.topic) is Subject.CONDITIONAL and x.first]


def with_some_waiting():
    table = Table(early_closures())
    table.run_for(LOOK_S)
    assert len(waiting(table)[0]) >= 8
    return table


def gaps(table, owned):
    """By owner and seq, as those ends have them."""
    found = {}
    for robot in table.up:
        ends = table.engine(robot)._mapper._closures._ends
        for row in (row for row in ends.rows(ends.pages) if row["owned"] == owned):
            found[robot if owned else int(row["peer"]), int(row["seq"])] = row["vectors"][Vector.GAP]
    return found


def test_they_all_retire_and_leave_one_withdrawn_record_of_each_kind():
    table = with_some_waiting().rest()
    assert waiting(table) == ([], [])
    withdrawn = [(x.owner, x.topic) for x in Spans(table.records).live() if not x.body]
    assert 0 < len(withdrawn) == len(set(withdrawn))
    table.assert_exact()
    before = table.snapshot(0)
    table.reboot(0)
    table.rest().assert_same(before)


@pytest.mark.parametrize("robot", [0, 2])
def test_a_disk_from_before_they_retired_counts_none_twice_and_learns_their_new_gaps(robot):
    table = with_some_waiting()
    disk = table.backup(robot)
    table.rest().kill(robot)
    table.restore(robot, disk)
    table.restart(robot)
    table.rest().assert_exact()
    assert not waiting(table)[0]
    owners, peers = gaps(table, owned=True), gaps(table, owned=False)
    assert owners.keys() == peers.keys()
    assert max(np.abs(owners[key] + peers[key]).max() for key in owners) < 5e-4


@cache
def after_a_death():
    table = with_some_waiting()
    table.kill(0)
    return table.rest()


def test_those_of_a_robot_that_dies_stay_in_the_evidence():
    table = after_a_death()
    table.assert_right()
    for record in waiting(with_some_waiting())[0]:
        assert any(first <= record.first <= last for first, last in table.included(1)[record.owner])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes both ends to agree a force")
def test_and_retire_without_it():
    assert not waiting(after_a_death())[0]


@pytest.mark.parametrize("seed", [4, 5])
def test_a_robot_that_gets_the_withdrawals_before_the_sum_loses_none(seed):
    table = Table(early_closures(seed) | {3: []})
    table.run_for(LOOK_S)
    table.isolate(3)
    table.run_for(45.0)
    assert_nothing_is_lost([*moments(table, 3, 0, 2, sums_last=True)])


@pytest.mark.xfail(raises=AssertionError, reason="a new pin in use is dropped under a relic that spans it")
def test_nor_do_more_new_closures_beside_them_displace_any():
    table = Table(early_closures(4) | {3: []})
    table.run_for(LOOK_S)
    retired = [(x.owner, table.logs[x.owner][x.first]) for x in waiting(table)[0]]
    table.isolate(3)
    table.rest()
    for (owner, old), ahead in product(retired[::2], (-3, 2, 5)):
        ends = (owner, old.pose + ahead), (old.peer, old.peer_pose + ahead)
        value = GROUPS[2].between(*(table.engine(x).poses(pose, pose, 1).means[0] for x, pose in ends))
        new = replace(old, pose=ends[0][1], peer_pose=ends[1][1], value=value.tolist(), trusted=True)
        table.give(owner, [replace(new, t=table.logs[owner][-1].t)])
    table.run_for(5.0)
    snapshots = [*moments(table.rest(), 3, 0, 2, sums_last=True)]
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots[::20], table.logs)
