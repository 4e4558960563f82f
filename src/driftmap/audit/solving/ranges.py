"""Starts for what ranges alone hold, whose cost has a minimum on either side of a straight or level path.

A *part* is a landmark that nothing but ranges measures, or poses and their landmarks that nothing but ranges
ties to the rest. Each is moved as a whole, from starts all around, to wherever its ranges fit.
Surveys of plan or height alone can allow two placings too, so a whole map that has no prior may be a part.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from scipy.optimize import least_squares

from driftmap.audit.solving.descent import Minimum
from driftmap.audit.solving.problem import MINE, Factors, Model, Problem
from driftmap.audit.solving.ties import Skeleton
from driftmap.audit.tables import Kind
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Bools, Floats, Ints

_NO_BEARING_RAD, _ARC_RAD = 0.5, 0.04
_STARTS, _SAMPLE = 6, 400  # For each coordinate of the move; and of a part's ranges.
_APART_M = 0.5
_TIE, _HOPELESS = 50.0, 1e4  # In χ²: after a solve, and before one.
_VALLEY_SIGMAS = 3.0  # Surveyed tags that may be a placing apart within so many have more than one.
_LOPSIDED = 3.0  # A partial survey's loosest sigma, over its sharpest.
_MOST_WORK = 300_000  # Solves from other sides, times their variables.


def is_a_range(factors: Factors) -> Bools:
    if factors.model is not Model.POLAR:
        return np.zeros(len(factors), dtype=bool)
    return np.linalg.norm(factors.root[:, :, 1:], axis=1).min(axis=1) < 1 / _NO_BEARING_RAD


@dataclass(frozen=True)
class Part:
    problem: Problem
    variables: Ints
    ranges: Factors  # Those between it and what is placed before it. Or a whole map's surveys.

    @property
    def is_a_landmark(self) -> bool:
        return bool(self.variables[0] >= self.problem.variables.first_landmark)

    def minima(self, state: Floats) -> list[tuple[float, Floats]]:
        """With the rest held: each distinct one's χ² and state, the least first."""
        group, rng, step = self.problem.group, np.random.default_rng(0), 1 + len(self.ranges) // _SAMPLE
        sample = self.ranges.where(np.sort(rng.permutation(len(self.ranges))[::step]))
        named, which = np.unique([sample.a, sample.b], return_inverse=True)
        ranges, is_own = replace(sample, a=which[0], b=which[1]), np.isin(named, self.variables)
        own, others = (state[named[some], : group.dim].mean(axis=0) for some in (is_own, ~is_own))

        def moved(move: Floats, variables: Ints) -> Floats:
            values = state[variables]
            values[:, : group.dim] -= own
            if len(turn := move[group.dim :]):
                values = group.compose(group.exp(np.r_[np.zeros(group.dim), turn]), values)
            values[:, : group.dim] += others + move[: group.dim]
            values[variables >= self.problem.variables.first_landmark, group.dim :] = group.identity()[
                group.dim :
            ]
            return values

        def residuals(move: Floats) -> Floats:
            values = state[named]
            values[is_own] = moved(move, named[is_own])
            return ranges.linearised(group, values)[0].ravel()

        found: list[tuple[float, Floats]] = []
        size = group.dim if self.is_a_landmark else group.dof
        starts = rng.normal(size=(_STARTS * size, size)) * 2
        starts[:, : group.dim] *= np.abs(ranges.value[:, 0]).mean() / 3 + _APART_M
        for fit in sorted((least_squares(residuals, x, max_nfev=40) for x in starts), key=lambda x: x.cost):
            there = state.copy()
            there[self.variables] = moved(fit.x, self.variables)
            if all(self.is_apart(there, other) for _, other in found):
                found.append((2 * step * fit.cost, there))
        return found

    def is_on_an_arc(self, state: Floats) -> bool:
        """Whether it is a landmark so loose across its ranges that an ellipse can't follow it."""
        slopes = self.ranges.linearised(self.problem.group, state)[2].reshape(-1, self.problem.group.dim)
        sigma_m = _ARC_RAD * np.abs(self.ranges.value[:, 0]).mean()
        return self.is_a_landmark and bool(np.linalg.eigvalsh(slopes.T @ slopes)[0] * sigma_m**2 < 1)

    def is_apart(self, one: Floats, other: Floats) -> bool:
        """As its ranges' poses see it, so that a swing about a hinge doesn't count."""
        group, a, b = self.problem.group, self.ranges.a, self.ranges.b
        gaps = np.subtract(*(group.to_local(x[a], x[b, : group.dim]) for x in (one, other)))
        return bool(np.linalg.norm(gaps, axis=1).max() > _APART_M)


def parts_of(problem: Problem) -> Iterator[Part]:
    """In an order in which each can be placed. The mine's frame comes first, and is none."""
    ranges = [f.where(is_a_range(f)) for f in problem.factors if is_a_range(f).any()]
    if not ranges:
        yield from _partly_surveyed(problem)
        return
    skeleton = Skeleton.of(replace(problem, factors=[f.where(~is_a_range(f)) for f in problem.factors]))
    labels = np.arange(skeleton.count)
    labels[: skeleton.first_landmark] = skeleton.clusters(problem.group.dim)
    holders, points = skeleton.holds(labels[: skeleton.first_landmark])
    np.minimum.at(
        labels, points[points >= skeleton.first_landmark], holders[points >= skeleton.first_landmark]
    )
    across = max(ranges, key=len)
    across = across.where(labels[across.a] != labels[across.b])
    is_placed = labels == MINE
    while (is_open := ~(is_placed[across.a] & is_placed[across.b])).any():
        reached = np.r_[across.a[is_open & is_placed[across.b]], across.b[is_open & is_placed[across.a]]]
        label = labels[reached].max() if len(reached) else labels[across.a[is_open]].min()
        is_own = labels == label
        rows = np.flatnonzero(is_own[across.a] & is_placed[across.b] | is_own[across.b] & is_placed[across.a])
        if len(rows):
            yield Part(problem, np.flatnonzero(is_own), across.where(rows))
        is_placed |= is_own


