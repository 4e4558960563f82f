"""How far a late camera holds poses back."""

from collections.abc import Callable

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Floats, Ints

Paces = Callable[[Ints], Floats]  # By pose id, for those that no step of the path leads to or from.


def lags_of(store: Store, lag: float, ids: Ints, believed: Paces | None = None) -> Floats:
    """In each pose's tangent."""
    return lag * _steps_around(store, ids, believed)[0] if lag else np.zeros((len(ids), store.group.dof))


def paces_of(store: Store, believed: Paces, ids: Ints) -> Floats:
    """The mean of the steps into and out of each pose. The noise of either alone would look like a lag."""
    logged = np.flatnonzero([store.number_of(pose) is not None for pose in ids.tolist()])
    paces = np.zeros((len(ids), store.group.dof))
    paces[logged] = _steps_around(store, ids[logged], believed).mean(axis=0)
    return paces


def speeds_of(chain: Chain) -> Floats:
    """By step: the move in a usual step's time."""
    return chain.group.log(chain.steps.values) / chain.steps.spans[:, None]


def _steps_around(store: Store, ids: Ints, believed: Paces | None) -> Floats:
    """Those into the poses, and those out of them. At a run's end, one stands for both."""
    moves, numbers = np.zeros((2, len(ids), store.group.dof)), store.numbers_of(ids)
    for own in batches(ints(map(store.block_of, numbers.tolist()))):
        start, stop = store.run_of(numbers[own[0]])
        first, last = max(numbers[own].min() - 1, start), min(int(numbers[own].max()) + 1, stop)
        if start < stop:
            steps = speeds_of(store.chain(first, last))
            moves[:, own] = steps.take(numbers[own] - first - [[1], [0]], axis=0, mode="clip")
    if believed and len(lone := np.flatnonzero([store.run_of(x) == (x, x) for x in numbers.tolist()])):
        moves[:, lone] = believed(ids[lone])
    return moves
