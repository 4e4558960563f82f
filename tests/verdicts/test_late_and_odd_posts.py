"""Logs that a recorded run under faults showed to be answered wrongly."""

from dataclasses import replace

import numpy as np
import pytest

from tests.engines.clustered.fleet.table import Table
from tests.open_bugs import with_control
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.mines import Camera, Mine, Wheels, cruise, go, stop
from tests.verdicts.told import Told, played

OFF_THE_BATCH = "a pose is off the batch"


def surging(seconds):
    """A leg that begins at 2.5 m/s, and goes between that and 0.5 m/s."""

    def leg(hz):
        t = np.arange(1, seconds * hz + 1) / hz
        return 1.5 * t + 3 * np.sin(t / 3), np.zeros(len(t))

    return leg


@with_control
def test_an_old_disk_gives_no_pose_whose_late_sightings_it_has_lost(trigger):
    mine = Mine(1, 40).hang_tags(5)
    mine.drive(0, [cruise(40, 1)], Wheels(0.01, 0.003), Camera(chance=0.5), hz=10)
    for number, each in enumerate(mine.of_kind("sighting")):
        each["t"] += 10 if trigger and number % 5 else 0
    table = Table(mine.logs() | {1: []})
    table.run_until(25)
    backup = table.backup(0)
    table.reboot(0)
    table.rest().restore(0, backup, feed_again=False)
    table.restart(0)
    table.run_for(10)
    found = Told(mine, table, 0).finding()
    assert found.compared
    assert found.near, f"{OFF_THE_BATCH} by {found.worst_m:.3f} m and {found.worst_rad:.4f} rad"


@with_control
def test_a_tag_size_that_is_found_disputes_no_sound_tags(trigger):
    mine = Mine(3, 100).hang_tags(5)
    mine.drive(0, [surging(60)], Camera(chance=0.5, scale=1.025 if trigger else 1), hz=10)
    mine.drive(1, [cruise(60, 1.5)], Camera(chance=0.5), hz=10, start_m=100)
    played(mine, robot=1).require_undisputed()


@with_control
def test_tags_cover_a_late_camera_whose_prior_was_taken_in_motion(trigger):
    mine = Mine(1, 100).hang_tags(5)
    legs = [cruise(16, 2.5), surging(30)] if trigger else [stop(1), *[go(30, 2.5)] * 3]
    mine.drive(0, legs, Camera(chance=0.5, lag_poses=1), hz=10)
    told = played(mine)
    assert told.status.calibration["camera_lag_poses"].covered
    told.require_covered()


@pytest.mark.parametrize("trigger", [True, False])
def test_a_step_that_is_posted_backwards_widens_nothing(trigger):
    mine = Mine(1, 60).hang_tags()
    mine.drive(0, [cruise(25, 2)], Camera(chance=0.5), hz=10)
    if trigger:
        first = mine.of_kind("odometry")[0]
        first |= {"from": 1, "to": 0, "value": mine.group.inverse(np.array(first["value"])).tolist()}
    played(mine).require_narrow()


@pytest.mark.parametrize("kind", ["stuck_wheels", "spin"])
@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.long) for x in range(1, 10))])
def test_late_sightings_refute_steps_that_were_shared_before_they_came(seed, kind):
    trial = Trial(seed)
    light = {"robots": 1, "shifts": 1, "dim": 2, "has_tilts": False, "keyframe_steps": 1, "speed_m_s": 1.0}
    camera = ["plain", "sharp", "positions"][seed % 3]
    trial.kind, trial.rig = kind, replace(trial.rig, late_s=20, hz=2, sightings_hz=9, camera=camera, **light)
    told = played(mine := trial.mine())
    told.require_undisputed()
    told.require_kept("sighting")
    assert any(mine.measurements[0][seq].get("false") for _, seq in told.snapshot.evidence.rejected)
