"""What must hold along one robot's file in a recording: its clock and its pose numbers run forwards."""

import math
from pathlib import Path

from driftmap.formats.text import Notes, error_at
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Start

LONGEST_WAIT_S = 600.0  # A longer wait for the first measurement is skipped, and a later one gets a note.
CLOCK_JUMP_S = 86_400.0  # No shift has a day's silence in it.


class Timeline:
    """Is given each measurement in turn."""

    def __init__(self, path: Path, robot: int, notes: Notes) -> None:
        self.path, self._robot, self._notes = path, robot, notes
        self.first_s, self.first_line, self.last_s = math.inf, 0, -math.inf
        self._first_pose, self._newest_pose, self._newest_pose_s = -1, -1, -math.inf
        self._return: tuple[int, int] | None = None  # The line of a step from the first pose, and its end.

    def add(self, line: int, item: Measurement) -> None:
        if not self.first_line:
            self.first_s, self.first_line = item.t, line
        elif item.t - self.last_s > LONGEST_WAIT_S:
            jump = f"t goes from {self.last_s:.12g} to {item.t:.12g}"
            if item.t - self.last_s > CLOCK_JUMP_S:
                raise error_at(self.path, line, f"{jump}: was the clock set? Give all times on one clock")
            self._notes.add(f"{self.path}, line {line}", f"{jump}, and the replay waits as long")
        if item.t > self.last_s:
            self.last_s = item.t
        if type(item) is Odometry:
            self._step(line, item)
        elif type(item) is Start or type(item) is PosePrior:
            self._reach(line, item.pose, item.pose, item.t)

    def _step(self, line: int, step: Odometry) -> None:
        """Odometry may join two old poses, but a path that runs from the first pose again is a restart."""
        earlier, later = sorted((step.from_, step.to))
        if later < self._newest_pose and self._return and self._return[1] == earlier:
            raise error_at(
                self.path,
                self._return[0],
                f"robot {self._robot}'s odometry goes back to pose {self._first_pose} after pose "
                f"{self._newest_pose}; after a restart, go on with new pose ids, the first in a start",
            )
        is_old = later < self._newest_pose
        self._return = (line, later) if is_old and earlier == self._first_pose else None
        if is_old:
            what = "odometry joins two old poses, and counts as another measurement of them"
            self._notes.add(f"{self.path}, line {line}", what)
        self._reach(line, earlier, later, step.t)

    def _reach(self, line: int, earlier: int, pose: int, t: float) -> None:
        """A sighting may be stamped late or early, so only poses show that the clock went back."""
        if self._first_pose < 0:
            self._first_pose = earlier
        if pose > self._newest_pose:
            if self._newest_pose_s - t > CLOCK_JUMP_S:
                jump = f"t goes from {self._newest_pose_s:.12g} to {t:.12g}"
                raise error_at(self.path, line, f"{jump}: was the clock set? Give all times on one clock")
            if t < self._newest_pose_s:
                self._notes.add(f"{self.path}, line {line}", "the clock steps back; the map is not affected")
            self._newest_pose, self._newest_pose_s = pose, t
