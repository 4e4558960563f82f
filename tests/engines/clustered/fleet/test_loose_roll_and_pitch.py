"""Wheel odometry with a huge sigma for height, roll and pitch, among tags that are not always sighted."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.model.measurements import Odometry, Tilt
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior
from tests.open_bugs import open_bug
from tests.verdicts.told import worst_sigmas

MINIMA = open_bug("no batch solution is found", "see journal/loose-roll-and-pitch.md")


@pytest.mark.parametrize("has_tilts", [True, pytest.param(False, marks=MINIMA)])
def test_it_settles_at_the_batch_solution(has_tilts):
    rng, log = np.random.default_rng(0), []
    for m in drive(3, 200, step_m=0.2, spacing_m=4):
        if isinstance(m, Odometry):
            log.append(replace(m, sigma=[0.002, 0.002, 100.0, 100.0, 100.0, 0.0005]))
            tilt = Tilt(seq=0, t=m.t, pose=m.to, value=rng.normal(0, 0.01, 2).tolist(), sigma=[0.01] * 2)
            log += [tilt] * has_tilts
        elif rng.random() < 0.5:
            log.append(m)
    table = Table({0: with_prior(3, renumbered(log))}).rest()
    [finding] = table.findings()
    assert finding.compared, "no batch solution is found"
    assert finding.near and finding.smallest_ratio >= 1


def loosely_driven(seed, sigma_rad):
    rng, log = np.random.default_rng(seed), []
    for m in drive(3, 200, seed=seed, step_m=0.2, spacing_m=4):
        if isinstance(m, Odometry):
            log.append(replace(m, sigma=[0.002, 0.002, 100.0, sigma_rad, sigma_rad, 0.0005]))
        elif rng.random() < 0.5:
            log.append(m)
    return Table({0: with_prior(3, renumbered(log))}).rest()


@pytest.mark.parametrize(
    ("seed", "sigma_rad"), [(1, 0.3), *(pytest.param(0, x, marks=pytest.mark.long) for x in (0.09, 0.3))]
)
def test_it_says_settled_only_near_the_batch_solution(seed, sigma_rad):
    """From the measurements, or from a snapshot's poses, the audit ends in a worse minimum than the robot."""
    table = loosely_driven(seed, sigma_rad)
    auditor = Auditor(table.logs.get, paths=lambda robot: table.engine(robot).poses(0, 199, 1))
    first = auditor.solution(snapshot := table.snapshot(0))
    finding = auditor.examine(snapshot)
    assert finding.compared and finding.near and finding.smallest_ratio >= 1, (
        "it is settled far from the batch"
    )
    assert auditor.solution(snapshot).cost < first.cost


def test_without_a_batch_solution_its_error_bars_still_cover_the_truth():
    snapshot = loosely_driven(0, 100.0).snapshot(0)
    assert worst_sigmas(snapshot.landmarks, [tag_at(3, n, 4) for n in range(13)]) < 5
    assert worst_sigmas(snapshot.poses, np.outer(np.arange(200), [0.2, 0, 0])) < 5
