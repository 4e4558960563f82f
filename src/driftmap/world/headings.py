"""Where tags hang in a drawn mine: at a steady chainage along each heading, from where it was broken off.

Lines are taken as if they were dug: next is the first in the file that meets what is there, from its own
start if that does. One that carries straight on from a face, or follows a short leg, belongs to that heading.
Nothing depends on a line that is dug later, or on where a heading ends, so a mine can grow and keep its tags.

With `tags.along` = "headings", a line is dug from the first line that it meets, and carries on round bends.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats, Ints
from driftmap.world.chance import Chance
from driftmap.world.layout import Tunnel
from driftmap.world.legs import CORNER_RAD, SAMPLE_M, SNAP_M, ends_of, foot, is_corner, reaches_m, sampled
from driftmap.world.scenario import TagSettings

WALL_M = 2.5  # From the centre line.
HEIGHTS_M = (0.0, 2.5)
IDS_EACH = 10_000  # A heading's ids count up from a multiple of this.
UNTAGGED_EVERY_M = 200.0  # The `untagged` share is the far end of each such stretch.
_FORK_RAD = np.pi / 18  # If a line bends away from a face by more, the heading may yet go on past it.
_MORE_IDS = 10**11  # For a heading that has used up its own.


def tags_along(
    lines: list[Tunnel], meetings: Floats, settings: TagSettings, chance: Chance
) -> tuple[Ints, Floats]:
    """Their ids and positions. `meetings` are where lines join, other than at their ends."""
    ids, positions = [], []
    for number, heading in _headings(lines, meetings, settings).items():
        chainage_m = heading.chainage_m
        rank = np.arange(int(chainage_m[-1] / settings.spacing_m) + 1)
        along_m = (rank + 0.3 + 0.4 * chance.uniform("along", number, rank)) * settings.spacing_m
        stretch = along_m / UNTAGGED_EVERY_M + chance.uniform("untagged", number) * (number > 0)
        hung = (along_m < chainage_m[-1]) & (stretch % 1 < 1 - settings.untagged)
        rank, along_m = rank[hung], along_m[hung]
        dx, dy, _ = np.diff(heading.points, axis=0)[np.searchsorted(chainage_m, along_m) - 1].T
        angle, aside_m = np.arctan2(dy, dx), WALL_M * (-1.0) ** rank
        up_m = np.interp(chance.uniform("height", number, rank), (0, 1), HEIGHTS_M)
        on_wall = np.column_stack([-np.sin(angle) * aside_m, np.cos(angle) * aside_m, up_m])
        positions.append(heading.points_at(along_m) + on_wall)
        ids.append(number * IDS_EACH + rank % IDS_EACH + rank // IDS_EACH * _MORE_IDS)
    every = np.concatenate(ids)
    if settings.shuffled_ids:  # An odd factor permutes the low 31 bits.
        low = every % 2**31
        every += low * (2 * chance.below(2**30, "ids") + 1) % 2**31 - low
    return every, np.concatenate(positions)


def _headings(lines: list[Tunnel], meetings: Floats, settings: TagSettings) -> dict[int, Tunnel]:
    """By number. A line that begins a heading takes two numbers, as it may run both ways from there."""
    legs: dict[int, list[Floats]] = {}
    faces: dict[int, list[int]] = defaultdict(list)  # By line, the headings that have ended on it.
    by_lines = settings.along == "lines"
    fork_rad = _FORK_RAD if by_lines else CORNER_RAD
    for line, root_m, met in _in_digging_order(lines, meetings, by_lines):
        chainage_m, points = lines[line].chainage_m, lines[line].points
        root = lines[line].points_at(np.array([root_m]))
        sides = [
            Tunnel(np.vstack([root, points[chainage_m > root_m]])),
            Tunnel(np.vstack([root, points[chainage_m < root_m][::-1]])),
        ]
        shorter, longer = sorted(sides, key=lambda side: side.chainage_m[-1])
        carried = [
            (gap_m, number)
            for number in (number for other in met for number in faces[other])
            if (gap_m := np.linalg.norm((last := Tunnel(legs[number][-1])).points[-1] - root)) <= SNAP_M
            and (last.chainage_m[-1] < settings.spacing_m or not is_corner(last, longer, fork_rad))
        ]
        if carried and shorter.chainage_m[-1] < SNAP_M:
            legs[number := min(carried)[1]].append(longer.points)
            faces[line].append(number)
        else:
            for number, side in enumerate(sides, len(legs)):
                legs[number] = [side.points]
                faces[line] += [number] * bool(side.chainage_m[-1] > 0)
    return {number: Tunnel(np.vstack(points)) for number, points in legs.items()}


def _in_digging_order(
    lines: list[Tunnel], meetings: Floats, from_starts: bool
) -> Iterator[tuple[int, float, list[int]]]:
    """Each line, the chainage at which it is broken into, and the lines dug before that it meets there."""
    samples = list(map(sampled, lines))
    owners = np.repeat(np.arange(len(lines)), list(map(len, samples)))
    reach_m = np.r_[np.maximum(reaches_m(lines), 0.6 * SAMPLE_M), np.full(len(meetings), SNAP_M)]
    meetings = np.concatenate([ends_of(lines), meetings])
    near = KDTree(np.concatenate(samples)).query_ball_point(meetings, reach_m)
    lines_at, meetings_of = [sorted(set(owners[each].tolist())) for each in near], defaultdict(list)
    for meeting, some in enumerate(lines_at):
        for line in some:
            meetings_of[line].append(meeting)
    dug = set[int]()
    queue = [(True, line) for line in range(len(lines))]  # A line that nothing has reached comes last.
    while queue:
        if (line := heapq.heappop(queue)[1]) in dug:
            continue
        ways_in = []
        for meeting in meetings_of[line]:
            if met := [other for other in lines_at[meeting] if other in dug]:
                at, part, gap_m = foot(lines[line], meetings[meeting])
                root_m = float(np.interp(part, (0, 1), lines[line].chainage_m[at : at + 2]))
                gap_m += min(foot(lines[other], meetings[meeting])[2] for other in met)
                ways_in.append((round(gap_m, 2), met[0], root_m, met))
            for other in lines_at[meeting]:
                if other not in dug:
                    heapq.heappush(queue, (False, other))
        dug.add(line)
        if from_starts:
            ways_in = [way for way in ways_in if way[2] < reach_m[2 * line]] or ways_in
        yield line, *(min(ways_in)[2:] if ways_in else (0.0, []))
