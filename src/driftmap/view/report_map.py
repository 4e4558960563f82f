"""The report's map: whose landmarks it holds, and where each radio group's error is largest."""

from collections.abc import Container, Iterable, Sequence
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
    """The landmark or pose in one robot's answer at which some figure is largest."""

    metres: float
    marks: Marks
    row: int
    robot: int


@dataclass
class _Survey:
    """Of all the answers of one radio group, which differ until it has settled."""

    robots: Sequence[int]
    united: Estimates
    error: _Peak | None = None
    radius: _Peak | None = None


def map_section(
    folder: RunFolder, groups: Sequence[Sequence[int]], source: Source
) -> tuple[str, dict[str, object]]:
    """The HTML, and the data that `report.js` draws."""
    drawer, most = Drawer(source), path_share(len(source.robots))
    sizes = {
        r: folder.answer(r).stat().st_size for group in groups for r in group if folder.answer(r).exists()
    }
    answered = [some for group in groups if (some := [robot for robot in group if robot in sizes])]
    paths = {robot: drawer.path(robot, _saved_poses(folder, robot), most) for robot in sorted(sizes)}
    surveys = [_survey(folder, drawer, sorted(group, key=lambda r: -sizes[r])) for group in answered]

    # The maps that the table names come first, and then the other robots' if there is room for them all.
    marks = {peak.robot: peak.marks for each in surveys for peak in (each.error, each.radius) if peak}
    totals = np.cumsum([len(each.ids) for each in marks.values()])
    held = {
        robot: marks[robot] for robot, total in zip(marks, totals, strict=True) if total <= MOST_LANDMARKS
    }
    if sum(len(each.united.ids) * len(each.robots) for each in surveys) <= MOST_LANDMARKS:
        held |= {r: drawer.landmarks(_saved_landmarks(folder, r)) for r in sorted(sizes) if r not in held}

    number_of = {robot: number for number, group in enumerate(answered, 1) for robot in group}
    options = ['<option value="fleet">the whole fleet</option>']
    options += [f'<option value="{r}">robot {r}, in group {number_of[r]}</option>' for r in sorted(held)]
    rows = [_group_row(number, each, held.keys(), paths) for number, each in enumerate(surveys, 1)]
    html = f"""<p><label>The landmarks of <select id="whose">{"".join(options)}</select></label></p>
<div id="map"></div>
<p class="quiet">The whole fleet's map has each landmark from the fullest answer that has it, in the largest
group that does. Each path is as its owner believes it. The table goes by every answer.
Drag to move; click, then scroll to zoom.</p>
<table id="groups"><thead><tr><th>{"</th><th>".join(_HEADS)}</th></tr></thead>{"".join(rows)}</table>"""
    maps = {"fleet": drawer.landmarks(_united([each.united for each in surveys]))} | {
        str(r): held[r] for r in held
    }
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


def _survey(folder: RunFolder, drawer: Drawer, robots: Sequence[int]) -> _Survey:
    """One answer at a time, since those of a large fleet don't fit in memory together."""
    found = _Survey(robots, Estimates.empty())
    for robot in robots:
        marks = drawer.landmarks(landmarks := _saved_landmarks(folder, robot))
        found.united = _united([found.united, landmarks])
        found.error = _highest([found.error, _peak(marks, marks.errors_m(), robot)])
        found.radius = _highest([found.radius, _peak(marks, marks.radii_m(), robot)])
    return found


def _group_row(number: int, survey: _Survey, held: Container[int], paths: dict[int, Marks]) -> str:
    pose = _highest(_peak(paths[robot], paths[robot].errors_m(), robot) for robot in survey.robots)
    disputed = f", {len(survey.united.disputed)} disputed" * bool(len(survey.united.disputed))
    cells = [f"{len(survey.united.ids):,}{disputed}"]
    cells += [
        _cell(peak, peak is pose, held) if peak else "-" for peak in (survey.error, pose, survey.radius)
    ]
    labelled = (f'<td data-label="{head}">{cell}</td>' for head, cell in zip(_HEADS[1:], cells, strict=True))
    return f"<tr><td><b>{number}.</b> {robots_named(sorted(survey.robots))}</td>{''.join(labelled)}</tr>"


def _peak(marks: Marks, metres: np.ndarray, robot: int) -> _Peak | None:
    if np.isnan(metres).all():
        return None
    return _Peak(float(np.nanmax(metres)), marks, int(np.nanargmax(metres)), robot)


def _highest(peaks: Iterable[_Peak | None]) -> _Peak | None:
    return max(filter(None, peaks), key=lambda peak: peak.metres, default=None)


def _cell(peak: _Peak, is_pose: bool, held: Container[int]) -> str:
    marks, name = peak.marks, peak.marks.ids[peak.row]
    place = np.frombuffer(marks.positions, "<f8").reshape(-1, 3)[peak.row, : marks.dimension]
    space = marks.frames[np.frombuffer(marks.frame_of, "<u4")[peak.row]].space
    where = f"({', '.join(f'{round(value)}' for value in place)})" + f" in {escape(space)}" * (
        space != "mine"
    )
    text = f"robot {peak.robot}, pose {name}" if is_pose else f"landmark {name}"
    if is_pose or peak.robot in held:
        owner = f' data-robot="{peak.robot}"' if is_pose else ""
        text = f'<button data-map="{peak.robot}" data-id="{name}"{owner}>{text}</button>'
    whose = "" if is_pose else f", by robot {peak.robot}"
    return f'{peak.metres:.3f} m: {text} at <span class="place">{where}</span>{whose}'
