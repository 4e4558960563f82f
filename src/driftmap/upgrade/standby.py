"""The standby's note of release 0.6, which listed the evidence row by row. That is now packed."""

from collections.abc import Mapping

import msgspec
import numpy as np

from driftmap.engines.clustered.recovery.standby import NOTE
from driftmap.engines.clustered.wire.packed_rows import pack

_BINARY = b"\xc4\xc5\xc6"  # How bytes begin in MessagePack.


def converted(notes: Mapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    change: dict[bytes, bytes | None] = {}
    for key in (key for key in notes if key.startswith(NOTE)):
        stock, used, *rest = msgspec.msgpack.decode(notes[key], type=list[msgspec.Raw])
        if memoryview(used)[0] not in _BINARY:
            rows = np.array(msgspec.msgpack.decode(used), dtype=np.int64).reshape(-1, 3)
            change[key] = msgspec.msgpack.encode([stock, pack(rows), *rest])
    return change
