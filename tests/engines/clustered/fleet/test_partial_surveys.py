"""Surveys that are sharp in plan alone, or in height alone."""

import numpy as np
import pytest

from driftmap.model.measurements import PosePrior, Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.verdicts.mines import Mine, go
from tests.verdicts.told import played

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


def half_surveyed(seed, false_count):
    """Five stations and five bench marks. Only lone sightings hold the tags at the ends of the drive."""
    mine, rng = Mine(seed, 50, dim=3).hang_tags(4), np.random.default_rng([seed, 6])
    mine.drive(0, [go(50, 2)], hz=5, prior=False)
    tags, rough_m = rng.permutation(len(mine.tags))[:10].tolist(), [20.0, 1e4][rng.integers(2)]
    for n, survey in enumerate(map(mine.survey, tags)):
        is_rough = np.array([False, False, True]) ^ (n >= 5)
        value = survey["value"] + rng.normal(0, 20, 3) * is_rough
        survey.update(value=value.tolist(), sigma=np.where(is_rough, rough_m, 0.005).tolist())
    for survey in (mine.of_kind("survey")[n] for n in rng.permutation(10)[:false_count]):
        survey.update(value=rng.normal(survey["value"], 2).tolist(), false=True)
    return mine


@pytest.mark.parametrize(
    ("seed", "false_count"),
    [(12, 0), (50, 1), (38, 1), (51, 1), (144, 2), (77, 1), (19, 2)],
)
def test_true_ones_are_kept_where_only_lone_sightings_hold_some_of_their_tags(seed, false_count):
    told = played(half_surveyed(seed, false_count))
    told.require_kept("survey")
    told.require_covered()
