"""Covering noise that is not stated costs in proportion to its sources, and not to the map."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.covariance import Covariance
from driftmap.gaussian.table import FLAW_COLUMNS
from driftmap.outliers.sensors import miscalibration
from tests.outliers.stories import belief_of
from tests.outliers.test_sums import tunnel


def with_noisy_rows(claim, count):
    table = claim.table
    flaws, held = np.zeros((len(table.rows), FLAW_COLUMNS)), table.information[np.equal(*table.pairs.T)]
    flaws[:count, 1] = held[:count]
    return replace(claim, table=replace(table, flaws=flaws))


def claims_with(group, noisy_rows):
    """A false survey makes the judge ask whether that noise is to blame."""
    mine, _, (first, *sums) = tunnel(group, 400)
    false, *surveys = mine.surveys(56)[::-1]
    false = replace(false, factor=replace(false.factor, landmark_values=false.factor.landmark_values + 50))
    return [with_noisy_rows(first, noisy_rows), *sums, false, *surveys]


@pytest.fixture
def solved_for(monkeypatch):
    """How many vectors, in each product with the covariance."""
    counts, times = [], Covariance.times
    monkeypatch.setattr(Covariance, "times", lambda own, x: counts.append(x[0].size) or times(own, x))
    return counts


@pytest.mark.parametrize("rows", [1, 3])
def test_a_few_noisy_rows_cost_a_few_vectors(group, rows, solved_for):
    """Among 400 sound robots one soon seems noisy, and every solve of every robot has its rows for good."""
    belief_of(group, claims_with(group, 0)).map()
    plain = sum(solved_for)
    belief_of(group, claims_with(group, rows)).map()
    assert 0 < sum(solved_for) - 2 * plain <= 4 * rows


def test_a_belief_weighs_the_calibration_once(group, monkeypatch):
    made, make = [], miscalibration.Miscalibration.__init__
    monkeypatch.setattr(miscalibration.Miscalibration, "__init__", lambda *x: made.append(1) or make(*x))
    mine, _, sums = tunnel(group)
    belief_of(group, sums + mine.surveys(56))
    assert len(made) == 1


def test_blends_of_many_sources_cover_as_much_as_a_column_for_each(group, monkeypatch):
    mine, _, sums = tunnel(group, 800)
    claims = [*(with_noisy_rows(claim, 99) for claim in sums), *mine.surveys(104)]
    blended = belief_of(group, claims).map().covariances
    monkeypatch.setattr(miscalibration, "_SAMPLES", 10**6)
    ratios = np.einsum("nii->n", blended) / np.einsum("nii->n", belief_of(group, claims).map().covariances)
    assert 0 < np.abs(ratios - 1).max() < 0.25
