"""Faults that look like others: moved tags like a scale, a rough floor like noise, a survey like a move."""

import pytest

from driftmap.geometry import GROUPS
from tests.audit.test_calibrated_width import with_tags_moved
from tests.audit.test_sound_drives import RoughFloor
from tests.engines.clustered.fleet.test_calibration import converged
from tests.outliers import worlds
from tests.outliers.stories import belief_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tag is 13 mm from the batch solution")
def test_three_tags_that_have_moved_as_a_scale_would_leave_the_means_at_the_batchs():
    table = with_tags_moved({tag: 0.08 * tag for tag in (7, 8, 9)})
    assert all(each.near for each in table.findings())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the robot takes its shaking for noise")
def test_a_rough_floor_widens_nothing_where_tags_are_seen_only_from_nearby():
    assert all(converged(RoughFloor(reach_m=4, seed=seed).table().rest()).held for seed in (23, 24))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tag is 259 sigma off, within protection_m")
def test_error_bars_cover_a_false_survey_that_beats_a_true_claim_beside_a_disputed_tag():
    claims, _, tags = worlds.world(GROUPS[2], 31174, ["survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[2], claims), tags) < 6
