"""Sightings whose noise is as large as they state, but much the same from one look to the next."""

import pytest

from tests.open_bugs import open_bug, with_control
from tests.verdicts.mines import Camera, Mine, go, stop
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


@open_bug(MISSED, "journal/bugs/bug-noise-that-lasts.md")
def test_noise_that_hardly_changes_along_a_track_is_covered():
    played(stand_and_drive(54, 0.99, [go(15, 2), stop(5), go(15, 1)], hz=5)).require_covered()
