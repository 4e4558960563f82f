"""Where a stretch is cut into pieces, before any pose is promoted."""

import numpy as np

from driftmap.engines.clustered.path.chain import Chain

_MAX_NEW_LANDMARKS = 9  # A piece's bytes grow with the square of its landmarks.
_MAX_BEND = 0.05  # Radians of odometry's sigma. A piece that can bend further is too far from linear.
_FIRST_LOOK = 4  # Poses within which a landmark counts as being in view from the start.


def natural_cuts(chain: Chain, long_track: int) -> list[int]:
    """Places in the chain, its first and last included. A cut never moves when the chain grows much later.

    Tracks shorter than `long_track` may be misread tags, and don't count.
    """
    group, last = chain.group, len(chain.poses) - 1
    turn_variances = (1 / np.einsum("nii->ni", chain.steps.roots)[:, group.dim :] ** 2).max(axis=1)
    bend = np.concatenate([[0.0], np.cumsum(turn_variances)])
    places = chain.landmarks()[1]
    counted = np.bincount(places)[places] >= long_track
    seen_from, places = chain.seen_from[counted], places[counted]
    cuts = [0]
    while cuts[-1] < last:
        start = cuts[-1]
        stop = int(np.searchsorted(bend, bend[start] + _MAX_BEND**2, side="right")) - 1
        ahead = slice(*np.searchsorted(seen_from, [start + 1, stop + 1]))
        if min(ahead.stop - ahead.start, len(chain.landmarks()[0])) > _MAX_NEW_LANDMARKS:
            arrivals = np.sort(seen_from[ahead][np.unique(places[ahead], return_index=True)[1]])
            at_once = int(np.searchsorted(arrivals, start + _FIRST_LOOK, side="right"))
            in_view = min(at_once, 2 * _MAX_NEW_LANDMARKS)
            if len(arrivals) > in_view + _MAX_NEW_LANDMARKS:
                stop = int(arrivals[in_view + _MAX_NEW_LANDMARKS]) - 1
        cuts.append(max(stop, start + 1))
    return cuts if last else [0, 0]
