"""Robots park far more often than they ride a lift, and false closures and fixes pass them by."""

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import sighted
from tests.outliers.pose_graphs import _edge
from tests.outliers.stories import Graph

GROUP, COUNT = GROUPS[2], 120


def edge(name, kind, a, b, ahead_m, aside_m=0.0, sigma_m=0.02):
    root = np.diag([1 / sigma_m, 1 / sigma_m, 2000.0])
    return Claim(name, kind, _edge(GROUP, a, b, [ahead_m, aside_m, 0.0], root))


def drive(stands=(), sigma_m=0.02):
    """Strides of a metre along x, but for those steps. Returns the claims and each pose's x."""
    strides = [float(n not in stands) for n in range(COUNT)]
    steps = [
        edge((0, 0, n), Kind.PIECE, (0, n), (0, n + 1), stride, sigma_m=sigma_m)
        for n, stride in enumerate(strides)
    ]
    return steps, np.cumsum([0, *strides])


def fix(x, pose, aside_m=0.0):
    return edge((0, 1, pose), Kind.DOUBTFUL, MINE, (0, pose), x[pose], aside_m)


def false_run(x, first, other, aside_m):
    pairs = [(first + n, other + n) for n in range(4)]
    return [edge((0, 2, a), Kind.DOUBTFUL, (0, a), (0, b), x[b] - x[a], aside_m) for a, b in pairs]


def assert_plainly_rejected(true, false):
    belief = Graph(GROUP, true + false).belief()
    assert belief.rejected == set(false) and not belief.conflicts


def test_a_stride_within_its_stated_noise_is_no_stand():
    steps, x = drive(sigma_m=0.5)
    assert_plainly_rejected([*steps, fix(x, 0)], false_run(x, 20, 90, 80.0))


def test_a_false_fix_between_two_stops_loses_to_the_fixes_around_it():
    steps, x = drive(stands=(30, 80))
    assert_plainly_rejected([*steps, *(fix(x, pose) for pose in (0, 10, 110, 120))], [fix(x, 55, 14.0)])


def test_among_runs_that_are_plainly_false_one_across_a_stop_is_no_witness():
    steps, x = drive(stands=(80,))
    assert_plainly_rejected([*steps, fix(x, 0)], false_run(x, 5, 40, 30.0) + false_run(x, 60, 100, -20.0))


def test_a_false_fix_in_the_middle_of_a_stop_is_rejected():
    steps, x = drive(stands=(54, 55))
    assert_plainly_rejected([*steps, fix(x, 0), fix(x, 120)], [fix(x, 55, 14.0)])


def test_a_stop_with_a_tag_in_view_is_no_lift_though_its_ranges_wander():
    steps, x = drive(stands=range(40, 100), sigma_m=0.002)
    seen = [
        sighted(GROUP, (0, pose), (tag,), np.array([[3 + 0.3 * (pose > 70), aside_m]]), 10 * np.eye(2))
        for pose in range(40, 101)
        for tag, aside_m in enumerate([-2.0, 2.0])
    ]
    lone = [Claim((0, 3, n), Kind.DOUBTFUL, factor) for n, factor in enumerate(seen)]
    assert_plainly_rejected([*steps, fix(x, 0), *lone], [])
