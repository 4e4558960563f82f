"""The robot's own poses that a single measurement names, and which must therefore be shared variables."""

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import MINE, Factor
from driftmap.model.arrays import Floats

_PRIOR_LEVERAGE = 10.0  # A closure holds one place, but a prior swings the whole map.
_ORIGIN_STIFFNESS = (2e2, 1e4)  # Per metre, and per radian.


class Pins:
    """A pose stays pinned for the rest of the robot's life, so its path is never joined up again."""

    def __init__(self, group: Group, robot: int) -> None:
        self._group, self._robot = group, robot
        # By pose: for each coordinate, roughly how many sigmas of what holds it a unit move is worth.
        self.stiffness: dict[int, Floats] = {}
        self.history: list[int] = []  # Readers keep their own place in it.
        self.promoted: set[tuple[int, int]] = set()  # The closures on these poses, as (robot, seq).
        self.with_prior: set[int] = set()

    def add(self, factor: Factor, measurement: tuple[int, int]) -> None:
        for robot, pose in (factor.anchor, *factor.poses):
            if robot == self._robot and factor.anchor == MINE:
                self.with_prior.add(pose)
                self._pin(pose, _PRIOR_LEVERAGE * self._stiffness_of(factor))
            elif robot == self._robot:
                self.promoted.add(measurement)
                self._pin(pose, self._stiffness_of(factor))

    def add_origin(self, pose: int) -> None:
        """A pose that opens a run may be a local frame's origin, so turning it would turn the whole frame."""
        dim, dof = self._group.dim, self._group.dof
        self._pin(pose, np.repeat(_ORIGIN_STIFFNESS, [dim, dof - dim]))

    def _pin(self, pose: int, stiffness: Floats) -> None:
        self.stiffness[pose] = np.hypot(self.stiffness.get(pose, 0.0), stiffness)
        self.history.append(pose)

    def _stiffness_of(self, factor: Factor) -> Floats:
        dim, dof, columns = self._group.dim, self._group.dof, np.linalg.norm(factor.root, axis=0)
        return columns if len(columns) == dof else np.repeat([columns[0], columns[-1]], [dim, dof - dim])
