"""A vehicle starts in an untagged tunnel, and only the tags beyond it show that its sensors are biased."""

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import converged
from tests.engines.clustered.fleet.test_calibration_limits import PRIOR
from tests.engines.clustered.fleet.test_tag_sizes import too_long


@pytest.mark.parametrize(("seed", "robot"), [(96106, 1), (96107, 2)])
def test_error_bars_cover_its_first_poses_too(seed, robot):
    source = open_source(
        "deep", robots=8, seed=seed, overrides={"duration_s": 200, "rates.closures_per_min": 0}
    )
    snapshot = Table({robot: [m for m in source.measurements(robot) if m.t < 100]}).rest().snapshot(robot)
    finding = Auditor(source.measurements, source.truth()).examine(snapshot)
    assert finding.near and finding.mahalanobis.max() < 5**2 and not len(snapshot.evidence.rejected)


def after_a_tunnel(untagged_s, wheels, seed):
    """A prior, so long with no tag at 1 m/s, and then 40 s among tags."""
    log = too_long(drive(2, 20 * (untagged_s + 40), seed=seed), wheels)
    log = [m for m in log if not isinstance(m, Sighting) or m.t >= untagged_s]
    return Table({0: renumbered([PRIOR, *log])}).rest()


@pytest.mark.parametrize(("untagged_s", "wheels", "seed"), [(40, 1.02, 1), (40, 1.02, 3), (80, 0.98, 0)])
def test_so_do_they_on_a_straight_drive(untagged_s, wheels, seed):
    poses = after_a_tunnel(untagged_s, wheels, seed).snapshot(0).poses
    misses = (poses.means[:, :2] - np.outer(poses.ids, [0.05, 0]))[..., None]
    assert poses.ids[0] == 0
    assert 1 < (misses.mT @ np.linalg.solve(poses.covariances[:, :2, :2], misses)).max() < 4**2


def test_the_audit_allows_the_width_that_this_takes():
    assert all(converged(after_a_tunnel(80, 0.98, seed)).held for seed in range(5))
