"""A fleet's map and paths as files that other tools read: CSV, GeoJSON, TUM trajectories and g2o."""

import csv
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.formats.data_set import DataSet
from driftmap.formats.gis import Feature, Projection, ellipses
from driftmap.formats.recording import about
from driftmap.formats.text import new_folder
from driftmap.formats.vertices import write_map, write_numbered
from driftmap.geometry import GROUPS
from driftmap.geometry.group import vector_of
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.measurements import Survey
from driftmap.model.source import Source, Truth
from driftmap.world import Shift


class Trajectory(NamedTuple):
    times_s: Floats
    poses: Estimates
    starts: Sequence[int] = ()  # The poses that no odometry leads to, in order.


class Renaming(msgspec.Struct, frozen=True):
    """What the robots' ids mean in the data sets that they came from."""

    keys: dict[int, int | None] = {}  # By landmark. None if it only stands in for a prior on a position.
    tag_poses: dict[int, list[int]] = {}  # By robot: its poses that are tags.
    robots: dict[str, int] = {}  # By the letter and label of their poses' symbols.


class Day(NamedTuple):
    """The last shift's input, what was added to its pose ids, and the `Renaming` of the shifts before."""

    source: Source | None
    first_poses: Mapping[int, int] = {}
    before: Renaming = Renaming()

    def renaming(self) -> Renaming:
        """Of all the shifts."""
        if not isinstance(day := self.source, DataSet):
            return self.before
        surveyed = (m.landmark for r in day.robots for m in day.measurements(r) if isinstance(m, Survey))
        keys = {**dict.fromkeys(surveyed), **day.landmark_keys}
        tag_poses = {robot: [*poses] for robot, poses in self.before.tag_poses.items()}
        for (robot, pose), key in day.pose_keys.items():
            if key in day.tag_poses:
                tag_poses.setdefault(robot, []).append(pose + self.first_poses.get(robot, 0))
        return Renaming(self.before.keys | keys, tag_poses, self.before.robots | day.robot_of_symbol)


def write_exports(
    landmarks: Estimates,
    trajectories: Mapping[int, Trajectory],
    folder: Path,
    source: Source | None = None,
    crs: str | None = None,
    day: Day | None = None,
) -> list[str]:
    """Writes every format, and says what is where. No file mixes frames without saying so."""
    export = _Export(landmarks, trajectories, source, crs, day or Day(source))
    with new_folder(folder) as draft:
        export.write_landmarks(draft)
        export.write_vertices(draft / "map.g2o")
        export.write_paths(draft)
        export.write_truth(draft / "truth")
    pose_count = sum(len(each.times_s) for each in trajectories.values())
    where = f"{len(export.keys):,} landmarks and {pose_count:,} poses are in {folder}"
    return [f"{where}; the GeoJSON is in {export.projection.title}", *dict.fromkeys(export.notes)]


