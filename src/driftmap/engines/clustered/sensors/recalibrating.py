"""What a robot has found of its camera, which its terms could not know when they were summed.

Its own log shows only that camera and wheels disagree, and its terms blame the wheels. If its camera then
puts two tags further apart than the map does, by peers or surveys, it is the tag size that is wrong. A lag
shows at a change of speed, or in closures. Both are published, so that they count for all its path.
"""

from collections import Counter
from collections.abc import Mapping
from functools import partial
from math import dist, hypot

import numpy as np

from driftmap.engines.clustered.contract import Forces
from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.calibration_pool import PRICE, Pool
from driftmap.engines.clustered.sensors.lags import lags_of, paces_of, speeds_of
from driftmap.gaussian.calibration import LAG, WHEELS, Camera, Stretch
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.model.arrays import Bools, Floats
from driftmap.model.beliefs import SensorError
from driftmap.outliers.belief import Belief

_SURE_SIGMAS = 4.5
_CLOSURE_POSES, _FEWEST = 3200, 3  # The newest, whose closures may show a lag, and how many that takes.
_MOST_BLOCKS = 4  # Whose priors are looked at.
_LEFT = 0.25  # Of the χ² that a lag explains: a common pull half as far, which the poses' own drift may give.
_NEWS = 0.25  # Of an error. A smaller change in it is not published.


def camera_of(pool: Pool, belief: Belief, said: Camera, store: Store, forces: Forces) -> Camera:
    """As it has `said`, unless there is news."""
    known, stretch, lag = pool.calibration, said.stretch, said.lag
    own_lag, information = pool.alone(LAG)
    # A stretch never shrinks, since a repair leaves the earlier path as it is.
    if known.is_sure and abs(known.errors[WHEELS]) > abs(stretch) and _blames_camera(pool, belief):
        stretch = _revised(stretch, round(float(-known.errors[WHEELS]), 4))
    if known.is_sure and known.errors[LAG]:
        lag = _revised(lag, round(float(known.errors[LAG]), 4))
    elif own_lag > 0 and pool.seems_late:
        lag = _revised(lag, round(own_lag, 4))
    elif shown := _lag_by_closures(pool, belief, store, forces):
        lag = _revised(lag, round(shown, 4))
    elif lag * (lag - 2 * own_lag) * information > PRICE:  # The fits are so much likelier without it.
        lag = 0.0
    elif information < _SURE_SIGMAS**2:
        lag = _lag_by_lone_sightings(belief, store, lag)
    held_back = _held_back(store, belief, lag)
    if held_back and said.held_back and dist(held_back, said.held_back) < _NEWS * hypot(*held_back):
        held_back = said.held_back
    return said._replace(stretch=stretch, lag=lag, held_back=held_back)


