"""Beliefs and the truth, in the form that the map in the browser draws.

Ids are text, because JavaScript's numbers lose the low digits of large ones. Arrays are little-endian bytes,
which JSON carries as base64. Every point has three coordinates.
"""

from collections.abc import Mapping, Sequence
from functools import cached_property

import msgspec
import numpy as np
from scipy.special import chdtri

from driftmap.fleet.folders.shifts import FurtherShift, today
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.errors import InputError
from driftmap.model.source import Source, Truth
from driftmap.world import Shift

PATH_POINTS = 20_000  # In all the robots' paths together.
_UPPER = np.triu_indices(3)


class Frame(msgspec.Struct):
    """Things can be drawn together if their `space` is the same.

    A local frame is a space of its own, unless the truth says where its origin is in the mine.
    """

    name: str
    space: str


class Marks(msgspec.Struct):
    """Landmarks, or the positions along a path."""

    ids: list[str]
    dimension: int
    frames: list[Frame]
    frame_of: bytes  # uint32
    positions: bytes  # float64
    shapes: bytes  # float32: xx, xy, xz, yy, yz, zz of S, where the 95% region is dᵀ S⁻¹ d ≤ 1.
    errors: bytes  # float32: d for the truth, then dᵀ S⁻¹ d; NaN if it is unknown. Empty if all are.
    stated: bytes  # float64 positions in their own frames. Empty unless a frame was moved to be drawn.
    disputed: list[int]  # Rows.
    sighted_s: bytes = b""  # float64: when a landmark was last sighted; NaN if that is unknown.

    def errors_m(self) -> Floats:
        """From the truth. Empty if none is known."""
        return np.linalg.norm(np.frombuffer(self.errors, "<f4").reshape(-1, 4)[:, :3].astype(float), axis=1)

    def sigmas_m(self) -> Floats:
        """The root of each covariance's trace."""
        traces = np.frombuffer(self.shapes, "<f4").reshape(-1, 6)[:, _UPPER[0] == _UPPER[1]].sum(axis=1)
        return np.sqrt(traces.astype(float) / chdtri(self.dimension, 0.05))

    def radii_m(self) -> Floats:
        """The longest of each 95% region."""
        shapes = np.zeros((len(self.ids), 3, 3))
        shapes[:, *_UPPER] = np.frombuffer(self.shapes, "<f4").reshape(-1, 6)
        return np.sqrt(np.linalg.eigvalsh(shapes, UPLO="U")[:, -1])


class Level(msgspec.Struct):
    """Heights."""

    middle: float
    low: float
    high: float


class Ground(msgspec.Struct):
    """What is known of the mine apart from any robot's belief."""

    tunnels: list[bytes]  # float64 centre lines.
    landmarks: bytes  # float64 true positions.
    levels: list[Level]  # Empty unless the mine was generated.


def packed(points: Floats) -> bytes:
    return _spatial(points).astype("<f8").tobytes()


