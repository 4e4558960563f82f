"""A problem as a JSON robot log, which keeps each measurement's robot and time, and the truth."""

import string
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, TextIO

import msgspec
import numpy as np

from driftmap.audit.solving.problem import Problem, factors_of, pooled, used_of
from driftmap.audit.solving.start import first_guess
from driftmap.audit.tables import SIGHTINGS, TO_PEERS, Kind, Table
from driftmap.comparing.g2o import in_polar
from driftmap.comparing.posed import Posed
from driftmap.formats.jrl import FACTORS, axes_of
from driftmap.formats.pose_graph import INDEX_BITS
from driftmap.model.errors import InputError
from driftmap.model.source import Truth

Json = dict[str, Any]
LANDMARKS = "#"  # The letter of their keys, which no robot has.
_TYPES = {
    Kind.PRIOR: "PriorFactorPose{}",
    Kind.SURVEY: "PriorFactorPoint{}",
    Kind.PEER_SIGHTING: "BearingRangeFactorPose{}",
    **dict.fromkeys((Kind.ODOMETRY, Kind.CLOSURE), "BetweenFactorPose{}"),
    **dict.fromkeys(SIGHTINGS, "BearingRangeFactor{}D"),
}


def write_jrl(posed: Posed, file: TextIO) -> list[str]:
    """Returns notes."""
    letters = dict(zip(posed.logs, string.ascii_letters, strict=False))
    evidence, truth, clocks_s = posed.evidence(), posed.source.truth(), posed.clocks_s()
    problem = posed.problem(evidence)
    variables, tables = problem.variables, pooled([used_of(log, evidence) for log in posed.logs.values()])
    named = [(letters.get(robot), ids) for robot, ids in variables.pose_ids.items()]
    named.append((LANDMARKS, variables.landmark_ids))
    if any(letter is None or ids.max(initial=0) >> INDEX_BITS for letter, ids in named):
        raise InputError(f"JRL holds at most 52 robots, and ids under 2^{INDEX_BITS}; use --to g2o")
    keys = [0, *(ord(letter or "") << INDEX_BITS | id for letter, ids in named for id in ids.tolist())]
    rows, seen = defaultdict(list), defaultdict[int, set[int]](set)
    for kind in sorted(tables.keys() & _TYPES.keys()):
        for robot, seq, t, ends, factor in _factors(problem, kind, tables[kind], keys):
            rows[robot].append((seq, round((t + max(clocks_s[robot], 0.0)) * 1e6) * 1000, kind, factor))
            seen[robot].update(ends)
    log: Json = {"name": posed.source.name, "robots": list(map(ord, letters.values()))}
    false, guess, true = set(truth.false if truth else ()), _guess(problem), _truth(problem, truth or Truth())
    for robot, letter in letters.items():
        trusted = {m.seq for m in posed.source.measurements(robot) if getattr(m, "trusted", False)}
        entries, doubtful, wrong = list[Json](), [], []
        for seq, stamp, kind, factor in sorted(rows[robot], key=lambda row: row[0]):
            if not entries or stamp > entries[-1]["stamp"]:
                entries.append({"stamp": max(stamp, 0), "measurements": []})
            place = len(entries) - 1, len(entries[-1]["measurements"])
            entries[-1]["measurements"].append(factor)
            wrong += [place] * (is_false := (robot, seq) in false)
            doubtful += [place] * (is_false or (kind in (*TO_PEERS, *SIGHTINGS) and seq not in trusted))
        parts = {"measurements": entries, "potential_outlier_factors": doubtful, "outlier_factors": wrong}
        for name, values in ("initialization", guess), ("groundtruth", true):
            if values:
                parts[name] = [values[v] | {"key": keys[v]} for v in sorted(seen[robot] & values.keys())]
        for name, part in parts.items():
            log.setdefault(name, {})[letter] = part
    file.write(msgspec.json.encode(log).decode())
    notes = [f"JRL has no factor for the {len(tables.get(Kind.TILT, ())):,} tilts, so they are left out"]
    return notes * (Kind.TILT in tables) + [
        "sightings are restated as range and bearing, which changes their cost a little"
    ] * (Kind.POSITION_SIGHTING in tables)


def _factors(
    problem: Problem, kind: Kind, table: Table, keys: list[int]
) -> Iterator[tuple[int, int, float, list[int], Json]]:
    """Each after its robot, `seq`, time and variables. One to a pose that is never made is left out."""
    group, name = problem.group, _TYPES[kind].format(problem.group.dim)
    f = factors_of(kind, table, problem.variables, np.zeros(group.dim))
    is_seen = kind in (Kind.PEER_SIGHTING, *SIGHTINGS)
    values, covariances = in_polar(problem, f) if is_seen else (f.value, np.linalg.inv(f.root.mT @ f.root))
    if is_seen and group.dim == 3:
        directions = group.cartesian(np.column_stack([np.ones(len(f)), values[:, 1:]]))
        back = np.linalg.inv(group.polar(directions)[1] @ axes_of(directions))
        values, covariances = np.column_stack([values[:, 0], directions]), back @ covariances @ back.mT
    order = np.argsort(FACTORS[name][2])
    matrices = ((covariances + covariances.mT) / 2)[:, order][:, :, order].reshape(len(f), -1)
    columns = table.robot, table.seq, table.t, f.a, f.b, values, matrices
    for robot, seq, t, a, b, value, matrix in zip(*(column.tolist() for column in columns), strict=True):
        stated = _bearing_and_range(value) if is_seen else _value(value, is_point=kind is Kind.SURVEY)
        ends = {"key1": keys[a], "key2": keys[b], "measurement": stated}
        if b > 0:
            ends = ends if a else {"key": keys[b], "prior": stated}
            yield robot, seq, t, [a, b] if a else [b], {"type": name, "covariance": matrix, **ends}


def _guess(problem: Problem) -> dict[int, Json]:
    state, dim = first_guess(problem), problem.group.dim
    state[:, :dim] += problem.centre
    first = problem.variables.first_landmark
    return {v: _value(row[:dim], True) if v >= first else _value(row) for v, row in enumerate(state.tolist())}


def _truth(problem: Problem, truth: Truth) -> dict[int, Json]:
    variables = problem.variables
    found = variables.landmarks(np.array(list(truth.landmarks), np.int64)).tolist()
    values = {v: _value(point, True) for v, point in zip(found, truth.landmarks.values(), strict=True)}
    for robot, path in truth.poses.items():
        found = variables.poses(robot, np.array(list(path), np.int64)).tolist()
        values |= zip(found, map(_value, path.values()), strict=True)
    return values


def _value(numbers: Sequence[float], is_point: bool = False) -> Json:
    if is_point:
        return {"type": f"Point{len(numbers)}", **dict(zip("xyz", numbers, strict=False))}
    if len(numbers) == 3:
        return {"type": "Pose2", **dict(zip(("x", "y", "theta"), numbers, strict=True))}
    return {"type": "Pose3", "translation": numbers[:3], "rotation": [numbers[6], *numbers[3:6]]}


def _bearing_and_range(numbers: Sequence[float]) -> Json:
    names, kind = (["theta"], "Rot2") if len(numbers) == 2 else ("ijk", "Unit3")
    bearing = {"type": kind, **dict(zip(names, numbers[1:], strict=True))}
    return {"type": "BearingRange", "bearing": bearing, "range": {"type": "Scalar", "value": numbers[0]}}
