"""Wheels that slip beside a sound camera, in ways that resemble a fault of that camera or a moved tag."""

import numpy as np
import pytest

from tests.engines.clustered.fleet.table import Table
from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, cruise, go, stop
from tests.verdicts.told import TOO_WIDE, played

UNSETTLED = "it never settles"


def slipping_with_keyframes(seed, spacing_m, hz, every, slips):
    """Its wheels count half too much for 0.6 s in every 3. Each step is the sum of those since a keyframe."""

    def slip(t, step):
        return step * [1.5, 1, 1] if slips and t % 3 < 0.6 else None

    mine = Mine(seed, 30).hang_tags(spacing_m, last_m=12)
    mine.drive(0, [go(14, 2.5), stop(2), go(14, 2.5)], Wheels(slip=slip), hz=hz)
    for step in mine.of_kind("odometry"):
        if (since := step["from"] % every) == 0:
            total = mine.group.identity()
        total = mine.group.compose(total, np.array(step["value"]))
        sigma = np.multiply(step["sigma"], 1.5 * (since + 1) ** 0.5)
        step |= {"from": step["from"] - since, "value": total.tolist(), "sigma": sigma.tolist()}
    return mine


@with_control
def test_several_slips_among_keyframes_are_no_moved_tag(trigger):
    told = played(slipping_with_keyframes(32, 9, 2, 4, trigger))
    told.require_covered()
    told.require_undisputed()


@pytest.mark.long
@with_control
def test_a_short_drive_with_several_slips_settles(trigger):
    table = Table(slipping_with_keyframes(31, 5, 8, 10, trigger).logs())
    table.run_shift()
    assert table.settle(30.0) is not None, UNSETTLED


@with_control
def test_a_spin_and_a_skid_far_apart_widen_no_pose_between(trigger):
    def slip(t, step):
        return step * [2, 1, 1] if 4 < t < 5 else step * [0, 1, 1] if trigger and 29 < t < 30 else None

    mine = Mine(0, 70).hang_tags(5)
    mine.drive(0, [go(66, 2)], Wheels(slip=slip), hz=20)
    for tag in range(0, 14, 2):
        mine.survey(tag)
    between = played(mine).table.engine(0).poses(200, 500, 1).covariances
    assert np.median(between[:, 0, 0]) ** 0.5 < 0.1, TOO_WIDE


@with_control
def test_a_vehicle_that_bogs_down_keeps_a_coarse_cameras_sightings(trigger):
    def slip(_, step):
        return np.array([0.1, 0, step[2]]) if step[0] < 0.09 else None

    mine = Mine(4, 40).hang_tags(6)
    legs = [cruise(20, 0.5), stop(4), cruise(30, 0.5)]
    mine.drive(0, legs, Wheels(slip=slip), Camera(roughness=0.1), hz=5)
    for each in mine.of_kind("sighting") if trigger else ():
        each["value"] = (np.round(np.divide(each["value"], each["sigma"])) * each["sigma"]).tolist()
    played(mine).require_kept("sighting")


def bogged_among_fixes(seed, first_tag_m, stuck_s, spins):
    """It stands for so long while its wheels keep their speed. Every second pose has a fix."""

    def slip(_, step):
        return np.array([0.2, 0, step[2]]) if spins and step[0] < 0.18 else None

    mine = Mine(seed, 40).hang_tags(6, first_m=first_tag_m)
    mine.drive(0, [cruise(8, 1), stop(stuck_s), cruise(25, 1)], Wheels(slip=slip), hz=5)
    return mine, [mine.prior(0, pose, 0.1, 0.02) for pose in range(2, len(mine.poses[0]), 2)]


@with_control
def test_and_keeps_its_rounded_fixes(trigger):
    mine, fixes = bogged_among_fixes(1, -4, 6, spins=True)
    for fix in fixes if trigger else ():
        fix["value"] = np.round(mine.poses[0][fix["pose"]], 2).tolist()
    played(mine).require_kept("pose_prior")


@with_control
def test_a_spin_that_only_fixes_show_leaves_its_poses_covered(trigger):
    played(bogged_among_fixes(3, 25, 3, trigger)[0]).require_covered()
