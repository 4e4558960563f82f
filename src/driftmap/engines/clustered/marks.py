"""Tells whether the log is the one that earlier lives shared, since a sum can't be taken back.

A robot that has lost its disk may be given other measurements under its old seqs. So a life that shares
path publishes marks, each a seq and a checksum of the few measurements up to it. No later life overwrites
them, so every start comes to the same verdict.
"""

import zlib

import msgspec

from driftmap.engines.clustered.path.store import ReadLog
from driftmap.engines.clustered.wire.states import LIFE_SPAN, State, spans_of
from driftmap.model.messages import Change

_CHECKED = 8  # Measurements in a mark.
_GAP = 10_000  # Seqs between the marks of a robot that never pauses: about ten terms.


class Marks:
    def __init__(self, life: int, read_log: ReadLog) -> None:
        self._spans, self._read_log = (LIFE_SPAN, *spans_of(life)), read_log
        self.unchecked: set[tuple[int, int]] = set()
        self.differs_by: int | None = None  # A seq by which the log is known to differ.
        self.first: dict[int, int] = {}  # This life's, like the next.
        self.newest: dict[int, int] = {}
        self.addressed = -1  # Earlier lives have addressed terms up to that seq, at least.

    def hear(self, own: Change) -> None:
        """A change in the robot's own records of the state's topic."""
        for record in own.added:
            if record.first not in self._spans:
                self.unchecked.update((marks := State.from_bytes(record.body).marks).items())
                self.addressed = max([self.addressed, *marks])

    def check(self, last_seq: int) -> None:
        """Against the log, which ends at that seq."""
        for seq, checksum in sorted(mark for mark in self.unchecked if mark[0] <= last_seq):
            self.unchecked.remove((seq, checksum))
            if self.differs_by is None and self._checksum(seq) != checksum:
                self.differs_by = seq

    def renew(self, addressed: tuple[int, int], is_done: bool) -> None:
        """This life has addressed terms between those seqs."""
        (first, last), newest = addressed, max(self.newest, default=-1)
        if last <= newest or (self.first and not is_done and last < newest + _GAP):
            return
        if not self.first:
            seqs = (min(start + _CHECKED - 1, last) for start in (0, first))
            self.first = {seq: self._checksum(seq) for seq in seqs}
        self.newest = {last: self._checksum(last)}

    def _checksum(self, seq: int) -> int:
        """It leaves out the times, which no sum depends on."""
        some = self._read_log(max(seq + 1 - _CHECKED, 0), seq)
        return zlib.crc32(msgspec.msgpack.encode([msgspec.structs.replace(m, t=0.0) for m in some])) & 0xFFFF
