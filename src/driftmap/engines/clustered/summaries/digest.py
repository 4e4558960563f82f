"""An owner's recent claims with its poses eliminated.

They are the product of two things: a Gaussian over landmarks alone, which can be merged with other owners',
and *holds*, which say where a few kept poses are given the landmarks and nothing about the landmarks.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence, Set
from dataclasses import replace
from itertools import compress
from typing import NamedTuple

import numpy as np
from scipy.linalg import solve_triangular

from driftmap.engines.clustered.summaries.triangle import Normal
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Factor, PoseKey
from driftmap.graph.gradients import gradient_at, linearised
from driftmap.model.arrays import Floats, Ints

_SAME_VISIT = 2  # Pieces. A landmark that comes back into view later than this is a node of its own.
_NEGLIGIBLE = 0.002  # Sigmas of a hold's residual, for one sigma of a variable.


class Hold(NamedTuple):
    factor: Factor
    sigmas: Floats  # Of its coordinates, which says how finely each column must be stated.


class Chain:
    """Consecutive pieces of one path, with a node for each visit to a landmark."""

    def __init__(self, pieces: Sequence[Claim]) -> None:
        self.pieces = pieces
        self.poses = [pieces[0].factors[0].anchor, *(_end_of(piece) for piece in pieces)]
        self.ids: list[int] = []
        self._places = {pose: place for place, pose in enumerate(self.poses)}
        self._visits: defaultdict[int, list[list[int]]] = defaultdict(list)  # Node, first and last piece.
        for place, piece in enumerate(pieces):
            for landmark in piece.factors[0].landmarks:
                visits = self._visits[landmark]
                if not visits or place - visits[-1][2] > _SAME_VISIT:
                    visits.append([len(self.ids), place, place])
                    self.ids.append(landmark)
                visits[-1][2] = place

    @staticmethod
    def can_be_made(dim: int, pieces: Sequence[Claim]) -> bool:
        """Whether the pieces are unbroken and tagged. A bare stretch bends too far for one linearisation."""
        firsts = [piece.factors[0] for piece in pieces]
        return (
            len({landmark for first in firsts for landmark in first.landmarks}) > dim
            and all(_end_of(piece) == after.anchor for piece, after in zip(pieces, firsts[1:], strict=False))
            and all(first.anchor != _end_of(piece) for first, piece in zip(firsts, pieces, strict=True))
            and all(len(first.landmarks) >= dim or _is_short(first, dim) for first in firsts)
        )

    def holds_all_of(self, claim: Claim) -> bool:
        return all(self.nodes(factor) is not None for factor in claim.factors)

    def nodes(self, factor: Factor) -> list[int] | None:
        """For the factor's landmarks, if the chain has them near its anchor, and has its poses."""
        if any(pose not in self._places for pose in (factor.anchor, *factor.poses)):
            return None
        place, nodes = self._places[factor.anchor], []
        for landmark in factor.landmarks:
            gaps = [(max(a - place, place - b, 0), node) for node, a, b in self._visits.get(landmark, ())]
            if not gaps or min(gaps)[0] > 2 * _SAME_VISIT:
                return None
            nodes.append(min(gaps)[1])
        return nodes


def _end_of(piece: Claim) -> PoseKey:
    return (piece.factors[0].poses or (piece.factors[-1].anchor,))[0]


def _is_short(factor: Factor, dim: int) -> bool:
    return bool(factor.poses) and float(np.linalg.norm(factor.pose_values[0, :dim])) < 5.0


