"""A fleet's map and paths, from what each robot left: its saved answer, its running process or its disk."""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
import numpy as np

from driftmap.client import RobotClient, RobotError
from driftmap.engines.registry import DEFAULT_ENGINE
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folder import FleetFile, RunFolder, fleet_id_at, stopped_at
from driftmap.fleet.folders.manifest import Manifest, RemadeError, kept_source
from driftmap.fleet.folders.shifts import FurtherShift, is_on_clock
from driftmap.fleet.offline import copy_of, started
from driftmap.fleet.plan import Waiting
from driftmap.formats.export import Trajectory
from driftmap.formats.text import decoded_json
from driftmap.geometry import GROUPS
from driftmap.model.answers import PosesJson, Snapshot, estimates_from_json
from driftmap.model.beliefs import MINE_FRAME, Estimates, Evidence
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, Survey
from driftmap.model.ranges import size_of, without
from driftmap.model.source import Source
from driftmap.robot.admission import MAX_ID
from driftmap.robot.errors import DamagedLogError
from driftmap.robot.sqlite_disk import LOG_FILE, owner_of, read_log
from driftmap.system.cores import core_count, in_parallel
from driftmap.world.grid import Grid

PATIENCE_S = 5.0
MAX_WORKERS = 8  # Each may hold a whole robot in memory.
_OUTSIDE_SIGMAS = 4.0


class Results(NamedTuple):
    landmarks: Estimates
    trajectories: dict[int, Trajectory]
    source: Source | None
    notes: list[str]


@dataclass(frozen=True)
class _Belief:
    robot: int
    landmarks: Estimates
    trajectory: Trajectory
    evidence: Evidence
    from_disk: bool
    failure: str = ""  # Why its process gave none, if it is running.

    @property
    def dimension(self) -> int | None:
        poses = self.trajectory.poses
        if len(poses.ids):
            return 2 if poses.means.shape[1] == GROUPS[2].size else 3
        return self.landmarks.means.shape[1] if len(self.landmarks.ids) else None

    @property
    def measurements(self) -> int:
        return sum(map(size_of, self.evidence.included.values()))

    def holds_all_of(self, other: "_Belief") -> bool:
        ours = self.evidence.included
        return all(
            owner in ours and not len(without(ranges, ours[owner]))
            for owner, ranges in other.evidence.included.items()
        )

    def overturns(self, other: "_Belief") -> bool:
        """Whether either has a landmark in the mine's frame outside the other's error bars."""
        return self._differs(other, np.minimum)

    def contradicts(self, other: "_Belief") -> bool:
        """Whether they can't both be right about such a landmark."""
        return self._differs(other, np.add)

    def _differs(self, other: "_Belief", variance_of: np.ufunc) -> bool:
        ours, theirs = (x.landmarks.where(np.isin(x.landmarks.frames, MINE_FRAME)) for x in (self, other))
        _, own, rows = np.intersect1d(ours.ids, theirs.ids, return_indices=True)
        if not len(rows):
            return False
        sigmas = np.sqrt(
            variance_of(ours.covariances[own], theirs.covariances[rows]).diagonal(axis1=1, axis2=2)
        )
        return bool((np.abs(ours.means[own] - theirs.means[rows]) > _OUTSIDE_SIGMAS * sigmas).any())

    def is_behind(self, other: "_Belief") -> bool:
        """Whether that one has heard of this robot, and has evidence that this one lacks."""
        return self.robot in other.evidence.included and not self.holds_all_of(other)


