"""Whether a chain that is linearised at one fit still serves a belief that has it at another.

An owner linearises a piece where the path around puts its tags. A peer may hold the piece without that path,
and then has a barely seen tag wherever its one or two sightings say.
"""

import numpy as np

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.gaussian import regular
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Floats

MOST_MOVE = 0.015  # Of a landmark, over its range. A sigma across the ray goes with the range.
_MOST_GAIN, _MOST_STRAY_M = 1.024, 0.004  # What rounding leaves of the 5% margin, and of the centimetre.


def serves(
    linearised: Fit, believed: Fit, arms_m: Floats | float = np.inf, moves: Floats | None = None
) -> bool:
    """Both are of one chain, and in one frame. Each landmark's stated ellipse turns on an arm that long.

    `moves` are the landmarks' against what they are stated from, unless that is the frame.
    """
    ranges = ranges_m(linearised)
    if not (np.abs(ranges_m(believed) - ranges) <= MOST_MOVE * ranges).all():
        return False
    # A move across the ray keeps the range, but turns the ellipse, and costs d² / 2 ranges along it.
    moves = believed.points - linearised.points if moves is None else moves
    stated, moves_m = information(linearised), np.linalg.norm(moves, axis=1)
    whiten = regular.inverse(regular.cholesky(information(believed) + TINY * np.eye(stated.shape[-1])))
    gains = np.sqrt(np.linalg.eigvalsh(whiten @ stated @ whiten.mT)[:, -1])
    least, most = np.sqrt(np.maximum(np.linalg.eigvalsh(stated)[:, [0, -1]], TINY)).T
    gains = np.maximum(gains, 1 + (most / least - least / most) / 2 * moves_m / arms_m)
    return bool((gains < _MOST_GAIN).all() and (moves_m**2 / (2 * ranges) < _MOST_STRAY_M).all())


def information(fit: Fit) -> Floats:
    """By landmark, that of its sightings."""
    dim = fit.chain.group.dim
    slopes, total = fit.sighting_rows[:, :, -dim - 1 : -1], np.zeros((len(fit.points), dim, dim))
    np.add.at(total, fit.chain.tracks, slopes.mT @ slopes)
    return total


def ranges_m(fit: Fit) -> Floats:
    """By landmark, the mean of those from which it is seen."""
    chain = fit.chain
    ranges = np.linalg.norm(fit.points[chain.tracks] - fit.poses[chain.seen_from, : chain.group.dim], axis=1)
    return np.bincount(chain.tracks, ranges) / chain.track_lengths
