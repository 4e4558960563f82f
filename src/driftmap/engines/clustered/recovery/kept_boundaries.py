"""Keeps old boundaries (`sums/old_boundaries.py`) across restarts, and shares them with the robot's group.

The archive has only the newest version of a sum, so an old boundary is kept in the notes. What its boundary
lacks nearly always comes within moments. If no neighbour has that, one holder floods the old boundary, so
that a whole group uses the same evidence. None does while it is measuring, when nobody waits for the group to
agree.

Nor does any while the owner of the missing path is still sending. Every robot waits for that owner anyway,
and a holder that waited for its turn would take back its `Done`, which costs the fleet two floods.
"""

from collections.abc import Callable, Mapping
from math import inf

from driftmap.engines.clustered.contract import Draft, Subject
from driftmap.engines.clustered.recovery.retained_records import TURN_S, wait_for_turn_s
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership
from driftmap.engines.clustered.sums.old_boundaries import OldBoundary
from driftmap.engines.clustered.wire.kept import number_of
from driftmap.model.messages import Change, Record

NOTE = b"former"


class KeptOldBoundaries:
    def __init__(self, dim: int, holdings: Holdings, notes: Mapping[bytes, bytes]) -> None:
        self._holdings, self._prefix = holdings, NOTE + bytes([dim])
        self._noted = {OldBoundary(notes[key]) for key in notes if key.startswith(self._prefix)}
        self._flooded: dict[Record, OldBoundary] = {}
        self._unshared_s: dict[OldBoundary, float] = {}  # Since when it has been in use here alone.
        self.wake_s = inf
        holdings.add_old_boundaries(self._noted)

    def absorb(self, change: Change) -> None:
        """Of the records that have old boundaries, the robot's own included."""
        for record in change.removed:
            self._flooded.pop(record, None)
        new = {record: OldBoundary(record.body) for record in change.added if record.body}
        self._flooded |= new
        self._holdings.add_old_boundaries(new.values())

    def step(
        self, membership: Membership, is_at_rest: bool, now_s: float, is_sending: Callable[[int], bool]
    ) -> list[Draft]:
        """Floods those whose turn has come, and withdraws those that it no longer uses."""
        in_use = self._holdings.old_boundaries_in_use()
        may_flood = in_use and is_at_rest and membership.in_sync and len(membership.hops) > 1
        lasting = self._holdings.lasting_old_boundaries(is_sending) if may_flood else set()
        unshared = lasting.difference(self._flooded.values())
        self._unshared_s = {x: self._unshared_s.get(x, now_s) for x in sorted(unshared, key=_number)}
        wait_s = TURN_S + wait_for_turn_s(membership) if unshared else 0.0
        due_s = {old_boundary: since_s + wait_s for old_boundary, since_s in self._unshared_s.items()}
        self.wake_s = min((when_s for when_s in due_s.values() if now_s < when_s), default=inf)
        own = (
            old_boundary
            for record, old_boundary in self._flooded.items()
            if record.owner == membership.own[0]
        )
        withdrawn = [_draft(old_boundary, b"") for old_boundary in own if old_boundary not in in_use]
        return withdrawn + [
            _draft(old_boundary, old_boundary.body) for old_boundary in due_s if now_s >= due_s[old_boundary]
        ]

    def take_notes(self) -> dict[bytes, bytes | None]:
        self._holdings.forget_spent_old_boundaries()
        kept = set(self._holdings.old_boundaries)
        changed, self._noted = kept ^ self._noted, kept
        return {self._prefix + _number(x).to_bytes(8): x.body if x in kept else None for x in changed}


def _number(old_boundary: OldBoundary) -> int:
    return number_of(old_boundary.body)


def _draft(old_boundary: OldBoundary, body: bytes) -> Draft:
    return Draft(Subject.OLD_BOUNDARY, _number(old_boundary), _number(old_boundary), body)
