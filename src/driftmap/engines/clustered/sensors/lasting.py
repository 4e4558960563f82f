"""Noise that lasts from one look at a tag to the next, so that many looks say little more than a few."""

from statistics import median_low

import numpy as np

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Floats

_SHORTEST_TRACK = 16
_BY_CHANCE = 3.0  # Sigmas of a correlation.
_SHOWN = 2.0  # In variance.
_LEFT = 0.5  # Of the stated variance of a mean. A cautious camera's residuals last too, but leave a tenth.


def lasting_in(fit: Fit) -> int:
    """The variance of the mean of many sightings over the stated, and at least 1. The typical track decides.

    With a correlation of r from each to the next, that is (1 + r) / (1 − r) times each one's. The fit takes
    up much of the slow noise. So once the residuals show that noise lasts, r comes from how little each
    differs from the next, beside its stated variance.
    """
    chain, lengths = fit.chain, fit.chain.track_lengths
    if not (is_long := lengths >= _SHORTEST_TRACK).any():
        return 1
    order = np.argsort(chain.tracks, kind="stable")
    tracks, residuals = chain.tracks[order], fit.sighting_rows[order, :, -1]
    products = (residuals[1:] * residuals[:-1]).sum(axis=1) * (tracks[1:] == tracks[:-1])
    shared = np.bincount(tracks[1:], products, len(lengths))[is_long]
    squares = np.bincount(tracks, np.square(residuals).sum(axis=1))[is_long]
    counts = lengths[is_long] * chain.group.dim
    correlations, variances = shared / (squares + TINY), np.minimum(squares / counts, 1)
    # Chance moves the logarithm of that factor as far at any correlation (Fisher's transformation).
    least = _factor(correlations) * np.exp(-2 * _BY_CHANCE / counts.sum() ** 0.5)
    if median_low(least) < _SHOWN or median_low(variances * least) < _LEFT:
        return 1
    return int(median_low(_factor(1 - (1 - correlations) * variances).clip(max=lengths[is_long])))


def _factor(correlations: Floats) -> Floats:
    return (1 + correlations) / (1 - correlations + TINY)
