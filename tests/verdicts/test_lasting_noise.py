"""Sightings whose noise is as large as they state, but much the same from one look to the next."""

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, go, stop
from tests.verdicts.told import played


@with_control
def test_noise_that_lasts_disputes_no_sound_tag(trigger):
    mine, noise, correlation = Mine(1, 40).hang_tags(), {}, 0.95 * trigger
    mine.drive(0, [stop(20), go(30, 2)], Camera(roughness=0), hz=10)
    for each in mine.of_kind("sighting"):
        tag, (first, fresh) = each["landmark"], mine.rng.standard_normal((2, 2))
        noise[tag] = correlation * noise.get(tag, first) + (1 - correlation**2) ** 0.5 * fresh
        each["value"] = (each["value"] + noise[tag] * each["sigma"]).tolist()
    played(mine).require_undisputed()
