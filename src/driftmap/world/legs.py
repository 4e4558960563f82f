"""Drawn lines as survey programs leave them: cut into legs, and with heights missing."""

from collections.abc import Iterator

import numpy as np
from scipy.sparse import csc_array, eye_array
from scipy.sparse.linalg import spsolve
from scipy.spatial import KDTree

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.world.layout import Tunnel

SNAP_M = 1.0  # A vertex this close to another line joins it.
SAMPLE_M = 0.5
CORNER_RAD = np.pi / 3  # Where one line follows another at a sharper turn, robots stop to turn.
_FIRM, _FAINT = 100.0, 1e-8  # The weights of a junction, and of the nearest height.


def sampled(line: Tunnel) -> Floats:
    return line.points_at(np.linspace(0, end_m := line.chainage_m[-1], 2 + int(end_m / SAMPLE_M)))


def ends_of(lines: list[Tunnel]) -> Floats:
    """Number 2 · line is its start, and the next its end."""
    return np.concatenate([line.points[[0, -1]] for line in lines])


def reaches_m(legs: list[Tunnel]) -> Floats:
    """For each end, how near another must be to follow it. A short leg must not reach past the next."""
    return np.repeat([min(SNAP_M, leg.chainage_m[-1] / 3) for leg in legs], 2)


def is_corner(before: Tunnel, after: Tunnel, least_rad: float = CORNER_RAD) -> bool:
    end_m = before.chainage_m[-1]
    (arriving,) = np.diff(before.points_at(np.array([end_m - SAMPLE_M, end_m])), axis=0)
    (leaving,) = np.diff(after.points_at(np.array([0.0, SAMPLE_M])), axis=0)
    return bool(arriving @ leaving < np.cos(least_rad) * np.linalg.norm(arriving) * np.linalg.norm(leaving))


def chained(legs: list[Tunnel]) -> list[Tunnel]:
    """Legs that follow each other as one line, whatever their order and direction. The portal stays first."""
    ends, reach_m = ends_of(legs), reaches_m(legs)
    near = [set(each) for each in KDTree(ends).query_ball_point(ends, reach_m)]

    def from_end(end: int) -> Tunnel:
        return Tunnel(legs[end // 2].points[:: -1 if end % 2 else 1], legs[end // 2].haulage)

    def onward(end: int) -> list[Floats]:
        """The points beyond that end."""
        parts = []
        while len(near[end]) == 2 and 0 not in near[end]:
            (start,) = near[end] - {end}
            before, after = from_end(end ^ 1), from_end(start)
            is_through = near[start] == near[end] and before.haulage == after.haulage
            if start // 2 in used or not is_through or is_corner(before, after):
                break
            used.add(start // 2)
            parts.append(after.points[1:])
            end = start ^ 1
        return parts

    lines, used = [], set[int]()
    for number, leg in enumerate(legs):
        if number not in used:
            used.add(number)
            ahead, behind = onward(2 * number + 1), [part[::-1] for part in onward(2 * number)[::-1]]
            lines.append(Tunnel(np.vstack([*behind, leg.points, *ahead]), leg.haulage))
    return lines


def with_heights(lines: list[Tunnel]) -> list[Tunnel]:
    """Heights that are NaN make the evenest grades that still join the lines which meet in plan."""
    points, sizes = np.concatenate([line.points for line in lines]), [len(line.points) for line in lines]
    if (missing := np.isnan(heights := points[:, 2])).all() or not missing.any():
        return [Tunnel(np.nan_to_num(line.points), line.haulage) for line in lines]
    owner, plan = np.repeat(np.arange(len(lines)), sizes), points[:, :2]
    legs = np.flatnonzero(np.diff(owner) == 0)
    weights = np.maximum(np.linalg.norm(plan[legs + 1] - plan[legs], axis=1), SAMPLE_M) ** -0.5
    # Each term is a weight times the height of a vertex above a point that is part of the way along a leg.
    terms = [*zip(weights, legs + 1, legs, 0.0 * weights, strict=True), *_joins(lines, owner, missing)]
    weight, vertex, leg, part = map(np.array, zip(*terms, strict=True))
    entries, columns = np.r_[weight, weight * (part - 1), -weight * part], np.r_[vertex, leg, leg + 1]
    rows = csc_array((entries, (np.tile(np.arange(len(terms)), 3), columns)), shape=(len(terms), len(plan)))
    free, known = rows[:, missing], heights[~missing]
    nearest = known[KDTree(plan[~missing]).query(plan[missing])[1]]  # For a line that meets none.
    normal = (free.T @ free + _FAINT * eye_array(len(nearest))).tocsc()
    heights[missing] = spsolve(normal, _FAINT * nearest - free.T @ (rows[:, ~missing] @ known))
    pieces = np.split(points, np.cumsum(sizes)[:-1])
    return [Tunnel(piece, line.haulage) for piece, line in zip(pieces, lines, strict=True)]


def _joins(lines: list[Tunnel], owner: Ints, missing: Bools) -> Iterator[tuple[float, int, int, float]]:
    """Between two heights of its own, what a line meets in plan may be on another level."""
    flat = [Tunnel(np.c_[line.points[:, :2], np.zeros(len(line.points))]) for line in lines]
    samples, firsts = list(map(sampled, flat)), np.searchsorted(owner, np.arange(len(lines)))
    sample_owner = np.repeat(np.arange(len(lines)), list(map(len, samples)))
    tree, known_of = KDTree(np.concatenate(samples)), np.split(~missing, firsts[1:])
    for line, known in enumerate(known_of):
        is_held = np.maximum.accumulate(known) & np.maximum.accumulate(known[::-1])[::-1]
        for at in {0, len(known) - 1, *np.flatnonzero(~is_held).tolist()}:
            spot = flat[line].points[at]
            others = set(sample_owner[tree.query_ball_point(spot, SNAP_M)].tolist()) - {line}
            lacking = [other for other in others if not known_of[other].any()]
            whole = sorted(others.difference(lacking))[: int(not is_held[at])]  # One level, of any number.
            for other in lacking + whole:
                leg, part, _ = foot(flat[other], spot)
                yield _FIRM, firsts[line] + at, firsts[other] + leg, part


def foot(line: Tunnel, spot: Floats) -> tuple[int, float, float]:
    """Of the line's nearest point: after which vertex it is, what part of the way on, and how far off."""
    starts, steps = line.points[:-1], np.diff(line.points, axis=0)
    parts = np.clip(((spot - starts) * steps).sum(axis=1) / np.maximum((steps**2).sum(axis=1), 1e-18), 0, 1)
    gaps_m = np.linalg.norm(starts + parts[:, None] * steps - spot, axis=1)
    at = int(gaps_m.round(6).argmin())
    return at, float(parts[at]), float(gaps_m[at])
