"""Tells whether the log has the measurements from which earlier lives made the robot's evidence.

A robot that has lost its disk may be given others under the same seqs. Its peers' closures would then name
poses of the wrong path, so replacing the records is no cure.
"""

from collections.abc import Iterable

import numpy as np

from driftmap.engines.clustered.contract import Draft
from driftmap.engines.clustered.path.issued import NO_RANGES, RawPiece, joined
from driftmap.engines.clustered.path.raw import checksum
from driftmap.engines.clustered.path.store import ReadLog, Store, read_ranges
from driftmap.engines.clustered.wire import pieces, singles
from driftmap.engines.clustered.wire.singles import Form, Single
from driftmap.geometry import Group
from driftmap.model.arrays import Ints
from driftmap.model.measurements import Measurement, PosePrior, Start
from driftmap.model.ranges import ranges_of, within, without


def first_misplaced(some: Iterable[Measurement], summed: Ints) -> int | None:
    """The seq of the first start or prior in those ranges. No sum has either, so it has another log's.

    That shows a new drive at its first measurement, where the next mark may be a term away, or far more.
    """
    seqs = np.array([m.seq for m in some if isinstance(m, Start | PosePrior)], dtype=np.int64)
    return min(seqs[within(summed, seqs)].tolist(), default=None)


def is_single_of(group: Group, said: Single, measured: Measurement) -> bool:
    """Its peer may have been given a new id."""
    (logged,) = singles.of_draft(group, singles.draft(group, [measured], 0.0))
    if (said.form, said.pose, said.seen) != (logged.form, logged.pose, logged.seen):
        return False
    # Another machine may round the last bit the other way.
    return said.form == Form.START or bool(
        (np.abs(said.value - logged.value) <= 2 * singles.value_steps(said.root)).all()
        and np.allclose(said.root, logged.root, rtol=0, atol=1e-3 * np.abs(said.root).max(axis=0))
    )


class EarlierRecords:
    def __init__(self, store: Store, read_log: ReadLog) -> None:
        self._store, self._read_log = store, read_log
        self._pieces: list[RawPiece] = []
        self._singles: list[tuple[Draft, Single]] = []
        self.placed = NO_RANGES  # Seqs off the path that a sum may well have: copies of surveys.
        self._looked_at: tuple[Ints, Ints, int | None] = NO_RANGES, NO_RANGES, None

    def add_piece(self, piece: RawPiece) -> None:
        self._pieces.append(piece)

    def add_singles(self, draft: Draft) -> None:
        said = singles.of_draft(self._store.group, draft)
        self._singles += [(draft, x) for x in said if x.form != Form.REJECTED]

    def forget(self, draft: Draft) -> None:
        """It is of a log that doesn't stand."""
        self._pieces = [piece for piece in self._pieces if piece.draft != draft]
        self._singles = [pair for pair in self._singles if pair[0] != draft]

    def differs_by(self, last_seq: int) -> int | None:
        """A seq by which a log that ends at that one is known to differ. What agrees is forgotten."""
        wrong = [x.seq for _, x in self._singles if x.seq <= last_seq and not self._has_single(x)]
        due = (piece for piece in self._pieces if piece.ranges[0, 0] <= last_seq)
        wrong += [min(int(p.ranges[-1, 1]), last_seq) for p in due if not self._has_piece(p, last_seq)]
        if not wrong:
            self._singles = [pair for pair in self._singles if pair[1].seq > last_seq]
            self._pieces = [piece for piece in self._pieces if piece.ranges[-1, 1] > last_seq]
        return min(wrong, default=None)

    def misplaced(self, off_path: Ints, summed: Ints) -> int | None:
        """See `first_misplaced`. Each of those ranges is one object until it changes."""
        if self._looked_at[0] is not off_path or self._looked_at[1] is not summed:
            due = without(without(off_path, without(off_path, summed)), self.placed)
            if (seq := first_misplaced(read_ranges(self._read_log, due), summed)) is None:
                self.placed = joined(self.placed, due)
            self._looked_at = off_path, summed, seq
        return self._looked_at[2]

    def _has_single(self, said: Single) -> bool:
        return is_single_of(self._store.group, said, *self._read_log(said.seq, said.seq))

    def _has_piece(self, piece: RawPiece, last_seq: int) -> bool:
        """Its checksum is of the whole, so until the log has all of it, only the seqs are compared."""
        store, (stated, first) = self._store, pieces.checksum_of(piece.draft.first, piece.draft.body)
        is_remainder = first < piece.draft.first
        first, last = store.number_from(first), store.number_from(piece.draft.last)
        if first > (last := min(last, store.newest)):
            return False
        chain = store.tilted(store.chain(max(first - 1, store.run_of(last)[0]), last))
        held = without(piece.ranges, np.array([[last_seq + 1, 2**63 - 2]]))
        if len(without(held, ranges_of(chain.seqs))):
            return False
        seqs = store.tilted(chain.keeping(chain.seen_from > 0), first=1).seqs
        checked = joined(held, ranges_of(seqs[seqs < piece.ranges[0, 0]])) if is_remainder else held
        return bool(piece.ranges[-1, 1] > last_seq) or checksum(chain, checked) == stated
