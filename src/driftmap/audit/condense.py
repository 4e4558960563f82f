"""One robot's share of a streamed solve. Nothing here needs any other robot's measurements.

A robot's poses are of three sorts. *Shared* ones join the landmarks in the one system that is solved
centrally. *Kept* ones, which closures and answers name, come back as columns of the triangular factor. The
*hidden* rest, nine in ten, are eliminated and forgotten.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse

from driftmap.audit import kernels
from driftmap.audit.descent import Descent
from driftmap.audit.normal import Normal, UnsolvableError, columns_of, packed
from driftmap.audit.problem import MINE, Factors, Model, Problem, pooled, poses_in, problem_of, used_of
from driftmap.audit.start import first_guess, relaxed, sure_factors
from driftmap.audit.tables import TO_PEERS, Kind, Log, Table
from driftmap.audit.ties import Skeleton, Ties
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Evidence

# Along a tagged tunnel a pose's coupling to a landmark behind it decays exponentially. It is dropped when it
# is below the rounding of the entries beside it, so the factor is as exact as a full one.
_NEGLIGIBLE = 1e-14
_LOOSE_POSES = 40  # A pose this far along the path from any sighting is held only loosely by the map.
_SETTLED_M = 0.03  # After a Gauss-Newton step this short, a pose between held ones is off by micrometres.
_ENTRIES_PER_COLUMN = 64


def own_problem(log: Log, evidence: Evidence, centre: Floats) -> Problem:
    """Priors, odometry and sightings: all that involves no other robot."""
    used = used_of(log, evidence)
    own: dict[Kind, Table] = {
        kind: table for kind, table in used.items() if kind not in (*TO_PEERS, Kind.SURVEY)
    }
    return problem_of({log.robot: poses_in(log, evidence)}, pooled([own]), centre)


@dataclass(frozen=True)
class Sketch:
    """What a robot's own measurements join. Poses are given by position in `kept`, and the mine by −1."""

    pose_count: int
    rows: int
    kept: Ints  # Pose ids.
    bodies: Ints  # For each kept pose, the first of its body.
    loose: Bools
    sights: Ints  # Pairs of a body and the id of a landmark that it sees.


def sketch(problem: Problem, wanted: Ints) -> Sketch:
    """Keeps the `wanted` pose ids that exist, and the first pose of every body."""
    variables, skeleton = problem.variables, Skeleton.of(problem)
    [ids] = variables.pose_ids.values()
    bodies = skeleton.bodies()
    kept = np.union1d(1 + np.flatnonzero(np.isin(ids, wanted)), bodies)  # The mine comes first.
    holders, points = skeleton.holds(bodies)
    sighted = np.r_[-np.inf, np.unique(skeleton.sights[:, 0]), np.inf]
    after = np.searchsorted(sighted, kept[1:])
    return Sketch(
        len(ids),
        problem.rows(),
        ids[kept[1:] - 1],
        np.searchsorted(kept, bodies[kept[1:]]) - 1,
        np.minimum(sighted[after] - kept[1:], kept[1:] - sighted[after - 1]) > _LOOSE_POSES,
        np.column_stack([np.searchsorted(kept, holders) - 1, variables.landmark_ids[points - len(bodies)]]),
    )


@dataclass(frozen=True)
class Condensed:
    """The robot's normal equations without its hidden poses. Columns count the kept, then the shared."""

    values: Floats  # Where the kept poses and the landmarks were linearised.
    columns: Ints  # Of the same variables.
    cost: float  # With the hidden poses at their best.
    gradient: Floats
    starts: Ints  # The kept columns of the factor, as in `kernels`.
    rows: kernels.Rows
    factor: Floats
    pivots: Floats
    schur: sparse.coo_matrix  # An upper triangle over the shared columns, which it counts from 0.


def condense(problem: Problem, kept: Ints, values: Floats, free: Bools, shared: Bools) -> Condensed:
    """The last three describe the `kept` pose ids and then the robot's landmarks. A NaN value is unknown."""
    variables = problem.variables
    [robot] = variables.pose_ids
    outer = np.r_[variables.poses(robot, kept), np.arange(variables.first_landmark, len(variables))]
    known = ~np.isnan(values[:, 0])
    state = _filled_in(problem, outer[known], values[known])
    moving, sort = problem.unknowns(), np.zeros(len(variables), dtype=np.int64)
    moving[outer], sort[outer] = free, 1 + shared
    columns = columns_of(moving, np.argsort(sort, kind="stable"))
    hidden, stop = int(moving[sort == 0].sum()), int(moving[sort < 2].sum())
    here = Normal(problem, columns).at(problem, state)
    starts, rows, factor, pivots = _eliminated(here.upper.tocsr(), stop)
    gradient = packed(columns, here.gradient)
    kernels.forward(starts[: hidden + 1], rows, factor, gradient)
    own, rest, diagonal = (
        slice(starts[hidden], starts[stop]),
        slice(starts[stop], None),
        np.arange(len(pivots) - stop),
    )
    place = np.r_[np.repeat(diagonal, np.diff(starts[stop:])), diagonal], np.r_[rows[rest] - stop, diagonal]
    return Condensed(
        state[outer],
        np.where(free, columns[outer] - hidden, -1),
        here.cost - float(np.sum(gradient[:hidden] ** 2 / pivots[:hidden])) / 2,
        gradient[hidden:].copy(),
        starts[hidden : stop + 1] - starts[hidden],
        rows[own] - np.int32(hidden),
        factor[own].copy(),
        pivots[hidden:stop].copy(),
        sparse.coo_matrix((np.r_[factor[rest], pivots[stop:]], place), shape=(len(diagonal),) * 2),
    )


def _filled_in(problem: Problem, known: Ints, values: Floats) -> Floats:
    """A state with these values, and every other variable at its best given them."""
    group, poses = problem.group, known < problem.variables.first_landmark
    from_mine = np.full(len(known), MINE)
    pins: list[Factors] = [
        sure_factors(group, Model.RELATIVE, from_mine[poses], known[poses], values[poses]),
        sure_factors(group, Model.POSITION, from_mine[~poses], known[~poses], values[~poses, : group.dim]),
    ]
    pinned = replace(problem, factors=problem.factors + [factors for factors in pins if len(factors)])
    state = first_guess(pinned)
    state[known] = values
    free = problem.unknowns() & ~Ties(Skeleton.of(pinned), group, state).gauge
    free[known] = False
    descent = Descent(problem, free)
    if poses.sum() * 2 * _LOOSE_POSES < problem.variables.first_landmark:
        state = descent.run(relaxed(problem), state, _SETTLED_M).state
    return descent.run(problem, state, _SETTLED_M).state


def _eliminated(lower: sparse.csr_matrix, stop: int) -> tuple[Ints, kernels.Rows, Floats, Floats]:
    """`lower` is the upper triangle by row, which is the lower one by column."""
    room = _ENTRIES_PER_COLUMN * lower.shape[0] + 1
    while room < 2**31:
        starts, rows, values, pivots = kernels.eliminate(
            lower.indptr, lower.indices, lower.data, stop, room, _NEGLIGIBLE
        )
        if len(starts) and (pivots[:stop] > 0).all():
            return starts, rows, values, pivots
        if len(starts):
            raise UnsolvableError("a robot's own measurements are singular")
        room *= 3
    raise UnsolvableError("a robot's own measurements fill in too densely")
