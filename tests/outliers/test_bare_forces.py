"""A closure's force has no stiffness, so it must not make what holds against it look false."""

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.table import Row
from driftmap.virtual import simulate
from tests.gaussian.synthetic import Mine, table_of
from tests.outliers.stories import belief_of


def test_a_force_between_two_bodies_throws_out_neither_prior(group):
    mine = Mine.straight(group, 400)
    route, claims = mine.end_to_end(), []
    for robot, part in enumerate([route[:21], route[60:81]]):
        own = mine.sums(part, 4, robot)
        claims += [*own, mine.conditional((robot, 0), part[0]), mine.prior(robot, part[0])]
    tags = np.array([claim.body.landmarks[2] for claim in claims if claim.body])
    rows = np.array([(Row.LENGTH, *tags, 0, 0)])
    length = coordinates.values(rows, tags, mine.landmarks[tags])
    force = Claim((9,), Kind.AMENDMENT, table=table_of(rows, length, np.zeros((1, 1)), np.array([2.0])))
    belief = belief_of(group, [*claims, force])
    assert not belief.rejected
    assert set(belief.map().frames) == {"mine"}


@pytest.mark.parametrize("fault", ["outliers.wrong_surveys", "tags.moved"])
def test_one_fault_among_closures_costs_no_true_prior(fault):
    settings = {
        "mine.length_m": 200,
        "duration_s": 45,
        "rates.poses_per_s": 5,
        "rates.speed_m_s": 2,
        fault: 1,
    }
    run = simulate(open_source("demo", robots=5, seed=14, overrides=settings), seed=14)
    assert run.report.held, run
