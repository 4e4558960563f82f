"""One robot's share of a streamed solve. Nothing here needs any other robot's measurements.

A robot's poses are of three sorts. *Shared* ones join the landmarks in the one system that is solved
centrally. *Kept* ones, which closures and answers name, stay here as columns of the triangular factor. The
*hidden* rest, nine in ten, are eliminated and forgotten.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse

from driftmap.audit.solving import kernels
from driftmap.audit.solving.calibration import Loads, loads_of
from driftmap.audit.solving.descent import Descent
from driftmap.audit.solving.normal import Normal, UnsolvableError, columns_of, packed, unpacked
from driftmap.audit.solving.problem import (
    MINE,
    Factors,
    Model,
    Problem,
    pooled,
    poses_in,
    problem_of,
    used_of,
)
from driftmap.audit.solving.start import first_guess, relaxed, sure_factors
from driftmap.audit.solving.ties import Skeleton, Ties
from driftmap.audit.solving.tilts import NO_PLUMBS, Plumbs
from driftmap.audit.tables import SIGHTINGS, TO_PEERS, Kind, Log, Table
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Evidence

# Along a tagged tunnel a pose's coupling to a landmark behind it decays exponentially. It is dropped when it
# is below the rounding of the entries beside it, so the factor is as exact as a full one.
_NEGLIGIBLE = 1e-14
_LOOSE_POSES = 40  # A pose this far along the path from any sighting is held only loosely by the map.
_SETTLED_M = 0.03  # After a Gauss-Newton step this short, a pose between held ones is off by micrometres.
_FILLING_STEPS = 25  # More are needed only where the answers contradict the log, and then they are wasted.
_ENTRIES_PER_COLUMN = 64


def own_problem(log: Log, evidence: Evidence, centre: Floats, named: Ints) -> Problem:
    """All that involves no other robot, but for surveys. It has the `named` poses too."""
    used = used_of(log, evidence)
    own: dict[Kind, Table] = {
        kind: table for kind, table in used.items() if kind not in (*TO_PEERS, Kind.SURVEY)
    }
    return problem_of({log.robot: np.union1d(poses_in(log, evidence), named)}, pooled([own]), centre)


@dataclass(frozen=True)
class Sketch:
    """What a robot's own measurements join. Poses are given by position in `kept`, and the mine by −1."""

    pose_count: int
    unmade: Ints  # The ids of the poses beyond that count, which only closures name.
    rows: int
    kept: Ints  # Pose ids.
    bodies: Ints  # For each kept pose, the first of its body.
    loose: Bools
    sights: Ints  # Pairs of a body and the id of a landmark that it sees.
    plumbs: Plumbs  # At the first pose of each body that has tilts and no prior.


def sketch(problem: Problem, wanted: Ints, made: Ints) -> Sketch:
    """Keeps the `wanted` pose ids that exist, and the first pose of every body."""
    variables, skeleton = problem.variables, Skeleton.of(problem)
    [ids] = variables.pose_ids.values()
    bodies = skeleton.bodies()
    kept = np.union1d(1 + np.flatnonzero(np.isin(ids, wanted)), bodies)  # The mine comes first.
    holders, points = skeleton.holds(bodies)
    sighted = np.r_[-np.inf, np.unique(skeleton.sights[:, 0]), np.inf]
    after = np.searchsorted(sighted, kept[1:])
    plumbs = NO_PLUMBS
    if len(upright := np.setdiff1d(bodies[skeleton.plumbs.poses], [MINE])):
        path = replace(problem, factors=[f for f in problem.factors if f.kind not in SIGHTINGS])
        plumbs = Plumbs(
            np.searchsorted(kept, upright) - 1, problem.group.rotation(first_guess(path)[upright])[:, 2]
        )
    return Sketch(
        len(made),
        np.setdiff1d(ids, made, assume_unique=True),
        problem.rows(),
        ids[kept[1:] - 1],
        np.searchsorted(kept, bodies[kept[1:]]) - 1,
        np.minimum(sighted[after] - kept[1:], kept[1:] - sighted[after - 1]) > _LOOSE_POSES,
        np.column_stack([np.searchsorted(kept, holders) - 1, variables.landmark_ids[points - len(bodies)]]),
        plumbs,
    )


@dataclass(frozen=True)
class Condensed:
    """What the robot adds to the shared system. The first two go by its kept poses and then its landmarks."""

    values: Floats  # Where they were linearised.
    gradient: Floats
    cost: float  # With the hidden poses at their best.
    starts: Ints  # A triangle over the shared columns, as in `kernels`.
    rows: kernels.Rows
    schur: Floats  # Its entries, and then its diagonal.
    loads: Loads | None = None  # On the shared columns, if they are asked for.


