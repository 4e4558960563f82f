"""A public data set as a `Source`: its edges become each robot's stream of measurements.

Odometry is the first edge between a pose and the one before it. Across a cut between robots it becomes a
trusted closure, as does the only edge to a branch. Every other edge is a closure, which may be rejected.
Robots never see the vertices, but for the one that holds the frame (see `frame`).
"""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import chain, count, pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace

from driftmap.formats.copies import without_copies
from driftmap.formats.dummies import replace_dummies
from driftmap.formats.frame import anchor, mere_origin, position_priors_as_surveys, unheld
from driftmap.formats.owners import ids_for, paths_in, pose_ids_for, robots_by_symbol
from driftmap.formats.pose_graph import INDEX_BITS, Edge, PoseGraph, index_of
from driftmap.formats.shape import note_loose_ends
from driftmap.formats.tag_poses import rotationless_as_landmarks, tags_among
from driftmap.formats.timeline import require_one_clock
from driftmap.formats.trust import doubt_misreadings, trust_branches
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import (
    Closure,
    Measurement,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Survey,
)
from driftmap.model.source import FaultEvent, LinkEvent, Truth, truth_about
from driftmap.robot.admission import check_values
from driftmap.world import Radio

# A set without times is replayed in a few seconds, or at this rate if it is large.
REPLAY_S, REPLAY_POSES_PER_S = 3.0, 1000.0


