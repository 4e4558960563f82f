"""Three robots' folders as release 0.3.0 left them in mid-shift, with terms on their way and closures open.

They drove `demo` for 33 s in 120 m of tunnel, and robot 2 was cut off for the last 13 s. `held.json` has the
evidence of each one's last answer.
"""

import json
import tarfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

from driftmap.engines.clustered.closures.forces import standing
from driftmap.model.ranges import size_of, without
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, moments
from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, Upgrade


@pytest.fixture(params=[2, 3])
def upgrade(request, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"robots_{request.param}d.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    with ExitStack() as stack:
        yield Upgrade(tmp_path, stack)


def test_a_whole_fleet_shares_all_that_its_logs_have(upgrade):
    fleet = upgrade.start(ROBOTS)
    fleet.run_for(3.0)
    upgrade.assert_whole(fleet)


@pytest.mark.parametrize(("robot", "after_s"), [(0, 0.0), (2, 0.0), (1, 1.2), (1, 2.0)])
def test_survivors_keep_all_that_they_held_if_a_robot_is_gone_or_dies(upgrade, tmp_path, robot, after_s):
    held = json.loads((tmp_path / "held.json").read_bytes())
    fleet = upgrade.start(ROBOTS)
    if after_s:
        fleet.run_for(after_s)
    fleet.kill(robot)
    fleet.run_for(3.0)
    assert fleet.settle() is not None
    snapshots = list(map(fleet.snapshot, fleet.up))
    for snapshot in snapshots:
        for owner, ranges in held[str(snapshot.robot)].items():
            assert size_of(without(np.array(ranges), snapshot.evidence.included[int(owner)])) == 0
    assert_each_is_right(snapshots, upgrade.logs)


def test_a_contact_with_upgraded_peers_may_end_at_any_point(upgrade, request):
    """That release summed in 3D too, and such a sum is centimetres off until the surveys near it come."""
    fleet = upgrade.start(ROBOTS)
    fleet.isolate(2)
    assert fleet.settle() is not None
    snapshots = list(moments(fleet, 2, 0, seed=1))
    assert_nothing_is_lost(snapshots)
    within_m = 0.01 if request.node.callspec.params["upgrade"] == 2 else 0.04
    assert_each_is_right(snapshots[::4], upgrade.logs, within_m)
    assert_each_is_right(snapshots[-1:], upgrade.logs)


@pytest.mark.parametrize("upgrade", [2], indirect=True)
def test_a_robot_that_then_loses_its_notes_knows_that_it_lacks_old_closures_forces(upgrade):
    fleet = upgrade.start(ROBOTS)
    fleet.run_for(3.0)
    upgrade.assert_whole(fleet)
    for robot in ROBOTS:
        mapper = fleet.engine(robot)._mapper
        ends = mapper._closures._ends
        terms = standing(robot, ends.rows(ends.pages), mapper._shared)[1].sum()
        fleet.isolate(robot)
        fleet.kill(robot)
        disk = upgrade.disks[robot]
        disk.write_notes(dict.fromkeys(disk.notes()))
        disk.write_spares(dict.fromkeys(disk.spares()))
        fleet.restart(robot)
        fleet.run_for(20.0)
        assert fleet.status(robot).engine["closures_without_force"] == terms
        fleet.heal()
        fleet.run_for(5.0)
        upgrade.assert_whole(fleet)


@pytest.mark.parametrize("upgrade", [2], indirect=True)
@pytest.mark.parametrize(("robot", "away"), [(0, 2), (1, 0)])
def test_one_that_had_lost_them_before_is_unsure_until_it_has_met_its_old_peers(upgrade, robot, away):
    """No old sum says whose path a closure pulled at."""
    disk = upgrade.disks[robot]
    disk.write_notes(dict.fromkeys(disk.notes()))
    fleet = upgrade.start(ROBOTS)
    fleet.isolate(away)
    fleet.run_for(20.0)
    assert [x for x in ROBOTS if not fleet.status(x).settled] == [robot]
    assert (fleet.status(robot).state, fleet.status(robot).engine["unmet_old_peers"]) == ("stalled", 1)
    fleet.heal()
    fleet.run_for(5.0)
    upgrade.assert_whole(fleet)
