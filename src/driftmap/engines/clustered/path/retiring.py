"""Sums path that went raw, once the reason has gone.

The owner takes back a piece's worth of its records, and issues those poses as if they were new. If that makes
no term, nothing has changed, and they wait as long again as they are old. Poses that records name get
conditionals. Peers keep the withdrawn records as relics until they hold the sum. That sum is sealed, so
that a belief can do without it until the conditionals have come too.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np

from driftmap.engines.clustered.path import stretches
from driftmap.engines.clustered.path.cuts import LAG_POSES, LONGEST_POSES, PIECE_POSES
from driftmap.engines.clustered.path.issued import NO_RANGES, NONE, Issued, RawPiece, overlap, united
from driftmap.engines.clustered.path.planner import Planner
from driftmap.model.ranges import merged, ranges_of, without

_TRIES = 2  # With each new piece, so that old path is summed faster than new path is driven.

IsRipe = Callable[[RawPiece], bool]  # Whether the rest of the map lets it be summed.


class Retirement:
    def __init__(self) -> None:
        self._waiting = np.empty(
            (0, 3), dtype=np.int64
        )  # Two pose ids, and the number of the pose to wait for.

    def step(self, planner: Planner, is_ripe: IsRipe) -> None:
        store, issued = planner.store, planner.issued
        shared = max(issued.summed[-1:, 1].max(initial=-1), issued.raw[-1:, 1].max(initial=-1))
        if planner.view.is_noisy or shared > planner.last_seq:
            return
        self._waiting = self._waiting[self._waiting[:, 2] > store.newest]
        for _ in range(_TRIES):
            if not (old := [*self._next(planner, is_ripe)]):
                return
            first, last = old[0].draft.first, old[-1].draft.last
            if not issued.has(store.steps_around(store.number_from(last))).all():
                return  # It has only just been cut.
            if not _retired(planner, old):
                due = 2 * store.newest - store.number_from(first)
                self._waiting = np.vstack([self._waiting, [first, last, due]])

    def _next(self, planner: Planner, is_ripe: IsRipe) -> Iterator[RawPiece]:
        """The oldest records in a row that are worth a try."""
        store, issued, first, last, tags = planner.store, planner.issued, None, 0, NONE
        spans = np.array([(x.draft.first, x.draft.last) for x in issued.pieces], dtype=np.int64).reshape(
            -1, 2
        )
        for at in np.flatnonzero(~overlap(spans, merged(self._waiting[:, :2]))).tolist():
            if not (_may_be_summed(issued, piece := issued.pieces[at]) and is_ripe(piece)):
                continue
            start, stop = map(store.number_from, spans[at].tolist())
            most = PIECE_POSES + LAG_POSES if len(tags) > store.group.dim else LONGEST_POSES
            if first is None:
                is_open = start > store.run_of(start)[0] + 1 and not stretches.is_summed(
                    store, issued, start - 1
                )
                if is_open and len(piece.landmarks) == 1:
                    continue  # It may be the fringe of a gap, and would keep the path after it raw.
                first = start
            elif start > last + 1 or stop > min(first + most - 1, store.run_of(first)[1]):
                return
            last, tags = stop, united(tags, piece.landmarks)
            yield piece


def _may_be_summed(issued: Issued, piece: RawPiece) -> bool:
    """It has tags, or is one step of summed path; and no sum out of reach can have it."""
    is_joint = piece.draft.first == piece.draft.last and piece.draft.last in issued.conditionals
    if not ((len(piece.landmarks) or is_joint) and len(piece.ranges)):
        return False
    return bool(piece.ranges[0, 0] > issued.backlog and not overlap(piece.ranges, issued.lost).any())


def _retired(planner: Planner, old: list[RawPiece]) -> bool:
    """Whether it has summed their first poses at least."""
    store, issued, view, before = planner.store, planner.issued, planner.view, planner.issued.copy()
    ends = old[0].draft.first, old[-1].draft.last
    first, last = map(store.number_from, ends)
    run = store.run_of(first)
    sides = (stretches.is_summed(store, issued, x) for x in (first - 1, last + 1) if run[0] <= x <= run[1])
    if last - first < LAG_POSES and not all(sides):
        return False  # Moving the end of summed path so little would flood more than it withdraws.
    planner.forget_pieces(issued.pieces_over(*ends), [])
    steps = ranges_of(store.chain(max(first - 1, run[0]), last).steps.seqs)
    issued.judge(without(merged(np.vstack([NO_RANGES, *(piece.ranges for piece in old)])), steps), NONE)
    planner.view = replace(view, may_sum=True, is_retiring=True)
    count, is_summed = len(planner.terms), planner.sum_again(first, last)
    planner.terms[count:] = [replace(x, is_sealed=True, replaces_records=True) for x in planner.terms[count:]]
    planner.view, issued.unfaded = view, before.unfaded
    if not is_summed:
        vars(issued).update(vars(before))
        return False
    if last < run[1] and issued.pieces[issued.pieces_over(*[store.id_of(last + 1)] * 2)]:
        planner.restate(last + 1, last + 1)  # It has to say that it hangs from summed path now.
    issued.spare.update(pose for piece in old for pose in piece.named.tolist())
    return True
