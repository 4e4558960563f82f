"""Cameras that are late, noisy, blind or wrongly scaled, and sound ones that get the blame."""

import numpy as np
import pytest
from scipy.signal import lfilter

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug_with_control, with_control
from tests.verdicts.mines import (
    Camera,
    Mine,
    Ring,
    Wheels,
    cruise,
    go,
    stop,
    there_and_back,
    turn_round,
)
from tests.verdicts.told import (
    MISSED,
    REJECTED,
    Told,
    played,
    require_bound,
)


@with_control
def test_a_sharp_cameras_lag_is_covered(trigger):
    mine = Mine(0, 40).hang_tags()
    camera = Camera(0.005, 0.001, lag_poses=1) if trigger else Camera(0.02, 0.003, lag_poses=1)
    mine.drive(0, [go(20, 2), stop(3), *there_and_back(20, 2)], camera)
    sigmas = played(mine).nearby_sigmas(range(20, len(mine.poses[0]), 20))
    assert np.mean(sigmas < 2.45) > 0.6, f"{MISSED} by up to {sigmas.max():.1f} sigma"


@pytest.mark.long
@with_control
def test_closures_show_a_late_camera_on_a_winding_ramp(trigger):
    mine = Mine(1, 400, dim=3)
    ring = mine.tunnel = Ring(400)
    mine.tags = np.array([ring.at(8 * n, 2.2 * (-1) ** n, mine.rng.uniform(-1, 2))[:3] for n in range(50)])
    mine.drive(0, [cruise(59.96, 3)])
    mine.drive(1, [cruise(49.96, 3)], Camera(lag_poses=int(trigger)), start_s=1, prior=False)
    for pose in range(20, 980, 8):
        mine.closure(1, pose, 0, pose + 5)
    for tag in range(0, 13, 3):
        mine.survey(tag)
    for each in mine.measurements[0] + mine.measurements[1]:
        each["t"] /= 10  # The log is played fast. At its own pace, the lag is found.
    played(mine, robot=1).require_covered()


@with_control
def test_cautious_odometry_gives_a_sound_camera_no_lag(trigger):
    mine, caution = Mine(3, 60).hang_tags(), 3 if trigger else 1
    mine.drive(0, [go(60, 1.5)], Wheels(0.002 * caution, 0.0005 * caution, roughness=1 / caution))
    require_bound(played(mine).status, "camera_lag_poses", 0)


@pytest.mark.parametrize(
    ("seed", "dim", "scale"),
    [
        pytest.param(2, 2, 1.06, id="in the plane"),
        pytest.param(3, 2, 1.03, id="the strain passes for moves"),
        pytest.param(1, 3, 1.06, id="in space", marks=pytest.mark.long),
        pytest.param(2, 3, 1.06, id="raw path buckles too", marks=pytest.mark.long),
        pytest.param(2, 3, 1.1, id="a tenth", marks=pytest.mark.long),
        pytest.param(1, 3, 1.0, id="control", marks=pytest.mark.long),
    ],
)
def test_a_fleet_with_a_wrong_tag_size_settles_at_the_batch_solution(seed, dim, scale):
    mine, camera = Mine(seed, 60, dim=dim).hang_tags(), Camera(scale=scale)
    for robot in 0, 1:
        mine.drive(robot, [go(60, 1.2)], camera, start_m=60 * robot, left_m=0.4 * robot, prior=robot == 0)
    for tag in 1, 4, 7, 10:
        mine.survey(tag)
    finding = (told := played(mine)).finding()
    assert finding.compared
    assert finding.near, f"it is settled off the batch by {finding.worst_m:.3f} m"
    told.require_covered()


@pytest.mark.long
def test_its_path_is_summed_once_earlier_passes_hold_the_ground():
    mine = Mine(2, 24).hang_tags()
    mine.drive(0, [go(24, 1.2), turn_round()] * 9, Camera(scale=1.06))
    for tag in 1, 4:
        mine.survey(tag)
    table, raw = Table(mine.logs()), []
    for thirds in 1, 2, 3:
        table.run_until(mine.times[0][-1] * thirds / 3)
        raw.append(table.status(0).engine["raw_records"])
    assert raw[2] - raw[1] < raw[0] / 3, raw
    assert table.rest().findings()[0].near


def with_a_noisy_robot(is_out_of_reach):
    mine = Mine(0, 50).hang_tags(8)
    mine.drive(1, [cruise(20, 1.5)], Camera(0.05 / 7, 0.01 / 7, roughness=7), start_m=10)
    for robot in 0, 2:
        mine.drive(robot, [cruise(40, 1)], start_m=5, start_s=60)
    table = Table(mine.logs())
    table.run_until(55)
    if is_out_of_reach:
        table.isolate(1)
    return mine, table.rest()


@open_bug_with_control(REJECTED, "its true steps and prior go out with its sightings")
def test_a_robot_that_is_named_noisy_out_of_reach_keeps_its_steps(trigger):
    told = Told(*with_a_noisy_robot(trigger), 0)
    told.require_kept("odometry", but=2)
    told.require_kept("pose_prior")


@with_control
def test_a_camera_that_gives_only_zeros_costs_no_true_step(trigger):
    mine = Mine(0, 60, bend=0).hang_tags(5, first_m=0)
    sensors = Wheels(0.005, 0.001), Camera(gives_positions=True, reach_m=8)
    for robot, start_m in enumerate([0, 60, 0]):
        mine.drive(robot, [cruise(12, 5)], *sensors, hz=10, start_m=start_m, left_m=0.25 * robot)
    for each in mine.measurements[2]:
        if trigger and each["kind"] == "sighting":
            each.update(value=[0.0, 0.0], false=True)
    told = played(mine, robot=2)
    told.require_kept("odometry", but=2)
    told.require_covered(6)


@with_control
def test_a_wrong_tag_size_is_covered_on_a_robot_that_shares_little_ground(trigger):
    mine, camera = Mine(0, 60).hang_tags(), Camera(scale=1.025 if trigger else 1)
    mine.drive(0, [cruise(4, 1)], hz=10)
    mine.drive(1, [cruise(25, 2)], Wheels(0.02, 0.001), camera, hz=10, start_m=8)
    played(mine, robot=1).require_covered()


@with_control
def test_error_bars_allow_for_noise_that_lasts_from_look_to_look(trigger):
    mine, correlation = Mine(0, 40).hang_tags(), 0.9 if trigger else 0
    mine.drive(0, [cruise(40, 1)], Camera(roughness=0))
    for tag in range(len(mine.tags)):
        sightings = [each for each in mine.of_kind("sighting") if each["landmark"] == tag]
        draws = mine.rng.normal(size=(len(sightings), 2))
        errors = lfilter([(1 - correlation**2) ** 0.5], [1, -correlation], draws, axis=0)
        for each, error in zip(sightings, errors, strict=True):
            each["value"] = (each["value"] + error * each["sigma"]).tolist()
    share = np.mean((told := played(mine)).nearby_sigmas(range(20, 800, 20)) < 2.45)
    assert share > 0.8, f"{MISSED}: ellipses hold {share:.0%}"
    assert converged(told.table).held and "inflates" in converged(told.table, 2.0).detail
