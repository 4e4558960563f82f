"""Wheel odometry with a huge sigma for height, roll and pitch, among tags that are not always sighted."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry, Tilt
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior
from tests.open_bugs import open_bug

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


@open_bug("it is settled far from the batch", "see journal/loose-roll-and-pitch.md")
def test_it_says_settled_only_near_the_batch_solution():
    rng, log = np.random.default_rng(1), []
    for m in drive(3, 200, seed=1, step_m=0.2, spacing_m=4):
        if isinstance(m, Odometry):
            log.append(replace(m, sigma=[0.002, 0.002, 100.0, 0.3, 0.3, 0.0005]))
        elif rng.random() < 0.5:
            log.append(m)
    (table := Table({0: with_prior(3, renumbered(log))})).run_shift()
    assert table.settle() is None or table.findings()[0].near, "it is settled far from the batch"
