"""The margin takes in all that a vehicle may stray: its tag's error, the map's heading, and its drift."""

import numpy as np
import pytest

import driftmap
from driftmap.clearance import clearance_of
from driftmap.model.measurements import PosePrior, Sighting, Survey
from tests.clearance.test_drawings import walls_of
from tests.clearance.test_routes import REACH, clear, tags
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import renumbered


@pytest.mark.parametrize("start_m", [60, 100, 150])
def test_planning_again_in_a_bare_stretch_forgets_no_drift(start_m):
    walls, known = walls_of(([[0, 0], [250, 0]], 5)), tags([[30, 2], [40, -2], [170, 2], [180, -2]], 0.01)
    whole, rest = (clear([[x, 0], [190, 0]], walls, known) for x in (20, start_m))
    assert (rest.clearances_m <= whole.clearances_m[-len(rest.points) :] + 1e-9).all()
    assert rest.clearances_m[-1] == pytest.approx(2.5 - REACH * 0.01, abs=1e-3)


def test_a_blind_start_counts_the_way_round_a_pillar_and_not_the_way_through_it():
    walls = walls_of(([[0, 0], [60, 0], [60, 7], [-40, 7]], 5))
    found = clear([[10, 7], [-10, 7]], walls, tags([[10, -2], [-15, 9]], 0.0))
    assert found.clearances_m[0] == pytest.approx(2.5 - REACH * 0.02 * (35 + 7 + 50), abs=0.25)


@pytest.mark.parametrize("dim", [2, 3])
def test_a_dock_that_is_good_to_three_degrees_leaves_no_more_room_than_the_vehicles_own_poses_do(dim):
    value, sigma = ([0] * 3, [0.02] * 2) if dim == 2 else ([0] * 6 + [1], [0.02] * 3 + [0.001] * 2)
    prior = PosePrior(seq=0, t=0, pose=0, value=value, sigma=[*sigma, 0.05])
    log = [m for m in drive(dim, 140, step_m=0.25) if not (isinstance(m, Sighting) and m.landmark > 1)]
    with driftmap.Fleet(robots=1) as fleet:
        (robot := fleet.robot(0)).post(renumbered([prior, *log]))
        found, poses = robot.clearance([[0, 0], [34, 0]], walls_of(([[-9, 0], [60, 0]], 5))), robot.poses()
    sigmas_m = np.interp(found.points[:, 0], poses.means[:, 0], np.sqrt(poses.covariances[:, 1, 1]))
    excess_m = found.clearances_m - (2.5 - REACH * sigmas_m)
    assert excess_m.max() < 0.03 and excess_m[found.points[:, 0] < 22].min() > -0.6


def test_a_good_tag_out_of_sight_does_not_steady_tags_that_turn_together():
    known, variances = tags([[0, 2], [8, 2], [150, 2]], 0.01), np.full((3, 2), 1e-4)
    variances[1, 1] = (0.05 * 8) ** 2

    def covariances_of(pairs):
        return variances[pairs].reshape(-1, 4, 1) * np.eye(4)

    walls = walls_of(([[-30, 0], [160, 0]], 5))
    found = clearance_of([[-12, 0]], walls, known, lambda _: 0.0, 0.95, 0.0, covariances_of)
    assert found.least_m == pytest.approx(2.5 - REACH * 0.05 * 12, abs=0.01)


def test_protection_covers_the_swing_of_a_false_survey_far_beyond_the_last_tag():
    log = [m for m in drive(2, 280, step_m=0.25) if not (isinstance(m, Sighting) and m.landmark > 3)]
    ends = []
    for false_m in 0, 0.2:
        values = [np.add(tag_at(2, tag), [0, false_m * (tag == 3)]) for tag in range(4)]
        marks = [
            Survey(seq=0, t=0, landmark=k, value=v.tolist(), sigma=[0.05] * 2) for k, v in enumerate(values)
        ]
        with driftmap.Fleet(robots=1) as fleet:
            (robot := fleet.robot(0)).post(renumbered([*log, *marks]))
            found = robot.clearance([[2, 0], [69, 0]], walls_of(([[-9, 0], [90, 0]], 9)))
            ends.append(robot.poses().means[-1, :2])
    assert 0.4 < np.linalg.norm(ends[1] - ends[0]) < found.protection_m < 4
