"""The notes that a start of releases up to 0.4 read, and that are now left on the disk as history."""

from collections.abc import Mapping

from driftmap.engines.clustered.recovery.keeping import CUSTODIANS_TURN, key_of
from driftmap.engines.clustered.wire.kept import Copy, encode
from driftmap.engines.clustered.wire.terms import NAME_BYTES
from driftmap.system.history import HISTORY

_SAMPLES = b"samples/"
_WHOLE_TERM = b"kept"  # Of a custodian. Then come a sum's name, and the term's owner and first seq.
_MAX_SEQ = 2**62


def converted(notes: Mapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    change: dict[bytes, bytes | None] = {}
    for key, note in notes.items():
        if key.startswith(_SAMPLES):
            change |= {key: None, HISTORY + key: note}
        elif key.startswith(_WHOLE_TERM):
            rest = key.removeprefix(_WHOLE_TERM)
            owner, first = map(int, rest[NAME_BYTES:].split(b"/"))
            copy = Copy(CUSTODIANS_TURN, owner, first, _MAX_SEQ, [rest[:NAME_BYTES] + note[NAME_BYTES:]])
            change |= {key: None, key_of(copy): encode(copy)}
    return change