def _held_back(store: Store, belief: Belief, lag: float) -> tuple[float, ...]:
    """A prior holds its pose in place, so there the lag moves the whole map ahead instead."""
    blocks = [block for block in store.blocks if block.priors] if lag else []
    chains = (store.chain(x.first, x.end) for x in blocks[:: 1 + len(blocks) // _MOST_BLOCKS])
    if not len(poses := np.unique(ints(prior.pose for chain in chains for prior in store.priors_on(chain)))):
        return ()
    moves = lags_of(store, lag, poses, belief.paces)
    return tuple(round(x, 4) + 0.0 for x in moves[np.linalg.norm(moves, axis=1).argmax()].tolist())


def report_of(pool: Pool, store: Store, camera: Camera, belief: Belief) -> dict[str, SensorError]:
    """Empty until the robot's newest run has a step."""
    if not store.blocks or store.run_of(store.newest)[0] == store.newest:
        return {}
    mount = camera.mount_at(store.blocks[-1].last)
    return pool.report(camera.lag, np.array(mount.turn) if mount else belief.inferred_mount)


def stretches_in(choice: Choice, cameras: Mapping[int, Camera]) -> list[Stretch]:
    if not (wrong := {robot: x for robot, x in sorted(cameras.items()) if x.stretch or x.held_back}):
        return []
    totals, own = Counter[tuple[int, ...]](), {robot: Counter[tuple[int, ...]]() for robot in wrong}
    for _, account, claims, _ in choice.parts:
        for name in (claim.name for claim in claims if claim.table):
            robots, firsts, lasts = account.ranges.T
            totals[name] += int((sizes := lasts - firsts + 1).sum())
            for robot in wrong:
                own[robot][name] += int(sizes[robots == robot].sum())
    parts = {x: {name: n / totals[name] for name, n in own[x].items() if n} for x in wrong}
    return [Stretch(robot, x.stretch, parts[robot], x.held_back) for robot, x in wrong.items()]


def _revised(said: float, found: float) -> float:
    return found if abs(found - said) > _NEWS * abs(found) else said


def _lag_by_lone_sightings(belief: Belief, store: Store, said: float) -> float:
    """As it has `said`, unless they are sure of a lag, or rule that one out."""
    lag, information = belief.lag_by_lone_sightings(partial(paces_of, store, belief.paces))
    if lag * information**0.5 > _SURE_SIGMAS:
        return _revised(said, round(lag, 4))
    return 0.0 if (said / 2 - lag) * information**0.5 > _SURE_SIGMAS else said


def _lag_by_closures(pool: Pool, belief: Belief, store: Store, forces: Forces) -> float:
    """Late sightings hold each pose back, so closures pull it along its step. Nil unless that is sure."""
    lag, information = pool.alone(LAG)
    if not store.blocks or information > _SURE_SIGMAS**2:  # Its own path would have shown a whole pose.
        return 0.0
    first = max(store.newest - _CLOSURE_POSES, store.run_of(store.newest)[0])
    span = store.id_of(first), store.id_of(store.newest) - 1
    (poses, pulls), (stiff, stiffness) = forces.on(*span), forces.stiffness(*span)
    tugs = belief.tugs
    is_near = (span[0] <= tugs.poses) & (tugs.poses <= span[1])
    stiffness = np.concatenate([stiffness[np.isin(stiff, poses)], tugs.stiffness[is_near]])
    pulls = np.concatenate([pulls[np.isin(poses, stiff)], tugs.forces[is_near]])
    poses = np.append(poses[np.isin(poses, stiff)], tugs.poses[is_near])
    if len(poses) < _FEWEST:
        return 0.0
    chain = store.chain(
        store.number_from(int(poses.min())), min(store.number_from(int(poses.max())) + 1, store.newest)
    )
    moves = speeds_of(chain)[chain.poses[1:-1].searchsorted(poses, side="right")]
    is_first = poses == store.id_of(store.run_of(store.newest)[0])
    shown_by = partial(_lag_by_pulls, lag, information, moves, stiffness, is_first)
    doubts = np.pad(tugs.doubts[is_near], ((len(poses) - is_near.sum(), 0), (0, 0), (0, 0)))
    if (shown := shown_by(pulls)) or not doubts[..., 0].any():
        return shown
    # The belief may have taken the lag for another error, as a convoy's gap is for a stretch of the map.
    # Then both are covered, unless what else it knows of that error leaves no room for the lag.
    shown, confounded = shown_by(pulls + doubts[..., 0]), np.einsum("ni,nik->k", moves, doubts[..., 1:])
    left = max(np.einsum("ni,nij,nj->", moves, stiffness, moves) - confounded @ confounded, 0.0)
    return 0.0 if shown * left - np.vdot(moves, pulls) > _SURE_SIGMAS * (1 + left) ** 0.5 else shown


def _lag_by_pulls(
    lag: float, information: float, moves: Floats, stiffness: Floats, is_first: Bools, pulls: Floats
) -> float:
    """Given what the robot's own fits say of it. Nil unless it is sure."""
    scores, weights = np.einsum("ni,ni->n", moves, pulls), np.einsum("ni,nij,nj->n", moves, stiffness, moves)
    misfits = np.einsum("ni,nij,nj->n", pulls, np.linalg.pinv(stiffness, hermitian=True), pulls)
    fits = misfits - scores**2 / (1 + weights) < gate(moves.shape[1], 1e-3)  # With a likely lag.
    # The vehicle may have stood until its first pose. So a prior there can show a lag, but rule none out,
    # unless the others pull in a way that no lag explains.
    heard = fits & (~is_first | (scores > _SURE_SIGMAS * weights**0.5))
    if _pull_as_a_lag(moves[heard], pulls[heard], stiffness[heard]):
        fits = heard
    scores, weights = scores[fits], weights[fits]
    if len(scores) < _FEWEST or not (total := information + weights.sum()) > 0:
        return 0.0
    lag = (lag * information + scores.sum()) / total
    # Closures that scatter more than they state show no more than their scatter allows.
    scatter = information + max(weights.sum(), np.square(scores - lag * weights).sum())
    return float(lag) if lag * total > _SURE_SIGMAS * scatter**0.5 else 0.0


def _pull_as_a_lag(moves: Floats, pulls: Floats, stiffness: Floats) -> bool:
    """Not if the best lag leaves a common pull that is both sure and large beside what it explains."""
    slopes = np.einsum("nij,nj->ni", stiffness, moves)
    score, weight = np.vdot(moves, pulls), 1 + np.vdot(moves, slopes)
    left = (pulls - score / weight * slopes).sum(axis=0)
    misfit = left @ np.linalg.pinv(stiffness.sum(axis=0), hermitian=True) @ left
    return bool(misfit < max(gate(len(left), 1e-3), _LEFT * score**2 / weight))


def _blames_camera(pool: Pool, belief: Belief) -> bool:
    """Whether its gaps are off the map's as its camera is off its wheels: all together, or any one.

    The map has followed it part of the way, except to a disputed tag. That may also have moved, but hardly
    by just as much. If its sightings are out, the map may have none of its gaps.
    """
    if belief.is_off_scale and pool.shows(WHEELS):
        return True
    stretch, scores, weights = -pool.calibration.errors[WHEELS], [], []
    gaps = (pair for each in pool.shown for pair in enumerate(each.gaps)) if pool.shows(WHEELS) else ()
    for n, (tags, length_m, variance) in gaps:
        disputed = len(belief.disputed.intersection(tags))
        if (not n or disputed) and (believed := belief.gap(*tags)):
            sigma_m = np.copysign((variance + believed[1]) ** 0.5, stretch)
            score, whole = (length_m - believed[0]) / sigma_m, stretch * length_m / sigma_m
            if n and disputed == 1 and abs(score - whole) > _SURE_SIGMAS:
                continue
            if not disputed or whole / 2 < score < 2 * whole:
                scores.append(score)
                weights.append(whole)
    return bool(scores) and max(np.dot(scores, weights) / np.linalg.norm(weights), *scores) > _SURE_SIGMAS
