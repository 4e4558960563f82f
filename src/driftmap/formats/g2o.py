"""g2o and iSAM text: a tag on each line, then ids, a value and the upper triangle of a noise matrix."""

import math
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from statistics import median
from typing import NamedTuple

import numpy as np

from driftmap.formats.fields import Fields, quoted, rows_in
from driftmap.formats.noise import diagonal_information, make_information
from driftmap.formats.pose_graph import Edge, Kind, Options, PoseGraph, unit_pose
from driftmap.formats.text import error_at, plain_name
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError

FIXED_M, FIXED_RAD = 1e-4, 1e-5


class Layout(NamedTuple):
    kind: Kind
    dim: int
    ids: int
    last_id_is_offset: bool = False

    @property
    def sizes(self) -> tuple[int, int]:
        """Of the value and of its noise."""
        group = GROUPS[self.dim]
        return (group.size, group.dof) if self.kind in ("between", "prior") else (self.dim, self.dim)


ISAM_EDGES = {"ODOMETRY": Layout("between", 2, 2), "LANDMARK": Layout("position", 2, 2)}
EDGES = ISAM_EDGES | {
    "EDGE_SE2": Layout("between", 2, 2),
    "EDGE_SE2_SWITCHABLE": Layout("between", 2, 3),
    "EDGE_SE2_XY": Layout("position", 2, 2),
    "EDGE_PRIOR_SE2": Layout("prior", 2, 1),
    "EDGE_SE2_PRIOR": Layout("prior", 2, 1),
    "EDGE_PRIOR_XY": Layout("survey", 2, 1),
    "EDGE_SE3:QUAT": Layout("between", 3, 2),
    "EDGE_SE3_SWITCHABLE": Layout("between", 3, 3),
    "EDGE_SE3_TRACKXYZ": Layout("position", 3, 3, last_id_is_offset=True),
    "EDGE_SE3_PRIOR": Layout("prior", 3, 2, last_id_is_offset=True),
    "EDGE_POINTXYZ_PRIOR": Layout("survey", 3, 1),
}
POSE_TAGS = {2: "VERTEX_SE2", 3: "VERTEX_SE3:QUAT"}
LANDMARK_TAGS = {2: "VERTEX_XY", 3: "VERTEX_TRACKXYZ"}
VERTICES = {tag: dim for tags in (POSE_TAGS, LANDMARK_TAGS) for dim, tag in tags.items()} | {
    "VERTEX_POINTXYZ": 3
}
# Raw scans, and another solver's switches: they say nothing about where anything is.
WITHOUT_GEOMETRY = {"ROBOTLASER1", "VERTEX_TAG", "VERTEX_ELLIPSE", "VERTEX_SWITCH", "EDGE_SWITCH_PRIOR"}


def read_g2o(paths: Sequence[Path], options: Options) -> PoseGraph:
    reader = _Reader(options)
    for path in paths:
        fields = Fields(path)
        for line, words in rows_in(path):
            reader.read(fields, line, words[0].upper(), words[1:])
        fields.finish()
    graph = reader.finished()
    if len(paths) == 1:
        _read_truth_beside(plain_name(paths[0]), graph)
    return graph


def fixed(kind: Kind, key: int, value: list[float], file: str, place: str) -> Edge:
    """A prior or survey that holds a vertex where it is."""
    dim = len(value) if kind == "survey" else 2 if len(value) == 3 else 3
    size = Layout(kind, dim, 1).sizes[1]
    return Edge(kind, key, key, value, diagonal_information(dim, size, FIXED_M, FIXED_RAD), file, place)


