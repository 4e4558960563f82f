"""A search for a rare mistake must not blame sound measurements, or widen error bars beyond use."""

import numpy as np

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, go
from tests.verdicts.told import TOO_WIDE, played


@with_control
def test_a_false_last_sighting_widens_no_blind_path(trigger):
    mine = Mine(3, 80).hang_tags(last_m=16)
    mine.drive(0, [go(80, 2)], Camera(every=5), hz=10)
    false = mine.of_kind("sighting")[-1 if trigger else -2]
    false["value"][0] += 0.4
    poses = played(mine).table.engine(0).poses(0, len(mine.poses[0]), 1)
    sigma_m = np.einsum("nii->n", poses.covariances[:, :2, :2]).max() ** 0.5
    assert sigma_m < 2, f"{TOO_WIDE}: {sigma_m:.1f} m"


@with_control
def test_long_wheels_dispute_no_sound_tag(trigger):
    mine = Mine(7, 50).hang_tags(12, last_m=34)
    mine.drive(0, [go(50, 2)], Wheels(scale=1.02 if trigger else 1.0), Camera(every=5), hz=10)
    played(mine).require_undisputed()
