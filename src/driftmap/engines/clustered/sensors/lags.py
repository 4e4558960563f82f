"""How far a late camera holds poses back."""

from collections.abc import Callable

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.ragged import batches, ints
from driftmap.model.arrays import Floats, Ints

Paces = Callable[[Ints], Floats]  # By pose id, for those that no step of the path leads to or from.
_NEAR, _WAIT = 2, 2.0  # A step has waited if it takes so many times as long as one so few steps away.


def lags_of(store: Store, lag: float, ids: Ints, believed: Paces | None = None) -> Floats:
    """In each pose's tangent."""
    return lag * _steps_around(store, ids, believed)[2] if lag else np.zeros((len(ids), store.group.dof))


def paces_of(store: Store, believed: Paces, ids: Ints) -> Floats:
    """The mean of the steps into and out of each pose. The noise of either alone would look like a lag."""
    logged = np.flatnonzero([store.number_of(pose) is not None for pose in ids.tolist()])
    paces = np.zeros((len(ids), store.group.dof))
    paces[logged] = _steps_around(store, ids[logged], believed)[:2].mean(axis=0)
    return paces


def speeds_of(chain: Chain) -> Floats:
    """By step: the move in a usual step's time."""
    return chain.group.log(chain.steps.values) / chain.steps.spans[:, None]


def _steps_around(store: Store, ids: Ints, believed: Paces | None) -> Floats:
    """Those into the poses, those out of them, and those that hold them back. At a run's end, one is all.

    The last is the step into it. But if poses come by distance, one at a stop is placed by its neighbours.
    """
    moves, numbers = np.zeros((3, len(ids), store.group.dof)), store.numbers_of(ids)
    for own in batches(ints(map(store.block_of, numbers.tolist()))):
        start, stop = store.run_of(numbers[own[0]])
        first, last = max(numbers[own].min() - _NEAR, start), min(int(numbers[own].max()) + _NEAR, stop)
        if start < stop:
            chain = store.chain(first, last)
            near = (numbers[own] - first + np.arange(-_NEAR, _NEAR)[:, None]).clip(0, last - first - 1)
            (into, out), spans = near[_NEAR - 1 : _NEAR + 1], chain.steps.spans[near]
            quickest = near[spans.argmin(axis=0), np.arange(len(own))]
            has_waited = chain.steps.spans[into] > _WAIT * spans.min(axis=0)
            moves[:, own] = speeds_of(chain)[[into, out, np.where(has_waited, quickest, into)]]
    if believed and len(lone := np.flatnonzero([store.run_of(x) == (x, x) for x in numbers.tolist()])):
        moves[:, lone] = believed(ids[lone])
    return moves
