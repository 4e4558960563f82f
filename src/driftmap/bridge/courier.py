"""Takes the spool's measurements to the robot, and brings back its pose."""

import time
from itertools import islice, takewhile
from typing import NamedTuple

from msgspec.structs import replace

from driftmap.bridge.spool import Posted, Spool
from driftmap.bridge.window import Anchor, Beginning
from driftmap.client import POST_MEASUREMENTS, Pose, RobotClient, RobotError
from driftmap.formats.bags.settings import Note
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, Start

MINE = "mine"
_LOOK_FOR_THE_MINE_S = 10.0


class Answer(NamedTuple):
    anchor: Anchor
    pose: Pose


def beginning_of(robot: RobotClient) -> tuple[Beginning, Posted]:
    """For a bridge that remembers nothing of that robot's log."""
    status = robot.status()
    last = next(robot.measurements(status.acknowledged)) if status.acknowledged >= 0 else None
    pose = 0 if status.newest_pose is None else status.newest_pose + 1
    posted = Posted(status.robot, status.acknowledged + 1, status.newest_pose)
    return Beginning(status.dimension, pose, last.t if last else 0.0), posted


class Courier:
    """Its calls raise `RobotError` while the robot is down, and may then be made again."""

    def __init__(self, robot: RobotClient, spool: Spool, posted: Posted, note: Note) -> None:
        self._robot, self._spool, self.posted, self._note = robot, spool, posted, note
        self._looked_s = -_LOOK_FOR_THE_MINE_S
        self._is_in_step = False

    def find_place(self) -> bool:
        """Whether the robot's path ends where the spool's begins. Others may have posted what has no pose."""
        status = self._robot.status()
        if status.robot != self.posted.robot or status.acknowledged + 1 < self.posted.seq:
            return False
        unsent = self._unsent()
        stored = islice(self._robot.measurements(self.posted.seq), len(unsent))
        count = len(list(takewhile(lambda pair: pair[0] == pair[1][1], zip(stored, unsent, strict=False))))
        self._note_posted(unsent[:count])
        if status.newest_pose != self.posted.pose:
            return False
        self.posted.seq, self._is_in_step = status.acknowledged + 1, True
        self._spool.note_posted(self.posted)
        return True

    def post(self) -> None:
        """All that is unsent. Raises `InputError` if the robot will never take it."""
        try:
            if not (self._is_in_step or self.find_place()):
                raise InputError(
                    f"the log at {self._robot.url} no longer ends with the bridge's path, so it is on "
                    "another disk, or has another client. Restart the bridge, and it goes on after a break"
                )
            while unsent := self._unsent():
                self._is_in_step = False
                self._robot.post([measurement for _, measurement, _ in unsent])
                self._note_posted(unsent)
                self._is_in_step = True
        except RobotError as error:
            if error.status == 422:
                raise InputError(f"{self._robot.url} refuses a measurement: {error}") from None
            raise

    def ask(self) -> Answer | None:
        """None if the answer is of no use to a planner, which takes `map` for the mine if there is one."""
        try:
            if (anchor := self.posted.anchor) is None or (pose := self._robot.pose()).id != anchor.pose:
                return None
        except RobotError as error:
            if error.status == 404:  # No evidence names that pose yet.
                return None
            raise
        if pose.frame == MINE:
            self.posted.knows_the_mine = True
        elif self._knows_the_mine():
            self._note(
                "the vehicle is not placed in the mine, so nothing is published until its tags place it"
            )
            return None
        else:
            self._note(f"nothing ties the map to the mine, so map is the local frame {pose.frame}")
        return Answer(anchor, pose)

    def _knows_the_mine(self) -> bool:
        if not self.posted.knows_the_mine and time.monotonic() > self._looked_s + _LOOK_FOR_THE_MINE_S:
            self.posted.knows_the_mine = MINE in self._robot.map().frames
            self._looked_s = time.monotonic()
        return self.posted.knows_the_mine

    def _unsent(self) -> list[tuple[int, Measurement, Anchor | None]]:
        """Each with its number in the spool, and with the `seq` that it has in the robot's log."""
        rows = enumerate(self._spool.unsent(POST_MEASUREMENTS - 1), self.posted.seq)
        return [(each.seq, replace(each, seq=seq), anchor) for seq, (each, anchor) in rows]

    def _note_posted(self, sent: list[tuple[int, Measurement, Anchor | None]]) -> None:
        posted = self.posted
        for _, each, anchor in sent:
            posted.seq, posted.anchor = each.seq + 1, anchor or posted.anchor
            if isinstance(each, Start | Odometry):
                posted.pose = each.pose if isinstance(each, Start) else each.to
        if sent:
            self._spool.note_posted(posted, sent[-1][0])
