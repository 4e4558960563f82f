"""Where evidence is evenly split, and how far the map would move if the other side were right."""

import copy
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from scipy.linalg import block_diag, null_space, pinv
from scipy.sparse import csc_array
from scipy.spatial import KDTree

from driftmap.gaussian.factor import Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.state import State
from driftmap.outliers.gating.strain import Strained

# The other answer is put this many squared sigmas away, in position and again in heading: inside 95% bounds.
COVERED = 3.0
ANYWHERE = 1e10  # Metres or radians. No measurement may state so large a sigma.
MOST_RIVALS, MOST_STRAINED = 8, 32
NO_EFFECT = 1e-6  # In sigmas of one claim, for a sigma of another.
_ALONE = 0.999  # Of the hold on an axis.
FULL_SWING_RAD = 2.0  # As a twist, it moves a point as far as any turn does.
_LONGEST_LEVER_M = 1e5  # A move with less turn in it is a shift, and has no bound.


@dataclass(frozen=True)
class Conflict:
    """Either side would be believed alone. The belief uses `kept`, and its error bars cover both.

    Of a loop that doesn't close, all the pieces are kept. So is a survey that may mean either of two places.
    """

    kept: tuple[Claim, ...]
    rejected: tuple[Claim, ...]


class OtherAnswers:
    """How the map would move if some claims gave way to a rival of theirs, by as much as the rival needs.

    Each move is a twist, so its length bounds the true move at any angle.
    """

    def __init__(
        self,
        solution: Solution,
        sides: Iterable[tuple[Ints, Ints]],
        doubted: Iterable[Strained],
        solved: Iterable[Floats] = (),
    ) -> None:
        """`sides` are the claims that are kept, and their rivals. A strained piece would simply go.

        `solved` has the moves of any other rivals, by slot.
        """
        self._solved, self._pose_count = [*solved], solution.problem.pose_count
        self._sigma, self._group, self._forces = solution.sigma, solution.problem.group, []
        for kept, rivals in sides:
            held = solution.whitened(kept)[0].T
            response, gives = solution.sigma.times(held.toarray(order="C")), []
            free = _least_strained(held.T @ response) if len(kept) > 1 else np.eye(held.shape[1])
            for rival in rivals[_spread(len(rivals), MOST_RIVALS), None]:
                jacobian, residual = solution.whitened(rival)
                gives.append(free @ _give(jacobian @ response @ free, residual))
            if gives:
                gives += [gives[0] + swing for swing in _swings(solution, held, response, rivals)]
                self._forces.append((held, np.column_stack(gives)))
        for strained in doubted:
            some = _spread(len(strained.claims), MOST_STRAINED)
            claims = strained.claims[some]
            rows = solution.problem.claim_rows[claims].tolist()
            padded = np.pad(strained.gives[some], ((0, 0), (0, max(rows, default=0))))
            columns = (own[:count, None] for own, count in zip(padded, rows, strict=True))
            self._forces.append((solution.whitened(claims)[0].T, block_diag(*columns)))
        if len(lost := solution.lost):  # Σ has a spring there, but what hangs from it could be anywhere.
            at = np.ones(len(lost)), (lost, np.arange(len(lost)))
            held = csc_array(at, shape=(len(solution.values) * self._group.dof, len(lost)))
            signs = np.random.default_rng(0).choice([-1.0, 1.0], (len(lost), self._group.dof))
            springs = 1 / np.maximum(solution.sigma.among(lost[:, None])[:, 0], 1e-30)
            self._forces.append((held, ANYWHERE * signs * springs))

    def carried_to(self, solution: Solution, node: Ints) -> "OtherAnswers":
        """The same forces on a larger problem with no loose nodes, in which each node has that number."""
        dof, other = self._group.dof, copy.copy(self)
        slots = (node[:, None] * dof + np.arange(dof)).ravel()
        at = np.ones(len(slots)), (slots, np.arange(len(slots)))
        renumbered = csc_array(at, shape=(len(solution.values) * dof, len(slots)))
        other._sigma = solution.sigma
        other._forces = [(renumbered @ held, gives) for held, gives in self._forces]
        other._solved = [renumbered @ moves for moves in self._solved]
        other._pose_count = solution.problem.pose_count
        return other

    def joined(self, other: "OtherAnswers | None") -> "OtherAnswers":
        """With those of more conflicts in the same solution."""
        both = copy.copy(self)
        both._forces = self._forces + (other._forces if other else [])
        both._solved = self._solved + (other._solved if other else [])
        return both

    def moves(self) -> Iterator[Floats]:
        """By conflict: a column for each rival, with a row for each slot."""
        yield from (self._sigma.times(held @ gives) for held, gives in self._forces)
        yield from self._solved

    def farthest(self, nodes: int) -> Floats:
        """By node: the farthest that it would move, and turn. A landmark's turn is NaN."""
        farthest = np.zeros((nodes, 2))
        for moves in self.moves():
            parts = np.split(moves.reshape(nodes, self._group.dof, -1), [self._group.dim], axis=1)
            sizes = [np.linalg.norm(part, axis=1).max(axis=1) for part in parts]
            farthest = np.maximum(farthest, np.column_stack(sizes))
        farthest[self._pose_count :, 1] = np.nan
        return farthest


