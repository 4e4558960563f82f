"""Any solver's paths beside the batch solution and the truth.

Paths have no landmarks, may skip poses, and may be in a frame of their own. So their cost is the least that
the problem allows while the poses that are given stay put: the rest, and the mine's frame, are solved for.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import replace

import msgspec
import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import dijkstra

from driftmap.audit.solving.descent import Descent
from driftmap.audit.solving.problem import MINE, UNKNOWN, Model, Problem
from driftmap.audit.solving.solution import SOLVED_M, Solution
from driftmap.audit.solving.start import alignment, sure_factors
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.source import Truth

Paths = dict[int, tuple[Ints, Floats]]  # By robot: the ids of some poses, and their values.
_STEPS = 20
_LOOSE = 1e-6  # Of a sure measurement's weight on a residual. It holds what nothing else does.


class Score(msgspec.Struct):
    """Distances between positions. The `aligned` ones are after the one rigid motion that fits best."""

    poses: int
    cost: float
    batch_rms_m: float
    batch_worst_m: float
    aligned_batch_rms_m: float
    truth_rms_m: float | None = None
    aligned_truth_rms_m: float | None = None


def paths_of(estimates: Mapping[int, Estimates]) -> Paths:
    """The poses that are in the mine's frame, or else in the frame that has most."""
    frames = Counter(frame for each in estimates.values() for frame in each.frames)
    frame = max(frames, key=lambda name: (name == MINE_FRAME, frames[name]), default="")
    inside = {robot: each.where(np.isin(each.frames, frame)) for robot, each in estimates.items()}
    return {robot: (each.ids, each.means) for robot, each in inside.items() if len(each.ids)}


class Judge:
    def __init__(self, problem: Problem, solution: Solution, truth: Truth | None) -> None:
        self._problem, self._group, self._batch = problem, problem.group, solution.state
        known = (truth or Truth()).poses.items()
        self._truth = self._state_of({r: (np.array([*x]), np.array([*x.values()])) for r, x in known if x})

    def of_batch(self) -> Score:
        state, poses = (
            np.full_like(self._batch, np.nan),
            slice(MINE + 1, self._problem.variables.first_landmark),
        )
        state[poses] = self._batch[poses]
        return self._score(state)

    def of(self, paths: Paths) -> Score | None:
        """None if they have none of the problem's poses."""
        return None if np.isnan(state := self._state_of(paths)).all() else self._score(state)

    def _state_of(self, paths: Paths) -> Floats:
        """NaN for what they don't give."""
        state = np.full_like(self._batch, np.nan)
        for robot, (ids, values) in paths.items():
            found = self._problem.variables.poses(robot, ids)
            state[found[found != UNKNOWN]] = values[found != UNKNOWN]
        state[:, : self._group.dim] -= self._problem.centre
        return state

    def _score(self, state: Floats) -> Score:
        given = ~np.isnan(state[:, 0])
        gaps_m, aligned_m = self._gaps_m(state[given], self._batch[given])
        true = given & ~np.isnan(self._truth[:, 0])
        errors_m = map(_rms, self._gaps_m(state[true], self._truth[true]) if true.any() else ())
        cost = self._cost(state, given)
        return Score(len(gaps_m), cost, _rms(gaps_m), float(gaps_m.max()), _rms(aligned_m), *errors_m)

    def _gaps_m(self, poses: Floats, others: Floats) -> tuple[Floats, Floats]:
        """As they are, and aligned."""
        points, targets = poses[:, : self._group.dim], others[:, : self._group.dim]
        moved = self._group.from_local(alignment(self._group, points, targets, False), points)
        return np.linalg.norm(points - targets, axis=1), np.linalg.norm(moved - targets, axis=1)

    def _cost(self, state: Floats, given: Bools) -> float:
        """Whatever is not given starts where the batch has it, as seen from the nearest pose that is."""
        problem, group, first = self._problem, self._group, self._problem.variables.first_landmark
        a, b = np.hstack([[f.a, f.b] for f in problem.factors])
        graph, sources = csr_matrix((np.ones(len(a)), (a, b)), (len(state),) * 2), np.flatnonzero(given)
        nearest = dijkstra(graph, False, sources, True, unweighted=True, min_only=True)[2].astype(np.int64)
        nearest[nearest < 0] = sources[0]
        seen = group.between(self._batch[nearest], self._batch)
        start, others = group.compose(state[nearest], seen), np.flatnonzero(~given[:first])
        start[first:, group.dim :] = group.identity()[group.dim :]
        free = problem.unknowns() & ~given[:, None]
        free[MINE] = True
        if len(problem.plumbs().poses):  # Tilts say which way is up in any frame.
            start[MINE, 3:5], free[MINE, 3:5] = 0.0, False
            start[MINE] = group.normalised(start[MINE])
        holds = sure_factors(group, Model.RELATIVE, nearest[others], others, seen[others])
        held = replace(problem, factors=[*problem.factors, replace(holds, root=_LOOSE * holds.root)])
        return max(Descent(held, free).run(held, start, SOLVED_M, _STEPS).cost, 0.0)


def _rms(values: Floats) -> float:
    return float(np.sqrt(np.square(values).mean()))
