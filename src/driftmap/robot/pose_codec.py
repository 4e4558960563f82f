"""Poses in few bytes, for the radio. Rounding only ever widens a covariance."""

import zlib
from dataclasses import dataclass
from itertools import groupby

import msgspec
import numpy as np

from driftmap.engines.base import Engine
from driftmap.model.answers import require_finite
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates
from driftmap.robot.pose_times import pack_series, unpack_series
from driftmap.robot.queries import PosesQuery

MEAN_STEP = 1e-7  # In metres, radians, or units of a quaternion.


class _Packed(msgspec.Struct, array_like=True):
    count: int
    frame_runs: list[tuple[str, int]]
    differences: bytes  # Of each pose's id and rounded mean from those of the pose before.
    triangles: bytes
    times: bytes = b""


def _by_byte(values: np.ndarray) -> bytes:
    """Like bytes of like numbers side by side, which is what lets them deflate."""
    return np.ascontiguousarray(values).view(np.uint8).T.tobytes()


def _from_bytes(text: bytes, count: int, dtype: str) -> np.ndarray:
    return np.frombuffer(text, np.uint8).reshape(-1, count).T.copy().view(dtype)


def _widened_to_single(covariances: Floats) -> np.ndarray:
    """Single-precision matrices that are at least as wide in every direction.

    Each variance grows by the rounding errors of its row, scaled by the ratios of the sigmas. The difference
    from the original is then diagonally dominant after scaling, so it is positive semidefinite.
    """
    symmetric = (covariances + covariances.swapaxes(1, 2)) / 2
    rounded = symmetric.astype("<f4")
    variances = np.einsum("nii->ni", symmetric)
    sigmas = np.sqrt(np.where(variances > 0, variances, 1.0))
    padded = variances + sigmas * np.einsum("nij,nj->ni", np.abs(rounded - symmetric), 1 / sigmas)
    np.einsum("nii->ni", rounded)[:] = padded * (1 + 2.0**-23)
    return rounded


def pack_poses(poses: Estimates) -> bytes:
    require_finite(poses.means, poses.covariances)
    whole = np.column_stack([poses.ids, np.rint(poses.means / MEAN_STEP).astype(np.int64)])
    rows, columns = np.triu_indices(poses.covariances.shape[1])
    packed = _Packed(
        len(poses.ids),
        [(frame, len(list(run))) for frame, run in groupby(poses.frames)],
        _by_byte(np.diff(whole, axis=0, prepend=0).astype("<i8")),
        _by_byte(_widened_to_single(poses.covariances)[:, rows, columns]),
        b"" if poses.times is None else pack_series(poses.times),
    )
    return zlib.compress(msgspec.msgpack.encode(packed))


def unpack_poses(text: bytes) -> Estimates:
    """Raises `ValueError` if the bytes are not from `pack_poses`."""
    try:
        packed = msgspec.msgpack.decode(zlib.decompressobj().decompress(text, 2**24), type=_Packed)
        times = unpack_series(packed.times).view(np.float64) if packed.count and packed.times else None
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from None
    if not packed.count:
        return Estimates.empty()
    whole = np.cumsum(_from_bytes(packed.differences, packed.count, "<i8"), axis=0)
    triangles = _from_bytes(packed.triangles, packed.count, "<f4")
    dof = 3 if triangles.shape[1] == 6 else 6
    rows, columns = np.triu_indices(dof)
    covariances = np.empty((packed.count, dof, dof))
    covariances[:, rows, columns] = covariances[:, columns, rows] = triangles
    lengths = [length for _, length in packed.frame_runs]
    if sum(lengths) != packed.count or min(lengths) < 1:
        raise ValueError("the frames don't match the poses")
    if times is not None and len(times) != packed.count:
        raise ValueError("the times don't match the poses")
    frames = [frame for frame, length in packed.frame_runs for _ in range(length)]
    return Estimates(whole[:, 0], frames, whole[:, 1:] / round(1 / MEAN_STEP), covariances, times=times)


@dataclass(frozen=True)
class PackedPosesQuery(PosesQuery):
    """The same poses, as `pack_poses` writes them."""

    def body(self, engine: Engine, robot: int) -> bytes:
        return pack_poses(engine.poses(self.first, self.last, self.step))
