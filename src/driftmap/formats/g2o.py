"""g2o, iSAM and TORO text: a tag on each line, then ids, a value and a triangle of a noise matrix."""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from statistics import median

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.formats.fields import Fields, quoted, rows_in
from driftmap.formats.frame import held_vertices
from driftmap.formats.g2o_tags import EDGES, G2OS_OWN, NO_MEASUREMENT, TORO_VERTICES, VERTICES
from driftmap.formats.noise import diagonal_information, make_information, turned
from driftmap.formats.pose_graph import Edge, Matrices, Options, PoseGraph, letter_of, unit_pose
from driftmap.formats.text import error_at, plain_name
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError

_ByFile = dict[int, dict[str, list[float]]]

_SLIGHT_TURN_RAD = 0.15
_NO_TAG, _MOST_TAGS = "is not a g2o, iSAM or TORO tag that can be read", 12
TORO_ORDER = np.array([[0, 1, 4], [1, 2, 5], [4, 5, 3]])  # Where `EDGE2` lists each entry of its matrix.


def read_g2o(paths: Sequence[Path], options: Options) -> PoseGraph:
    reader = _Reader(options)
    for path in paths:
        fields = Fields(path)
        for line, words in rows_in(path):
            reader.read(fields, line, words[0].upper(), words[1:])
        fields.finish()
    graph = reader.finished()
    if len(paths) == 1:
        _read_truth_beside(paths[0], graph)
    return graph


