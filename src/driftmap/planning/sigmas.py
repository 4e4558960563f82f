"""The batch solution's sigmas at the end of a shift, from a problem whose size is that of the mine.

Passes that are alike tell as much about the tags as one pass with the sum of their information. So there is
one pose for each metre of tunnel and way that it is driven, however often and by whom. A closure between two
passes that go the same way then joins a pose to itself. It counts only for a vehicle's sigma, which is that
of the shared pose and of one pass's drift from it. See journal/planning.md.
"""

from dataclasses import dataclass, replace

import numpy as np

from driftmap.audit.solving.normal import Factoriser, Normal, columns_of
from driftmap.audit.solving.problem import MINE, MODELS, Factors, Model, Problem, Variables
from driftmap.audit.solving.ties import Skeleton, Ties
from driftmap.audit.tables import Kind
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.planning.traffic import Traffic
from driftmap.world.stream import World

_NEXT_TO_NONE = 1e-9  # So many closures hold a pass that nothing else does.


@dataclass(frozen=True)
class Sigmas:
    """Root mean square distances, as in a sweep. Those of what is not tied to the mine's frame are NaN."""

    tags_m: Floats  # Of those that are sighted.
    poses_m: Floats
    counts: Floats  # How many of the robots' poses each of those stands for.


def sigmas_of(world: World) -> Sigmas:
    group, traffic = world.routes.mine.group, Traffic.of(world)
    problem, state = _shared(world, traffic)
    first, ties = problem.variables.first_landmark, Ties(Skeleton.of(problem), group, state)
    variances = _variances(problem, state, problem.unknowns() & ~ties.gauge)
    variances[~ties.tied(np.arange(len(state)), MINE)] = np.nan
    poses_m = np.sqrt(variances[:first] + _drifts(world, problem, state, traffic))
    return Sigmas(np.sqrt(variances[first:]), poses_m[1:], traffic.counts_by_pose[1:])


def _shared(world: World, traffic: Traffic) -> tuple[Problem, Floats]:
    """And its true state."""
    group, tags, noise = world.routes.mine.group, world.tags, world.scenario.noise
    rates, counts = world.scenario.rates, traffic.counts_by_pose
    lanes, seen = tags.in_view(traffic.cells)
    local = group.to_local(traffic.lanes[lanes], tags.positions[seen])
    half_rad = (world.scenario.tags.field_of_view_rad or np.inf) / 2
    in_view = (np.abs(np.arctan2(local[:, 1], local[:, 0])) <= half_rad) & (rates.sightings > 0)
    lanes, local, first = lanes[in_view], local[in_view], len(counts)
    sighted, seen = np.unique(seen[in_view], return_inverse=True)
    state = np.tile(group.identity(), (first + len(sighted), 1))
    state[traffic.poses], state[first:, : group.dim] = traffic.lanes, tags.positions[sighted]
    poses, facing, known = np.arange(1, first), traffic.facing, traffic.starts[world.has_prior]
    surveyed, (starts, ends) = first + np.flatnonzero(tags.surveyed[sighted]), traffic.steps

    def factors(kind: Kind, a: Ints, b: Ints, sigma_m: float, sigma_rad: float, count: Floats) -> Factors:
        return _factors(group, state, kind, a, b, sigma_m, sigma_rad, count)

    is_polar = world.scenario.tags.model == "range_bearing"  # Otherwise only a tag's position counts.
    slopes, across = (
        (group.polar(local)[1], noise.sighting_rad) if is_polar else (np.eye(group.dim), noise.sighting_m)
    )
    looks = traffic.poses[lanes], first + seen, noise.sighting_m, across
    sightings = factors(Kind.POSITION_SIGHTING, *looks, traffic.counts[lanes] * rates.sightings)
    into_lane = group.rotation(group.between(traffic.lanes[lanes], state[sightings.a]))
    closures = 2 * _closures_per_pose(world) / (1 / counts[facing] + 1 / counts[facing + 1])
    tilts = min(rates.tilts_per_s / rates.poses_per_s, 1.0) * rates.inclinometers * counts[1:]
    every = [
        replace(sightings, root=sightings.root @ slopes @ into_lane),
        factors(Kind.ODOMETRY, starts, ends, noise.odometry_m, noise.odometry_rad, traffic.weights),
        factors(Kind.CLOSURE, facing, facing + 1, noise.closure_m, noise.closure_rad, closures),
        factors(Kind.PRIOR, 0 * known, known, noise.prior_m, noise.prior_rad, np.ones(len(known))),
        factors(Kind.SURVEY, 0 * surveyed, surveyed, noise.survey_m, noise.survey_m, np.ones(len(surveyed))),
        factors(Kind.TILT, 0 * poses, poses, noise.tilt_rad, noise.tilt_rad, tilts),
    ]
    made = [f for f in every if f.root.any()]
    return Problem(group, Variables({0: poses}, sighted), made, np.zeros(group.dim)), state


def _drifts(world: World, shared: Problem, state: Floats, traffic: Traffic) -> Floats:
    """By pose: the variance of one pass about the mean of all, which only its own measurements hold down."""
    noise, counts, factors = world.scenario.noise, traffic.counts_by_pose, []
    first, poses = len(counts), np.arange(1, len(counts))
    passes = np.ones(len(state))
    passes[:first] = np.maximum(np.bincount(traffic.steps.ravel(), np.tile(traffic.passes, 2), first) / 2, 1)
    for f in (f for f in shared.factors if f.kind not in (Kind.SURVEY, Kind.CLOSURE)):
        factors.append(replace(f, root=f.root / np.sqrt(np.maximum(passes[f.a], passes[f.b]))[:, None, None]))
    closures = 2 * _closures_per_pose(world) * counts[poses] / passes[poses] + _NEXT_TO_NONE
    holds = 0 * poses, poses, noise.closure_m, noise.closure_rad, closures
    factors.append(_factors(shared.group, state, Kind.CLOSURE, *holds))
    free = shared.unknowns()
    free[first:] = False
    return ((1 - 1 / passes) * _variances(replace(shared, factors=factors), state, free))[:first]


def _closures_per_pose(world: World) -> float:
    rates = world.scenario.rates
    return rates.closures_per_min / 60 / rates.poses_per_s * (world.scenario.robots > 1)


def _factors(
    group: Group, state: Floats, kind: Kind, a: Ints, b: Ints, sigma_m: float, sigma_rad: float, count: Floats
) -> Factors:
    """Each is so many measurements that the state fits. A tilt's value makes no difference to any sigma."""
    values, lengths, size = group.between(state[a], state[b]), group.dim, group.dof
    if MODELS[kind] is not Model.RELATIVE:
        values, lengths = np.zeros((len(a), 2)) if kind is Kind.TILT else values[:, : group.dim], 1
        size = values.shape[1]
    root = np.diag(1 / np.where(np.arange(size) < lengths, sigma_m, sigma_rad))
    return Factors(kind, MODELS[kind], a, b, values, np.sqrt(count)[:, None, None] * root)


def _variances(problem: Problem, state: Floats, free: Bools) -> Floats:
    """Of each variable's position."""
    normal, dim = Normal(problem, columns_of(free)), problem.group.dim
    marginals = Factoriser(normal.columns)(normal.at(problem, state).upper).marginals
    return np.einsum("nii->n", marginals[:, :dim, :dim])
