"""One robot's camera and wheels are off alike, as when its odometry takes its scale from the tags."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.engines.clustered.fleet.test_calibration import converged, excess
from tests.engines.clustered.fleet.test_noisy_own_map import too_far
from tests.engines.clustered.fleet.test_tag_sizes import logs_with, too_long, worst_sigmas


def scaled(log, factor):
    return too_long(too_far(log, factor), factor)


@pytest.mark.parametrize("wheels", [1.02, 1.015])
def test_a_scale_that_only_peers_show_is_covered(wheels):
    logs = logs_with(lambda log, camera: too_long(too_far(log, camera), wheels), 1.02)
    assert worst_sigmas(Table(logs).rest()) < 6


def met_late(factor, dim=2):
    links = [LinkEvent(t=60.0, a=a, b=b, up=True) for a, b in ((0, 1), (0, 2), (1, 2))]
    table = Table(logs_with(scaled, factor, own_poses=700, dim=dim), links)
    table.run_for(61.0)
    return table.rest()


@pytest.mark.parametrize(("dim", "factor"), [(2, 0.985), (3, 1.015)])
def test_so_is_one_that_was_summed_before_they_met_and_no_tag_is_disputed(dim, factor):
    table = met_late(factor, dim)
    assert worst_sigmas(table, dim) < 4 and not len(table.snapshot(0).landmarks.disputed)
    assert converged(table).held and excess(table.findings()) < 1.3


@pytest.mark.parametrize(("dim", "factor"), [(3, 1.02), (2, 1.06), (2, 0.92)])
def test_a_larger_one_leaves_the_tags_disputed_and_is_covered_all_the_same(dim, factor):
    table = met_late(factor, dim)
    assert worst_sigmas(table, dim) < 4 and converged(table).held


@pytest.mark.parametrize("seed", [1, 6])
def test_so_is_one_that_only_surveys_show_and_they_are_kept(seed):
    source = open_source("demo", robots=3, seed=seed, overrides={"mine.length_m": 150, "duration_s": 50})
    logs = logs_in(source)
    table = Table(logs | {0: scaled(logs[0], 1.02)}).rest()
    finding = Auditor(table.logs.get, source.truth()).examine(snapshot := table.snapshot(0))
    assert finding.near and finding.mahalanobis.max() < 4**2 and not len(snapshot.evidence.rejected)
