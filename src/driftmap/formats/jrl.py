"""JSON robot logs, as in COSMO-Bench. Quaternions are w, x, y, z, and covariances put rotation first.

JRL's writer leaves an empty list out or makes it null, and may save the whole document as CBOR.
"""

from collections.abc import Mapping
from pathlib import Path

import cbor2
import msgspec
import numpy as np

from driftmap.formats.noise import make_information
from driftmap.formats.pose_graph import Edge, Kind, Options, PoseGraph, unit_pose
from driftmap.formats.text import decoded_json, reading, suffix_of
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

# By type of factor: its kind, the type of its value, and where each of our coordinates is in its covariance.
FACTORS: dict[str, tuple[Kind, str, list[int]]] = {
    "PriorFactorPose2": ("prior", "Pose2", [0, 1, 2]),
    "PriorFactorPose3": ("prior", "Pose3", [3, 4, 5, 0, 1, 2]),
    "BetweenFactorPose2": ("between", "Pose2", [0, 1, 2]),
    "BetweenFactorPose3": ("between", "Pose3", [3, 4, 5, 0, 1, 2]),
    "PriorFactorPoint2": ("survey", "Point2", [0, 1]),
    "PriorFactorPoint3": ("survey", "Point3", [0, 1, 2]),
    "BearingRangeFactor2D": ("range_bearing", "BearingRange2", [1, 0]),
    "BearingRangeFactor3D": ("range_bearing", "BearingRange3", [2, 0, 1]),
    "BearingRangeFactorPose2": ("peer_sighting", "BearingRange2", [1, 0]),
    "BearingRangeFactorPose3": ("peer_sighting", "BearingRange3", [2, 0, 1]),
}
Places = list[tuple[int, int]]  # Of factors: an entry, and a measurement in it.


class _Value(msgspec.Struct, gc=False):
    type: str = ""
    key: int | None = None
    rotation: tuple[float, float, float, float] | None = None
    translation: tuple[float, float, float] | None = None
    x: float | None = None
    y: float | None = None
    z: float | None = None
    theta: float | None = None
    i: float | None = None
    j: float | None = None
    k: float | None = None
    value: float | None = None
    bearing: "_Value | None" = None
    range: "_Value | None" = None


class _Factor(msgspec.Struct, gc=False):
    """The values are decoded later, because other types of factor keep other things under these names."""

    type: str
    covariance: list[float] = []
    key: int | None = None
    key1: int | None = None
    key2: int | None = None
    prior: msgspec.Raw = msgspec.Raw(b"{}")
    measurement: msgspec.Raw = msgspec.Raw(b"{}")


class _Entry(msgspec.Struct, gc=False):
    stamp: int | float  # Nanoseconds.
    measurements: list[_Factor] | None = None
    potential_outlier_statuses: list[tuple[int, bool]] | None = None  # Early logs have these instead.


class _Log(msgspec.Struct):
    measurements: dict[str, list[_Entry] | None]
    groundtruth: dict[str, list[_Value] | None] | None = None
    outlier_factors: dict[str, Places | None] | None = None
    potential_outlier_factors: dict[str, Places | None] | None = None


def read_jrl(path: Path, options: Options) -> PoseGraph:
    log = _from_cbor(path) if suffix_of(path) == ".cbor" else decoded_json(path, _Log)
    logs = {robot: entries or [] for robot, entries in sorted(log.measurements.items())}
    start_ns = min((e.stamp for entries in logs.values() for e in entries if e.measurements), default=0)
    graph = PoseGraph(matrices="covariance", start_s=start_ns / 1e9)
    names_doubts = log.potential_outlier_factors is not None or any(
        entry.potential_outlier_statuses for entries in logs.values() for entry in entries
    )
    for robot, entries in logs.items():
        false, doubtful = _places(log.outlier_factors, robot), _places(log.potential_outlier_factors, robot)
        for i, entry in enumerate(entries):
            statuses = dict(entry.potential_outlier_statuses or [])
            for j, factor in enumerate(entry.measurements or []):
                place = f"robot {robot}, entry {i}, measurement {j}"
                if options.skips(factor.type):
                    graph.notes.add(f"{path}, {place}", f"{factor.type} is skipped")
                    continue
                edge = _edge(factor, str(path), place)
                edge.t, edge.false = (entry.stamp - start_ns) / 1e9, (i, j) in false or statuses.get(j, False)
                edge.trusted = not ((i, j) in doubtful or j in statuses) if names_doubts else None
                graph.edges.append(edge)
    for robot, values in (log.groundtruth or {}).items():
        for i, value in enumerate(values or []):
            if value.key is not None and value.type in ("Pose2", "Pose3", "Point2", "Point3"):
                truth = graph.true_poses if value.type.startswith("Pose") else graph.true_landmarks
                truth[value.key] = _numbers(value, value.type, f"{path}, groundtruth {i} of robot {robot}")
    make_information(graph)
    return graph


