"""Finds the values of least cost.

Full Gauss-Newton steps come first, and may go uphill for a while: in a stiff, floppy graph the step that
swings a tunnel into place also stretches it, and the next step undoes the stretch. A search that insists on
going down at every step crawls there. Where the steps are small but shrink slowly they allow for `tension`,
as Newton's would. Levenberg-Marquardt takes over only when full steps find nothing lower.
Where neither gets there, as when a loose path is folded double, the Hessian is learnt from the steps.

The factors' `curve` and `cubic` come in only near the end. A full step leaves pieces far out of shape for a
moment, where those terms mean nothing, and their forces would throw the next step further still.
"""

from bisect import bisect_left
from collections import deque

import numpy as np
from scipy.linalg import qr

from driftmap.gaussian import cholesky, effort, motion
from driftmap.gaussian.assembly import Plan, analyse, assemble
from driftmap.gaussian.covariance import Covariance
from driftmap.gaussian.factor import NO_ROBOT
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.linearisation import Linearisation, Lineariser
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.soundness import require_definite
from driftmap.gaussian.tables import NOWHERE
from driftmap.gaussian.tension import add_tension, with_arcs
from driftmap.model.arrays import Bools, Floats, Ints

TOLERANCE_M = 5e-6  # The longest way, in metres or radians, that all the steps to come aren't worth.
ROUGH_M = 0.05  # A solve to no better than this does without the higher orders.
AT_REST_M = 1e-3  # Where no step goes downhill, a longer full step than this shows that it is only stuck.
MAX_STEPS = 100
SOLVE_EFFORT = 20  # In steps: what it takes to set a solve up, and to test claims by it.
UPHILL_STEPS = 5  # Full steps in a row that may fail to find a new lowest cost.
PLAIN_STEPS = 4  # Steps without tension, after it has made the Hessian indefinite.
DAMPED_STEPS = 6  # Downhill steps to take before full ones get another chance.
SECANTS = 30  # The steps whose changes of gradient are remembered.
CORRECTIONS = 2  # Of each, if it goes uphill.
FRESH = 2e-5  # L is kept until an entry of J has changed by this share; variances change as much.
STEERING = 2e-3  # The same for a factor that only gives steps, or is for a rough solve.
SLOW = 0.25  # A factor is kept while each step is less than this share of the last,
FAR_M = 0.1  # and shorter than this.
CLOSE_M = 1e-5  # This near the end, steps that shrink at all are cheaper than a new factor.
ASSUMED_RATIO, MOST_RATIO = 0.75, 0.9  # Of a step to the last.
NEAR_RAD = 0.05  # After a step that turns nothing by more than this, the forces are near their final ones.


def solve(
    problem: Problem,
    values: Floats,
    inside: Bools,
    frames: Ints,
    tolerance_m: float = TOLERANCE_M,
    max_steps: int = MAX_STEPS,
) -> Solution:
    """Minimises the cost of the claims that are in. `frames` has each node's origin, which is held still.

    The result never costs more than the start. Raises `UnsoundClaimError` if there is no least cost.
    """
    effort.spend(SOLVE_EFFORT)
    lineariser = Lineariser(problem, inside, frames)
    values, free = np.array(values, dtype=float), _free(problem, values, frames)
    if lineariser.verticals:
        lineariser.verticals.start(values, free.reshape(len(values), -1))
    pattern, plan = analyse(lineariser.triples, lineariser.used, lineariser.information, free)
    return _Search(lineariser, pattern, plan, max_steps).run(values, tolerance_m)


