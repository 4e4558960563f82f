"""Odometry whose poses each have an error of their own, as a scan matcher's do."""

import numpy as np
from scipy.ndimage import maximum_filter1d, median_filter, percentile_filter, uniform_filter1d

from driftmap.model.arrays import Floats

_WINDOW = 41  # Messages.


def step_errors(moves: Floats, gaps_s: Floats, least: float) -> Floats:
    """By pose: the sigma that jitter gives any step from it, on the worst axis. It is zero if under `least`.

    Uneven stamps only move a pose along the path, so poses must also leave the line between their neighbours.
    """
    if 2 * len(moves) < _WINDOW:
        return np.zeros(len(moves) + 1)
    chords = moves[:-1] + moves[1:]
    asides = moves[:-1] - chords * (gaps_s[:-1] / (gaps_s[:-1] + gaps_s[1:]))[:, None]
    shares = np.vecdot(moves[:-1], chords) / np.maximum(np.vecdot(chords, chords), np.finfo(float).tiny)
    off_line = np.linalg.norm(moves[:-1] - chords * shares.clip(0, 1)[:, None], axis=1)
    flips = np.vecdot(asides, np.roll(asides, 1, axis=0))  # A real bend lasts, and jitter changes sides.
    is_rough = (median_filter(flips, _WINDOW) < 0) & (percentile_filter(off_line, 75, _WINDOW) > least / 4)
    # An aside has 1.5 times the variance of a pose, and a step twice.
    sigmas = np.sqrt(uniform_filter1d(asides**2, _WINDOW, axis=0).max(axis=1).clip(0) * 2 / 1.5)
    return np.pad(maximum_filter1d(sigmas * (is_rough & (sigmas > least)), _WINDOW), 1, "edge")
