"""DPGO's CSV: relative 3D poses between numbered robots, one file a robot."""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from driftmap.formats.fields import Fields, quoted
from driftmap.formats.noise import make_information
from driftmap.formats.pose_graph import INDEX_BITS, Edge, PoseGraph, robot_key, unit_pose
from driftmap.formats.text import cells_of, error_at, numbered_lines
from driftmap.model.errors import InputError

IDS = ("robot_src", "pose_src", "robot_dst", "pose_dst")
NUMBERS = ("tx", "ty", "tz", "qx", "qy", "qz", "qw", "tau", "kappa")
INLIER = "is_known_inlier"
TRUTH_VALUES = {"1": True, "1.0": True, "true": True, "0": False, "0.0": False, "false": False, "": False}


def read_dpgo(paths: Sequence[Path]) -> PoseGraph:
    graph = PoseGraph(numbers_robots=True)
    for path in paths:
        fields = Fields(path)
        graph.edges += [_edge(fields, line, row) for line, row in _rows(path, graph)]
        fields.finish()
    make_information(graph)
    return graph


def _edge(fields: Fields, line: int, row: dict[str, str]) -> Edge:
    robot, pose, peer, peer_pose = ids = [fields.whole(row[name], line) for name in IDS]
    if not all(0 <= number < 2**INDEX_BITS for number in ids):
        raise error_at(fields.path, line, f"ids must be from 0 to 2^{INDEX_BITS} - 1")
    *value, tau, kappa = fields.finite([row[name] for name in NUMBERS], line)
    if (known := TRUTH_VALUES.get(row.get(INLIER, "").lower())) is None:
        raise error_at(fields.path, line, f"{INLIER} is {quoted(row[INLIER])}, not 0 or 1")
    return Edge(
        "between",
        robot_key(robot, pose),
        robot_key(peer, peer_pose),
        unit_pose(value, f"{fields.path}, line {line}"),
        np.diag([tau] * 3 + [2 * kappa] * 3),  # For a small angle, κ‖R − R̃‖² is 2κθ².
        str(fields.path),
        f"line {line}",
        trusted=known or None,
    )


def _rows(path: Path, graph: PoseGraph) -> Iterator[tuple[int, dict[str, str]]]:
    """Rows by column name. The header gives the order of the columns and the separator."""
    header: list[str] = []
    separator = ","
    for line, text in numbered_lines(path):
        if IDS[0] in (names := _as_names(text)):
            separator = max(",;\t|", key=text.count)
            header = [_as_names(cell).strip("#_") for cell in cells_of(path, line, [text], separator)]
            if missing := [name for name in IDS + NUMBERS if header.count(name) != 1]:
                raise error_at(
                    path, line, f"the header needs exactly one column each of {', '.join(missing)}"
                )
        elif names.startswith("#") or not text.strip(',;|"\t '):
            continue
        elif not header:
            if len(re.findall(r"\d+", text)) >= len(IDS + NUMBERS):
                raise error_at(path, line, f"a header must come first, naming {', '.join(IDS + NUMBERS)}")
            graph.notes.add(f"{path}, line {line}", "text above the header is skipped")
        else:
            cells = cells_of(path, line, [text], separator)
            if len(cells) < len(header) - header.count("") or any(cells[len(header) :]):
                raise error_at(
                    path, line, f"there are {len(cells)} columns, and the header has {len(header)}"
                )
            yield line, dict(zip(header, cells + [""] * len(header), strict=False))
    if not header:
        raise InputError(f"{path} has no header naming {', '.join(IDS + NUMBERS)}")


def _as_names(text: str) -> str:
    return re.sub(r"[ -]", "_", text.strip().lower())
