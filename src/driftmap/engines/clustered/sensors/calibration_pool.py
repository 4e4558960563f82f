"""What some fits of a robot's path show of its sensors, together.

Each error is either nil or about as large as is likely. Error bars cover a share of the errors that grows
with the chance of there being any. The robot is sure of them once that is well over a half.
"""

from dataclasses import dataclass, replace
from functools import cache, cached_property
from itertools import product
from statistics import median_high
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.sensors.jitter import VARIANCES, as_noise
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import (
    GYRO,
    LAG,
    MOUNT,
    SHARE_STEPS,
    TILT,
    WHEELS,
    YAW,
    Calibration,
    likely_errors,
    spreads_for,
)
from driftmap.gaussian.gate import gate
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import SensorError

# Before any evidence: the odds of any error, and of each one besides. Gravity steadies most roll and pitch.
ANY_ODDS, _USUAL_ODDS, _ROLL_ODDS, _LAG_ODDS = 0.01, 0.5, 0.01, 1e-4
_ASKEW_ODDS = 0.005  # Of an inclinometer, and of a camera, whatever the other sensors do.
PRICE = gate(1, 1e-3)  # In χ²: of any variance but the stated, and of whatever the fits rule out.
_LIKELY_RAD_S, _LIKELY_LAG_S = 0.0035, 0.045  # The sigmas of a gyro and a camera that are not calibrated.
_SHORTEST_STEP_S, _LONGEST_STEP_S = 0.005, 2.0  # Beyond those, a log is played fast or has paused.
_TAIL = 0.05  # A 95% ellipse can't leave out an error with that chance.
_SURE = 0.7  # About four sigmas of a gyro's bias. A term can never take back what it states.

Gap = tuple[tuple[int, int], float, float]  # Two tags, how far apart the camera has them, and its variance.


class Shown(NamedTuple):
    """By one fit."""

    moments: Floats  # As in a `Giving`, at the variance that suits it best.
    gains: Floats  # By how much each variance lowers twice the negative log likelihood.
    gaps: list[Gap]  # The first shows a scale best.
    steps: int
    jitter: Floats
    step_rad: Floats  # By axis: the mean of its steps' sigmas of rotation, and below that of their squares.
    lasting: int = 1

    @property
    def is_fitted(self) -> bool:
        """Otherwise too few tags were seen for a fit, and it has only the steps' jitter to go by."""
        return bool(self.moments.any())


