"""UTIAS MRCLAM: tables of wheel speeds, and of range and bearing to barcodes on landmarks and on robots.

The files state no noise and no poses, so the model here is ours: a pose every 0.2 s while every robot has
odometry, each sighting tied to the nearest pose, and a prior on each robot's first pose from motion capture.
"""

import re
from array import array
from pathlib import Path

import numpy as np

from driftmap.formats.fields import Fields, rows_in
from driftmap.formats.pose_graph import Edge, Kind, PoseGraph, robot_key
from driftmap.formats.text import error_at, files_in, plain_name
from driftmap.geometry import GROUPS
from driftmap.geometry.group import vector_of, wrapped
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

STEP_S = 0.2
LONGEST_S = 1e6
ODOMETRY = np.diag(np.array([0.005, 0.002, 0.02]) ** -2.0)
SIGHTING = np.diag(np.array([0.15, 0.03]) ** -2.0)
PRIOR = np.eye(3) / 0.01**2
TRUTH_GAP_S = 1.0  # Where motion capture lost a robot for longer, its truth is unknown.
ROBOT_SUBJECTS = range(1, 6)
SE2 = GROUPS[2]


def mrclam_files(folder: Path) -> dict[str, Path]:
    """By lower-case name, such as `robot1_odometry`."""
    return {plain_name(path).stem.lower(): path for path in files_in(folder, ".dat")}


def read_mrclam(folder: Path) -> PoseGraph:
    graph, files = PoseGraph(numbers_robots=True), mrclam_files(folder)
    robots = sorted(
        {int(match[1]) for name in files if (match := re.fullmatch(r"robot([1-9]\d?)_\w+", name))}
    )
    needed = [f"robot{robot}_{table}" for robot in robots or [1] for table in ("odometry", "measurement")]
    if missing := [name for name in ["barcodes", *needed] if name not in files]:
        raise InputError(f"{folder} has no {missing[0].title()}.dat")
    speeds = {robot: _table(files[f"robot{robot}_odometry"], 3, graph) for robot in robots}
    times_s = _pose_times(speeds, folder)
    subjects, graph.start_s = _subjects(files["barcodes"], graph), float(times_s[0])
    for robot in robots:
        if truth := files.get(f"robot{robot}_groundtruth"):
            _add_truth(graph, robot, truth, times_s)
        _add_odometry(graph, robot, files[f"robot{robot}_odometry"], speeds[robot], times_s)
        _add_sightings(graph, robot, files[f"robot{robot}_measurement"], subjects, robots, times_s)
    if truth := files.get("landmark_groundtruth"):
        graph.true_landmarks = {int(row[0]): row[1:3] for row in _table(truth, 5, graph).tolist()}
    return graph


def _table(path: Path, columns: int, graph: PoseGraph) -> Floats:
    """The rows, sorted by their first column, each with its line number added at the end."""
    fields, rows = Fields(path), array("d")
    for line, words in rows_in(path):
        if len(words) != columns:
            raise error_at(path, line, f"expected {columns} numbers, not {len(words)}")
        rows.extend([*fields.numbers(words, line), line])
    fields.finish()
    table = np.frombuffer(rows).reshape(-1, columns + 1)
    finite = np.isfinite(table).all(axis=1)
    for line in table[~finite, -1]:
        graph.notes.add(f"{path}, line {line:.0f}", "a row with a NaN or an infinity is skipped")
    return table[finite][np.argsort(table[finite, 0], kind="stable")]


def _subjects(path: Path, graph: PoseGraph) -> dict[float, int]:
    """By barcode."""
    subjects: dict[float, int] = {}
    for subject, barcode, line in _table(path, 2, graph).tolist():
        if subject < 0 or not subject.is_integer():
            raise error_at(path, int(line), f"{subject:g} is not a subject's number")
        if subjects.setdefault(barcode, int(subject)) != subject:
            raise error_at(path, int(line), f"barcode {barcode:g} is also on subject {subjects[barcode]}")
    if not subjects:
        raise InputError(f"{path} lists no barcode")
    return subjects


