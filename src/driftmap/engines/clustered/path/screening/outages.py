"""Finds the stretch of steps that are all wrong alike, as when odometry stands still or the wheels spin.

With headings as reckoned, positions are linear in the steps and sightings, however far off those are. If the
steps a..b lack one offset δ, then with u the weighted residuals of the steps and M their covariance,

    δ = Σ u / Σ Σ M        and the χ² falls by |Σ u|² / Σ Σ M,

where each sum is over a..b. Running sums give that for every stretch at once.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import motion
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.steering import steered
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Floats, Ints

_CONTEXT = 100  # Poses on each side of the open steps.
_GOES_ON = 1e-2  # The odds at which the steps beside a stretch are part of it. That is no further mistake.
_SUDDEN = 1e-3  # The odds that a stretch would end by chance just where odometry changes suddenly.
_LEAST_SHARE = 0.15  # Of a step's length. Less than that is a wheel's radius, or a gyro's bias.
_NO_HOLD = 1e-9  # A share of a step's weight.


class Outage(NamedTuple):
    places: Ints
    mended: Chain  # With the offset added to those steps, about as surely as it is large.
    credit: float  # The χ² that it is worth besides, for the ends at which odometry changes suddenly.


def outage(chain: Chain, open_steps: Bools) -> Outage | None:
    """The likeliest, unless that is a single step."""
    if len(opened := np.flatnonzero(open_steps)) < 2:
        return None
    start, stop = max(int(opened[0]) - _CONTEXT, 0), min(int(opened[-1]) + _CONTEXT, len(chain.steps))
    line, dim = _Line(chain.part(start, stop), open_steps[start:stop]), chain.group.dim
    credits = gate(dim, _SUDDEN) * is_sudden(chain)[start : stop + 1]
    gains, offsets = line.gains(0, 0)
    a, b = map(int, np.unravel_index((gains + credits[:, None] + credits).argmax(), gains.shape))
    if b - a < 2 or not line.is_large(offsets)[a, b]:
        return None
    offset, credit = offsets[a, b], float(credits[a] + credits[b])
    while (wider := line.widened(a, b)) != (a, b):
        a, b = wider
    places, values, roots = start + np.arange(a, b), chain.steps.values.copy(), chain.steps.roots.copy()
    values[places, :dim] += offset @ line.turns[a:b]
    sigmas = 1 / np.abs(np.einsum("nii->ni", roots[places]))
    sigmas[:, :dim] = np.hypot(sigmas[:, :dim], np.linalg.norm(offset) / 2)
    roots[places] = np.eye(chain.group.dof) / sigmas[:, None]
    return Outage(places, replace(chain, steps=replace(chain.steps, values=values, roots=roots)), credit)


def is_sudden(chain: Chain) -> Bools:
    """By pose: whether the steps into it and out of it differ by more than their noise."""
    dim = chain.group.dim
    changes = np.einsum(
        "nij,nj->ni", chain.steps.roots[1:, :, :dim], np.diff(chain.steps.values[:, :dim], axis=0)
    )
    return np.pad((changes**2).sum(axis=1) / 2 > gate(dim, _SUDDEN), 1)


class _Line:
    """The positions of a chain's poses and tags. Every axis has the same weights."""

    def __init__(self, chain: Chain, open_steps: Bools) -> None:
        dim, count, poses = chain.group.dim, len(chain.poses), steered(chain)
        self._dim, self.turns = dim, motion.rotations_of(poses)[:-1]
        self._variances = (1 / np.einsum("nii->ni", chain.steps.roots)[:, :dim] ** 2).mean(axis=1)
        points, variances = chain.sighted(poses, np.arange(len(chain.sightings)))
        weights, ends = dim / variances, (chain.seen_from, count + chain.tracks)
        points = points - points[np.unique(chain.tracks, return_index=True)[1]][chain.tracks]
        size = count + len(chain.landmarks)
        self._seen, self._pulls = np.zeros((size, size)), np.zeros((size, dim))
        for one, other, sign in (*ends, -1.0), (*ends[::-1], 1.0):
            np.add.at(self._seen, (one, one), weights)
            np.add.at(self._seen, (one, other), -weights)
            np.add.at(self._pulls, one, sign * weights[:, None] * points)
        lengths_m = np.linalg.norm(chain.steps.values[:, :dim], axis=1)
        self._least_m = _over_stretches(np.maximum(_LEAST_SHARE * lengths_m, self._variances**0.5))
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
        moves = np.linalg.solve(information, np.hstack([self._pulls, pulling.T]))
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
