"""Where the map will put a new piece, and how much its rounding will matter there.

A piece is exact only at the shape about which it is linearised, and a sigma away its gradient is wrong by
half a percent. That is millimetres in a dead end whose sigma is metres. Its own best fit is a poor guess: the
sightings that fix its anchor's heading are mostly in the piece before, and its landmarks may be in the map.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.path.drafting import FIRST_BITS
from driftmap.engines.clustered.path.fit import Fit, Shape
from driftmap.engines.clustered.wire import pieces
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record

_USUAL_SWING_M, _MOST_EXTRA_BITS = 0.08, 5  # Rounding moves the map by under a hundredth of the swing.
_MAX_STRAIN = 9.0  # Squared sigmas for each coordinate. Beyond that, something is false.
_MAX_MOVE_M = 1.0  # A piece that is as loose as that is far from linear, and is left to the reviews.
_LOOSE = 1e-2  # A hold of a hundred metres, on whatever nothing else holds.


class Opinion(NamedTuple):
    """A cost |rows · (the landmarks as the anchor sees them − points) + free · anything − target|²."""

    landmarks: list[int]
    points: Floats
    rows: Floats
    free: Floats
    target: Floats


def foreseen(fit: Fit, before: Record | None, belief: Belief | None) -> tuple[Shape, int]:
    """The shape and the bits for a fit that has settled alone. `before` ends at its anchor."""
    if not len(fit.landmarks) or not len(fit.chain.steps):
        return fit.shape, FIRST_BITS
    opinions, bits = [_of_piece_before(fit.group, before)] if before else [], FIRST_BITS + 1
    if mapped := belief and _of_map(fit, belief):
        opinions.append(mapped[0])
        bits = FIRST_BITS + int(np.ceil(np.log2(np.clip(mapped[1] / _USUAL_SWING_M, 1, 2**_MOST_EXTRA_BITS))))
    return _likely_shape(fit, opinions), bits


def _of_piece_before(group: Group, record: Record) -> Opinion:
    """Its last pose is the anchor, and its own anchor is free."""
    batch = pieces.decode_many(group, [record])
    claim, end = pieces.content(group, batch, 0, record).claim, batch.ends[0]
    assert claim
    (first, *second), dim, dof = claim.factors, group.dim, group.dof
    landmarks, points = list(first.landmarks), group.to_local(end, first.landmark_values)
    skipped, height = dof * len(first.poses), len(first.root)
    rows = (first.root[:, skipped:].reshape(height, len(points), dim) @ group.rotation(end)).reshape(
        height, points.size
    )
    free = rows @ group.generators(points).reshape(-1, dof)
    if not second:
        return Opinion(landmarks, points, rows, free + first.root[:, :dof] if skipped else free, first.target)
    hold = np.zeros((dof, len(landmarks), dim))
    hold[:, [landmarks.index(i) for i in second[0].landmarks]] = second[0].root.reshape(dof, -1, dim)
    rows, free = np.vstack([rows, hold.reshape(dof, -1)]), np.vstack([free, np.zeros((dof, dof))])
    return Opinion(landmarks, points, rows, free, np.concatenate([first.target, second[0].target]))


def _likely_shape(fit: Fit, opinions: Sequence[Opinion]) -> Shape:
    """The best shape by the fit and those opinions together."""
    group = fit.group
    root = fit.triangle[:-1, :-1]
    place = {i: n for n, i in enumerate(fit.landmarks.tolist())}
    dim, dof, size = group.dim, group.dof, len(root)
    system = [np.pad(root, ((0, 0), (0, 1)))]
    for opinion in opinions:
        shared = np.array([i in place for i in opinion.landmarks], dtype=np.bool_)
        at = np.array([place[i] for i in opinion.landmarks if i in place], dtype=np.int64)
        rows = opinion.rows[:, shared.repeat(dim)]
        free = np.hstack([opinion.free, opinion.rows[:, ~shared.repeat(dim)]])
        count = free.shape[1]
        block = np.zeros((len(rows) + count, count + size + 1))
        block[:count, :count], block[count:, :count] = _LOOSE * np.eye(count), free
        block[count:, count + dof + (dim * at[:, None] + np.arange(dim)).ravel()] = rows
        block[count:, -1] = opinion.target - rows @ (fit.points[at] - opinion.points[shared]).ravel()
        system.append(_triangle(block)[count:, count:])
    solved = _triangle(np.vstack(system))
    move = np.linalg.solve(solved[:size, :size], solved[:size, -1])
    if not (((root @ move) ** 2).mean() < _MAX_STRAIN and np.abs(move).max() < _MAX_MOVE_M):
        return fit.shape
    return Shape(group.retract(fit.poses[-1], move[:dof]), fit.points + move[dof:].reshape(-1, dim))


def _triangle(rows: Floats) -> Floats:
    return np.asarray(np.linalg.qr(rows, mode="r"))


def _of_map(fit: Fit, belief: Belief) -> tuple[Opinion, float] | None:
    """The shape that the map has for the fit's landmarks, and how far one sigma of bend there swings the map.

    None unless it has enough of them to show a bend.
    """
    group, frames = fit.group, [belief.frame_of(i) for i in fit.landmarks.tolist()]
    frame = max(filter(None, frames), key=frames.count, default=None)
    known = np.flatnonzero([frame is not None and other == frame for other in frames])
    if len(known) < 3:
        return None
    landmarks, own = fit.landmarks[known].tolist(), fit.points[known]
    points, covariance = belief.landmarks(landmarks), belief.covariance(landmarks)
    points = points - points.mean(axis=0)
    left, _, right = np.linalg.svd(points.T @ (own - own.mean(axis=0)))
    left[:, -1] *= np.linalg.det(left @ right)
    turn, motions = left @ right, group.generators(points).reshape(-1, group.dof)
    # The rigid part of a covariance may be huge, and says nothing here. Its place is taken by a metre.
    rigid = motions @ np.linalg.pinv(motions)
    rest = np.eye(len(rigid)) - rigid
    variances, axes = np.linalg.eigh(rest @ covariance @ rest + rigid)
    whiten = axes.T / np.sqrt(np.maximum(variances, 1e-12))[:, None]
    rows = (whiten.reshape(len(whiten), -1, group.dim) @ turn).reshape(len(whiten), -1)
    opinion = Opinion(
        landmarks, points @ turn + own.mean(axis=0), rows, whiten @ motions, np.zeros(len(rows))
    )
    bend = rest @ _bending(group, points)
    return opinion, belief.shift(landmarks, bend / np.sqrt(abs(bend @ covariance @ bend) + 1e-30))


def _bending(group: Group, points: Floats) -> Floats:
    """Opposite couples on the two halves of the landmarks, about an axis that tunnels rarely follow."""
    middle, forces = len(points) // 2, np.zeros_like(points)
    for half, sign in (slice(middle + 1), 1), (slice(middle, None), -1):
        turning = group.generators(points[half] - points[half].mean(axis=0))[..., group.dim :].sum(axis=-1)
        forces[half] += sign * turning / ((turning**2).sum() + 1e-12)
    return forces.ravel()
