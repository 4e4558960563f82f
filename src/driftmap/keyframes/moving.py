"""Restates a measurement from a leaf's keyframe, with the noise of the leaf's step added.

Several measurements share that step's error, and a log can't say so. So each takes a multiple wᵢ of its
covariance. If Σ 1/wᵢ ≤ 1, their joint covariance is then in no direction under the true one.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS, Group
from driftmap.geometry.group import times
from driftmap.geometry.vertical import is_steep, tilt_of, tilt_residual, up_of
from driftmap.model.arrays import Floats
from driftmap.model.measurements import Closure, Measurement, Noisy, Odometry, Sighting, Tilt, dimension_of

ROUGH_M, ROUGH_RAD = 2.0, 0.1  # From such sigmas on, a move is far from linear.
_NEAR_SIGMAS = 10.0  # A tag that is so near to the keyframe's vertical has no bearing to speak of.


class Leaf(NamedTuple):
    step: Odometry  # From its keyframe.
    multiple: float  # Of that step's covariance.


class Move(NamedTuple):
    measurement: Any
    leaf: Leaf | None  # The pose that it was made from, if that is one.
    peer_leaf: Leaf | None = None  # Likewise the other end of a closure.


def is_movable(m: Measurement) -> bool:
    """A range alone, for one, says nothing simple about another pose."""
    if not isinstance(m, Sighting | Tilt | Closure | Odometry):
        return False
    sigmas = m.sigma or np.sqrt(np.abs(_covariances([m])[0].diagonal())).tolist()
    if isinstance(m, Tilt):
        return max(sigmas) < ROUGH_RAD and not is_steep(np.array(m.value))
    is_polar = isinstance(m, Sighting) and m.model == "range_bearing"
    return max(sigmas) < ROUGH_M and not (is_polar and max(sigmas[1:]) >= ROUGH_RAD)


def moved(moves: Sequence[Move]) -> list[Measurement]:
    """In the same order. Those of one kind are worked out together."""
    out, kinds = [move.measurement for move in moves], defaultdict(list)
    for at, (m, leaf, peer_leaf) in enumerate(moves):
        if leaf or peer_leaf:
            kinds["tilt" if isinstance(m, Tilt) else getattr(m, "model", "pose")].append(at)
    for kind, places in kinds.items():
        some = [moves[at] for at in places]
        for at, move, fields in zip(places, some, _restated(kind, some), strict=True):
            if move.leaf:
                fields["from_" if isinstance(move.measurement, Odometry) else "pose"] = move.leaf.step.from_
            if move.peer_leaf:
                fields["peer_pose"] = move.peer_leaf.step.from_
            out[at] = replace(move.measurement, sigma=None, **fields)
    return out


def _restated(kind: str, moves: list[Move]) -> list[dict[str, Any]]:
    measurements, leaves, peer_leaves = zip(*moves, strict=True)
    group = GROUPS[dimension_of(measurements[0]) or 3]
    values, noises = np.array([m.value for m in measurements], float), _covariances(measurements)
    steps, jitters = _steps(group, leaves)
    more: list[dict[str, Any]] = [{} for _ in moves]
    if kind == "tilt":
        values, noises = _tilts(values, noises, group.rotation(steps), jitters[:, 3:, 3:])
    elif kind == "position":
        values, noises = _points(group, values, noises, steps, jitters)
    elif kind == "range_bearing":
        points = group.cartesian(values)
        noises = _carried(_cartesian_slopes(group, values), noises)
        values, noises = _points(group, points, noises, steps, jitters)
        is_far = np.square(values[:, :2]).sum(axis=1) > _NEAR_SIGMAS**2 * np.trace(noises, axis1=1, axis2=2)
        values[is_far], slopes = group.polar(values[is_far])
        noises[is_far] = _carried(slopes, noises[is_far])
        more = [{} if each else {"model": "position"} for each in is_far]
    else:
        values, (ends, more_jitters) = _unit(group, values), _steps(group, peer_leaves)
        noises = noises + _carried(group.adjoint(group.inverse(values)), jitters) + more_jitters
        values = group.compose(group.compose(steps, values), group.inverse(ends))
        noises = _carried(group.adjoint(ends), noises)
    matrices = np.linalg.inv(noises)
    # Rounded, so that another machine, or another size of batch, nearly always gives the same digits.
    scales = 10.0 ** (8 - np.floor(np.log10(np.einsum("nii->ni", matrices).min(axis=1))))[:, None, None]
    matrices = np.rint((matrices + matrices.mT) / 2 * scales) / scales
    rows = zip(values.round(9).tolist(), matrices.tolist(), more, strict=True)
    return [{"value": value, "information": matrix, **rest} for value, matrix, rest in rows]


def _points(
    group: Group, at: Floats, noises: Floats, steps: Floats, jitters: Floats
) -> tuple[Floats, Floats]:
    noises = noises + _carried(group.generators(at), jitters)
    return group.from_local(steps, at), _carried(group.rotation(steps), noises)


def _cartesian_slopes(group: Group, values: Floats) -> Floats:
    """The derivative of `Group.cartesian`. Taken a metre away, it serves a range of zero too."""
    ones = np.column_stack([np.ones(len(values)), values[:, 1:]])
    slopes = np.linalg.pinv(group.polar(group.cartesian(ones))[1])
    slopes[..., 1:] *= values[:, :1, None]
    return slopes


def _tilts(values: Floats, noises: Floats, turns: Floats, jitters: Floats) -> tuple[Floats, Floats]:
    sharp, ups = np.full_like(values, np.inf), up_of(values)
    _, for_turn, for_up = tilt_residual(ups, values, sharp)
    values = tilt_of(ups := times(turns, ups))
    slopes = tilt_residual(ups, values, sharp)[2] @ turns @ np.linalg.pinv(for_up)
    return values, _carried(slopes, noises + _carried(for_turn, jitters))


def _steps(group: Group, leaves: Sequence[Leaf | None]) -> tuple[Floats, Floats]:
    """Their values and their shares of noise. A keyframe is exactly where it is."""
    values, noises = (
        np.tile(group.identity(), (len(leaves), 1)),
        np.zeros((len(leaves), group.dof, group.dof)),
    )
    if found := [leaf for leaf in leaves if leaf]:
        steps, multiples = zip(*found, strict=True)
        is_leaf = [leaf is not None for leaf in leaves]
        values[is_leaf] = _unit(group, np.array([step.value for step in steps], float))
        noises[is_leaf] = np.array(multiples)[:, None, None] * _covariances(steps)
    return values, noises


def _unit(group: Group, poses: Floats) -> Floats:
    if group.dim == 3:
        poses[:, 3:] /= np.linalg.norm(poses[:, 3:], axis=1, keepdims=True)
    return poses


def _covariances(measurements: Sequence[Noisy]) -> Floats:
    matrices = [m.information or np.diag(np.power(m.sigma or [], -2.0)) for m in measurements]
    return np.linalg.inv(np.array(matrices, float))


def _carried(slopes: Floats, covariances: Floats) -> Floats:
    return np.asarray(slopes @ covariances @ slopes.mT)