def _pose_times(speeds: dict[int, Floats], folder: Path) -> Floats:
    if all(map(len, speeds.values())):
        start_s = max(rows[0, 0] for rows in speeds.values())
        end_s = min(rows[-1, 0] for rows in speeds.values())
        if end_s - start_s > LONGEST_S:
            raise InputError(f"{folder}: the odometry lasts {end_s - start_s:g} s; are its times in seconds?")
        if end_s - start_s >= STEP_S:
            return start_s + STEP_S * np.arange(int((end_s - start_s) / STEP_S + 1e-5) + 1)
    raise InputError(f"{folder}: there is no time at which every robot has odometry")


def _add_odometry(graph: PoseGraph, robot: int, path: Path, speeds: Floats, times_s: Floats) -> None:
    """Each row's speeds hold until the next row."""
    marks_s = np.union1d(times_s, speeds[(speeds[:, 0] > times_s[0]) & (speeds[:, 0] < times_s[-1]), 0])
    held, spans_s = speeds[np.searchsorted(speeds[:, 0], marks_s, side="right") - 1], np.diff(marks_s)
    arcs = SE2.exp(vector_of(held[:-1, 1] * spans_s, 0.0, held[:-1, 2] * spans_s))
    at_poses = np.searchsorted(marks_s, times_s)
    poses = SE2.accumulate(np.vstack([SE2.identity(), arcs]))[at_poses]
    steps = zip(SE2.between(poses[:-1], poses[1:]).tolist(), held[at_poses[:-1], -1].tolist(), strict=True)
    for pose, (value, line) in enumerate(steps, 1):
        keys = robot_key(robot, pose - 1), robot_key(robot, pose)
        graph.edges.append(
            Edge("between", *keys, value, ODOMETRY, str(path), f"line {line:.0f}", _time_of(pose))
        )


def _add_sightings(
    graph: PoseGraph, robot: int, path: Path, subjects: dict[float, int], robots: list[int], times_s: Floats
) -> None:
    rows = _table(path, 4, graph)
    if not len(rows):
        graph.notes.add(str(path), "it has no sightings")
    elif np.isin(rows[:, 1], list(subjects)).mean() < 0.5:
        raise InputError(f"{path}: most of its second column is not in the second column of Barcodes.dat")
    for t, barcode, range_m, bearing, line in rows.tolist():
        pose, subject, place = round((t - times_s[0]) / STEP_S), subjects.get(barcode), f"line {line:.0f}"
        if subject is None:
            graph.notes.add(f"{path}, {place}", "a sighting of an unknown barcode is skipped")
        elif subject == robot or (subject in ROBOT_SUBJECTS and subject not in robots):
            graph.notes.add(
                f"{path}, {place}", "a sighting of the robot itself, or of one with no files, is skipped"
            )
        elif not 0 <= pose < len(times_s):
            graph.notes.add(f"{path}, {place}", "a sighting from when some robot has no odometry is skipped")
        else:
            kind: Kind = "peer_sighting" if subject in robots else "range_bearing"
            keys = robot_key(robot, pose), robot_key(subject, pose) if subject in robots else subject
            graph.edges.append(
                Edge(kind, *keys, [range_m, bearing], SIGHTING, str(path), place, _time_of(pose))
            )


def _add_truth(graph: PoseGraph, robot: int, path: Path, times_s: Floats) -> None:
    if not len(rows := _table(path, 4, graph)):
        return
    x, y, heading = (
        np.interp(times_s, rows[:, 0], axis) for axis in (*rows[:, 1:3].T, np.unwrap(rows[:, 3]))
    )
    padded_s = np.r_[-np.inf, rows[:, 0], np.inf]
    gaps_s = (
        padded_s[np.searchsorted(padded_s, times_s)]
        - padded_s[np.searchsorted(padded_s, times_s, "right") - 1]
    )
    known = np.flatnonzero(gaps_s <= TRUTH_GAP_S).tolist()
    values = vector_of(x, y, wrapped(heading))[known].tolist()
    graph.true_poses |= {robot_key(robot, pose): value for pose, value in zip(known, values, strict=True)}
    if known:
        key = robot_key(robot, known[0])
        graph.edges.append(
            Edge("prior", key, key, values[0], PRIOR, str(path), "first pose", _time_of(known[0]))
        )


def _time_of(pose: int) -> float:
    return round(pose * STEP_S, 6)