class DataSet:
    """`pose_keys` and `landmark_keys` lead from the robots' ids back to the file's.

    `tag_poses` are the keys of tags that the file writes as poses. Each follows the path of the robot that
    first saw it. `point_tags` are those that became landmarks, each with the rotation of its vertex.
    `read_again` gives the `graph` as it was before this changed it.
    """

    def __init__(
        self,
        name: str,
        graph: PoseGraph,
        robots: int | None = None,
        radio: Radio | None = None,
        read_again: Callable[[], PoseGraph] | None = None,
    ) -> None:
        self._radio = radio or Radio()
        self.shared_channel = bool(self._radio.shared_channel)
        self.name, self.dimension, self.start_s = name, _dimension_of(graph, name), graph.start_s
        group = GROUPS[self.dimension]
        require_one_clock(graph)
        self.vertices = graph.poses, graph.landmarks
        graph.edges = without_copies(graph, group)
        self.point_tags = rotationless_as_landmarks(graph, group)
        replace_dummies(graph, group)
        stand_ins = position_priors_as_surveys(graph, self.dimension)
        self.tag_poses = tags_among(graph)
        paths, was_split = paths_in(graph, self.tag_poses, robots, name)
        self.robots: Sequence[int] = list(paths)
        self.robot_of_symbol = {} if graph.numbers_robots else robots_by_symbol(paths)
        is_one_letter = was_split and robots is None and robots_by_symbol({0: list(chain(*paths.values()))})
        self._read_again = read_again if is_one_letter else None
        self.owner_of_pose = {key: robot for robot, keys in paths.items() for key in keys}
        self.owner_of_pose |= {key: self.owner_of_pose[seer] for key, seer in self.tag_poses.items()}
        self._pose_ids = self._number_poses(paths, graph.numbers_robots)
        landmarks = {edge.landmark for edge in graph.edges if edge.landmark is not None}
        self._landmark_ids = ids_for(landmarks - stand_ins.keys()) | stand_ins
        self.pose_keys = {(self.owner_of_pose[key], pose): key for key, pose in self._pose_ids.items()}
        self.landmark_keys = {id: key for key, id in self._landmark_ids.items() if key not in stand_ins}
        self._first_seen_from = {edge.landmark: edge.first for edge in reversed(graph.edges) if edge.poses}
        first_pose = paths[self.robots[0]][0]
        self.owner_of_landmark = {
            key: self.owner_of_pose[self._first_seen_from.get(key, first_pose)] for key in self._landmark_ids
        }

        invented = anchor(graph, first_pose, group, name)
        self._origin = mere_origin(graph.edges, invented, first_pose, group)
        self.edges = graph.edges = invented + graph.edges
        trajectories = [list(chain(*paths.values()))] if was_split else list(paths.values())
        steps = _steps(graph.edges, trajectories)
        trust_branches(graph, steps, trajectories, self.tag_poses, group)
        doubt_misreadings(graph, steps, group)
        self._truth = self._truth_in(graph)
        self._streams: dict[int, list[Measurement]] = {robot: [] for robot in self.robots}
        self._fill_streams(graph.edges, paths, steps)
        stretch = self._radio.stretch(max(stream[-1].t for stream in self._streams.values()))
        for item in chain(*self._streams.values()) if stretch != 1 else ():
            item.t = round(item.t * stretch, 6)
        self.duration_s = max(stream[-1].t for stream in self._streams.values())
        note_loose_ends(graph, name)
        self.notes = graph.notes.lines()

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return iter(self._streams[robot][first_seq:])

    def links(self) -> Iterator[LinkEvent] | None:
        return self._radio.applied_to(None, self.robots, self.duration_s)

    def faults(self) -> Sequence[FaultEvent]:
        return []

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        return None if self._truth == Truth() else truth_about(self._truth, robots)

    def uncut(self) -> "DataSet":
        """As a day of a fleet whose robots are letters: one letter is one robot, not a path to share out."""
        return DataSet(self.name, self._read_again(), 1, self._radio) if self._read_again else self

    @property
    def origin_robot(self) -> int | None:
        """The one whose prior only chooses a frame, if a day in another map would have to do without it."""
        return self.owner_of_pose[self._origin.first] if self._origin and self._landmark_ids else None

    def unanchored(self) -> "DataSet":
        """As a day in a map that has its frame. A second choice of origin would be evidence, and false.

        A set with no landmarks keeps its own, since nothing can ever join it to another day.
        """
        if self._origin is None or (robot := self.origin_robot) is None:
            return self
        day = copy.copy(self)
        day._streams = self._streams | {robot: list(map(unheld, self._streams[robot]))}
        day.edges = [edge for edge in self.edges if edge is not self._origin]
        day.notes = [
            *self.notes,
            f"{self._origin.where}: the map has a frame already, so this pose is not held",
        ]
        return day

    def following(self, keys: Mapping[int, int | None]) -> "DataSet":
        """A copy whose landmarks have the ids that earlier files gave them: `keys` has their keys, by id.

        An id may be a rank or a symbol's index, so two files can give one to different landmarks.
        """
        new = ids_after(keys, self.landmark_keys, self._landmark_ids.values())

        def renamed(item: Measurement) -> Measurement:
            if isinstance(item, Sighting | Survey) and new.get(item.landmark, item.landmark) != item.landmark:
                return replace(item, landmark=new[item.landmark])
            return item

        day = copy.copy(self)
        day.landmark_keys = {new[id]: key for id, key in self.landmark_keys.items()}
        day._landmark_ids = {key: new.get(id, id) for key, id in self._landmark_ids.items()}
        day._streams = {robot: list(map(renamed, stream)) for robot, stream in self._streams.items()}
        day._truth = replace(
            self._truth, landmarks={new.get(id, id): at for id, at in self._truth.landmarks.items()}
        )
        return day

    def driven_by(self, robot_of_symbol: Mapping[str, int]) -> "DataSet":
        """A copy whose letters are the robots that they were in earlier files. A file alone ranks them."""
        before, now = (
            {r: name for name, r in each.items()} for each in (robot_of_symbol, self.robot_of_symbol)
        )
        new = ids_after(before, now, self.robots)
        if all(robot == was for was, robot in new.items()):
            return self

        def renamed(item: Measurement) -> Measurement:
            return replace(item, peer=new[item.peer]) if isinstance(item, Closure | PeerSighting) else item

        day = copy.copy(self)
        day.robots = sorted(new.values())
        day.robot_of_symbol = {name: new[robot] for name, robot in self.robot_of_symbol.items()}
        day.owner_of_pose = {key: new[robot] for key, robot in self.owner_of_pose.items()}
        day.owner_of_landmark = {key: new[robot] for key, robot in self.owner_of_landmark.items()}
        day.pose_keys = {(new[robot], pose): key for (robot, pose), key in self.pose_keys.items()}
        day._streams = {new[robot]: list(map(renamed, stream)) for robot, stream in self._streams.items()}
        day._truth = replace(
            self._truth,
            poses={new[robot]: path for robot, path in self._truth.poses.items()},
            false=[(new[robot], seq) for robot, seq in self._truth.false],
        )
        return day

    def _number_poses(self, paths: dict[int, list[int]], numbers_robots: bool) -> dict[int, int]:
        """By key. A tag's id comes after its robot's path: its own, if that does."""
        ids: dict[int, int] = {}
        for keys in paths.values():
            ids |= {key: index_of(key) for key in keys} if numbers_robots else pose_ids_for(keys)
        last = {robot: ids[keys[-1]] for robot, keys in paths.items()}
        for key in sorted(self.tag_poses):
            robot = self.owner_of_pose[key]
            ids[key] = last[robot] = max(last[robot] + 1, key if key < 2**INDEX_BITS else 0)
        return ids

    def _truth_in(self, graph: PoseGraph) -> Truth:
        truth, landmark_ids = Truth(), self._landmark_ids
        truth.landmarks = {
            landmark_ids[key]: at for key, at in graph.true_landmarks.items() if key in landmark_ids
        }
        for key, value in graph.true_poses.items():
            if key in self.owner_of_pose and len(value) == GROUPS[self.dimension].size:
                truth.poses.setdefault(self.owner_of_pose[key], {})[self._pose_ids[key]] = value
        return truth

    def _fill_streams(self, edges: list[Edge], paths: dict[int, list[int]], steps: dict[int, Edge]) -> None:
        """Each pose arrives by its odometry, prior or start, and any other edge once its poses have."""
        times_s = _pose_times(edges, paths, self.owner_of_pose)
        times_s |= {key: times_s[paths[self.owner_of_pose[key]][-1]] for key in self.tag_poses}
        arrivals: dict[int, Edge] = {}
        for key, edge in steps.items():
            if self.owner_of_pose[edge.first] == self.owner_of_pose[edge.second]:
                arrivals[key] = edge
            else:
                edge.trusted = True  # Odometry across a cut.
        for edge in edges:
            if edge.kind == "prior":
                arrivals.setdefault(edge.first, edge)
        arriving = set(map(id, arrivals.values()))
        queue: list[tuple[float, int, int, Edge | None]] = [
            (t, key, -1, arrivals.get(key)) for key, t in times_s.items()
        ]
        for i, edge in enumerate(edges):
            if id(edge) not in arriving:
                poses = edge.poses or (self._first_seen_from.get(edge.landmark, paths[self.robots[0]][0]),)
                own = max(key for key in poses if self.owner_of_pose[key] == self.owner_of_pose[poses[0]])
                queue.append((max(edge.t or 0.0, *(times_s[key] for key in poses)), own, i, edge))
        for t, key, i, item in sorted(queue, key=lambda e: (e[0], e[2] >= 0, self._pose_ids[e[1]], e[2])):
            self._append(t, key, item, introduces=i < 0)

    def _append(self, t: float, key: int, edge: Edge | None, introduces: bool) -> None:
        robot = self.owner_of_pose[key]
        stream = self._streams[robot]
        if edge is None:
            stream.append(Start(seq=len(stream), t=t, pose=self._pose_ids[key]))
            return
        if edge.false:
            self._truth.false.append((robot, len(stream)))
        stream.append(
            self._measurement(edge, introduces, seq=len(stream), t=t, value=edge.value, **_noise_of(edge))
        )
        try:
            check_values(stream[-1])
        except InputError as error:
            raise InputError(f"{edge.where}: {error}") from None

    def _measurement(self, edge: Edge, introduces: bool, **common: Any) -> Measurement:
        if edge.kind == "survey":
            return Survey(landmark=self._landmark_ids[edge.first], **common)
        pose = self._pose_ids[edge.first]
        if edge.kind == "prior":
            return PosePrior(pose=pose, **common)
        if edge.kind in ("position", "range_bearing"):
            landmark = self._landmark_ids[edge.second]
            return Sighting(
                pose=pose, landmark=landmark, model=edge.kind, trusted=bool(edge.trusted), **common
            )
        peer, peer_pose = self.owner_of_pose[edge.second], self._pose_ids[edge.second]
        if edge.kind == "peer_sighting":
            return PeerSighting(pose=pose, peer=peer, peer_pose=peer_pose, **common)
        if introduces:
            return Odometry(from_=pose, to=peer_pose, **common)
        return Closure(pose=pose, peer=peer, peer_pose=peer_pose, trusted=bool(edge.trusted), **common)