class _Export:
    def __init__(
        self,
        landmarks: Estimates,
        trajectories: Mapping[int, Trajectory],
        source: Source | None,
        crs: str | None,
        day: Day,
    ) -> None:
        self._day, self._renaming = day, day.renaming()
        self._landmarks, self._trajectories, self._source = landmarks, trajectories, source
        self._about = about(source)
        frames = Counter(chain(landmarks.frames, *(each.poses.frames for each in trajectories.values())))
        self._frame = MINE_FRAME if MINE_FRAME in frames or not frames else frames.most_common(1)[0][0]
        self._in_mine = Projection(self._about.grid, crs)
        if self._about.tunnels:  # The portal chooses the datum shift, so that a mine's exports all agree.
            self._in_mine(np.array(self._about.tunnels[0][:1]))
        self.projection = self._in_mine if self._frame == MINE_FRAME else Projection(None)
        self.notes: list[str] = []
        self.keys = [key for key in map(self._key_of, landmarks.ids.tolist()) if key is not None]
        if twice := [key for key, count in Counter(self.keys).items() if count > 1]:
            self.notes.append(f"a tag that a client posted has the id {twice[0]}, as one of the input's does")
        # Most readers of JSON take any number for a double. A column must be of one type.
        self._has_long_ids = any(abs(key) >= 2**53 for key in self.keys)
        if self._has_long_ids:
            self.notes.append("some landmarks' ids are too long for JSON's numbers, so the GeoJSON has text")
        dim = landmarks.means.shape[1]
        for each in landmarks, *(trajectory.poses for trajectory in trajectories.values()):
            if self._frame in each.frames:
                self.notes += self.projection.caveats(each.means[[each.frames.index(self._frame)], :dim])
                break
        if self._frame != MINE_FRAME:
            self.notes.append(f"nothing ties the map to the mine, so it is in frame {self._frame}")
        if elsewhere := frames.total() - frames[self._frame]:
            files = (
                "the GeoJSON leaves" if isinstance(day.source, DataSet) else "the GeoJSON and map.g2o leave"
            )
            self.notes.append(f"{files} out {elsewhere:,} in other frames, which the CSV and TUM files have")

    def write_landmarks(self, folder: Path) -> None:
        landmarks, dim = self._landmarks, self._landmarks.means.shape[1]
        axes, (rows, columns) = "xyz"[:dim], np.triu_indices(dim)
        spread_names = [f"cov_{axes[row]}{axes[column]}" for row, column in zip(rows, columns, strict=True)]
        more_names = [] if self.projection.is_identity else self.projection.axis_names
        drawn, disputed = self.projection(landmarks.means), set(landmarks.disputed.tolist())
        shift = (
            {"datum_shift_accuracy_m": self.projection.shift_accuracy_m} if self.projection.is_rough else {}
        )
        points, rings = [], []
        with (folder / "landmarks.csv").open("w", encoding="utf-8", newline="") as file:
            table = csv.writer(file)
            table.writerow(["id", "frame", *axes, *spread_names, "disputed", *more_names, *shift])
            for i, (ring, major_m, minor_m) in enumerate(ellipses(landmarks.means, landmarks.covariances)):
                if (key := self._key_of(int(landmarks.ids[i]))) is None:
                    continue
                frame, mean, is_disputed = (
                    landmarks.frames[i],
                    landmarks.means[i],
                    landmarks.ids[i] in disputed,
                )
                spread, is_placed = landmarks.covariances[i, rows, columns].tolist(), frame == self._frame
                more = [value if is_placed else "" for value in drawn[i, : len(more_names)].tolist()]
                table.writerow(
                    [key, frame, *mean.tolist(), *spread, str(is_disputed).lower(), *more, *shift.values()]
                )
                named = {"id": self._in_json(key), "frame": frame, "disputed": is_disputed}
                properties = named | dict(zip(spread_names, spread, strict=True))
                points.append(Feature(mean[None] if is_placed else None, properties))
                if is_placed:
                    rings.append(Feature(ring, named | {"major_m": major_m, "minor_m": minor_m}))
        self.projection.write("Point", points, folder / "landmarks.geojson")
        self.projection.write("Polygon", rings, folder / "ellipses.geojson")
        if tunnels := [Feature(np.array(line), {"id": i}) for i, line in enumerate(self._about.tunnels)]:
            self._in_mine.write("LineString", tunnels, folder / "tunnels.geojson")

    def write_vertices(self, path: Path) -> None:
        poses = {robot: trajectory.poses for robot, trajectory in self._trajectories.items()}
        if isinstance(day := self._day.source, DataSet):
            self.notes += write_map(day, {0: self._landmarks}, poses, path, self._day.first_poses)
            self.notes += [f"{path.name} has the vertices of the last shift alone"] * (
                day is not self._source
            )
        else:
            write_numbered(self._landmarks, poses, self._frame, path)

    def write_paths(self, folder: Path) -> None:
        lines = []
        for robot, (stamps_s, poses, starts) in self._driven():
            for frame in dict.fromkeys(poses.frames):
                name = (
                    f"{robot}" if frame == self._frame else f"{robot}-in-{re.sub(r'[^a-z0-9]', '-', frame)}"
                )
                inside = np.array(poses.frames) == frame
                write_tum(stamps_s[inside], poses.means[inside], folder / f"{name}.tum")
                if frame == self._frame:
                    lines += _lines_of(
                        robot, stamps_s[inside], poses.means[inside], poses.ids[inside], starts
                    )
        self.projection.write("LineString", lines, folder / "paths.geojson")

    def write_truth(self, folder: Path) -> None:
        """At the stamps of the exported paths, so that `evo` pairs them."""
        source = self._source
        truth = None if source is None else source.truth([] if isinstance(source, Shift) else None)
        if truth is None:
            return
        folder.mkdir()
        lines = []
        for robot, (stamps_s, poses, starts) in self._driven():
            known, true_poses = self._true_poses(truth, robot, poses)
            if known:
                write_tum(stamps_s[known], true_poses, folder / f"{robot}.tum")
                lines += _lines_of(robot, stamps_s[known], true_poses, poses.ids[known], starts)
        self._in_mine.write("LineString", lines, folder / "paths.geojson")
        tags = [(self._key_of(landmark), at) for landmark, at in sorted(truth.landmarks.items())]
        points = [Feature(np.array([at]), {"id": self._in_json(key)}) for key, at in tags if key is not None]
        self._in_mine.write("Point", points, folder / "landmarks.geojson")

    def _true_poses(self, truth: Truth, robot: int, poses: Estimates) -> tuple[list[int], Floats]:
        """Which of the poses have a true value, and those values."""
        source, ids = self._source, poses.ids.tolist()
        if isinstance(source, Shift) and robot < source.scenario.robots:  # No other was generated.
            return list(range(len(ids))), source.true_poses(robot, poses.ids)
        path = truth.poses.get(robot, {})
        known = [i for i, pose in enumerate(ids) if pose in path]
        return known, np.array([path[ids[i]] for i in known])

    def _key_of(self, landmark: int) -> int | None:
        """Its id in the input, if that has it; None if it only stands in for a prior on a position."""
        return self._renaming.keys.get(landmark, landmark)

    def _in_json(self, key: int) -> int | str:
        return str(key) if self._has_long_ids else key

    def _driven(self) -> Iterator[tuple[int, Trajectory]]:
        """Each path on the input's own clock, with stamps that rise, as `evo` requires."""
        for robot, (times_s, poses, starts) in sorted(self._trajectories.items()):
            driven = ~np.isin(poses.ids, self._renaming.tag_poses.get(robot, []))
            times_s, poses = times_s[driven], poses.where(driven)
            times_s = self._about.start_s + self._about.leads_s.get(robot, 0.0) + times_s
            stated_s, stamps_s = np.rint(times_s * 1e6) / 1e6, stamps_of(times_s)
            if len(back := np.flatnonzero(np.diff(stated_s) < 0)):
                self.notes.append(
                    f"robot {robot}'s clock steps back at pose {poses.ids[back[0] + 1]}, so the stamps of "
                    f"{np.count_nonzero(stamps_s != stated_s):,} poses are raised to keep them in order"
                )
            if len(times_s):
                yield robot, Trajectory(stamps_s, poses, starts)


