"""Sightings whose noise is as large as they state, but much the same from one look to the next."""

import pytest

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, go, stop
from tests.verdicts.test_drawn_sensors import pool_of
from tests.verdicts.told import MISSED, played


def stand_and_drive(seed, correlation, legs=None, hz=10):
    mine, noise = Mine(seed, 40).hang_tags(), {}
    mine.drive(0, legs or [stop(20), go(30, 2)], Camera(roughness=0), hz=hz)
    for each in mine.of_kind("sighting"):
        tag, (first, fresh) = each["landmark"], mine.rng.standard_normal((2, 2))
        noise[tag] = correlation * noise.get(tag, first) + (1 - correlation**2) ** 0.5 * fresh
        each["value"] = (each["value"] + noise[tag] * each["sigma"]).tolist()
    return mine


@with_control
def test_noise_that_lasts_disputes_no_sound_tag(trigger):
    played(stand_and_drive(1, 0.95 * trigger)).require_undisputed()


@pytest.mark.parametrize("seed", range(8))
def test_it_is_not_taken_for_noisy_odometry(seed):
    assert pool_of(stand_and_drive(seed, 0.95)).calibration.lasting > 20


@pytest.mark.parametrize(("seed", "correlation"), [(54, 0.99), (57, 0.95), (68, 0.999)])
def test_noise_that_hardly_changes_along_a_track_is_covered(seed, correlation):
    told = played(stand_and_drive(seed, correlation, [go(15, 2), stop(5), go(15, 1)], hz=5))
    told.require_covered()
    assert told.nearby_sigmas(range(3, 150, 30)).max() < 4, MISSED
    assert told.finding().near


@pytest.mark.parametrize("wheels", [Wheels(), Wheels(scale=1.02), Wheels(roughness=3)])
def test_nor_is_a_cautious_camera_taken_for_that(wheels):
    """Its looks hardly differ either, and its residuals are the path's errors, which last."""
    mine = Mine(1, 40).hang_tags()
    mine.drive(0, [go(15, 2), stop(5), go(15, 1)], Camera(roughness=0.03), wheels, hz=5)
    assert pool_of(mine).calibration.lasting == 1