def _from_cbor(path: Path) -> _Log:
    with reading(path, "rb") as file:
        data = file.read()
    try:
        return msgspec.json.decode(msgspec.json.encode(cbor2.loads(data)), type=_Log)
    except (cbor2.CBORError, msgspec.MsgspecError, TypeError, ValueError) as error:
        raise InputError(f"{path} is no JRL log in CBOR: {error}") from None


def _places(by_robot: Mapping[str, Places | None] | None, robot: str) -> set[tuple[int, int]]:
    return set((by_robot or {}).get(robot) or [])


def _edge(factor: _Factor, file: str, place: str) -> Edge:
    where = f"{file}, {place}"
    if factor.type not in FACTORS:
        raise InputError(
            f"{where}: robots have no measurement like {factor.type}; "
            f"to map without it, set skip_tags={factor.type}"
        )
    kind, value_type, order = FACTORS[factor.type]
    is_prior = kind in ("prior", "survey")
    first, second = (factor.key, factor.key) if is_prior else (factor.key1, factor.key2)
    if first is None or second is None:
        raise InputError(f"{where}: a key is missing")
    if len(factor.covariance) != len(order) ** 2:
        raise InputError(
            f"{where}: the covariance needs {len(order) ** 2} numbers, not {len(factor.covariance)}"
        )
    try:
        stated = msgspec.json.decode(factor.prior if is_prior else factor.measurement, type=_Value)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{where}: {error}") from None
    value = _numbers(stated, value_type, where)
    covariance = np.reshape(factor.covariance, (len(order), -1))[order][:, order]
    if value_type == "BearingRange3":
        value, covariance = _as_angles(value[0], np.array(value[1:]), covariance, where)
    return Edge(kind, first, second, value, covariance, file, place)


def _numbers(value: _Value, value_type: str, where: str) -> list[float]:
    w, *vector = value.rotation or [None]
    bearing, range_m = value.bearing or _Value(), (value.range or _Value()).value
    by_type: dict[str, list[float | None]] = {
        "Pose2": [value.x, value.y, value.theta],
        "Pose3": [*(value.translation or [None]), *vector, w],
        "Point2": [value.x, value.y],
        "Point3": [value.x, value.y, value.z],
        "BearingRange2": [range_m, bearing.theta],
        "BearingRange3": [range_m, bearing.i, bearing.j, bearing.k],
    }
    if None in by_type[value_type]:
        raise InputError(f"{where}: the {value_type} is missing or incomplete")
    return unit_pose([number for number in by_type[value_type] if number is not None], where)


def axes_of(directions: Floats) -> Floats:
    """As columns: each unit direction, and the two axes across it on which GTSAM states its noise."""
    first = np.cross(directions, np.eye(3)[np.abs(directions).argmin(axis=-1)])
    first /= np.linalg.norm(first, axis=-1, keepdims=True)
    return np.stack([directions, first, np.cross(directions, first)], axis=-1)


def _as_angles(
    range_m: float, direction: Floats, covariance: Floats, where: str
) -> tuple[list[float], Floats]:
    """Range, bearing and elevation, from a direction whose noise is along its `axes_of`."""
    if not direction[:2].any():
        raise InputError(f"{where}: the direction is vertical or zero, so it has no bearing")
    direction = direction / np.linalg.norm(direction)
    (_, *angles), jacobian = GROUPS[3].polar(direction)
    turn = jacobian @ axes_of(direction)
    return [range_m, *map(float, angles)], turn @ covariance @ turn.T
