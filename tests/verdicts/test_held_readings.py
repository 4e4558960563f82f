"""Sensors that give their last reading again while the vehicle drives on, and sound ones that repeat."""

import numpy as np
import pytest

from tests.engines.clustered.fleet.table import Table
from tests.verdicts.drawn.rigs import pick
from tests.verdicts.mines import Camera, Mine, Wheels, go, stop, there_and_back, turn_round
from tests.verdicts.told import Told, played

SEEDS = [0, 1, *(pytest.param(x, marks=pytest.mark.long) for x in range(2, 16))]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_detector_that_hangs_costs_no_true_step(seed):
    rng = np.random.default_rng(seed)
    hz, mine = pick(rng, 2, 5, 20), Mine(seed, 40, dim=pick(rng, 2, 2, 3)).hang_tags(pick(rng, 5, 10))
    mine.drive(0, [go(40, pick(rng, 1, 3))], Camera(gives_positions=bool(seed % 2)), hz=hz)
    first = int(len(mine.poses[0]) * rng.uniform(0.2, 0.6))
    hung, seen = range(first, first + int(hz * pick(rng, 1, 3, 6))), mine.of_kind("sighting")
    mine.measurements[0] = [x for x in mine.measurements[0] if x.get("pose") not in hung]
    for pose in hung:
        again = {"pose": pose, "t": float(mine.times[0][pose]), "false": True}
        mine.measurements[0] += [each | again for each in seen if each["pose"] == first - 1]
    told = played(mine)
    told.require_covered()
    told.require_undisputed()
    assert not told.lost()


def test_a_coarse_camera_that_repeats_itself_loses_nothing():
    mine = Mine(0, 20).hang_tags()
    mine.drive(0, [stop(5), go(10, 0.5), stop(5)], Camera(gives_positions=True, roughness=0.1), hz=10)
    for each in mine.of_kind("sighting"):
        each["value"] = np.round(each["value"], 1).tolist()
    assert not played(mine).lost()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_held_fix_stays_out_when_its_vehicle_parks(restarts):
    mine = Mine(0, 60).hang_tags(5, last_m=15)
    mine.drive(0, [go(50, 2), stop(60)], Wheels(0.004, 0.001), hz=10)
    last = [mine.prior(0, pose, 0.1, 0.02) for pose in range(10, 101, 10)][-1]
    for pose in range(110, len(mine.poses[0]), 10):
        mine.prior(0, pose, 0.1, 0.02).update(value=last["value"], false=True)
    table = Table(mine.logs())
    if restarts:
        table.run_until(75)
        table.reboot(0)
    told = Told(mine, table.rest(), 0)
    told.require_covered()
    assert not told.lost() and not told.status.conflicts


def test_a_docks_pose_counts_at_every_visit():
    mine = Mine(0, 20)
    mine.drive(0, [stop(2), *there_and_back(15, 3), turn_round(), stop(2)], hz=5, prior=False)
    dock = mine.prior(0, 0)["value"]
    for pose in 0, 3, 6, len(mine.poses[0]) - 5, len(mine.poses[0]) - 1:
        mine.prior(0, pose, 0.05, 0.01).update(value=dock, false=False)
    mine.prior(0, 3, 0.05, 0.01).update(value=dock, false=True)  # A copy.
    assert not played(mine).lost()


@pytest.mark.parametrize("first_tag_m", [14, -4])
def test_wheels_that_spin_at_a_dock_cost_none_of_its_priors(first_tag_m):
    mine = Mine(1, 30).hang_tags(6, first_m=first_tag_m)
    wheels = Wheels(slip=lambda t, step: np.add(step, [0.1, 0, 0]) if 2 < t < 7 else None)
    mine.drive(0, [stop(12), go(25, 2)], wheels, hz=5)
    (dock,) = mine.of_kind("pose_prior")
    for pose in range(5, 60, 5):
        mine.prior(0, pose)["value"] = dock["value"]
    (told := played(mine)).require_covered()
    if first_tag_m < 0:
        told.require_kept("pose_prior")


def test_a_gyro_that_drifts_while_parked_costs_a_steady_camera_nothing():
    mine = Mine(2, 30).hang_tags(6)
    mine.drive(0, [go(12, 2), stop(120), go(12, 2)], Wheels(bias_deg_s=0.1), Camera(roughness=0), hz=2)
    played(mine).require_kept("sighting")


def test_a_detector_that_hangs_at_a_stop_is_covered():
    mine = Mine(0, 50).hang_tags(10)
    mine.drive(0, [go(20, 1), stop(3), go(25, 1)], Wheels(0.004, 0.001), hz=5)
    seen, hung = mine.of_kind("sighting"), range(115, 150)
    mine.measurements[0] = [x for x in mine.measurements[0] if x.get("pose") not in hung]
    for pose in hung:
        again = {"pose": pose, "t": float(mine.times[0][pose]), "false": True}
        mine.measurements[0] += [each | again for each in seen if each["pose"] == hung[0] - 1]
    played(mine).require_covered()
