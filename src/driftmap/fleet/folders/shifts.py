"""A further shift: the fleet goes on from an earlier one's disks, in the same mine.

To a robot it is one long log with a break in its path. So the day's measurements are numbered on from the end
of that log, and the feed and the audit are given the whole of it.
"""

import bisect
import itertools
from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.converted import Converted, on_the_grid
from driftmap.fleet.plan import Waiting
from driftmap.formats.data_set import DataSet
from driftmap.formats.export import Day, Renaming
from driftmap.formats.frame import unheld
from driftmap.formats.recording import About, Recording, about
from driftmap.formats.timeline import CLOCK_JUMP_S
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Measurement, Odometry, PeerSighting, Start, Survey
from driftmap.model.source import FaultEvent, LinkEvent, Source, Truth, as_written, stations_of
from driftmap.robot.admission import MAX_ID
from driftmap.robot.errors import DamagedLogError
from driftmap.robot.sqlite_disk import read_as_written, read_log
from driftmap.world import Shift
from driftmap.world.datum_shifts import Sheet


class Past(msgspec.Struct, frozen=True):
    """One robot's log so far."""

    measurements: int = 0
    poses: int = 0
    next_pose: int = 0
    shift_seqs: tuple[int, ...] = ()  # Where each shift's part of it begins.
    unheld: int = 0  # So many of the last are not on the robot's own disk.
    used: int = 0  # Its `seq`s, which are more than its measurements if some are lost for good.


class Earlier(msgspec.Struct, frozen=True):
    """All the shifts so far."""

    shifts: int
    robots: dict[int, Past]
    end_t: float  # The last measurement's `t`.
    stored_s: float  # The wall-clock time at which the last one was stored.
    truth: Truth | None  # Without poses.
    seeds: list[int]  # Of the generated shifts.
    mine: tuple[int, float] | None  # A generated mine's seed and length.
    recorded: bool = True  # Some measurements were not generated.
    named: dict[int, int] = {}  # By robot: one more than the highest of its poses that any log names.
    tags: dict[int, list[float]] = {}  # True places, from the shifts that had a truth.
    about: About = msgspec.field(default_factory=About)  # The mine's grid and tunnels.
    clocks_s: list[float] = []  # By shift: what turns a log's `t` into a time on that input's clock.
    lead_s: float = 0.0  # How far the robots' time of day is ahead of the wall clock.
    renaming: Renaming = Renaming()
    edition: int = 0  # 1 from release 0.4.2, whose clocks are whole, and whose lone letter is one robot.
    has_frame: bool = False  # Some log has a prior or a survey.
    fed_t: dict[int, tuple[float, float]] = {}  # By shift, from 0: the first and last `t` of its input.
    leads_s: dict[int, dict[int, float]] = {}  # Likewise: see `About`.
    # On many machines only: the last shift's `Roster`, and how many `seq`s any meeting has found in use.
    machines: dict[int, str] = {}
    spanned: dict[int, int] = {}

    def true_tags(self) -> dict[int, list[float]]:
        return (self.truth or Truth()).landmarks | self.tags

    def clocks_with(self, day: Source | About | None) -> list[float]:
        """And that day's. One with no clock is counted on from the last; a client's `t` is as posted."""
        clocks_s = [*self.clocks_s, *[0.0] * (self.shifts - len(self.clocks_s))]
        if start_s := getattr(day, "start_s", 0.0):
            return [*clocks_s, start_s - self.end_t]
        return [*clocks_s, clocks_s[-1] if clocks_s and not isinstance(day, Waiting) else 0.0]


class _Opening(NamedTuple):
    """A day's first pose, under its own id."""

    pose: int
    is_declared: bool


def earlier_seqs(source: Source, robot: int) -> int:
    """How many of a robot's measurements are from the shifts before the present one."""
    return source.earlier.robots.get(robot, Past()).measurements if isinstance(source, FurtherShift) else 0


def today(source: Source) -> Source:
    """The input of the present shift alone."""
    return source.today if isinstance(source, FurtherShift) else source


def is_on_clock(t: float, fed_t: tuple[float, float], clock_s: float) -> bool:
    """Whether a client stamped by the input's own clock. A feed's `t` is in `fed_t`, and lacks `clock_s`."""
    first_t, last_t = fed_t
    start_s = first_t + clock_s
    return start_s > CLOCK_JUMP_S and not first_t <= t <= last_t and abs(t - start_s) < abs(t - last_t)


def day_of(source: Source | None) -> Day:
    if not isinstance(source, FurtherShift):
        return Day(source)
    return Day(source.today, {r: source.first_pose(r) for r in source.robots}, source.earlier.renaming)


