"""What must hold of an input's times: they are on one clock, which runs forwards, as pose numbers do."""

import math
from itertools import pairwise
from pathlib import Path

from driftmap.formats.pose_graph import PoseGraph
from driftmap.formats.text import Notes, error_at
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Start

LONGEST_WAIT_S = 600.0  # A longer wait for the first measurement is skipped, and a later one gets a note.
CLOCK_JUMP_S = 86_400.0  # No shift has a day's silence in it.
SLOW_POSE_S, SLOW_POSES = 10.0, 10  # So many poses that far apart suggest times in milliseconds.
_FEW_BRANCHES = 10
_LONG_WAIT = "and the replay waits as long"


def require_one_clock(graph: PoseGraph) -> None:
    """A data set with times is replayed at their pace."""
    timed = {edge.t: edge for edge in reversed(graph.edges) if edge.t is not None}
    for earlier_s, later_s in pairwise(sorted(timed)):
        if later_s - earlier_s > LONGEST_WAIT_S:
            where, gap = timed[later_s].where, f"{later_s - earlier_s:,.0f} s after {timed[earlier_s].place}"
            if later_s - earlier_s > CLOCK_JUMP_S:
                raise InputError(f"{where}: it is {gap}, with nothing between; give all times on one clock")
            graph.notes.add(where, _LONG_WAIT, f"it is {gap}")


class Timeline:
    """Is given each measurement in turn."""

    def __init__(self, path: Path, robot: int, notes: Notes) -> None:
        self.path, self._robot, self._notes = path, robot, notes
        self.first_s, self.first_line, self.last_s = math.inf, 0, -math.inf
        self._first_pose, self._newest_pose, self._newest_pose_s = -1, -1, -math.inf
        self._period_s = math.inf  # Between the last two poses. A stop lengthens either this or the mean.
        self._poses, self._old_end = 0, -1  # The second is where the last step between old poses ended.
        self._branches = 0  # Steps to new poses that are not from the newest.
        self._return: tuple[int, Odometry] | None = None  # The last step and its line, if it began anew.

    @property
    def has_keyframes(self) -> bool:
        """A few branches, as to a charger or a sensor's pose, are no such thing."""
        return self._branches > max(_FEW_BRANCHES, self._poses / _FEW_BRANCHES)

    def add(self, line: int, item: Measurement) -> None:
        if not self.first_line:
            self.first_s, self.first_line = item.t, line
        elif item.t - self.last_s > LONGEST_WAIT_S:
            jump = f"t goes from {self.last_s:.12g} to {item.t:.12g}"
            if item.t - self.last_s > CLOCK_JUMP_S:
                advice = "was the clock set? Give all times on one clock, in seconds"
                raise error_at(self.path, line, f"{jump}: {advice}")
            self._notes.add(f"{self.path}, line {line}", _LONG_WAIT, jump)
        if item.t > self.last_s:
            self.last_s = item.t
        if type(item) is Odometry:
            self._step(line, item)
        elif type(item) is Start or type(item) is PosePrior:
            self._reach(line, item.pose, item.pose, item.t)

    def _step(self, line: int, step: Odometry) -> None:
        """Odometry may join two old poses, but a path that is driven again under old ids is a restart."""
        earlier, later = sorted((step.from_, step.to))
        is_old = later < self._newest_pose
        self._branches += step.from_ < self._newest_pose < step.to
        if earlier < self._first_pose < self._newest_pose:
            raise self._restart(line, step)
        if is_old and self._return and self._drives_on(self._return[1], step):
            raise self._restart(*self._return)
        # Old steps that have gone on beside new ones are a second odometry, which may outlast the first.
        self._return = (line, step) if is_old and earlier != self._old_end else None
        self._old_end = later if is_old else self._old_end
        if is_old:
            what = "odometry joins two old poses, and counts as another measurement of them"
            self._notes.add(f"{self.path}, line {line}", what)
        self._reach(line, earlier, later, step.t)

    def _drives_on(self, first: Odometry, second: Odometry) -> bool:
        """Whether two old steps run from the first pose, or at the path's own pace after its newest pose.

        A second odometry that comes in batches has the times of its poses, or one time for a whole batch.
        """
        if max(first.from_, first.to) != min(second.from_, second.to):
            return False
        period_s = min(self._period_s, (self._newest_pose_s - self.first_s) / self._poses)
        is_later = first.t > self._newest_pose_s and second.t - first.t > period_s / 2
        return is_later or self._first_pose in (first.from_, first.to)

    def _restart(self, line: int, step: Odometry) -> InputError:
        return error_at(
            self.path,
            line,
            f"robot {self._robot}'s odometry goes back to pose {min(step.from_, step.to)} after pose "
            f"{self._newest_pose}; after a restart, go on with new pose ids, the first in a start",
        )

    def _reach(self, line: int, earlier: int, pose: int, t: float) -> None:
        """A sighting may be stamped late or early, so only poses show that the clock went back."""
        if self._first_pose < 0:
            self._first_pose = earlier
        if self.first_s - CLOCK_JUMP_S < t < self.first_s:  # The first line may be stamped late.
            self.first_s = t
        if pose > self._newest_pose:
            if self._newest_pose_s - t > CLOCK_JUMP_S:
                jump = f"t goes from {self._newest_pose_s:.12g} to {t:.12g}"
                raise error_at(self.path, line, f"{jump}: was the clock set? Give all times on one clock")
            if t < self._newest_pose_s:
                self._notes.add(f"{self.path}, line {line}", "the clock steps back; the map is not affected")
            self._period_s = abs(t - self._newest_pose_s)
            self._newest_pose, self._newest_pose_s, self._poses = pose, t, self._poses + 1

    def finish(self) -> None:
        if self._poses >= SLOW_POSES and self._newest_pose_s - self.first_s > SLOW_POSE_S * self._poses:
            self._notes.add(str(self.path), f"poses are over {SLOW_POSE_S:g} s apart; is t in seconds?")
