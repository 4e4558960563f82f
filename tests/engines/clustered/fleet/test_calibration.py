"""Error bars cover what each robot's sensors repeat, and the means stay the batch's."""

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor, Limits
from driftmap.formats import open_source
from driftmap.virtual.fleet import VirtualFleet

DRAWN = {"noise.odometry_scale_spread": 0.01, "noise.heading_bias_spread": 0.00175}
SHARED = {"noise.odometry_scale": 1.015, "noise.heading_bias": 0.003}


def at_rest(settings, seed=1, robots=3):
    common = {"duration_s": 60, "radio.range_m": 2000}
    fleet = VirtualFleet(
        open_source("demo", robots=robots, seed=seed, overrides=common | settings), feed_s=1.0
    )
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    return fleet


def findings_of(fleet, limits=None):
    auditor = Auditor(fleet.source.measurements, fleet.source.truth(), limits=limits)
    return auditor.examine_alike([fleet.snapshot(robot) for robot in fleet.up], final=True)


def excess(findings):
    return max(np.median(ratios) for finding in findings for ratios in finding.excesses.values())


@pytest.mark.parametrize(("dimension", "spacing_m", "tilts"), [(2, 8, 0), (2, 25, 0), (3, 8, 0), (3, 8, 1)])
def test_with_no_noise_the_truth_is_about_one_sigma_away(dimension, spacing_m, tilts):
    mine = {"dimension": dimension, "tags.spacing_m": spacing_m, "noise.understated": 0}
    findings = findings_of(at_rest(SHARED | mine | {"rates.tilts_per_s": tilts}))
    assert all(each.near and each.smallest_ratio >= 1 for each in findings)
    assert max(each.mahalanobis.max() for each in findings) < 2.5
    assert excess(findings) < 1.3


def test_surveys_are_kept_against_biased_sums_and_the_means_stay_the_batchs():
    fleet = at_rest({"duration_s": 120, "noise.heading_bias": 0.0035, "rates.closures_per_min": 0}, 5, 4)
    assert not len(fleet.snapshot(0).evidence.rejected)
    assert all(each.near and each.inside > 0.9 * each.scored for each in findings_of(fleet))


def test_sound_sensors_widen_nothing():
    assert max(each.median_ratio for each in findings_of(at_rest({}))) < 1.06


def test_the_streamed_audit_allows_what_the_plain_one_does():
    fleet = at_rest(SHARED | DRAWN | {"tags.spacing_m": 25})
    plain, streamed = findings_of(fleet), findings_of(fleet, Limits(plain_measurements=0))
    assert max(each.median_ratio for each in plain) > 1.5
    assert excess(streamed) == pytest.approx(excess(plain), rel=0.05) and excess(plain) < 1.3
