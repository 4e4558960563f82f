"""The batch solve for evidence too large to hold: Gauss-Newton, reading one robot's log at a time.

It starts from the robots' answers. Each step is exact: workers condense the robots' own measurements, the
landmarks' system is factorised, and conjugate gradients bring in the closures. Covariances come without the
iterated closures, which makes them upper bounds, and are solved for exactly where asked.
"""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import ClassVar, TypeVar

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from driftmap.audit.condense import Condensed, condense, own_problem, sketch
from driftmap.audit.coupled import Coupled
from driftmap.audit.descent import moved
from driftmap.audit.evidence import lasts_of
from driftmap.audit.gather import assembled, closure_rows
from driftmap.audit.normal import packed, unpacked
from driftmap.audit.observed import Logs
from driftmap.audit.plan import DIRECT_WORK, Plan, plan_of
from driftmap.audit.problem import MINE, UNKNOWN, Factors, Model, Problem, centre_of, pooled, used_of
from driftmap.audit.solution import SOLVED_M, Function, Solution
from driftmap.audit.start import joined_factors, lay_bodies, relaxed, sure_factors
from driftmap.audit.tables import Log, read_log
from driftmap.audit.ties import Ties
from driftmap.cores import in_parallel
from driftmap.geometry import Group
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence

_MAX_PASSES = 6
_THREAD_COLUMNS = 400_000_000  # Threads times columns: each thread holds some twenty vectors.

Result = TypeVar("Result")