def results_in(path: Path | str, robot: int | None, fleet_key: str, engine: str = DEFAULT_ENGINE) -> Results:
    """Every robot's own poses; and that robot's landmarks, or else the fleet's. `path` is only read.

    It may also be the folder of one robot with that engine, or as a string its URL.
    """
    is_lone = isinstance(path, str) or (path / LOG_FILE).exists()
    reader = (
        _LoneReader(path, fleet_key, engine) if is_lone else _FleetReader(RunFolder(Path(path)), fleet_key)
    )
    robots, notes = reader.robots(), reader.notes
    if robot not in (None, *robots):
        raise InputError(f"robot {robot} has no answer: the fleet has no such robot")
    outcomes = reader.attempts(robots)
    beliefs = {belief.robot: belief for belief in outcomes if isinstance(belief, _Belief)}
    missing = {owner: cause for owner, cause in zip(robots, outcomes, strict=True) if isinstance(cause, str)}
    if robot in missing or not beliefs:
        robot = next(iter(missing), 0) if robot is None else robot
        raise InputError(f"robot {robot} has no answer: {missing.get(robot, f'{path} holds no robot')}")
    for cause in dict.fromkeys(missing.values()):
        notes.append(f"{_named(r for r in missing if missing[r] == cause)}: missing, as {cause}")
    if failed := [belief for belief in beliefs.values() if belief.from_disk and belief.failure]:
        notes.append(f"{_named(each.robot for each in failed)}: read from disk, as {failed[0].failure}")
    if stopped := [belief.robot for belief in beliefs.values() if belief.from_disk and not belief.failure]:
        notes.append(f"{_named(stopped)}: not running, so read from disk, as believed when stopping")
    if pathless := [
        r for r, each in beliefs.items() if each.trajectory.starts and not len(each.trajectory.times_s)
    ]:
        notes.append(f"{_named(pathless)}: no path, as the answer has no poses; `driftmap status` says why")
    ranked = sorted(
        beliefs.values(), key=lambda each: (each.robot != robot, -each.measurements, each.from_disk)
    )
    dimension = next((each.dimension for each in ranked if each.dimension), None)
    if unlike := [each.robot for each in ranked if each.dimension not in (None, dimension)]:
        notes.append(f"{_named(sorted(unlike))}: left out, as the map is in {dimension}D; see --robot")
    ranked = [each for each in ranked if each.robot not in unlike]
    ranked = _in_agreement(ranked, reader, may_overrule=robot is None)
    landmarks, told = _landmarks_of(ranked, robot is not None, len(robots))
    ranked.sort(key=lambda each: each.robot)
    trajectories = {each.robot: each.trajectory for each in ranked}
    return Results(landmarks, trajectories, reader.source, notes + told)


def saved_answer(folder: RunFolder, robot: int) -> tuple[Snapshot, Estimates] | None:
    """With every pose if the run saved them, or else those in the snapshot."""
    if not folder.answer(robot).exists():
        return None
    answer, whole = Snapshot.from_json(folder.answer(robot).read_bytes()), folder.poses(robot)
    return answer, estimates_from_json(
        decoded_json(whole, PosesJson).poses
    ) if whole.exists() else answer.poses


def _in_agreement(ranked: list[_Belief], reader: "_Reader", may_overrule: bool) -> list[_Belief]:
    """What the first has learnt since a robot stopped or left may move the map, and so may that one's."""
    best = ranked[0]
    behind = [x.robot for x in ranked if (x.from_disk and x.is_behind(best)) or x.contradicts(best)]
    if best.from_disk:  # It may lead only by what it never shared.
        behind += [x.robot for x in ranked if not x.from_disk and best.is_behind(x)][:1]
    if taught := reader.taught(sorted({*behind}), [best.robot]):
        reader.notes.append(
            f"{_named(sorted(taught))}: behind robot {best.robot}, so placed with its evidence"
        )
    if wiser := sorted(robot for robot, each in taught.items() if may_overrule and each.overturns(best)):
        heard = {best.robot, *wiser}.union(*(taught[robot].evidence.included for robot in wiser))
        linked = [x.robot for x in ranked if x.robot in heard]
        taught |= reader.taught(linked, [best.robot, *wiser[:MAX_WORKERS]])
        reader.notes.append(f"{_named(wiser)}: had news that moves the map, so all are placed with it")
    ranked = [taught.get(each.robot, each) for each in ranked]
    if apart := sorted(x.robot for x in ranked if x.contradicts(ranked[0])):
        reader.notes.append(f"{_named(apart)}: on a map that contradicts robot {best.robot}'s")
    return ranked


def _named(robots: Iterable[int]) -> str:
    first, *rest = map(str, robots)
    more = f" and {len(rest) - 19} more" if len(rest) > 19 else ""
    return f"robots {', '.join([first, *rest[:19]])}{more}" if rest else f"robot {first}"