@cache
def _from_upper_triangle(size: int) -> Ints:
    """Indices that turn an upper triangle, listed by rows, into the symmetric matrix."""
    indices = np.zeros((size, size), dtype=np.int64)
    indices[np.triu_indices(size)] = np.arange(size * (size + 1) // 2)
    return np.maximum(indices, indices.T)


class _Reader:
    """Lines may come in any order, so whatever refers to another line waits for `finished`."""

    def __init__(self, options: Options) -> None:
        self._options, self._graph = options, PoseGraph()
        self._first_seen: dict[str, tuple[object, str]] = {}
        self._offsets: dict[int, list[float]] = {}
        self._through_offset: list[tuple[Edge, int]] = []
        self._without_noise: list[Edge] = []
        self._fixed: dict[int, tuple[str, str]] = {}

    def read(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        where = f"{fields.path}, line {line}"
        if tag in WITHOUT_GEOMETRY or self._options.skips(tag):
            self._graph.notes.add(where, f"{tag} is skipped")
        elif tag in EDGES:
            self._same_throughout("dimension", EDGES[tag].dim, where)
            self._same_throughout("format", "iSAM" if tag in ISAM_EDGES else "g2o", where)
            self._read_edge(fields, line, tag, words)
        elif tag in VERTICES:
            self._same_throughout("dimension", VERTICES[tag], where)
            self._read_vertex(fields, line, tag, words)
        elif tag == "FIX":
            self._fixed |= {fields.whole(word, line): (str(fields.path), f"line {line}") for word in words}
        elif tag == "PARAMS_SE3OFFSET":
            _expect_count(where, tag, words, 8)
            self._offsets[fields.whole(words[0], line)] = unit_pose(fields.finite(words[1:], line), where)
        else:
            fix = (
                f"; to leave such lines out, set skip_tags={tag}"
                if tag.replace(":", "").isidentifier()
                else ""
            )
            raise InputError(f"{where}: {quoted(tag)} is not a g2o or iSAM tag that can be read{fix}")

    def _same_throughout(self, what: str, value: object, where: str) -> None:
        first, first_where = self._first_seen.setdefault(what, (value, where))
        if value != first:
            raise InputError(f"{where}: the {what} is {value} here, but {first} at {first_where}")

    def _read_vertex(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        graph, where, is_pose = self._graph, f"{fields.path}, line {line}", tag in POSE_TAGS.values()
        _expect_count(where, tag, words, 1 + (GROUPS[VERTICES[tag]].size if is_pose else VERTICES[tag]))
        key = fields.whole(words[0], line)
        fields.numbers(words[1:], line)  # A word that is no number at all is always refused.
        if is_pose:
            graph.declared_in.setdefault(key, str(fields.path))
        try:
            value = unit_pose(fields.finite(words[1:], line), where)
        except InputError as error:
            # A vertex is only a guess. It matters if the frame rests on it, and is refused then.
            graph.notes.add(where, "the vertex has no usable value")
            if is_pose:
                graph.unusable[key] = str(error)
            return
        known = (graph.poses if is_pose else graph.landmarks).setdefault(key, value)
        if known != value and is_pose and graph.declared_in[key] == str(fields.path):
            raise InputError(f"{where}: pose {key} already has a vertex, with another value")

    def _read_edge(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        layout, options, where = EDGES[tag], self._options, f"{fields.path}, line {line}"
        size, noise_size = layout.sizes
        has_noise = len(words) != layout.ids + size
        if has_noise:
            _expect_count(where, tag, words, layout.ids + size + noise_size * (noise_size + 1) // 2)
        elif options.sigma_m is None or options.sigma_rad is None:
            raise InputError(f"{where}: the noise matrix is missing; to give one, set sigma_m and sigma_rad")
        ids = [fields.whole(word, line) for word in words[: layout.ids]]
        numbers = fields.finite(words[layout.ids :], line)
        matrix = (
            np.array(numbers[size:])[_from_upper_triangle(noise_size)] if has_noise else np.eye(noise_size)
        )
        first, second = ids[0], ids[0 if layout.kind in ("prior", "survey") else 1]
        edge = Edge(
            layout.kind,
            first,
            second,
            unit_pose(numbers[:size], where),
            matrix,
            str(fields.path),
            f"line {line}",
        )
        if layout.kind == "position":
            edge.trusted = True  # The file's author has already decided which landmark this is.
        elif tag.endswith("SWITCHABLE"):
            edge.trusted = False
        self._graph.edges.append(edge)
        if not has_noise:
            self._without_noise.append(edge)
        if layout.last_id_is_offset:
            self._through_offset.append((edge, ids[-1]))

    def finished(self) -> PoseGraph:
        graph, options = self._graph, self._options
        if not graph.edges:
            return graph
        is_isam = self._first_seen["format"][0] == "iSAM"
        dim = 2 if self._first_seen["dimension"][0] == 2 else 3
        graph.matrices = options.matrices or ("root_information" if is_isam else "information")
        make_information(graph)
        for edge in graph.edges if options.rotation_noise == "quaternion" else []:
            halves = np.where(np.arange(len(edge.matrix)) < 3, 1.0, 0.5)  # A quaternion holds half the angle.
            edge.matrix = edge.matrix * np.outer(halves, halves)
        for edge in self._without_noise:
            assert options.sigma_m is not None and options.sigma_rad is not None
            edge.matrix = diagonal_information(dim, len(edge.matrix), options.sigma_m, options.sigma_rad)
        if is_isam and options.matrices is None:
            _refuse_covariances(graph.edges)
        for edge, offset in self._through_offset:
            if offset not in self._offsets:
                raise InputError(f"{edge.where}: no PARAMS_SE3OFFSET line gives sensor offset {offset}")
            _move_to_robot_frame(edge, np.array(self._offsets[offset]))
        graph.edges += [self._held(key, *place) for key, place in sorted(self._fixed.items())]
        return graph

    def _held(self, key: int, file: str, place: str) -> Edge:
        graph = self._graph
        if key in graph.poses:
            return fixed("prior", key, graph.poses[key], file, place)
        if key in graph.unusable:
            raise InputError(f"{graph.unusable[key]}, and {place} fixes that vertex")
        if key in graph.landmarks:
            return fixed("survey", key, graph.landmarks[key], file, place)
        if len(self._fixed) == 1 and any(key in edge.poses for edge in graph.edges):
            dim = 2 if self._first_seen["dimension"][0] == 2 else 3
            return fixed("prior", key, GROUPS[dim].identity().tolist(), file, place)
        raise InputError(f"{file}, {place}: FIX names {key}, which has no vertex to say where it is")


def _expect_count(where: str, tag: str, words: list[str], count: int) -> None:
    if len(words) != count:
        raise InputError(f"{where}: {tag} takes {count} numbers, and this line has {len(words)}")


def _refuse_covariances(edges: list[Edge]) -> None:
    """Some copies of iSAM's data sets hold covariances under the same tags, which read as absurd noise."""
    steps = [edge for edge in edges if edge.kind == "between"]
    if steps and (sigma_rad := median(step.matrix[2, 2] ** -0.5 for step in steps)) > math.pi:
        raise InputError(
            f"{steps[0].where}: as the root of information, the matrices give headings a sigma of "
            f"{sigma_rad:.3g} rad; say which is right: set matrices=covariance or matrices=root_information"
        )


def _move_to_robot_frame(edge: Edge, robot_from_sensor: Floats) -> None:
    """Restates what a sensor measured for the robot that carries it. The cost is unchanged."""
    group, value = GROUPS[3], np.array(edge.value)
    sensor_from_robot = group.inverse(robot_from_sensor)
    if edge.kind == "position":
        value, to_sensor = group.from_local(robot_from_sensor, value), group.rotation(sensor_from_robot)
    else:
        value, to_sensor = group.compose(value, sensor_from_robot), group.adjoint(sensor_from_robot)
    edge.value, edge.matrix = value.tolist(), to_sensor.T @ edge.matrix @ to_sensor


def _read_truth_beside(path: Path, graph: PoseGraph) -> None:
    """Simulated 2D sets come with `NAME_nodes_groundTruth.dat`: a line of x, y and heading for each pose."""
    truth = path.with_name(f"{path.stem}_nodes_groundTruth.dat")
    if truth.is_file():
        fields = Fields(truth)
        for pose, (line, words) in enumerate(rows_in(truth)):
            if len(words) != 3:
                raise error_at(truth, line, f"expected x, y and heading, not {len(words)} numbers")
            graph.true_poses[pose] = fields.finite(words, line)
        fields.finish()
