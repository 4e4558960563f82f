"""The readings that a raw piece may have taken in unscreened, if a release up to 0.5.0 cut it again."""

import numpy as np

from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.issued import NO_RANGES, Issued, RawPiece
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.path.times import Times
from driftmap.model.arrays import Ints
from driftmap.model.ranges import ranges_of, within


def stragglers(store: Store, issued: Issued, times: Times, piece: RawPiece) -> Ints:
    """The ranges of the sightings and tilts in its factors that may have come after the first cut."""
    first, last = store.number_from(piece.draft.first), store.number_of(piece.draft.last)
    if last is None:
        return NO_RANGES
    chain = store.tilted(store.chain(first, last))
    seqs = np.append(chain.sightings.seqs, chain.tilts.seqs)
    places = chain.poses.searchsorted(np.append(chain.sightings.poses, chain.tilts.poses))
    is_plain = within(piece.ranges, seqs) & ~np.isin(seqs, np.append(piece.rejected, piece.doubtful))

    def is_late(seq: int, place: int) -> bool:
        if first + place < last:
            return bool(seq > chain.steps.seqs[place])
        return times.taken_s(seq) != times.taken_s(int(store.steps_around(last).min(initial=seq)))

    readings = zip(seqs[is_plain].tolist(), places[is_plain].tolist(), strict=True)
    late = [(seq, place) for seq, place in readings if is_late(seq, place)]
    return ranges_of(sorted(seq for seq, at in late if not stretches.is_summed(store, issued, first + at)))
