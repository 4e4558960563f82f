from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.solver import solve
from driftmap.gaussian.symmetric import packed
from driftmap.geometry import GROUPS
from tests.gaussian.dense import optimum_near
from tests.gaussian.synthetic import Mine, measured, sighted

both_groups = pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])


def solved(problem, values, inside=None, origin=0, **options):
    inside = np.ones(len(problem.claims), dtype=bool) if inside is None else inside
    frames = np.full(len(values), origin)
    frames[0] = 0
    return solve(problem, values, inside, frames, **options)


def tangle(group, count):
    """A problem with every sort of factor, and values near its optimum."""
    rng, dim, dof = np.random.default_rng(count), group.dim, group.dof
    poses = group.accumulate(group.exp(rng.normal(size=(count, dof)) * 0.3 + np.eye(dof)[0] * 3))
    points, no_poses = poses[:, :dim] + rng.normal(size=(count, dim)) * 3, np.empty((0, group.size))
    factors = [measured(group, MINE, (0, 0), poses[0], 0.01)]
    for i in range(count - 1):
        here, far, width = poses[i], (i + count // 2) % count, dof + 2 * dim
        root, (target, pull) = (
            rng.normal(size=(width, width)) * 5 + 30 * np.eye(width),
            rng.normal(size=(2, width)),
        )
        curve, cubic = np.outer(pull, pull) * 9, packed(np.einsum("i,j,k", *[target] * 3)) * 9
        ahead, seen = group.between(here, poses[[i + 1]]), group.to_local(here, points[i : i + 2])
        to_pose, to_point = group.polar(group.to_local(here, np.array([[poses[far, :dim]], [points[far]]])))[
            0
        ]
        factors += [
            Factor((0, i), ((0, i + 1),), ahead, (i, i + 1), seen, root, target, pull, False, curve, cubic),
            Factor((0, i), ((0, far),), no_poses, (), to_pose, np.eye(dim) * 10, target[:dim], polar=True),
            replace(sighted(group, (0, i), (far,), to_point, np.eye(dim) * 10, target[-dim:]), polar=True),
        ]
    problem = Problem(group, [Claim((i,), Kind.TRUSTED, factor) for i, factor in enumerate(factors)])
    values = problem.blank_values()
    values[1 : count + 1], values[count + 1 :, :dim] = poses, points
    return problem, values


def by_key(solution):
    dim, keys = solution.problem.group.dim, solution.problem.keys
    pairs = zip(keys.poses[1:] + keys.landmarks.tolist(), solution.values[1:], strict=True)
    return {key: value if isinstance(key, tuple) else value[:dim] for key, value in pairs}


def true_values(problem, mine, route):
    values = problem.blank_values()
    values[1 : problem.pose_count] = mine.poses[route[::5]][: problem.pose_count - 1]
    values[problem.pose_count :, : mine.group.dim] = mine.landmarks[problem.keys.landmarks]
    return values


@both_groups
@pytest.mark.parametrize("count", [4, 16])
def test_means_and_covariances_match_a_dense_solve(group, count):
    problem, values = tangle(group, count)
    solution = solved(problem, values)
    step, covariance = optimum_near(group, problem.claims, by_key(solution))
    nodes, close = np.arange(1, len(values)), {"rtol": 1e-3, "atol": 1e-6}
    assert solution.converged and not len(solution.loose) and step < 1e-5
    marginals, slots = solution.marginals, solution.marginals.slots(nodes)
    np.testing.assert_allclose(marginals.joint(nodes[None])[0], covariance, **close)
    np.testing.assert_allclose(
        marginals.of_landmarks(nodes[-1:])[0], covariance[-group.dim :, -group.dim :], **close
    )
    np.testing.assert_allclose(
        marginals.of_poses(nodes[:1])[0], covariance[: group.dof, : group.dof], **close
    )
    np.testing.assert_allclose(
        solution.sigma.times(np.eye(values[:, : group.dof].size))[np.ix_(slots, slots)], covariance, **close
    )
    samples = solution.sigma.coloured(np.eye(len(solution.sigma.pattern.slots)))[slots]
    np.testing.assert_allclose(samples @ samples.T, covariance, **close)


@both_groups
def test_predictions_in_bulk_equal_those_taken_one_at_a_time_whether_in_or_out(group):
    problem, values = tangle(group, 90)
    claims = np.arange(len(problem.claims))
    solution = solved(problem, values, claims % 3 != 2)
    predicted = solution.predicted(claims[:, None])
    for claim in claims[::7]:
        jacobian, residual = solution.whitened(np.array([claim]))
        rows, expected = len(residual), solution.sigma.between(jacobian, jacobian)
        np.testing.assert_allclose(predicted[claim, :rows, :rows], expected, atol=1e-7)
        assert solution.chi2[claim] == pytest.approx(residual @ residual)


@both_groups
def test_a_claim_of_no_weight_might_as_well_not_be_there(group):
    problem, values = tangle(group, 16)
    keep = np.arange(len(problem.claims)) % 3 != 2
    without = Problem(group, [claim for claim, kept in zip(problem.claims, keep, strict=True) if kept])
    expected = solved(without, values)
    np.testing.assert_allclose(solved(problem, values, keep).values, expected.values, atol=1e-9)


@both_groups
def test_a_long_tunnel_millions_of_metres_out_has_one_optimum_from_any_start(group):
    mine = Mine.straight(group, 2400, offset=5e6)
    route = mine.end_to_end()
    problem = Problem(group, [mine.prior(0, route[0], sigma=(1e-6, 1e-6)), *mine.drive(0, route)])
    truth = true_values(problem, mine, route)
    shaken = truth.copy()
    shaken[:, : group.dim] += mine.rng.normal(size=(len(truth), group.dim))
    shaken[0] = truth[0]
    first, second = solved(problem, truth), solved(problem, shaken)
    assert first.converged and second.converged
    assert np.trace(first.marginals.of_landmarks(np.array([len(truth) - 1]))[0]) > 15**2
    assert np.abs(first.values - second.values)[:, : group.dim].max() < 1e-5


def test_a_tunnel_squeezed_between_two_surveys_converges():
    mine = Mine.straight(GROUPS[2], 2400)
    route = mine.end_to_end()
    for squeeze in (-4e-4, 4e-4):
        ends = mine.landmarks[[0, -1]] * (1 + squeeze)
        surveys = Claim((1,), Kind.TRUSTED, sighted(mine.group, MINE, (0, 299), ends, np.eye(4) * 200))
        problem = Problem(mine.group, [surveys, *mine.drive(0, route)])
        solution = solved(problem, true_values(problem, mine, route))
        again = solved(problem, solution.values, tolerance_m=1e-8)
        assert solution.converged and np.abs(again.values - solution.values).max() < 1e-5


def test_information_with_a_condition_number_of_2e11_converges():
    group, rng, count = GROUPS[2], np.random.default_rng(0), 200
    turn = np.array([1.0, 0.0, 2 * np.pi / count])
    steps = [
        measured(group, (0, i), (0, (i + 1) % count), turn, [6e-7 if i % 9 else 0.3, 0.3, 0.02], rng)
        for i in range(count)
    ]
    problem = Problem(group, [Claim((i,), Kind.TRUSTED, step) for i, step in enumerate(steps)])
    values = problem.blank_values()
    values[2:] = group.accumulate(np.concatenate([step.pose_values for step in steps[:-1]]))
    solution = solved(problem, values, origin=1)
    assert solution.converged and not len(solution.loose) and solution.chi2.sum() < 20


@both_groups
def test_a_factor_may_name_a_variable_twice(group):
    problem, values = tangle(group, 16)
    seen = group.to_local(values[3], values[problem.keys.find([5, 5]), : group.dim])
    twice = sighted(group, (0, 2), (5, 5), seen, np.eye(2 * group.dim) * 20)
    itself = measured(group, (0, 3), (0, 3), group.identity(), 0.1)
    problem = Problem(
        group, [*problem.claims, Claim((-1,), Kind.TRUSTED, twice), Claim((-2,), Kind.TRUSTED, itself)]
    )
    solution = solved(problem, values)
    step, covariance = optimum_near(group, problem.claims, by_key(solution))
    assert step < 1e-5
    np.testing.assert_allclose(
        solution.marginals.joint(np.arange(1, len(values))[None])[0], covariance, rtol=1e-3, atol=1e-6
    )


def test_a_cubic_term_does_not_draw_a_search_away_from_a_far_start():
    group = GROUPS[2]
    step = measured(group, MINE, (0, 0), np.zeros(3), 0.1)
    cubic = np.zeros((3, 3, 3))
    cubic[0, 0, 0] = 30.0
    problem = Problem(
        group, [Claim((0,), Kind.TRUSTED, replace(step, curve=np.zeros((3, 3)), cubic=packed(cubic)))]
    )
    for start in (-1e4, -10.0, 10.0):
        solution = solved(problem, np.array([[0, 0, 0], [start, 0, 0]]))
        assert solution.converged and np.abs(solution.values).max() < 1e-5


def test_a_variable_that_nothing_holds_is_named_and_the_rest_is_solved():
    group = GROUPS[2]
    prior = measured(group, MINE, (0, 0), np.array([1.0, 2.0, 0.0]), 0.1)
    range_only = sighted(group, (0, 0), (7,), np.array([[3.0, 0.0]]), np.array([[1.0, 0.0]]))
    problem = Problem(group, [Claim((0,), Kind.TRUSTED, prior), Claim((1,), Kind.TRUSTED, range_only)])
    solution = solved(problem, problem.blank_values())
    assert solution.loose.tolist() == problem.keys.find([7]).tolist()
    np.testing.assert_allclose(solution.values[1], [1, 2, 0], atol=1e-6)
