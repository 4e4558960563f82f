"""Joins frames by measurements too rough to give points, such as ranges alone, or surveys with no height.

No distances between points can be compared. So the motion between the two frames is searched for, from starts
that face every way, and it counts only if no other fits nearly as well.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag, solve_triangular

from driftmap.gaussian import effort, regular
from driftmap.gaussian.factor import Factor
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.solution import Solution
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.chi_squared import covariance_of
from driftmap.outliers.gating.state import State
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M
from driftmap.outliers.structure.joining import FIRM_SIGMAS, Join
from driftmap.outliers.structure.trilateration import APART_M, RIVAL_ALARM, is_rough, robust_costs, spread

_STRETCH_M = 40.0  # Odometry alone keeps so much path in shape.
_MOST_STRETCHES, _MOST_SIGHTINGS, _FEW_SIGHTINGS = 3, 80, 20
_STARTS, _STEPS, _LAST_STEPS, _LONGEST_TURN_RAD = 64, 20, 5, 0.5
_BLAMING_STARTS = 4 * _STARTS
_AT_REST = 1e-3  # The share of its cost that a start may still lose in those last steps.
_SEARCH_EFFORT = 200  # From all those starts, in a solver's steps.


class _Seen(NamedTuple):
    """By measurement: its pose in one frame, and its landmark in the other."""

    poses: Floats
    points: Floats
    stated: Floats
    roots: Floats
    slack_m: Floats  # Neither frame is true to shape.

    def only(self, some: Ints) -> "_Seen":
        return _Seen(*(each[some] for each in self))


Residual = Callable[[Floats, Floats, Floats], tuple[Floats, Floats, Floats]]


def resected(state: State, matches: Ints, scale: float) -> Join | None:
    """The matches are all between two frames."""
    candidates = state.backbone.candidates
    lone = matches[candidates.end[matches] >= 0]
    given, far = state.backbone.given, candidates.far[lone]
    sightings = lone[given.polar[candidates.claim[lone]]]
    surveys = lone[(candidates.near[lone] == 0) & (far >= given.pose_count)]
    return _by_sightings(state, sightings, scale) or _by_surveys(state, surveys, scale)


def as_seen(solution: Solution, ends: list[Ints], points: Floats) -> tuple[Floats, Floats]:
    """Points of another frame, moved together to where one frame's sightings of each fit best.

    Also returns the share of each one's sightings that agree.
    """
    problem, dim = solution.problem, solution.problem.group.dim
    some = [spread(own, max(_MOST_SIGHTINGS // len(ends), 2)) for own in ends]
    claims, own = problem.end_claim[np.concatenate(some)], np.concatenate(some)
    factors = (problem.claims[claim].factor for claim in claims.tolist())
    seen = _Seen(
        solution.values[problem.anchor[claims]],
        points.repeat([*map(len, some)], axis=0),
        problem.end_value[own, :dim],
        np.array([factor.root for factor in factors if factor]),
        np.full(len(own), ASSUMED_SIGMA_M),
    )
    around = seen.poses[:, :dim].mean(axis=0), float(np.abs(seen.stated[:, 0]).mean() / 2)
    motion, agreeing, _ = _motion(problem.group, seen, problem.group.polar_residual, *around)
    counts = ints(map(len, some))
    shares = np.bincount(np.repeat(np.arange(len(some)), counts)[agreeing], minlength=len(some)) / counts
    return problem.group.from_local(motion, points), shares


def is_partial(survey: Factor) -> bool:
    """Whether it gives no point, as one of plan or height alone."""
    return _rank(np.asarray(survey.root, float).tobytes(), *survey.root.shape) < survey.root.shape[1]


@lru_cache(maxsize=256)
def _rank(root: bytes, *shape: int) -> int:
    """Every solve asks about every survey, and most have the same sigmas."""
    return int(np.linalg.matrix_rank(np.frombuffer(root).reshape(shape), tol=1 / APART_M))


def as_surveyed(group: Group, surveys: list[Factor], points: Floats) -> Floats:
    """The motion that best takes those points to their surveys."""
    return _onto_surveys(group, _surveyed(group, surveys, points), np.zeros((*points.shape, 1)))[0]


def _surveyed(group: Group, surveys: list[Factor], points: Floats) -> _Seen:
    stated, roots = np.array([x.landmark_values[0] for x in surveys]), np.array([x.root for x in surveys])
    origins = np.tile(group.identity(), (len(points), 1))
    return _Seen(origins, points, stated, roots, np.full(len(points), ASSUMED_SIGMA_M))


def blamed_surveys(
    group: Group, surveys: list[Factor], points: Floats, covariance: Floats
) -> dict[tuple[int, ...], float]:
    """Each minority without which the surveys fit those points, as one body; and the rest's χ², in gates.

    A false survey draws every start to itself. So each start leaves out one survey, or none.
    """
    own, dim = spread(np.arange(len(points)), _MOST_SIGHTINGS), group.dim
    slots = (own[:, None] * dim + np.arange(dim)).ravel()
    points, covariance = points[own] - points[own].mean(axis=0), covariance[np.ix_(slots, slots)]
    motions = group.generators(points).reshape(-1, group.dof)
    bending = np.eye(len(slots)) - motions @ np.linalg.pinv(motions)
    covariance = bending @ covariance @ bending
    slack_m = np.sqrt(ASSUMED_SIGMA_M**2 + covariance.diagonal().reshape(-1, dim).sum(axis=1))
    seen = _surveyed(group, [surveys[at] for at in own], points)._replace(slack_m=slack_m)

    effort.spend(_SEARCH_EFFORT * _BLAMING_STARTS // _STARTS)
    motions = _starts(group, _BLAMING_STARTS, np.median(seen.stated, axis=0), 0.0)
    is_in = np.arange(len(motions))[:, None] % (len(own) + 1) != np.arange(len(own))
    for steps in _STEPS, _LAST_STEPS:
        some = seen._replace(roots=seen.roots * is_in[..., None, None])
        motions, misfits, _ = _descended(group, motions, some, group.point_residual, steps)
        is_in &= misfits < gate(dim)
    keys = np.hstack(
        [is_in, (group.from_local(motions[:, None], points) / APART_M).round().reshape(len(is_in), -1)]
    )
    found: dict[tuple[int, ...], float] = {}
    for at in np.unique(keys, axis=0, return_index=True)[1].tolist():
        if 2 * is_in[at].sum() > len(own) and np.isfinite(motions[at]).all():
            chi2 = _misfit(
                group, motions[at], seen._replace(roots=seen.roots * is_in[at, :, None, None]), covariance
            )
            if chi2 < gate(dim * int(is_in[at].sum())):
                blamed = tuple(own[~is_in[at]].tolist())
                found[blamed] = min(found.get(blamed, np.inf), chi2 / gate(group.dof))
    return found


def _misfit(group: Group, motion: Floats, seen: _Seen, covariance: Floats) -> float:
    """The least χ² of those surveys near that motion, if their points have that joint covariance."""
    gaps = times(seen.roots, group.from_local(motion, seen.points) - seen.stated).ravel()
    for_points = block_diag(*seen.roots @ group.rotation(motion))
    root = regular.cholesky(np.eye(len(gaps)) + for_points @ covariance @ for_points.T)
    slopes = for_points @ group.generators(seen.points).reshape(-1, group.dof)
    whitened = solve_triangular(root, np.column_stack([gaps, slopes]), lower=True)
    gaps, slopes = whitened[:, 0], whitened[:, 1:]
    return float(np.square(gaps - slopes @ np.linalg.lstsq(slopes, gaps)[0]).sum())


def _by_surveys(state: State, surveys: Ints, scale: float) -> Join | None:
    backbone, group = state.backbone, state.backbone.given.group
    if not (backbone.ends.sigma_m[backbone.candidates.end[surveys]] > APART_M).any():
        return None
    if not effort.may_try("placings"):
        return None
    own = spread(surveys, _MOST_SIGHTINGS)
    seen = _seen(state, own, scale)
    errors = state.samples[backbone.candidates.far[own], : group.dim].reshape(seen.points.size, -1)
    motions = group.generators(seen.points - seen.points[0]).reshape(-1, group.dof)
    bends = (errors - motions @ np.linalg.lstsq(motions, errors)[0]).reshape(*seen.points.shape, -1)
    seen = seen._replace(slack_m=np.sqrt(ASSUMED_SIGMA_M**2 + scale * (bends**2).sum(axis=1).mean(axis=1)))
    motion, agreeing, is_sure = _onto_surveys(group, seen, bends := scale**0.5 * bends)
    # A false survey must not choose between two placings that the others allow.
    if is_sure and len(own) > len(agreeing) > len(own) / 2:
        is_sure = _onto_surveys(group, seen.only(agreeing), bends[agreeing])[2]
    if not (is_sure and 2 * len(agreeing) > len(own)):
        return None
    return Join(0, int(state.frames[backbone.candidates.far[own[0]]]), own, own[agreeing], motion)


def _onto_surveys(group: Group, seen: _Seen, bends: Floats) -> tuple[Floats, Ints, bool]:
    return _motion(group, seen, group.point_residual, np.median(seen.stated, axis=0), 0.0, bends)


def _by_sightings(state: State, seen: Ints, scale: float) -> Join | None:
    backbone, values, frames = state.backbone, state.solution.values, state.frames
    candidates, group, dim = backbone.candidates, backbone.given.group, backbone.given.group.dim
    # A landmark that may be at its mirror image would place the path on a guess.
    unsure = ints(node for spots in backbone.spots for node, *_ in spots.others(backbone.ends, values))
    seen = seen[~np.isin(backbone.landmark[candidates.far[seen]], unsure)]
    if not len(rough := seen[is_rough(backbone.ends, candidates.end[seen])]):
        return None
    frame = int(np.bincount(frames[candidates.near[rough]]).argmax())
    seen = seen[frames[candidates.near[seen]] == frame]
    seen = seen[np.argsort(candidates.near[seen], kind="stable")]
    steps_m = np.linalg.norm(np.diff(values[candidates.near[seen], :dim], axis=0), axis=1)
    stretches = np.split(seen, 1 + np.flatnonzero(np.diff(np.append(0.0, steps_m.cumsum()) // _STRETCH_M)))
    stretches.sort(key=lambda own: -len(np.unique(candidates.far[own])))
    for own in stretches[:_MOST_STRETCHES]:
        if not effort.may_try("placings"):
            break
        own = spread(own[np.argsort(candidates.far[own], kind="stable")], _MOST_SIGHTINGS)
        sights = _seen(state, own, scale)
        around = sights.poses[:, :dim].mean(axis=0), float(np.abs(sights.stated[:, 0]).mean() / 2)
        motion, agreeing, is_sure = _motion(group, sights, group.polar_residual, *around)
        if is_sure and 2 * len(agreeing) > len(own) + group.dof:
            other = int(frames[candidates.far[own[0]]])
            motion = motion if frame < other else group.inverse(motion)
            return Join(min(frame, other), max(frame, other), own, own[agreeing], motion)
    return None


def _seen(state: State, own: Ints, scale: float) -> _Seen:
    candidates, given, values = state.backbone.candidates, state.backbone.given, state.solution.values
    factors = (given.claims[claim].factor for claim in candidates.claim[own].tolist())
    return _Seen(
        values[candidates.near[own]],
        values[candidates.far[own], : given.group.dim],
        given.end_value[candidates.end[own], : given.group.dim],
        np.array([factor.root for factor in factors if factor]) / scale**0.5,
        np.full(len(own), ASSUMED_SIGMA_M),
    )


def _motion(
    group: Group,
    seen: _Seen,
    residual: Residual,
    middle: Floats,
    within_m: float,
    bends: Floats | None = None,
) -> tuple[Floats, Ints, bool]:
    """What best takes the points to where the poses see them, who agrees, and whether nothing else does.

    Surveys come with samples of how the points' shape `bends`.
    """
    effort.spend(_SEARCH_EFFORT)
    dim, centre = group.dim, seen.points.mean(axis=0)
    motions = _starts(group, _STARTS, middle, within_m)
    seen = seen._replace(points=(points := seen.points - centre))
    some = spread(np.arange(len(points)), _FEW_SIGHTINGS)
    motions = _descended(group, motions, seen.only(some), residual, _STEPS)[0]
    placed = group.from_local(motions[:, None], points[some])
    motions = motions[np.sort(np.unique((placed / APART_M).round(), axis=0, return_index=True)[1])]
    costs, is_close = np.full(len(motions), np.inf), np.ones(len(motions), dtype=np.bool_)
    # A start that is still on its way to the best is no rival. Along the arcs of ranges none comes to rest.
    for _ in range(1 if bends is None else _STEPS):
        motions, misfits, information = _descended(group, motions[is_close], seen, residual, _LAST_STEPS)
        before, costs = costs[is_close], robust_costs(misfits, dim)
        placed, best = group.from_local(motions[:, None], points), int(costs.argmin())
        is_close = costs < costs[best] + gate(group.dof, RIVAL_ALARM)
        is_rival = is_close & (np.linalg.norm(placed - placed[best], axis=2).max(axis=1) > APART_M)
        if np.allclose(costs[is_rival], before[is_rival], rtol=_AT_REST):
            break
    agreeing = np.flatnonzero(misfits[best] < gate(dim))
    if bends is not None and len(agreeing) == len(points) and is_rival.any():
        # The slack lets a rival fit that the shape's own covariance rules out.
        covariance = covariance_of(bends.reshape(1, points.size, -1))[0]
        least, *chi2s = (_misfit(group, x, seen, covariance) for x in (motions[best], *motions[is_rival]))
        is_rival = ~(np.array(chi2s) > least + gate(group.dof, RIVAL_ALARM) * max(least / gate(1), 1.0))
    is_firm = np.linalg.eigvalsh(information[best])[0] > (FIRM_SIGMAS / APART_M) ** 2
    motion = motions[best].copy()
    motion[:dim] = group.from_local(motion, -centre)
    return motion, agreeing, bool(is_firm and not is_rival.any())


def _starts(group: Group, count: int, middle: Floats, within_m: float) -> Floats:
    """Motions that face every way."""
    rng, twists, dim = np.random.default_rng(0), np.zeros((count, group.dof)), group.dim
    twists[:, dim:] = rng.uniform(-np.pi, np.pi, (count, group.dof - dim))
    motions = group.exp(twists)
    motions[:, :dim] = rng.normal(middle, within_m, (count, dim))
    return motions


def _descended(
    group: Group, motions: Floats, seen: _Seen, residual: Residual, steps: int
) -> tuple[Floats, Floats, Floats]:
    """The motions after so many robust steps, each sighting's χ² at each, and their information."""
    (poses, points, stated, roots, slack_m), dim = seen, group.dim
    poses, generators = np.broadcast_to(poses, (len(motions), *poses.shape)), group.generators(points)
    for step in range(steps + 1):
        gaps, _, for_point = residual(poses, group.from_local(motions[:, None], points), stated)
        for_point = roots @ for_point
        slack = np.sqrt(1 + slack_m[:, None] ** 2 * (for_point**2).sum(axis=3))
        gaps = times(roots, gaps) / slack
        slopes = for_point / slack[..., None] @ group.rotation(motions)[:, None] @ generators
        misfits = (gaps**2).sum(axis=2)
        typical = np.maximum(np.median(misfits, axis=1, keepdims=True), gate(dim))
        weighted = (slopes * (typical / (typical + misfits))[..., None, None]).reshape(
            len(gaps), -1, group.dof
        )
        information = np.nan_to_num(weighted.mT @ slopes.reshape(weighted.shape), posinf=0.0, neginf=0.0)
        if step < steps:
            pulls = times(weighted.mT, gaps.reshape(len(gaps), -1))
            moves = np.nan_to_num(-times(np.linalg.pinv(information, hermitian=True), pulls))
            turn_rad = np.linalg.norm(moves[:, dim:], axis=1, keepdims=True)
            motions = group.retract(motions, moves / np.maximum(turn_rad / _LONGEST_TURN_RAD, 1.0))
    return motions, np.nan_to_num(misfits, nan=np.inf), information