class Digest:
    """A chain and some pulls on it, linearised at a belief, with the `kept` poses eliminated last."""

    def __init__(
        self, group: Group, chain: Chain, pulls: Sequence[Claim], kept: Set[PoseKey], belief: Belief
    ) -> None:
        self._group, self._ids = group, np.array(chain.ids)
        self._kept = [pose for pose in chain.poses if pose in kept]
        self._keys = [pose for pose in chain.poses if pose not in kept] + self._kept
        self._poses = belief.poses(self._keys)
        self._places = {key: place for place, key in enumerate(self._keys)}
        self._belief, self._frame = belief, belief.frame_of(chain.poses[0])
        self._points = belief.landmarks(chain.ids, self._frame)
        size = group.dof * len(self._keys)
        total = np.zeros((size + self._points.size, size + self._points.size + 1))  # Then the gradient.
        for factor in (factor for claim in (*chain.pieces, *pulls) for factor in claim.factors):
            self._add(total, factor, np.array(chain.nodes(factor), dtype=np.int64))
        self._top = solve_triangular(np.linalg.cholesky(total[:size, :size]), total[:size], lower=True)
        self._rest = total[size:, size:] - self._top[:, size:-1].T @ self._top[:, size:]

    def normal(self) -> Normal:
        gradient = self._rest[:, -1].reshape(self._points.shape)
        return Normal(self._group, self._ids, self._points, self._rest[:, :-1], gradient)

    def holds(self) -> Iterator[Hold]:
        """For each kept pose, `dof` rows over landmarks, and over the next kept pose if that is near."""
        group, dof, dim = self._group, self._group.dof, self._group.dim
        for place in range(len(self._keys) - len(self._kept), len(self._keys)):
            rows, anchor = self._top[place * dof : (place + 1) * dof], self._poses[place]
            on_points = rows[:, len(self._top) : -1].reshape(dof, -1, dim) @ group.rotation(anchor)
            sizes = np.abs(on_points).max(axis=(0, 2))
            near = np.flatnonzero(sizes > 1e-6 * sizes.max())
            ids, firsts, places = np.unique(self._ids[near], return_index=True, return_inverse=True)
            root = np.einsum("rnd,nm->rmd", on_points[:, near], np.eye(len(ids))[places]).reshape(dof, -1)
            keys = tuple(self._keys[place + 1 : place + 2])
            poses = group.between(anchor, self._poses[place + 1 : place + 2])
            points = group.to_local(anchor, self._points[near[firsts]])
            root = np.hstack([rows[:, (place + 1) * dof :][:, : len(keys) * dof], root])
            yield self._pruned(
                Factor(self._keys[place], keys, poses, tuple(ids.tolist()), points, root, -rows[:, -1])
            )

    def _pruned(self, hold: Factor) -> Hold:
        """Without the variables that could hardly move it."""
        dof, dim, posed = self._group.dof, self._group.dim, len(hold.poses)
        slopes = self._linearised(hold, self._belief.landmarks(hold.landmarks, self._frame))[1]
        covariance = self._belief.covariance([hold.anchor, *hold.poses, *hold.landmarks])
        sigmas = np.sqrt(np.abs(np.einsum("ij,jk,ik->i", slopes, covariance, slopes)))
        # A robot that holds less than this one has wider sigmas, but none below what the hold itself gives.
        sigmas = np.maximum(sigmas, 1 / np.abs(hold.root).max())
        variables = np.repeat(
            np.arange(posed + len(hold.landmarks)), [dof] * posed + [dim] * len(hold.landmarks)
        )
        kept = np.bincount(variables, np.abs(hold.root).max(axis=0) * sigmas > _NEGLIGIBLE) > 0
        columns, poses, landmarks = kept[variables], kept[:posed], kept[posed:]
        return Hold(
            replace(
                hold,
                poses=tuple(compress(hold.poses, poses)),
                pose_values=hold.pose_values[poses],
                landmarks=tuple(compress(hold.landmarks, landmarks)),
                landmark_values=hold.landmark_values[landmarks],
                root=hold.root[:, columns],
            ),
            sigmas[columns],
        )

    def _linearised(self, factor: Factor, points: Floats) -> tuple[Floats, Floats]:
        places = [self._places[key] for key in (factor.anchor, *factor.poses)]
        return linearised(self._group, factor, self._poses[places], points)

    def _add(self, total: Floats, factor: Factor, nodes: Ints) -> None:
        dof, dim = self._group.dof, self._group.dim
        offsets, slopes = self._linearised(factor, self._points[nodes])
        places = np.array([self._places[key] for key in (factor.anchor, *factor.poses)])
        slots = np.append(
            places[:, None] * dof + np.arange(dof),
            len(self._keys) * dof + nodes[:, None] * dim + np.arange(dim),
        )
        whitened = factor.root @ slopes
        total[np.ix_(slots, slots)] += whitened.T @ whitened
        total[slots, -1] += gradient_at(factor, offsets) @ slopes
