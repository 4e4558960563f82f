"""Honest sightings that are few, or far sharper one way than the other."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.linalg import eigvalsh

from driftmap.audit.auditor import Auditor
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting, Survey
from driftmap.robot.queries import JointQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_planners import asked
from tests.engines.clustered.owner import with_prior


@pytest.mark.parametrize("gap_m", [0.3, 2.0])
def test_glimpses_of_a_surveyed_mark_beside_a_tag_are_kept(gap_m):
    log, mark = with_prior(2, drive(2, 200, step_m=0.1, scale=3.0)), np.add(tag_at(2, 2), [gap_m, 0.0])
    more = [Survey(seq=0, t=0.0, landmark=100, value=mark.tolist(), sigma=[0.005] * 2)]
    for pose in 120, 121:
        x, y = mark - [0.1 * pose, 0.0]
        value = [float(np.hypot(x, y)), float(np.arctan2(y, x))]
        more.append(Sighting(seq=0, t=pose / 20, pose=pose, landmark=100, value=value, sigma=[0.15, 0.03]))
    table = Table({0: renumbered(sorted([*log, *more], key=lambda m: m.t))}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == []


def sighted_with(sigma, model, poses, step_m, seed):
    """A drive past tags that are 4 m apart."""
    dim, rng = len(sigma), np.random.default_rng(seed)

    def again(m):
        point = tag_at(dim, m.landmark, 4.0) - step_m * m.pose * np.eye(dim)[0]
        value = (point if model == "position" else GROUPS[dim].polar(point)[0]) + rng.normal(size=dim) * sigma
        return replace(m, model=model, value=value.tolist(), sigma=sigma)

    log = with_prior(dim, drive(dim, poses, seed, step_m, spacing_m=4.0))
    return [again(m) if isinstance(m, Sighting) else m for m in log]


def test_neighbours_together_are_no_tighter_than_in_the_batch_though_sightings_are_sharp_ahead_only():
    table, ids = Table({0: sighted_with([0.003, 0.2], "position", 600, 0.1, 0)}).rest(), np.arange(6, 11)
    batch = Auditor(table.logs.get).solution(table.snapshot(0))
    joint = asked(table, 0, JointQuery(tuple(ids.tolist()), ()))["covariance"]
    assert eigvalsh(joint, batch.joint(batch.variables.landmarks(ids), 0)).min() >= 1


def test_a_dead_end_in_space_is_within_a_centimetre_though_ranges_are_far_sharper_than_angles():
    model = drive(3, 1)[0].model
    table = Table({robot: sighted_with([0.0025, 0.02, 0.02], model, 800, 0.3, robot) for robot in (0, 1)})
    [first, _] = table.rest().findings()
    assert first.compared and first.worst_m < 0.01 and first.smallest_ratio >= 1


def with_two_sensors(seed):
    """A rough one, and one time in ten a sharp one too."""
    rng, log = np.random.default_rng(seed), []
    for m in with_prior(2, drive(2, 1600, seed, step_m=0.25, spacing_m=2.0, reach_m=5.0, scale=3.0)):
        log.append(m)
        if isinstance(m, Sighting) and rng.random() < 0.1:
            value = tag_at(2, m.landmark, 2.0) - [0.25 * m.pose, 0.0] + rng.normal(0, 0.003, 2)
            log.append(replace(m, model="position", value=value.tolist(), sigma=[0.003] * 2))
    return renumbered(log)


@pytest.mark.long
def test_a_dead_end_is_within_a_centimetre_though_a_few_sightings_are_far_sharper_than_the_rest():
    assert Table({robot: with_two_sensors(robot) for robot in (0, 1)}).rest().findings()[0].worst_m < 0.01
