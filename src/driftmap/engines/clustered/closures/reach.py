"""How a force on one pose moves the poses around it, kept so that the window is never needed again.

A reach is the pose's covariance with its neighbours, given the shared variables, as a broken line. That takes
a dozen corners where the path is well held, and more where it is loose or turns.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np

from driftmap.engines.clustered.closures.book import Load
from driftmap.engines.clustered.wire import letters
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled

# Where landmarks hold a path, a pose's hold on the next fades over about 17 of them. Where only one is in
# view, as at a tunnel's blind end, it takes several times as long.
MARGIN_POSES, WIDE_MARGIN_POSES = 100, 400
# How far the line may stray, as a share of the pose's variance. A looser pose moves further, so it gets less.
_TOLERANCE, _FINEST_TOLERANCE = 0.025, 0.006
_USUAL_SIGMA_M, _USUAL_SIGMA_RAD = 0.007, 0.0016


@cache
def _head(dof: int) -> np.dtype[np.void]:
    return np.dtype([("place", "<i8"), ("pinned", "?"), ("scale", "<f4"), ("sigmas", "<f4", dof)])


@cache
def _corner(dof: int) -> np.dtype[np.void]:
    return np.dtype([("offset", "<i2"), ("shares", "i1", (dof, dof))])


def encode(place: int, column: Floats, at: int, sigmas: Floats, dim: int, pinned: bool) -> bytes:
    """`column` is the covariance of some consecutive poses with the one `at`, and is zero beyond them.

    `place` counts that pose among all of the robot's.
    """
    shares, dof = column / np.outer(sigmas, sigmas), len(sigmas)
    looseness = max(sigmas[:dim].max() / _USUAL_SIGMA_M, sigmas[dim:].max() / _USUAL_SIGMA_RAD, 1.0)
    tolerance = max(_TOLERANCE / looseness**2, _FINEST_TOLERANCE)
    kept = np.flatnonzero(_corners(shares.reshape(len(shares), -1), at, tolerance))
    scale, corners = max(np.abs(shares).max(), 1e-9) / 127, np.empty(len(kept), dtype=_corner(dof))
    corners["offset"], corners["shares"] = kept - at, np.rint(shares[kept] / scale)
    return np.array((place, pinned, scale, sigmas), dtype=_head(dof)).tobytes() + corners.tobytes()


def span(dof: int, load: Load) -> tuple[int, int]:
    """The first and last places that a load's force moves."""
    place = int.from_bytes(load.reach[:8], "little")
    offsets = np.frombuffer(load.reach, dtype=_corner(dof), offset=_head(dof).itemsize)["offset"]
    return place + int(offsets[0]), place + int(offsets[-1])


class Reaches:
    """Those of some described ends."""

    def __init__(self, dof: int, loads: Sequence[Load]) -> None:
        size = _head(dof).itemsize
        heads = np.frombuffer(b"".join([load.reach[:size] for load in loads]), dtype=_head(dof))
        corners = np.frombuffer(b"".join([load.reach[size:] for load in loads]), dtype=_corner(dof))
        counts = np.array([len(load.reach) - size for load in loads]) // corners.itemsize
        self.places: Ints = heads["place"].astype(np.int64)
        self.sigmas: Floats = heads["sigmas"].astype(np.float64)
        self.pinned = heads["pinned"]
        self._stops, of_load = counts.cumsum(), np.arange(len(loads)).repeat(counts)
        self._knots, self._centres = self.places[of_load] + corners["offset"], corners["offset"] == 0
        self._shares = corners["shares"] * heads["scale"].astype(np.float64)[of_load, None, None]
        forces = letters.decode_vectors(dof, [load.force for load in loads]) * self.sigmas
        self._moves = np.einsum("nij,nj->ni", self._shares, forces[of_load]) * self.sigmas[of_load]

    def moves(self, places: Ints) -> Floats:
        """How far all the forces move those poses."""
        return _summed(self._stops, self._knots, self._moves, places)

    def shifts(self) -> Floats:
        """How far the other forces move each end."""
        return self.moves(self.places) - self._moves[self._centres]

    def correlations(self, place: int) -> Floats:
        """How closely each end follows that pose."""
        sizes = np.abs(self._shares).max(axis=(1, 2))
        lines = zip(np.split(self._knots, self._stops[:-1]), np.split(sizes, self._stops[:-1]), strict=True)
        return np.array([np.interp(place, knots, values, 0, 0) for knots, values in lines])


@compiled
def _corners(values: Floats, at: int, tolerance: float) -> Bools:
    """Rows between which straight lines stay within the tolerance: outwards from `at`, and far apart."""
    kept = np.zeros(len(values), dtype=np.bool_)
    kept[at] = True
    for way in (-1, 1):
        corner, last = at, len(values) - 1 if way > 0 else 0
        while corner != last:
            # The slopes from the corner that pass near enough to every row so far.
            least, most = np.full(values.shape[1], -np.inf), np.full(values.shape[1], np.inf)
            steps, fits = 0, True
            while fits and corner + way * steps != last:
                for j in range(values.shape[1]):
                    rise = values[corner + way * (steps + 1), j] - values[corner, j]
                    fits &= least[j] <= rise / (steps + 1) <= most[j]
                    least[j] = max(least[j], (rise - tolerance) / (steps + 1))
                    most[j] = min(most[j], (rise + tolerance) / (steps + 1))
                steps += fits or not steps
            corner += way * steps
            kept[corner] = True
    return kept


@compiled
def _summed(stops: Ints, knots: Ints, values: Floats, places: Ints) -> Floats:
    """The sum at each place of broken lines, which are zero beyond their ends."""
    total, start = np.zeros((len(places), values.shape[1])), 0
    for stop in stops:
        for i, place in enumerate(places):
            if knots[start] <= place <= knots[stop - 1]:
                k = start
                while knots[k] < place:
                    k += 1
                before = max(k - 1, start)
                back = (knots[k] - place) / max(knots[k] - knots[before], 1)
                for j in range(values.shape[1]):
                    total[i, j] += back * values[before, j] + (1 - back) * values[k, j]
        start = stop
    return total
