"""Finds false sightings with nothing but the robot's own track to go on.

A Gaussian message can't be made robust afterwards, so this runs before a piece is made.
"""

from collections.abc import Callable, Set

import numpy as np

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Fit
from driftmap.model.arrays import Bools, Ints

# Squared sigmas. Real sensors have long tails, and a misread tag is metres off, so the gate is wide.
SIGHTING_GATE = 100.0
_SOFT_GATE = 25.0
_DENSE_TRACK = 8  # Where tags are typically seen this often, one that is seen once or twice is suspect.
_MEDIAN_MISFIT = {2: 1.39, 3: 2.37}


def typical_track(chain: Chain) -> int:
    """How many sightings the typical sighting's landmark has."""
    places = chain.landmarks()[1]
    return int(np.median(np.bincount(places)[places])) if len(places) else 0


def long_track(typical: int) -> int:
    """The fewest sightings that vouch for each other."""
    return max(3, typical // 50) if typical >= _DENSE_TRACK else 1


def stray_sightings(chain: Chain, enough: int, in_view: Set[int], mapped: Callable[[int], bool]) -> Ints:
    """The seqs of short tracks that are to stay out until the map confirms them.

    A misread tag names a landmark that lies elsewhere, at the very spot of one that is being tracked. A short
    track that shows neither sign is in: it is only the first glimpse of a landmark. `in_view` are the
    landmarks that the stretch before was tracking.
    """
    ids, places = chain.landmarks()
    counts = np.bincount(places, minlength=len(ids))
    short = np.flatnonzero(counts < enough)
    if not len(short):
        return np.empty(0, dtype=np.int64)
    seen_from, last = chain.seen_from, len(chain.poses) - 1
    points, variances = chain.sighted(chain.reckoned())
    tracked = counts[places] >= enough
    out = np.zeros(len(places), dtype=np.bool_)
    for place in short:
        own = np.flatnonzero(places == place)
        near = tracked & (np.abs(seen_from - seen_from[own[0]]) <= 5)
        apart = ((points[near] - points[own[0]]) ** 2).sum(axis=1)
        on_another_tag = (apart < 2 * (variances[near] + variances[own[0]])).any()
        reach = 3 * len(own) + 2  # A true track is short only where the stretch's end cuts it off.
        leaving = seen_from[own[-1]] <= reach and int(ids[place]) in in_view
        arriving = seen_from[own[0]] >= last - reach and len(own) > 1
        out[own] = on_another_tag or (not leaving and not arriving and mapped(int(ids[place])))
    return chain.sightings.seqs[out & ~chain.sightings.trusted]


def outlying_sightings(fit: Fit) -> Bools:
    """Settle the fit robustly, and say which sightings are far from their landmark's track."""
    misfits = fit.misfits()
    if (seen := fit.chain.sightings).trusted.all():
        return np.zeros(len(seen), dtype=np.bool_)
    for step in range(8):
        # Before the first step the misfits are mostly odometry's drift, so the scale starts wide.
        scale = max(1.0, float(np.median(misfits)) / _MEDIAN_MISFIT[fit.group.dim])
        fit.weights = 1 / np.maximum(1.0, misfits / (_SOFT_GATE * scale)) ** 2
        fit.settle_alone(0.0, max_steps=1)
        before, misfits = misfits, fit.misfits()
        undecided = (misfits > _SOFT_GATE) & (np.abs(np.log((misfits + 1) / (before + 1))) > 0.05)
        if step and not undecided.any():
            break
    fit.weights = np.ones(len(misfits))
    return ~seen.trusted & ((misfits > SIGHTING_GATE * scale) | (seen.polar & (seen.values[:, 0] <= 0)))
