"""Sorts a robot's measurements into stretches of path, and keeps only the recently used ones in memory."""

from array import array
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.times import Times
from driftmap.geometry import Group
from driftmap.model.arrays import Ints
from driftmap.model.measurements import Measurement, Noisy, Odometry, Sighting, Start, Survey

STRETCH_POSES = 400
# A piece's cost grows with the square of its landmarks, so sightings of any more from one pose travel singly.
MAX_POSE_SIGHTINGS = 48
_CACHED_STRETCHES = 6
_MARK_STEPS = 25


@dataclass(eq=False, slots=True)
class Stretch:
    """Up to `STRETCH_POSES` steps of unbroken odometry, anchored at the last pose of the stretch before."""

    number: int
    anchor: int
    last: int
    opens: bool  # No odometry leads to the anchor, so the anchor is this stretch's own.
    first_seq: int
    last_seq: int
    first_place: int  # How many poses the robot had before the anchor.
    steps: int = 0
    start_seq: int | None = None  # The `Start` that declared the anchor.
    version: int = 0  # Counts the measurements that it has taken.
    # The seq of every `_MARK_STEPS`th step, so that a part can be read back alone. None once that would miss
    # a sighting, which came after the step that leaves its pose.
    marks: "array[int] | None" = field(default_factory=lambda: array("q"))


@dataclass(slots=True)
class _Raw:
    """A stretch's measurements: those in `chain`, and those that have come since it was last asked for."""

    chain: Chain | None = None
    steps: list[Odometry] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    per_pose: dict[int, int] = field(default_factory=dict)

    def take(self, sighting: Sighting) -> bool:
        count = self.per_pose[sighting.pose] = self.per_pose.get(sighting.pose, 0) + 1
        if count > MAX_POSE_SIGHTINGS:
            return False
        self.sightings.append(sighting)
        return True

    def as_chain(self, group: Group, anchor: int, opens: bool) -> Chain:
        if self.chain is None:
            self.chain = Chain.build(group, anchor, self.steps, self.sightings, opens)
        elif self.steps or self.sightings:
            more = Chain.build(group, int(self.chain.poses[-1]), self.steps, self.sightings, opens=False)
            self.chain = Chain.joined([self.chain, more])
        self.steps, self.sightings = [], []
        return self.chain