@cache
def _from_upper_triangle(size: int) -> Ints:
    """Indices that turn an upper triangle, listed by rows, into the symmetric matrix."""
    indices = np.zeros((size, size), dtype=np.int64)
    indices[np.triu_indices(size)] = np.arange(size * (size + 1) // 2)
    return np.maximum(indices, indices.T)


class _Reader:
    """Lines may come in any order, so whatever refers to another line waits for `finished`."""

    def __init__(self, options: Options) -> None:
        self._options, self._graph = (
            options,
            PoseGraph(lone_edges=options.lone_edges, sightings=options.sightings),
        )
        self._first_seen: dict[str, tuple[object, str]] = {}
        self._tags: set[str] = set()
        # These three are by id and file. Each of a folder's files may be a whole graph by itself.
        self._offsets: _ByFile = defaultdict(dict)
        self._poses: _ByFile = defaultdict(dict)
        self._landmarks: _ByFile = defaultdict(dict)
        self._through_offset: list[tuple[Edge, int]] = []
        self._without_noise: list[Edge] = []
        self._with_sigmas: list[tuple[Edge, Floats]] = []
        self._edge2: list[Edge] = []
        self._fixed: list[tuple[int, str, str]] = []  # Each vertex, with the file and place of its `FIX`.
        self._skipped_ids: set[str] = set()  # Of vertices.
        self._unknown: dict[str, str] = {}  # By tag, its first place.

    def read(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        where = f"{fields.path}, line {line}"
        if tag in NO_MEASUREMENT or self._options.skips(tag):
            self._graph.notes.add(where, f"{tag} is skipped")
            self._skipped_ids.update(words[:1] if "VERTEX" in tag else ())
            return
        if tag == "PARAMS_SE2OFFSET":  # No edge that can be read refers to one.
            return
        if tag == "EDGE_SE3" and len(words) == 30:  # As RTAB-Map writes a marker with a rotation.
            tag = "EDGE_SE3:QUAT"
        self._tags.add(tag)
        if tag in EDGES:
            self._same_throughout("dimension", EDGES[tag].dim, where)
            self._same_throughout("format", "g2o" if EDGES[tag].dialect == "g2o" else "iSAM or TORO", where)
            self._read_edge(fields, line, tag, words)
        elif tag in VERTICES:
            self._same_throughout("dimension", VERTICES[tag].dim, where)
            self._read_vertex(fields, line, tag, words)
        elif tag == "BR":
            self._same_throughout("dimension", 2, where)
            self._read_bearing_and_range(fields, line, words)
        elif tag == "FIX":
            self._fixed += [(fields.whole(word, line), str(fields.path), f"line {line}") for word in words]
        elif tag == "PARAMS_SE3OFFSET":
            _expect_count(where, tag, words, 8)
            key, offset = fields.whole(words[0], line), unit_pose(fields.finite(words[1:], line), where)
            if self._offsets[key].setdefault(str(fields.path), offset) != offset:
                raise InputError(f"{where}: sensor offset {key} is already given, with another value")
        elif tag.replace(":", "").isidentifier():
            self._unknown.setdefault(tag, where)
        else:
            self._refuse_unknown()
            raise InputError(f"{where}: {quoted(tag)} {_NO_TAG}")

    def _refuse_unknown(self) -> None:
        """One hint names them all."""
        for tag, where in self._unknown.items():
            tags = ",".join([*self._options.skip_tags.replace(",", " ").split(), *self._unknown][:_MOST_TAGS])
            fix = f"to map without such lines, and whatever they measure, set skip_tags={tags}"
            raise InputError(f"{where}: {quoted(tag)} {_NO_TAG}; {fix}")

    def _same_throughout(self, what: str, value: object, where: str) -> None:
        first, first_where = self._first_seen.setdefault(what, (value, where))
        if value != first:
            raise InputError(f"{where}: the {what} is {value} here, but {first} at {first_where}")

    def _read_vertex(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        graph, where, is_pose = self._graph, f"{fields.path}, line {line}", VERTICES[tag].is_pose
        _expect_count(where, tag, words, 1 + VERTICES[tag].size)
        key = fields.whole(words[0], line)
        fields.numbers(words[1:], line)  # A word that is no number at all is always refused.
        if is_pose:
            graph.declared_in.setdefault(key, str(fields.path))
        try:
            value = _value_of(fields.finite(words[1:], line), where)
        except InputError as error:
            # A vertex is only a guess. It matters if the frame rests on it, and is refused then.
            graph.notes.add(where, "the vertex has no usable value")
            if is_pose:
                graph.unusable[key] = str(error)
            return
        (self._poses if is_pose else self._landmarks)[key].setdefault(str(fields.path), value)
        known = (graph.poses if is_pose else graph.landmarks).setdefault(key, value)
        if known != value and is_pose and graph.declared_in[key] == str(fields.path):
            raise InputError(f"{where}: pose {key} already has a vertex, with another value")

    def _read_edge(self, fields: Fields, line: int, tag: str, words: list[str]) -> None:
        layout, options, where = EDGES[tag], self._options, f"{fields.path}, line {line}"
        if tag == "EDGE_POINTXYZ_PRIOR" and len(words) == 11:  # As RTAB-Map writes a pose's position.
            layout = EDGES["EDGE_SE3_XYZ_PRIOR"]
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
        first, second = ids[0], ids[1 if layout.kind in ("between", "position") else 0]
        value = _value_of(numbers[:size], where)
        edge = Edge(layout.kind, first, second, value, matrix, str(fields.path), f"line {line}")
        if layout.kind == "position":
            edge.trusted = True  # The file's author has already decided which landmark this is.
        elif tag.endswith("SWITCHABLE"):
            edge.trusted = False
        self._graph.edges.append(edge)
        if not has_noise:
            self._without_noise.append(edge)
        elif tag == "EDGE2":
            self._edge2.append(edge)
        if layout.last_id_is_offset:
            self._through_offset.append((edge, ids[-1]))

    def _read_bearing_and_range(self, fields: Fields, line: int, words: list[str]) -> None:
        _expect_count(f"{fields.path}, line {line}", "BR", words, 6)
        pose, landmark = (fields.whole(word, line) for word in words[:2])
        bearing, range_m, sigma_rad, sigma_m = fields.finite(words[2:], line)
        if not (sigma_rad > 0 and sigma_m > 0):
            raise error_at(fields.path, line, "the sigmas must be positive")
        place = str(fields.path), f"line {line}"
        edge = Edge("range_bearing", pose, landmark, [range_m, bearing], np.eye(2), *place, trusted=True)
        self._graph.edges.append(edge)
        self._with_sigmas.append((edge, diagonal_information(1, 2, sigma_m, sigma_rad)))

    def finished(self) -> PoseGraph:
        graph, options = self._graph, self._options
        self._refuse_unknown()
        if not graph.edges:
            return graph
        dim = 2 if self._first_seen["dimension"][0] == 2 else 3
        matrices = options.matrices or self._what_matrices_hold()
        for edge in self._edge2 if matrices == "toro" else []:
            edge.matrix = _in_toros_order(edge.matrix)
        graph.matrices = "information" if matrices == "toro" else matrices
        make_information(graph)
        if matrices == "root_information":
            _from_first_poses_axes([edge for edge in graph.edges if edge.kind == "between"], dim)
        for edge in graph.edges if (options.rotation_noise or self._rotation_noise()) == "quaternion" else []:
            halves = np.where(np.arange(len(edge.matrix)) < 3, 1.0, 0.5)  # A quaternion holds half the angle.
            edge.matrix = edge.matrix * np.outer(halves, halves)
        for edge in self._without_noise:
            assert options.sigma_m is not None and options.sigma_rad is not None
            edge.matrix = diagonal_information(dim, len(edge.matrix), options.sigma_m, options.sigma_rad)
        for edge, information in self._with_sigmas:
            edge.matrix = information
        if matrices == "root_information" and options.matrices is None:
            _refuse_covariances(graph.edges)
        for edge, offset in self._through_offset:
            if offset not in self._offsets:
                raise InputError(f"{edge.where}: no PARAMS_SE3OFFSET line gives sensor offset {offset}")
            mount = _meant(self._offsets[offset], edge.file, f"{edge.where}: sensor offset {offset}")
            _move_to_robot_frame(edge, np.array(mount))
        self._note_idle_settings(dim)
        self._tell_poses_from_landmarks()
        graph.edges += held_vertices(graph, self._place_fixed(), dim)
        return graph

    def _place_fixed(self) -> dict[int, tuple[str, str]]:
        """Puts each fixed vertex where the file that fixes it does. Returns that `FIX`'s file and place."""
        graph, fixed = self._graph, dict[int, tuple[str, str]]()
        for key, file, place in self._fixed:
            values, given = (
                (graph.poses, self._poses) if key in graph.poses else (graph.landmarks, self._landmarks)
            )
            if key in values:
                value = _meant(given[key], file, f"{file}, {place}: vertex {key}")
                if key in fixed and value != values[key]:
                    raise InputError(f"{file}, {place}: {fixed[key][0]} fixes {key} too, at another place")
                values[key] = value
            if key in values or str(key) not in self._skipped_ids:
                fixed[key] = file, place
        return fixed

    def _rotation_noise(self) -> str:
        """g2o weighs a quaternion's vector part, and GTSAM the rotation vector, which is twice as long."""
        edges, notes = self._graph.edges, self._graph.notes
        if "EDGE_SE3:QUAT" not in self._tags and self._tags.isdisjoint(G2OS_OWN):
            return "vector"
        if len(self._without_noise) == len(edges) or any(letter_of(edge.first) for edge in edges):
            return "vector"
        if own := sorted(self._tags & G2OS_OWN):
            notes.add(
                edges[0].file,
                f"{own[0]} is the g2o program's, so rotations are weighed as it does, on the quaternion; if "
                "the weights are on radians, set rotation_noise=vector",
            )
            return "quaternion"
        notes.add(
            edges[0].file,
            "rotations are weighed in radians, as GTSAM does; if the weights are for the g2o program, their "
            "sigmas are twice as large: set rotation_noise=quaternion",
        )
        return "vector"

    def _what_matrices_hold(self) -> Matrices:
        """iSAM and TORO are told apart by their other tags, and by which reading gives a noise matrix."""
        dialects = {EDGES[tag].dialect for tag in self._tags & EDGES.keys()}
        if "iSAM or TORO" not in dialects or "iSAM" in dialects:
            return "root_information" if "iSAM" in dialects else "information"
        has_toros_vertices = bool(self._tags & TORO_VERTICES.keys())
        if not self._edge2:  # TORO can't load a file without vertices.
            if not has_toros_vertices:
                self._graph.notes.add(
                    self._first_seen["format"][1], "with no VERTEX3, EDGE3 is read as iSAM's"
                )
            return "information" if has_toros_vertices else "root_information"
        fits_isam = all(edge.matrix.diagonal().min() > 0 for edge in self._edge2)
        fits_toro = all(_in_toros_order(edge.matrix).diagonal().min() > 0 for edge in self._edge2)
        if fits_toro and (has_toros_vertices or not fits_isam):
            return "toro"
        are_own_roots = all(np.array_equal(edge.matrix, np.eye(3)) for edge in self._edge2)
        if are_own_roots or (fits_isam and not (fits_toro or has_toros_vertices)):
            return "root_information"
        raise InputError(
            f"{self._edge2[0].where}: programs differ on EDGE2's matrix, and this file doesn't tell whose it "
            "is; set matrices=root_information (iSAM), matrices=toro or matrices=information (by rows)"
        )

    def _note_idle_settings(self, dim: int) -> None:
        options, graph = self._options, self._graph
        if (options.sigma_m or options.sigma_rad) and not self._without_noise:
            graph.notes.add(
                graph.edges[0].file, "every edge has a matrix, so sigma_m and sigma_rad are unused"
            )
        if options.rotation_noise == "quaternion" and dim == 2:
            graph.notes.add(graph.edges[0].file, "it is 2D, so rotation_noise is unused")

    def _tell_poses_from_landmarks(self) -> None:
        """A landmark's prior on a vertex that is only a pose is a prior on that pose's position."""
        if surveys := [edge for edge in self._graph.edges if edge.kind == "survey"]:
            poses = {key for edge in self._graph.edges for key in edge.poses} - self._graph.landmarks.keys()
            poses -= {edge.landmark for edge in self._graph.edges if edge.poses}
            for edge in surveys:
                edge.kind = "position_prior" if edge.first in poses else "survey"


def _meant(by_file: dict[str, list[float]], file: str, what: str) -> list[float]:
    """A line refers to its own file's value or, if that has none, to the one on which the others agree."""
    (first, value), *rest = by_file.items()
    if file not in by_file and (other := next((name for name, each in rest if each != value), None)):
        raise InputError(f"{what} differs between {first} and {other}; give it in this file too")
    return by_file.get(file, value)


def _in_toros_order(matrix: Floats) -> Floats:
    return matrix[np.triu_indices(3)][TORO_ORDER]


def _from_first_poses_axes(steps: list[Edge], dim: int) -> None:
    """iSAM takes a step's error in position along the axes of the pose that it starts from.

    GTSAM takes the other pose's. Where no step turns much either will do, and its published optima stand.
    """
    group, values = GROUPS[dim], np.array([step.value for step in steps])
    if steps and np.linalg.norm(group.log(values)[:, dim:], axis=1).max() > _SLIGHT_TURN_RAD:
        for step, turn in zip(steps, group.rotation(values), strict=True):
            if not np.array_equal(step.matrix[:dim], step.matrix[0, 0] * np.eye(dim, group.dof)):
                step.matrix = turned(step.matrix, turn)


def _value_of(numbers: list[float], where: str) -> list[float]:
    """A value as robots take it. Six numbers end in roll, pitch and yaw."""
    if len(numbers) != 6:
        return unit_pose(numbers, where)
    return numbers[:3] + Rotation.from_euler("xyz", numbers[3:]).as_quat().tolist()


def _expect_count(where: str, tag: str, words: list[str], count: int) -> None:
    if len(words) != count:
        raise InputError(f"{where}: {tag} takes {count} numbers, and this line has {len(words)}")


def _refuse_covariances(edges: list[Edge]) -> None:
    """Some copies of iSAM's data sets hold covariances under the same tags, which read as absurd noise."""
    steps = [edge for edge in edges if edge.kind == "between"]
    if steps and (sigma_rad := median(step.matrix[-1, -1] ** -0.5 for step in steps)) > math.pi:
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


def truths_beside(path: Path) -> list[Path]:
    names = (f"{plain_name(path).stem}_nodes_groundTruth.dat{suffix}" for suffix in ("", ".gz"))
    return [truth for truth in map(path.with_name, names) if truth.is_file()]


def _read_truth_beside(path: Path, graph: PoseGraph) -> None:
    """Simulated 2D sets come with `NAME_nodes_groundTruth.dat`: a line of x, y and heading for each pose."""
    for truth in truths_beside(path)[:1]:
        fields = Fields(truth)
        for pose, (line, words) in enumerate(rows_in(truth)):
            if len(words) != 3:
                raise error_at(truth, line, f"expected x, y and heading, not {len(words)} numbers")
            graph.true_poses[pose] = fields.finite(words, line)
        fields.finish()
