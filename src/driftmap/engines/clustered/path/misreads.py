"""Finds the sightings whose id was misread: they are at the very spot of another tag that is being tracked.

They are found with no fit, so those that share an id can't pass for a track, or bend the fit that tests them.
"""

from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.chain import motion
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.path.screening import OTHER_SPOT_M, SHORTEST_TRACK, glimpses, is_quiet
from driftmap.gaussian.gate import gate
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints

_LOOKS = 30  # Poses with sightings, on each side, that a sighting is compared with.
# Squared distances, in variances. The wider holds if the tracked tag is missing from that look.
_SAME_SPOT, _IN_ITS_PLACE = 2.0, 10.0
_RARER = 8  # How many times more often the tracked tag is seen at the spot.
_BESIDE_ALARM = 1e-4  # The share of misreadings that pass for a neighbour, and are left to the judge.


def misread(chain: Chain) -> Bools:
    points, variances = chain.sighted(motion.reckon(chain.steps.values), np.arange(len(chain.sightings)))
    looks = np.cumsum(np.diff(chain.seen_from, prepend=0) > 0, dtype=np.int64)
    hosts = _hosts(np.ascontiguousarray(points), variances, looks, chain.tracks, glimpses(chain))
    out = hosts >= 0
    return out & ~_beside(chain, hosts) if out.any() else out


def _beside(chain: Chain, hosts: Ints) -> Bools:
    """The sightings with one id that together lie off the tag that they were taken for: a neighbour's."""
    seen, dim, out = chain.sightings, chain.group.dim, np.zeros(len(hosts), dtype=np.bool_)
    rest = chain.keeping(hosts < 0)
    is_tested = (hosts >= 0) & np.isin(chain.landmarks[hosts], rest.landmarks)
    if not is_tested.any() or not is_quiet(fit := Fit.reckoned(rest).settled(pinned=True).fit):
        return out
    renamed = replace(chain, sightings=replace(seen, landmarks=chain.landmarks[hosts])).keeping(is_tested)
    rows, at = fit.restricted(renamed).sighting_rows[:, :, -dim - 1 :], np.flatnonzero(is_tested)
    for alike in batches(chain.tracks[at] * len(chain.landmarks) + hosts[at]):
        slopes, residuals = np.split(rows[alike].reshape(-1, dim + 1), [dim], axis=1)
        explained = slopes @ np.linalg.lstsq(slopes, residuals)[0]
        out[at[alike]] = (explained**2).sum() > gate(dim, _BESIDE_ALARM)
    return out


@kernel
def _hosts(points: Floats, variances: Floats, looks: Ints, tracks: Ints, glimpsed: Bools) -> Ints:
    """By sighting: the track at whose spot it is, or -1."""
    out, counts, reach = (
        np.full(len(looks), -1),
        np.zeros(tracks.max() + 1),
        np.zeros(tracks.max() + 1),
    )
    for row in range(len(looks)):
        first = np.searchsorted(looks, looks[row] - _LOOKS)
        stop = np.searchsorted(looks, looks[row] + _LOOKS + 1)
        counts[:], reach[:] = 0, _IN_ITS_PLACE
        for other in range(first, stop):
            if looks[other] == looks[row] and tracks[other] != tracks[row]:
                reach[tracks[other]] = _SAME_SPOT * glimpsed[row]
        for other in range(first, stop):
            square, variance = 0.0, variances[row] + variances[other]
            for axis in range(points.shape[1]):
                square += (points[row, axis] - points[other, axis]) ** 2
            if tracks[other] == tracks[row]:
                counts[tracks[other]] += square < _IN_ITS_PLACE * variance
            elif variance < OTHER_SPOT_M**2:  # A rougher sighting has no spot.
                counts[tracks[other]] += square < min(reach[tracks[other]] * variance, OTHER_SPOT_M**2)
        own, counts[tracks[row]] = counts[tracks[row]], 0
        if counts.max() >= (SHORTEST_TRACK if glimpsed[row] else _RARER * own):
            out[row] = counts.argmax()
    return out