def is_partial(roots: Floats) -> Bools:
    """Which surveys give no point, as one of plan or height alone. One that is rough all round gives one."""
    weights = np.linalg.svd(roots, compute_uv=False)
    return np.asarray(weights[:, -1] < np.minimum(1 / _APART_M, weights[:, 0] / _LOPSIDED))


def _partly_surveyed(problem: Problem) -> Iterator[Part]:
    """If all its poses are rigid with each other, and nothing ties them to the mine but for such surveys."""
    for surveys in (f for f in problem.factors if f.kind is Kind.SURVEY and is_partial(f.root).any()):
        points = surveys.where(~is_partial(surveys.root))
        rest = Skeleton.of(replace(problem, factors=[points if f is surveys else f for f in problem.factors]))
        if set(rest.clusters(problem.group.dim)[1:].tolist()) == {1}:
            own = np.union1d(np.arange(1, rest.first_landmark), rest.sights[rest.sights[:, 0] != MINE, 1])
            if len(seen := surveys.where(np.isin(surveys.b, own))) >= problem.group.dim:
                yield Part(problem, own, seen)


def placed(parts: Sequence[Part], state: Floats, hints: Sequence[Snapshot]) -> Floats:
    """With each part where an answer has it, or else where it fits best."""
    for part in parts:
        group, known, first = part.problem.group, part.problem.variables, part.variables[0]
        given = None
        for hint in hints:
            estimates = hint.landmarks if part.is_a_landmark else hint.poses
            found = (
                known.landmarks(estimates.ids)
                if part.is_a_landmark
                else known.poses(hint.robot, estimates.ids)
            )
            for row in np.flatnonzero(np.isin(found, part.variables))[:1]:
                given = known.origin_of(estimates.frames[row]), estimates.means[row]
        if not given or not (given[0] == MINE or (part.is_a_landmark and given[0] > MINE)):
            state = part.minima(state)[0][1]
        elif part.is_a_landmark and given[1].shape == (group.dim,) and np.isfinite(given[1]).all():
            point = given[1] - part.problem.centre * (given[0] == MINE)
            state[first, : group.dim] = group.from_local(state[given[0]], point)
    return state


def on_better_sides(
    parts: Sequence[Part], solved: Callable[[Floats], Minimum], start: Floats
) -> tuple[Minimum, dict[int, float]]:
    """The least minimum found by trying each part's other side, and `Posterior.ambiguous`."""
    best, solves, tied = solved(start), _MOST_WORK // len(start), dict[int, float]()
    for part in parts:
        minima = part.minima(best.state)
        chi2, there = next((x for x in minima if part.is_apart(x[1], best.state)), (np.inf, start))
        excess, gaps = chi2 - minima[0][0], (there - best.state)[part.variables, : part.problem.group.dim]
        if excess < _HOPELESS and (solves := solves - 1) >= 0:
            other = solved(there)
            if part.is_apart(other.state, best.state):
                excess = min(excess, 2 * abs(other.cost - best.cost))
            best = other if other.cost < best.cost - 1e-4 else best
        apart_m = np.linalg.norm(gaps, axis=1).max() if excess < _TIE else 0.0
        if part.is_on_an_arc(best.state):
            apart_m = max(apart_m, 2 * np.abs(part.ranges.value[:, 0]).mean())
        unsure = part.variables
        if part.ranges.kind is Kind.SURVEY:  # That leaves its frame open, and excuses no tag's error bars.
            unsure, dim = unsure[unsure < part.problem.variables.first_landmark], part.problem.group.dim
            loosest_m = np.linalg.eigvalsh(best.triangle.marginals[part.ranges.b, :dim, :dim]).max() ** 0.5
            apart_m = max(apart_m, _APART_M * (_VALLEY_SIGMAS * loosest_m > _APART_M))
        tied |= dict.fromkeys(unsure.tolist() if apart_m else (), float(apart_m))
    if not all(part.is_a_landmark for part in parts) and len(parts) > 1 and solves > 0:
        # A path and the landmarks that place it can only change sides together.
        other, dim = solved(_all_mirrored(parts, best.state)), parts[0].problem.group.dim
        for part in parts if 2 * abs(other.cost - best.cost) < _TIE else ():
            apart_m = np.linalg.norm((other.state - best.state)[part.variables, :dim], axis=1).max()
            tied = dict.fromkeys(part.variables.tolist() if apart_m > _APART_M else (), float(apart_m)) | tied
        best = other if other.cost < best.cost - 1e-4 else best
    return best, tied


def _all_mirrored(parts: Sequence[Part], state: Floats) -> Floats:
    """The first landmarks, through the line or plane of the path that places them. The rest follows."""
    group, own = parts[0].problem.group, np.concatenate([part.variables for part in parts])
    ends = np.concatenate([x for part in parts for x in (part.ranges.a, part.ranges.b)])
    fixed, out = state[np.setdiff1d(ends, own), : group.dim], state.copy()
    spokes = fixed - (middle := fixed.mean(axis=0))
    normal = np.linalg.eigh(spokes.T @ spokes)[1][:, 0]
    is_first = True
    for part in parts:
        if is_first := is_first and part.is_a_landmark:
            out[part.variables, : group.dim] -= (
                2 * normal * ((out[part.variables[0], : group.dim] - middle) @ normal)
            )
        else:
            out = part.minima(out)[0][1]
    return out
