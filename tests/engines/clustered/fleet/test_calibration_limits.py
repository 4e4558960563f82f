"""Logs that a sound robot could give too. The status says which errors of its sensors they leave open."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting, Tilt
from tests.engines.clustered import drives
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import converged, seen_late
from tests.engines.clustered.fleet.test_noisy_own_map import too_far
from tests.engines.clustered.fleet.test_tag_sizes import too_long
from tests.engines.clustered.fleet.test_tilts import tilted

PRIOR = PosePrior(seq=0, t=0.0, pose=0, value=[0.0] * 3, sigma=[0.02, 0.02, 0.002])


def assert_alike(one, other, kinds=Odometry | Sighting | Tilt):
    values = [np.concatenate([m.value for m in log if isinstance(m, kinds) and m.t]) for log in (one, other)]
    assert values[0] == pytest.approx(values[1], abs=1e-9)


def allows(error, true):
    return error.within is None or abs(true - error.covered) <= error.within


@pytest.mark.parametrize("tagged_s", [0, 10, 25])
def test_a_bias_beyond_the_last_tag_is_covered_or_stated_as_possible(tagged_s):
    pass_for_sound = []
    for seed in range(8):
        error = np.random.default_rng([seed, 1]).normal(0, [0.01, 0, 0.00175]) / 20  # 1% and 0.1°/s.
        log = [
            replace(m, value=(m.value + error).tolist()) if isinstance(m, Odometry) else m
            for m in drive(2, 1200, seed=seed)
            if not isinstance(m, Sighting) or m.t < tagged_s
        ]
        table = Table({0: renumbered([PRIOR, *log])}).rest()
        pose, said = table.pose(0), table.status(0).calibration
        wheels, gyro = said["wheel_scale"], said["gyro_yaw_rad"]
        assert allows(wheels, error[0] / 0.05) and allows(gyro, error[2])
        assert wheels.within < 0.04 if tagged_s else wheels.within is gyro.within is None
        miss = np.subtract(pose.mean, [60, 0, 0])[:2]
        if (sigmas := (miss @ np.linalg.solve(np.array(pose.covariance)[:2, :2], miss)) ** 0.5) > 4:
            pass_for_sound.append(
                converged(table).held and "inflates" in converged(table, sigmas / 2.45).detail
            )
    assert any(pass_for_sound) or tagged_s > 10


@pytest.mark.parametrize("step_m", [0.05, 0.5])
def test_at_a_steady_speed_a_late_camera_gives_the_log_of_a_robot_one_step_behind(step_m):
    exact = {"step_m": step_m, "scale": 0.0, "reach_m": 9.9}
    assert_alike(seen_late(drive(2, 200, **exact)), drive(2, 200, start_m=-step_m, **exact))
    table = Table({0: renumbered([PRIOR, *seen_late(drive(2, 200, step_m=step_m))])}).rest()
    assert table.status(0).calibration["camera_lag_poses"].within is None


def test_a_lone_robots_wrong_tag_size_gives_the_log_of_small_wheels_in_a_larger_mine(monkeypatch):
    one, table = too_far(drive(2, 600, scale=0.0), 1.05), Table({0: too_far(drive(2, 600), 1.05)}).rest()
    monkeypatch.setattr(drives, "tag_at", lambda dim, number, _: 1.05 * tag_at(dim, number))
    larger = drive(2, 600, step_m=0.0525, spacing_m=8.4, reach_m=10.5, scale=0.0)
    assert_alike(one, too_long(larger, 1 / 1.05))
    status = table.status(0)
    assert not status.tag_sizes and status.calibration["wheel_scale"].covered == pytest.approx(
        -0.048, abs=0.004
    )


def test_on_a_straight_drive_an_inclinometers_offset_gives_the_log_of_a_ramp():
    group = GROUPS[3]
    level = tilted(drive(3, 600), group.identity(), error=lambda _: np.array([0.0, 0.02]))
    assert_alike(level, tilted(drive(3, 600), group.exp(np.array([0, 0, 0, 0, 0.02, 0]))))
    assert Table({0: level}).rest().status(0).calibration["tilt_pitch_rad"].within is None
