"""A robot that understates its noise is named, and its peers use all of a measurement or none of it."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def understating(times, odometry_too):
    """The same drive with more noise, and with the usual sigmas stated."""
    pairs = zip(*(drive(2, 300, 2, step_m=0.1, spacing_m=4.0, scale=x) for x in (1.0, times)), strict=True)
    log = [
        replace(m, value=worse.value) if odometry_too or isinstance(m, Sighting) else m for m, worse in pairs
    ]
    return with_prior(2, [m for m in log if not isinstance(m, Sighting) or m.value[0] > 0])


@pytest.fixture(scope="module")
def sound():
    logs = {robot: with_prior(2, drive(2, 300, robot, step_m=0.1, spacing_m=4.0)) for robot in range(2)}
    return logs, Table(dict(logs)).rest().snapshot(0).landmarks


@pytest.mark.parametrize(("times", "odometry_too"), [(7, False), (10, True), (20, False)])
def test_a_far_noisier_robot_is_named_and_leaves_its_peers_map_as_it_was(sound, times, odometry_too):
    logs, alone = sound
    table = Table({**logs, 2: understating(times, odometry_too)}).rest()
    snapshot = table.snapshot(0)
    assert table.status(0).noisy_robots.keys() == {2}
    assert not len(snapshot.landmarks.disputed) and set(snapshot.evidence.rejected[:, 0].tolist()) == {2}
    np.testing.assert_allclose(snapshot.landmarks.means, alone.means, atol=0.002)
    np.testing.assert_allclose(snapshot.landmarks.covariances, alone.covariances, rtol=0.05, atol=1e-6)
    assert len(table.snapshot(2).poses.ids) == 15
    assert table.snapshot(2).noise_scale > 0.8 * times


def test_a_tag_that_only_its_trusted_sightings_hold_has_error_bars_for_their_true_noise(sound):
    def sigmas(times):
        log = understating(times, False)
        for m in [m for m in log if isinstance(m, Sighting) and m.landmark == 4][::20]:
            m.landmark, m.trusted = 50, True
        tags = Table({**sound[0], 2: log}).rest().snapshot(0).landmarks
        return np.sqrt(np.linalg.eigvalsh(tags.covariances)[[0, -1], 0])

    first, own = sigmas(8) / sigmas(1)
    assert first < 1.3 and own > 4


def test_a_robot_that_is_noisy_but_summed_counts_at_full_weight(sound):
    table = Table({**sound[0], 2: understating(4.6, True)}).rest()
    assert max(finding.worst_m for finding in table.findings()) < 0.01


def test_a_robot_whose_pieces_its_peers_reject_still_gives_its_own_poses(sound):
    log = with_prior(2, drive(2, 300, 2, step_m=0.1, spacing_m=4.0))
    table = Table({**sound[0], 2: [replace(m, sigma=[x / 10 for x in m.sigma]) for m in log]}).rest()
    assert table.status(0).noisy_robots.keys() == {2}
    assert len(table.snapshot(2).poses.ids) == 15
    assert max(finding.worst_m for finding in table.findings()) < 0.01
