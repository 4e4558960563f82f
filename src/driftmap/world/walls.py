"""The walls of drawn tunnels: each stands upright, at half the tunnel's width from its centre line."""

from collections.abc import Sequence
from itertools import chain
from os import PathLike
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError
from driftmap.world.centre_lines import LEVELS_APART_M, read_widths
from driftmap.world.legs import SNAP_M

_PIECE_M = 2.0


def densified(line: Floats, step_m: float) -> Floats:
    """With every vertex, and points between them that are no further apart than that."""
    counts = np.ceil(np.linalg.norm(np.diff(line, axis=0), axis=1) / step_m).astype(np.int64)
    legs = (np.linspace(a, b, n, endpoint=False) for a, b, n in zip(line, line[1:], counts, strict=False))
    return np.vstack([*legs, line[-1:]])


class Room(NamedTuple):
    """For each of some points, on the side where there is least."""

    wall_m: Floats  # To the wall. It is negative in the rock, and minus infinity on no level at all.
    error_m: Floats  # How far the point's error may reach that way.


class Walls:
    """A line's free end is a face, but for the portal, where the first line starts."""

    def __init__(self, lines: Sequence[Floats], widths_m: Sequence[float]) -> None:
        dense = [densified(line, _PIECE_M) for line in lines]
        owners = np.repeat(np.arange(len(dense)), [len(line) - 1 for line in dense])
        starts, steps = np.vstack([x[:-1] for x in dense]), np.vstack([np.diff(x, axis=0) for x in dense])
        lengths_m = np.linalg.norm(steps[:, :2], axis=1)
        if not (driven := lengths_m > 1e-6).any():
            raise InputError("the drawing has only shafts")
        owners, self._starts, self._steps = owners[driven], starts[driven], steps[driven]
        self._lengths_m, self._halves_m = lengths_m[driven], np.array(widths_m)[owners] / 2
        self._ways = self._steps[:, :2] / self._lengths_m[:, None]
        self._tree = KDTree((self._starts + self._steps / 2)[:, :2])
        self._faces_m = self._faces(owners)

    @classmethod
    def read(cls, path: str | PathLike[str], width_m: float | None = None) -> "Walls":
        """From GeoJSON centre lines. `width_m` is for those that have no property of that name."""
        return cls(*read_widths(Path(path), width_m))

    def room(self, points: Floats, ellipses: Floats | None = None) -> Room:
        """`ellipses` bound the points' errors in plan, each as the matrix E of xᵀ E⁻¹ x ≤ 1."""
        at, piece, along_m = self._pairs(points)
        ways, lengths_m = self._ways[piece], self._lengths_m[piece]
        offsets = points[at, :2] - self._starts[piece, :2] - ways * along_m.clip(0, lengths_m)[:, None]
        aside_m = np.linalg.norm(offsets, axis=1)
        shapes = np.zeros((len(at), 2, 2)) if ellipses is None else ellipses[at]
        ahead_m, across_m, out_m = (
            np.sqrt(np.einsum("ni,nij,nj->n", way, shapes, way))
            for way in (ways, ways[:, ::-1] * [-1, 1], offsets / np.maximum(aside_m, 1e-6)[:, None])
        )
        side = self._halves_m[piece] - aside_m, np.maximum(across_m, out_m)
        face = (self._faces_m[piece] + np.c_[along_m, lengths_m - along_m]).min(axis=1), ahead_m
        wall_m, error_m = np.where(side[0] - side[1] <= face[0] - face[1], side, face)
        room, order = Room(np.full(len(points), -np.inf), np.zeros(len(points))), np.argsort(error_m - wall_m)
        inside, best = np.unique(at[order], return_index=True)  # Where tunnels meet, the roomiest counts.
        room.wall_m[inside], room.error_m[inside] = wall_m[order[best]], error_m[order[best]]
        return room

    def on_the_floor(self, points: Floats) -> Floats:
        """Gives points in plan the heights of their tunnel. One in the rock takes the nearest line's."""
        at, piece, along_m = self._pairs(points)
        feet = (
            self._starts[piece] + self._steps[piece] * (along_m / self._lengths_m[piece]).clip(0, 1)[:, None]
        )
        inside = np.linalg.norm(points[at, :2] - feet[:, :2], axis=1) < self._halves_m[piece]
        low, high = np.full(len(points), np.inf), np.full(len(points), -np.inf)
        np.minimum.at(low, at[inside], feet[inside, 2])
        np.maximum.at(high, at[inside], feet[inside, 2])
        if (high - low).max() > LEVELS_APART_M:
            x, y, *_ = points[(high - low).argmax()]
            raise InputError(f"at {x:.1f}, {y:.1f} there are two levels, so the route needs heights")
        return np.c_[points, np.where(np.isfinite(low), low, self._starts[self._tree.query(points)[1], 2])]

    def _pairs(self, points: Floats) -> tuple[Ints, Ints, Floats]:
        """Each point with each piece of line near it on its level, and how far along that piece it lies."""
        near = self._tree.query_ball_point(points[:, :2], 2 * self._halves_m.max() + _PIECE_M)
        at = np.repeat(np.arange(len(points)), [*map(len, near)])
        piece = np.fromiter(chain.from_iterable(near), np.int64, len(at))
        along_m = np.einsum("ni,ni->n", points[at, :2] - self._starts[piece, :2], self._ways[piece])
        if points.shape[1] == 2:
            return at, piece, along_m
        floors = self._starts[piece, 2] + self._steps[piece, 2] * (along_m / self._lengths_m[piece]).clip(
            0, 1
        )
        is_level = np.abs(points[at, 2] - floors) < LEVELS_APART_M
        return at[is_level], piece[is_level], along_m[is_level]

    def _faces(self, owners: Ints) -> Floats:
        """For each piece: how far before its start, and beyond its end, its line ends at a face."""
        firsts = np.flatnonzero(np.diff(owners, prepend=-1))
        lasts, until_m = np.append(firsts[1:], len(owners)) - 1, self._lengths_m.cumsum()
        line, since_m = firsts.searchsorted(np.arange(len(owners)), "right") - 1, until_m - self._lengths_m
        faces_m = np.c_[since_m - since_m[firsts][line], until_m[lasts][line] - until_m]
        for side, ends in enumerate([self._starts[firsts], (self._starts + self._steps)[lasts]]):
            at, piece, along_m = self._pairs(ends)
            feet = (
                self._starts[piece, :2] + self._ways[piece] * along_m.clip(0, self._lengths_m[piece])[:, None]
            )
            meets = np.linalg.norm(ends[at, :2] - feet, axis=1) <= SNAP_M
            meets &= (line[piece] != at) | (faces_m[piece, side] > 4 * SNAP_M)
            faces_m[np.isin(line, at[meets]), side] = np.inf
        faces_m[line == 0, 0] = np.inf
        return faces_m
