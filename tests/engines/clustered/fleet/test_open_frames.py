"""Hinges that hold more together than apart."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting, Survey
from driftmap.outliers.structure.placement import fitted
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


def test_a_triangle_of_hinges_stays_local_since_its_mirror_image_fits_as_well():
    """Two mines give these measurements, and have the robots with no prior in different places."""
    group, logs = GROUPS[2], {}
    corners = np.array([[0.0, 0.0], [8.0, 0.0], [4.0, 7.0]])
    for robot in range(3):
        steps = [m for m in drive(2, 3, robot) if isinstance(m, Odometry)]
        pose, tags = group.exp(np.array([robot, robot, 0.0])), [robot, (robot + 1) % 3]
        local, mirrored = group.to_local(pose, corners[tags]), corners[tags] * [1, -1]
        other = fitted(group, mirrored[None], local[None])[0]
        assert group.to_local(other, mirrored) == pytest.approx(local)
        assert (np.linalg.norm(other[:2] - pose[:2]) > 1) == (robot > 0)
        log = [*steps, *(seen(0, tag, point) for tag, point in zip(tags, local, strict=True))]
        logs[robot] = renumbered(log) if robot else with_prior(2, log)
    table = Table(logs).rest()
    table.assert_exact()
    assert table.snapshot(1).poses.frames == ["robot:1:0"]
