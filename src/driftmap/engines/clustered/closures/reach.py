"""How a force on one pose moves the poses around it, kept so that the window is never needed again.

A reach is the pose's covariance with a few poses on either side, given the shared variables. That fades
smoothly, so straight lines between them are right to about 3% of the largest move.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numba import njit

from driftmap.engines.clustered.closures.book import Load
from driftmap.engines.clustered.wire import letters
from driftmap.model.arrays import Floats, Ints

# Where landmarks hold a path, a pose's hold on the next fades over about 17 of them. Where only one is in
# view, as at a tunnel's blind end, it takes several times as long.
MARGIN_POSES, WIDE_MARGIN_POSES = 100, 400
_ONE_WAY = np.array([2, 5, 10, 18, 32, 56, MARGIN_POSES])
# For a reach of one, two, three and four times the usual length.
_KNOTS = np.rint(_ONE_WAY ** (np.log(MARGIN_POSES * np.arange(1, 5)) / np.log(MARGIN_POSES))[:, None])
_OFFSETS = np.hstack([-_KNOTS[:, ::-1], np.zeros((len(_KNOTS), 1)), _KNOTS]).astype(np.int64)


@cache
def _layout(dof: int) -> np.dtype[np.void]:
    sizes = [("scale", "<f4"), ("sigmas", "<f4", dof), ("shares", "i1", (_OFFSETS.shape[1], dof, dof))]
    return np.dtype([("place", "<i8"), ("span", "<i2", 2), ("stride", "i1"), ("pinned", "?"), *sizes])


def encode(place: int, column: Floats, at: int, sigmas: Floats, length: int, pinned: bool) -> bytes:
    """`column` is the covariance of some consecutive poses with the one `at`, and zero beyond them.

    `place` counts that pose among all of the robot's. It is felt up to `length` poses away.
    """
    stride = min(max(-(-length // MARGIN_POSES), 1), len(_OFFSETS))
    span = max(-at, -stride * MARGIN_POSES), min(len(column) - 1 - at, stride * MARGIN_POSES)
    shares = column[at + _OFFSETS[stride - 1].clip(*span)] / np.outer(sigmas, sigmas)
    scale = max(np.abs(shares).max(), 1e-9) / 127
    fields = place, span, stride, pinned, scale, sigmas, np.rint(shares / scale)
    return np.array(fields, dtype=_layout(len(sigmas))).tobytes()


def is_wide(dof: int, load: Load) -> bool:
    return bool(np.frombuffer(load.reach, dtype=_layout(dof))["stride"][0] > 1)


class Reaches:
    """Those of some described ends."""

    def __init__(self, dof: int, loads: Sequence[Load]) -> None:
        table = np.frombuffer(b"".join([load.reach for load in loads]), dtype=_layout(dof))
        self.places: Ints = table["place"].astype(np.int64)
        self.sigmas: Floats = table["sigmas"].astype(np.float64)
        self.pinned = table["pinned"]
        offsets = _OFFSETS[table["stride"] - 1].clip(table["span"][:, :1], table["span"][:, 1:])
        self._knots = self.places[:, None] + offsets
        self._shares = table["shares"] * table["scale"].astype(np.float64)[:, None, None, None]
        forces = letters.decode_vectors(dof, [load.force for load in loads]) * self.sigmas
        self._moves = np.einsum("nkij,nj->nki", self._shares, forces) * self.sigmas[:, None]

    def moves(self, places: Ints) -> Floats:
        """How far all the forces move those poses."""
        return _summed(self._knots, self._moves, places)

    def shifts(self) -> Floats:
        """How far the other forces move each end."""
        return self.moves(self.places) - self._moves[:, len(_ONE_WAY)]

    def correlations(self, place: int) -> Floats:
        """How closely each end follows that pose."""
        sizes = np.abs(self._shares).max(axis=(2, 3))
        return np.array([np.interp(place, *curve, 0, 0) for curve in zip(self._knots, sizes, strict=True)])


@njit(cache=True, nogil=True)
def _summed(knots: Ints, values: Floats, places: Ints) -> Floats:
    """The sum at each place of broken lines, which are zero beyond their ends."""
    total = np.zeros((len(places), values.shape[2]))
    for line in range(len(knots)):
        for i, place in enumerate(places):
            if knots[line, 0] <= place <= knots[line, -1]:
                k = 1
                while knots[line, k] < place:
                    k += 1
                back = (knots[line, k] - place) / max(knots[line, k] - knots[line, k - 1], 1)
                for j in range(values.shape[2]):
                    total[i, j] += back * values[line, k - 1, j] + (1 - back) * values[line, k, j]
    return total
