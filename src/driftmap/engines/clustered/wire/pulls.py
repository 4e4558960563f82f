"""Many of the records that `edges.encode_pull` writes, as flat arrays."""

from collections.abc import Sequence
from math import ldexp
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.engines.clustered.wire.contents import TICKS_PER_S
from driftmap.engines.clustered.wire.integers import unpack
from driftmap.graph.tools.kernel import kernel
from driftmap.graph.tools.ragged import ints, starts_of
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.messages import Record


class PullBatch(NamedTuple):
    """Record i has the rows `x_starts[i]` to `x_starts[i + 1]` of `x`. Only each one's first part is here."""

    owners: Ints
    anchors: Ints
    taken_s: Floats
    has_more: Bools  # Parts at other poses.
    seq_starts: Ints
    seqs: Ints
    rejected: Bools
    landmark_starts: Ints
    landmarks: Ints
    forces: Floats


def decode_many(dim: int, records: Sequence[Record]) -> PullBatch:
    bodies = [record.body for record in records]
    data, starts = np.frombuffer(b"".join(bodies), dtype=np.uint8), starts_of(ints(map(len, bodies)))
    (anchors, ticks, more), *rest = _read_all(data, starts, ints([record.first for record in records]), dim)
    return PullBatch(
        ints([record.owner for record in records]), anchors, ticks / TICKS_PER_S, more > 0, *rest
    )


@kernel
def _read_all(data: NDArray[np.uint8], starts: Ints, firsts: Ints, dim: int) -> tuple[NDArray[Any], ...]:
    count = len(firsts)
    rows = [unpack(data[starts[i] : starts[i + 1]]) for i in range(count)]
    heads, seq_starts, landmark_starts = np.empty((3, count), np.int64), starts * 0, starts * 0
    for i in range(count):
        seq_starts[i + 1] = seq_starts[i] + rows[i][2]
        landmark_starts[i + 1] = landmark_starts[i] + rows[i][3 + 2 * rows[i][2]]
    seqs, rejected = np.empty(seq_starts[-1], np.int64), np.empty(seq_starts[-1], np.bool_)
    landmarks, forces = np.empty(landmark_starts[-1], np.int64), np.empty((landmark_starts[-1], dim))
    for i in range(count):
        values, seq, landmark = rows[i], firsts[i], 0
        for j in range(values[2]):
            seq += values[3 + j]
            seqs[seq_starts[i] + j], rejected[seq_starts[i] + j] = seq, values[3 + values[2] + j] > 0
        at = 3 + 2 * values[2]
        size, time = values[at], at + 1 + values[at]
        step = ldexp(1.0, values[time + 1])
        for j in range(size):
            landmark += values[at + 1 + j]
            landmarks[landmark_starts[i] + j] = landmark
            for k in range(dim):
                forces[landmark_starts[i] + j, k] = values[time + 2 + j * dim + k] * step
        heads[0, i], heads[1, i], heads[2, i] = values[1], values[time], len(values) - time - 2 - size * dim
    return heads, seq_starts, seqs, rejected, landmark_starts, landmarks, forces
