"""An inclinometer's offset, as far as only priors and surveys show it.

Its tilts have up leaning towards one side of the robot. A sum doesn't say which way its robots faced, so the
unknowns are a lean that is the same everywhere, as along one tunnel, and one that varies across the map.
They move the solution as the unknowns of `miscalibration` do. See journal/tilts.md.
"""

from collections.abc import Callable
from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import regular, tables
from driftmap.gaussian.calibration import TILT, likely_errors
from driftmap.gaussian.factor import Factor
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints, owners
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats, Ints

_WAVES, _MOST_SURVEYS = 4, 32
_KINDS = np.repeat([0, 1], [2, 4 * _WAVES])
_SPREADS = np.array([*product((0.0, 0.125, 0.35, 1.0), repeat=2)])  # Of each kind, over a likely offset.
_PRICE = gate(1, 1e-3)  # In χ², of each kind that is not nil.
_ANY_HEIGHT_M = 100.0  # The sigma of a local frame's, about that which its surveys give it.


class Lean(NamedTuple):
    moves: Floats  # By slot: how far it has moved the solution, and then a root of the covariance of that.
    pulls: Floats  # The η that it makes, by coordinate of the factors,
    bias: Floats  # and by row of the tables.


class Heights(NamedTuple):
    """Of a frame's tags, by surveys that are rejected, or that don't tie it to the mine's."""

    frame: int
    nodes: Ints
    stated_m: Floats
    variances: Floats


class Leaning:
    """Of one frame's tilts. `pull` multiplies by Λ, and `force` is what the other errors leave."""

    def __init__(
        self,
        solution: Solution,
        frame: int,
        jacobian: csr_array,
        pull: Callable[[Floats], Floats],
        force: Floats,
        noise: float,
    ) -> None:
        problem, lineariser = solution.problem, solution.lineariser
        assert lineariser.verticals
        self._solution, self._frame, self._noise = solution, frame, noise
        self._plumb = lineariser.verticals.plumbs.get(frame, 0)
        nodes = np.append(problem.anchor[owners(problem.numbers.coordinate_start)], lineariser.rows[:, 1])
        is_own = (nodes > 0) & (lineariser.frames[nodes] == frame) & lineariser.used
        slopes = jacobian @ np.eye(jacobian.shape[1], 2, -6 * self._plumb - 3)
        at = np.flatnonzero(is_own & slopes.any(axis=1))
        self._offsets = np.zeros((len(nodes), len(_KINDS)))
        if len(at):
            leans = _field(solution.values[nodes[at], :3])[..., None] * likely_errors(problem.group)[TILT[3]]
            self._offsets[at] = (leans * slopes[at, None]).reshape(len(at), -1)
        self._pulls = pull(self._offsets)
        self._moves = solution.sigma.times(loads := jacobian.T @ self._pulls)
        self._information = (self._offsets[at].T @ self._pulls[at] - loads.T @ self._moves) / noise
        self._scores = (jacobian.T @ force @ self._moves - force @ self._offsets) / noise

    def shown(self) -> Lean | None:
        """By the claims in use."""
        return self._lean(_posterior(self._information, self._scores))

    def trial(self, heights: Heights, is_one_enough: bool = False) -> Lean | None:
        """If most of those are true. None unless it fits them, and shows without any one of them."""
        solution, nodes = self._solution, heights.nodes
        axes = solution.problem.group.rotation(solution.values[self._plumb])
        x, y, z = (solution.values[nodes, :3] @ axes).T
        slopes = np.column_stack([np.tile(axes[:, 2], (len(nodes), 1)), -y, x])
        turns = np.tile(6 * self._plumb + np.arange(3, 5), (len(nodes), 1))
        slots = np.hstack([6 * nodes[:, None] + np.arange(3), turns])
        entries = slopes.ravel(), slots.ravel(), 5 * np.arange(len(nodes) + 1)
        of_heights = csr_array(entries, shape=(len(nodes), len(self._moves)))
        spread = self._noise * (solution.sigma.between(of_heights, of_heights) + np.diag(heights.variances))
        slopes, misses = of_heights @ self._moves, z - heights.stated_m
        if self._frame:
            spread, misses = spread + _ANY_HEIGHT_M**2, misses - np.median(misses)

        def given(kept: Ints) -> Floats:
            pulls = regular.solve(spread[np.ix_(kept, kept)], slopes[kept])
            return _posterior(self._information + slopes[kept].T @ pulls, self._scores + misses[kept] @ pulls)

        gains = regular.solve(np.eye(len(_KINDS)) + self._information, slopes.T).T
        kept = _agreeing(misses - gains @ self._scores, spread + gains @ slopes.T)
        if 2 * len(kept) <= len(nodes):
            return None
        is_shown = is_one_enough or all(given(kept[kept != n]).any() for n in kept)
        return self._lean(given(kept)) if is_shown else None

    def _lean(self, found: Floats) -> Lean | None:
        if not found.any():
            return None
        problem, first = self._solution.problem, self._solution.problem.first_row
        offsets = np.append(self._offsets[first:] @ found[:, 0], 0)[self._solution.lineariser.row_of]
        starts, columns, entries = problem.tables.upper
        upper = csr_array((entries, columns, starts), shape=(len(offsets), len(offsets)))
        bias = upper @ offsets + upper.T @ offsets - tables.diagonal(problem.tables.upper) * offsets
        return Lean(self._moves @ found[:, found.any(axis=0)], self._pulls[:first] @ found[:, 0], bias)


