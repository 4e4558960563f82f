"""A small `deep` is at the batch solution once it has settled."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet


@pytest.mark.long
def test_settled_poses_are_right_among_raw_closures_to_a_peers_first_poses():
    source = open_source("deep", robots=4, seed=94005, overrides={"duration_s": 300})
    fleet = VirtualFleet(source, seed=94005, feed_s=0.5)
    fleet.run_shift()
    assert fleet.settle() is not None
    finding = Auditor(lambda robot: list(source.measurements(robot))).examine(fleet.snapshot(3))
    assert finding.near, finding.distance
