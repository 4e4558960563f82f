"""The readings that a raw piece may have taken in unscreened, if a release up to 0.5.0 cut it again."""

from functools import cache, partial

import numpy as np

from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.cuts import LAG_POSES
from driftmap.engines.clustered.path.issued import NONE, Issued, RawPiece
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.times import Times
from driftmap.model.arrays import Ints
from driftmap.model.ranges import within

_PAUSE_S = 1.25  # A little under the gap that counts as one, if a client posts every second.


def stragglers(store: Store, issued: Issued, times: Times, piece: RawPiece) -> Ints:
    """The seqs of the sightings and tilts in its factors that may have come after their pose was first cut.

    That takes a pause, or a log that has gone some way beyond the pose.
    """
    first, last = store.number_from(piece.draft.first), store.number_of(piece.draft.last)
    if last is None:
        return NONE
    opening, end = store.run_of(last)
    start = max(first - 1, opening)
    chain = store.tilted(store.chain(start, min(last + LAG_POSES, end)))
    seqs = np.append(chain.sightings.seqs, chain.tilts.seqs)
    is_plain = within(piece.ranges, seqs) & ~np.isin(seqs, np.append(piece.rejected, piece.doubtful))
    if not is_plain.any():
        return NONE
    places = chain.poses.searchsorted(np.append(chain.sightings.poses, chain.tilts.poses))
    reached = np.append(chain.seqs.min(), chain.steps.seqs)  # The seq that brought each pose.
    is_late = reached.searchsorted(seqs) > places + LAG_POSES
    is_late |= times.all_taken_s(seqs) - times.all_taken_s(reached)[places] > _PAUSE_S
    late = zip(seqs[is_plain & is_late].tolist(), places[is_plain & is_late].tolist(), strict=True)
    is_summed = cache(partial(stretches.is_summed, store, issued))
    return np.array(sorted(seq for seq, place in late if not is_summed(start + place)), dtype=np.int64)
