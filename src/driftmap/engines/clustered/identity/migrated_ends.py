"""The ends that a drive takes along to its new id.

The term of a dead peer's closure follows the drive that answered it (see `wire/drives.py`), and nobody could
restate its force. So `driftmap rename` leaves every such end in a note, until its term counts again.
"""

from collections.abc import Iterator, Mapping
from struct import Struct

import numpy as np

from driftmap.engines.base import Move
from driftmap.engines.clustered.closures.ends import Ends
from driftmap.engines.clustered.contract import Believed
from driftmap.engines.clustered.recovery.keepers import as_heard
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import Restated
from driftmap.geometry import Group
from driftmap.model.messages import MAX_LETTER_BYTES

NOTE, _NAME = b"heirloom", Struct(">qq")  # Its key has the closure's owner and seq.


def migrated(group: Group, ends: Ends) -> dict[bytes, bytes]:
    """The notes for the ends of other robots' closures."""
    rows = ends.rows(ends.pages)
    rows = rows[rows["heard"] & ~rows["owned"]]
    return {
        NOTE + _NAME.pack(owner, end.seq): body
        for owner, end in zip(rows["peer"].tolist(), as_heard(group, rows), strict=True)
        for _, body in letters.encode(group, [end], MAX_LETTER_BYTES)
    }


def own_ends(group: Group, ends: Ends, move: Move) -> dict[int, bytes]:
    """By their new seqs: what the peers last said of the drive's own closures."""
    rows = ends.rows(ends.pages)
    rows = rows[
        rows["heard"] & rows["owned"] & (rows["seq"] >= move.first) & (rows["pose"] >= move.first_pose)
    ]
    rows["seq"] -= move.shift
    said = as_heard(group, rows)
    return {end.seq: body for end in said for _, body in letters.encode(group, [end], MAX_LETTER_BYTES)}


class MigratedEnds:
    def __init__(self, group: Group, notes: Mapping[bytes, bytes]) -> None:
        self._group = group
        self._waiting: dict[int, dict[int, bytes]] = {}  # By owner and seq.
        for key in (key for key in notes if key.startswith(NOTE)):
            owner, seq = _NAME.unpack(key.removeprefix(NOTE))
            self._waiting.setdefault(owner, {})[seq] = notes[key]

    def take_due(self, believed: Believed) -> Iterator[tuple[int, Restated]]:
        """Those whose terms are in the evidence, each with its owner."""
        for owner, waiting in self._waiting.items():
            seqs = np.fromiter(waiting, np.int64)
            for seq in seqs[believed.includes(owner, seqs)].tolist():
                ends = letters.decode(self._group, waiting.pop(seq))
                yield from ((owner, end) for end in ends if isinstance(end, Restated))
