"""`deep` is the mine that the manual says, and its vehicles drive as vehicles do."""

import numpy as np
import pytest

from driftmap.audit.network import groups_of
from driftmap.formats import open_source


@pytest.mark.parametrize(("robots", "seed", "levels"), [(100, 0, 10), (100, 41, 10), (20, 7, 4)])
def test_it_has_its_length_its_untagged_fifth_and_its_radios(robots, seed, levels):
    shift = open_source("deep", robots=robots, seed=seed)
    assert (shift.mine.lengths_m.sum(), len(shift.levels())) == (pytest.approx(300 * robots), levels)
    assert len(shift.truth([]).landmarks) * 8 / (300 * robots) == pytest.approx(0.8, abs=0.03)
    links = [event for event in {(e.a, e.b): e for e in shift.links()}.values() if event.up]
    largest = set(groups_of(shift.robots, links)[0])
    assert largest >= set(shift.stations) and len(largest - set(shift.stations)) >= 0.9 * robots


def test_most_driving_is_on_a_few_kilometres_and_vehicles_stop_to_load():
    shift = open_source("deep")
    places = np.array([shift.positions(t)[:100] for t in np.arange(0.0, 900.0, 2.0)])
    speeds = np.linalg.norm(np.diff(places, axis=0), axis=2) / 2
    assert np.median(speeds[speeds > 0]) == pytest.approx(3, abs=0.2)
    assert 0.1 < np.mean(speeds == 0) < 0.3
    mine = shift.mine
    assert mine.lengths_m[mine.haulage].sum() < 5000
    assert mine.haulage[mine.nearest(places[1:][speeds > 1])[0]].mean() > 0.55


@pytest.mark.parametrize("scenario", ["deep", "demo", "straight", "levels"])
def test_haul_cycles_never_jump_in_any_mine_and_a_longer_shift_begins_alike(scenario):
    def shift(duration_s):
        settings = {"rates.loading_s": 10, "rates.speed_m_s": 7, "duration_s": duration_s}
        return open_source(scenario, robots=6, overrides=settings | {"rates.poses_per_s": 20})

    short, long = shift(30), shift(1500)
    for robot in range(6):
        path, group = long.true_poses(robot, np.arange(30_000)), long.mine.group
        steps = group.difference(path[:-1], path[1:])
        assert np.linalg.norm(steps[:, : group.dim], axis=1).max() < 1.25 * 7 / 20
        assert np.linalg.norm(steps[:, group.dim :], axis=1).max() < 1 / 20
        assert np.array_equal(short.true_poses(robot, np.arange(601)), path[:601])


def test_its_measurements_fit_the_truth_but_for_the_biases(residuals_at_truth):
    sound = {"noise.odometry_scale_spread": 0, "noise.heading_bias_spread": 0, "duration_s": 200}
    for whitened, false in residuals_at_truth(open_source("deep", robots=6, overrides=sound)).values():
        assert np.abs(whitened[~false]).max() < 6