class Path:
    """Every measurement either lies on a stretch, or is an edge, which `add` hands back."""

    def __init__(self, group: Group, robot: int, read_log: Callable[[int, int], Sequence[Measurement]]):
        self.group = group
        self.stretches: list[Stretch] = []
        self.changed: set[Stretch] = set()
        self.last_seq = -1
        self.sees_landmarks = False
        self._read_log = read_log
        # Robots that start together would otherwise all publish at the same moments. It is never so short
        # that the opening pose bears on the second stretch.
        self._first_length = STRETCH_POSES - robot * 157 % (STRETCH_POSES * 11 // 16)
        self._raw: OrderedDict[Stretch, _Raw] = OrderedDict()
        self._times = Times()

    def add(self, batch: Sequence[Measurement], taken_s: float) -> list[Noisy]:
        edges, at = [], 0
        while (at := self._extend(batch, at)) < len(batch):
            if edge := self._place(batch[at]):
                edges.append(edge)
            at += 1
        self.last_seq = batch[-1].seq
        self._times.add(self.last_seq, taken_s)
        return edges

    def taken_s(self, seq: int) -> float:
        """The wall-clock time at which that measurement was stored."""
        return self._times.taken_s(seq)

    def stretch_of(self, pose: int) -> Stretch | None:
        """The stretch whose span holds that pose id."""
        place = bisect_left(self.stretches, pose, key=lambda stretch: stretch.last)
        found = self.stretches[place] if place < len(self.stretches) else None
        return found if found and found.anchor <= pose else None

    def overlapping(self, first: int, last: int) -> list[Stretch]:
        """The stretches with pose ids of their own in `first..last`."""
        start = bisect_left(self.stretches, first, key=lambda stretch: stretch.last)
        stop = bisect_left(self.stretches, last, key=lambda stretch: stretch.last) + 1
        return [s for s in self.stretches[start:stop] if s.anchor + (not s.opens) <= last]

    def poses(self, stretch: Stretch) -> Ints:
        """Its pose ids, from the anchor on."""
        if stretch.last - stretch.anchor == stretch.steps:
            return stretch.anchor + np.arange(stretch.steps + 1)
        return self.chain(stretch).poses

    def chain(self, stretch: Stretch) -> Chain:
        return self._open(stretch).as_chain(self.group, stretch.anchor, stretch.opens)

    def part(self, stretch: Stretch, first: int, last: int) -> Chain:
        """`chain(stretch).part(first, last)`, for which it reads little more than that from the log."""
        marks = stretch.marks
        if stretch in self._raw or marks is None or not first < last:
            return self.chain(stretch).part(first, last)
        start, stop = first // _MARK_STEPS, -(-last // _MARK_STEPS)
        first_seq = marks[start] if start else stretch.first_seq
        read = self._read_log(first_seq, marks[stop] - 1 if stop < len(marks) else stretch.last_seq)
        anchor = read[0].from_ if start and isinstance(read[0], Odometry) else stretch.anchor
        opens, skipped = stretch.opens and not start, start * _MARK_STEPS
        chain = _picked(read, anchor, stretch.last, opens).as_chain(self.group, anchor, opens)
        return chain.part(first - skipped, last - skipped)

    def _extend(self, batch: Sequence[Measurement], start: int) -> int:
        """Take the usual ones, a step from the newest pose or a sighting from it. Returns where they end."""
        if not self.stretches or start == len(batch) or not (tail := self.stretches[-1]).steps:
            return start
        raw, pose, at = self._open(tail), tail.last, start
        steps, sightings, per_pose = raw.steps, raw.sightings, raw.per_pose
        room, seen = -tail.steps % _MARK_STEPS, per_pose.get(pose, 0)
        room, before = min(room, self._length_of(tail) - tail.steps), len(steps)
        for at in range(start, len(batch)):
            m = batch[at]
            if type(m) is Sighting and m.pose == pose and seen < MAX_POSE_SIGHTINGS:
                sightings.append(m)
                seen += 1
            elif type(m) is Odometry and room and m.from_ == pose < m.to:
                steps.append(m)
                per_pose[pose], pose, seen, room = seen, m.to, 0, room - 1
            else:
                break
        else:
            at += 1
        if at > start:
            per_pose[pose], tail.last, tail.steps = seen, pose, tail.steps + len(steps) - before
            self.sees_landmarks |= at - start > len(steps) - before
            self._touch(tail, batch[at - 1].seq, at - start)
        return at

    def _length_of(self, stretch: Stretch) -> int:
        return STRETCH_POSES if stretch.number else self._first_length

    def _place(self, measurement: Measurement) -> Noisy | None:
        if isinstance(measurement, Survey):
            return measurement
        if isinstance(measurement, Odometry):
            return self._place_odometry(measurement)
        opened = self._introduce(measurement.pose, measurement.seq)
        if isinstance(measurement, Start):
            assert opened, "admission lets a start declare only a new pose"
            opened.start_seq = measurement.seq
            return None
        if not isinstance(measurement, Sighting):
            return measurement
        tail, self.sees_landmarks = self.stretches[-1], True
        stretch = tail if measurement.pose > tail.anchor else self.stretch_of(measurement.pose)
        assert stretch, "admission refuses a sighting from an unknown pose"
        if not self._open(stretch).take(measurement):
            return measurement
        if measurement.pose < stretch.last:
            stretch.marks = None
        self._touch(stretch, measurement.seq)
        return None

    def _place_odometry(self, step: Odometry) -> Odometry | None:
        self._introduce(min(step.from_, step.to), step.seq)
        tail = self.stretches[-1]
        if not tail.last == step.from_ < step.to:
            self._introduce(max(step.from_, step.to), step.seq)
            return step
        if tail.steps >= self._length_of(tail):
            tail = self._begin(tail.last, step.seq, opens=False)
        self._open(tail).steps.append(step)
        if tail.marks is not None and not tail.steps % _MARK_STEPS:
            tail.marks.append(step.seq)
        tail.last, tail.steps = step.to, tail.steps + 1
        self._touch(tail, step.seq)
        return None

    def _introduce(self, pose: int, seq: int) -> Stretch | None:
        """Start a new run if the pose is new."""
        if self.stretches and pose <= self.stretches[-1].last:
            return None
        return self._begin(pose, seq, opens=True)

    def _begin(self, anchor: int, seq: int, opens: bool) -> Stretch:
        before = self.stretches[-1] if self.stretches else None
        place = before.first_place + before.steps + opens if before else 0
        stretch = Stretch(len(self.stretches), anchor, anchor, opens, seq, seq, place)
        self.stretches.append(stretch)
        # In a replay nobody asks for them, and as objects they are five times the size of a chain.
        for old in [s for s, raw in self._raw.items() if raw.chain is None and s is not before]:
            del self._raw[old]
        self._keep(stretch, _Raw())
        self._touch(stretch, seq)
        return stretch

    def _touch(self, stretch: Stretch, seq: int, count: int = 1) -> None:
        stretch.last_seq = seq
        stretch.version += count
        self.changed.add(stretch)

    def _open(self, stretch: Stretch) -> _Raw:
        if raw := self._raw.get(stretch):
            self._raw.move_to_end(stretch)
            return raw
        read = self._read_log(stretch.first_seq, stretch.last_seq)
        return self._keep(stretch, _picked(read, stretch.anchor, stretch.last, stretch.opens))

    def _keep(self, stretch: Stretch, raw: _Raw) -> _Raw:
        self._raw[stretch] = raw
        if len(self._raw) > _CACHED_STRETCHES:
            self._raw.popitem(last=False)
        return raw


def _picked(read: Sequence[Measurement], anchor: int, last: int, opens: bool) -> _Raw:
    """The path from `anchor` to at most `last`, out of all that the robot measured at the time."""
    raw, first, at = _Raw(), anchor + (not opens), anchor
    for measurement in read:
        if type(measurement) is Sighting:
            if first <= measurement.pose <= last:
                raw.take(measurement)
        elif type(measurement) is Odometry and at == measurement.from_ < measurement.to <= last:
            raw.steps.append(measurement)
            at = measurement.to
    return raw
