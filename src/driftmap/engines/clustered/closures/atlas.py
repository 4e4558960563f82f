"""Roughly where in the mine a closure's end is, by one of the robot's solves.

Two ends with no tag in common are a false closure, or a true one between robots that are blind to each
other's tags. Each robot's belief has its own tags, however new, so neither waits for the other's evidence.
"""

from collections.abc import Iterable
from math import ceil, dist, hypot, log2
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from driftmap.engines.clustered.chain.fit import alignment
from driftmap.engines.clustered.chain.window import Window
from driftmap.engines.clustered.closures.tracks import Vicinity
from driftmap.engines.clustered.contract import Tied
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates

_SIGMAS = 5.0
_CELL_M, _CELLS, _SIZES = 1.0, 2**17, 2**7  # The grid repeats every 131 km, which can only spare a closure.
_SIZES_AN_OCTAVE = 7
UNTIED: Tied = np.empty(0, dtype=np.int64), np.empty(0, dtype=np.int64)


class Disc(NamedTuple):
    """Seen from above, in cells. Its size is a logarithm of its radius."""

    x: int
    y: int
    size: int

    @property
    def number(self) -> int:
        """Never 0."""
        return 1 + (self.x * _CELLS + self.y) * _SIZES + self.size

    @classmethod
    def of(cls, number: int) -> "Disc":
        cell, size = divmod(number - 1, _SIZES)
        return cls(*divmod(cell, _CELLS), size)

    def gap_m(self, other: "Disc") -> float:
        """Negative if they overlap."""
        gaps = ((a - b) % _CELLS for a, b in zip(self[:2], other[:2], strict=True))
        radii = sum(2.0 ** (disc.size / _SIZES_AN_OCTAVE) for disc in (self, other))
        return _CELL_M * (hypot(*(min(gap, _CELLS - gap) for gap in gaps)) - radii)


class Atlas:
    """The tags that one solve had in the mine's frame. It asks for another solve when that is too old."""

    def __init__(self) -> None:
        self._ids: Ints = np.empty(0, dtype=np.int64)
        self._places: Floats = np.empty((0, 2))
        self._radii: Floats = np.empty(0)
        self._tied = UNTIED
        self.is_fresh = False  # The solve is of this step.
        self.is_wanted = False

    def renew(self, tags: Estimates, tied: Tied) -> None:
        tags = tags.where(np.array(tags.frames, dtype=object) == MINE_FRAME)
        self._ids, self._places, self._tied = tags.ids, tags.means, tied
        self._radii = _SIGMAS * np.sqrt(np.einsum("nii->n", tags.covariances))
        self.is_fresh, self.is_wanted = True, False

    def can_tell(self, landmarks: Ints) -> bool:
        """If not, it can in the next step."""
        can = self.is_fresh or bool(np.isin(landmarks, self._ids).any())
        self.is_wanted |= not can
        return can

    def places_of(self, landmarks: Ints) -> Floats | None:
        """None unless it has them all."""
        return (
            self._places[self._ids.searchsorted(landmarks)] if np.isin(landmarks, self._ids).all() else None
        )

    def goes_beyond(self, window: Window) -> bool:
        """Whether the map has a further tag ahead of its last pose, within twice the reach of its own."""
        dim, is_known = window.group.dim, np.isin(window.landmarks, self._ids)
        if is_known.sum() < dim:
            return False
        places = self._places[self._ids.searchsorted(window.landmarks[is_known])]
        turn, shift = alignment(window.points[is_known], places)
        first, last = window.means[[0, -1], :dim] @ turn.T + shift
        others = self._places[~np.isin(self._ids, window.landmarks)] - last
        ahead = np.linalg.norm(others[others @ (last - first) > 0], axis=1)
        return bool((ahead < 2 * np.linalg.norm(places - last, axis=1).max()).any())

    def rules_out(self, landmark: int, others: Ints, offsets: Floats, sigma_m: float) -> bool:
        """Whether each of the others that it has says that the landmark is not that far from it.

        Sums must have led from them to it by this solve. Otherwise a false prior, step or sighting may be
        what kept the two apart.
        """
        is_tied = self._lead_to(landmark, others)
        others, offsets = others[is_tied], offsets[is_tied]
        own = self.around(np.array([landmark]), 0 * offsets[:1], sigma_m) if len(others) else None
        discs = [x for x in map(self.around, others[:, None], offsets[:, None]) if x] if own else []
        return bool(own and len(discs) > 1 and min(map(own.gap_m, discs)) > 0)

    def _lead_to(self, landmark: int, others: Ints) -> Bools:
        """From which of the others a row of sums leads there, each sharing several with the next."""
        (ids, columns), (_, rows) = (np.unique(x, return_inverse=True) for x in self._tied)
        if landmark not in ids:
            return np.zeros(len(others), np.bool_)
        has = csr_array((np.ones(len(rows)), (rows, columns)))
        parts = connected_components(has @ has.T > 1, directed=False)[1][rows]
        return np.isin(others, ids[columns[np.isin(parts, parts[ids[columns] == landmark])]])

    def around(self, landmarks: Ints, offsets: Floats, sigma_m: float = 0.0) -> Disc | None:
        """A disc with the point from which those landmarks are that far, if any is in the mine's frame."""
        if not (is_known := np.isin(landmarks, self._ids)).any():
            return None
        at = self._ids.searchsorted(landmarks[is_known])
        radii = self._radii[at] + np.linalg.norm(offsets[is_known], axis=1) + _SIGMAS * sigma_m
        x, y = (round(metres / _CELL_M) % _CELLS for metres in self._places[at[radii.argmin()], :2].tolist())
        return Disc(x, y, min(ceil(_SIZES_AN_OCTAVE * log2(radii.min() / _CELL_M + 1)), _SIZES - 1))

    def are_apart(self, some: Iterable[Vicinity], others: Iterable[Vicinity], sigma_m: float) -> bool:
        """Whether the pose that is in all of the first is surely not the one that is in all of the others."""
        ours, theirs = (min(filter(None, map(self._ball, x)), default=None) for x in (some, others))
        return bool(ours and theirs and dist(ours[1], theirs[1]) > ours[0] + theirs[0] + _SIGMAS * sigma_m)

    def _ball(self, vicinity: Vicinity) -> tuple[float, list[float]] | None:
        """A radius and a centre. It goes round several tags, since one may have been moved."""
        if len(at := self._ids.searchsorted(vicinity.tags[np.isin(vicinity.tags, self._ids)])) < 2:
            return None
        spans = np.linalg.norm(self._places[at] - self._places[at[0]], axis=1) + self._radii[at]
        return float(spans.max()) + vicinity.radius_m, self._places[at[0]].tolist()

    def ties(self, bodies: list[Ints], some: Ints, others: Ints, dim: int) -> bool:
        """Whether a chain of those rigid bodies joins some landmarks to the others, in the mine's frame."""
        sets, reached = [set(body.tolist()) for body in bodies], set(some.tolist())
        while further := [x for x in sets if len(x & reached) >= dim and not x <= reached]:
            reached.update(*further)
        return len(reached.intersection(others.tolist())) >= dim and not reached.isdisjoint(
            self._ids.tolist()
        )