def _free(problem: Problem, values: Floats, frames: Ints) -> Bools:
    """The slots that may move. A frame with no real pose is held by a few of its landmarks' coordinates."""
    group, nodes = problem.group, np.arange(problem.node_count)
    free = np.repeat((frames != nodes) & (frames != NOWHERE), group.dof).reshape(-1, group.dof)
    free[problem.pose_count :, group.dim :] = False
    for origin in np.flatnonzero((frames == nodes)[len(problem.keys.poses) : problem.pose_count]) + len(
        problem.keys.poses
    ):
        members = problem.pose_count + np.flatnonzero(frames[problem.pose_count :] == origin)
        if len(members):
            motions = group.generators(values[members, : group.dim] - values[members[0], : group.dim])
            held = qr(motions.reshape(-1, group.dof).T, mode="r", pivoting=True, check_finite=False)[1][
                : group.dof
            ]
            free[members[held // group.dim], held % group.dim] = False
    return free.ravel()


class _Search:
    def __init__(self, lineariser: Lineariser, pattern: cholesky.Pattern, plan: Plan, max_steps: int) -> None:
        self.lineariser, self.problem, self.pattern = lineariser, lineariser.problem, pattern
        self.plan, self.steps_left, self.damping = plan, max_steps, 1e-6
        poses = pattern.column.reshape(-1, self.problem.group.dof // 3)[: self.problem.pose_count]
        self.poses = np.flatnonzero((poses[:, 0] >= 0) | (poses[:, -1] >= 0))
        self.lower = np.empty((len(pattern.rows), 9))
        keys, step = self.problem.keys.poses, self.problem.group.dof // 3
        made_up = np.arange(step * bisect_left(keys, (NO_ROBOT, 0)), step * len(keys))
        self.sigma = Covariance(pattern, self.lower, made_up)
        self.point: Linearisation  # The lowest so far. Each is megabytes, so no caller keeps an older one.
        self.jacobian: Floats = np.empty(0)
        self.lost = np.empty(0, dtype=bool)
        self.plain = False  # L is that of Jᵀ Λ J, for that J.
        self.tense = False  # L allows for tension.
        self.higher_orders = self.is_rough = False

    def run(self, start: Floats, tolerance_m: float) -> Solution:
        curved, self.is_rough = len(self.problem.numbers.curve) > 0, tolerance_m >= ROUGH_M
        self.point = self.lineariser.at(start, False)
        converged = self.descend(max(tolerance_m, FAR_M * curved))
        if curved and not self.is_rough:
            self.point, self.higher_orders = self.lineariser.with_higher_orders(self.point), True
            converged = self.descend(tolerance_m)
        converged = converged or (not self.is_rough and self.secant_steps(tolerance_m))
        if not self.is_fresh(self.point, STEERING if self.is_rough else FRESH):
            self.factorise(self.point)
        lost = self.pattern.slots[self.lost]
        require_definite(self.lineariser, self.jacobian, self.sigma, lost)
        return Solution(self.lineariser, self.point, self.jacobian, self.sigma, converged, lost)

    def descend(self, tolerance_m: float) -> bool:
        """Moves the point, like the two kinds of steps. Returns whether it has converged."""
        while self.steps_left > 0:
            if self.full_steps(tolerance_m):
                return True
            if self.damped_steps(tolerance_m):
                return self.is_rough or self.is_at_rest(max(tolerance_m, AT_REST_M))
        return False

    def is_at_rest(self, within_m: float) -> bool:
        """Enough damping makes any step short, so it goes by a full one."""
        self.factorise(self.point)
        return _size(self.step(self.point)) <= within_m

    def moved(self, point: Linearisation, step: Floats) -> Linearisation:
        group, values, count = self.problem.group, point.values.copy(), self.problem.pose_count
        poses = values[self.poses]
        values[self.poses] = motion.moved(poses, motion.rotations_of(poses), step[self.poses], 1.0)
        values[count:, : group.dim] += step[count:, : group.dim]
        self.steps_left -= 1
        effort.spend(group.dof // 3)
        return self.lineariser.at(values, self.higher_orders)

    def factorise(
        self, point: Linearisation, damping: float = 0.0, loads: Floats | None = None, stiff: bool = False
    ) -> None:
        """With `loads`, it allows for the tension from those forces. If `stiff`, every range is stretched."""
        arcs = np.abs(point.force) if stiff else loads
        upper = self.lineariser.information if arcs is None else with_arcs(self.lineariser, point, arcs)
        assemble(self.pattern, self.plan, point.jacobian, upper, self.lower)
        if loads is not None:
            add_tension(self.lineariser, point, loads, self.pattern, self.lower)
        self.lost = cholesky.factorise(self.pattern, self.lower, damping)
        self.tense = loads is not None and not self.lost.any()  # It may be indefinite.
        self.plain = arcs is None and not damping
        self.jacobian = point.jacobian if self.plain else np.empty(0)

    def is_fresh(self, point: Linearisation, share: float) -> bool:
        return self.plain and _are_close(self.jacobian, point.jacobian, self.lineariser.used, share)

    def step(self, point: Linearisation) -> Floats:
        return self.sigma.times(-point.gradient).reshape(len(point.values), -1)

    def turn_rad(self, step: Floats) -> float:
        return _size(step[self.poses, self.problem.group.dim :])

    def remaining_m(self, step_m: float, last_m: float) -> float:
        """Plain steps shrink by a steady ratio, which in a squeezed tunnel is near 1. So they add up."""
        if self.tense:
            return step_m
        return step_m / (1 - (min(step_m / last_m, MOST_RATIO) if last_m < np.inf else ASSUMED_RATIO))

    def full_steps(self, tolerance_m: float) -> bool:
        """They end at the solution, or else at the lowest point seen."""
        point, misses = self.point, 0
        last_m, slow, plain_steps, loads = np.inf, False, 1, point.force
        while self.steps_left > 0 and misses <= UPHILL_STEPS and np.isfinite(point.cost):
            if plain_steps <= 0 and slow:
                self.factorise(point, loads=loads)
                last_m, plain_steps = np.inf, 0 if self.tense else PLAIN_STEPS
            if not self.tense and not self.is_fresh(point, STEERING):
                self.factorise(point)
            step = self.step(point)
            step_m, step_rad = _size(step), self.turn_rad(step)
            if self.remaining_m(step_m, last_m) <= tolerance_m:
                if self.is_as_low(point):
                    self.point = point
                    return True
                break
            # A rough solve is usually over after a long step, and must end with a plain factor anyway.
            slow = step_m > min(
                last_m * (SLOW if last_m > CLOSE_M else 0.9), np.inf if self.is_rough else FAR_M
            )
            last_m = step_m
            if step_rad > NEAR_RAD:
                self.tense, plain_steps = False, max(plain_steps, 2)
            loads = self.lineariser.forces_after(point, step, self.higher_orders) if slow else loads
            point, plain_steps = self.moved(point, step), plain_steps - 1
            misses = 0 if self.is_as_low(point) else misses + 1
            self.point = point if point.cost < self.point.cost else self.point
        self.point = point if self.is_as_low(point) else self.point
        return False

    def is_as_low(self, point: Linearisation) -> bool:
        """But for a change in cost that is too small to trust, or to matter."""
        return point.cost <= self.point.cost + 1e-5 + 1e-10 * abs(self.point.cost)

    def damped_steps(self, tolerance_m: float) -> bool:
        """Goes strictly downhill. Returns whether not even the shortest step does."""
        has_ranges = len(self.problem.polar_ends) > 0
        for _ in range(DAMPED_STEPS):
            while self.steps_left > 0:
                self.factorise(self.point, self.damping, self.point.force if has_ranges else None)
                if has_ranges and not self.tense:
                    self.factorise(self.point, self.damping)
                step = self.step(self.point)
                trial = self.moved(self.point, step)
                # A straight step leaves the curved valley that ranges make. Stiffer ones lead back into it.
                for _ in range(CORRECTIONS * (has_ranges and _size(step) > tolerance_m)):
                    if self.point.cost <= trial.cost < np.inf:
                        self.factorise(trial, self.damping, stiff=True)
                        trial = self.moved(trial, self.step(trial))
                if trial.cost < self.point.cost:
                    self.point, self.damping = trial, self.damping / 10
                    break
                if _size(step) <= tolerance_m:
                    return True
                self.damping *= 10
            if self.steps_left <= 0:
                break
        return False

    def secant_steps(self, tolerance_m: float) -> bool:
        """L-BFGS on top of Jᵀ Λ J (Nocedal and Wright, "Numerical Optimization", algorithm 7.4)."""
        point, pairs = self.point, deque[tuple[Floats, Floats]](maxlen=SECANTS)
        self.steps_left = MAX_STEPS * 3
        while self.steps_left > 0:
            self.factorise(point)
            rest, shares = -point.gradient, []
            for move, change in reversed(pairs):
                shares.append(move @ rest / (move @ change))
                rest = rest - shares[-1] * change
            step = self.sigma.times(rest)
            for move, change in pairs:
                step += (shares.pop() - change @ step / (move @ change)) * move
            if _size(step) <= tolerance_m * (1 - MOST_RATIO):
                self.point = point
                return True
            trial = self.moved(point, step.reshape(len(point.values), -1))
            while not trial.cost <= point.cost + 1e-12 * abs(point.cost) and self.steps_left > 0:
                trial = self.moved(point, (step := step / 4).reshape(len(point.values), -1))
            if step @ (change := trial.gradient - point.gradient) > 0:
                pairs.append((step, change))
            point, self.point = trial, trial if trial.cost < self.point.cost else self.point
        return False


@kernel
def _are_close(old: Floats, new: Floats, used: Bools, share: float) -> bool:
    for row in range(len(old)):
        whole = 0.0  # Each entry is compared by itself, lest a long lever hide a turn of the axes.
        for k in range(old.shape[1]):
            whole += old[row, k, 0] ** 2 + old[row, k, 1] ** 2 + old[row, k, 2] ** 2
        for k in range(old.shape[1] if used[row] else 0):
            size, change = 1e-3 * whole, 0.0
            for i in range(3):
                size, change = size + old[row, k, i] ** 2, change + (new[row, k, i] - old[row, k, i]) ** 2
            if not change <= share * share * size:
                return False
    return True


def _size(step: Floats) -> float:
    return float(np.abs(step).max(initial=0.0))
