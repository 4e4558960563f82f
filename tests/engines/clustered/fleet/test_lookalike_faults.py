"""Faults that look like others: moved tags like a scale, a rough floor like noise, a survey like a move."""

from driftmap.geometry import GROUPS
from tests.audit.test_calibrated_width import with_tags_moved
from tests.audit.test_sound_drives import RoughFloor
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug
from tests.outliers import worlds
from tests.outliers.stories import belief_of


def test_three_tags_that_have_moved_as_a_scale_would_leave_the_means_at_the_batchs():
    table = with_tags_moved({tag: 0.08 * tag for tag in (7, 8, 9)})
    findings = table.findings()
    assert all(each.compared and not each.faults and each.worst_m < 0.02 for each in findings)
    assert all(each.near for each in findings), "a mean is over 1 cm off"


@open_bug(r"robot \d inflates", "the robot takes its shaking for noise")
def test_a_rough_floor_widens_nothing_where_tags_are_seen_only_from_nearby():
    for seed in 23, 24:
        verdict = converged(RoughFloor(reach_m=4, seed=seed).table().rest())
        assert verdict.held, verdict.detail


def test_error_bars_cover_a_false_survey_that_beats_a_true_claim_beside_a_disputed_tag():
    claims, _, tags = worlds.world(GROUPS[2], 31174, ["survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[2], claims), tags) < 6, "the truth is missed"
