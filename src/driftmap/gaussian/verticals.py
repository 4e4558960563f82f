"""Which way is up in each frame, for the coordinates that tilts have given a claim.

A frame's *plumb* is a pose node whose z axis is up. The mine's is `MINE`. A local frame has its origin's
axes, so its plumb is a spare node of the problem, whose roll and pitch are solved for with the rest. Where
surveys or priors have given it a pose with the mine's axes, that serves. No plumb joins two frames.
"""

import numpy as np

from driftmap.gaussian import coordinates, tables
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.table import Row
from driftmap.geometry.vertical import level_axes, tilt_of, tilt_residual, turn_between
from driftmap.model.arrays import Bools, Floats, Ints

_FOR_TURN = np.array([[0.0, 1.0, 0.0], [-1.0, 0.0, 0.0], [0.0, 0.0, 0.0]])  # How z moves with its pose.


class Verticals:
    """For one choice of the claims that are in, and of frames."""

    def __init__(self, problem: Problem, inside: Bools, frames: Ints, product: tables.Product) -> None:
        self._problem, self._frames, self._product = problem, frames, product
        self._factors = np.flatnonzero(problem.has_up)
        self._stated = np.flatnonzero(problem.is_vertical & (product.row_of >= 0))  # Rows of the tables,
        self._rows = np.unique(product.row_of[self._stated])  # and of their product.
        self._is_in, self._anchors = inside[self._factors], problem.anchor[self._factors]
        self._coordinates = problem.numbers.coordinate_start[self._factors + 1, None] - np.arange(3, 0, -1)
        homes = frames[np.append(self._anchors[self._is_in], product.rows[self._rows, 1])]
        self.plumbs = dict(zip(np.unique(homes[homes > 0]).tolist(), problem.spare_plumbs, strict=False))
        for node in problem.mine_axes:
            if frames[node] in self.plumbs:
                self.plumbs[int(frames[node])] = node
        of_frame = np.zeros(len(frames) + 1, dtype=np.int64)
        of_frame[[*self.plumbs]] = [*self.plumbs.values()]
        self._of_factors = of_frame[frames[self._anchors]]
        self._of_rows = of_frame[frames[product.rows[self._rows, 1]]]

    def wire(self, triples: Ints) -> None:
        """Names the triples of slots that their Jacobians have entries in."""
        triples[self._coordinates, :2] = 0
        triples[self._coordinates, 2] = 2 * self._of_factors[:, None] + 1
        triples[self._coordinates, 3] = 2 * self._anchors[:, None] + 1
        corners = self._product.rows[self._rows, 0] + 1
        triples[self._problem.first_row + self._rows, corners] = 2 * self._of_rows + 1

    def fill(self, values: Floats, rotations: Floats, d: Floats, jacobian: Floats) -> None:
        """Their values and Jacobians. `rotations` are by pose node."""
        turns = rotations[self._anchors].mT @ rotations[self._of_factors]
        d[self._coordinates] = turns[..., 2]
        jacobian[self._coordinates, 2] = turns @ _FOR_TURN
        jacobian[self._coordinates, 3] = np.cross(np.eye(3), turns[:, None, :, 2])
        if (is_polar := self._problem.polar[self._factors]).any():
            stated, at = self._problem.ups[is_polar], self._coordinates[is_polar, :2]
            weights = tables.diagonal(self._problem.factor_information)[at[:, 1:]] ** 0.5
            residuals, _, slopes = tilt_residual(turns[is_polar, :, 2], tilt_of(stated), weights)
            d[at] = stated[:, :2] + residuals
            jacobian[at] = np.einsum("nij,njkl->nikl", slopes, jacobian[self._coordinates[is_polar]])
        rows, at = self._product.rows[self._rows], self._problem.first_row + self._rows
        turns = rotations[self._of_rows]
        d[at], jacobian[at] = coordinates.vertical(rows, values, turns[..., 2])
        jacobian[at, rows[:, 0] + 1] = (jacobian[at, rows[:, 0] + 1, None] @ turns @ _FOR_TURN)[:, 0]

    def start(self, values: Floats, free: Bools) -> None:
        """Turns each local frame's plumb to where its claims have up, and frees it. `free` is by node."""
        problem, group = self._problem, self._problem.group
        if not self.plumbs:
            return
        anchors = self._anchors[self._is_in]
        seen = np.einsum("nij,nj->ni", group.rotation(values[anchors]), problem.ups[self._is_in])
        stated = self._stated[tables.diagonal(problem.tables.upper)[self._stated] > 0]
        rows = self._product.rows[self._product.row_of[stated]]
        rolls, found = coordinates.ups_of(rows, problem.tables.nominal[stated], values)
        ups, homes = np.vstack([seen, found]), self._frames[np.append(anchors, rows[rolls, 1])]
        for frame, node in self.plumbs.items():
            free[node, 3:5] = True
            if (up := ups[homes == frame].sum(axis=0)).any():
                turn = self._rolled(values, node, up) if node in problem.mine_axes else level_axes(up)
                values[node] = group.pose_of(turn, values[node, :3])

    def _rolled(self, values: Floats, node: int, up: Floats) -> Floats:
        """The rotation of a pose with the mine's axes, rolled upright about the hinges that it sees.

        Any other turn would tear those hinges open, and the first step of the solve could fold the map.
        """
        problem, seen = self._problem, self._problem.tables
        in_rows = seen.ends[(seen.kind == Row.SEEN.value) & (seen.seen // 3 == node), 0]
        ends = np.append(in_rows, np.flatnonzero(problem.anchor[problem.end_claim] == node))
        turn, hinges = problem.group.rotation(values[node]), values[problem.end_node[ends], :3]
        return turn_between(turn[:, 2], up, hinges - values[node, :3]) @ turn