def stamps_of(times_s: Floats) -> Floats:
    """To the microsecond, and raised where they would not rise."""
    stated_us = np.rint(times_s * 1e6)
    least_us = max(2 * np.spacing(np.abs(stated_us).max(initial=0.0)), 1.0)  # That a double can show.
    ticks = least_us * np.arange(len(times_s))
    return (np.maximum.accumulate(stated_us - ticks) + ticks) / 1e6


def _lines_of(robot: int, stamps_s: Floats, poses: Floats, ids: Ints, starts: Sequence[int]) -> list[Feature]:
    """One for each stretch that was driven without a break."""
    dim, cuts = 2 if poses.shape[1] == GROUPS[2].size else 3, np.searchsorted(ids, np.array(starts, np.int64))
    return [
        Feature(line[:, :dim], {"robot": robot, "from_s": float(at_s[0]), "to_s": float(at_s[-1])})
        for at_s, line in zip(np.split(stamps_s, cuts), np.split(poses, cuts), strict=True)
        if len(line) > 1
    ]


def write_tum(stamps_s: Floats, poses: Floats, path: Path) -> None:
    """`t x y z qx qy qz qw` on each line. A 2D pose lies in the plane z = 0."""
    if poses.shape[1] == GROUPS[2].size:
        x, y, heading = poses.T
        poses = vector_of(x, y, 0.0, 0.0, 0.0, np.sin(heading / 2), np.cos(heading / 2))
    np.savetxt(path, np.column_stack([stamps_s, poses]), fmt=["%.6f"] + ["%.9f"] * 7)
