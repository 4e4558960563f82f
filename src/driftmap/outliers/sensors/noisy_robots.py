"""Keeps one robot's understated noise from ruling its peers' maps.

A robot's own measurements show its true noise, whatever its peers do. If everyone's is alike, the belief's
`noise_scale` widens all error bars and no mean moves. But a robot that states millimetres and measures metres
would pin the map to its errors. A measurement is in at full weight or out, so its sightings are out,
in its own belief too. Once it knows, it issues them apart from its steps, so that those stay in.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterator, Mapping
from statistics import median_low
from typing import NamedTuple

import numpy as np
from scipy.special import chdtri

from driftmap.gaussian.calibration import WHEELS
from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats
from driftmap.outliers.gating.chi_squared import SAMPLES, covariance_of
from driftmap.outliers.gating.noise import surely
from driftmap.outliers.sensors.off_scale import off_scale
from driftmap.outliers.sensors.stated_errors import eras_of
from driftmap.outliers.structure.ends import Ends
from driftmap.outliers.structure.placement import along_tree

WORST_RATIO = 16.0  # In variance, over the typical robot's or sum's. Real sensors of one make differ by less.
WORSE_FIT = 1.5  # In variance. Of two that differ on the scale of the map, the one that fits so is wrong.
OFF_SIGMAS = 3.0  # By how much a wrong tag size must move a usual sighting. A real lens bends it less.
LEAST_REDUNDANCY = 30  # Of a robot or sum that counts as typical.
FEWEST_PAIRS = 100  # Of lone sightings, to show a robot's noise.
NEAR_SHARE = 0.3  # Of the range. Two sightings from poses so near have the same noise.
FAR_APART = 0.08  # Of a path's length. About there, pieces of the usual length fit clearly worse.

Source = int | tuple[int, ...]  # A robot, or a sum's name.


class Noisy(NamedTuple):
    """The robots whose sightings are out."""

    factors: dict[int, float]  # How many times their stated sigmas their errors are.
    scales: dict[int, float]  # Of those whose sightings are all too far or too near: by what factor.


def noisy_robots(problem: Problem) -> Noisy:
    totals: dict[Source, list[float]] = defaultdict(lambda: [0.0, 0])
    fits = [(_source(claim), claim.misfit, claim.redundancy) for claim in problem.claims if claim.redundancy]
    for source, misfit, redundancy in [*fits, *_fits_of_lone_sightings(problem)]:
        totals[source] = [totals[source][0] + misfit, totals[source][1] + redundancy]
    scales = {source: surely(misfit, int(freedom)) for source, (misfit, freedom) in totals.items()}
    typical = median_low(
        [scales[source] for source in totals if totals[source][1] >= LEAST_REDUNDANCY] or [float("inf")]
    )
    factors = {
        source: (misfit / freedom / typical) ** 0.5
        for source, (misfit, freedom) in totals.items()
        if isinstance(source, int) and scales[source] > WORST_RATIO * typical
    }
    return Noisy(*_with_those_off_scale(problem, factors, scales))


def _with_those_off_scale(
    problem: Problem, factors: dict[int, float], scales: Mapping[Source, float]
) -> tuple[dict[int, float], dict[int, float]]:
    """Path comes as lone sightings if no piece would fit it, so that is the worst fit of all.

    So is path whose owner is sure that wheels and camera are far apart. Its pieces are too short to show it.
    """
    is_raw = ((problem.anchor > 0) & ~problem.is_table & ~problem.of_kind(Kind.CONDITIONAL))[
        problem.end_claim
    ]
    if not (problem.end_node[is_raw] >= problem.pose_count).any():
        return factors, {}
    labels: dict[Source, int] = {}
    source = ints([labels.setdefault(_source(claim), len(labels)) for claim in problem.claims])
    sources, is_lone = list(labels), problem.of_kind(Kind.DOUBTFUL) & (problem.anchor > 0)
    is_lone[problem.end_claim[problem.end_node < problem.pose_count]] = False
    lone = np.bincount(source, is_lone * problem.group.dim, len(labels))
    is_unfit = lone > np.bincount(source, problem.redundancy, len(labels))
    for owner, eras in eras_of(problem).items():
        is_unfit[labels[owner]] |= any(x.is_sure and abs(x.errors[WHEELS]) > FAR_APART for x in eras)
    scale = np.where(is_unfit, np.inf, [scales.get(each, 1.0) for each in sources])
    ends, ratios = Ends.of(problem), {}
    for label, ratio in off_scale(ends, source, lambda x, y: bool(scale[x] > WORSE_FIT * scale[y])).items():
        own = (source[problem.end_claim] == label) & ends.is_point
        ranges = np.linalg.norm(ends.value[own, : problem.group.dim], axis=1) / ends.sigma_m[own]
        factor = abs(1 - 1 / ratio) * float(np.median(ranges))
        # Noise alone lengthens spans too. And an error within the stated noise is no ground to lose them all.
        if isinstance(robot := sources[label], int) and factor > factors.get(robot, OFF_SIGMAS):
            factors[robot], ratios[robot] = factor, ratio
    return factors, ratios


def spoilt(claims: Collection[Claim], noisy: Noisy) -> set[Claim]:
    """Those robots' lone sightings and pieces with sightings, unless they are trusted, or fit as stated."""
    return {
        claim
        for claim in claims
        if claim.factor
        and claim.factor.landmarks
        and claim.kind in (Kind.PIECE, Kind.DOUBTFUL)
        and (robot := claim.factor.anchor[0]) in noisy.factors
        and not claim.trusted
        and (robot in noisy.scales or not _fits_as_stated(claim))
    }


