"""The steps in which odometry says that the robot stands still."""

import numpy as np

from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.gate import gate
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats

_RIDE_S = 8.0  # No lift shuts its gate, moves and opens again in less.
_PACE_S, _PACES = 0.25, 4  # A speed is the mean over so long. So many show a vehicle braking to rest.
_HARDER = 1.5  # How many times one fall in its speed may be the fall before.
_NOISE = 6.0  # In sigmas of a speed: two of that comparison's.


def standing(chain: Chain) -> Bools:
    """The steps in runs that mostly say no more than their noise."""
    return _within_noise(chain, chain.group.dof)


def halted(chain: Chain) -> Bools:
    """The same by the wheels alone. They may have stuck while the gyro follows a bend."""
    return _within_noise(chain, chain.group.dim)


def _squares(chain: Chain, axes: int) -> Floats:
    moves = chain.group.difference(chain.group.identity(), chain.steps.values)
    return np.asarray((times(chain.steps.roots[..., :axes], moves[:, :axes]) ** 2).sum(axis=1))


def _within_noise(chain: Chain, axes: int) -> Bools:
    squares = _squares(chain, axes)
    stands = squares < gate(axes)
    for first, last in runs_in(stands):
        stands[first:last] = last - first > 1 and np.median(squares[first:last]) < gate(axes, 0.02)
    return stands


def is_pause(store: Store, part: Chain) -> bool:
    """Whether it lies in a halt too short for a ride, which the vehicle braked for and pulled away from.

    Odometry that freezes, or comes back, does so at speed. See journal/bugs/bug-null-level-after-any-stop.md.
    """
    if (
        len(part.sightings)
        or not len(part.steps)
        or _squares(part, part.group.dim).min() > gate(part.group.dim)
    ):
        return False
    first, last = store.numbers_of(part.poses[[0, -1]]).tolist()
    if not 0 < (step_s := store.step_s(last)) * (last - first) < _RIDE_S:
        return False
    width, most = max(round(_PACE_S / step_s), 1), int(_RIDE_S / step_s)
    ramp = (_PACES - 1) * width
    start, stop = np.clip(
        [last - most - ramp - width, first + most + ramp + width], *store.run_of(last)
    ).tolist()
    chain = store.chain(start, stop)
    moves = chain.steps.values[:, : chain.group.dim] * np.median(np.abs(chain.steps.roots[:, 0, 0]))
    return any(
        _brakes(moves[a - ramp : a + width]) and _brakes(moves[b - width : b + ramp][::-1])
        for a, b in runs_in(halted(chain))
        if ramp <= a <= first - start + width and last - start - width <= b <= len(moves) - ramp
        if b - a < most
    )


def _brakes(moves: Floats) -> bool:
    """Whether the speed falls steadily over those steps, which are in sigmas."""
    paces = moves.reshape(_PACES, -1, moves.shape[1])
    falls = -np.diff(np.linalg.norm(paces.sum(axis=1), axis=1)) / paces.shape[1] ** 0.5
    return bool(falls[0] > _NOISE / 2 and (falls[1:] < _HARDER * falls[:-1] + _NOISE).all())


def runs_in(holds: Bools) -> list[list[int]]:
    """The first place of each, and the one after its last."""
    runs: list[list[int]] = (
        np.flatnonzero(np.diff(holds, prepend=False, append=False)).reshape(-1, 2).tolist()
    )
    return runs