def unheeded(solution: Solution, fewest: int = 2) -> Heights | None:
    """Those of the frame that has most, if it has so many."""
    problem, frames, surveys = solution.problem, solution.lineariser.frames, dict[int, Factor]()
    for at in np.flatnonzero(problem.anchor == 0).tolist():
        if (x := problem.claims[at].factor) and x.landmarks:
            surveys[x.landmarks[0]] = x
    firsts = problem.keys.find_landmarks(ints(surveys))
    by_node, copies = dict(zip(firsts.tolist(), surveys.values(), strict=True)), problem.keys.copies.tolist()
    by_node |= {n: by_node[x] for n, x in enumerate(copies, problem.node_count - len(copies)) if x in by_node}
    is_used = (solution.inside & (problem.anchor == 0) & ~problem.is_table)[problem.end_claim]
    nodes = np.setdiff1d(ints(by_node), problem.end_node[is_used])
    nodes = nodes[frames[nodes] != tables.NOWHERE]
    frame = int(np.bincount(frames[nodes], minlength=1).argmax())
    if len(nodes := nodes[frames[nodes] == frame]) < fewest + bool(frame):
        return None
    nodes = nodes[:: 1 + len(nodes) // _MOST_SURVEYS]
    own = [by_node[node] for node in nodes.tolist()]
    variances = np.array([np.square(np.linalg.pinv(x.root)[2]).sum() for x in own])
    return Heights(frame, nodes, np.array([x.landmark_values[0, 2] for x in own]), variances)


def _agreeing(misses: Floats, spread: Floats) -> Ints:
    """Those that are left once each that the others contradict has gone, the worst first."""
    kept = np.arange(len(misses))
    while len(kept):
        weights = regular.inverse(spread[np.ix_(kept, kept)])
        if (chi2 := (weights @ misses[kept]) ** 2 / weights.diagonal()).max() < gate(1):
            break
        kept = np.delete(kept, chi2.argmax())
    return kept


def _field(places: Floats) -> Floats:
    """By place: 1, and then waves about as long as the map, whose squares add up to 1."""
    places = places - places.mean(axis=0)
    phases = places @ np.random.default_rng(0).standard_normal((3, _WAVES)) / max(places.std() * 3**0.5, 1.0)
    return np.column_stack([np.ones(len(places)), np.hstack([np.cos(phases), np.sin(phases)]) / _WAVES**0.5])


def _posterior(information: Floats, scores: Floats) -> Floats:
    """The mean and then a root of the covariance, under the spreads that explain the scores best."""
    if not (np.isfinite(information).all() and np.isfinite(scores).all()):
        return np.zeros((len(scores), 1))
    values, axes = np.linalg.eigh((information + information.T) / 2)
    axes, values = axes[:, values > 0], values[values > 0]
    information, scores, sigmas = (axes * values) @ axes.T, axes @ (scores @ axes), _SPREADS[:, _KINDS]
    scaled = np.eye(len(scores)) + information * sigmas[:, None] * sigmas[:, :, None]
    means = sigmas * regular.solve(scaled, (sigmas * scores)[..., None])[..., 0]
    best = (np.linalg.slogdet(scaled)[1] - means @ scores + _PRICE * (_SPREADS > 0).sum(axis=1)).argmin()
    return np.column_stack(
        [means[best], sigmas[best, :, None] * regular.inverse(regular.cholesky(scaled[best])).T]
    )
