"""Sensors' lasting errors, in drives whose rates, cameras and errors are drawn from a seed."""

from io import BytesIO

import numpy as np
import pytest

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.calibrating import pool_at
from driftmap.gaussian.calibration import LAG
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug
from tests.verdicts.drawn.rigs import pick
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.mines import Camera, Mine, Wheels, go, there_and_back
from tests.verdicts.told import EXCLUDED, played


def pool_of(mine):
    log = mine.logs()[0]
    store = Store(mine.group, lambda first, last: log[first : last + 1], BytesIO, [])
    store.add(log)
    return pool_at(store, Issued(), store.newest)


@pytest.mark.parametrize("seed", range(12))
def test_the_bounds_hold_at_any_rate_and_on_any_day(seed):
    mine, rng = Mine(seed, 20).hang_tags(), np.random.default_rng(seed)
    hz, caution, sharpness = pick(rng, 2, 5, 20, 100), pick(rng, 1, 3), pick(rng, 1, 10)
    camera = Camera(0.05 / sharpness, 0.01 / sharpness, every=max(hz // 5, 1))
    sigmas = np.multiply([0.002, 0.0005], caution * (20 / hz) ** 0.5)
    for day in range(2):
        scale, bias_deg_s = rng.normal(0, [0.01, 0.2]) * pick(rng, 0, 1)
        wheels = Wheels(*sigmas, roughness=1 / caution, scale=1 + scale, bias_deg_s=bias_deg_s)
        mine.drive(0, there_and_back(20, 2), wheels, camera, hz=hz, start_s=100 * day)
    pool = pool_of(mine)
    said = pool.report(pool.calibration.covered_errors[LAG])
    truth = {"wheel_scale": scale, "gyro_yaw_rad": np.radians(bias_deg_s) / hz, "camera_lag_poses": 0}
    for name, true in truth.items():
        assert abs(said[name].covered - true) <= said[name].within, f"{EXCLUDED}: {name}"


@pytest.mark.parametrize(
    "seed", [2209, 2329, *(pytest.param(x, marks=pytest.mark.long) for x in (2131, 2191, 2369))]
)
def test_an_error_is_found_though_it_puts_its_own_evidence_in_doubt(seed):
    assert not Trial(seed).run().failures


@pytest.mark.parametrize("seed", [1031, 3030, 100072], ids=["late", "short on its second shift", "noisy"])
def test_an_error_of_ranges_alone_is_covered(seed):
    failures = Trial(seed).run().failures
    assert not failures, failures[0]


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(102770, id="a wrong tag size"),
        pytest.param(101191, id="a late camera"),
        pytest.param(101330, id="a wrong tag size beside a peer", marks=pytest.mark.long),
        pytest.param(103071, id="late ranges", marks=pytest.mark.long),
        pytest.param(103149, id="noisy wheels"),
    ],
)
def test_an_error_is_covered_with_steps_from_keyframes(seed):
    failures = Trial(seed).run().failures
    assert not failures, failures[0]


def with_a_slight_bias(seed):
    mine = Mine(seed, 150, bend=0).hang_tags(8)
    mine.drive(0, [go(150, 3)], Wheels(bias_deg_s=0.1), hz=5)
    return played(mine)


@pytest.mark.parametrize("seed", [1007, 1035, 7105, 7204, 7218, 7253])
def test_sums_cover_a_bias_that_the_log_shows_by_four_and_a_half_sigma(seed):
    with_a_slight_bias(seed).require_covered()


@pytest.mark.parametrize("seed", [5, 1025, 1027], ids=["3.9 sigma", "2.6 sigma", "1.8 sigma"])
def test_one_that_it_shows_by_less_is_within_the_statuss_bound(seed):
    """A sound robot's noise shows as much: see journal/limits.md."""
    said, true = with_a_slight_bias(seed).status.calibration["gyro_yaw_rad"], np.radians(0.1) / 5
    assert abs(said.covered - true) <= said.within < 2 * true, EXCLUDED


@pytest.mark.parametrize("is_false", [False, pytest.param(True, marks=pytest.mark.long)])
@pytest.mark.parametrize("seed", [1, *(pytest.param(x, marks=pytest.mark.long) for x in range(2, 8))])
def test_a_bias_of_ten_sigmas_a_step_never_costs_a_prior(seed, is_false):
    """Nor does it let a false one move the map unseen."""
    mine = Mine(seed, 60).hang_tags()
    for robot, bias_deg_s in enumerate([0.3, 0]):
        sensors = Wheels(sigma_rad=0.0001, bias_deg_s=bias_deg_s), Camera(every=5)
        mine.drive(robot, there_and_back(60, 1.5), *sensors, hz=5, start_m=60 * robot, left_m=0.4 * robot)
    mine.measurements[1][0]["value"][1] += 2.0 * is_false
    (told := played(mine)).require_covered()
    told.require_kept("pose_prior", but=int(is_false))


@open_bug("robot 0 inflates", "its noise happens to look like a bias")
def test_a_sound_robot_is_never_widened_beyond_its_last_tag():
    mine = Mine(231, 160, bend=0.02).hang_tags(8, last_m=30)
    mine.drive(0, [go(100, 1.5)], hz=10)
    verdict = converged(played(mine).table)
    assert verdict.held, verdict.detail
