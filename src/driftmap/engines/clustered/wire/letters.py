"""What the two owners of a pulled closure tell each other. A letter is a list of these items."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache

import msgspec
import numpy as np

from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.messages import MAX_LETTER_BYTES

MAX_END_BYTES = MAX_LETTER_BYTES - 50
_POINT_STEP_M = 2.0**-12
_GAIN_STEP = 2.0**-11  # For position. A landmark turns a pose several times less than it moves it.
_VECTOR_BITS = 8


class Says(IntEnum):
    ASK = 0  # To the pose's owner: describe this end of my closure `seq`.
    END = 1  # The answer; empty, then or later, if the closure must be promoted.
    FORCE = 2  # To the pose's owner: my closure now pulls on it like this.
    SHIFT = 3  # The answer: the pose's other closures move it this far.


class Item(msgspec.Struct, array_like=True, omit_defaults=True, frozen=True, gc=False):
    says: Says
    seq: int  # Of the closure, in its owner's log.
    number: int = 0  # ASK and FORCE: the pose. SHIFT: counts the answers to one round.
    data: bytes = b""
    round: int = 0  # Counts a closure's forces, so that the newest replaces the rest in any order.


def pack(dim: int, items: Iterable[Item]) -> Iterator[bytes]:
    """As few letter bodies as hold the items."""
    parts: list[msgspec.Raw] = []
    size = 0
    for item in items:
        part = msgspec.msgpack.encode(item)
        if size + len(part) > MAX_LETTER_BYTES - 4:
            yield bytes([dim]) + msgspec.msgpack.encode(parts)
            parts, size = [], 0
        parts.append(msgspec.Raw(part))
        size += len(part)
    if parts:
        yield bytes([dim]) + msgspec.msgpack.encode(parts)


def unpack(body: bytes) -> tuple[int, list[Item]]:
    return body[0], msgspec.msgpack.decode(body[1:], type=list[Item])


@dataclass(frozen=True)
class End:
    """A pose given the landmarks: it moves by gain · (how far they seem from `points`) + noise(spread)."""

    landmarks: Ints
    points: Floats  # In the pose's own frame.
    gain: Floats  # (dof, points.size)
    spread: Floats


def _gain_steps(group: Group) -> Floats:
    return np.array([_GAIN_STEP] * group.dim + [_GAIN_STEP / 4] * (group.dof - group.dim))[:, None]


def encode_end(group: Group, end: End) -> bytes:
    out = Writer()
    out.ids(end.landmarks)
    out.rounded(end.points, _POINT_STEP_M)
    out.rounded(end.gain, _gain_steps(group))
    gaussians.write_root(out, np.linalg.cholesky(end.spread, upper=True), bits=4)
    return out.to_bytes()


@lru_cache(maxsize=2048)
def decode_end(group: Group, data: bytes) -> End:
    source = Reader(data)
    landmarks = source.ids()
    points = source.rounded((len(landmarks), group.dim), _POINT_STEP_M)
    gain, root = (
        source.rounded((group.dof, points.size), _gain_steps(group)),
        gaussians.read_root(source, group.dof),
    )
    # After trimming and rounding, the pose must still follow a rigid motion of its landmarks exactly.
    rigid = group.generators(points).reshape(-1, group.dof)
    gain = gain + (np.eye(group.dof) - gain @ rigid) @ np.linalg.pinv(rigid)
    return End(landmarks, points, gain, root.T @ root)


def encode_vector(group: Group, tangent: Floats) -> bytes:
    out = Writer()
    for part in (tangent[: group.dim], tangent[group.dim :]):
        size = np.abs(part).max(keepdims=True)
        out.rounded(part, gaussians.write_steps(out, np.maximum(size, 2.0**-14) * 2.0**-_VECTOR_BITS))
    return out.to_bytes()


def decode_vector(group: Group, data: bytes) -> Floats:
    """No data stands for zero."""
    if not data:
        return np.zeros(group.dof)
    source, sizes = Reader(data), (group.dim, group.dof - group.dim)
    return np.concatenate([source.rounded((size,), gaussians.read_steps(source, 1)) for size in sizes])
