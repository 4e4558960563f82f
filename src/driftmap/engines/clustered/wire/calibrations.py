"""A raw piece's columns on calibration: its owner's estimate, and how its factor yields to each error."""

import numpy as np

from driftmap.gaussian.calibration import Calibration, likely_errors
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats, Ints

_ERROR_STEPS, _SLOPE_STEPS = 256, 16  # In a likely error, and in the sigma by which one moves a factor.
_LIKELY = {len(likely): likely for likely in map(likely_errors, GROUPS.values())}


def write(calibration: Calibration, slopes: Floats | None) -> list[Ints]:
    errors, yaw_sigma, variance, is_sure = calibration
    likely = _LIKELY[len(errors)]
    head = np.append(errors / likely * _ERROR_STEPS, [-2 * np.log2(yaw_sigma), variance - 1, is_sure])
    steps = np.empty(0) if slopes is None else slopes * likely * _SLOPE_STEPS
    return [np.rint(column).astype(np.int64) for column in (head, steps)]


def read(group: Group, head: Ints, steps: Ints) -> tuple[Calibration, Floats | None]:
    likely, (known, excess, is_sure) = likely_errors(group), head[-3:].tolist()
    calibration = Calibration(
        head[:-3] * likely / _ERROR_STEPS, 2 ** (-known / 2), excess + 1.0, bool(is_sure)
    )
    return calibration, steps.reshape(-1, len(likely)) / likely / _SLOPE_STEPS if len(steps) else None
