"""Finds two tags with one id that are so near each other that no one sighting jumps far from the last.

A fit lies between them, and its residuals for that id fall in two heaps that are visited by turns.
"""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.easing import suspect_fit
from driftmap.engines.clustered.sensors.screening.screening import SHORTEST_TRACK, STEADY_ROWS
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats

_APART_SIGMAS = 6.0  # Of the heaps' own scatter. Halving one heap of any shape gives less.
_ROUNDS = 3


def near_twins(chain: Chain) -> Bools:
    """The sightings of both."""
    out, dim = np.zeros(len(chain.sightings), dtype=np.bool_), chain.group.dim
    rows = np.nan_to_num(suspect_fit(chain, pinned=True).fit.sighting_rows[:, :, -dim - 1 :])
    for own in batches(chain.tracks):
        is_noisy = (rows[own, :, -1] ** 2).mean() > 2
        out[own] = is_noisy and _is_two_heaps(rows[own, :, :-1], rows[own, :, -1])
    return out


def _is_two_heaps(slopes: Floats, residuals: Floats) -> bool:
    """Both are whitened, and in the order of the sightings."""
    pulls = np.einsum("nij,ni->nj", slopes, residuals)
    is_second = pulls @ np.linalg.svd(pulls, full_matrices=False)[2][0] > 0
    for _ in range(_ROUNDS):
        if is_second.all() or not is_second.any():
            return False
        spots = [
            np.linalg.lstsq(np.vstack([*slopes[heap]]), residuals[heap].ravel())[0]
            for heap in (~is_second, is_second)
        ]
        misfits = np.array([((residuals - slopes @ spot) ** 2).sum(axis=1) for spot in spots])
        is_second = misfits[1] < misfits[0]
    fewer, turns = min(is_second.sum(), (~is_second).sum()), np.count_nonzero(np.diff(is_second))
    is_steady = fewer * STEADY_ROWS > len(slopes) and turns > max(2 * SHORTEST_TRACK, fewer / 4)
    scatter = max(misfits.min(axis=0).mean() / slopes.shape[1], 1.0)
    apart = np.median(((slopes @ (spots[1] - spots[0])) ** 2).sum(axis=1))
    return bool(is_steady and apart > _APART_SIGMAS**2 * scatter)
