"""A quick part of `benchmarks/small_fleets.py`: the first light fleet of each kind."""

from itertools import count

import pytest

from tests.verdicts.drawn.mistakes import KINDS
from tests.verdicts.drawn.trial import Trial

FIRSTS = [pytest.param(first, id=kind) for first, kind in enumerate(KINDS)]


def is_light(rig):
    """Keyframes and ranges stay raw, and take far longer."""
    is_summed = rig.keyframe_steps == 1 and rig.camera != "ranges"
    return is_summed and rig.robots * rig.shifts <= 2 and rig.hz <= 10 and rig.sightings_hz <= 15


@pytest.mark.parametrize("first", FIRSTS)
def test_a_drawn_fleet_covers_the_truth(first):
    trial = next(each for each in map(Trial, count(first, len(KINDS))) if is_light(each.rig))
    failures = trial.run().failures
    assert not failures, f"{failures[0]}, in {trial}"


@pytest.mark.long
@pytest.mark.parametrize(
    "seed",
    [100605, 100630, 310369, 310345, 301351, 9410024],
    ids=[
        "late sightings",
        "a sharp camera",
        "noisy steps after a quiet drive",
        "a spin among ranges",
        "a late camera",
        "stuck wheels that look like a lag",
    ],
)
def test_a_drawn_fleet_that_has_missed_the_truth(seed):
    failures = Trial(seed).run().failures
    assert not failures, failures[0]


def test_a_drawn_fleet_with_a_noisy_camera_settles():
    """The scale of its noise swings between 4 and 23, as one sighting goes in and out."""
    failures = Trial(301352).run().failures
    assert not failures, failures[0]
