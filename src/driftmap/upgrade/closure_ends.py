"""The pages of closure ends that releases 0.3 and 0.4 noted. Those ends had no drag, and no keeper."""

from collections.abc import Mapping

import numpy as np

from driftmap.engines.clustered.closures import ends
from driftmap.engines.clustered.engine import DIMENSION_NOTE
from driftmap.geometry import GROUPS

_NOTE = b"ce"
_VECTORS = 4
_FIELDS = [
    *((name, "<i8") for name in ("pose", "peer", "seq", "peer_pose")),
    *((name, "<u2") for name in ("mark", "told_version", "heard_version")),
    *((name, "?") for name in ("owned", "heard")),
]


def converted(notes: Mapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    change: dict[bytes, bytes | None] = {key: None for key in notes if key.startswith(_NOTE)}
    if not (group := GROUPS.get(int(notes.get(DIMENSION_NOTE, b"0")))):
        return change
    numbers = [("matrices", "<f4", (5, group.dof, group.dof)), ("vectors", "<f4", (_VECTORS, group.dof))]
    for key in list(change):
        old = np.frombuffer(notes[key], np.dtype([*_FIELDS, *numbers]))
        new = np.zeros(len(old), ends.row_type(group.dof))
        for name, *_ in *_FIELDS, numbers[0]:
            new[name] = old[name]
        new["vectors"][:, :_VECTORS] = old["vectors"]
        change[ends.NOTE + key.removeprefix(_NOTE)] = new.tobytes()
    return change
