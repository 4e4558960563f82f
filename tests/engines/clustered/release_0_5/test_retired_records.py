"""Folders in which release 0.5.0 had begun to retire raw records open whole."""

import pytest

from tests.engines.clustered.contacts.listening import LISTENER, used_in
from tests.engines.clustered.contacts.trial import Trial
from tests.engines.clustered.fleet.contact import assert_each_is_right
from tests.engines.clustered.release_0_5.stored import SHIFTS, unpacked


@pytest.mark.parametrize("name", SHIFTS)
def test_owners_go_on_with_the_shift_and_no_datagram_costs_the_listener_anything(name):
    assert Trial(name, "live", 1).run().failures == []


@pytest.mark.parametrize(
    ("name", "gone"),
    [
        ("retired_path_2d", [1]),
        ("retired_path_2d", [0, 1]),
        ("retired_path_3d", [0]),
        ("retired_closures", [0]),
        ("retired_closures", [1]),
    ],
    ids=str,
)
def test_survivors_keep_all_that_they_used_if_owners_never_return(name, gone):
    fleet, (_, used) = Trial(name, "live", 1).fleet(), unpacked(name)
    for robot in gone:
        fleet.kill(robot)
    fleet.run_for(5.0)
    fleet.run_shift()
    assert fleet.settle() is not None
    snapshots = [fleet.snapshot(robot) for robot in fleet.up]
    assert LISTENER in fleet.up and fleet.verdict.failures == []
    assert all(used[snapshot.robot] <= used_in(snapshot) for snapshot in snapshots)
    assert_each_is_right(snapshots, fleet.logs)
