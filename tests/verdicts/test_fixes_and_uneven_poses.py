"""Position fixes with no heading, and a late camera on a vehicle whose poses come at uneven times."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import with_control
from tests.verdicts.mines import UNMEASURED, Camera, Mine, Wheels, cruise, go, stop
from tests.verdicts.told import MISSED, Told, played, worst_sigmas


@with_control
def test_a_fixs_unmeasured_heading_adds_no_weight(trigger):
    mine, count, sigma_m = Mine(0, 20, bend=0.0), 20, 0.1
    mine.drive(0, [cruise(10, 2)], hz=10, start_m=20, prior=False)
    for pose in range(0, 100, 100 // count):
        fix = mine.prior(0, pose, sigma_m)
        fix["value"][2], fix["sigma"][2] = 0.1 if trigger else np.pi, UNMEASURED
        fix["value"][:2] = (mine.poses[0][pose][:2] + mine.rng.normal(0, sigma_m / 2, 2)).tolist()
    stated_m = played(mine).table.engine(0).poses(50, 50, 1).covariances[0, 0, 0] ** 0.5
    assert stated_m > sigma_m / count**0.5, f"the fixes count too much: a sigma of {stated_m:.3f} m"


@with_control
def test_nor_does_an_unmeasured_rotation_cost_true_fixes_in_space(trigger):
    mine = Mine(2, 60, dim=3).hang_tags()
    mine.drive(0, [cruise(20, 3)], hz=5, start_m=60, prior=False)
    for pose in range(0, 100, 5):
        fix = mine.prior(0, pose, 0.3)
        fix["value"][3:], fix["sigma"][3:] = (
            [0.0, 0.0, 0.0, 1.0] if trigger else fix["value"][3:],
            [UNMEASURED] * 3,
        )
    (table := Table(mine.logs())).run_shift()
    table.settle(30.0)
    Told(mine, table, 0).require_kept("pose_prior")


@pytest.mark.parametrize(
    ("dim", "bend", "count", "sigma_rad", "frame"),
    [
        (2, 0.0, 2, np.pi, "mine"),
        (3, 0.04, 20, 1e4, "mine"),
        pytest.param(2, 0.0, 1, UNMEASURED, "robot:0:0", id="one is a hinge"),
        pytest.param(3, 0.0, 20, UNMEASURED, "robot:0:0", id="a line of them leaves the roll open"),
    ],
)
def test_fixes_tie_a_frame_as_surveyed_points_do(dim, bend, count, sigma_rad, frame):
    mine, facing_away = Mine(7, 60, dim, bend).hang_tags(), GROUPS[dim].identity()[dim:].tolist()
    mine.drive(0, [cruise(20, 3)], hz=5, start_m=60, prior=False)
    for pose in range(0, 100, 100 // count):
        fix = mine.prior(0, pose, 0.3)
        fix["value"][dim:], fix["sigma"][dim:] = facing_away, [sigma_rad] * (2 * dim - 3)
    (told := played(mine)).require_kept("pose_prior")
    assert {*told.snapshot.poses.frames} == {frame}
    assert (verdict := converged(told.table)).held, verdict.detail
    assert worst_sigmas(told.snapshot.landmarks, mine.tags) < 5, MISSED


@with_control
def test_a_late_camera_is_covered_if_poses_are_uneven(trigger):
    """Of the ticks of 10 ms, every tenth gets a pose, and so does each that has a picture."""
    mine, every = Mine(0, 60).hang_tags(5), 53 if trigger else 50
    mine.drive(0, [go(25, 2), stop(4)] * 2, Camera(every=every, lag_poses=10), hz=100)
    kept = [pose for pose in range(len(mine.poses[0])) if pose % 10 == 0 or pose % every == 0]
    seen = [each | {"pose": kept.index(each["pose"])} for each in mine.of_kind("sighting")]
    mine.poses[0], mine.times[0] = ([own[0][x] for x in kept] for own in (mine.poses, mine.times))
    mine.measurements[0] = mine.of_kind("pose_prior")
    for pose, span_s in enumerate(np.diff(mine.times[0]).tolist(), 1):
        mine._step(0, pose, Wheels(0.009 * span_s**0.5, 0.002 * span_s**0.5), 1 / span_s)
    mine.measurements[0] += seen
    sigmas = played(mine).nearby_sigmas(range(0, len(kept), 15))
    assert (covered := (sigmas < 2.45).mean()) > 0.85, f"{MISSED}: {covered:.0%} are covered"
