"""Finds the terms that a robot keeps, and that a sum has at the wrong place: see `evidence/misplaced.py`."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from driftmap.engines.clustered.evidence.misplaced import Places
from driftmap.engines.clustered.recovery.keeping import CUSTODIANS_TURN, KeptTerms
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.held import shape_of_term
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.ranges import without


class SecondPlaces:
    def __init__(self, holdings: Holdings, kept: KeptTerms) -> None:
        self._holdings, self._kept = holdings, kept
        # By tag: the seqs whose terms it has read, and those that name the tag, with their bodies and turns.
        self._read = defaultdict[int, Coverage](Coverage)
        self._terms = defaultdict[int, dict[Shape, tuple[bytes, int]]](dict)

    def misplaced(self, places: Sequence[Places]) -> Iterator[tuple[bytes, int]]:
        """Each with its turn."""
        sums = self._holdings.sums
        for each in places:
            shares = (sums[name].shape(side).share for name, side in each.hosts if name in sums)
            summed, terms = Coverage.of_all([x.account.ranges for x in shares]), self._terms[each.tag]
            self._read_up(each.tag, summed)
            held = (term for term in terms if summed.has_all(term.share.account.ranges.tolist()))
            yield from (terms[term] for run in each.misplaced(held) for term in run)

    def _read_up(self, tag: int, summed: Coverage) -> None:
        for owner in summed.sizes:
            if not len(seqs := without(summed.ranges(owner), self._read[tag].ranges(owner))):
                continue
            (unread := Coverage()).take(rows := [[owner, *pair] for pair in seqs.tolist()])
            self._read[tag].take(rows)
            for copy in self._kept.between(owner, int(seqs.min()), int(seqs.max())):
                for body in copy.bodies if copy.turn < CUSTODIANS_TURN else ():
                    _, head, share = Addressed.from_bytes(body)
                    if tag in share.table.landmarks and unread.has_all(share.account.ranges.tolist()):
                        self._terms[tag][shape_of_term(share, head.dim)] = body, copy.turn
