"""What loopy robots send each other. A landmark's message takes 48 bytes in the plane, and a pose's 80."""

from dataclasses import dataclass
from enum import IntEnum

import msgspec
import numpy as np

from driftmap.gaussian.message import PoseKey
from driftmap.model.arrays import Bools, Floats, Ints


class Topic(IntEnum):
    """The engine's records."""

    LANDMARKS = 0  # `Packed` messages to a bundle of landmarks, under the bundle's number.
    SURVEY = 1  # A `Packed` survey, under its `seq`.
    HEAD = 2  # One `Head`.
    LEFT_OUT = 3  # One `LeftOut`.


class Head(msgspec.Struct, array_like=True, frozen=True):
    """The newest measurement behind a robot's messages."""

    last_seq: int
    taken_s: float


class LeftOut(msgspec.Struct, array_like=True, frozen=True):
    """The `seq` numbers that a robot's messages don't rest on."""

    waiting: list[int] = []
    rejected: list[int] = []


class Packed(msgspec.Struct, array_like=True, frozen=True):
    frame: PoseKey
    mean_size: int
    dof: int
    rows: bytes


class PoseMessages(msgspec.Struct, array_like=True, frozen=True):
    """A letter: messages about poses that all belong to `owner`, who is the sender or the recipient."""

    version: int
    owner: int
    messages: Packed


def _row_type(mean_size: int, dof: int) -> np.dtype:
    return np.dtype([("id", "<i8"), ("mean", "<f8", mean_size), ("upper", "<f8", dof * (dof + 1) // 2)])


def row_bytes(mean_size: int, dof: int) -> int:
    return _row_type(mean_size, dof).itemsize


@dataclass(frozen=True)
class Messages:
    """Gaussians over landmarks or poses in one frame."""

    frame: PoseKey
    ids: Ints
    means: Floats
    precisions: Floats

    def where(self, keep: Bools | Ints | slice) -> "Messages":
        return Messages(self.frame, self.ids[keep], self.means[keep], self.precisions[keep])

    def packed(self) -> Packed:
        shape = self.means.shape[1], self.precisions.shape[1]
        rows = np.empty(len(self.ids), _row_type(*shape))
        rows["id"], rows["mean"] = self.ids, self.means
        rows["upper"] = self.precisions[:, *np.triu_indices(shape[1])]
        return Packed(self.frame, *shape, rows.tobytes())

    @classmethod
    def unpacked(cls, packed: Packed) -> "Messages":
        rows = np.frombuffer(packed.rows, _row_type(packed.mean_size, packed.dof))
        precisions, (i, j) = np.empty((len(rows), packed.dof, packed.dof)), np.triu_indices(packed.dof)
        precisions[:, i, j] = precisions[:, j, i] = rows["upper"]
        return cls(packed.frame, rows["id"].astype(np.int64), rows["mean"].copy(), precisions)


def moved(means: Floats, precisions: Floats, old_means: Floats, old_precisions: Floats) -> Bools:
    """Which messages differ enough to send again: by 1 µm, or by 1% in precision.

    Messages creep, so at 0.1 mm a fleet falls silent while it is still 6 mm from the batch solution.
    """
    scale = np.abs(precisions).max(axis=(1, 2))
    reshaped = np.abs(precisions - old_precisions).max(axis=(1, 2)) > 0.01 * scale
    return reshaped | (np.abs(means - old_means).max(axis=1) > 1e-6)