def _landmarks_of(ranked: list[_Belief], is_chosen: bool, size: int) -> tuple[Estimates, list[str]]:
    """Each landmark from the first robot that has it in the mine's frame, or else in any.

    But one that disputes it comes before the rest, as only its covariance covers both places.
    A robot has no say if the first knows all that it does, since the rest may have ended the dispute.
    """
    best, chosen = ranked[0], dict[int, tuple[_Belief, int]]()
    ranked = [best, *(belief for belief in ranked if not best.holds_all_of(belief))]
    for disputing, in_mine in itertools.product((True, False), repeat=2):
        for belief in ranked:
            held = belief.landmarks
            new = ~np.isin(held.ids, np.fromiter(chosen, np.int64))
            for row in np.flatnonzero(new & (np.isin(held.ids, held.disputed) == disputing)).tolist():
                if (held.frames[row] == MINE_FRAME) == in_mine:
                    chosen[int(held.ids[row])] = belief, row
    others = sorted({belief.robot for belief, _ in chosen.values()} - {best.robot})
    if not others:
        return best.landmarks, []
    share = (
        f"robot {best.robot}'s map rests on {len(best.evidence.included)} of {size} robots, and has "
        f"{len(best.landmarks.ids):,} of the fleet's {len(chosen):,} landmarks"
    )
    if is_chosen:
        return best.landmarks, [f"{share}; without --robot, they are all written"]
    rows = [(belief.landmarks, row) for _, (belief, row) in sorted(chosen.items())]
    merged = Estimates(
        np.array(sorted(chosen), dtype=np.int64),
        [held.frames[row] for held, row in rows],
        np.array([held.means[row] for held, row in rows]),
        np.array([held.covariances[row] for held, row in rows]),
        disputed=np.unique(np.concatenate([belief.landmarks.disputed for belief in ranked])),
    )
    rest = f"the rest, and those that only they dispute or tie to the mine, are from {_named(others)}"
    return merged, [f"no robot holds the whole map: {share}; {rest}"]


class _Reader(ABC):
    ADVICE = ""  # For when an engine fails.

    def __init__(self, fleet_key: str, engine: str) -> None:
        self._fleet_key, self._engine = fleet_key, engine
        self.notes: list[str] = []
        self.source: Source | None = None
        self._urls: dict[int, str] = {}

    @abstractmethod
    def robots(self) -> list[int]: ...

    @abstractmethod
    def _disk(self, robot: int) -> Path: ...

    def _saved(self, robot: int) -> _Belief | None:
        return None

    def taught(self, robots: Sequence[int], neighbours: Sequence[int]) -> dict[int, _Belief]:
        """What their disks give, once each has heard what those neighbours' disks hold."""
        return {each.robot: each for each in self.attempts(robots, neighbours) if isinstance(each, _Belief)}

    def attempts(self, robots: Sequence[int], neighbours: Sequence[int] = ()) -> list[_Belief | str]:
        return list(in_parallel(partial(self._attempt, neighbours), robots, min(core_count(), MAX_WORKERS)))

    def _attempt(self, neighbours: Sequence[int], robot: int) -> _Belief | str:
        """The robot's belief, or why there is none. One robot's loss must not cost the others' paths."""
        cause, from_disk = "", partial(self._from_disk, neighbours)
        for read in [from_disk] if neighbours else (self._saved, self._running, from_disk):
            try:
                if belief := read(robot):
                    return replace(belief, failure=cause) if robot in self._urls else belief
            except (InputError, DamagedLogError, RobotError, OSError, msgspec.DecodeError) as error:
                cause = str(error)
            except Exception as error:  # The engine may be anyone's, and may be why the robot is down.
                cause = f"its engine raised {error!r}{self.ADVICE}"
        return cause or "it has no answer and no disk here"

    def _running(self, robot: int) -> _Belief | None:
        if robot not in self._urls:
            return None
        with RobotClient(self._urls[robot], fleet_key=self._fleet_key, patience_s=PATIENCE_S) as client:
            answer, poses = client.snapshot(), client.poses()
            return _Belief(
                robot,
                answer.landmarks,
                self._timed(robot, poses, client.measurements()),
                answer.evidence,
                False,
            )

    def _from_disk(self, neighbours: Sequence[int], robot: int) -> _Belief | None:
        """Starts the robot on a copy of its disk, as after a restart with only those in reach."""
        if not all((self._disk(each) / LOG_FILE).exists() for each in (robot, *neighbours)):
            return None
        with ExitStack() as stack:
            copies = {each: stack.enter_context(copy_of(self._disk(each))) for each in (robot, *neighbours)}
            engine = stack.enter_context(started(copies, self._engine))[robot].engine
            trajectory = self._timed(robot, engine.poses(0, MAX_ID, 1), read_log(copies[robot]))
            return _Belief(robot, engine.landmarks(), trajectory, engine.evidence(), True)

    def _time_s(self, robot: int, item: Measurement) -> float:
        """Counted from the source's `start_s`, which the export adds."""
        if isinstance(source := self.source, FurtherShift):
            return source.time_of(robot, item)
        start_s = getattr(source, "start_s", 0.0)
        return (
            item.t - start_s if source and is_on_clock(item.t, (0.0, source.duration_s), start_s) else item.t
        )

    def _timed(self, robot: int, poses: Estimates, log: Iterable[Measurement]) -> Trajectory:
        """A pose's time is that of the first measurement to name it."""
        times_s, starts = dict[int, float](), set[int]()
        for item in log:
            if isinstance(item, Survey):
                continue
            named = (item.from_, item.to) if isinstance(item, Odometry) else (item.pose,)
            if new := [pose for pose in named if pose not in times_s]:
                times_s |= dict.fromkeys(new, self._time_s(robot, item))
                starts.update([min(new)] * (len(new) == len(named)))
            elif isinstance(item, Odometry):  # Its prior may have come first.
                starts.discard(max(named))
        if missing := set(poses.ids.tolist()) - times_s.keys():
            raise InputError(f"its log here doesn't say when pose {min(missing)} was")
        return Trajectory(np.array([times_s[pose] for pose in poses.ids.tolist()]), poses, sorted(starts))