@dataclass
class StreamedSolution(Solution):
    """Its variables are the landmarks and the kept poses, and its triangle lacks the iterated closures."""

    method: ClassVar[str] = "streamed"

    closures: sparse.csr_matrix
    _sharp: dict[int, dict[int, Floats]] = field(default_factory=dict, init=False)  # By origin and variable.

    def exact(self, variables: Ints, origin: int) -> Bools:
        return np.isin(variables, list(self._sharp.get(origin, ()))) | (self.closures.shape[0] == 0)

    def covariances(self, variables: Ints, origin: int) -> Floats:
        covariances, sharp = super().covariances(variables, origin), self._sharp.get(origin, {})
        for row in np.flatnonzero(np.isin(variables, list(sharp))):
            exact = sharp[variables[row]]
            covariances[row, : len(exact), : len(exact)] = exact
        return covariances

    def covariance_of(self, functions: Sequence[Function]) -> Floats:
        rows = np.array([packed(self.triangle.columns, self._spread(function)) for function in functions])
        return Coupled(self.triangle, self.closures).covariance(rows)

    def sharpen(self, wanted: Sequence[tuple[int, int]], workers: int) -> None:
        threads = min(workers, _THREAD_COLUMNS // max(len(self.triangle.pivots), 1))
        with ThreadPoolExecutor(max(threads, 1)) as pool:
            solved = pool.map(lambda pair: self.joint(np.array(pair[:1]), pair[1]), wanted)
            for (variable, origin), covariance in zip(wanted, solved, strict=True):
                self._sharp.setdefault(origin, {})[variable] = covariance


@dataclass(frozen=True)
class Streamer:
    logs: Logs
    workers: int = 1
    say: Callable[[str], None] = lambda _: None
    direct_work: float = DIRECT_WORK

    def solve(
        self, outlines: Mapping[int, Log], hints: Sequence[Snapshot], wanted: Mapping[int, Ints]
    ) -> StreamedSolution:
        """Solves the last hint's evidence, for its landmarks and at least the `wanted` pose ids.

        If the hints are far from any minimum it may stop short of one; `last_step_m` then says so.
        """
        evidence = hints[-1].evidence
        tables = pooled([used_of(log.outline(), evidence) for log in outlines.values()])
        centre = centre_of(tables, max([2, *(log.dim for log in outlines.values())]))

        def sketches_of(to_keep: Callable[[int], Ints]) -> dict:
            return self._each("sketching", evidence, centre, lambda r, problem: sketch(problem, to_keep(r)))

        plan = plan_of(tables, centre, wanted, sketches_of, self.direct_work)
        state, ties = self._start(evidence, plan, hints)
        free = plan.direct.unknowns() & ~ties.gauge
        for number in range(1, _MAX_PASSES):
            solution = self._step(f"step {number}", evidence, plan, ties, state, free)
            if solution.last_step_m <= SOLVED_M:
                return solution
            state = solution.state
            del solution  # Two factorisations at once would double the memory.
        return self._step("last step", evidence, plan, ties, state, free)

    def _start(self, evidence: Evidence, plan: Plan, hints: Sequence[Snapshot]) -> tuple[Floats, Ties]:
        """A state in which every landmark has a value; a NaN pose is left to its robot's worker."""
        group, state = plan.direct.group, _hinted_state(plan.direct, hints)
        ties = Ties(plan.skeleton, group, _known_or_identity(group, state))
        # An answer gives a hinge in one frame only, so the robots on its other side must find it in theirs.
        state[ties.hinges[ties.hinges >= plan.skeleton.first_landmark]] = np.nan
        if not len(ties.hinges) and not np.isnan(state[plan.skeleton.first_landmark :]).any():
            return state, ties
        free = plan.direct.unknowns() & ~ties.gauge
        parts = self._condense("placing landmarks that the answers leave open", evidence, plan, state, free)
        if len(ties.hinges):
            lay_bodies(group, state, ties.origins, _sights_of(plan, parts, state))
        return state, Ties(plan.skeleton, group, state)

    def _each(
        self, what: str, evidence: Evidence, centre: Floats, work: Callable[[int, Problem], Result]
    ) -> dict[int, Result]:
        lasts = lasts_of(evidence)

        def one(robot: int) -> Result:
            return work(
                robot, own_problem(read_log(robot, self.logs(robot), lasts[robot] + 1), evidence, centre)
            )

        self.say(f"streaming {len(lasts)} logs: {what}")
        return dict(zip(lasts, in_parallel(one, list(lasts), self.workers), strict=True))

    def _condense(
        self, what: str, evidence: Evidence, plan: Plan, state: Floats, free: Bools
    ) -> dict[int, Condensed]:
        """Also fills in the unknown values of `state`."""

        def one(robot: int, problem: Problem) -> Condensed:
            outer, kept = plan.outer[robot], plan.direct.variables.pose_ids[robot]
            return condense(problem, kept, state[outer], free[outer], plan.shared[outer])

        parts = self._each(what, evidence, plan.direct.centre, one)
        for robot, part in parts.items():
            state[plan.outer[robot]] = part.values
        state[:] = _known_or_identity(plan.direct.group, state)  # What is left is only surveyed, so linear.
        return parts

    def _step(
        self, what: str, evidence: Evidence, plan: Plan, ties: Ties, state: Floats, free: Bools
    ) -> StreamedSolution:
        problem, group = plan.direct, plan.direct.group
        triangle, gradient, cost = assembled(
            plan, self._condense(what, evidence, plan, state, free), state, free
        )
        closures, residual = closure_rows(plan, state, triangle)
        gradient += closures.T @ residual
        solved = -Coupled(triangle, closures).solve(gradient)
        step = unpacked(triangle.columns, solved)
        hidden = plan.pose_count - (problem.variables.first_landmark - 1)
        return StreamedSolution(
            group,
            problem.variables,
            problem.centre,
            ties,
            moved(group, state, step, *_carriers(plan, state)),
            cost + float(residual @ residual + gradient @ solved) / 2,
            plan.rows - len(solved) - hidden * group.dof,
            float(np.abs(step).max()),
            triangle,
            closures,
        )


def _known_or_identity(group: Group, state: Floats) -> Floats:
    return np.where(np.isnan(state), group.identity(), state)


def _hinted_state(problem: Problem, hints: Sequence[Snapshot]) -> Floats:
    """The answers' values in the last one's frames, later ones winning; NaN where none is given."""
    group, variables, last = problem.group, problem.variables, hints[-1]
    frames = {MINE_FRAME, *last.landmarks.frames, *last.poses.frames}
    state = np.full((len(variables), group.size), np.nan)

    def take(estimates: Estimates, found: Ints, size: int) -> None:
        if estimates.means.shape[1] != size:
            return
        values = np.tile(group.identity(), (len(found), 1))
        values[:, :size] = estimates.means
        values[np.isin(estimates.frames, [MINE_FRAME]), : group.dim] -= problem.centre
        usable = (
            (found != UNKNOWN) & np.isin(estimates.frames, list(frames)) & np.isfinite(values).all(axis=1)
        )
        state[found[usable]] = group.normalised(values[usable])

    for hint in hints:
        take(hint.poses, variables.poses(hint.robot, hint.poses.ids), group.size)
    take(last.landmarks, variables.landmarks(last.landmarks.ids), group.dim)
    state[MINE] = group.identity()
    return state


def _sights_of(plan: Plan, parts: Mapping[int, Condensed], state: Floats) -> Factors:
    """Where each robot has its landmarks, beside the surveys and the peer sightings, all as positions."""
    group = plan.direct.group
    sights = [factors for factors in relaxed(plan.direct).factors if factors.model is Model.POSITION]
    for robot, part in parts.items():
        a, b = plan.sights[robot].T
        places = part.values[np.searchsorted(plan.outer[robot], b), : group.dim]
        sights.append(sure_factors(group, Model.POSITION, a, b, group.to_local(state[a], places)))
    return joined_factors(sights)


def _carriers(plan: Plan, state: Floats) -> tuple[Ints, Ints]:
    """The landmarks that some robot sees, and for each the nearest kept pose of one such robot."""
    first_landmark, dim = plan.direct.variables.first_landmark, plan.direct.group.dim
    carriers = np.full(len(state), UNKNOWN)
    for outer in plan.outer.values():
        poses, landmarks = (
            outer[outer < first_landmark],
            outer[(outer >= first_landmark) & (carriers[outer] < 0)],
        )
        if len(poses) and len(landmarks):
            carriers[landmarks] = poses[KDTree(state[poses, :dim]).query(state[landmarks, :dim])[1]]
    landmarks = np.flatnonzero(carriers >= 0)
    return landmarks, carriers[landmarks]