def _give(effects: Floats, residual: Floats) -> Floats:
    """The least that takes away as much of the residual as any can. Rounding is no effect."""
    return np.asarray(-pinv(effects, atol=NO_EFFECT, rtol=1e-9) @ residual)


def _least_strained(predicted: Floats) -> Floats:
    """Columns of gives that strain the rest alike, so that claims which hold one part give way together."""
    shares, axes = np.linalg.eigh(predicted)
    return axes / np.sqrt(np.maximum(1 - shares, 1 - _ALONE))


def yielding(state: State, kept: Ints, rivals: Ints) -> Strained:
    """That one candidate, giving way by as much as its rivals need."""
    solution, claims = state.solution, state.candidates.claim
    response = solution.sigma.times(solution.whitened(claims[kept])[0].T.toarray(order="C"))
    jacobian, residual = solution.whitened(claims[rivals])
    return Strained(claims[kept], _give(jacobian @ response, residual)[None])


def _swings(solution: Solution, held: csc_array, response: Floats, rivals: Ints) -> Iterator[Floats]:
    """Where the kept claims alone hold a part: the gives that turn it as its rivals can't tell."""
    group, count = solution.problem.group, solution.problem.pose_count
    shares, axes = np.linalg.eigh(held.T @ response)
    if (shares > _ALONE).sum() == group.dof:
        alone = axes[:, -group.dof :] if len(shares) > group.dof else np.eye(group.dof)
        for free in (alone @ null_space(solution.whitened(rivals)[0] @ response @ alone, rcond=1e-6)).T:
            turns = (response @ free).reshape(-1, group.dof)[:count, group.dim :]
            turn_rad = np.linalg.norm(turns, axis=1).max()
            if turn_rad * _LONGEST_LEVER_M > np.abs(response @ free).max():
                yield free * FULL_SWING_RAD / turn_rad


def _spread(count: int, most: int) -> Ints:
    """Places from the first to the last. Claims are in order along their paths, so those move the most."""
    return np.linspace(0, count - 1, min(count, most)).round().astype(np.int64)


def lone_poses(problem: Problem) -> Bools:
    """By node: the poses that only doubtful measurements tie to anything, so that no path hangs from them."""
    ties = ~problem.of_kind(Kind.DOUBTFUL)[problem.end_claim]
    lone = np.arange(problem.node_count) < problem.pose_count
    lone[problem.end_node[ties]] = lone[problem.anchor[problem.end_claim[ties]]] = lone[0] = False
    return lone


class Cover:
    """Widens answers in one frame to cover the other answers at the nearest variables.

    A `lone` pose, between two doubtful steps, may be a metre off while nothing near it is. It counts only for
    itself.
    """

    def __init__(self, positions: Floats, farthest: Floats, lone: Bools) -> None:
        self._lone = (
            Cover(positions[lone], farthest[lone], ~lone[lone]) if 0 < lone.sum() < len(lone) else None
        )
        positions, farthest = (positions[~lone], farthest[~lone]) if self._lone else (positions, farthest)
        self._tree, (self._moves_m, turns_rad) = KDTree(positions), farthest.T
        # A landmark has no heading, but what holds to it turns no further than the line to its neighbour.
        apart_m, neighbour = (
            found[:, 0] for found in self._tree.query(positions, k=[min(2, len(positions))])
        )
        swings_rad = (self._moves_m + self._moves_m[neighbour]) / np.maximum(apart_m, 1e-9)
        self._turns_rad = np.where(
            np.isnan(turns_rad), swings_rad.clip(max=np.nan_to_num(turns_rad).max()), turns_rad
        )

    def variances(self, positions: Floats, size: int) -> Floats:
        """What to add to covariances of that size, which start with a position."""
        distance_m, nearest = self._tree.query(positions)
        turns_rad = self._turns_rad[nearest]
        out = np.repeat(np.minimum(turns_rad, np.pi)[:, None], size, axis=1)
        out[:, : positions.shape[1]] = (self._moves_m[nearest] + turns_rad * distance_m)[:, None]
        variances = out[:, :, None] ** 2 / COVERED * np.eye(size)
        if self._lone and (is_lone := self._lone._tree.query(positions)[0] == 0).any():
            variances[is_lone] = self._lone.variances(positions[is_lone], size)
        return variances
