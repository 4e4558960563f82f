"""Odometry stands still, spins, slides or jumps for a stretch of steps."""

import pytest

from tests.engines.clustered.fleet.rides import Ride


def rejected(table, robot=0):
    return table.snapshot(robot).evidence.rejected.tolist()


@pytest.mark.parametrize(
    "ride",
    [
        Ride("stuck", steps=8),
        Ride("stuck", dim=3, steps=3, pace_m=0.2, beyond="closures"),
        Ride("stuck", steps=120, beyond="nothing"),
        Ride("slow", steps=20, beyond="prior"),
        Ride("spin", steps=30, beyond="known tags"),
        Ride("slide", steps=20, pace_m=1.0),
    ],
    ids=repr,
)
def test_a_stretch_that_the_tags_in_view_refute_is_all_that_is_rejected(ride):
    table = ride.table().rest()
    assert rejected(table) == rejected(table, 1) == [[0, seq] for seq in ride.false_steps]
    assert ride.misses(table) < 4.5
    assert not len(table.snapshot(0).landmarks.disputed)
    table.assert_exact()


@pytest.mark.parametrize("dim", [2, 3])
def test_two_small_jumps_with_one_tag_in_view_are_rejected_and_the_tag_is_not_disputed(dim):
    ride = Ride("jump", dim, 10, "nothing", pace_m=0.04, before=120, after=140, reach_m=3.9)
    table = ride.table().rest()
    assert rejected(table) == [[0, seq] for seq in ride.false_steps]
    assert ride.misses(table) < 4.5
    assert not len(table.snapshot(0).landmarks.disputed)
