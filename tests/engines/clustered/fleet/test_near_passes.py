"""Robots drive right over tags on the floor, or with odometry that hardly slips sideways."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.linalg import eigvalsh

from driftmap.audit.auditor import Auditor
from driftmap.engines.clustered.chain.window import Window
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from driftmap.robot.queries import Place, RelativeQuery
from tests.engines.clustered.drives import chain_of, drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_planners import asked
from tests.engines.clustered.owner import with_prior


def over_tags(seed, moved, sigmas, correlation=0.0, aside_m=0.1):
    group, rng, step = GROUPS[2], np.random.default_rng(seed), np.array([0.1, 0.0, 0.0])
    tags = np.array([[2.03 + 3 * n, rng.choice([-1, 1]) * rng.uniform(0.3, 1) * aside_m] for n in range(10)])
    noise = (correlation + (1 - correlation) * np.eye(2)) * np.outer(sigmas, sigmas)
    information, log = np.linalg.inv(noise), []
    information = ((information + information.T) / 2).tolist()
    for n in range(300):
        if n:
            value = group.retract(step, rng.normal(size=3) * moved).tolist()
            log.append(Odometry(seq=0, t=n / 10, from_=n - 1, to=n, value=value, sigma=moved))
        seen = group.polar(tags - n * step[:2])[0]
        for tag in np.flatnonzero(seen[:, 0] < 6).tolist():
            value = (seen[tag] + np.linalg.cholesky(noise) @ rng.normal(size=2)).tolist()
            log.append(Sighting(seq=0, t=n / 10, pose=n, landmark=tag, value=value, information=information))
    return with_prior(2, log)


@pytest.mark.parametrize("seed", [2, 4, 6, 7])
def test_a_window_is_the_best_fit_though_range_and_bearing_are_correlated(seed):
    log = over_tags(seed, [0.03, 0.03, 0.003], [0.05, 0.01], 0.99999)
    window = Window.of(chain_of(2, [m for m in log if not isinstance(m, Sighting) or -m.seq % 10 < 4]))
    assert window.settled.converged and window.settled.last.misfit < 1.2 * window.chain.redundancy


@pytest.mark.parametrize(("seed", "trusted"), [(2, True), (0, False)])
def test_such_a_robot_ends_at_the_batch(seed, trusted):
    log = over_tags(seed, [0.03, 0.03, 0.003], [0.05, 0.01], 0.99999, 0.3)
    log = [replace(m, trusted=trusted) if isinstance(m, Sighting) else m for m in log]
    table = Table({0: log}).rest()
    table.assert_exact(0.01, 1e-3)
    assert table.snapshot(0).evidence.rejected.tolist() == []


def test_honest_ranges_under_zero_are_kept_and_one_of_zero_from_afar_is_not():
    log = over_tags(0, [0.003, 0.003, 0.0005], [0.1, 0.01])
    seen = [m for m in log if isinstance(m, Sighting)]
    assert sum(m.value[0] < 0 for m in seen) >= 3
    silent = next(m for m in seen[200:] if m.value[0] > 3)
    log[silent.seq] = replace(silent, value=[0.0, silent.value[1]])
    table = Table({0: log}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, silent.seq]]
    table.assert_exact()


def test_the_next_pose_is_as_sharp_sideways_as_the_odometry_says_though_the_heading_is_loose():
    rng, sigma = np.random.default_rng(0), [0.006, 4e-6, 5e-4]

    def again(m):
        return replace(m, value=GROUPS[2].retract(step, rng.normal(size=3) * sigma).tolist(), sigma=sigma)

    step, (prior, *log) = np.array([0.1, 0.0, 0.0]), with_prior(2, drive(2, 200, step_m=0.1))
    log = [
        replace(prior, sigma=[0.02, 0.02, 0.03]),
        *(again(m) if isinstance(m, Odometry) else m for m in log),
    ]
    table = Table({0: renumbered(log)}).rest()
    batch = Auditor(table.logs.get).solution(table.snapshot(0))
    start, end = batch.variables.poses(0, np.array([100, 101]))
    answer = asked(table, 0, RelativeQuery(Place(True, 100), Place(True, 101), 100))
    ratios = eigvalsh(answer["covariance"], batch.joint(np.array([end]), start)[:2, :2]) ** 0.5
    assert 1 <= ratios[0] <= ratios[1] < 1.6


@pytest.mark.parametrize("seed", [4, 49])
def test_a_fit_does_not_swing_about_its_minimum(seed):
    log = over_tags(seed, [0.03, 0.03, 0.003], [0.05, 0.01], 0.99999, 0.3)
    assert Window.of(chain_of(2, log)).settled.converged
