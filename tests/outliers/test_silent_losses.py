"""Wrong answers that are still open: the evidence shows a fault, and the error bars miss the truth."""

import pytest

from driftmap.gaussian.factor import MINE, Kind
from driftmap.geometry import GROUPS
from tests.outliers import worlds
from tests.outliers.stories import Graph
from tests.outliers.test_stands import edge


def still_open(dim, seed, mistakes, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(dim, seed, mistakes, marks=mark, id=f"{dim}D-{seed}-{'-'.join(mistakes)}")


@pytest.mark.parametrize(
    ("dim", "seed", "mistakes"),
    [
        (2, 1003, ["prior"]),
        (3, 3, ["prior"]),
        (3, 15, ["prior"]),
        (2, 28, ["step"]),
        (2, 38, ["survey", "survey"]),
        (3, 5003, ["step"]),
        still_open(3, 5092, ["survey"], "its one witness is a hinge, and is rejected with no rival tried"),
    ],
)
def test_error_bars_cover_the_truth_where_a_true_claim_is_rejected(dim, seed, mistakes):
    claims, false, tags = worlds.world(GROUPS[dim], seed, mistakes)
    belief = Graph(GROUPS[dim], claims).belief()
    assert belief.rejected <= false or worlds.worst_sigmas(belief, tags) < 6


def test_error_bars_cover_wheels_that_are_a_hundredth_too_big_on_one_of_two_robots_without_tags():
    claims = [edge((robot, 1), Kind.DOUBTFUL, MINE, (robot, 0), 0.0) for robot in (0, 1)]
    for n in range(20):
        claims.append(edge((0, 2, n), Kind.DOUBTFUL, (0, n + 1), (1, n + 1), 0.0))
        for robot, said_m in enumerate([10.1, 10.0]):
            claims.append(edge((robot, 0, n), Kind.PIECE, (robot, n), (robot, n + 1), said_m, sigma_m=0.03))
    belief = Graph(GROUPS[2], claims).belief()
    sigma_m = (belief.inflation * belief.covariance([(1, 20)])[0, 0]) ** 0.5
    assert belief.conflicts or abs(belief.poses([(1, 20)])[0, 0] - 200) < 6 * sigma_m
