"""Sightings whose noise is as large as they state, but much the same from one look to the next."""

import pytest

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, go, stop
from tests.verdicts.test_drawn_sensors import pool_of
from tests.verdicts.told import played


def stand_and_drive(seed, correlation):
    mine, noise = Mine(seed, 40).hang_tags(), {}
    mine.drive(0, [stop(20), go(30, 2)], Camera(roughness=0), hz=10)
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
