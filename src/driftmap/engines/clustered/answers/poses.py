"""A robot's own poses, from its belief about the shared variables: the way back down the tree."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.path import kernels, samples
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.path.piece import Piece
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.wire.gaussians import flat_pose, pose_from_flat
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey, frame_name
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP, Estimates, UnanswerableError

# How far a piece may be from its stated shape before its poses are worked out afresh: the turn, and the move
# beyond that turn about its anchor. Those serve until it has gone a share of that again, which must be
# tiny: a restart forgets them, and a variance follows the shape to first order, by over 1% at the limit.
_MAX_MOVE_M, _MAX_TURN, _REFIT_SHARE = 0.05, 0.01, 0.002
_PIECES_AT_ONCE = 96


@dataclass(frozen=True)
class Placed:
    """Some poses of one piece as δ = slopes · (the δ of `keys`) + noise(spreads)."""

    ids: Ints
    frame: PoseKey
    means: Floats
    keys: list[Key]
    slopes: Floats
    spreads: Floats


class _Wanted(NamedTuple):
    piece: Piece
    ids: Ints
    moves: Floats  # By pulled closures.
    sampled: bool  # The ids are those of the piece's samples.


class _Batch(NamedTuple):
    """Poses of several pieces. Their slopes are over the anchor and the shape, which `shaping` gives."""

    frames: list[PoseKey]
    shaping: Floats  # By piece, from the anchor, the last pose and the landmarks.
    covariances: Floats  # Of those.
    samples: samples.Samples
    means: Floats
    slopes: Floats


class Poses:
    def __init__(self, tiler: Tiler, ends: Ends) -> None:
        self._tiler, self._ends, self._path, self._group = tiler, ends, tiler.path, tiler.group

    def estimates(self, belief: Belief, first: int, last: int, step: int) -> Estimates:
        by_frame: defaultdict[PoseKey | None, list[tuple[Ints, Floats, Floats]]] = defaultdict(list)
        shared: defaultdict[PoseKey | None, list[PoseKey]] = defaultdict(list)
        alike: defaultdict[int, list[_Wanted]] = defaultdict(list)
        for stretch, chosen, sampled in self._chosen(first, last, step):
            if ends := self._ends_of_steps(stretch, chosen):
                chosen = np.setdiff1d(chosen, [pose for _, pose in ends])
            for key in ends:
                shared[belief.frame_of(key)].append(key)
            for wanted in self._wanted(belief, stretch, chosen, sampled):
                alike[len(wanted.piece.outline.landmarks)].append(wanted)
        for frame, keys in shared.items():
            by_frame[frame].append(
                (np.array([p for _, p in keys]), belief.poses(keys), belief.marginals(keys))
            )
        for every in alike.values():
            for start in range(0, len(every), _PIECES_AT_ONCE):
                batch = self._batch(belief, every[start : start + _PIECES_AT_ONCE])
                rows, joint = batch.samples, batch.shaping @ batch.covariances @ batch.shaping.mT
                spreads = kernels.sandwiches(batch.slopes, joint, rows.pieces) + rows.spreads
                for frame in set(batch.frames):
                    inside = np.array([other == frame for other in batch.frames])[rows.pieces]
                    by_frame[frame].append((rows.ids[inside], batch.means[inside], spreads[inside]))
        return self._reported(belief, by_frame) if by_frame else Estimates.empty()

    def together(self, belief: Belief, ids: Ints) -> tuple[list[Placed], Floats]:
        """Sorted, distinct poses, and the joint covariance of the noise that their slopes leave."""
        parts, blocks = [], []
        for stretch in filter(None, dict.fromkeys(map(self._path.stretch_of, ids.tolist()))):
            held = ids[np.isin(ids, self._own_ids(stretch))]
            for wanted in self._wanted(belief, stretch, held, sampled=False):
                batch, keys = self._batch(belief, [wanted]), wanted.piece.outline.keys
                slopes, spreads = batch.slopes @ batch.shaping[0], batch.samples.spreads
                parts.append(Placed(wanted.ids, batch.frames[0], batch.means, keys, slopes, spreads))
                blocks.append(self._noise(belief, wanted.piece, parts[-1]))
        if missing := set(ids.tolist()) - {pose for placed in parts for pose in placed.ids.tolist()}:
            raise UnanswerableError(f"the belief doesn't hold pose {min(missing)}")
        return parts, block_diag(*blocks, np.empty((0, 0)))

    def _reported(
        self, belief: Belief, by_frame: dict[PoseKey | None, list[tuple[Ints, Floats, Floats]]]
    ) -> Estimates:
        ids, names, means, covariances = [], [], [], []
        for frame, parts in by_frame.items():
            assert frame
            some_ids, some_means, plain = map(np.concatenate, zip(*parts, strict=True))
            ids.append(some_ids)
            means.append(some_means)
            turn = self._group.along_frame_axes(some_means)
            plain = kernels.sandwiches(turn, plain, np.arange(len(plain)))
            covariances.append(belief.widened(some_means, plain, frame))
            names += [frame_name(frame)] * len(plain)
        order = np.argsort(all_ids := np.concatenate(ids), kind="stable")
        frames = [names[i] for i in order.tolist()] if len(by_frame) > 1 else names
        return Estimates(
            all_ids[order], frames, np.concatenate(means)[order], np.concatenate(covariances)[order]
        )

    def _chosen(self, first: int, last: int, step: int) -> Iterator[tuple[Stretch, Ints, bool]]:
        """Each stretch's poses, and whether they are the very ones that a snapshot reports."""
        origin = None
        for stretch in self._path.overlapping(first, last):
            ids, start = self._own_ids(stretch), stretch.first_place + (not stretch.opens)
            whole = first <= stretch.anchor + (not stretch.opens) and stretch.last <= last
            if not whole:
                start, ids = start + int(ids.searchsorted(first)), ids[(first <= ids) & (ids <= last)]
            if len(ids):
                origin = start if origin is None else origin
                sampled = whole and step == SNAPSHOT_POSE_STEP and not origin % step
                yield stretch, ids[(origin - start) % step :: step].copy(), sampled

    def _ends_of_steps(self, stretch: Stretch, ids: Ints) -> list[PoseKey]:
        """Those that the belief holds as they are. In a dense pose graph that is nearly all of them."""
        if self._path.sees_landmarks:  # Pulled closures may move them.
            return []
        wanted = set(ids.tolist())
        return [p.outline.end for p in self._tiler.pieces(stretch) if p.bare and p.record.last in wanted]

    def _own_ids(self, stretch: Stretch) -> Ints:
        return self._path.poses(stretch)[not stretch.opens :]

    def _wanted(self, belief: Belief, stretch: Stretch, ids: Ints, sampled: bool) -> list[_Wanted]:
        if not len(ids):
            return []
        moves, wanted = self._ends.moves(belief, stretch, ids), []
        for piece in self._tiler.pieces(stretch) + self._tiler.remnants(stretch):
            start, stop = ids.searchsorted((piece.record.first - 1, piece.last_pose), side="right").tolist()
            if start < stop and piece.is_in(belief):
                wanted.append(
                    _Wanted(piece, ids[start:stop], moves[start:stop], sampled and not piece.is_remnant)
                )
        return wanted

    def _batch(self, belief: Belief, wanted: Sequence[_Wanted]) -> _Batch:
        """The pieces have equally many landmarks."""
        group, dof, outlines = self._group, self._group.dof, [some.piece.outline for some in wanted]
        ends = np.array([(outline.anchor[1], outline.end[1]) for outline in outlines])
        landmarks = np.array([outline.landmarks for outline in outlines], dtype=np.int64)
        frames, poses, points, covariances = belief.pieces(outlines[0].anchor[0], ends, landmarks)
        anchors = poses[:, 0]
        shapes = Shape(group.between(anchors, poses[:, 1]), group.to_local(anchors[:, None], points))
        rows = samples.unpacked(group, landmarks.shape[1], self._linearised(wanted, shapes))
        offsets = _offsets(group, Shape(rows.ends, rows.points), shapes)
        moves = times(rows.gains, offsets[rows.pieces]) + np.concatenate([some.moves for some in wanted])
        local = group.compose(rows.poses, pose_from_flat(group, moves))
        slopes = np.concatenate([group.adjoint(group.inverse(local)), rows.gains], axis=2)
        shaping = np.zeros(covariances.shape)
        shaping[:, : 2 * dof, : 2 * dof] = np.eye(2 * dof)
        shaping[:, dof : 2 * dof, :dof] = -group.adjoint(group.inverse(shapes.end))
        shaping[:, 2 * dof :, :dof] = -group.generators(shapes.points).reshape(len(wanted), -1, dof)
        into_anchor = group.rotation(anchors).mT
        for at in range(2 * dof, len(shaping[0]), group.dim):
            shaping[:, at : at + group.dim, at : at + group.dim] = into_anchor
        return _Batch(frames, shaping, covariances, rows, group.compose(anchors[rows.pieces], local), slopes)

    def _linearised(self, wanted: Sequence[_Wanted], believed: Shape) -> list[samples.Blob]:
        """Each piece's poses, about its stated shape where the believed one is near enough."""
        group, tiler, count = self._group, self._tiler, believed.points.shape[1]
        blobs = [
            tiler.samples(some.piece) if some.sampled else tiler.inside(some.piece, some.ids)
            for some in wanted
        ]
        for i in np.flatnonzero(
            _strays(group, samples.shapes_in(group, count, blobs), believed, 1.0)
        ).tolist():
            (piece, ids, _, sampled), shape = wanted[i], Shape(believed.end[i], believed.points[i])
            refit = piece.refit if sampled else None
            if (
                refit is None
                or _strays(group, samples.shapes_in(group, count, [refit]), shape, _REFIT_SHARE)[0]
            ):
                refit = tiler.inside(piece, ids, shape)
            blobs[i], piece.refit = refit, refit if sampled else piece.refit
        return blobs

    def _noise(self, belief: Belief, piece: Piece, placed: Placed) -> Floats:
        if len(placed.ids) == 1:
            return placed.spreads[0]
        fit, dof = self._tiler.fit(piece), self._group.dof
        given = piece.settled(fit, piece.outline.believed(self._group, belief)[1])[1]
        rows = (np.searchsorted(fit.chain.poses, placed.ids)[:, None] * dof + np.arange(dof)).ravel()
        loads = np.zeros((len(rows), len(fit.chain.poses) * dof))
        loads[np.arange(len(rows)), rows] = 1
        moves = [kernels.respond(given.links, given.spreads, load.reshape(-1, dof)) for load in loads]
        return np.array([move.ravel()[rows] for move in moves])


def _offsets(group: Group, about: Shape, shapes: Shape) -> Floats:
    """With position and turn apart, a piece that swings about its anchor leaves no error of second order."""
    ends = flat_pose(group, group.between(about.end, shapes.end))
    return np.hstack([ends, (shapes.points - about.points).reshape(len(ends), -1)])


def _strays(group: Group, about: Shape, shapes: Shape, share: float) -> Bools:
    offsets, dim, dof = np.abs(_offsets(group, about, shapes)), group.dim, group.dof
    positions = np.concatenate([about.end[:, None, :dim], about.points], axis=1)
    limits_m = _MAX_MOVE_M + _MAX_TURN * np.linalg.norm(positions, axis=2).repeat(dim, axis=1)
    moves = np.delete(offsets, np.s_[dim:dof], axis=1) / limits_m
    return np.maximum(moves.max(axis=1), offsets[:, dim:dof].max(axis=1) / _MAX_TURN) > share
