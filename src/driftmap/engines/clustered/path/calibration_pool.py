"""What some fits of a robot's path show of its sensors, together.

Each error is either nil or about as large as is likely. The robot is sure of its errors if the cases with
any are likelier than the one with none, which a sound sensor's noise seldom makes them.
"""

from dataclasses import dataclass
from functools import cache, cached_property
from itertools import product
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.path.jitter import VARIANCES, as_noise
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import (
    GYRO,
    LAG,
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
_ASKEW_ODDS = 0.005  # Of an inclinometer, whatever the other sensors do.
PRICE = gate(1, 1e-3)  # In χ²: of any variance but the stated, and of whatever the fits rule out.

Gap = tuple[tuple[int, int], float, float]  # Two tags, how far apart the camera has them, and its variance.


class Shown(NamedTuple):
    """By one fit."""

    moments: Floats  # As in a `Giving`, at the variance that suits it best.
    gains: Floats  # By how much each variance lowers twice the negative log likelihood.
    gaps: list[Gap]  # The first shows a scale best.
    steps: int
    jitter: Floats


@dataclass(frozen=True, eq=False)
class Pool:
    group: Group
    shown: list[Shown]

    @cached_property
    def calibration(self) -> Calibration:
        likely = spreads_for(self.group, self._moments)
        if not self.shown:
            return Calibration(0 * likely, 1.0)
        (has, prior), moments = _cases(self.group), self._moments
        sigmas = has * likely
        information = np.eye(len(likely)) + moments[:-1, :-1] * sigmas[:, None] * sigmas[:, :, None]
        scores = -moments[:-1, -1] * sigmas
        means = regular.solve(information, scores[..., None])[..., 0]
        odds = ((means * scores).sum(axis=1) - np.linalg.slogdet(information)[1]) / 2 + prior
        is_sure = bool(np.logaddexp.reduce(odds[1:]) > odds[0])
        errors = means[np.where(has[:, WHEELS] * has[:, YAW], odds, -np.inf).argmax()]
        yaw_sigma = abs(regular.inverse(information[-1])[YAW, YAW]) ** 0.5
        return Calibration(errors * likely, float(yaw_sigma), self._variance, is_sure)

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

    def report(self, step_rad: Floats, lag: float) -> dict[str, SensorError]:
        """For the status. It is given a step's sigmas of rotation, and the lag that poses cover."""
        errors = np.append(self.calibration.sure_errors[:LAG], lag)
        dim, units = self.group.dim, np.ones(len(errors))
        units[GYRO[dim]] = step_rad
        axes = "roll", "pitch", "yaw"
        names = [f"tilt_{axis}_rad" for axis in axes[: 2 * dim - 4]]
        names += [f"gyro_{axis}_rad" for axis in axes[-len(step_rad) :]]
        names = ["wheel_scale", *names, "camera_lag_poses", "odometry_noise"]
        noise, most = (
            self.calibration.variance**0.5,
            np.flatnonzero(self._gains >= self._gains.max() - PRICE)[-1],
        )
        covered = np.append(errors * units, noise).tolist()
        bounds = np.append(
            self.bounds(errors) * units, np.append(VARIANCES, np.inf)[most + 1] ** 0.5 - noise
        ).tolist()
        return {
            name: SensorError(value + 0.0, bound if bound < np.inf else None)
            for name, value, bound in zip(names, covered, bounds, strict=True)
        }

    @property
    def _variance(self) -> float:
        """Tags show it slowly. Jitter shows it at once, but may also be a rough floor."""
        gains, steps = self._gains, np.array([each.steps for each in self.shown])
        variance, gain = as_noise(steps @ [x.jitter for x in self.shown] / steps.sum(), steps.sum(), gains)
        priced = gains - PRICE * (VARIANCES > 1)
        price = min(4 * np.log(variance), PRICE)  # Of ruling it out. Slight noise costs less to miss.
        return float(variance if gain > gains.max() - price else VARIANCES[priced.argmax()])

    @cached_property
    def _moments(self) -> Floats:
        size = len(likely_errors(self.group)) + 1
        return sum((each.moments for each in self.shown), np.zeros((size, size)))

    @cached_property
    def _gains(self) -> Floats:
        return np.nan_to_num(sum((each.gains for each in self.shown), 0 * VARIANCES), nan=-np.inf)

    @cached_property
    def _alone(self) -> tuple[Floats, Floats]:
        """Each error and its sigma by the fits alone, while the others may be as large as is likely."""
        likely = spreads_for(self.group, self._moments)
        left = regular.inverse(
            np.eye(len(likely)) + self._moments[:-1, :-1] * np.outer(likely, likely)
        ).diagonal()
        shown = np.where(is_known := left < 0.5, 1 - left, np.inf)
        sigmas = np.where(is_known, likely * np.abs(left / shown) ** 0.5, np.inf)
        return likeliest(self.group, self._moments)[0] / shown, sigmas


def likeliest(group: Group, moments: Floats) -> tuple[Floats, float, float]:
    """The likeliest errors, the χ² that they leave, and what their freedom costs."""
    likely = spreads_for(group, moments)
    information = np.eye(len(likely)) + moments[:-1, :-1] * np.outer(likely, likely)
    errors = -likely * regular.solve(information, likely * moments[:-1, -1])
    return errors, moments[-1, -1] + errors @ moments[:-1, -1], np.linalg.slogdet(information)[1]


@cache
def _cases(group: Group) -> tuple[Floats, Floats]:
    """Which errors each has, and the logarithm of its odds."""
    each, tilt = np.full(len(likely_errors(group)), _ROLL_ODDS), TILT[group.dim]
    each[[WHEELS, YAW]], each[tilt], each[LAG] = _USUAL_ODDS, _ASKEW_ODDS**0.5, _LAG_ODDS
    has = np.array(list(product((0.0, 1.0), repeat=len(each))))
    has = has[has[:, tilt].sum(axis=1) != 1]  # A mounting has no favourite axis.
    return has, has @ np.log(each) + np.log(ANY_ODDS) * np.delete(has, tilt, axis=1).any(axis=1)
