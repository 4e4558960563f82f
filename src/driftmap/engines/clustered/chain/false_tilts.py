"""Tests a chain's tilts against each other. The gyro says how far each should differ from the next.

That shows a false one, a braking vehicle's run of them, and an inclinometer that sticks or is knocked askew.
One that was askew from the start agrees with itself until the robot turns.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.special import betaincinv

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.gaussian import motion
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import times
from driftmap.geometry.vertical import level_axes, tilt_residual, up_of
from driftmap.model.arrays import Bools, Floats, Ints

FEWEST = 3  # That must agree, for any to count as tested.
_VOTERS, _WITNESSES, _ROUNDS = 15, 64, 3
_FALSE_ALARM, _IN_A_RUN, _UNLIKELY = 1e-5, 0.1, 0.02
_SHARING = 4.0  # About so many witnesses share each bit of the gyro's drift.
_PAIRS_APART = 4  # A pair spans one in so many of all. So most pairs lie on one side of any knock.
_ANY_RAD = 3.0  # The sigma of an axis that is not measured.
_MOST_SCALE = 25.0  # How many times the stated variance a sound inclinometer may have.


@dataclass(frozen=True)
class Readings:
    """Where each tilt has up by dead reckoning, on the plane that touches the sphere at the typical one."""

    axes: Floats  # Of that plane, and its normal, in the frame of the chain's first pose.
    points: Floats
    noises: Floats
    drifts: Floats  # The variance that the gyro has added since that pose.
    slopes: Floats  # Of the points, for a bias of the gyro's roll and pitch in each step.

    @classmethod
    def of(cls, chain: Chain) -> "Readings":
        tilts, places = chain.tilts, chain.poses.searchsorted(chain.tilts.poses)
        turns = (all_turns := motion.rotations_of(motion.reckon(chain.steps.values)))[places]
        ups = times(turns, up_of(tilts.values))
        axes = level_axes(ups[np.linalg.norm(ups - np.median(ups, axis=0), axis=1).argmin()])
        residuals, _, for_up = tilt_residual(axes[:, 2] @ turns, tilts.values, tilts.roots[..., 1])
        back = np.linalg.pinv(for_up @ turns.mT @ axes[:, :2])
        noises = back @ _inverse(tilts.roots.mT @ tilts.roots + np.eye(2) / _ANY_RAD**2) @ back.mT
        steps = (np.einsum("nii->ni", chain.steps.roots)[:, 3:5] ** -2).max(axis=1)
        slopes = np.cross(axes[:, 2], axes[:, :2].T) @ all_turns[..., :2].cumsum(axis=0)[places]
        return cls(axes, -times(back, residuals), noises, np.append(0, steps.cumsum())[places], slopes)

    def unbiased(self) -> "Readings":
        """Without the gyro's bias that most pairs of them show."""
        apart = max(len(self.points) // _PAIRS_APART, 1)
        moves, slopes = (each[apart:] - each[:-apart] for each in (self.points, self.slopes))
        bias = np.median(times(np.linalg.pinv(slopes), moves), axis=0)
        return replace(self, points=self.points - self.slopes @ bias)

    def stuck(self, values: Floats) -> Bools:
        """Those that repeat the one before, in each run of equal values during which the robot has tipped."""
        is_repeat = np.append(False, (values[1:] == values[:-1]).all(axis=1))
        first = np.maximum.accumulate(np.arange(len(values)) * ~is_repeat)
        spreads = self.noises + _round(self.drifts - self.drifts[first])
        has_tipped = _chi2(self.points - self.points[first], spreads) > gate(2, _FALSE_ALARM)
        return np.asarray(is_repeat & np.isin(first, first[has_tipped]))

    @property
    def scale(self) -> float:
        """How many times the stated variance neighbours differ by, going by the nearest quarter."""
        if len(self.points) <= FEWEST:
            return 1.0
        spreads = self.noises[1:] + self.noises[:-1] + _round(np.diff(self.drifts))
        chi2, rank = np.sort(_chi2(np.diff(self.points, axis=0), spreads)), len(spreads) // 4
        most = gate(2, betaincinv(len(spreads) - rank, rank + 1, _UNLIKELY))
        return float(np.clip(chi2[rank] / most, 1.0, _MOST_SCALE))

    def agreeing(self, sound: Bools, open_: Bools) -> Bools:
        """Those that are known to be sound, and the open ones that agree with them, or else with most."""
        voters = np.flatnonzero(sound)[-_VOTERS:] if sound.sum() >= FEWEST else np.flatnonzero(sound | open_)
        scale, gaps = self.scale, self.points - np.median(self.points[voters], axis=0)
        drifts = np.abs(self.drifts[:, None] - self.drifts[_evenly(voters, _VOTERS)]).mean(axis=1)
        agrees = _chi2(gaps, self.noises + _round(drifts)) < scale * gate(2, _FALSE_ALARM)
        for _ in range(_ROUNDS):
            if len(witnesses := np.flatnonzero(sound | open_ & agrees)) < FEWEST:
                return sound
            misses, spreads = self._against(_evenly(witnesses, _WITNESSES))
            chi2, before = _chi2(misses, self.noises + spreads) / scale, agrees
            agrees = chi2 < gate(2, _FALSE_ALARM)
            for run in _runs(chi2 > gate(2, _IN_A_RUN)):
                rest = np.delete(run, chi2[run].argmax())  # A lone false one takes no neighbour with it.
                spread = self.noises[rest].mean(axis=0) / len(rest) + spreads[rest].mean(axis=0)
                agrees[run] &= _chi2(misses[rest].mean(axis=0), spread) < scale * gate(2, _FALSE_ALARM)
            if (agrees == before)[open_].all():
                break
        return np.asarray(sound | open_ & agrees)

    def differ_from(self, some: Bools, up: Floats, variance: float) -> bool:
        """Whether those are far from a direction that is known at the chain's first pose."""
        drifts = self.drifts[some]
        weights = _inverse(self.noises[some] + _round(_SHARING * drifts))
        spread = _inverse(weights.sum(axis=0))
        gap = spread @ times(weights, self.points[some]).sum(axis=0) - up @ self.axes[:, :2]
        variance += float(np.average(drifts, weights=np.einsum("nii->n", weights)))
        most = self.scale * gate(2, _FALSE_ALARM)
        return bool(up @ self.axes[:, 2] < 0 or _chi2(gap, spread + variance * np.eye(2)) > most)

    def _against(self, witnesses: Ints) -> tuple[Floats, Floats]:
        """How far each is from where those others put it, and a bound on the covariance of that place."""
        drifts = np.abs(self.drifts[:, None] - self.drifts[witnesses])
        weights = _inverse(self.noises[witnesses] + _round(_SHARING * drifts))
        weights[witnesses, np.arange(len(witnesses))] = 0
        spreads = _inverse(weights.sum(axis=1))
        places = times(spreads, np.einsum("nwij,wj->ni", weights, self.points[witnesses]))
        shared = np.average(drifts, axis=1, weights=np.einsum("nwii->nw", weights))
        return self.points - places, spreads + _round(shared)


def _round(variances: Floats) -> Floats:
    return variances[..., None, None] * np.eye(2)


def _inverse(spreads: Floats) -> Floats:
    """Of symmetric 2 by 2 matrices. One axis may be so much looser than the other that rounding loses it."""
    a, b, c = spreads[..., 0, 0], spreads[..., 0, 1], spreads[..., 1, 1]
    a, c = a + 1e-14 * (a + c), c + 1e-14 * (a + c)
    return np.stack([c, -b, -b, a], axis=-1).reshape(spreads.shape) / (a * c - b * b)[..., None, None]


def _chi2(gaps: Floats, spreads: Floats) -> Floats:
    return (gaps * times(_inverse(spreads), gaps)).sum(axis=-1)


def _evenly(some: Ints, most: int) -> Ints:
    return some[:: -(-len(some) // most)]


def _runs(chosen: Bools) -> list[Ints]:
    """Of two or more."""
    at = np.flatnonzero(chosen)
    return [run for run in np.split(at, np.flatnonzero(np.diff(at) > 1) + 1) if len(run) > 1]
