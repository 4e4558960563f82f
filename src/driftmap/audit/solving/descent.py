"""Gauss-Newton with a line search."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.audit.solving.normal import Factoriser, Linearised, Normal, Triangle, columns_of
from driftmap.audit.solving.problem import Problem
from driftmap.audit.tables import TO_LANDMARKS, Kind
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints

_MAX_STEPS = 200
_MAX_HALVINGS = 20
_CRAWL = 1e-4  # Steps that gain more than this share of the cost are too long to learn curvature from.
_SECANTS = 12
_WILD_STEPS = 3  # That would turn a pose right round. After so many it asks whether anything holds that pose.
_ROUNDING = 1e-11  # A cost that rises by this share has not risen.
_SAME_COST = 1e-9  # Many such rises add up to less than this.


@dataclass(frozen=True)
class Minimum:
    state: Floats
    cost: float
    triangle: Triangle  # Of JᵀJ, one step before `state`.
    last_step_m: float
    is_adrift: bool = False  # Some pose may face any way, so there is no one minimum to be found.


def moved(group: Group, state: Floats, step: Floats, landmarks: Ints, carriers: Ints) -> Floats:
    """The state after a step. Each landmark rides with a pose that saw it.

    A step that swings a long tunnel is then an exact rigid motion of each stretch. With landmarks moved in
    straight lines and poses in arcs, it would tear them apart by metres.
    """
    after = group.retract(state, step)
    local, for_pose, for_point = group.point_residual(
        state[carriers], state[landmarks, : group.dim], np.zeros(group.dim)
    )
    local += times(for_pose, step[carriers]) + times(for_point, step[landmarks, : group.dim])
    after[landmarks, : group.dim] = group.from_local(after[carriers], local)
    return after


class Descent:
    """Minimises over the `free` coordinates."""

    def __init__(self, problem: Problem, free: Bools) -> None:
        self._normal = Normal(problem, columns_of(free))
        self._factorise = Factoriser(self._normal.columns)
        carriers = np.full(len(free), -1)
        for factors in problem.factors:
            if factors.kind in TO_LANDMARKS:
                carriers[factors.b] = np.maximum(carriers[factors.b], factors.a)
        self._landmarks = np.flatnonzero((carriers >= 0) & free[:, 0])
        self._carriers = carriers[self._landmarks]

    def run(self, problem: Problem, state: Floats, within_m: float, steps: int = _MAX_STEPS) -> Minimum:
        """Steps until one is shorter than `within_m` (or that many radians), or no step helps."""
        here, secants = self._normal.at(problem, state), deque[tuple[Floats, Floats]](maxlen=_SECANTS)
        calmest, wild = (np.inf, state, here.cost), 0
        for _ in range(steps):
            triangle = self._factorise(here.upper)
            step = _direction(triangle, here.gradient, secants)
            length = float(np.abs(step).max())
            if length < within_m:
                state = moved(problem.group, state, step, self._landmarks, self._carriers)
                return Minimum(state, here.cost + float(np.vdot(step, here.gradient)) / 2, triangle, length)
            is_wild = _are_wild(problem, step)
            if is_wild.any() and not (wild := wild + 1) % _WILD_STEPS and _are_unheld(triangle, is_wild):
                return Minimum(state, here.cost, triangle, length, is_adrift=True)
            if length < calmest[0]:
                calmest = length, state, here.cost
            found = self._search(problem, state, here, step)
            if found is None and not secants:
                break
            if found is None:
                secants.clear()
                continue
            state, there, step = found
            change, crawling = there.gradient - here.gradient, there.cost > here.cost * (1 - _CRAWL)
            if crawling and np.vdot(step, change) > 0:
                secants.append((step, change))
            here = there
        # Along a direction that almost nothing holds, rounding keeps the steps jittering round the minimum.
        if calmest[0] < length and calmest[2] <= here.cost * (1 + _SAME_COST):
            length, state, _ = calmest
            here = self._normal.at(problem, state)
            triangle = self._factorise(here.upper)
        return Minimum(state, here.cost, triangle, length)

    def _search(
        self, problem: Problem, state: Floats, here: Linearised, step: Floats
    ) -> tuple[Floats, Linearised, Floats] | None:
        for _ in range(_MAX_HALVINGS):
            trial = moved(problem.group, state, step, self._landmarks, self._carriers)
            there = self._normal.at(problem, trial)
            if there.cost <= here.cost * (1 + _ROUNDING):
                return trial, there, step
            step = step / 2
        return None


def _are_wild(problem: Problem, step: Floats) -> Bools:
    """The poses that it turns by a whole turn more than a neighbour. A whole frame may be loose by right."""
    turns, is_wild = np.linalg.norm(step[:, problem.group.dim :], axis=1), np.zeros(len(step), dtype=bool)
    for f in (f for f in problem.factors if f.kind is Kind.ODOMETRY):
        for one, other in (f.a, f.b), (f.b, f.a):
            is_wild[one[turns[one] > turns[other] + 2 * np.pi]] = True
    return is_wild


def _are_unheld(triangle: Triangle, poses: Bools) -> bool:
    """Whether any has a sigma of over a whole turn."""
    variances = np.einsum("nii->ni", triangle.marginals[poses])
    return bool(variances[:, variances.shape[1] // 3 + 1 :].max() > (2 * np.pi) ** 2)


def _direction(triangle: Triangle, gradient: Floats, secants: Sequence[tuple[Floats, Floats]]) -> Floats:
    """The Gauss-Newton step, with L-BFGS corrections from pairs of a step and its change in the gradient.

    Gauss-Newton ignores the residuals' own curvature, and crawls when false measurements make that large.
    """
    weights = []
    for step, change in reversed(secants):
        weights.append(np.vdot(step, gradient) / np.vdot(step, change))
        gradient = gradient - weights[-1] * change
    solved = triangle.solve(gradient)
    for (step, change), weight in zip(secants, reversed(weights), strict=True):
        solved += (weight - np.vdot(change, solved) / np.vdot(step, change)) * step
    return -solved
