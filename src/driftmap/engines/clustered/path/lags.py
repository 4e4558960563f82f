"""How far a late camera holds poses back."""

import numpy as np

from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Floats, Ints


def lags_of(store: Store, lag: float, ids: Ints) -> Floats:
    """In each pose's tangent."""
    moves = np.zeros((len(ids), store.group.dof))
    if not lag:
        return moves
    numbers = store.numbers_of(ids)
    for own in batches(ints(map(store.block_of, numbers.tolist()))):
        start, stop = store.run_of(numbers[own[0]])
        first, last = max(numbers[own].min() - 1, start), int(numbers[own].max())
        if start < stop:
            steps = store.chain(first, max(last, start + 1)).steps.values
            moves[own] = lag * store.group.log(steps[(numbers[own] - first - 1).clip(0)])
    return moves
