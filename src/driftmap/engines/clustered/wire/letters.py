"""What the two owners of a pulled closure tell each other. A letter is a list of these items."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum

import msgspec
import numpy as np

from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.messages import MAX_LETTER_BYTES

MAX_END_BYTES = MAX_LETTER_BYTES - 80
_POINT_STEP_M = 2.0**-12
_GAIN_STEP = 2.0**-11  # For position. A landmark turns a pose several times less than it moves it.
_PIN_STEP = 2.0**-14
_SHARE_STEP = 2.0**-7


class Says(IntEnum):
    FORCE = 0  # To the pose's owner: my closure pulls on it like this. The first asks for the end.
    END = 1  # To the closure's owner: this is the end, and the pose's other closures shift it this far.
    CHECK = 2  # To a robot that has restarted: `number` is a digest of all that we have agreed.
    CHECKED = 3  # The answer: `number` is its own digest.


class Item(msgspec.Struct, array_like=True, omit_defaults=True, frozen=True, gc=False):
    """The whole of one side's state, so that the newest replaces the rest in any order."""

    says: Says
    number: int  # The closure's seq, in its owner's log.
    asks: bool = False  # It will be sent again until it is answered.
    pose: int = 0
    version: int = 0  # Of the sender's state.
    seen: int = 0  # The version of the recipient's state that the sender holds,
    echo: int = 0  # and a checksum of it, since a robot that has lost its notes uses versions again.
    vector: bytes = b""  # The force, or the shift.
    end: bytes | None = None  # Left out once it is known. Empty if the closure must be promoted.


_ENCODER, _DECODER = msgspec.msgpack.Encoder(), msgspec.msgpack.Decoder(list[Item])


def pack(dim: int, items: Iterable[Item]) -> Iterator[bytes]:
    """As few letter bodies as hold the items."""
    parts: list[msgspec.Raw] = []
    size = 0
    for item in items:
        part = _ENCODER.encode(item)
        if size + len(part) > MAX_LETTER_BYTES - 4:
            yield bytes([dim]) + _ENCODER.encode(parts)
            parts, size = [], 0
        parts.append(msgspec.Raw(part))
        size += len(part)
    if parts:
        yield bytes([dim]) + _ENCODER.encode(parts)


def unpack(body: bytes) -> tuple[int, list[Item]]:
    return body[0], _DECODER.decode(body[1:])


@dataclass(frozen=True, slots=True)
class Pin:
    """A pose of the same path that a single measurement holds, and that an end therefore follows."""

    pose: int
    value: Floats  # In the end's frame.
    gain: Floats  # (dof, dof)


@dataclass(frozen=True, slots=True)
class End:
    """A pose given the shared variables around it.

    It moves by gain · (how far the landmarks seem from `points`), likewise for each pin, plus noise(spread).
    """

    landmarks: Ints
    points: Floats  # In the pose's own frame.
    gain: Floats  # (dof, points.size)
    spread: Floats
    pins: tuple[Pin, ...]
    loose_spread: Floats  # Given the landmarks alone.


def _gain_steps(group: Group) -> Floats:
    return np.array([_GAIN_STEP] * group.dim + [_GAIN_STEP / 4] * (group.dof - group.dim))[:, None]


def encode_end(group: Group, end: End) -> bytes:
    out = Writer()
    out.ids(end.landmarks)
    out.rounded(end.points, _POINT_STEP_M)
    out.rounded(end.gain, _gain_steps(group))
    root = gaussians.write_root(out, np.linalg.cholesky(end.loose_spread, upper=True), bits=5)
    if end.pins:
        whiten = np.linalg.inv(root)
        out.rounded(whiten.T @ end.spread @ whiten, _SHARE_STEP)
    for pin in end.pins:
        out.put(pin.pose)
        out.rounded(gaussians.flat_pose(group, pin.value), _PIN_STEP)
        out.rounded(pin.gain, _gain_steps(group))
    return out.to_bytes()


def decode_end(group: Group, data: bytes) -> End:
    source, dof, steps = Reader(data), group.dof, _gain_steps(group)
    landmarks = source.ids()
    points = source.rounded((len(landmarks), group.dim), _POINT_STEP_M)
    gain, root = source.rounded((dof, points.size), steps), gaussians.read_root(source, dof)
    spread = loose_spread = root.T @ root
    if source:
        spread = root.T @ source.rounded((dof, dof), _SHARE_STEP) @ root
    pins = []
    while source:
        pose, value = source.one(), gaussians.pose_from_flat(group, source.rounded((dof,), _PIN_STEP))
        pins.append(Pin(pose, value, source.rounded((dof, dof), steps)))
    return End(landmarks, points, gain, spread, tuple(pins), loose_spread)


def encode_vector(tangent: Floats) -> bytes:
    """The upper halves of 32-bit floats: any size, to one part in 500. No data stands for zero."""
    if not tangent.any():
        return b""
    return ((tangent.astype("<f4").view("<u4") + 0x8000) >> 16).astype("<u2").tobytes()


def decode_vectors(dof: int, vectors: Iterable[bytes]) -> Floats:
    zero = bytes(2 * dof)
    halves = np.frombuffer(b"".join([vector or zero for vector in vectors]), dtype="<u2")
    return (halves.astype("<u4") << 16).view("<f4").astype(np.float64).reshape(-1, dof)
