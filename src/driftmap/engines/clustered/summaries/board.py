"""The live needs, heads and sums of every robot, this one included."""

from typing import NamedTuple

from driftmap.engines.clustered.wire.contents import Subject, subject_of
from driftmap.engines.clustered.wire.summaries import Need, Scope, decode_need, open_sum, scope_of
from driftmap.model.messages import Record

NEED_LASTS_S = 30.0


class Posted(NamedTuple):
    record: Record
    scope: Scope


class Board:
    def __init__(self) -> None:
        self.version = 0  # Counts changes to heads and sums.
        self.heads: dict[int, Posted] = {}
        self._sums: dict[Record, dict[int, int]] = {}  # With their owners' digests.
        self._valid: tuple[int, dict[Record, dict[int, int]]] = 0, {}  # With the version.
        self._needs: dict[int, tuple[Need, float]] = {}  # With when each was first looked at.
        self._new_needs: dict[int, Need] = {}

    def add(self, record: Record) -> None:
        subject = subject_of(record.topic)
        if not record.body:
            return
        if subject == Subject.NEED:
            self._new_needs[record.owner] = decode_need(record.body)
            return
        self.version += 1
        if subject == Subject.HEAD:
            self.heads[record.owner] = Posted(record, scope_of(record))
        else:
            self._sums[record] = open_sum(record.body)[0]

    def remove(self, record: Record) -> None:
        subject = subject_of(record.topic)
        if subject == Subject.NEED:
            self._needs.pop(record.owner, None)
            self._new_needs.pop(record.owner, None)
            return
        self.version += 1
        if subject == Subject.HEAD:
            self.heads.pop(record.owner, None)
        else:
            self._sums.pop(record, None)

    def needs(self, now_s: float) -> dict[int, Need]:
        """By the robot in need. One that has died can't withdraw its need, so each lasts only a while."""
        self._needs |= {robot: (need, now_s) for robot, need in self._new_needs.items()}
        self._needs = {robot: held for robot, held in self._needs.items() if now_s < held[1] + NEED_LASTS_S}
        self._new_needs = {}
        return {robot: need for robot, (need, _) in self._needs.items()}

    def valid_sums(self) -> dict[Record, dict[int, int]]:
        """Those in which every digest is the one that its owner's head describes. The largest come first."""
        if self._valid[0] != self.version:
            self._valid = self.version, self._find_valid_sums()
        return self._valid[1]

    def _find_valid_sums(self) -> dict[Record, dict[int, int]]:
        valid = [
            (record, members)
            for record, members in self._sums.items()
            if all(
                owner in self.heads and self.heads[owner].scope.digest == d for owner, d in members.items()
            )
        ]
        return dict(sorted(valid, key=lambda entry: (-len(entry[1]), entry[0].owner, entry[0].first)))
