"""Hinges and partial priors that don't join frames still shape them, as they do in the batch."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from driftmap.geometry import GROUPS
from driftmap.geometry.vertical import tilt_of
from driftmap.model.measurements import Odometry, PosePrior, Sighting, Survey, Tilt
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def passing(seed, start, tags, poses=41, sigma_m=0.02):
    """Drives 1 m a step from `start`, and sights each tag from the nearest pose."""
    dim, rng = len(next(iter(tags.values()))), np.random.default_rng(100 + seed)
    group = GROUPS[dim]
    log = [m for m in drive(dim, poses, seed, step_m=1.0, scale=4.0) if isinstance(m, Odometry)]
    for tag, point in tags.items():
        local = group.to_local(group.exp(np.array(start, dtype=float)), np.array(point, dtype=float))
        pose = int(np.clip(round(local[0]), 0, poses - 1))
        value = rng.normal(local - pose * np.eye(dim)[0], sigma_m).tolist()
        log.append(
            Sighting(
                seq=0, t=3.0, pose=pose, landmark=tag, model="position", value=value, sigma=[sigma_m] * dim
            )
        )
    return renumbered(log)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("count", [2, 3, 6])
def test_two_paths_in_space_shape_each_other_by_tags_in_a_line(count, seed):
    tags = {n: (x, 2.0, 1.0) for n, x in enumerate(np.linspace(1, 39, count))}
    logs = {
        0: with_prior(3, passing(seed, [0] * 6, tags)),
        1: passing(seed + 10, [0, 1, 0, 0.5, 0, 0], tags | {9: (20.0, -2.0, 0.0)}),
    }
    table = Table(logs).rest()
    table.assert_exact()
    assert set(table.snapshot(1).poses.frames) == {"robot:1:0"}


def test_three_local_frames_share_a_line():
    tags = {n: (x, 2.0, 1.0) for n, x in enumerate((1.0, 20.0, 39.0))}
    logs = {robot: passing(robot, [0, 0, 0, robot, 0, 0], tags) for robot in range(3)}
    Table(logs).rest().assert_exact()


def test_surveys_and_shared_tags_in_one_line_shape_a_path_together():
    tags = {n: (x, 2.0, 1.0) for n, x in enumerate((1.0, 15.0, 39.0))}
    surveys = [Survey(seq=0, t=0.0, landmark=n, value=[*tags[n]], sigma=[0.01] * 3) for n in (1, 2)]
    logs = {
        0: with_prior(3, passing(0, [0] * 6, {0: tags[0]}, poses=5)),
        1: renumbered([*surveys, *passing(1, [0] * 6, tags)]),
    }
    Table(logs).rest().assert_exact()


def test_a_shared_tag_that_has_moved_along_the_line_bends_neither_path():
    tags = {0: (1.0, 2.0, 1.0), 1: (39.0, 2.0, 1.0)}
    first = with_prior(3, passing(0, [0] * 6, tags))
    both = Table({0: first, 1: passing(1, [0] * 6, tags | {1: (36.0, 2.0, 1.0)})}).rest()
    alone = Table({0: first}).rest()
    assert both.snapshot(0).poses.means == pytest.approx(alone.snapshot(0).poses.means, abs=1e-4)


@pytest.mark.parametrize("seed", range(3))
def test_a_ring_of_hinges_with_one_to_spare_shapes_its_frames(seed):
    """Each of four straight paths crosses the three others."""
    ways = [(0.0, 0.0, 0.0), (2.0, -4.0, 1.1), (36.0, -4.0, 2.1), (-2.0, -3.0, 0.4)]
    starts = [GROUPS[2].log(np.array(way)) for way in ways]
    tags = [{} for _ in ways]
    for a in range(4):
        for b in range(a):
            ahead = [np.array([np.cos(ways[n][2]), np.sin(ways[n][2])]) for n in (a, b)]
            along = np.linalg.solve(np.column_stack([ahead[0], -ahead[1]]), np.subtract(ways[b], ways[a])[:2])
            tags[a][4 * a + b] = tags[b][4 * a + b] = ways[a][:2] + along[0] * ahead[0] + 1.5 * ahead[1]
    logs = {robot: passing(4 * seed + robot, starts[robot], tags[robot]) for robot in range(4)}
    Table(logs | {0: with_prior(2, logs[0])}).rest().assert_exact()


def tilted(log, start):
    """The same level or sloping drive, with an inclinometer."""
    value = tilt_of(GROUPS[3].rotation(GROUPS[3].exp(start))[2]).tolist()
    return renumbered(
        [*log, *(Tilt(seq=0, t=3.0, pose=x, value=value, sigma=[0.01] * 2) for x in (0, 20, 40))]
    )


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("paths", [2, 3], ids=["line", "ring"])
def test_hinged_paths_with_tilts_are_stood_upright(paths, seed):
    """Each runs from one tag to the next, rolled any way."""
    group, rng, logs = GROUPS[3], np.random.default_rng(seed), {}
    corners = np.array([[0.0, 0, 0], [38, 0, 0], [19, 33 * rng.choice([-1, 1]), 0]])[:paths]
    tags = corners + rng.uniform(-2, 2, corners.shape)
    for robot in range(paths):
        ends = [robot, (robot + 1) % paths]
        x, y, _ = np.diff(corners[ends], axis=0)[0]
        turn = Rotation.from_euler("ZX", [np.arctan2(y, x), robot * rng.uniform(-1.5, 1.5)]).as_matrix()
        start = group.log(group.pose_of(turn, corners[robot]))
        logs[robot] = tilted(passing(3 * seed + robot, start, {n: tags[n] for n in ends}), start)
    Table(logs | {0: with_prior(3, logs[0])}).rest().assert_exact()


def prior(pose, value, sigma):
    return PosePrior(seq=0, t=0.0 if pose == 0 else 5.0, pose=pose, value=value, sigma=sigma)


@pytest.mark.parametrize("sigma", [[1e4, 1e4, 0.01], [1e9] * 3, [0.1, 0.1, 1e5], [1e4, 0.1, 0.01]], ids=str)
def test_a_lone_prior_that_leaves_axes_unmeasured_is_in_and_changes_nothing(sigma):
    log = drive(2, 30)
    plain = Table({0: log}).rest().snapshot(0)
    found = Table({0: renumbered([prior(0, [5e5, 4e6, 2.0], sigma), *log])}).rest().snapshot(0)
    assert not len(found.evidence.rejected)
    assert found.landmarks.means == pytest.approx(plain.landmarks.means, abs=1e-4)
    assert found.landmarks.covariances == pytest.approx(plain.landmarks.covariances, rel=1e-3, abs=1e-9)


@pytest.mark.parametrize(("last_rad", "rejected"), [(2.0, []), (2.5, [43])])
def test_a_compass_straightens_a_path_in_a_local_frame(last_rad, rejected):
    steps = drive(2, 41, step_m=1.0, turn_rad=0.005, reach_m=0.0)
    headings = {0: 2.0, 10: 2.0, 20: 2.0, 40: last_rad}
    compass = [prior(pose, [0.0, 0.0, rad], [1e6, 1e6, 1e-4]) for pose, rad in headings.items()]
    snapshot = Table({0: renumbered([*steps, *compass])}).rest().snapshot(0)
    assert snapshot.evidence.rejected[:, 1].tolist() == rejected
    assert np.abs(snapshot.poses.means[: 3 - len(rejected), 2]).max() < 1e-4


@pytest.mark.parametrize("sigma_m", [10.0, 300.0, 800.0])
def test_closing_hinges_adds_no_hold_on_a_map_that_is_loosely_placed(sigma_m):
    tags = {0: (1.0, 2.0, 1.0), 1: (39.0, 2.0, 1.0)}
    first = with_prior(3, passing(0, [0] * 6, tags))
    first[0].sigma = [sigma_m] * 3 + [0.01] * 3
    found = Table({0: first, 1: passing(1, [0] * 6, tags)}).rest().snapshot(0).landmarks
    assert np.einsum("nii->ni", found.covariances).min() >= sigma_m**2


@pytest.mark.parametrize("seed", range(8))
def test_a_chain_that_swings_between_two_surveys_tightens_neither(seed):
    """Two paths in space share one tag, and each has one surveyed tag."""
    rng, turned = (
        np.random.default_rng(seed),
        GROUPS[3].log(np.array([40, 0, 0, 0, 0, np.sin(0.8), np.cos(0.8)])),
    )
    tags = {n: rng.normal(x, 0.5) for n, x in enumerate(([1, 2, 1], [40, 2, 1], [37, 38, 1]))}
    surveys = [Survey(seq=0, t=0.0, landmark=n, value=tags[n].tolist(), sigma=[0.01] * 3) for n in (0, 2)]
    logs = {
        0: renumbered([*surveys, *passing(seed, [0] * 6, {n: tags[n] for n in (0, 1)})]),
        1: passing(seed + 10, turned, {n: tags[n] for n in (1, 2)}),
    }
    landmarks = Table(logs).rest().snapshot(0).landmarks
    variances = np.linalg.eigvalsh(landmarks.covariances[np.isin(landmarks.ids, (0, 2))])
    assert variances == pytest.approx(1.05**2 * 1e-4, rel=0.01)
