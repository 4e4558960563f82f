"""An inclinometer is mounted askew, by too little for any one tilt to fail."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import converged
from tests.engines.clustered.fleet.test_calibration_limits import allows
from tests.engines.clustered.fleet.test_tag_sizes import sigmas_off
from tests.engines.clustered.fleet.test_tilts import GROUP, RAMP, rejected, surveys, tilted, with_prior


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


def test_an_offset_that_only_surveys_show_is_covered():
    log = askew((0, 0.015))
    assert worst_sigmas(Table({0: renumbered(log + surveys(log, (0, 1, 2, 9)))}).rest()) < 4.5


@pytest.mark.parametrize(("offset", "tags"), [((0, 0.008), (0, 1, 2, 9)), ((0.02, -0.02), (0, 3, 6, 9))])
def test_such_an_offset_costs_no_survey_and_no_needless_width(offset, tags):
    table = Table({0: renumbered((log := askew(offset)) + surveys(log, tags))}).rest()
    assert not rejected(table) and worst_sigmas(table) < 4.5 and converged(table).held
    assert not table.status(0).disputed


@pytest.mark.parametrize(("pitch", "tags"), [(0, (0, 1, 2, 9)), (0.015, (0, 1, 2, 7, 9, 5))])
def test_a_survey_of_the_wrong_height_is_not_taken_for_an_offset(pitch, tags):
    *true, last = surveys(log := askew((0, pitch)), tags)
    false = replace(last, value=np.add(last.value, [0, 0, 1]).tolist())
    table = Table({0: renumbered([*log, *true, false])}).rest()
    assert (
        rejected(table) == table.logs[0][-1:] and not table.status(0).disputed and worst_sigmas(table) < 4.5
    )
