"""What a belief shows of the sensors of a drive whose steps are each measured from its last keyframe.

Such steps make no chain, so their owner fits nothing. But each of its poses is a variable, so every robot can
find its camera's lag and its steps' true noise. See journal/keyframe-errors.md.
"""

from copy import copy
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints, runs
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.solver import solve
from driftmap.geometry.group import TINY, times
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.chi_squared import Tester
from driftmap.outliers.gating.strain import LEAST_REDUNDANCY
from driftmap.outliers.hypotheses.stretches import MOST_UNDERSTATED, roots_of
from driftmap.outliers.sensors.lone_sightings import lone_ends
from driftmap.outliers.structure.drives import drives_of, step_ends

_FALSE_ALARM = 1e-4  # Of a lag, for each drive.
_ROUNDS = 4  # Of a lag's estimate. Each takes a solve.
_PROBES = 16
_FEWEST_STEPS = 16
_PRICE = gate(1, 1e-3)  # In χ²: of what the tags rule out.
_JERK = (
    16.0  # The variance of a third difference of poses, in steps'. It is 12 to 20, by the keyframes' place.
)
_LEAST, _ALIKE = 1.5, 4.0  # In variance: over the stated, and between two axes.
_BY_CHANCE = 16.0  # 4.5 sigmas of a jitter's logarithm, times the root of the count behind it.


class Drive(NamedTuple):
    poses: Ints  # Nodes.
    steps: Ints  # Claims, in or out, whose ends are in one frame. So are the next.
    sightings: Ints


class Errors(NamedTuple):
    offsets: Floats  # By coordinate of the factors: what the lags take from it.
    variances: dict[int, float]  # By claim, over the stated: of the steps that are noisier.
    on_time: Solution  # With those lags taken out.


def keyframe_steps(problem: Problem) -> list[Ints]:
    """The poses' ends of the steps of each drive in which most share their anchor, in the path's order."""
    ends = step_ends(problem)
    ends = ends[np.argsort(problem.end_node[ends], kind="stable")]
    anchors = problem.anchor[problem.end_claim[ends]]
    if not (is_shared := np.bincount(anchors)[anchors] > 1).any():
        return []
    return [ends[own] for own in batches(drives_of(problem)[anchors]) if is_shared[own].mean() > 0.5]


def drives_in(solution: Solution) -> list[Drive]:
    problem, frames, found = solution.problem, solution.lineariser.frames, list[Drive]()
    for ends in keyframe_steps(problem):
        steps, lasts = problem.end_claim[ends], problem.end_node[ends]
        poses, seen = np.union1d(problem.anchor[steps], lasts), problem.end_claim[lone_ends(solution)]
        is_plain = (frames[problem.anchor[steps]] == frames[lasts]) & (np.diff(problem.end_start)[steps] == 1)
        is_plain &= problem.claim_rows[steps] == problem.group.dof
        is_plain &= ints(problem.claims[at].steps for at in steps.tolist()) == 1
        found.append(Drive(poses, steps[is_plain], seen[np.isin(problem.anchor[seen], poses)]))
    return found


def errors_in(solution: Solution) -> Errors:
    """By the claims that are in."""
    offsets: Floats = np.zeros(solution.problem.first_row)
    variances = dict[int, float]()
    if drives := drives_in(solution):
        offsets, solution = _lagged(solution, drives)
    for drive in drives:
        if (variance := _variance(solution, drive)) > 1:
            variances |= dict.fromkeys(drive.steps.tolist(), variance)
    return Errors(offsets, variances, solution)


def _lagged(solution: Solution, drives: list[Drive]) -> tuple[Floats, Solution]:
    """The offsets of the lags that are sure, and the solution with those taken out."""
    problem, mended, lags = solution.problem, solution, np.zeros(len(drives))
    offsets = np.zeros(problem.first_row)
    for _ in range(_ROUNDS):
        more, information = np.transpose(
            [_more_lag(mended, *each) for each in zip(drives, lags, strict=True)]
        )
        found = (lags + more) * ((lags + more) * information**0.5 > gate(1, _FALSE_ALARM) ** 0.5)
        if ((found - lags) ** 2 * information < 1).all():
            break
        lags, offsets, moved = found, np.zeros(problem.first_row), copy(problem)
        moved.end_value = problem.end_value.copy()
        for drive, lag in zip(drives, lags.tolist(), strict=True):
            at = runs(problem.numbers.coordinate_start, drive.sightings)
            offsets[at] = _offsets(mended, drive, lag, drive.sightings).ravel()
            ends = problem.end_start[drive.sightings]
            moved.end_value[ends, : problem.group.dim] -= offsets[at].reshape(-1, problem.group.dim)
        mended = solve(moved, mended.values, solution.inside, solution.lineariser.frames)
    return offsets, mended