def _fits_as_stated(claim: Claim) -> bool:
    return claim.redundancy >= LEAST_REDUNDANCY and surely(claim.misfit, claim.redundancy) == 1


def excess(solution: Solution, robots: Mapping[int, float]) -> Floats | None:
    """By node: the covariance that those robots' trusted sightings add, by being noisier than stated."""
    problem, dim = solution.problem, solution.problem.group.dim
    factors = {
        i: robots[claim.factor.anchor[0]]
        for i, claim in enumerate(problem.claims if robots else ())
        if claim.factor and claim.factor.landmarks and claim.factor.anchor[0] in robots
        if solution.inside[i] and (claim.trusted or claim.kind is Kind.TRUSTED)
    }
    if not factors:
        return None
    claims = ints(factors)
    sigmas = np.sqrt(np.array([*factors.values()]) ** 2 - 1).repeat(problem.claim_rows[claims])
    errors = sigmas[:, None] * np.random.default_rng(0).standard_normal((len(sigmas), SAMPLES))
    moves = solution.sigma.times(solution.whitened(claims)[0].T @ errors)
    return covariance_of(moves.reshape(problem.node_count, -1, SAMPLES)[:, :dim])


def stranded(waiting: Collection[Claim], robots: Container[int]) -> set[Claim]:
    """The measurements that wait for a pose of those robots, which went out with its piece."""
    return {
        claim
        for claim in waiting
        if claim.kind is Kind.DOUBTFUL
        and claim.factor
        and any(robot in robots for robot, _ in (claim.factor.anchor, *claim.factor.poses))
    }


def _fits_of_lone_sightings(problem: Problem) -> Iterator[tuple[int, float, int]]:
    """Path that is too noisy for a piece comes as single measurements, which state no misfit.

    So each sighting is compared with the last two of its tag, by odometry. Twins and misreadings spoil many
    of those pairs, so the lowest quarter speaks for all.
    """
    group, dim, claim = problem.group, problem.group.dim, problem.end_claim
    is_lone = (problem.of_kind(Kind.DOUBTFUL) & (problem.anchor > 0))[claim]
    seen = np.flatnonzero(is_lone & (problem.end_node >= problem.pose_count))
    if len(seen) < FEWEST_PAIRS:
        return
    ends, robot_of = Ends.of(problem), ints(robot for robot, _ in problem.keys.poses)
    steps = np.flatnonzero(ends.rigid & problem.of_kind(Kind.PIECE)[claim])
    to = problem.end_node[steps]
    poses, body = along_tree(group, problem.pose_count, ends.anchor[steps], to, ends.value[steps])
    drift_m2, drift_rad2 = (
        np.bincount(to, sigma[steps] ** 2, len(body)).cumsum() for sigma in (ends.sigma_m, ends.sigma_rad)
    )
    seen = seen[np.lexsort((ends.anchor[seen], problem.end_node[seen]))]
    one, other = np.append(seen[:-1], seen[:-2]), np.append(seen[1:], seen[2:])
    a, b, range_m = ends.anchor[one], ends.anchor[other], np.linalg.norm(ends.value[other, :dim], axis=1)
    drifted_m2 = drift_m2[b] - drift_m2[a] + (drift_rad2[b] - drift_rad2[a]) * range_m**2
    is_pair = (body[a] == body[b]) & (problem.end_node[one] == problem.end_node[other])
    is_pair &= np.linalg.norm(poses[a, :dim] - poses[b, :dim], axis=1) < NEAR_SHARE * range_m
    is_pair &= ends.whole[claim[one]] & ends.whole[claim[other]]
    one, other, b, drifted_m2, range_m = (x[is_pair] for x in (one, other, b, drifted_m2, range_m))
    local, polar = group.to_local(poses[b], ends.points(one, poses)), problem.polar[claim[other]]
    gaps, drifted = local - ends.value[other, :dim], np.repeat(drifted_m2[:, None], dim, axis=1)
    gaps[polar] = group.polar(local[polar])[0] - group.polar(ends.value[other[polar], :dim])[0]
    drifted[polar, 1:] /= range_m[polar, None] ** 2
    variances = np.einsum("nii->ni", ends.pose_covariance[claim[other], :dim, :dim])
    squares = (gaps**2 / (2 * variances + drifted)).sum(axis=1)
    for own in batches(robot_of[b]):
        if len(own) >= FEWEST_PAIRS:
            scale = float(np.quantile(squares[own], 0.25) / chdtri(dim, 0.75))
            yield int(robot_of[b[own[0]]]), scale * len(own), len(own)


def _source(claim: Claim) -> Source:
    return claim.factor.anchor[0] if claim.factor and claim.factor.anchor != MINE else claim.name
