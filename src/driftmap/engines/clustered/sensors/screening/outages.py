"""Finds the stretch of steps that are all wrong alike, as when odometry stands still or the wheels spin.

With headings as reckoned, positions are linear in the steps and sightings, however far off those are. If the
steps a..b lack one offset δ, then with u the weighted residuals of the steps and M their covariance,

    δ = Σ u / Σ Σ M        and the χ² falls by |Σ u|² / Σ Σ M,

where each sum is over a..b. Running sums give that for every stretch at once.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.steering import steered
from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import TINY, times
from driftmap.model.arrays import Bools, Floats, Ints

_CONTEXT = 100  # Poses on each side of the open steps.
_GOES_ON = 1e-2  # The odds at which the steps beside a stretch are part of it. That is no further mistake.
_SUDDEN = 1e-3  # The odds that a stretch would end by chance just where odometry changes suddenly.
_LEAST_SHARE = 0.15  # Of a step's length. Less than that is a wheel's radius, or a gyro's bias.
_FREE_M, _FREE_RAD = 0.9, 0.3  # The sigmas of a released step, from which a fit still finds its way.
_STEP_PRICE = 2.0  # In χ², for each number that is released: twice what that gains by chance.
_STRIDES = 1, 3, 12, -6, -24  # Outwards. Fewer steps than that may be wrong by too little to show.
_MOST_CHANGES = 4
_NO_HOLD = 1e-9  # A share of a step's weight.


class Outage(NamedTuple):
    places: Ints
    misfit: float  # The χ² without those steps, and what leaving out so many gains in any case.
    credit: float  # The χ² that it is worth besides, for the ends at which odometry changes suddenly.


def outage(chain: Chain, open_steps: Bools, fit_of: Callable[[Chain], tuple[float, float]]) -> Outage | None:
    """The likeliest, unless that is a single step. A fit gives its χ², and its scale of noise."""
    if len(opened := np.flatnonzero(open_steps)) < 2:
        return None
    start, stop = max(int(opened[0]) - _CONTEXT, 0), min(int(opened[-1]) + _CONTEXT, len(chain.steps))
    line, changes = _Line(chain.part(start, stop), open_steps[start:stop]), _changes(chain)
    least, dof = gate(chain.group.dof, _SUDDEN), chain.group.dof
    usual = max(float(np.median(changes)) / gate(dof, 0.5), 1.0)  # In a bend, every step is unlike the last.
    credits, (gains, offsets) = least * (changes > least * usual), line.gains(0, 0)
    own = credits[start : stop + 1]
    a, b = map(int, np.unravel_index((gains + own[:, None] + own).argmax(), gains.shape))
    if not (gains[a, b] > 0 and line.is_large(offsets)[a, b]):
        return None
    while b - a > 1 and (wider := line.widened(a, b)) != (a, b):
        a, b = wider

    @cache
    def misfit(first: int, last: int) -> float:
        if not (0 <= first < last <= len(open_steps) and open_steps[first:last].all()):
            return np.inf
        left, scale = fit_of(released(chain, np.arange(first, last)))
        return left + scale * _STEP_PRICE * dof * (last - first)

    # Where a turn has been missed, those ends are wrong. Fits move them, by a stride or to a sudden change.
    sudden = np.flatnonzero(credits)
    ends, before = (start + a, start + b), None
    while ends != before:
        before = a, b = ends
        moves = [(a - n, b) for n in _STRIDES] + [(a, b + n) for n in _STRIDES]
        for near in (sudden[np.abs(sudden - end).argsort(kind="stable")[:_MOST_CHANGES]] for end in ends):
            moves += [move for x in near.tolist() for move in ((x, b), (a, x))]
        moves = [ends, *(move for move in moves if misfit(*move) < np.inf)]
        ends = min(moves, key=lambda move: misfit(*move) - credits[list(move)].sum())
    return Outage(np.arange(a, b), misfit(a, b), float(credits[[a, b]].sum())) if b - a > 1 else None


def between_outages(chain: Chain, open_steps: Bools) -> Ints:
    """The last place between each two, where tags show odometry to be sound.

    While steps lack an offset, the tags' reckoned places drift by it. Each step is judged by that drift over
    the fewest poses around it that could show an outage.
    """
    dim, count, poses = chain.group.dim, len(chain.steps), steered(chain)
    points, variances = chain.sighted(poses, np.arange(len(chain.sightings)))
    at, least_m = chain.seen_from[:, None], _least_offsets_m(chain)
    ranges_m2 = np.square(points - poses[chain.seen_from, :dim]).sum() / max(len(points), 1)
    turns_rad2 = (1 / np.einsum("nii->ni", chain.steps.roots)[:, dim:] ** 2).mean(axis=1)
    noise_m2 = _step_variances(chain) + turns_rad2 * ranges_m2  # Of a tag's drift in one step.
    moments = np.hstack([at ** np.arange(3), points, at * points]) * (dim / variances)[:, None]
    sums = np.zeros((count + 2, len(chain.landmarks), moments.shape[1]))
    np.add.at(sums, (chain.seen_from + 1, chain.tracks), moments)
    sums, shares, places, reach = sums.cumsum(axis=0), np.full(count, np.nan), np.flatnonzero(open_steps), 1
    while len(places) and reach < count:
        near = sums[np.minimum(places + 2 + reach, count + 1)] - sums[np.maximum(places - reach, 0)]
        weights, firsts, seconds, totals, products = np.split(near, [1, 2, 3, 3 + dim], axis=2)
        middles = firsts / np.maximum(weights, TINY)
        held = np.maximum((seconds - middles * firsts).sum(axis=(1, 2)), TINY)
        drifts_m = np.linalg.norm((products - middles * totals).sum(axis=1), axis=1) / held
        spreads = 1 / held + noise_m2[places] / (2 * reach + 1)
        is_told = gate(dim, _SUDDEN) * spreads < least_m[places] ** 2
        shares[places[is_told]] = (drifts_m / least_m[places])[is_told]
        places, reach = places[~is_told], reach + 1 + reach // 4
    starts, sound = np.flatnonzero(shares > 1), np.flatnonzero(shares < 1 / 2)
    return sound[np.unique(sound.searchsorted(starts))[1:] - 1]


def _step_variances(chain: Chain) -> Floats:
    return (1 / np.einsum("nii->ni", chain.steps.roots)[:, : chain.group.dim] ** 2).mean(axis=1)


def _least_offsets_m(chain: Chain) -> Floats:
    lengths_m = np.linalg.norm(chain.steps.values[:, : chain.group.dim], axis=1)
    return np.maximum(_LEAST_SHARE * lengths_m, _step_variances(chain) ** 0.5)


def released(chain: Chain, places: Ints) -> Chain:
    group, roots = chain.group, chain.steps.roots.copy()
    roots[places] = np.diag(1 / np.repeat([_FREE_M, _FREE_RAD], [group.dim, group.dof - group.dim]))
    return replace(chain, steps=replace(chain.steps, roots=roots))


def _changes(chain: Chain) -> Floats:
    """By pose: the χ² of the difference between the steps into it and out of it."""
    steps = chain.steps
    changes = times(steps.roots[1:], chain.group.difference(steps.values[:-1], steps.values[1:]))
    return np.pad((changes**2).sum(axis=1) / 2, 1)


class _Line:
    """The positions of a chain's poses and tags. Every axis has the same weights."""

    def __init__(self, chain: Chain, open_steps: Bools) -> None:
        dim, count, poses = chain.group.dim, len(chain.poses), steered(chain)
        self._dim, self._variances = dim, _step_variances(chain)
        points, variances = chain.sighted(poses, np.arange(len(chain.sightings)))
        weights, ends = dim / variances, (chain.seen_from, count + chain.tracks)
        points = points - points[np.unique(chain.tracks, return_index=True)[1]][chain.tracks]
        size = count + len(chain.landmarks)
        self._seen, self._pulls = np.zeros((size, size)), np.zeros((size, dim))
        for one, other, sign in (*ends, -1.0), (*ends[::-1], 1.0):
            np.add.at(self._seen, (one, one), weights)
            np.add.at(self._seen, (one, other), -weights)
            np.add.at(self._pulls, one, sign * weights[:, None] * points)
        self._least_m = _over_stretches(_least_offsets_m(chain))
        self._counts = _over_stretches(np.ones(count - 1))
        self._is_open = (self._counts > 0) & (_over_stretches(~open_steps) == 0)

    def gains(self, first: int, last: int) -> tuple[Floats, Floats]:
        """By the poses at a stretch's ends: its fall in χ² and its δ, with the steps between those freed."""
        weights, count = 1 / self._variances, len(self._variances)
        weights[first:last] *= _NO_HOLD
        steps = np.eye(count, len(self._seen), 1) - np.eye(count, len(self._seen))
        pulling, information = weights[:, None] * steps, self._seen.copy()
        information[: count + 1] -= np.diff(np.pad(pulling, ((1, 1), (0, 0))), axis=0)
        information[0, 0] += weights.max()
        moves = regular.solve(information, np.hstack([self._pulls, pulling.T]))
        forces = weights[:, None] * np.diff(moves[: count + 1], axis=0)
        sums = np.pad((np.diag(weights) - forces[:, self._dim :]).cumsum(0).cumsum(1), (1, 0))
        spreads = np.diag(sums)[:, None] + np.diag(sums) - 2 * sums
        totals = _over_stretches(forces[:, : self._dim])
        is_tested = self._is_open & (spreads > _NO_HOLD**0.5 / self._variances.max())
        offsets = totals / np.where(is_tested, spreads, np.inf)[..., None]
        return np.where(is_tested, (offsets * totals).sum(axis=2), -np.inf), offsets

    def is_large(self, offsets: Floats) -> Bools:
        return np.linalg.norm(offsets, axis=2) * self._counts > np.abs(self._least_m)

    def widened(self, first: int, last: int) -> tuple[int, int]:
        """With the steps on each side that are wrong too, if by another offset."""
        gains, offsets = self.gains(first, last)
        gains, least = np.where(self.is_large(offsets), gains, 0.0), gate(self._dim, _GOES_ON)
        before, after = gains[:, first], gains[last]
        return (
            int(before.argmax()) if before.max() > least else first,
            int(after.argmax()) if after.max() > least else last,
        )


def _over_stretches(by_step: Floats | Bools) -> Floats:
    """By two poses: the sum over the steps from the first to the second."""
    sums = np.insert(by_step.cumsum(axis=0, dtype=np.float64), 0, 0.0, axis=0)
    return sums[None] - sums[:, None]
