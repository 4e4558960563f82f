"""Answers as files that other tools read: g2o vertices, TUM trajectories, and landmarks as CSV or GeoJSON."""

import csv
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.formats.data_set import DataSet
from driftmap.formats.g2o import LANDMARK_TAGS, POSE_TAGS
from driftmap.formats.text import new_folder
from driftmap.geometry import GROUPS
from driftmap.geometry.group import vector_of
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates

Vertices = dict[int, list[float]]


class Trajectory(NamedTuple):
    times_s: Floats
    poses: Estimates


def write_exports(landmarks: Estimates, trajectories: Mapping[int, Trajectory], folder: Path) -> list[str]:
    """Writes every format, and says what is where. TUM and g2o have no frames, so each file keeps to one."""
    frames = Counter(chain(landmarks.frames, *(poses.frames for _, poses in trajectories.values())))
    main = MINE_FRAME if MINE_FRAME in frames or not frames else max(frames, key=frames.__getitem__)
    with new_folder(folder):
        write_landmarks_csv(landmarks, folder / "landmarks.csv")
        write_landmarks_geojson(landmarks, folder / "landmarks.geojson")
        _write_one_frame(landmarks, trajectories, main, folder / "map.g2o")
        for robot, (times_s, poses) in trajectories.items():
            for frame in set(poses.frames):
                name = str(robot) if frame == main else f"{robot}-in-{re.sub(r'[^a-z0-9]', '-', frame)}"
                inside = np.array(poses.frames) == frame
                write_tum(times_s[inside], poses.means[inside], folder / f"{name}.tum")
    pose_count = sum(len(times_s) for times_s, _ in trajectories.values())
    said = [f"{len(landmarks.ids):,} landmarks and {pose_count:,} poses are in {folder}"]
    if frames.keys() - {MINE_FRAME}:
        said.append(
            f"map.g2o is in frame {main}, and leaves out {frames.total() - frames[main]:,} in other frames"
        )
    return said


def _write_one_frame(
    landmarks: Estimates, trajectories: Mapping[int, Trajectory], frame: str, path: Path
) -> None:
    """g2o has one sequence of ids. Landmarks keep theirs, and each robot's poses follow in a block."""

    def vertices(estimates: Estimates, offset: int) -> Vertices:
        rows = zip(estimates.ids.tolist(), estimates.frames, estimates.means.tolist(), strict=True)
        return {offset + key: mean for key, own_frame, mean in rows if own_frame == frame}

    poses: Vertices = {}
    offset, comments = int(landmarks.ids.max(initial=-1)) + 1, [f"frame {frame}"]
    for robot, trajectory in sorted(trajectories.items()):
        comments.append(f"robot {robot}: vertex = {offset} + pose")
        poses |= vertices(trajectory.poses, offset)
        offset += int(trajectory.poses.ids.max(initial=-1)) + 1
    write_g2o(poses, vertices(landmarks, 0), path, comments)


def write_map(
    source: DataSet, snapshots: Mapping[int, Snapshot], poses: Mapping[int, Estimates], path: Path
) -> None:
    """Every vertex as its owner believes it, under the input's ids. `poses` holds all of each robot's.

    A landmark's owner is the first robot that measured it. g2o has no frames, so a part that is tied to
    nothing is put where the input's vertex for its origin is. A vertex with no edge keeps the input's value.
    """
    pose_vertices, landmark_vertices = source.vertices
    out_poses = {key: value for key, value in pose_vertices.items() if key not in source.owner_of_pose}
    out_landmarks = {
        key: value for key, value in landmark_vertices.items() if key not in source.owner_of_landmark
    }
    for robot, estimates in poses.items():
        out_poses |= {source.pose_keys[robot, pose]: mean for pose, mean in _placed(source, estimates)}
    for robot, snapshot in sorted(snapshots.items()):
        for landmark, mean in _placed(source, snapshot.landmarks):
            key = source.landmark_keys[landmark]
            if key not in out_landmarks or source.owner_of_landmark[key] == robot:
                out_landmarks[key] = mean
    write_g2o(out_poses, out_landmarks, path)


def _placed(source: DataSet, estimates: Estimates) -> Iterator[tuple[int, list[float]]]:
    group, means, frames = GROUPS[source.dimension], estimates.means.copy(), np.array(estimates.frames)
    for frame in set(estimates.frames) - {MINE_FRAME}:
        robot, pose = map(int, re.findall(r"\d+", frame))
        if origin := source.vertices[0].get(source.pose_keys[robot, pose]):
            move = group.compose if means.shape[1] == group.size else group.from_local
            means[frames == frame] = move(np.array(origin), means[frames == frame])
    return zip(estimates.ids.tolist(), means.tolist(), strict=True)


def write_g2o(poses: Vertices, landmarks: Vertices, path: Path, comments: Iterable[str] = ()) -> None:
    def lines(vertices: Vertices, tags_by_size: Mapping[int, str]) -> Iterable[str]:
        for key, value in sorted(vertices.items()):
            yield f"{tags_by_size[len(value)]} {key} {' '.join(map(repr, value))}\n"

    with path.open("w", encoding="utf-8") as file:
        file.writelines(f"# {comment}\n" for comment in comments)
        file.writelines(lines(poses, {GROUPS[dim].size: tag for dim, tag in POSE_TAGS.items()}))
        file.writelines(lines(landmarks, LANDMARK_TAGS))


def write_tum(times_s: Floats, poses: Floats, path: Path) -> None:
    """`t x y z qx qy qz qw` on each line. A 2D pose lies in the plane z = 0."""
    if poses.shape[1] == GROUPS[2].size:
        x, y, heading = poses.T
        poses = vector_of(x, y, 0.0, 0.0, 0.0, np.sin(heading / 2), np.cos(heading / 2))
    np.savetxt(path, np.column_stack([times_s, poses]), fmt="%.9f")


def _landmark_rows(landmarks: Estimates) -> Iterator[tuple[int, str, list[float], list[float]]]:
    """Id, frame, mean and the covariance's upper triangle."""
    rows, columns = np.triu_indices(landmarks.means.shape[1])
    triangles = landmarks.covariances[:, rows, columns].tolist()
    return zip(landmarks.ids.tolist(), landmarks.frames, landmarks.means.tolist(), triangles, strict=True)


def _covariance_names(dim: int) -> list[str]:
    return [f"cov_{'xyz'[row]}{'xyz'[column]}" for row, column in zip(*np.triu_indices(dim), strict=True)]


def write_landmarks_csv(landmarks: Estimates, path: Path) -> None:
    dim = landmarks.means.shape[1]
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["id", "frame", *"xyz"[:dim], *_covariance_names(dim)])
        writer.writerows(
            [key, frame, *mean, *spread] for key, frame, mean, spread in _landmark_rows(landmarks)
        )


def write_landmarks_geojson(landmarks: Estimates, path: Path) -> None:
    """Points in metres on the mine's own grid. The properties are flat, which is what a GIS can show."""
    names = _covariance_names(landmarks.means.shape[1])
    features = [
        {
            "type": "Feature",
            "id": key,
            "geometry": {"type": "Point", "coordinates": mean},
            "properties": {"id": key, "frame": frame, **dict(zip(names, spread, strict=True))},
        }
        for key, frame, mean, spread in _landmark_rows(landmarks)
    ]
    path.write_bytes(msgspec.json.encode({"type": "FeatureCollection", "features": features}))
