"""Which directions of an edge have no weight, so that the file's numbers for them are dummies."""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from driftmap.formats.noise import LIFT, NO_INFORMATION
from driftmap.formats.pose_graph import Edge
from driftmap.model.arrays import Floats

NO_ROTATION = math.pi**-2  # A sigma beyond half a turn.
_VAGUE = 1.1e-4  # A sigma of about 100 m. An edge with no more than that on any axis is weak, and no dummy.
_OF_A_STEP, _OF_ITS_POSITION = 1e-3, 0.1  # The shares of those weights under which a rotation has none.
CARTESIAN = "between", "prior", "position", "position_prior", "survey"


class Unweighted(NamedTuple):
    """Projections onto those directions, in the edge's tangent."""

    moves: Floats
    turns: Floats

    @property
    def kept(self) -> Floats:
        """The projection onto all other directions."""
        return np.eye(len(self.moves) + len(self.turns)) - block_diag(self.moves, self.turns)

    @property
    def ranks(self) -> tuple[int, int]:
        return round(self.moves.trace()), round(self.turns.trace())


def unweighted(edges: list[Edge], dim: int) -> dict[int, Unweighted]:
    """By their place in the list, the edges that have some directions with weight, and some with none."""
    by_size, found, of_step = defaultdict(list), {}, _turn_weight(edges, dim)
    for i, edge in enumerate(edges):
        if edge.kind in CARTESIAN:
            by_size[len(edge.matrix)].append(i)
    for places in by_size.values():
        matrices = np.array([edges[i].matrix for i in places])
        moves, move_axes = np.linalg.eigh(matrices[:, :dim, :dim])
        turns, turn_axes = np.linalg.eigh(matrices[:, dim:, dim:])
        was_singular = np.array([edges[i].was_singular for i in places])[:, None]
        no_move = was_singular & (moves <= 2 * np.maximum(NO_INFORMATION, LIFT * moves[:, -1:]))
        is_prior = np.array([edges[i].kind == "prior" for i in places])[:, None]
        # A file's weights may have no units, so one that is stated must be nothing beside the others too.
        is_light, is_lopsided = turns < _OF_A_STEP * of_step, turns < _OF_ITS_POSITION * moves[:, -1:]
        is_nothing = np.where(is_prior, is_light | is_lopsided, is_light & is_lopsided)
        no_turn = (turns < NO_ROTATION) & (was_singular | is_nothing)
        # A scan matcher may be all but blind about one axis, and still state what it found.
        no_turn &= was_singular | is_prior | no_turn.all(axis=1, keepdims=True)
        has_weight = (moves[:, -1] > _VAGUE) | ~no_turn.all(axis=1)
        for at in np.flatnonzero((no_move.any(axis=1) | no_turn.any(axis=1)) & has_weight).tolist():
            axes = move_axes[at][:, no_move[at]], turn_axes[at][:, no_turn[at]]
            found[places[at]] = Unweighted(*(each @ each.T for each in axes))
    return found


def _turn_weight(edges: list[Edge], dim: int) -> float:
    """What a typical step has on its rotation."""
    between = [edge for edge in edges if edge.kind == "between"]
    if not (steps := [edge for edge in between if abs(edge.first - edge.second) == 1] or between):
        return math.inf
    return float(np.median([edge.matrix.diagonal()[dim:].max() for edge in steps]))


def weighted_part(edge: Edge, free: Unweighted | None) -> Floats:
    """Its information, with exact zeros for the directions that have no weight."""
    return edge.matrix if free is None else free.kept @ edge.matrix @ free.kept
