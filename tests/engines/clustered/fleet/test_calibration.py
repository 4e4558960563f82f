"""Error bars cover what each robot's sensors repeat, and the means stay the batch's."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor, Limits
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Sighting
from driftmap.outliers.inliers import REJECTED
from driftmap.outliers.sensors import debiasing
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.questions import ask_all
from tests.audit.test_drift import widened
from tests.engines.clustered.fleet.table import Table, renumbered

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


def test_path_is_summed_though_every_step_is_a_twenty_fifth_too_long():
    settings = {"duration_s": 40, "noise.odometry_scale": 1.04}
    source = open_source("demo", robots=1, seed=5, overrides=settings)
    table = Table({0: list(source.measurements(0))}).rest()
    assert Subject.PIECE not in {subject_of(record.topic) for record in table.records}
    finding = Auditor(source.measurements, source.truth()).examine(table.snapshot(0))
    assert finding.near and finding.mahalanobis.max() < 5**2


def seen_late(log):
    held = []
    for m in log:
        if isinstance(m, Sighting):
            held.append(m)
            continue
        yield m
        if isinstance(m, Odometry):
            yield from (replace(each, pose=m.to, t=m.t) for each in held)
            held = []


def sigmas_off_with_a_late_camera(settings, seed=3):
    source = open_source("demo", robots=3, seed=seed, overrides={"mine.length_m": 150} | settings)
    logs = {r: renumbered(list((list if r else seen_late)(source.measurements(r)))) for r in source.robots}
    table = Table(logs).rest()
    return Auditor(table.source.measurements, source.truth()).examine(table.snapshot(0)).mahalanobis ** 0.5


def test_a_late_camera_is_covered_all_along_once_its_vehicle_has_changed_speed():
    assert sigmas_off_with_a_late_camera({"duration_s": 100, "rates.loading_s": 10}).max() < 4.5


def test_sound_sensors_widen_nothing():
    assert max(each.median_ratio for each in findings_of(at_rest({}))) < 1.06


def converged(fleet, times=1.0):
    answers = [widened(answer, times) for answer in ask_all(fleet)]
    return promises.converged(
        Auditor(fleet.source.measurements), answers, fleet.acknowledged, fleet.live_links()
    )


def test_nor_do_they_in_a_straight_tunnel():
    fleet = VirtualFleet(open_source("straight", robots=4, seed=31, overrides={"duration_s": 60}), feed_s=1.0)
    fleet.run_shift()
    fleet.settle(30.0)
    assert converged(fleet).held


@pytest.mark.parametrize("seed", [1, 2, 6])
def test_the_strain_that_biases_leave_between_sparse_tags_excuses_no_more_than_they_need(seed):
    fleet = at_rest(DRAWN | {"tags.spacing_m": 25}, seed, robots=4)
    assert converged(fleet).held and "inflates" in converged(fleet, 2.0).detail


def test_the_streamed_audit_allows_what_the_plain_one_does():
    fleet = at_rest(SHARED | DRAWN | {"tags.spacing_m": 25})
    plain, streamed = findings_of(fleet), findings_of(fleet, Limits(plain_measurements=0))
    assert max(each.median_ratio for each in plain) > 1.5
    assert excess(streamed) == pytest.approx(excess(plain), rel=0.05) and excess(plain) < 1.3


def test_errors_that_owners_state_are_taken_out_before_anything_is_judged(monkeypatch):
    source = open_source("demo", robots=3, seed=5, overrides={"noise.odometry_scale": 1.04, "duration_s": 60})
    table = Table({x: list(source.measurements(x)) for x in range(3)}).rest()
    found, select = [], debiasing.select
    monkeypatch.setattr(debiasing, "select", lambda problem: found.append(select(problem)) or found[-1])
    table.kill(0)
    table.restart(0)
    table.rest()
    assert found and not any(REJECTED in each.inliers.standing.values() for each in found)


@pytest.mark.long
def test_an_owners_error_in_its_gyros_bias_makes_no_conflict():
    fleet = VirtualFleet(open_source("deep", robots=8, seed=72, overrides={"duration_s": 200}), feed_s=1.0)
    fleet.run_shift()
    fleet.settle(30.0)
    assert converged(fleet).held and not fleet.status(4).conflicts
