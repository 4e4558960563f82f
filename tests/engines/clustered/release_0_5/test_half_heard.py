"""Folders of release 0.5.0 whose robot was killed when it had heard only part of a peer's change.

The first two are of three vehicles and a relay in 3D. The rest are of a listener beside two vehicles that
post their sightings late. `answer.json` has what that release then used, alone.
"""

import json
import tarfile
from contextlib import closing

import pytest

from driftmap.robot.disk import MemoryDisk
from driftmap.virtual import VirtualFleet
from tests.engines.clustered.release_0_2.test_upgrade import Folder, Returning
from tests.engines.clustered.release_0_5.stored import packed_folders

NEWCOMER = 19


@pytest.mark.parametrize("name", ["path", "closures", "rough_pins", "steps"])
def test_it_uses_all_that_it_did_at_every_start_and_so_does_a_newcomer(tmp_path, name):
    with tarfile.open(packed_folders(f"half_heard_{name}")) as packed:
        packed.extractall(tmp_path, filter="data")
    before = json.loads((tmp_path / "answer.json").read_bytes())
    robot, used = before["robot"], before["evidence"]["included"]

    def included(robot):
        return {str(owner): seqs.tolist() for owner, seqs in fleet.engine(robot).evidence().included.items()}

    with closing(Folder(tmp_path, robot)) as disk:
        fleet = VirtualFleet(
            Returning([robot, NEWCOMER]), "clustered", 0, iter([disk, MemoryDisk()]).__next__
        )
        fleet.isolate(robot)
        assert included(robot) == used
        fleet.kill(robot)
        fleet.restart(robot)
        assert included(robot) == used
        fleet.heal()
        fleet.run_for(20.0)
        assert fleet.settle() is not None
        assert included(robot) == included(NEWCOMER) == used
