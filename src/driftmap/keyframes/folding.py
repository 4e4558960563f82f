"""Tells the leaves from the keyframes as one robot's log goes by.

A pose is a leaf if one of the next steps starts before it, and nothing near it in the log needs the pose
itself, as a step from it or a prior on it does. So a plain chain comes out as it went in. What comes out
depends on the log and its pauses, and not on how that is cut into batches.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator

from driftmap.keyframes.moving import Leaf, Move, is_movable, moved
from driftmap.model.measurements import Closure, Measurement, Odometry, Start, own_poses

HELD_STEPS, _MOST_HELD = 5, 1000  # How far it looks ahead: in steps, and in measurements.
REMEMBERED = 4096  # For so many measurements after its step, a leaf can still be named.
# The multiples of a step's covariance. Those who name its leaf while it is held share four fifths of it, and
# the rest is kept for two more, such as a late sighting or a peer's closure. If none is on time, for ten.
_ON_TIME, LATE = 1.25, 10.0


def needed_poses(m: Measurement, robot: int) -> tuple[int, ...]:
    """Those of its own that can't be leaves. A closure of two could become one of a keyframe to itself."""
    poses = own_poses(m, robot)
    return poses if len(poses) > 1 or not is_movable(m) else ()


class Folder:
    """Its output is its input less the leaves' steps, in the same order and under the same `seq`s."""

    def __init__(
        self,
        robot: int,
        is_kept: Callable[[Odometry], bool | None] = lambda step: None,
        step_to: Callable[[int, int], Odometry | None] = lambda robot, pose: None,
    ) -> None:
        """`is_kept` may settle what a step leads to. `step_to` gives any robot's leaf, however old."""
        self._robot, self._is_kept, self._step_to = robot, is_kept, step_to
        self._held: deque[Measurement] = deque()
        self._steps = 0  # Among those.
        self._newest = -1  # Of the poses before them.
        self._leaves: dict[int, tuple[Leaf, int]] = {}  # By pose, with the last `seq` that was on time.

    def take(self, measurements: Iterable[Measurement], is_paused: bool = False) -> list[Measurement]:
        """What can be passed on now. At a pause that is all, and the newest pose is taken for a keyframe."""
        return moved([move for move in self.sort(measurements, is_paused) if isinstance(move, Move)])

    def sort(self, measurements: Iterable[Measurement], is_paused: bool = False) -> Iterator[Move | Odometry]:
        """The same before any geometry, and with the leaves' steps."""
        held = self._held
        for m in measurements:
            held.append(m)
            self._steps += isinstance(m, Odometry)
            while held and (
                not isinstance(held[0], Odometry) or self._steps > HELD_STEPS or len(held) > _MOST_HELD
            ):
                yield self._release()
        while held and is_paused:
            yield self._release()

    def _release(self) -> Move | Odometry:
        m, leaves = self._held.popleft(), self._leaves
        while leaves and leaves[oldest := next(iter(leaves))][0].step.seq < m.seq - REMEMBERED:
            del leaves[oldest]
        poses, newest = own_poses(m, self._robot), self._newest
        self._newest, self._steps = max((newest, *poses)), self._steps - isinstance(m, Odometry)
        if not poses or isinstance(m, Start):
            return Move(m, None)
        leaf = self._leaf(self._robot, poses[0], m.seq)
        peer_leaf = self._leaf(m.peer, m.peer_pose, m.seq) if isinstance(m, Closure) else None
        move = Move(m, leaf, peer_leaf) if (leaf or peer_leaf) and is_movable(m) else Move(m, None)
        if not (isinstance(m, Odometry) and m.to > max(newest, m.from_) and self._leads_to_a_leaf(m)):
            return move
        [step] = moved([move])
        assert isinstance(step, Odometry)
        uses = [each.seq for each in self._held if m.to in own_poses(each, self._robot)]
        leaves[m.to] = Leaf(step, _ON_TIME * len(uses)), max(uses, default=-1)
        return step

    def _leads_to_a_leaf(self, step: Odometry) -> bool:
        if (is_kept := self._is_kept(step)) is not None:
            return not is_kept
        pose, robot = step.to, self._robot
        return (
            any(isinstance(m, Odometry) and m.from_ < pose < m.to for m in self._held)
            and is_movable(step)
            and not any(pose in needed_poses(m, robot) for m in self._held if pose in own_poses(m, robot))
        )

    def _leaf(self, robot: int, pose: int, seq: int) -> Leaf | None:
        if robot == self._robot and pose in self._leaves:
            leaf, until = self._leaves[pose]
            return leaf if seq <= until else Leaf(leaf.step, LATE)
        return Leaf(step, LATE) if (step := self._step_to(robot, pose)) else None