@dataclass(frozen=True, eq=False)
class Pool:
    group: Group
    shown: list[Shown]  # The newest first.
    since: int = 0  # As in a `Calibration`.
    step_s: float = 0.0
    borrowed: int = 0  # So many of the fits are from before a break. They may show an error, but bound none.

    @cached_property
    def calibration(self) -> Calibration:
        if not self.shown:
            return Calibration(0 * likely_errors(self.group), 1.0, since=self.since)
        (has, prior), (odds, means, sigmas) = _cases(self.group), self._weighed
        # A narrow camera's mount looks much like a gyro's bias, so it need not add anything to one.
        is_askew = has[:, MOUNT[self.group.dim]].any(axis=1)
        is_likely = np.logaddexp.reduce(odds[is_askew]) > np.logaddexp.reduce(odds[~is_askew])
        errors = means[
            np.where(has[:, WHEELS] * has[:, YAW] * (is_askew >= is_likely), odds, -np.inf).argmax()
        ]
        yaw_sigma = float(sigmas[YAW] / max(likely_errors(self.group)[YAW], abs(means[-1, YAW]), sigmas[YAW]))
        share = _share(odds, prior[~is_askew])
        lasting = median_high([each.lasting for each in self.shown if each.is_fitted] or [1])
        return Calibration(errors, yaw_sigma, self._variance, share, self.since, lasting=lasting)

    @property
    def mount(self) -> tuple[Floats, Floats]:
        """The camera's turn if it has one, and its sigmas."""
        (_, means, sigmas), at = self._weighed, MOUNT[self.group.dim]
        return (self.calibration.errors if self.shows_mount else means[-1])[at], sigmas[at]

    @property
    def shows_mount(self) -> bool:
        return self.calibration.is_sure and has_mount(self.group, self.calibration)

    @property
    def seems_late(self) -> bool:
        """Whether a lag is likelier than not, at the odds of a mount. Unlike a term's, its cover can end."""
        (has, prior), odds = _cases(self.group), self._weighed[0]
        prompt = has[:, LAG] == 0  # The others are the same cases with a lag, which has only one sign.
        late = np.logaddexp.reduce(odds[~prompt] - prior[~prompt] + prior[prompt]) + np.log(2 * _ASKEW_ODDS)
        return bool(late > np.logaddexp.reduce(odds[prompt]))

    @cached_property
    def evidence(self) -> float:
        """The logarithm of how much likelier the fits are if sensors may be off than if they are sound."""
        noise = np.logaddexp(0, (self._gains[1:].max() - PRICE) / 2)
        return float(np.logaddexp.reduce(self._weighed[0]) + noise)

    @cached_property
    def _weighed(self) -> tuple[Floats, Floats, Floats]:
        """By case, the logarithm of its odds and its likeliest errors; and their sigmas in the last case."""
        (has, prior), moments = _cases(self.group), self._moments
        sigmas = has * spreads_for(self.group, moments, self._by_time)
        information = np.eye(has.shape[1]) + moments[:-1, :-1] * sigmas[:, None] * sigmas[:, :, None]
        scores = -moments[:-1, -1] * sigmas
        means = regular.solve(information, scores[..., None])[..., 0]
        odds = ((means * scores).sum(axis=1) - np.linalg.slogdet(information)[1]) / 2 + prior
        return odds, means * sigmas, sigmas[-1] * np.abs(regular.inverse(information[-1]).diagonal()) ** 0.5

    def bounds(self, errors: Floats) -> Floats:
        """How far from those the true ones may be."""
        means, sigmas = self._alone
        return np.abs(means - errors) + PRICE**0.5 * sigmas

    def alone(self, error: int) -> tuple[float, float]:
        """That error by the fits alone, and its information."""
        means, sigmas = self._alone
        return float(means[error]), float(sigmas[error] ** -2)

    def shows(self, error: int) -> bool:
        means, sigmas = self._alone
        return bool((means[error] / sigmas[error]) ** 2 > PRICE)

    def report(self, lag: float, mount: Floats | float = 0.0) -> dict[str, SensorError]:
        """For the status. It is given the camera's lag and turn that poses cover."""
        errors = np.append(self.calibration.covered_errors[:LAG], lag)
        dim, units, uneven = self.group.dim, np.ones(len(errors)), np.zeros(len(errors))
        errors[MOUNT[dim]] = mount
        if self.shown:  # A gyro's bias is that of the mean step, and is in doubt as far as steps differ.
            mean, square = self._step_rad
            units[GYRO[dim]], uneven[GYRO[dim]] = mean, np.abs(square - mean**2) ** 0.5
        axes = "roll", "pitch", "yaw"
        names = [f"tilt_{axis}_rad" for axis in axes[: 2 * dim - 4]]
        names += [f"{x}_{axis}_rad" for x in ("camera", "gyro") for axis in axes[dim - self.group.dof :]]
        names = ["wheel_scale", *names, "camera_lag_poses", "odometry_noise"]
        noise, most = (
            self.calibration.variance**0.5,
            np.flatnonzero(self._gains >= self._gains.max() - PRICE)[-1],
        )
        covered = np.append(errors * units, noise).tolist()
        bounds = np.append(
            self.bounds(errors) * units + np.abs(errors) * uneven,
            np.append(VARIANCES, np.inf)[most + 1] ** 0.5 - noise,
        ).tolist()
        return {
            name: SensorError(value + 0.0, bound if bound < np.inf else None)
            for name, value, bound in zip(names, covered, bounds, strict=True)
        }

    @property
    def _variance(self) -> float:
        """Tags show it slowly. Jitter shows it at once, but may also be a rough floor."""
        if self.borrowed and (own := self.shown[: -self.borrowed]):  # A quiet drive must not dilute the next.
            return max(replace(self, shown=x, borrowed=0)._variance for x in (own, self.shown))
        gains, steps = self._gains, np.array([each.steps for each in self.shown])
        variance, gain = as_noise(steps @ [x.jitter for x in self.shown] / steps.sum(), steps.sum(), gains)
        priced = gains - PRICE * (VARIANCES > 1)
        price = min(4 * np.log(variance), PRICE)  # Of ruling it out. Slight noise costs less to miss.
        return float(variance if gain > gains.max() - price else VARIANCES[priced.argmax()])

    @cached_property
    def _step_rad(self) -> Floats:
        steps = sum(each.steps for each in self.shown)
        return np.sum([each.steps / steps * each.step_rad for each in self.shown], axis=0)

    @property
    def _by_time(self) -> Floats:
        """A likely bias and lag. A long step or a quiet gyro has more sigmas, a short step more poses."""
        likely = np.zeros(len(likely_errors(self.group)))
        if self.shown and self.step_s:
            step_s = min(max(self.step_s, _SHORTEST_STEP_S), _LONGEST_STEP_S)
            likely[GYRO[self.group.dim]] = _LIKELY_RAD_S * step_s / self._step_rad[0]
            likely[LAG] = _LIKELY_LAG_S / step_s
        return likely

    @cached_property
    def _moments(self) -> Floats:
        return _moments_of(self.group, self.shown)

    @cached_property
    def _gains(self) -> Floats:
        return np.nan_to_num(sum((each.gains for each in self.shown), 0 * VARIANCES), nan=-np.inf)

    @cached_property
    def _alone(self) -> tuple[Floats, Floats]:
        """Each error and its sigma by the fits alone, while the others may be as large as is likely."""
        moments = _moments_of(self.group, self.shown[: len(self.shown) - self.borrowed])
        likely = spreads_for(self.group, moments, self._by_time)
        left = regular.inverse(np.eye(len(likely)) + moments[:-1, :-1] * np.outer(likely, likely)).diagonal()
        shown = np.where(is_known := left < 0.5, 1 - left, np.inf)
        sigmas = np.where(is_known, likely * np.abs(left / shown) ** 0.5, np.inf)
        return likeliest(self.group, moments, self._by_time)[0] / shown, sigmas


