"""Noise by axis: from scatter, or from a message's covariance, than which it is in no direction tighter."""

import numpy as np
from scipy.optimize import nnls

from driftmap.model.arrays import Bools, Floats

# Drivers state no variance as zero, and an axis that they don't measure as a huge one.
MOST_VARIANCE = 100.0
_MEDIAN_OF_NORMAL = 0.6745
_BAND = 1.25  # The longest range in a band, over the shortest.
_FEWEST = 15  # Errors in a band, so that its median outvotes a few false looks.
_GROSS = 5  # Sigmas. A look that is so far off, and by more than its band is wide, is false.
_AMPLE = 50  # So many errors show a band's noise, and more are likely to be of one spot.


def scatter_m(errors: Floats) -> float:
    """The sigma of their worst axis. A few large ones don't count."""
    return float(np.median(np.abs(errors), axis=0).max() / _MEDIAN_OF_NORMAL) if len(errors) else 0.0


def growth_of(errors: Floats, ranges_m: Floats, least_m: float) -> Floats:
    """The variance, as a polynomial in the squared range. A tag's depth blurs as that square."""
    is_noise = np.abs(errors).max(axis=1) <= np.maximum((_BAND - 1) * ranges_m, _GROSS * scatter_m(errors))
    order = np.flatnonzero(is_noise)[ranges_m[is_noise].argsort(kind="stable")]
    errors, ranges_m, first, rows = errors[order], ranges_m[order], 0, []
    while first < len(errors):
        stop = max(int(ranges_m.searchsorted(_BAND * ranges_m[first])), first + _FEWEST)
        band = slice(first, first := stop if stop + _FEWEST <= len(errors) else len(errors))
        powers = np.median(ranges_m[band]) ** np.array([4.0, 2.0, 0.0])
        rows.append([scatter_m(errors[band]) ** 2, np.sqrt(min(len(errors[band]), _AMPLE)), *powers])
    if len(rows) < 2:
        return np.array([0, 0, scatter_m(errors) ** 2])
    variances, weights, powers = np.split(np.array(rows), [1, 2], axis=1)
    fitted = np.full_like(variances, variances.max())
    for _ in range(5):  # Each band's figure is as unsure as it is large.
        scales = weights / fitted.clip(least_m**2)
        fitted = powers @ (terms := nnls(powers * scales, (variances * scales)[:, 0])[0])[:, None]
    return np.asarray(terms)


def is_variance(variances: Floats) -> Bools:
    """As opposed to a placeholder."""
    return (variances > 0) & (variances < MOST_VARIANCE)


def of_speeds(covariance: Floats) -> list[float]:
    """Each grows by its correlations, so that what is added to the covariance is diagonally dominant."""
    variances = covariance[::7].copy()
    if np.count_nonzero(covariance) > np.count_nonzero(variances):
        axes, stated = _stated(covariance, 6)
        sigmas = np.sqrt(variances[axes])
        variances[axes] = _capped(variances[axes] * np.abs(stated / np.outer(sigmas, sigmas)).sum(axis=1))
    return list(variances.tolist())


def of_a_position(covariance: Floats) -> list[float]:
    """Each is that of the worst direction, which for a camera is the line of sight."""
    variances = covariance[::7].copy()
    if np.count_nonzero(covariance) > np.count_nonzero(variances):
        axes, stated = _stated(covariance, 3)
        variances[axes] = _capped(np.linalg.eigvalsh(stated)[-1:])
    return list(variances.tolist())


def _stated(covariance: Floats, count: int) -> tuple[Bools, Floats]:
    """Which of the first axes have a variance, and their covariance, with no correlation beyond one."""
    axes = is_variance(covariance[::7]) & (np.arange(6) < count)
    stated, sigmas = covariance.reshape(6, 6)[axes][:, axes], np.sqrt(covariance[::7][axes])
    return axes, np.nan_to_num(stated).clip(-np.outer(sigmas, sigmas), np.outer(sigmas, sigmas))


def _capped(variances: Floats) -> Floats:
    return np.minimum(variances, np.nextafter(MOST_VARIANCE, 0))