def ids_after(before: Mapping[int, object], now: Mapping[int, object], used: Iterable[int]) -> dict[int, int]:
    """For each id of `now`, the one that its name had `before`; or else itself, unless that is taken."""
    known, taken = {name: id for id, name in before.items()}, {*before, *used}
    free = (id for id in count() if id not in taken)
    return {
        id: known[name] if name in known else next(free) if id in before else id for id, name in now.items()
    }


def _dimension_of(graph: PoseGraph, name: str) -> int:
    if not any(edge.poses for edge in graph.edges):
        raise InputError(f"{name} holds no measurement of any pose")
    dimensions = {}
    for edge in graph.edges:
        if edge.kind == "between" and edge.first == edge.second:
            raise InputError(f"{edge.where}: the edge joins pose {edge.first} to itself")
        is_pose = edge.kind in ("between", "prior")
        dimensions[(2 if len(edge.value) == 3 else 3) if is_pose else len(edge.value)] = edge
        if len(dimensions) > 1:
            raise InputError(f"{dimensions[2].where} is 2D, but {dimensions[3].where} is 3D")
    return next(iter(dimensions))


def _noise_of(edge: Edge) -> dict[str, object]:
    if np.count_nonzero(edge.matrix) == len(edge.matrix):
        return {"sigma": (edge.matrix.diagonal() ** -0.5).tolist()}
    return {"information": edge.matrix.tolist()}


