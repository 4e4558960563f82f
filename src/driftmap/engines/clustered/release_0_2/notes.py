"""Its notes. Only the forces of closures on the robot's own poses are worth keeping: no record has them."""

import re
from collections.abc import Iterator, Mapping, MutableMapping

import msgspec
import numpy as np

from driftmap.model.arrays import Floats

_KEYS = re.compile(rb"[rv]|k.{4}|[Pl].{8}", re.DOTALL)
_FORCES_NOTE = b"forces of 0.2"

_Row = tuple[int, int, int, bytes]  # The closure's owner and seq, the own pose, and the force.


def upgrade_notes(robot: int, notes: MutableMapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    """Replaces them with one note. Returns the same change, for the disk."""
    old = {key: notes.pop(key) for key in list(notes) if _KEYS.fullmatch(key)}
    change: dict[bytes, bytes | None] = dict.fromkeys(old)
    if rows := [row for key, page in old.items() if key[:1] == b"k" for row in _rows(robot, page) if row[3]]:
        change[_FORCES_NOTE] = notes[_FORCES_NOTE] = msgspec.msgpack.encode(rows)
    return change


def noted_forces(notes: Mapping[bytes, bytes]) -> dict[tuple[int, int], tuple[int, bytes]]:
    """By a closure's owner and seq: the own pose, and what `forces_of` reads."""
    rows = msgspec.msgpack.decode(notes[_FORCES_NOTE], type=list[_Row]) if _FORCES_NOTE in notes else []
    return {(owner, seq): (pose, force) for owner, seq, pose, force in rows}


def forces_of(noted: list[bytes]) -> Floats:
    """They are the upper halves of 32-bit floats."""
    halves = np.frombuffer(b"".join(noted), "<u2").reshape(len(noted), -1)
    return (halves.astype("<u4") << 16).view("<f4").astype(np.float64)


def _rows(robot: int, page: bytes) -> Iterator[_Row]:
    _, own, others, *_ = msgspec.msgpack.decode(page)
    for _, (pose, _, force, *_), (_, seq, *_), *_ in own:
        yield robot, seq, pose, force
    for owner, seq, (pose, _, force, *_), *_ in others:
        yield owner, seq, pose, force
