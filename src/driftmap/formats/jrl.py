"""COSMO-Bench's JSON robot logs. Quaternions are w, x, y, z, and covariances put rotation first."""

from pathlib import Path

import msgspec
import numpy as np

from driftmap.formats.noise import make_information
from driftmap.formats.pose_graph import Edge, Options, PoseGraph, unit_pose
from driftmap.formats.text import decoded_json
from driftmap.model.errors import InputError

NOISE_ORDER = {"Pose2": [0, 1, 2], "Pose3": [3, 4, 5, 0, 1, 2]}


class _Value(msgspec.Struct, gc=False):
    type: str = ""
    key: int | None = None
    rotation: tuple[float, float, float, float] | None = None
    translation: tuple[float, float, float] | None = None
    x: float | None = None
    y: float | None = None
    theta: float | None = None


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
    measurements: list[_Factor]


class _Log(msgspec.Struct):
    measurements: dict[str, list[_Entry]]
    groundtruth: dict[str, list[_Value]] | None = None
    outlier_factors: dict[str, list[tuple[int, int]]] | None = None
    potential_outlier_factors: dict[str, list[tuple[int, int]]] | None = None


def read_jrl(path: Path, options: Options) -> PoseGraph:
    log, graph = decoded_json(path, _Log), PoseGraph(matrices="covariance")
    start_ns = min((entry.stamp for entries in log.measurements.values() for entry in entries), default=0)
    for robot, entries in sorted(log.measurements.items()):
        false = set((log.outlier_factors or {}).get(robot, []))
        doubtful = set((log.potential_outlier_factors or {}).get(robot, []))
        for i, entry in enumerate(entries):
            for j, factor in enumerate(entry.measurements):
                place = f"robot {robot}, entry {i}, measurement {j}"
                if options.skips(factor.type):
                    graph.notes.add(f"{path}, {place}", f"{factor.type} is skipped")
                    continue
                edge = _edge(factor, str(path), place)
                edge.t, edge.false = (entry.stamp - start_ns) / 1e9, (i, j) in false
                edge.trusted = False if (i, j) in doubtful else None
                graph.edges.append(edge)
    for robot, values in (log.groundtruth or {}).items():
        for i, value in enumerate(values):
            if value.key is not None and value.type in NOISE_ORDER:
                graph.true_poses[value.key] = _pose(
                    value, value.type, f"{path}, groundtruth {i} of robot {robot}"
                )
    make_information(graph)
    return graph


def _edge(factor: _Factor, file: str, place: str) -> Edge:
    where, (role, _, pose_type) = f"{file}, {place}", factor.type.partition("Factor")
    if role not in ("Prior", "Between") or pose_type not in NOISE_ORDER:
        raise InputError(
            f"{where}: {factor.type} can't be read; to leave it out, set skip_tags={factor.type}"
        )
    is_prior, order = role == "Prior", NOISE_ORDER[pose_type]
    first, second = (factor.key, factor.key) if is_prior else (factor.key1, factor.key2)
    if first is None or second is None:
        raise InputError(f"{where}: a key is missing")
    if len(factor.covariance) != len(order) ** 2:
        raise InputError(
            f"{where}: the covariance needs {len(order) ** 2} numbers, not {len(factor.covariance)}"
        )
    try:
        value = msgspec.json.decode(factor.prior if is_prior else factor.measurement, type=_Value)
    except msgspec.DecodeError as error:
        raise InputError(f"{where}: {error}") from None
    covariance = np.reshape(factor.covariance, (len(order), -1))[order][:, order]
    return Edge(
        "prior" if is_prior else "between",
        first,
        second,
        _pose(value, pose_type, where),
        covariance,
        file,
        place,
    )


def _pose(value: _Value, pose_type: str, where: str) -> list[float]:
    if pose_type == "Pose3" and value.rotation and value.translation:
        w, x, y, z = value.rotation
        return unit_pose([*value.translation, x, y, z, w], where)
    if pose_type == "Pose2" and value.x is not None and value.y is not None and value.theta is not None:
        return [value.x, value.y, value.theta]
    raise InputError(f"{where}: the {pose_type} is missing or incomplete")
