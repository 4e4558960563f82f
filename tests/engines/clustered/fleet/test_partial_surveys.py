"""Surveys that are sharp in plan alone, or in height alone."""

import numpy as np
import pytest

from driftmap.model.measurements import PosePrior, Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered

PORTAL = np.array([512_345.0, 7_012_345.0, -800.0])


def surveyed(sigmas, *priors):
    rng, log = np.random.default_rng(0), drive(3, 500, step_m=0.1, spacing_m=4.0)
    for tag, sigma in sigmas.items():
        value = rng.normal(PORTAL + tag_at(3, tag, 4.0), np.minimum(sigma, 20.0)).tolist()
        log.append(Survey(seq=0, t=log[-1].t, landmark=tag, value=value, sigma=sigma))
    return Table({0: renumbered([*priors, *log])}).rest()


@pytest.mark.parametrize("rough_m", [20.0, 1e4])
def test_stations_with_no_height_and_bench_marks_with_no_position_place_the_map(rough_m):
    stations = {key: [0.005, 0.005, rough_m] for key in (0, 4, 7, 11)}
    table = surveyed(stations | {key: [rough_m, rough_m, 0.002] for key in (1, 2, 6, 9, 12)})
    snapshot = table.snapshot(0)
    assert {*snapshot.landmarks.frames, *snapshot.poses.frames} == {"mine"}
    assert not len(snapshot.evidence.rejected)
    table.assert_exact()


def test_stations_alone_leave_its_height_open():
    table = surveyed({key: [0.005, 0.005, 10000.0] for key in (0, 4, 7, 11)})
    assert "mine" not in table.snapshot(0).poses.frames


def test_a_station_that_nobody_has_sighted_keeps_the_sigmas_of_its_survey():
    sharp = dict.fromkeys((0, 4, 7, 11), [0.005] * 3)
    tags = surveyed(sharp | {40: [0.005, 0.005, 20.0]}).snapshot(0).landmarks
    assert tags.ids[-1] == 40
    assert np.sqrt(tags.covariances[-1].diagonal()) == pytest.approx([0.005, 0.005, 20.0], rel=0.1)


def test_a_prior_with_no_heading_may_be_among_them():
    prior = PosePrior(
        seq=0, t=0.0, pose=0, value=[*PORTAL.tolist(), 0, 0, 0, 1], sigma=[0.01] * 3 + [1e6] * 3
    )
    table = surveyed({tag: [0.005, 0.005, 20.0] for tag in (0, 4, 7, 11)}, prior)
    assert not len(table.snapshot(0).evidence.rejected)
