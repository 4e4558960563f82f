"""A robot's own poses, from its belief about the shared variables: the way back down the tree."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.path import kernels
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.path.piece import Interior
from driftmap.engines.clustered.path.store import Stretch
from driftmap.engines.clustered.path.tiler import Piece, Tiler
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief, frame_name
from driftmap.graph.factor import Key, PoseKey
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP, Estimates, UnanswerableError

# How far a piece may be from its stated shape before its poses are worked out afresh.
_MAX_MOVE_M, _MAX_TURN = 0.05, 0.01


@dataclass(frozen=True)
class Placed:
    """Some poses of one piece as δ = slopes · (the δ of `keys`) + noise(spreads)."""

    ids: Ints
    frame: PoseKey
    means: Floats
    keys: list[Key]
    slopes: Floats
    spreads: Floats


class Poses:
    def __init__(self, tiler: Tiler, ends: Ends) -> None:
        self._tiler, self._ends, self._path, self._group = tiler, ends, tiler.path, tiler.group

    def estimates(self, belief: Belief, first: int, last: int, step: int) -> Estimates:
        by_frame: defaultdict[PoseKey, list[tuple[Ints, Floats, Floats]]] = defaultdict(list)
        shared: defaultdict[PoseKey | None, list[PoseKey]] = defaultdict(list)
        for stretch, chosen in self._chosen(first, last, step):
            ends = self._ends_of_steps(stretch, chosen)
            rest = np.setdiff1d(chosen, [pose for _, pose in ends]) if ends else chosen
            for key in ends:
                shared[belief.frame_of(key)].append(key)
            for _, placed in self._placed(belief, stretch, rest):
                spreads = placed.slopes @ belief.covariance(placed.keys) @ placed.slopes.mT + placed.spreads
                by_frame[placed.frame].append((placed.ids, placed.means, spreads))
        for frame, keys in shared.items():
            assert frame
            by_frame[frame].append(
                (np.array([pose for _, pose in keys]), belief.poses(keys), belief.marginals(keys))
            )
        if not by_frame:
            return Estimates.empty()
        ids, names, means, covariances = [], [], [], []
        for frame, parts in by_frame.items():
            some_ids, some_means, plain = map(np.concatenate, zip(*parts, strict=True))
            ids.append(some_ids)
            means.append(some_means)
            turn = self._group.along_frame_axes(some_means)
            plain = turn @ plain @ turn.mT
            covariances.append(belief.widened(means[-1], (plain + plain.mT) / 2, frame))
            names += [frame_name(frame)] * len(plain)
        order = np.argsort(all_ids := np.concatenate(ids))
        frames = [names[i] for i in order]
        return Estimates(
            all_ids[order], frames, np.concatenate(means)[order], np.concatenate(covariances)[order]
        )

    def together(self, belief: Belief, ids: Ints) -> tuple[list[Placed], Floats]:
        """Sorted, distinct poses, and the joint covariance of the noise that their slopes leave."""
        parts, blocks = [], []
        for stretch in dict.fromkeys(map(self._path.stretch_of, ids.tolist())):
            held = ids[np.isin(ids, self._own_ids(stretch))] if stretch else ids[:0]
            for piece, placed in self._placed(belief, stretch, held) if stretch else ():
                parts.append(placed)
                blocks.append(self._noise(belief, piece, placed))
        if missing := set(ids.tolist()) - {pose for placed in parts for pose in placed.ids.tolist()}:
            raise UnanswerableError(f"the belief doesn't hold pose {min(missing)}")
        return parts, block_diag(*blocks, np.empty((0, 0)))

    def _chosen(self, first: int, last: int, step: int) -> Iterator[tuple[Stretch, Ints]]:
        origin = None
        for stretch in self._path.overlapping(first, last):
            ids = self._own_ids(stretch)
            places = stretch.first_place + (not stretch.opens) + np.arange(len(ids))
            inside = (first <= ids) & (ids <= last)
            if inside.any():
                origin = places[inside][0] if origin is None else origin
                yield stretch, ids[inside & ((places - origin) % step == 0)]

    def _ends_of_steps(self, stretch: Stretch, ids: Ints) -> list[PoseKey]:
        """Those that the belief holds as they are. In a dense pose graph that is nearly all of them."""
        if self._path.sees_landmarks:  # Pulled closures may move them.
            return []
        wanted = set(ids.tolist())
        return [p.outline.end for p in self._tiler.pieces(stretch) if p.bare and p.record.last in wanted]

    def _own_ids(self, stretch: Stretch) -> Ints:
        if stretch.last - stretch.anchor == stretch.steps:
            return stretch.anchor + np.arange(not stretch.opens, stretch.steps + 1)
        return self._path.chain(stretch).poses[not stretch.opens :]

    def _placed(self, belief: Belief, stretch: Stretch, ids: Ints) -> Iterator[tuple[Piece, Placed]]:
        if not len(ids):
            return
        pieces, moves = self._tiler.pieces(stretch), self._ends.moves(stretch, ids)
        for piece in pieces:
            own = slice(
                np.searchsorted(ids, piece.record.first), np.searchsorted(ids, piece.record.last, "right")
            )
            if own.start < own.stop and piece.is_in(belief):
                yield piece, self._place(belief, piece, ids[own], moves[own])

    def _place(self, belief: Belief, piece: Piece, ids: Ints, moves: Floats) -> Placed:
        group, dof = self._group, self._group.dof
        outline = piece.outline
        anchor, shape = outline.believed(group, belief)
        inside = self._interior(piece, ids, shape)
        offset = inside.shape.offset(group, shape)
        local = group.retract(inside.poses, times(inside.gains, np.append(offset, 1.0)) + moves)
        # The shape's coordinates as functions of the anchor, the last pose and the landmarks.
        shaping = np.zeros((len(offset), len(offset) + dof))
        shaping[:dof, :dof], shaping[:dof, dof : 2 * dof] = (
            -group.adjoint(group.inverse(shape.end)),
            np.eye(dof),
        )
        shaping[dof:, :dof] = -group.generators(shape.points).reshape(-1, dof)
        shaping[dof:, 2 * dof :] = np.kron(np.eye(len(shape.points)), group.rotation(anchor).T)
        slopes = inside.gains[..., :-1] @ shaping
        slopes[..., :dof] += group.adjoint(group.inverse(local))
        frame = belief.frame_of(outline.anchor)
        assert frame
        return Placed(ids, frame, group.compose(anchor, local), outline.keys, slopes, inside.spreads)

    def _interior(self, piece: Piece, ids: Ints, believed: Shape) -> Interior:
        group, sampled = self._group, self._are_samples(piece, ids)
        shape = self._tiler.samples(piece).shape if sampled else self._tiler.stated_shape(piece)
        offset = np.abs(shape.offset(group, believed))
        if offset.max() > _MAX_MOVE_M or offset[group.dim : group.dof].max() > _MAX_TURN:
            shape = believed
        elif sampled:
            return self._tiler.samples(piece)
        fit = self._tiler.fit(piece)
        return Interior.of(fit.chain, shape, fit.settle_at(shape), ids)

    def _are_samples(self, piece: Piece, ids: Ints) -> bool:
        few = len(ids) <= (piece.last - piece.first) // SNAPSHOT_POSE_STEP + 1
        return few and np.array_equal(self._tiler.samples(piece).ids, ids)

    def _noise(self, belief: Belief, piece: Piece, placed: Placed) -> Floats:
        if len(placed.ids) == 1:
            return placed.spreads[0]
        fit, dof = self._tiler.fit(piece), self._group.dof
        given = fit.settle_at(piece.outline.believed(self._group, belief)[1])
        rows = (np.searchsorted(fit.chain.poses, placed.ids)[:, None] * dof + np.arange(dof)).ravel()
        loads = np.zeros((len(rows), len(fit.chain.poses) * dof))
        loads[np.arange(len(rows)), rows] = 1
        moves = [kernels.respond(given.links, given.spreads, load.reshape(-1, dof)) for load in loads]
        return np.array([move.ravel()[rows] for move in moves])
