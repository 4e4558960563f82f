"""Another solver's paths: a TUM file for each robot, with `t x y z qx qy qz qw` on each line."""

import re
import string
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from driftmap.comparing.judge import Paths
from driftmap.comparing.posed import Posed
from driftmap.formats.fields import Fields, rows_in
from driftmap.formats.pose_graph import unit_pose
from driftmap.formats.text import error_at, files_in, plain_name
from driftmap.geometry.group import wrapped
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError

_FLAT = 1e-3  # In metres, and as a part of a quaternion.
_NEAR = 0.25  # Of the usual time between two poses.


def paths_in(folder: Path, posed: Posed) -> Paths:
    dim, paths, stamps_s = max(log.dim for log in posed.logs.values()), {}, posed.stamps_s()
    for robot, path in _files_in(folder, list(posed.logs)).items():
        lines, rows = _rows_in(path)
        clocks = stamps_s[robot], posed.times_s(robot)
        places = _matched(path, lines, rows[:, 0], clocks, robot)
        paths[robot] = (
            posed.logs[robot].pose_ids[places],
            rows[:, 1:] if dim == 3 else _flat(path, lines, rows),
        )
    return paths


def _files_in(folder: Path, robots: list[int]) -> dict[int, Path]:
    """A file is named after its robot's id, or the letter that JRL gives it."""
    if not folder.is_dir():
        raise InputError(f"{folder} is no folder; --answers takes one with a TUM file for each robot")
    files, letters = dict[int, Path](), dict(zip(string.ascii_letters, robots, strict=False))
    for path in files_in(folder, ".tum") or files_in(folder, ".txt"):
        numbers = re.findall(r"[0-9]+", stem := plain_name(path).stem)
        robot = int(numbers[0]) if len(numbers) == 1 else letters.get(stem)
        if robot is None or robot not in robots:
            raise InputError(f"{path} is named after no robot that has poses; name it as in {robots[0]}.tum")
        if files.setdefault(robot, path) != path:
            raise InputError(f"{path} and {files[robot].name} are both robot {robot}'s")
    if missing := [robot for robot in robots if robot not in files]:
        more = f", nor for {len(missing) - 1} more" * (len(missing) > 1)
        raise InputError(f"{folder} has no file for robot {missing[0]}, such as {missing[0]}.tum{more}")
    return files


def _rows_in(path: Path) -> tuple[list[int], Floats]:
    fields, lines, rows = Fields(path), [], []
    for line, words in _words_in(path):
        if len(words) != 8:
            raise error_at(path, line, f"expected t x y z qx qy qz qw, not {len(words)} numbers")
        stamp, *pose = fields.finite(words, line)
        lines.append(line)
        rows.append([stamp, *unit_pose(pose, f"{path}, line {line}")])
    fields.finish()
    if not rows:
        raise InputError(f"{path} has no poses")
    return lines, np.array(rows)


def _words_in(path: Path) -> Iterator[tuple[int, list[str]]]:
    """The format allows commas between numbers too, and some programs write a header."""
    for count, (line, words) in enumerate(rows_in(path)):
        if "".join(words).count(",") == 7 and all(word.endswith(",") for word in words[:-1]):
            words = "".join(words).split(",")
        if count or not all(word.isidentifier() for word in words):
            yield line, words


def _matched(path: Path, lines: list[int], stated: Floats, clocks: tuple[Floats, ...], robot: int) -> Ints:
    """Which pose each line has. Stamps may also just count the poses, as vertices' numbers do."""
    order, worst = np.argsort(stated, kind="stable"), np.ones(len(stated), dtype=bool)
    for times_s in clocks:
        gaps_s = np.diff(np.unique(times_s))
        slack_s = _NEAR * np.median(gaps_s) if len(gaps_s) else _FLAT
        if len(stated) == len(times_s) and (np.abs(stated[order] - times_s) <= slack_s).all():
            return np.argsort(order)
        rising_s = np.maximum.accumulate(times_s)
        places = np.searchsorted((rising_s[1:] + rising_s[:-1]) / 2, stated)
        if not (astray := np.abs(times_s[places] - stated) > slack_s).any():
            if len(again := np.flatnonzero(np.diff(places[order]) == 0)):
                first, second = (lines[n] for n in order[again[0] :][:2])
                raise error_at(path, second, f"line {first} has this pose already")
            return places
        worst = min(worst, astray, key=np.count_nonzero)
    if len(stated) == len(clocks[0]) and not (stated % 1).any() and (np.diff(stated[order]) == 1).all():
        return np.argsort(order)
    n, (first_s, last_s) = int(worst.argmax()), clocks[0][[0, -1]]
    raise error_at(
        path,
        lines[n],
        f"robot {robot} has no pose at t = {stated[n]:.16g}, nor at {worst.sum() - 1:,} more stamps; "
        f"its {len(clocks[0]):,} poses are from {first_s:.16g} to {last_s:.16g} s",
    )


def _flat(path: Path, lines: list[int], rows: Floats) -> Floats:
    if (raised := np.abs(rows[:, 3:6]).max(axis=1) > _FLAT).any():
        cause = "the input is 2D, so z, qx and qy must be 0; is the quaternion's w last?"
        raise error_at(path, lines[raised.argmax()], cause)
    return np.column_stack([rows[:, 1:3], wrapped(2 * np.arctan2(rows[:, 6], rows[:, 7]))])
