"""A sum's cost has a large constant, which depends on where it is stated and must decide nothing."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Kind
from driftmap.gaussian.table import Row
from tests.outliers.stories import Graph
from tests.outliers.test_stands import GROUP, drive, edge
from tests.outliers.test_sums import tunnel


def stated_aside(claim):
    """The same Gaussian, about lengths that are a metre less."""
    table = claim.table
    upper, shift = np.zeros((len(table.rows),) * 2), 1.0 * (table.rows[:, 0] == Row.LENGTH)
    upper[tuple(table.pairs.T)] = table.information
    vector = table.vector + (upper + upper.T - np.diag(upper.diagonal())) @ shift
    return replace(claim, table=replace(table, nominal=table.nominal - shift, vector=vector))


@pytest.mark.parametrize("seed", range(4))
def test_a_stand_is_judged_alike_wherever_the_sums_are_stated(seed):
    (mine, route, sums), (steps, x), rng = tunnel(GROUP), drive(stands=(100,)), np.random.default_rng(seed)
    rest = [*steps, mine.conditional((7, 0), route[0]), mine.prior(7, route[0])]
    rest += [edge((0, 1, 0), Kind.DOUBTFUL, MINE, (0, 0), 0.0)]
    pairs = [(a, a + 3, 0.0) for a in range(90)] + [(a, a + 60, 5.0) for a in (45, 46)]
    for a, b, aside_m in pairs:
        noise = rng.normal(0, 0.06, 2)
        rest += [
            edge((0, 2, a, b), Kind.DOUBTFUL, (0, a), (0, b), x[b] - x[a] + noise[0], aside_m + noise[1])
        ]
    one, other = (Graph(GROUP, [*some, *rest]).belief() for some in (sums, map(stated_aside, sums)))
    assert {x.name for x in one.rejected} == {x.name for x in other.rejected}
    assert len(one.conflicts) == len(other.conflicts)
