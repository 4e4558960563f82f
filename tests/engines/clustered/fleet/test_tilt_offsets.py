"""An inclinometer is mounted askew, by too little for any one tilt to fail."""

import numpy as np
import pytest

from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import converged
from tests.engines.clustered.fleet.test_calibration_limits import allows
from tests.engines.clustered.fleet.test_tag_sizes import sigmas_off
from tests.engines.clustered.fleet.test_tilts import GROUP, RAMP, surveys, tilted, with_prior


def askew(offset, seed=0):
    return tilted(drive(3, 1500, seed=seed), every=5, error=lambda _: np.array(offset), seed=seed)


def worst_sigmas(table):
    poses = table.snapshot(0).poses
    assert set(poses.frames) == {"mine"}
    return sigmas_off(poses, GROUP.from_local(RAMP, 0.05 * poses.ids[:, None] * np.eye(3)[0]))


@pytest.mark.parametrize(("seed", "offset"), [(0, (0, 0.02)), (1, (0.015, -0.015)), (2, (0, -0.018))])
def test_an_offset_that_the_prior_shows_is_covered(seed, offset):
    table = Table({0: with_prior(askew(offset, seed))}).rest()
    assert worst_sigmas(table) < 4.5 and converged(table).held


@pytest.mark.parametrize("pitch", [0.0, 0.006])
def test_a_smaller_one_is_stated_as_possible(pitch):
    error = Table({0: with_prior(askew((0, pitch)))}).rest().status(0).calibration["tilt_pitch_rad"]
    assert allows(error, pitch) and error.within < 0.03


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no belief tries an offset as an explanation")
def test_an_offset_that_only_surveys_show_is_covered():
    log = askew((0, 0.015))
    assert worst_sigmas(Table({0: renumbered(log + surveys(log, (0, 1, 2, 9)))}).rest()) < 4.5
