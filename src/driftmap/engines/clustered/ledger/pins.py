"""The robot's own poses that a single measurement names, and which must therefore be shared variables."""

from driftmap.graph.factor import MINE, Factor


class Pins:
    """A pose stays pinned for the rest of the robot's life, so its path is never joined up again."""

    def __init__(self, robot: int) -> None:
        self._robot = robot
        self.poses: set[int] = set()
        self.history: list[int] = []  # Readers keep their own place in it.
        self.promoted: set[tuple[int, int]] = set()  # The closures on these poses, as (robot, seq).

    def add(self, factor: Factor, measurement: tuple[int, int]) -> None:
        for robot, pose in (factor.anchor, *factor.poses):
            if robot == self._robot:
                self.pin(pose)
                if factor.anchor != MINE:
                    self.promoted.add(measurement)

    def pin(self, pose: int) -> None:
        self.poses.add(pose)
        self.history.append(pose)
