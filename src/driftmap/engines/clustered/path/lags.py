"""How far a late camera holds poses back."""

import numpy as np

from driftmap.engines.clustered.path.calibrating import calibration_at
from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.calibration import LAG, Calibration
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Floats, Ints


def lags_of(store: Store, issued: Issued, lag: float, ids: Ints) -> Floats:
    """In each pose's tangent. It is nil where the path around a pose shows the lag by itself."""
    moves = np.zeros((len(ids), store.group.dof))
    if not lag:
        return moves
    numbers = store.numbers_of(ids)
    for own in batches(ints(map(store.block_of, numbers.tolist()))):
        start, stop = store.run_of(numbers[own[0]])
        first, last = max(numbers[own].min() - 1, start), int(numbers[own].max())
        if start < stop and not _shows_lag(calibration_at(store, issued, last)):
            steps = store.chain(first, max(last, start + 1)).steps.values
            moves[own] = lag * store.group.log(steps[(numbers[own] - first - 1).clip(0)])
    return moves


def _shows_lag(known: Calibration) -> bool:
    return known.is_sure and bool(known.errors[LAG])
