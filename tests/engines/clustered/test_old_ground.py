"""Late in a shift the sums have hundreds of passes, and know their tags to a fraction of a millimetre."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.sensors.screening.nudges import gains_if_freed
from tests.engines.clustered.drives import chain_of, drive

POSES = 500
AGES = pytest.mark.parametrize(("dim", "passes"), [(2, 10), (2, 10_000), (3, 10), (3, 10_000)])


def passes_over(dim, passes, moved_m=0.0):
    """Each is fitted to what so many earlier ones say, which have tag 2 elsewhere by that much."""
    one = Fit.reckoned(chain_of(dim, drive(dim, POSES, scale=1e-6))).settled().last.message()
    points = one.points + moved_m * np.outer(one.landmarks == 2, np.eye(dim)[0])
    near = replace(one, points=points, information=1e-12 * passes * one.information, vector=0 * one.vector)
    return [Fit.reckoned(chain_of(dim, drive(dim, POSES, seed))).settled(near=[near]) for seed in range(10)]


@AGES
def test_no_tag_of_a_sound_pass_is_blamed_for_more_than_the_whole_strain(dim, passes):
    for settled in passes_over(dim, passes):
        assert gains_if_freed(settled).max() < settled.strain + 1


@AGES
def test_a_nudged_tag_is_blamed_for_nearly_all(dim, passes):
    for settled in passes_over(dim, passes, moved_m=0.05):
        gains = gains_if_freed(settled)
        assert gains.argmax() == 2 and gains[2] == pytest.approx(settled.strain, abs=25)
