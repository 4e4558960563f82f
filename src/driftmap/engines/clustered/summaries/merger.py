"""Gathers the digests that neighbours send, and publishes their sum."""

from itertools import count
from math import inf

from driftmap.engines.clustered.own_records import OwnRecords
from driftmap.engines.clustered.summaries.board import Board
from driftmap.engines.clustered.summaries.merging import merged
from driftmap.engines.clustered.wire import sums
from driftmap.engines.clustered.wire.contents import Subject
from driftmap.engines.clustered.wire.integers import Reader
from driftmap.engines.clustered.wire.summaries import Part, open_sum, sum_writer
from driftmap.geometry import Group

_LULL_S, _LONGEST_WAIT_S = 0.8, 2.0
_MOST_BYTES = 30_000  # Of digests in one sum, or about 1,500 nodes before merging. The algebra is dense.
_TIDY_S = 30.0


def sum_of(group: Group, digests: dict[int, tuple[int, bytes]]) -> bytes:
    """A sum's record, from each owner's digest with its name."""
    read = [sums.read_sum(Reader(data), group) for _, data in digests.values()]
    out = sum_writer({owner: name for owner, (name, _) in digests.items()})
    fineness = max(digest.fineness for digest in read) - sums.FOR_MERGING
    pulls = [pull for digest in read for pull in digest.pulls]
    sums.write_sum(out, merged([digest.blocks for digest in read]), pulls, fineness)
    return out.to_bytes()


class Merger:
    def __init__(self, group: Group, own: OwnRecords, board: Board) -> None:
        self._group, self._own, self._board = group, own, board
        self._parts: dict[int, dict[int, Part]] = {}  # By owner, then place.
        self._digests: dict[int, tuple[int, bytes]] = {}  # By owner: its name and bytes.
        self._waiting: set[int] = set()
        self._has_news, self._merge_s, self._deadline_s, self._tidy_s = False, inf, inf, -inf

    def read(self, owner: int, part: Part) -> None:
        parts = {place: p for place, p in self._parts.get(owner, {}).items() if p.digest == part.digest}
        self._parts[owner] = parts = parts | {part.place: part}
        if len(parts) == part.count:
            self.take(owner, part.digest, b"".join(p.data for _, p in sorted(self._parts.pop(owner).items())))

    def take(self, owner: int, name: int, data: bytes) -> None:
        self._digests[owner] = name, data
        if owner in self._waiting or not self._is_summed(owner, name):
            self._has_news |= owner not in self._waiting
            self._waiting.add(owner)

    def step(self, now_s: float) -> float:
        """Returns when to look again."""
        if self._has_news:
            self._has_news, self._deadline_s = False, min(self._deadline_s, now_s + _LONGEST_WAIT_S)
            self._merge_s, self._tidy_s = min(now_s + _LULL_S, self._deadline_s), now_s + _TIDY_S
        if now_s >= self._merge_s:
            self._merge_s = self._deadline_s = inf
            self._merge()
        if now_s >= self._tidy_s:
            self._tidy(now_s)
        return min(self._merge_s, self._tidy_s)

    def _is_summed(self, owner: int, name: int) -> bool:
        """In a sum of this robot's that is valid, or only waits for heads to arrive."""
        heads = self._board.heads
        for members in (open_sum(r.body)[0] for r in self._own.overlapping(Subject.SUMS) if r.body):
            if members.get(owner) == name:
                return all(o not in heads or heads[o].scope.digest == d for o, d in members.items())
        return False

    def _merge(self) -> None:
        """A new digest spoils the sum that had its owner's last, so that sum's other owners go in again."""
        for record in self._own.overlapping(Subject.SUMS):
            if record.body and self._waiting & (members := open_sum(record.body)[0].keys()):
                self._waiting |= members & self._digests.keys()
                self._own.publish(Subject.SUMS, record.first, record.last, b"")
        heads = self._board.heads  # An owner may have gone on to another digest, and sent it elsewhere.
        owners = [
            o for o in sorted(self._waiting) if o not in heads or heads[o].scope.digest == self._digests[o][0]
        ]
        self._waiting = set()
        batches = min(sum(len(self._digests[owner][1]) for owner in owners) // _MOST_BYTES + 1, len(owners))
        for batch in range(batches):
            self._publish(owners[batch::batches])

    def _publish(self, owners: list[int]) -> None:
        taken = {record.first for record in self._own.overlapping(Subject.SUMS) if record.body}
        slot = next(slot for slot in count() if slot not in taken)
        self._own.publish(
            Subject.SUMS, slot, slot, sum_of(self._group, {o: self._digests[o] for o in owners})
        )

    def _tidy(self, now_s: float) -> None:
        """Withdraws the sums that no one can use any more, which a returning robot would fetch first."""
        valid, self._tidy_s = self._board.valid_sums(), inf
        for record in self._own.overlapping(Subject.SUMS):
            if record in valid:
                self._tidy_s = now_s + _TIDY_S
            elif record.body:
                self._own.publish(Subject.SUMS, record.first, record.last, b"")
        if self._tidy_s == inf:
            self._parts, self._digests = {}, {}
