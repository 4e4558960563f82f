"""The stretch of a path over which a sensor pulls hardest on the poses.

A sound sensor's pulls add up to noise over any stretch. The sum is the score of an offset that all of the
stretch's measurements share, so its square over its variance is a χ².
"""

from typing import NamedTuple

import numpy as np

from driftmap.model.arrays import Floats

_TIE = 15.0  # Odds of 2,000 to 1.
_LONGEST_TIE = 3  # Times the hardest.
_UNFELT = 1e-2  # The variance of a pull that is only rounding.


class Pull(NamedTuple):
    chi2: float
    first: int  # The ends of all the stretches that tie with the hardest.
    stop: int
    offset: Floats  # By axis, for each pose between those. It is on one axis.


def hardest(pulls: Floats) -> Pull:
    """Of pulls by pose and axis: each the true one, and then samples of what noise would give.

    The stretches' lengths go up by √2, and those of one length overlap by three quarters.
    """
    count, dof, _ = pulls.shape
    if not pulls.any():
        return Pull(0.0, 0, 0, np.zeros(dof))
    sums, columns = np.cumsum(np.pad(pulls, ((1, 0), (0, 0), (0, 0))), axis=0), []
    lengths = np.rint(2 ** np.arange(0, np.log2(count) + 0.5, 0.5)).clip(max=count).astype(np.int64)
    for length in np.unique(lengths).tolist():
        starts = np.append(np.arange(0, count - length, max(length // 4, 1)), count - length)
        true, drawn = np.split(sums[starts + length] - sums[starts], [1], axis=2)
        squares = np.einsum("nak,nak->na", drawn, drawn) / drawn.shape[2]
        columns.append((starts, starts + length, true[..., 0], squares + _UNFELT))
    firsts, stops, totals, variances = map(np.concatenate, zip(*columns, strict=True))
    chi2 = np.nan_to_num(totals**2 / variances)
    at, axis = np.unravel_index(chi2.argmax(), chi2.shape)
    ties = (chi2[:, axis] >= chi2[at, axis] - _TIE) & (firsts < stops[at]) & (stops > firsts[at])
    ties &= stops - firsts <= _LONGEST_TIE * (length := stops[at] - firsts[at])
    first, stop = int(firsts[ties].min()), int(stops[ties].max())
    offset = totals[at, axis] / variances[at, axis] * length / (stop - first)
    return Pull(float(chi2[at, axis]), first, stop, offset * np.eye(dof)[axis])
