"""A recording whose odometry is from keyframes, as one of steps."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count, islice

from msgspec.structs import replace

from driftmap.formats.recording import LINES_PER_WRITE, Recording
from driftmap.keyframes.folding import REMEMBERED, Folder, needed_poses
from driftmap.keyframes.moving import Move, is_movable, moved
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Measurement, Odometry, PeerSighting, dimension_of, own_poses
from driftmap.model.source import Truth, truth_about
from driftmap.robot.admission import check_values


class Stepped(Recording):
    """It knows every log, so any leaf may be named, however old and by whichever robot."""

    def __init__(self, recording: Recording) -> None:
        vars(self).update(vars(recording))
        self._kept: set[tuple[int, int]] = set()  # Robots and poses, as are the keys below.
        self._named: dict[tuple[int, int], Odometry | None] = {}  # Leaves that others name, or that are old.
        for robot in self.robots:
            self._note_named(robot)
        leaves = defaultdict(set)
        for robot in self.robots:
            for step in self._sorted(robot, recording.measurements(robot)):
                if isinstance(step, Odometry):
                    leaves[robot].add(step.to)
                    if (robot, step.to) in self._named:
                        self._named[robot, step.to] = step
        self._truth = truth = recording.truth()
        if truth:
            paths = truth.poses.items()
            poses = {r: {id: at for id, at in path.items() if id not in leaves[r]} for r, path in paths}
            self._truth = replace(truth, poses=poses, false=self._false(set(truth.false)))
        self.notes = [
            *self.notes,
            f"{sum(map(len, leaves.values())):,} poses between keyframes are left out, and what was measured "
            "from them is moved to their keyframes; to keep them, set keyframes=kept",
        ]

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return self._stepped(robot, super().measurements(robot), first_seq)

    def as_written(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return self._stepped(robot, super().as_written(robot), first_seq)

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        return self._truth and truth_about(self._truth, robots)

    def _stepped(self, robot: int, log: Iterator[Measurement], first_seq: int) -> Iterator[Measurement]:
        moves, seqs = islice(self._moves(robot, log), first_seq, None), count(first_seq)
        while batch := list(islice(moves, LINES_PER_WRITE)):
            yield from (replace(m, seq=next(seqs)) for m in moved(batch))

    def _moves(self, robot: int, log: Iterator[Measurement]) -> Iterator[Move]:
        return (each for each in self._sorted(robot, log) if isinstance(each, Move))

    def _sorted(self, robot: int, log: Iterator[Measurement]) -> Iterator[Move | Odometry]:
        kept, named = self._kept, self._named
        folder = Folder(robot, lambda step: (robot, step.to) in kept or None, lambda *key: named.get(key))
        return folder.sort(log, is_paused=True)

    def _note_named(self, robot: int) -> None:
        first_seqs: dict[int, int] = {}  # By pose.
        dimensions = set[int | None]()
        for m in super().measurements(robot):
            try:
                check_values(m)
                if (dimensions := dimensions | {dimension_of(m)}) >= {2, 3}:
                    raise InputError("the log has values in both 2D and 3D")
            except InputError as error:
                raise InputError(f"{self._streams[robot]}, seq {m.seq}: {error}") from None
            self._kept.update((robot, pose) for pose in needed_poses(m, robot) if pose in first_seqs)
            for pose in own_poses(m, robot):
                if first_seqs.setdefault(pose, m.seq) < m.seq - REMEMBERED:
                    self._named[robot, pose] = None
            if isinstance(m, Closure) and is_movable(m):
                self._named[m.peer, m.peer_pose] = None
            elif isinstance(m, Closure | PeerSighting):
                self._kept.add((m.peer, m.peer_pose))

    def _false(self, given: set[tuple[int, int]]) -> list[tuple[int, int]]:
        """What a false step has moved is false too."""
        false = []
        for robot in self.robots if given else ():
            for seq, (m, leaf, far) in enumerate(self._moves(robot, super().measurements(robot))):
                parts = (robot, m.seq), leaf and (robot, leaf.step.seq), far and (m.peer, far.step.seq)
                false += [(robot, seq)] * (not given.isdisjoint(parts))
        return false
