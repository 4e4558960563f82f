"""Sorts a robot's measurements into stretches of path, and keeps only the recently used ones in memory."""

from array import array
from bisect import bisect_left
from collections import Counter, OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from driftmap.engines.clustered.path.chain import Chain
from driftmap.geometry import Group
from driftmap.model.measurements import Measurement, Noisy, Odometry, Sighting, Start, Survey

STRETCH_POSES = 400
# A piece's cost grows with the square of its landmarks, so sightings of any more from one pose travel singly.
MAX_POSE_SIGHTINGS = 48
_CACHED_STRETCHES = 48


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


@dataclass
class _Raw:
    """A stretch's measurements, picked from all that the robot made at the time."""

    steps: list[Odometry] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    per_pose: Counter[int] = field(default_factory=Counter)

    def take(self, sighting: Sighting) -> bool:
        self.per_pose[sighting.pose] += 1
        if self.per_pose[sighting.pose] > MAX_POSE_SIGHTINGS:
            return False
        self.sightings.append(sighting)
        return True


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
        self._chains: OrderedDict[Stretch, tuple[int, Chain]] = OrderedDict()
        self._batch_ends, self._batch_times_s = array("q"), array("d")

    def add(self, batch: Sequence[Measurement], taken_s: float) -> list[Noisy]:
        edges = [edge for measurement in batch if (edge := self._place(measurement))]
        self.last_seq = batch[-1].seq
        self._batch_ends.append(self.last_seq)
        self._batch_times_s.append(taken_s)
        return edges

    def taken_s(self, seq: int) -> float:
        """The wall-clock time at which that measurement was stored."""
        return self._batch_times_s[bisect_left(self._batch_ends, seq)]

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

    def chain(self, stretch: Stretch) -> Chain:
        version, chain = self._chains.pop(stretch, (-1, None))
        if chain is None or version != stretch.version:
            raw = self._raw.get(stretch) or self._reread(stretch)
            chain = Chain.build(self.group, stretch.anchor, raw.steps, raw.sightings, stretch.opens)
        self._chains[stretch] = stretch.version, chain
        if len(self._chains) > _CACHED_STRETCHES:
            self._chains.popitem(last=False)
        return chain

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
        self._touch(stretch, measurement.seq)
        return None

    def _place_odometry(self, step: Odometry) -> Odometry | None:
        self._introduce(min(step.from_, step.to), step.seq)
        tail = self.stretches[-1]
        if not tail.last == step.from_ < step.to:
            self._introduce(max(step.from_, step.to), step.seq)
            return step
        if tail.steps >= (STRETCH_POSES if tail.number else self._first_length):
            tail = self._begin(tail.last, step.seq, opens=False)
        self._open(tail).steps.append(step)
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
        self._keep(stretch, _Raw())
        self._touch(stretch, seq)
        return stretch

    def _touch(self, stretch: Stretch, seq: int) -> None:
        stretch.last_seq = seq
        stretch.version += 1
        self.changed.add(stretch)

    def _open(self, stretch: Stretch) -> _Raw:
        return self._raw.get(stretch) or self._keep(stretch, self._reread(stretch))

    def _keep(self, stretch: Stretch, raw: _Raw) -> _Raw:
        self._raw[stretch] = raw
        if len(self._raw) > 4:
            self._raw.popitem(last=False)
        return raw

    def _reread(self, stretch: Stretch) -> _Raw:
        raw, (first, last), at = _Raw(), (stretch.anchor + (not stretch.opens), stretch.last), stretch.anchor
        for measurement in self._read_log(stretch.first_seq, stretch.last_seq):
            if isinstance(measurement, Odometry) and at == measurement.from_ < measurement.to <= last:
                raw.steps.append(measurement)
                at = measurement.to
            elif isinstance(measurement, Sighting) and first <= measurement.pose <= last:
                raw.take(measurement)
        return raw