def _steps(edges: list[Edge], trajectories: list[list[int]]) -> dict[int, Edge]:
    """By pose, the odometry that leads to it: the first edge from the pose before, or else back to it."""
    previous = {later: earlier for keys in trajectories for earlier, later in pairwise(keys)}
    candidates = [edge for edge in edges if edge.kind == "between" and edge.trusted is not False]
    steps: dict[int, Edge] = {}
    for edge in sorted(candidates, key=lambda edge: (not edge.trusted, edge.first > edge.second)):
        if previous.get(max(edge.poses)) == min(edge.poses):
            steps.setdefault(max(edge.poses), edge)
    return steps


def _pose_times(edges: list[Edge], paths: dict[int, list[int]], robot_of: dict[int, int]) -> dict[int, float]:
    """When each pose is first named, in its robot's order; without times, the paths are driven together.

    Robots' clocks differ, so an edge between two robots dates only a first pose, which no step leads to.
    """
    named_s: dict[int, float] = defaultdict(lambda: np.inf)
    firsts = {keys[0] for keys in paths.values()}
    for edge in edges:
        for key in edge.poses if edge.t is not None else ():
            if key in firsts or robot_of[edge.poses[0]] == robot_of[edge.poses[-1]]:
                named_s[key] = min(named_s[key], edge.t or 0.0)
    is_timed, replay_s = bool(named_s), max(REPLAY_S, max(map(len, paths.values())) / REPLAY_POSES_PER_S)
    times_s: dict[int, float] = {}
    for keys in paths.values():
        if is_timed:
            along_s = np.maximum.accumulate(np.nan_to_num([named_s[key] for key in keys], posinf=0.0))
        else:
            along_s = np.linspace(0, replay_s, len(keys)).round(6)
        times_s.update(zip(keys, along_s.tolist(), strict=True))
    return times_s
