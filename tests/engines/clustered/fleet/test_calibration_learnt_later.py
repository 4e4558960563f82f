"""A vehicle starts in an untagged tunnel, and only the tags beyond it show that its sensors are biased."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table


@pytest.mark.parametrize(("seed", "robot"), [(96106, 1), (96107, 2)])
def test_error_bars_cover_its_first_poses_too(seed, robot):
    source = open_source(
        "deep", robots=8, seed=seed, overrides={"duration_s": 200, "rates.closures_per_min": 0}
    )
    snapshot = Table({robot: [m for m in source.measurements(robot) if m.t < 100]}).rest().snapshot(robot)
    finding = Auditor(source.measurements, source.truth()).examine(snapshot)
    assert finding.near and finding.mahalanobis.max() < 5**2 and not len(snapshot.evidence.rejected)