def has_mount(group: Group, calibration: Calibration | None) -> bool:
    return calibration is not None and bool(calibration.errors[MOUNT[group.dim]].any())


def pooled(runs: list[Pool]) -> Pool:
    """The first run, with the earlier ones that follow it, back to the likeliest change of the sensors.

    Those count only if together they show an error. Sound sensors before a break vouch for none after it.
    """
    own = runs[0]

    def together(some: list[Pool]) -> Pool:
        return replace(some[-1] if some else own, shown=[shown for run in some for shown in run.shown])

    def evidence(some: list[Pool]) -> float:
        """The sensors may have changed between those too."""
        return max(together(some).evidence, sum(run.evidence for run in some))

    if len(runs) == 1:
        return own
    splits = [(together(runs[:count]), runs[count:]) for count in range(len(runs), 1, -1)]
    splits = [*(split for split in splits if not split[0].calibration.is_sound), (own, runs[1:])]
    best, _ = max(splits, key=lambda split: split[0].evidence + evidence(split[1]))
    return replace(best, borrowed=len(best.shown) - len(own.shown))


def _moments_of(group: Group, shown: list[Shown]) -> Floats:
    size = len(likely_errors(group)) + 1
    return sum((each.moments for each in shown), np.zeros((size, size)))


def _share(odds: Floats, prior: Floats) -> float:
    """Its square grows with the chance of any error. The first case has none.

    A sound sensor's noise often doubles that chance, so only what is beyond that counts.
    """
    chance, before = (1 - float(np.exp(each[0] - np.logaddexp.reduce(each))) for each in (odds, prior))
    if chance > _SURE:
        return 1.0
    if not (excess := chance - 2 * before) > 0:
        return 0.0
    share = (excess / _TAIL) ** 0.5
    return min(int(share * SHARE_STEPS), SHARE_STEPS - 1) / SHARE_STEPS


def likeliest(group: Group, moments: Floats, least: Floats | float = 0.0) -> tuple[Floats, float, float]:
    """The likeliest errors, the χ² that they leave, and what their freedom costs."""
    likely = spreads_for(group, moments, least)
    information = np.eye(len(likely)) + moments[:-1, :-1] * np.outer(likely, likely)
    errors = -likely * regular.solve(information, likely * moments[:-1, -1])
    return errors, moments[-1, -1] + errors @ moments[:-1, -1], np.linalg.slogdet(information)[1]


def least_cost(group: Group, moments: Floats) -> tuple[float, float]:
    """The last two of those. A mount's freedom is dear, so it counts only where it pays for itself."""
    is_kept = np.ones(len(moments))
    is_kept[:-1][MOUNT[group.dim]] = 0
    return min((likeliest(group, x)[1:] for x in (moments * np.outer(is_kept, is_kept), moments)), key=sum)


@cache
def _cases(group: Group) -> tuple[Floats, Floats]:
    """Which errors each has, and the logarithm of its odds."""
    each, mountings = np.full(len(likely_errors(group)), _ROLL_ODDS), (TILT[group.dim], MOUNT[group.dim])
    each[[WHEELS, YAW]], each[LAG] = _USUAL_ODDS, _LAG_ODDS
    has = np.array(list(product((0.0, 1.0), repeat=len(each))))
    for axes in mountings:  # A mounting has no favourite axis.
        has = has[has[:, axes].all(axis=1) | ~has[:, axes].any(axis=1)]
        each[axes] = _ASKEW_ODDS ** (1 / max(len(each[axes]), 1))
    others = np.delete(has, np.r_[mountings], axis=1)
    return has, has @ np.log(each) + np.log(ANY_ODDS) * others.any(axis=1)