class FurtherShift:
    """A `Source` whose logs begin with the earlier shifts', which it reads from `folder.earlier`."""

    def __init__(self, source: Source, earlier: Earlier, folder: RunFolder, seed_given: bool) -> None:
        keys = {**earlier.about.landmark_keys, **earlier.renaming.keys}
        if isinstance(source, Recording) and source.landmark_keys and keys:
            source = Converted(source, keys)
        if isinstance(source, Recording):
            source = on_the_grid(source, earlier.about, earlier.true_tags())
        if isinstance(source, DataSet):
            source = source.uncut() if earlier.renaming.robots and earlier.edition else source
            source = source.unanchored() if earlier.has_frame else source
            source = source.following(keys).driven_by(earlier.renaming.robots)
        self.today = _another_day(source, earlier, seed_given) if isinstance(source, Shift) else source
        self.earlier, self._folder = earlier, folder
        self.name, self.robots, self.duration_s = source.name, self.today.robots, source.duration_s
        self.shared_channel = getattr(source, "shared_channel", False)
        self.stations = stations_of(self.today)
        known = about(self.today)
        self.grid, self._tunnels = known.grid or earlier.about.grid, known.tunnels or earlier.about.tunnels
        self.landmark_keys = earlier.about.landmark_keys | known.landmark_keys
        self.drawing_origin = (known if known.tunnels else earlier.about).drawing_origin
        self._unheld = known.origin_robot if earlier.has_frame else None  # As in a converted data set.
        self._clocks_s = earlier.clocks_with(self.today)
        self.start_t = earlier.end_t  # It is added to the day's `t`, so that a log's times never go back.
        self._leads_s = earlier.leads_s | {earlier.shifts: known.leads_s}
        self._fed_t = earlier.fed_t | {earlier.shifts: (self.start_t, self.start_t + self.duration_s)}
        self._opening = cache(self._find_opening)
        added, retired = set(self.robots) - earlier.robots.keys(), earlier.robots.keys() - set(self.robots)
        note = f"shift {earlier.shifts + 1} of this fleet"
        note += f", with seed {self.today.scenario.seed}" if isinstance(self.today, Shift) else ""
        for what, robots in ("added", added), ("retired", retired):
            note += f"; robots {what}: {', '.join(map(str, sorted(robots)))}" if robots else ""
        self.notes = [*getattr(source, "notes", ()), note]
        for robot, past in earlier.robots.items():
            if past.used > past.measurements:
                self.notes.append(f"robot {robot} has lost seqs {past.measurements} to {past.used - 1}")
            if past.unheld and robot in self.robots:
                self.notes.append(
                    f"robot {robot}'s disk lacks {past.unheld} measurements, which it is fed again"
                )

    def centre_lines(self) -> list[Floats]:
        return [np.array(line) for line in self._tunnels]

    def time_of(self, robot: int, measurement: Measurement) -> float:
        """On the clock of the input that it came from."""
        past = self._past(robot)
        starts = [*(past.shift_seqs or [0] * self.earlier.shifts), past.measurements]
        shift, t = bisect.bisect_right(starts, measurement.seq) - 1, measurement.t
        fed_t, clock_s = self._fed_t.get(shift, (0.0, self.start_t)), self._clocks_s[shift]
        clock_s += self._leads_s.get(shift, {}).get(robot, 0.0)
        return t if is_on_clock(t, fed_t, clock_s) else t + clock_s

    def first_pose(self, robot: int) -> int:
        """What is added to the day's pose ids. An old closure may name a pose that its peer never stored.

        Ids that are time stamps would soon run out, and are then counted from the day's first.
        """
        unused = max(self._past(robot).next_pose, self.earlier.named.get(robot, 0))
        lowest = self._opening(robot).pose if unused else 0
        return unused if unused + lowest <= MAX_ID else max(unused - lowest, 0)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return self._stream(robot, first_seq, read_log, self.today.measurements)

    def as_written(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return self._stream(robot, first_seq, read_as_written, partial(as_written, self.today))

    def _stream(
        self,
        robot: int,
        first_seq: int,
        read_kept: Callable[[Path, int], Iterator[Measurement]],
        read_today: Callable[[int, int], Iterator[Measurement]],
    ) -> Iterator[Measurement]:
        past = self._past(robot)
        yield from self._earlier_log(robot, range(first_seq, past.measurements), read_kept)
        if (start := self._start_of(robot)) and first_seq <= start.seq:
            yield start
        if robot not in self.robots:
            return
        offset = self._seq_offset(robot)
        day = read_today(robot, max(first_seq - offset, 0))
        for measurement in map(unheld, day) if robot == self._unheld else day:
            yield self._renumbered(measurement, offset, self.first_pose(robot))

    def _earlier_log(
        self, robot: int, seqs: range, read: Callable[[Path, int], Iterator[Measurement]]
    ) -> Iterator[Measurement]:
        """From the copy in `earlier/` and, where that is lost, from the robot's own log."""
        damage = None
        for disk in self._folder.earlier_disk(robot), self._folder.disk(robot):
            try:
                for item in itertools.islice(read(disk, seqs.start), len(seqs)) if seqs else ():
                    seqs = seqs[1:]
                    yield item
            except DamagedLogError as error:
                damage = damage or error
        if seqs and damage:
            raise damage

    def links(self) -> Iterator[LinkEvent] | None:
        return self.today.links()

    def faults(self) -> Sequence[FaultEvent]:
        return self.today.faults()

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        """Poses of the present shift only."""
        present = None if robots is None else [robot for robot in robots if robot in self.robots]
        if (old := self.earlier.truth) is None or (new := self.today.truth(present)) is None:
            return None
        false = [(robot, seq) for robot, seq in old.false if robots is None or robot in robots]
        return Truth(
            landmarks=old.landmarks | new.landmarks,
            poses={robot: self._true_path(robot, path) for robot, path in new.poses.items()},
            false=false + [(robot, seq + self._seq_offset(robot)) for robot, seq in new.false],
            second_places=old.second_places | new.second_places,
        )

    def true_poses(self, robot: int, poses: Sequence[int]) -> Floats:
        """Of a generated day. Those of earlier shifts are not known, and so NaN."""
        assert isinstance(self.today, Shift)
        own = np.array(poses) - self.first_pose(robot)
        return np.where(own[:, None] < 0, np.nan, self.today.true_poses(robot, np.maximum(own, 0)))

    def _true_path(self, robot: int, path: dict[int, list[float]]) -> dict[int, list[float]]:
        past = self._past(robot)
        if isinstance(self.today, Shift):  # A snapshot counts its poses from the log's first.
            poses = self.today.poses_of(robot)[-past.poses % SNAPSHOT_POSE_STEP :: SNAPSHOT_POSE_STEP]
            path = dict(zip(poses.tolist(), self.today.true_poses(robot, poses).tolist(), strict=True))
        return {pose + self.first_pose(robot): value for pose, value in path.items()}

    def _past(self, robot: int) -> Past:
        return self.earlier.robots.get(robot) or Past()

    def _seq_offset(self, robot: int) -> int:
        return self._past(robot).measurements + (self._start_of(robot) is not None)

    def _start_of(self, robot: int) -> Start | None:
        """What declares the day's first pose, if that doesn't declare itself."""
        past = self._past(robot)
        if not past.poses or (opening := self._opening(robot)).is_declared:
            return None
        return Start(seq=past.measurements, t=self.start_t, pose=opening.pose + self.first_pose(robot))

    def _find_opening(self, robot: int) -> _Opening:
        for m in self.today.measurements(robot) if robot in self.robots else ():
            if not isinstance(m, Survey):
                return _Opening(
                    min(m.from_, m.to) if isinstance(m, Odometry) else m.pose, isinstance(m, Start)
                )
        return _Opening(0, True)

    def _renumbered(self, m: Measurement, seqs: int, poses: int) -> Measurement:
        seq, t = m.seq + seqs, m.t + self.start_t
        if isinstance(m, Survey):
            return replace(m, seq=seq, t=t)
        if isinstance(m, Odometry):
            return replace(m, seq=seq, t=t, from_=m.from_ + poses, to=m.to + poses)
        if isinstance(m, Closure | PeerSighting):
            peer_pose = min(m.peer_pose + self.first_pose(m.peer), MAX_ID)  # A false one may name any id.
            return replace(m, seq=seq, t=t, pose=m.pose + poses, peer_pose=peer_pose)
        return replace(m, seq=seq, t=t, pose=m.pose + poses)


def _another_day(shift: Shift, earlier: Earlier, seed_given: bool) -> Shift:
    """The earlier mine and tags, which must not grow with the fleet, and noise that is new."""
    scenario, mine = shift.scenario, shift.scenario.mine
    if scenario.seed in earlier.seeds:
        if seed_given:
            raise InputError(f"an earlier shift had seed {scenario.seed}, so its noise would count twice")
        scenario = replace(scenario, seed=max(earlier.seeds) + 1)
    if earlier.mine:
        seed, length_m = earlier.mine
        mine = replace(
            mine, seed=seed if mine.seed is None else mine.seed, length_m=mine.length_m or length_m
        )
    sheet = Sheet(earlier.about.grid, earlier.about.marks()) if earlier.about.grid else None
    return Shift(replace(scenario, mine=mine), earlier.true_tags(), sheet)
