"""Robot 0 loses its disk before it has run this release, so nobody has a mark of its log."""

import pytest
from msgspec.structs import replace

from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting
from driftmap.robot.disk import MemoryDisk
from driftmap.virtual.feed import Feed
from tests.engines.clustered.fleet.table import Logs
from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, upgrade

__all__ = ["upgrade"]


def wiped(upgrade):
    upgrade.disks[0] = MemoryDisk()
    return upgrade.start(ROBOTS)


def post(fleet, log):
    fleet.hosts[0].feed = Feed(Logs({0: [replace(m, t=0.0) for m in log]}, None), 0)
    fleet.run_for(8.0)


def among_other_tags(log):
    """From the same dock."""
    return [replace(m, landmark=m.landmark + 1000) if isinstance(m, Sighting) else m for m in log[:300]]


@pytest.mark.parametrize("upgrade", [2, 3], indirect=True)
def test_a_new_drive_is_refused_and_the_old_log_is_taken_back(upgrade):
    fleet = wiped(upgrade)
    fleet.run_for(10.0)
    post(fleet, among_other_tags(upgrade.logs[0]))
    assert fleet.status(0).acknowledged == -1 and "driftmap rename" in fleet.status(0).reason
    post(fleet, upgrade.logs[0])
    assert fleet.status(0).acknowledged == len(upgrade.logs[0]) - 1
    upgrade.assert_whole(fleet)


def test_one_that_began_out_of_range_stalls_and_changes_no_peers_map(upgrade):
    fleet = wiped(upgrade)
    fleet.isolate(0)
    post(fleet, among_other_tags(upgrade.logs[0]))
    fleet.heal()
    fleet.run_for(15.0)
    assert "driftmap rename" in fleet.status(0).reason
    fleet.kill(0)
    upgrade.assert_whole(fleet)


def test_what_that_release_has_shared_cannot_be_shared_again_under_a_new_id(upgrade):
    fleet = upgrade.start(ROBOTS)
    fleet._new_disk = MemoryDisk
    with pytest.raises(InputError, match=f"--from {len(upgrade.logs[0])} or later"):
        fleet.rename(0, 7, 0)