def path_share(robots: int) -> int:
    """How many of each robot's poses to draw."""
    return max(PATH_POINTS // robots, 20)


class Drawer:
    """Draws the answers of robots that were fed from `source`."""

    def __init__(self, source: Source) -> None:
        self._source = source
        self._shift = shift if isinstance(shift := today(source), Shift) else None

    def ground(self) -> Ground:
        tunnels = self._shift.centre_lines() if self._shift else []
        places = np.array([[*place, 0.0, 0.0, 0.0][:3] for place in self._truth.landmarks.values()])
        levels = [Level(*heights) for heights in self._shift.levels()] if self._shift else []
        return Ground([packed(line) for line in tunnels], packed(places.reshape(-1, 3)), levels)

    def landmarks(self, estimates: Estimates) -> Marks:
        dim, ids, truth = estimates.means.shape[1], estimates.ids.tolist(), self._truth
        places = (_looked_up(known, ids, dim) for known in (truth.landmarks, truth.second_places))
        return self._marks(estimates, dim, *places)

    def path(self, robot: int, poses: Estimates, most: int) -> Marks:
        """At most `most` of the poses, evenly spread, the first and the last among them."""
        keep = np.zeros(len(poses.ids), dtype=bool)
        keep[np.linspace(0, len(keep) - 1, min(most, len(keep))).astype(int)] = True
        poses, dim = poses.where(keep), 3 if poses.means.shape[1] == GROUPS[3].size else 2
        return self._marks(poses, dim, self._true_poses(robot, poses.ids.tolist(), dim)[:, :dim])

    @cached_property
    def _truth(self) -> Truth:
        """A scenario's true poses are many, so they are worked out as they are needed."""
        try:
            return self._source.truth([] if self._shift else None) or Truth()
        except InputError:
            return Truth()  # It is for the audit to complain of this; a map can be drawn without it.

    def _true_poses(self, robot: int, poses: Sequence[int], dim: int) -> Floats:
        if (
            self._shift
            and poses
            and robot < self._shift.scenario.robots
            and dim == self._shift.scenario.dimension
        ):
            return (self._source if isinstance(self._source, FurtherShift) else self._shift).true_poses(
                robot, poses
            )
        return _looked_up(self._truth.poses.get(robot, {}), poses, GROUPS[dim].size)

    def _true_origin(self, frame: str, dim: int) -> Floats | None:
        kind, *numbers = frame.split(":")
        if kind != "robot" or len(numbers) != 2 or not all(map(str.isdecimal, numbers)):
            return None
        (origin,) = self._true_poses(int(numbers[0]), [int(numbers[1])], dim)
        return origin if np.isfinite(origin).all() else None

    def _marks(self, estimates: Estimates, dim: int, truths: Floats, seconds: Floats | None = None) -> Marks:
        """A tag that has a second true place is scored against the nearer."""
        names, frame_of = np.unique(np.array(estimates.frames, dtype=str), return_inverse=True)
        means = estimates.means[:, :dim].copy()
        shapes = estimates.covariances[:, :dim, :dim] * chdtri(dim, 0.05)
        frames, errors = [], np.full((len(means), 4), np.nan)
        for number, name in enumerate(names.tolist()):
            rows, origin = frame_of == number, self._true_origin(name, dim)
            if origin is not None:
                turn = GROUPS[dim].rotation(origin)
                means[rows] = GROUPS[dim].from_local(origin, means[rows])
                shapes[rows] = turn @ shapes[rows] @ turn.T
            frames.append(Frame(name, name if origin is None else MINE_FRAME))
            if frames[-1].space == MINE_FRAME:
                gaps = truths[rows] - means[rows]
                others = gaps if seconds is None else seconds[rows] - means[rows]
                is_nearer = np.linalg.norm(others, axis=1) < np.linalg.norm(gaps, axis=1)
                errors[rows] = _errors(np.where(is_nearer[:, None], others, gaps), shapes[rows])
        spatial = np.pad(shapes, ((0, 0), (0, 3 - dim), (0, 3 - dim)))
        return Marks(
            ids=list(map(str, estimates.ids.tolist())),
            dimension=dim,
            frames=frames,
            frame_of=frame_of.astype("<u4").tobytes(),
            positions=packed(means),
            shapes=spatial[:, *_UPPER].astype("<f4").tobytes(),
            errors=b"" if np.isnan(errors[:, 3]).all() else errors.astype("<f4").tobytes(),
            stated=packed(estimates.means[:, :dim]) if any(f.name != f.space for f in frames) else b"",
            disputed=np.flatnonzero(np.isin(estimates.ids, estimates.disputed)).tolist(),
        )


def _errors(gaps: Floats, shapes: Floats) -> Floats:
    # A frame's origin has no uncertainty at all; a nanometre of it keeps the division finite.
    regular = shapes + 1e-18 * np.eye(gaps.shape[1])
    reach = np.einsum("ni,nij,nj->n", gaps, np.linalg.pinv(regular, hermitian=True), gaps)
    return np.column_stack([_spatial(gaps), reach])


def _looked_up(known: Mapping[int, list[float]], ids: Sequence[int], size: int) -> Floats:
    unknown = [np.nan] * size
    rows = [row if len(row := known.get(each, unknown)) == size else unknown for each in ids]
    return np.array(rows, dtype=float).reshape(-1, size)


def _spatial(points: Floats) -> Floats:
    return np.pad(points[:, :3], ((0, 0), (0, max(3 - points.shape[1], 0))))
