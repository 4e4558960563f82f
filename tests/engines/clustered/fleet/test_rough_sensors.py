"""Sightings whose range or bearing has little weight, or none. All noise is as stated."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting
from tests.engines.clustered.fleet.table import Table, renumbered

TAGS = {n: np.array([4.0 * n - 2, 2.5 - 5 * (n % 2)]) for n in range(12)}
USUAL, RANGE_ALONE = (0.05, 0.01), (0.05, 100.0)


def drive(seed, sigma, tags=TAGS, start=(0.0, 0.0, 0.0), turn=0.0, poses=400, glimpses=None):
    """`glimpses` are more sightings, by pose: a tag, where it is, and the sigmas."""
    group, rng, step = GROUPS[2], np.random.default_rng(seed), np.array([0.1, 0.0, turn])
    pose, moved, placed = np.array(start), [0.002, 0.002, 0.0005], [0.002, 0.002, 0.0002]
    log = [PosePrior(seq=0, t=0.0, pose=0, value=(pose + rng.normal(size=3) * placed).tolist(), sigma=placed)]
    for n in range(poses):
        if n:
            pose, value = group.compose(pose, step), group.retract(step, rng.normal(size=3) * moved)
            log.append(Odometry(seq=0, t=n / 10, from_=n - 1, to=n, value=value.tolist(), sigma=moved))
        near = [(tag, at, sigma) for tag, at in tags.items() if np.linalg.norm(at - pose[:2]) < 8]
        for tag, at, noise in near + (glimpses or {}).get(n, []):
            value = group.polar(group.to_local(pose, at))[0] + rng.normal(size=2) * noise
            value = np.where(np.array(noise) < 100, value, [1.0, 0.0]).tolist()
            log.append(Sighting(seq=0, t=n / 10, pose=n, landmark=tag, value=value, sigma=[*noise]))
    return renumbered(log)


def assert_true_to(table, tags):
    for robot in table.up:
        snapshot = table.snapshot(robot)
        assert not len(snapshot.evidence.rejected)
        assert {*snapshot.poses.frames, *snapshot.landmarks.frames} == {"mine"}
        assert snapshot.landmarks.means == pytest.approx(np.array([*tags.values()]), abs=0.3)


@pytest.mark.parametrize("sigma", [(2.0, 0.002), (0.05, 0.2), (1000.0, 0.002)], ids=str)
def test_nothing_true_is_rejected_for_a_rough_range_or_bearing(sigma):
    table = Table({0: drive(1, sigma), 1: drive(2, sigma, start=(40.0, 0.5, np.pi))}).rest()
    assert_true_to(table, TAGS)


def test_a_robot_with_ranges_alone_is_placed_by_tags_that_another_has_mapped():
    table = Table({0: drive(1, USUAL), 1: drive(2, RANGE_ALONE)}).rest()
    assert_true_to(table, TAGS)
    table.assert_exact()


def test_a_range_of_zero_from_a_sharp_sensor_is_rejected():
    log = drive(1, USUAL)
    silent = [m.seq for m in log[::7] if isinstance(m, Sighting)]
    table = Table({0: [replace(m, value=[0.0, m.value[1]]) if m.seq in silent else m for m in log]}).rest()
    assert table.snapshot(0).evidence.rejected[:, 1].tolist() == silent


def test_tags_that_two_cameras_only_glimpse_end_where_the_batch_has_them():
    far, camera = {100 + n: np.array([x, 11.0]) for n, x in enumerate((8.0, 10.0, 28.0, 30.0))}, (0.85, 0.001)
    across = {50 + n: np.array([19 + at[1], at[0] - 10]) for n, at in TAGS.items()}
    first = {round(10 * at[0]) + n: [(tag, at, camera)] for tag, at in far.items() for n in range(5)}
    second = {210 + n: [(tag, at, camera) for tag, at in far.items()] for n in range(5)}
    logs = {
        0: drive(1, USUAL, glimpses=first),
        1: drive(2, USUAL, across, start=(19.0, -10.0, np.pi / 2), glimpses=second),
    }
    Table(logs).rest().assert_exact()


def test_ranges_alone_place_the_tags_of_a_bend():
    ring = {n: (15 + 2.5 * (-1) ** n) * np.array([np.sin(n / 4), -np.cos(n / 4)]) for n in range(1, 11)}
    table = Table({0: drive(1, RANGE_ALONE, ring, start=(0.0, -15.0, 0.0), turn=0.1 / 15)}).rest()
    assert_true_to(table, ring)
    assert np.einsum("nii->n", table.snapshot(0).landmarks.covariances).min() < 0.1**2


def test_error_bars_cover_both_sides_where_ranges_alone_cannot_tell_them_apart():
    snapshot = Table({0: drive(1, RANGE_ALONE)}).rest().snapshot(0)
    gaps = snapshot.landmarks.means - np.array([*TAGS.values()])
    assert not len(snapshot.evidence.rejected)
    assert np.einsum("ni,nij,nj->n", gaps, np.linalg.inv(snapshot.landmarks.covariances), gaps).max() < 12


def test_rough_ranges_under_zero_are_kept_though_every_step_is_stated_backwards():
    def backwards(m):
        return replace(m, from_=m.to, to=m.from_, value=GROUPS[2].inverse(np.array(m.value)).tolist())

    log = [backwards(m) if isinstance(m, Odometry) else m for m in drive(1, (3.0, 0.5), poses=100)]
    assert any(m.value[0] < 0 for m in log if isinstance(m, Sighting))
    table = Table({0: log}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == []
    table.assert_right(0.01, 1e-3)
