"""Path that went raw for a passing reason is summed once that has gone, and its records go."""

import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import PosePrior
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, demo, renumbered

STEP_M = 0.1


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


@pytest.mark.parametrize("dim", [2, 3])
def test_path_of_a_local_frame_is_summed_once_it_is_in_the_mine(dim):
    table = in_a_local_frame_at_first(dim).rest()
    table.assert_exact()
    assert table.status(1).engine["raw_records"] == 3  # The prior, its pose and the first pose.


def test_a_later_life_sums_what_an_earlier_one_left_raw():
    table = in_a_local_frame_at_first(2)
    table.reboot(0)
    table.rest().assert_exact()
    assert not raw_pieces(table, 1)


@pytest.mark.parametrize("late_s", [0.0, 0.05, 1.0])
def test_nothing_is_lost_if_the_owner_dies_as_it_withdraws_its_records(late_s):
    table = in_a_local_frame_at_first(2)
    while not any(subject_of(x.topic) is Subject.PIECE and not x.body for x in table.records):
        [[_, last]] = table.included(1)[0]
        table.run_for(0.25)
    table.run_for(late_s)
    table.kill(0)
    table.run_for(30.0)
    [[first, kept], *_] = table.included(1)[0]
    assert first == 0 and kept >= last
    table.assert_right()


def test_closures_on_that_path_stay_in_use():
    logs = demo(3, **{"duration_s": 120, "control.priors": 0.3, "mine.length_m": 100})
    table = Table(logs)
    table.run_until(22.0)
    assert raw_pieces(table, 0)
    table.rest().assert_exact()
    assert not raw_pieces(table, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/untagged-stretches.md")
def test_old_passes_through_an_untagged_tunnel_retire():
    mine = {"mine.length_m": 120, "mine.tunnel_m": 40, "tags.untagged": 0.5, "rates.speed_m_s": 4}
    table = Table(demo(2, **mine, **{"duration_s": 120, "rates.poses_per_s": 5}))
    table.run_until(60.0)
    if not (early := raw_pieces(table, 0)):
        pytest.fail("no robot has been there")
    assert raw_pieces(table.rest(), 0) < 1.25 * early


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its owner can sum raw path")
def test_a_dead_robots_raw_path_is_summed_once_its_ground_is_known():
    table = Table({0: drive(2, 300, step_m=STEP_M), 1: with_late_prior(2, drive(2, 1500, 1, STEP_M), 0)})
    table.run_until(19.0)
    table.kill(0)
    assert not raw_pieces(table.rest(), 1)
