"""Where the landmarks are: as the last verdict had them, or as a piece that has come since places them."""

from typing import NamedTuple

import numpy as np

from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints


class Marks(NamedTuple):
    """By slot."""

    points: Floats
    frames: Ints  # The origin's node in the last verdict, or NOWHERE.
    barred: Bools  # Only the judge may add to what holds it.
    first_place: Ints  # Of those whose hub starts with it, or -1.


class Atlas:
    """A landmark keeps its slot for good."""

    def __init__(self, dim: int) -> None:
        self.ids = self._order = self._sorted = np.empty(0, np.int64)
        self.marks = _blank(0, dim)

    def slots(self, ids: Ints) -> Ints:
        at = np.searchsorted(self._sorted, ids)
        if (unknown := np.append(self._sorted, -1)[at] != ids).any():
            new = np.unique(ids[unknown])
            self.ids = np.concatenate([self.ids, new])
            self._order = np.argsort(self.ids, kind="stable")
            self._sorted = self.ids[self._order]
            more = _blank(len(new), self.marks.points.shape[1])
            self.marks = Marks._make(map(np.concatenate, zip(self.marks, more, strict=True)))
            at = np.searchsorted(self._sorted, ids)
        return self._order[at]

    def reset(self, ids: Ints, points: Floats, frames: Ints, barred: Bools) -> None:
        slots = self.slots(ids)
        marks = self.marks
        marks.frames[:], marks.barred[:] = NOWHERE, False
        marks.points[slots], marks.frames[slots], marks.barred[slots] = points, frames, barred


def _blank(count: int, dim: int) -> Marks:
    return Marks(np.zeros((count, dim)), np.full(count, NOWHERE), np.zeros(count, bool), np.full(count, -1))
