"""Hinges that hold more together than apart, and a slip before any tag."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting, Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def seen(pose, tag, value):
    value = [float(x) for x in value]
    sigma = [0.01] * len(value)
    return Sighting(
        seq=0, t=5.0, pose=pose, landmark=tag, model="position", value=value, sigma=sigma, trusted=True
    )


@pytest.mark.parametrize(("every", "noise_m"), [(5, 0.0), (5, 0.01), (40, 0.01)])
def test_a_path_in_space_follows_surveys_that_lie_in_a_line(every, noise_m):
    log = [m for m in drive(3, 41, step_m=2.0, scale=10.0) if isinstance(m, Odometry)]
    rng = np.random.default_rng(0)
    for pose in range(0, 41, every):
        value = rng.normal([5e5 + 1.2 * pose, 1.6 * pose, 0.0], noise_m).tolist()
        log += [
            seen(pose, pose, [0, 0, 0]),
            Survey(seq=0, t=5.0, landmark=pose, value=value, sigma=[0.01] * 3),
        ]
    table = Table({0: renumbered(log)}).rest()
    table.assert_exact()
    snapshot = table.snapshot(0)
    assert set(snapshot.poses.frames) == {"robot:0:0"} and set(snapshot.landmarks.frames) == {"mine"}


@pytest.mark.parametrize(
    ("tags", "error", "rejected"),
    [((0, 6), [3, 0, 0], [0, 1]), ((0, 6, 12, 18), [3, 0, 0], [3]), ((0, 6, 12, 18), [0, 2, 0], [3])],
)
def test_a_false_survey_among_those_in_a_line_bends_nothing(tags, error, rejected):
    log = drive(3, 360, step_m=0.2, spacing_m=4.0)
    points = np.array([tag_at(3, tag, 4.0) for tag in tags])
    points[-1] += error
    surveys = [
        Survey(seq=0, t=0.0, landmark=x, value=p.tolist(), sigma=[0.005] * 3)
        for x, p in zip(tags, points, strict=True)
    ]
    table = Table({0: renumbered([*surveys, *log])}).rest()
    snapshot = table.snapshot(0)
    assert not len(snapshot.landmarks.disputed) and not len(snapshot.evidence.anonymous)
    assert snapshot.evidence.rejected[:, 1].tolist() == rejected
    assert table.findings()[0].worst_m < 0.01


@pytest.mark.xfail(strict=True, reason="frames are joined two at a time")
def test_a_triangle_of_hinges_is_one_frame():
    corners, logs = np.array([[0.0, 0.0], [8.0, 0.0], [4.0, 7.0]]), {}
    for robot in range(3):
        steps = [m for m in drive(2, 3, robot) if isinstance(m, Odometry)]
        pose = GROUPS[2].exp(np.array([robot, robot, 0.0]))
        tags = [robot, (robot + 1) % 3]
        log = [*steps, *(seen(0, tag, GROUPS[2].to_local(pose, corners[tag])) for tag in tags)]
        logs[robot] = renumbered(log) if robot else with_prior(2, log)
    assert Table(logs).rest().snapshot(1).poses.frames == ["mine"]


@pytest.mark.xfail(
    strict=True, reason="the prior is blamed for a step inside a piece, and no conflict is listed"
)
def test_a_slow_slip_before_the_first_sighting_is_a_conflict_with_the_prior():
    late = [m for m in drive(2, 300, 1, step_m=0.1) if isinstance(m, Odometry) or m.pose > 100]
    for m in late[20:40]:
        m.value[0] += 0.1
    table = Table(
        {
            0: with_prior(2, drive(2, 300, step_m=0.1)),
            1: with_prior(2, late),
            2: with_prior(2, drive(2, 300, 2, step_m=0.1)),
        }
    )
    table.rest().snapshot(1)
    assert table.status(1).conflicts
