"""The report's map: whose landmarks it holds, and where each radio group's error is largest."""

from collections.abc import Sequence
from dataclasses import dataclass
from html import escape

import msgspec
import numpy as np

from driftmap.fleet.folder import RunFolder
from driftmap.model.answers import MapJson, PosesJson, estimates_from_json
from driftmap.model.beliefs import Estimates
from driftmap.model.source import Source
from driftmap.view.drawing import Drawer, Marks, path_share

MOST_LANDMARKS = 100_000  # In all the robots' maps together, at about 100 bytes each.
_NAMED_ROBOTS = 12
_HEADS = (
    "Radio group",
    "Landmarks",
    "Largest landmark error",
    "Largest pose error drawn",
    "Widest 95% ellipse",
)


@dataclass(frozen=True)
class _Peak:
    """The landmark, or the pose of `robot`, at which some figure is largest."""

    metres: float
    marks: Marks
    row: int
    robot: int | None = None


def map_section(
    folder: RunFolder, groups: Sequence[Sequence[int]], source: Source
) -> tuple[str, dict[str, object]]:
    """The HTML, and the data that `report.js` draws."""
    drawer, most = Drawer(source), path_share(len(source.robots))
    sizes = {
        r: folder.answer(r).stat().st_size for group in groups for r in group if folder.answer(r).exists()
    }
    answered = [some for group in groups if (some := [robot for robot in group if robot in sizes])]
    fullest = {max(group, key=sizes.__getitem__): group for group in answered}
    believed = {robot: _saved_landmarks(folder, robot) for robot in fullest}
    marks = {robot: drawer.landmarks(landmarks) for robot, landmarks in believed.items()}
    paths = {robot: drawer.path(robot, _saved_poses(folder, robot), most) for robot in sorted(sizes)}

    # Every group's fullest map first, and then the other robots' if there is room for them all.
    totals = np.cumsum([len(each.ids) for each in marks.values()])
    held = {
        robot: marks[robot] for robot, total in zip(marks, totals, strict=True) if total <= MOST_LANDMARKS
    }
    if sum(len(marks[robot].ids) * len(group) for robot, group in fullest.items()) <= MOST_LANDMARKS:
        held |= {r: drawer.landmarks(_saved_landmarks(folder, r)) for r in sorted(sizes) if r not in held}

    number_of = {robot: number for number, group in enumerate(answered, 1) for robot in group}
    options = ['<option value="fleet">the whole fleet</option>']
    options += [f'<option value="{r}">robot {r}, in group {number_of[r]}</option>' for r in sorted(held)]
    rows = [
        _group_row(number_of[robot], group, robot, marks[robot], robot in held, paths)
        for robot, group in fullest.items()
    ]
    html = f"""<p><label>The landmarks of <select id="whose">{"".join(options)}</select></label></p>
<div id="map"></div>
<p class="quiet">The whole fleet's map has each landmark as the largest group that holds it believes it, and
each path is as its owner believes it. Drag to move; click, then scroll to zoom.</p>
<table id="groups"><thead><tr><th>{"</th><th>".join(_HEADS)}</th></tr></thead>{"".join(rows)}</table>"""
    maps = {"fleet": drawer.landmarks(_united(list(believed.values())))} | {str(r): held[r] for r in held}
    drawn = [{"robot": str(robot), "path": path} for robot, path in paths.items()]
    return html, {"ground": drawer.ground(), "maps": maps, "paths": drawn}


def robots_named(robots: Sequence[int]) -> str:
    more = f" and {len(robots) - _NAMED_ROBOTS} more" * (len(robots) > _NAMED_ROBOTS)
    return f"robot{'s' * (len(robots) > 1)} {', '.join(map(str, robots[:_NAMED_ROBOTS]))}{more}"


def _saved_landmarks(folder: RunFolder, robot: int) -> Estimates:
    return estimates_from_json(msgspec.json.decode(folder.answer(robot).read_bytes(), type=MapJson).landmarks)


def _saved_poses(folder: RunFolder, robot: int) -> Estimates:
    whole = folder.poses(robot)
    body = (whole if whole.exists() else folder.answer(robot)).read_bytes()
    return estimates_from_json(msgspec.json.decode(body, type=PosesJson).poses)


def _united(maps: Sequence[Estimates]) -> Estimates:
    """Each landmark from the first map that has it. Groups that never met may differ even in dimension."""
    maps = [each for each in maps if len(each.ids)]
    maps = [each for each in maps if each.means.shape[1:] == maps[0].means.shape[1:]]
    if not maps:
        return Estimates.empty()
    ids, first = np.unique(np.concatenate([each.ids for each in maps]), return_index=True)
    frames = [frame for each in maps for frame in each.frames]
    return Estimates(
        ids,
        [frames[row] for row in first],
        np.concatenate([each.means for each in maps])[first],
        np.concatenate([each.covariances for each in maps])[first],
        disputed=np.unique(np.concatenate([each.disputed for each in maps])),
    )


def _group_row(
    number: int, group: Sequence[int], fullest: int, marks: Marks, held: bool, paths: dict[int, Marks]
) -> str:
    poses = [peak for robot in group if (peak := _peak(paths[robot], paths[robot].errors_m(), robot))]
    peaks = (
        _peak(marks, marks.errors_m()),
        max(poses, key=lambda peak: peak.metres, default=None),
        _peak(marks, marks.radii_m()),
    )
    disputed = f", {len(marks.disputed)} disputed" * bool(marks.disputed)
    cells = [f"{len(marks.ids):,} in robot {fullest}'s answer{disputed}"]
    cells += [_cell(peak, fullest, held) if peak else "-" for peak in peaks]
    labelled = (f'<td data-label="{head}">{cell}</td>' for head, cell in zip(_HEADS[1:], cells, strict=True))
    return f"<tr><td><b>{number}.</b> {robots_named(group)}</td>{''.join(labelled)}</tr>"


def _peak(marks: Marks, metres: np.ndarray, robot: int | None = None) -> _Peak | None:
    if np.isnan(metres).all():
        return None
    return _Peak(float(np.nanmax(metres)), marks, int(np.nanargmax(metres)), robot)


def _cell(peak: _Peak, fullest: int, held: bool) -> str:
    marks, name = peak.marks, peak.marks.ids[peak.row]
    place = np.frombuffer(marks.positions, "<f8").reshape(-1, 3)[peak.row, : marks.dimension]
    space = marks.frames[np.frombuffer(marks.frame_of, "<u4")[peak.row]].space
    where = f"({', '.join(f'{round(value)}' for value in place)})" + f" in {escape(space)}" * (
        space != "mine"
    )
    text = f"landmark {name}" if peak.robot is None else f"robot {peak.robot}, pose {name}"
    if held or peak.robot is not None:
        owner = "" if peak.robot is None else f' data-robot="{peak.robot}"'
        text = f'<button data-map="{fullest}" data-id="{name}"{owner}>{text}</button>'
    return f'{peak.metres:.3f} m: {text} at <span class="place">{where}</span>'
