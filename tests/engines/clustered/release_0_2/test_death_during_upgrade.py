"""While owners issue their logs afresh, a peer must lose nothing that it held under release 0.2."""

import pytest

from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, moments
from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, upgrade  # noqa: F401


@pytest.mark.parametrize("seed", range(3))
def test_a_contact_with_upgraded_peers_may_end_at_any_point(upgrade, seed):  # noqa: F811
    fleet = upgrade.start(ROBOTS)
    fleet.isolate(seed)
    assert fleet.settle() is not None
    snapshots = list(moments(fleet, seed, (seed + 1) % 3, seed))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots, upgrade.logs)


@pytest.mark.parametrize("after_s", [0.5, 1.0, 1.5, 2.0, 2.5, 3.0])
def test_an_owner_may_die_at_any_point(upgrade, after_s):  # noqa: F811
    fleet = upgrade.start(ROBOTS)
    fleet.run_for(after_s)
    fleet.kill(1)
    upgrade.assert_whole(fleet)
