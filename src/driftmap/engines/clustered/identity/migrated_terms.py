"""The closures that a drive had agreed under its old id, whose peers may never answer again.

Their terms fall with the life that made them. So `driftmap rename` leaves each in a note, with the new id's
numbers and the peer's last word on it. A closure to a peer in reach is agreed anew. For any other the note
stands in for the answer. If that peer comes back, its ends are restated to it, as after any loss of notes.
"""

from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.engines.base import Move
from driftmap.engines.clustered.evidence.shared import Shared
from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.store import ReadLog, read_ranges
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.wire.drives import Drives, after_move
from driftmap.engines.clustered.wire.sums import Share, merged_rows, own_and_other_needs
from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.measurements import Closure
from driftmap.model.ranges import numbers_in

NOTE = b"bequest"


class _Note(msgspec.Struct, array_like=True):
    term: bytes
    ends: list[bytes]  # One for each of its closures.


class Due(NamedTuple):
    terms: list[Share]
    ends: list[tuple[int, bytes]]  # Each after its peer.
    notes: dict[bytes, bytes | None]


def migrated(
    robot: int, move: Move, bodies: Iterable[bytes], ends: Mapping[int, bytes]
) -> dict[bytes, bytes]:
    """The notes for those of its terms whose closures all have ends. The ends are by their new seqs."""
    notes, taken = dict[bytes, bytes](), Coverage()
    pulls = (x for x in map(Addressed.from_bytes, bodies) if own_and_other_needs(x.share.account)[1])
    for term in sorted(pulls, key=lambda x: x.share.account.size):
        seqs = (numbers_in(term.share.account.ranges[:, 1:]) - move.shift).tolist()
        if all(seq in ends for seq in seqs) and taken.take(term.share.account.ranges.tolist()):
            body = term._replace(share=after_move(term.share, robot, move)).to_bytes()
            notes[NOTE + seqs[0].to_bytes(8)] = msgspec.msgpack.encode(_Note(body, [ends[x] for x in seqs]))
    return notes


class MigratedTerms:
    def __init__(self, robot: int, notes: Mapping[bytes, bytes], read_log: ReadLog, shared: Shared) -> None:
        self._robot, self._read_log, self._shared = robot, read_log, shared
        noted = (
            (key, msgspec.msgpack.decode(notes[key], type=_Note)) for key in notes if key.startswith(NOTE)
        )
        self._waiting = {key: (Addressed.from_bytes(note.term), note.ends) for key, note in noted}
        self._given: set[bytes] = set()  # Those whose ends this life has had.

    def take_due(self, path: Path, undecided: Iterable[int], reach: Set[int], drives: Drives) -> Due:
        """A note stays until its closures are in the evidence, and have their ends."""
        due, is_open = Due([], [], {}), set(undecided) if self._waiting else set()
        for key, (term, ends) in list(self._waiting.items()):
            if (ranges := term.share.account.ranges[:, 1:])[-1, 1] > path.last_seq:
                continue
            covered = self._shared.covers(self._robot, seqs := numbers_in(ranges))
            if covered.any() and is_open.isdisjoint(seqs.tolist()):
                del self._waiting[key]
                due.notes[key] = None
            if key in self._given or not is_open.issuperset(seqs.tolist()):
                continue
            closures = [m for m in read_ranges(self._read_log, ranges) if isinstance(m, Closure)]
            if any(m.peer in reach or drives.is_contested(m.peer, m.peer_pose) for m in closures):
                continue
            is_sound = not covered.any() and drives.outcasts.isdisjoint(term.head.absorbed[1:])
            if share := is_sound and self._on_new_path(term.share, closures, path):
                due.terms.append(share)
            if share or self._shared.includes(self._robot, seqs).all():
                due.ends.extend((m.peer, end) for m, end in zip(closures, ends, strict=True))
                self._given.add(key)
        return due

    def _on_new_path(self, share: Share, closures: list[Closure], path: Path) -> Share | None:
        """Once its own poses are in terms again, which are cut at other places, and its peers' are held."""
        peers = own_and_other_needs(share.account)[1]
        if not all(self._shared.covers(robot, seqs).all() for robot, *seqs in peers):
            return None
        if not all(path.is_summed(m.pose) for m in closures):
            return None
        own = [(self._robot, seq, seq) for seq in (path.seq_of(m.pose) for m in closures)]
        return share._replace(
            account=share.account._replace(needs=merged_rows(np.array([*peers, *own]), False))
        )
