"""Its notes. Only the forces of closures on the robot's own poses are worth keeping: no record has them."""

import re
from collections.abc import Iterator, Mapping

import msgspec
import numpy as np

from driftmap.engines.clustered.recovery.retained_records import NOTE as RETAINED_NOTE
from driftmap.engines.clustered.recovery.retained_records import key_of
from driftmap.engines.clustered.wire import retained_records
from driftmap.upgrade.release_0_2.pulls import NOTE, Load
from driftmap.upgrade.release_0_2.records import TOPICS, converted

_KEYS = re.compile(rb"[rv]|k.{4}|[Pl].{8}", re.DOTALL)
_FORCES_NOTE = b"forces of 0.2"  # Of releases 0.3 and 0.4, which also noted its records as retained records.

_Row = tuple[int, int, int, bytes]  # The closure's owner and seq, the own pose, and the force.


def converted_notes(robot: int, notes: Mapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    change: dict[bytes, bytes | None] = {key: None for key in notes if _KEYS.fullmatch(key)}
    rows = [row for key in change if key[:1] == b"k" for row in _rows(robot, notes[key]) if row[3]]
    if _FORCES_NOTE in notes:
        rows += msgspec.msgpack.decode(notes[_FORCES_NOTE], type=list[_Row])
        change[_FORCES_NOTE] = None
    if rows:
        change[NOTE] = msgspec.msgpack.encode([Load(*row[:3], _force_of(row[3])) for row in rows])
    for key in (key for key in notes if key.startswith(RETAINED_NOTE)):
        if (old := retained_records.from_bytes(notes[key])).topic in TOPICS:
            change |= {key: None, key_of(retained := converted(old)): retained_records.to_bytes(retained)}
    return change


def _force_of(noted: bytes) -> list[float]:
    """They are the upper halves of 32-bit floats."""
    return list((np.frombuffer(noted, "<u2").astype("<u4") << 16).view("<f4").tolist())


def _rows(robot: int, page: bytes) -> Iterator[_Row]:
    _, own, others, *_ = msgspec.msgpack.decode(page)
    for _, (pose, _, force, *_), (_, seq, *_), *_ in own:
        yield robot, seq, pose, force
    for owner, seq, (pose, _, force, *_), *_ in others:
        yield owner, seq, pose, force
