"""When a robot publishes how its camera is mounted. See journal/camera-mounts.md."""

from collections.abc import Callable, Iterable

import numpy as np

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.calibrating import pool_at
from driftmap.engines.clustered.sensors.calibration_pool import PRICE, Pool
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import MOUNT, Camera, Mount, likely_errors
from driftmap.gaussian.factor import MINE, Factor
from driftmap.gaussian.gate import gate
from driftmap.geometry import Group
from driftmap.outliers.belief import Belief

_MOST_MOUNTS, _MOST_DRIVES = 8, 4  # That it publishes, and looks back at.
_SLACK = 0.02  # Of a turn, which is fitted to first order.
_CONTRADICTED_SIGMAS = 4.5
_BETTER = 1.25  # A sigma can shrink so far only some times, which bounds the news of a steady mount.
_SHOWN_RAD = 0.005  # A roll with a smaller sigma fails no prior.
_FALSE_ALARM = 2e-5  # Of a roll that strains a prior.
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


def with_roll_in_doubt(
    pool: Pool, belief: Belief, own: Camera, peers: Iterable[Camera], believed: Callable[[Camera], Belief]
) -> Camera:
    """With a mount of no turn, if its fits don't show its roll, and priors or surveys differ by a roll.

    Any such camera may be to blame. The first to say so ends the dispute, so the others go by its word.
    """
    said = own.mounts
    if pool.group.dim < 3 or (said and any(said[-1].sigmas)) or not pool.shown:
        return own
    if (sigmas := pool.mount[1])[0] < _SHOWN_RAD:
        return own
    since = max(pool.since, said[-1].since if said else 0)
    earlier = tuple(each for each in said if each.since < since)[1 - _MOST_MOUNTS :]
    rolled = own._replace(
        mounts=(*earlier, Mount(since, (0.0,) * 3, tuple(sigmas.round(_DECIMALS).tolist())))
    )
    anchors = {x: x.factor for x in belief.rejected if x.factor and x.factor.anchor == MINE}
    if (
        any(any(x.sigmas) and not any(x.turn) for peer in peers for x in peer.mounts[-1:])
        or belief.roll_by_priors() > gate(1, _FALSE_ALARM)
        or any(x.poses and _is_rolled(pool.group, belief, x) for x in anchors.values())
    ):
        return rolled
    # Those that are left may not place the map, so only a belief can tell whether a roll ends a conflict.
    if any(x in anchors for each in belief.conflicts for x in each.rejected):
        if believed(rolled).rejected < belief.rejected:
            return rolled
        believed(own)  # The map keeps only its last belief, and may yet reassign that one's sightings.
    return own


def _is_rolled(group: Group, belief: Belief, prior: Factor) -> bool:
    if belief.frame_of(prior.poses[0]) != MINE:
        return False
    miss = prior.root @ group.difference(prior.pose_values[0], belief.poses(prior.poses)[0])
    spread = np.eye(len(miss)) + prior.root @ belief.covariance(prior.poses) @ prior.root.T
    roll = prior.root[:, group.dim] * likely_errors(group)[MOUNT[group.dim]][0]
    plain, rolled = (miss @ regular.solve(x, miss) for x in (spread, spread + np.outer(roll, roll)))
    return bool(rolled < gate(len(miss), 1e-3) < plain)


def _revised(pool: Pool, said: tuple[Mount, ...]) -> tuple[Mount, ...]:
    """As it has `said`, unless those fits contradict the last, or know some axis clearly better.

    Only turns show a roll, so each axis keeps the best that has been known of it.
    """
    last = said[-1] if said and any(said[-1].sigmas) else None
    if not (last or pool.shows_mount) or len(pool.shown) == pool.borrowed:
        return said
    (turn, sigmas), since = pool.mount, max(pool.since, said[-1].since if said else 0)
    sigmas = np.hypot(sigmas, _SLACK * np.linalg.norm(turn)).round(_DECIMALS).clip(10.0**-_DECIMALS)
    if last and not pool.shows_mount and (last.turn * (last.turn - 2 * turn) / sigmas**2).sum() > PRICE:
        last = None  # It was a rival of some other error, and the fits are now so much likelier without it.
    if last and (np.abs(turn - last.turn) < _CONTRADICTED_SIGMAS * np.hypot(sigmas, last.sigmas)).all():
        if not (pool.shows_mount and (is_better := _BETTER * sigmas < last.sigmas).any()):
            return said
        turn, sigmas = np.where(is_better, [turn, sigmas], [last.turn, last.sigmas])
        since = last.since
    earlier = tuple(each for each in said if each.since < since)[1 - _MOST_MOUNTS :]
    angles = (np.round([turn, sigmas], _DECIMALS) * pool.shows_mount + 0.0).tolist()
    return (*earlier, Mount(since, *map(tuple, angles))) if earlier or pool.shows_mount else ()