def _offsets(solution: Solution, drive: Drive, lag: float, sightings: Ints) -> Floats:
    """How much more each would measure from so many poses earlier."""
    problem, group, values = solution.problem, solution.problem.group, solution.values
    own, frames = problem.anchor[sightings], solution.lineariser.frames
    places = (drive.poses.searchsorted(own) - lag).clip(0, len(drive.poses) - 1)
    before, after = (drive.poses[rounded(places).astype(np.int64)] for rounded in (np.floor, np.ceil))
    moves = (places % 1)[:, None] * group.difference(values[before], values[after])
    is_joined = (frames[before] == frames[own]) & (frames[after] == frames[own])
    then = np.where(is_joined[:, None], group.retract(values[before], moves), values[own])
    points, polar = (
        values[problem.end_node[problem.end_start[sightings]], : group.dim],
        problem.polar[sightings],
    )
    seen = group.to_local(values[own], points)
    offsets = group.to_local(then, points) - seen
    offsets[polar] = group.polar_residual(then[polar], points[polar], group.polar(seen[polar])[0])[0]
    return offsets


def _more_lag(solution: Solution, drive: Drive, lag: float) -> tuple[float, float]:
    """Than that which is taken out of the solution, and its information. See `lone_sightings.lag_of`."""
    if not len(seen := drive.sightings[solution.inside[drive.sightings]]):
        return 0.0, 0.0
    later, earlier = (_offsets(solution, drive, lag + way, seen) for way in (0.5, -0.5))
    slopes = times(roots_of(solution, seen, solution.problem.group.dim), later - earlier).ravel()
    jacobian, residuals = Tester(solution).linear(seen)
    information = float(slopes @ (pulls := _left(solution, jacobian, slopes)))
    if not information > LEAST_REDUNDANCY * (slopes @ slopes):
        return 0.0, 0.0
    more = -float(slopes @ residuals) / information
    left = residuals + more * pulls
    return more, information / max(float(np.average(left**2, weights=slopes**2)), 1.0)


def _variance(solution: Solution, drive: Drive) -> float:
    """Of its steps, over the stated. It is their jitter, which no slip changes, if the tags allow that.

    With R = I − J Σ Jᵀ over the steps, a variance of v, and of c in all else, leaves the squares of their
    residuals adding up to v tr R² + c (tr R − tr R²).
    """
    steps, seen = (each[solution.inside[each]] for each in (drive.steps, drive.sightings))
    jitter, is_alike = _jitter(solution, drive.steps) if len(steps) > _FEWEST_STEPS else (1.0, False)
    if jitter == 1:
        return 1.0
    jacobian, residuals = (tester := Tester(solution)).linear(steps)
    probes = np.random.default_rng(0).choice([-1.0, 1.0], (len(residuals), _PROBES))
    own = np.square(_left(solution, jacobian, probes)).sum() / _PROBES + LEAST_REDUNDANCY
    whole, of_camera = max(_redundancy(solution, steps), own), 1.0
    if len(seen):
        of_camera = max(np.square(tester.linear(seen)[1]).sum() / max(_redundancy(solution, seen), 1), 1)
    expected = np.array([1, jitter]) * own + of_camera * (whole - own)
    costs = whole**2 / own * (residuals @ residuals / expected + np.log(expected))
    # Jitter may be a rough floor, or a manoeuvre if it differs by axis. Slight noise costs less to miss.
    price = min(4 * np.log(jitter), _PRICE) if is_alike else -_PRICE
    return min(jitter, MOST_UNDERSTATED) if costs[1] - costs[0] < price else 1.0


def _jitter(solution: Solution, steps: Ints) -> tuple[float, bool]:
    """The variance by which they surely stray from a smooth path on every axis, and whether that is all."""
    problem, group = solution.problem, solution.problem.group
    ends, anchors = problem.end_start[steps], problem.anchor[steps]
    values, is_kin = problem.end_value[ends], np.diff(anchors, prepend=-1) == 0
    moves = group.difference(np.where(is_kin[:, None], np.roll(values, 1, axis=0), group.identity()), values)
    jerks = times(roots_of(solution, steps[1:-1]), np.diff(moves, 2, axis=0))
    logs = np.log(np.median(jerks**2, axis=0) / (_JERK * gate(1, 0.5)) + TINY)
    chance = _BY_CHANCE / len(jerks) ** 0.5
    alike = logs[logs < logs.min() + max(np.log(_ALIKE), chance)]
    is_shown = logs.min() > np.log(_LEAST) and alike.mean() > chance / len(alike) ** 0.5
    return float(np.exp(alike.mean())) if is_shown else 1.0, len(alike) == len(logs)


def _redundancy(solution: Solution, claims: Ints) -> float:
    held = np.einsum("nii->", solution.predicted(claims[:, None]))
    return float(solution.problem.claim_rows[claims].sum() - held)


def _left(solution: Solution, jacobian: csr_array, errors: Floats) -> Floats:
    """What the poses and tags can't take up of those errors in its rows."""
    return np.asarray(errors - jacobian @ solution.sigma.times(np.ascontiguousarray(jacobian.T @ errors)))