@dataclass(frozen=True)
class Roots:
    """Each coordinate of some kept poses as a sparse sum: of unit noises, and then of the shared columns."""

    data: Floats
    indices: kernels.Rows
    bounds: Ints
    noises: int


@dataclass
class Columns:
    """The robot's kept columns of the factor, followed by the pattern of its shared ones."""

    columns: Ints  # By kept pose and then landmark.
    starts: Ints
    rows: kernels.Rows
    factor: Floats
    pivots: Floats
    _pushed: Floats | None = None

    def push(self, poses: kernels.Rows, forces: Floats) -> Floats:
        """Forces go by pose, coordinate and right-hand side; the result by shared column and side."""
        kept = len(self.pivots)
        vectors = np.zeros((forces.shape[2], len(self.starts) - 1))
        vectors[:, self.columns[poses]] = forces.transpose(2, 0, 1)
        for vector in vectors:
            kernels.forward(self.starts[: kept + 1], self.rows, self.factor, vector)
        self._pushed = vectors[:, :kept] / self.pivots
        return vectors[:, kept:].T

    def pull(self, pushed: bool, moves: Floats, poses: kernels.Rows) -> Floats:
        """The other way. `pushed` says whether the last `push` belongs to the same solve."""
        kept = len(self.pivots)
        vectors = np.zeros((moves.shape[1], len(self.starts)))  # The last column is for what is held fixed.
        vectors[:, kept:-1] = moves.T
        if pushed:
            vectors[:, :kept] = self._pushed
        for vector in vectors:
            kernels.backward(self.starts[: kept + 1], self.rows, self.factor, vector)
        return vectors[:, self.columns[poses]].transpose(1, 2, 0)

    def roots(self, poses: kernels.Rows) -> Roots:
        wanted, scales = self.columns[poses].ravel(), self.pivots**-0.5
        entries = kernels.inverse_columns(self.starts, self.rows, self.factor, scales, wanted, _NEGLIGIBLE)
        return Roots(*entries, len(scales))

    def marginals(self, shared: Floats) -> Floats:
        """By kept pose and then landmark, given the covariance at each entry of `Condensed.schur`."""
        split = len(self.rows) - len(self.factor)
        inverse = np.r_[np.empty(len(self.factor)), shared[:split]]
        diagonal = np.r_[np.empty(len(self.pivots)), shared[split:]]
        kernels.selected_inverse(self.starts, self.rows, self.factor, self.pivots, diagonal, inverse)
        return kernels.own_blocks(self.starts, self.rows, diagonal, inverse, self.columns)


def condense(
    problem: Problem, kept: Ints, values: Floats, free: Bools, shared: Bools, with_loads: bool = False
) -> tuple[Condensed, Columns]:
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
    outer_columns, first, split = np.where(free, columns[outer] - hidden, -1), starts[hidden], starts[stop]
    part = Condensed(
        state[outer],
        unpacked(outer_columns, gradient[hidden:]),
        here.cost - float(np.sum(gradient[:hidden] ** 2 / pivots[:hidden])) / 2,
        starts[stop:] - split,
        rows[split:] - np.int32(stop),
        np.r_[factor[split:], pivots[stop:]],
        _passed_on(loads_of(problem, state), columns, starts, rows, factor, pivots[:stop])
        if with_loads
        else None,
    )
    own = rows[first:] - np.int32(hidden), factor[first:split].copy(), pivots[hidden:stop].copy()
    return part, Columns(outer_columns, starts[hidden:] - first, *own)


def _passed_on(
    loads: Loads, columns: Ints, starts: Ints, rows: kernels.Rows, factor: Floats, pivots: Floats
) -> Loads:
    """With the columns of those pivots eliminated."""
    forces = np.array([packed(columns, force.reshape(columns.shape)) for force in loads.forces.T])
    for force in forces:
        kernels.forward(starts[: len(pivots) + 1], rows, factor, force)
    own = forces[: len(loads.scores), : len(pivots)]
    return Loads(forces[:, len(pivots) :].T, loads.information - own / pivots @ own.T, loads.scores)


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
        state = descent.run(relaxed(problem), state, _SETTLED_M, _FILLING_STEPS).state
    return descent.run(problem, state, _SETTLED_M, _FILLING_STEPS).state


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