class _FleetReader(_Reader):
    def __init__(self, folder: RunFolder, fleet_key: str) -> None:
        super().__init__(fleet_key, Manifest(folder).kept_plan().engine)
        self._folder = folder
        try:
            self.source = kept_source(folder)
        except InputError as error:
            self.source = error.left if isinstance(error, RemadeError) else None
            lost = "tunnels" if self.source else "ids, clock, coordinate system and truth"
            self.notes.append(f"the input's {lost} are lost: {error}")
        try:
            fleet = folder.running_fleet()
            self._urls = {each.id: each.url for each in fleet.robots if each.state == "running"}
            self._urls |= _running_elsewhere(fleet, fleet_key)
        except (FleetError, InputError):
            self._urls = {}

    def robots(self) -> list[int]:
        folder = self._folder
        here = [*folder.disks(), *folder.answer(0).parent.glob("*.json")]
        named = self.source.robots if self.source else ()
        return sorted({*named, *self._urls, *(int(path.stem) for path in here if path.stem.isdecimal())})

    def _disk(self, robot: int) -> Path:
        return self._folder.disk(robot)

    def _saved(self, robot: int) -> _Belief | None:
        if not (saved := saved_answer(folder := self._folder, robot)):
            return None
        answer, poses = saved
        if (folder.disk(robot) / LOG_FILE).exists() or self.source is None:
            with copy_of(folder.disk(robot), [LOG_FILE]) as disk:
                trajectory = self._timed(robot, poses, read_log(disk))
        else:  # It ran on another machine.
            trajectory = self._timed(robot, poses, self.source.measurements(robot))
        return _Belief(robot, answer.landmarks, trajectory, answer.evidence, False)


class _LoneReader(_Reader):
    """Of a robot that was started by itself. Its disk names no engine."""

    ADVICE = "; if the robot was started with --engine, give the same here"

    def __init__(self, place: Path | str, fleet_key: str, engine: str) -> None:
        super().__init__(fleet_key, engine)
        self._place = place
        if isinstance(place, Path):
            with copy_of(place, [LOG_FILE]) as copy:
                self._robot = owner_of(copy)
            return
        try:
            with RobotClient(place, fleet_key=fleet_key, patience_s=PATIENCE_S) as client:
                status = client.status()
        except RobotError as error:
            raise InputError(str(error)) from None
        self._robot, self._urls = status.robot, {status.robot: place}
        if status.datum and status.datum.grid:
            self.source = Waiting([status.robot], grid=msgspec.convert(status.datum.grid, Grid))

    def robots(self) -> list[int]:
        return [self._robot]

    def _disk(self, robot: int) -> Path:
        return Path(self._place)


def _running_elsewhere(fleet: FleetFile, fleet_key: str) -> dict[int, str]:
    """Where one of its machines has stopped, another fleet may have the ports."""
    with ThreadPoolExecutor(32) as pool:
        found = zip(fleet.machines.items(), pool.map(fleet_id_at, fleet.machines), strict=True)
        ours = [url for (url, name), fleet_id in found if fleet_id.startswith(name)]
        stopped = set[int]().union(*pool.map(partial(stopped_at, fleet_key=fleet_key), ours))
    hosts = {urlsplit(url).hostname for url in ours}
    return {
        r: url for r, url in fleet.elsewhere.items() if urlsplit(url).hostname in hosts and r not in stopped
    }
