"""Where a piece of path ends."""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.candidate import MOST_LANDMARKS, is_lost
from driftmap.engines.clustered.path.issued import Issued, among
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.summing import FEW_SIGHTINGS
from driftmap.model.ranges import merged, within

# Where a piece ends depends on the log alone, unless measurements pause. So a life that issues a path again
# cuts it as the last one did, and a belief can take up the second segmentation where the first one ends.
PIECE_POSES, PIECE_S = 300, 15.0  # The second is by the measurements' own times.
LONGEST_POSES = 2400  # Of one that stands, or creeps, until it has a frame's worth of tags.
LATE_S = 2.0  # A piece is issued that long after its time is up, even if the log has not got so far.
LAG_POSES = 30  # A cut stays this far behind the newest pose, to see which glimpsed tags go on.
_MOST_NEW_LANDMARKS = 9  # Of a piece, whose bytes grow with the square of its landmarks.
_FIRST_LOOK = 4  # Poses within which a landmark counts as being in view from the start.
_CROWD = 48  # Among fewer landmarks, one that is sighted once is taken for a misread id, and ends nothing.


def share_of_piece(robot: int, first: int) -> float:
    """The first is shorter, or robots that start together would all issue at the same moments."""
    return 1.0 if first else 1 - 0.6 * (robot * 0.618034 % 1)


def framing_end(store: Store, first: int, last: int, limit: int) -> int:
    """A piece that opens summed path with too few tags for a frame goes on to more, if the log does."""
    dim = store.group.dim
    if not 0 < (store.chain(first, last).track_lengths >= FEW_SIGHTINGS).sum() < dim:
        return last
    chain = store.chain(first, min(first + LONGEST_POSES, limit))
    arrivals = np.sort(chain.seen_from[np.unique(chain.tracks, return_index=True)[1]])
    return min(first + int(arrivals[dim - 1]) + PIECE_POSES, limit) if len(arrivals) >= dim else last


def natural_end(chain: Chain, issued: Issued, is_summed: bool) -> int:
    """The place at which its odometry does not hold, or by which it has met enough landmarks."""
    if not len(chain.sightings):
        return len(chain.steps)
    seqs = chain.steps.seqs
    holds = ~(is_lost(chain) | among(issued.rejected, seqs) | among(issued.doubtful, seqs))
    end = stretches.unbroken(holds & within(issued.summed, seqs) if is_summed else holds, 0)[1]
    if len(chain.landmarks) > _MOST_NEW_LANDMARKS:
        _, rows = np.unique(chain.tracks, return_index=True)
        is_track = (chain.track_lengths > 1) | (len(chain.landmarks) > _CROWD)
        arrivals = np.sort(chain.seen_from[rows[is_track]])
        # No cut makes those that are in view from the start any fewer.
        allowed = min(int(arrivals.searchsorted(_FIRST_LOOK)) + _MOST_NEW_LANDMARKS, MOST_LANDMARKS)
        end = min([end, *(arrivals[allowed : allowed + 1] - 1).tolist()])
    return max(end, 0)


def at_an_end_pin(store: Store, issued: Issued, first: int, last: int) -> tuple[int, bool]:
    """Whether late readings from those summed poses bear on a pin at an end of summed path; and up to where.

    A prior or raw path hangs from such a pin. A term could get to a robot without the pin's new conditional,
    and all of that would then be turned. A record and its own pin wait for each other.
    """
    chain = store.chain(first, last)
    if not (issued.has(chain.steps.seqs).all() and issued.has(store.steps_around(first)[:1]).all()):
        return last, False
    windows = [basis[:2] for pin, basis in issued.conditionals.items() if pin in basis[:2]]
    bears = within(merged(np.array(windows, dtype=np.int64).reshape(-1, 2)), chain.poses)
    return first + int(np.append(bears == bears[0], False).argmin()) - 1, bool(bears[0])


def before_arrivals(chain: Chain) -> int:
    """The last place that leaves a tag which has only just come into view to the next piece."""
    last = len(chain.steps)
    arrivals = chain.seen_from[np.unique(chain.tracks, return_index=True)[1]]
    for end in range(last, max(last - 2 * LAG_POSES, last // 2) - 1, -1):
        counts = np.bincount(chain.tracks[chain.seen_from <= end], minlength=len(arrivals))
        if not ((counts > 0) & (counts < FEW_SIGHTINGS) & (arrivals > end - LAG_POSES)).any():
            return end
    return last
