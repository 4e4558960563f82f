"""Finds the sightings whose id was misread: they are at the very spot of another tag that is being tracked.

It needs no fit, so misreadings that share an id can't pass for a track, or bend the fit that would test them.
"""

import numpy as np

from driftmap.engines.clustered.chain import motion
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.screening import OTHER_SPOT_M, SHORTEST_TRACK, glimpses
from driftmap.gaussian.kernel import kernel
from driftmap.model.arrays import Bools, Floats, Ints

_LOOKS = 30  # Poses with sightings, on each side, that a sighting is compared with.
# Squared distances, in variances. The wider holds if the tracked tag is missing from that look.
_SAME_SPOT, _IN_ITS_PLACE = 2.0, 10.0
_RARER = 8  # How many times more often the tracked tag is seen at the spot.


def misread(chain: Chain) -> Bools:
    points, variances = chain.sighted(motion.reckon(chain.steps.values), np.arange(len(chain.sightings)))
    looks = np.cumsum(np.diff(chain.seen_from, prepend=0) > 0, dtype=np.int64)
    return _misread(np.ascontiguousarray(points), variances, looks, chain.tracks, glimpses(chain))


@kernel
def _misread(points: Floats, variances: Floats, looks: Ints, tracks: Ints, glimpsed: Bools) -> Bools:
    out, counts, reach = (
        np.zeros(len(looks), np.bool_),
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
        out[row] = counts.max() >= (SHORTEST_TRACK if glimpsed[row] else _RARER * own)
    return out
