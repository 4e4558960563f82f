"""Answers as g2o vertices. g2o has no frames, so a file says in its comments which ones it holds."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np

from driftmap.formats.data_set import DataSet
from driftmap.formats.g2o_tags import LANDMARK_TAGS, POSE_TAGS
from driftmap.formats.pose_graph import Edge
from driftmap.formats.reckoning import nearest_rotation
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates

Vertices = dict[int, list[float]]
Beliefs = dict[int, tuple[str, Floats]]  # By the file's key: a frame, and the mean in it.
ID_LIMIT = 2**31  # g2o's ids are `int`.
_REWEIGHINGS, _FITS = 20, 9.0  # A point that is 3 sigma off counts half.


def write_g2o(poses: Vertices, landmarks: Vertices, path: Path, comments: Iterable[str] = ()) -> None:
    def lines(vertices: Vertices, tags_by_size: Mapping[int, str]) -> Iterable[str]:
        for key, value in sorted(vertices.items()):
            yield f"{tags_by_size[len(value)]} {key} {' '.join(map(repr, value))}\n"

    with path.open("w", encoding="utf-8") as file:
        file.writelines(f"# {comment}\n" for comment in comments)
        file.writelines(lines(poses, {GROUPS[dim].size: tag for dim, tag in POSE_TAGS.items()}))
        file.writelines(lines(landmarks, LANDMARK_TAGS))


def write_numbered(landmarks: Estimates, poses: Mapping[int, Estimates], frame: str, path: Path) -> None:
    """What is in one frame, in one sequence of ids: the landmarks, then each robot's poses in a block.

    Ids are kept, but for a block's offset, if they all fit g2o's. Otherwise comments list them.
    """
    blocks = {"landmark": landmarks} | {f"robot {robot}: pose": poses[robot] for robot in sorted(poses)}
    fit = sum(int(block.ids.max(initial=-1)) + 1 for block in blocks.values()) <= ID_LIMIT
    offset, comments, vertices = 0, [f"frame {frame}"], []
    for name, block in blocks.items():
        block = block.where(np.array(block.frames) == frame)
        ids = block.ids.tolist()
        numbers = [offset + number for number in (ids if fit else range(len(ids)))]
        if shifts := {number - id for number, id in zip(numbers, ids, strict=True)} - {0}:
            owner, _, kind = name.rpartition(" ")
            if len(shifts) == 1 and owner:
                comments.append(f"{owner} vertex = {min(shifts)} + {kind}")
            else:
                comments += [
                    f"{name} {id} is vertex {number}" for id, number in zip(ids, numbers, strict=True)
                ]
        vertices.append(dict(zip(numbers, block.means.tolist(), strict=True)))
        offset = max(numbers, default=offset - 1) + 1
    write_g2o(
        {key: pose for block in vertices[1:] for key, pose in block.items()}, vertices[0], path, comments
    )


def write_map(
    source: DataSet,
    landmarks: Mapping[int, Estimates],
    poses: Mapping[int, Estimates],
    path: Path,
    first_poses: Mapping[int, int] = {},
) -> list[str]:
    """Every vertex as its owner believes it, under the input's ids. Returns what the user should know.

    Both mappings are by robot. A landmark's owner is the first robot that measured it. A vertex with no edge
    keeps the input's value. In a further shift, `first_poses` is what was added to each robot's ids.
    """
    keys = {(robot, pose + first_poses.get(robot, 0)): key for (robot, pose), key in source.pose_keys.items()}
    pose_beliefs = {
        keys[robot, pose]: (frame, mean)
        for robot, own in poses.items()
        for pose, frame, mean in zip(own.ids.tolist(), own.frames, own.means, strict=True)
        if (robot, pose) in keys
    }
    point_beliefs: Beliefs = {}
    for robot, held in sorted(landmarks.items()):
        for landmark, frame, mean in zip(held.ids.tolist(), held.frames, held.means, strict=True):
            key = source.landmark_keys.get(landmark)
            if key is not None and (key not in point_beliefs or source.owner_of_landmark[key] == robot):
                point_beliefs[key] = frame, mean
    group, placing = GROUPS[source.dimension], _Placing(source, keys, pose_beliefs, point_beliefs)
    out_poses = {key: value for key, value in source.vertices[0].items() if key not in source.owner_of_pose}
    out_points = {key: at for key, at in source.vertices[1].items() if key not in source.owner_of_landmark}
    for key, (frame, mean) in pose_beliefs.items():
        out_poses[key] = (
            mean if frame == MINE_FRAME else group.compose(placing.origins[frame], mean)
        ).tolist()
    for key, (frame, mean) in point_beliefs.items():
        position = group.from_local(placing.origins[frame], mean).tolist()
        if key in source.point_tags:
            out_poses[key] = position + source.point_tags[key]
        else:
            out_points[key] = position
    notes = placing.notes
    unanswered = (
        len(source.owner_of_pose) + len(source.landmark_keys) - len(pose_beliefs) - len(point_beliefs)
    )
    if unanswered:
        notes.append(f"{unanswered:,} vertices are in no answer, and are left out")
    write_g2o(out_poses, out_points, path, notes)
    return [f"{path.name}: {note}" for note in notes]


class _Placing:
    """Where each local frame goes: as the input's edges to the parts placed before it say, or its vertex."""

    def __init__(
        self, source: DataSet, keys: Mapping[tuple[int, int], int], poses: Beliefs, points: Beliefs
    ) -> None:
        self._keys = keys
        self._source, self._group, self._poses = source, GROUPS[source.dimension], poses
        self.origins, self.notes = {MINE_FRAME: self._group.identity()}, list[str]()
        members: dict[str, list[int]] = defaultdict(list)
        for key, (frame, _) in [*sorted(poses.items()), *sorted(points.items())]:
            members[frame].append(key)
        # Surveys that leave a frame free to turn, such as fixes along a straight drive, still place it.
        self._surveys = {edge.first: edge for edge in source.edges if edge.kind == "survey"}
        self._points = points | {key: (MINE_FRAME, np.array(e.value)) for key, e in self._surveys.items()}
        self._links: dict[str, list[tuple[str, Edge]]] = defaultdict(list)
        for edge in source.edges if members.keys() - {MINE_FRAME} else []:
            self._note_link(edge)
        waiting = [frame for frame in members if frame != MINE_FRAME]
        while waiting:
            frame = next((frame for frame in waiting if self._edges_to_placed(frame)), waiting[0])
            waiting.remove(frame)
            self.origins[frame], how = self._origin_of(frame)
            self.notes.append(
                f"{len(members[frame]):,} vertices, from {members[frame][0]} on, are in frame {frame}, which "
                f"the accepted edges don't tie rigidly to the rest; it is placed by {how}"
            )

    def _note_link(self, edge: Edge) -> None:
        others = self._poses if edge.kind == "between" else self._points
        if edge.kind in ("between", "position", "range_bearing"):
            start, end = self._poses.get(edge.first), others.get(edge.second)
            if start and end and start[0] != end[0]:
                self._links[start[0]].append((end[0], edge))
                self._links[end[0]].append((start[0], edge))

    def _edges_to_placed(self, frame: str) -> list[Edge]:
        return [edge for other, edge in self._links[frame] if other in self.origins]

    def _origin_of(self, frame: str) -> tuple[Floats, str]:
        group, edges = self._group, self._edges_to_placed(frame)
        if surveyed := [edge for edge in edges if edge.landmark in self._surveys]:
            edges = [edge for edge in edges if edge.kind != "between"]
        for edge in (edge for edge in edges if edge.kind == "between"):
            inside, outside = self._both_ends(edge, frame)
            origin = group.compose(
                group.compose(self.origins[outside[0]], outside[1]), group.inverse(inside[1])
            )
            return origin, f"the rejected edge at {edge.place}"
        robot, pose = map(int, re.findall(r"\d+", frame))
        vertex = (
            self._source.vertices[0].get(self._keys[robot, pose]) if (robot, pose) in self._keys else None
        )
        origin = np.array(vertex) if vertex else group.identity()
        if not edges:
            return origin, "the input's vertex for its origin" if vertex else "nothing"
        ends = [self._both_ends(edge, frame) for edge in edges]
        local = np.array([inside[1] for inside, _ in ends])
        placed = np.array([group.from_local(self.origins[other], point) for _, (other, point) in ends])
        stated = [(edge, self._surveys.get(edge.second, edge)) for edge in edges]
        variances = np.array([sum(np.trace(np.linalg.inv(e.matrix)) for e in pair) for pair in stated])
        weights = 1 / variances
        for _ in range(_REWEIGHINGS):  # With Cauchy's weights, so that a false fix counts for nothing.
            own, other = (np.average(points, axis=0, weights=weights) for points in (local, placed))
            spread = ((placed - other).T * weights / weights.mean()) @ (local - own)
            rotation = _best_rotation(group, spread, origin, len({edge.second for edge in edges}))
            squares = (((local - own) @ rotation.T - (placed - other)) ** 2).sum(axis=1) / variances
            weights = 1 / variances / (1 + squares / (_FITS * max(1.0, float(np.median(squares)))))
        by = "the landmarks that it shares" + " with the surveys and fixes" * bool(surveyed)
        return group.pose_of(rotation, other - rotation @ own), f"{by}, and its origin's vertex"

    def _both_ends(self, edge: Edge, frame: str) -> tuple[tuple[str, Floats], tuple[str, Floats]]:
        """The edge's far end as its start predicts it and as it is believed, that in `frame` first."""
        group, value, (own_frame, pose) = self._group, np.array(edge.value), self._poses[edge.first]
        if edge.kind == "between":
            predicted, believed = (own_frame, group.compose(pose, value)), self._poses[edge.second]
        else:
            seen = value if edge.kind == "position" else group.cartesian(value)
            predicted, believed = (own_frame, group.from_local(pose, seen)), self._points[edge.second]
        return (predicted, believed) if own_frame == frame else (believed, predicted)


def _best_rotation(group: Group, spread: Floats, guess: Floats, landmarks: int) -> Floats:
    """Kabsch's rotation, and the guess's wherever the landmarks leave it free."""
    if landmarks == 1:
        return group.rotation(guess)
    return nearest_rotation(spread + 1e-6 * (1 + np.abs(spread).max()) * group.rotation(guess))
