"""When a robot publishes how its camera is mounted. See journal/camera-mounts.md."""

import numpy as np

from driftmap.engines.clustered.path.calibrating import pool_at
from driftmap.engines.clustered.path.calibration_pool import Pool
from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.gaussian.calibration import Mount

_MOST_MOUNTS, _MOST_DRIVES = 8, 4  # That it publishes, and looks back at.
_SLACK = 0.02  # Of a turn, which is fitted to first order.
_CONTRADICTED_SIGMAS = 4.5
_BETTER = 1.25  # A sigma can shrink so far only some times, which bounds the news of a steady mount.
_DECIMALS = 4  # That a record keeps.


def mounts_of(store: Store, issued: Issued, pool: Pool, said: tuple[Mount, ...]) -> tuple[Mount, ...]:
    """Given the pool at the newest pose. With a new mount it also looks at the drives before that one.

    They may have come and gone between two solves, as in a fast replay.
    """
    found, since = _revised(pool, said), said[-1].since if said else 0
    if not found or found[-1].since <= since:
        return found
    ends, first = list[int](), store.number_from(found[-1].since)
    while first > 0 and store.id_of(first - 1) >= since and len(ends) < _MOST_DRIVES:
        ends.append(first - 1)
        first = store.run_of(first - 1)[0]
    for end in reversed(ends):
        said = _revised(pool_at(store, issued, end), said)
    return _revised(pool, said)


def _revised(pool: Pool, said: tuple[Mount, ...]) -> tuple[Mount, ...]:
    """As it has `said`, unless those fits contradict the last, or know some axis clearly better.

    Only turns show a roll, so each axis keeps the best that has been known of it.
    """
    last = said[-1] if said and any(said[-1].turn) else None
    if not (last or pool.shows_mount) or len(pool.shown) == pool.borrowed:
        return said
    (turn, sigmas), since = pool.mount, max(pool.since, said[-1].since if said else 0)
    sigmas = np.hypot(sigmas, _SLACK * np.linalg.norm(turn)).round(_DECIMALS).clip(10.0**-_DECIMALS)
    if last and (np.abs(turn - last.turn) < _CONTRADICTED_SIGMAS * np.hypot(sigmas, last.sigmas)).all():
        if not (pool.shows_mount and (is_better := _BETTER * sigmas < last.sigmas).any()):
            return said
        turn, sigmas = np.where(is_better, [turn, sigmas], [last.turn, last.sigmas])
        since = last.since
    earlier = tuple(each for each in said if each.since < since)[1 - _MOST_MOUNTS :]
    angles = (np.round([turn, sigmas], _DECIMALS) * pool.shows_mount + 0.0).tolist()
    return (*earlier, Mount(since, *map(tuple, angles))) if earlier or pool.shows_mount else ()
