"""Answers from what a robot held a moment ago, while what it holds now has less.

Two lives' segmentations of one path meet as many messages, in any order. A sum that comes before its receipts
displaces terms that have more than it does. A sum that an outcast has added to falls before they come. So
each belief leaves a copy of what it was made from. If the next lacks any of its measurements, other than an
outcast's, queries are answered from that copy and the robot's whole log.

Steps always go by the newest belief, so this changes nothing that is sent. A copy that may be needed goes
into the notes, since the archive has only the newest version of each sum.
"""

from collections.abc import Callable, Mapping
from functools import cache
from math import inf
from typing import NamedTuple

import msgspec

from driftmap.engines.clustered.belief.believing import Outlook
from driftmap.engines.clustered.belief.flaws import Flaws
from driftmap.engines.clustered.evidence.raw import RawRecords
from driftmap.engines.clustered.path.issued import overlap
from driftmap.engines.clustered.recovery.losses import GRACE_S
from driftmap.engines.clustered.recovery.partly_summed import PartlySummed
from driftmap.engines.clustered.recovery.stock import Stock
from driftmap.engines.clustered.recovery.unsealing import ROUND_S
from driftmap.engines.clustered.recovery.used_before import UsedBefore
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.delivery import MOST_UNSUMMED
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.packed_rows import pack, unpack

NOTE = b"standby"
Solve = Callable[[], Outlook | None]  # None if the robot's log has ceased to count since, or begun to.


class Frozen(NamedTuple):
    solve: Solve
    stock: Stock


class _Note(msgspec.Struct, array_like=True):
    stock: bytes
    used: bytes  # Packed rows.
    logged: int
    outcasts: frozenset[int]


class Standby:
    """It gives way once waiting can't help, since a group must come to agree."""

    def __init__(
        self,
        robot: int,
        dim: int,
        notes: Mapping[bytes, bytes],
        freeze: Callable[[], Frozen],
        thaw: Callable[[bytes], Frozen],
    ) -> None:
        """`freeze` gives a way to solve later from what is held now, and `thaw` from a noted stock."""
        self._robot, self._freeze, self._key = robot, freeze, NOTE + bytes([dim])
        self._frozen: Callable[[], Frozen] | None = None
        self._used, self._logged = Coverage(), -1  # The log ended there when it was frozen.
        self._outlook: Outlook | None = None
        self.owners: set[int] = set()  # Those of whom the newest belief has less. If any, it is in use.
        self.used_before = UsedBefore(self._used)
        self._due_s = self._rested_s = inf
        self._partly_summed = PartlySummed()
        self._displaced: set[object] | None = None  # In the copy, once that has been asked.
        if self._key in notes:
            note = msgspec.msgpack.decode(notes[self._key], type=_Note)
            self._frozen, self._logged = cache(lambda: thaw(note.stock)), note.logged
            self._used = Coverage.of(unpack(note.used))
            self.used_before = UsedBefore(self._used, note.outcasts)
        self._noted: object = self._frozen  # The one that the notes have.

    @property
    def has_given_way(self) -> bool:
        return self._frozen is None

    def note(self, flaws: Flaws, holdings: Holdings, raw: RawRecords) -> None:
        """Of each new belief."""
        stranded = Coverage.of(flaws.used.lacking(self.used_before.stranded(holdings, raw)))
        dropped = [*flaws.dropped.items(), *((owner, stranded.ranges(owner)) for owner in stranded.sizes)]
        self._outlook, logged = None, holdings.logged
        self.owners = {owner for owner, gone in dropped if overlap(gone, self._used.ranges(owner)).any()}
        if not self.owners:
            frozen, self._displaced = self._freeze(), None
            self._frozen, self._used, self._logged, self._due_s = lambda: frozen, flaws.used, logged, inf

    def outlook(self) -> Outlook | None:
        """None unless it is in use."""
        if self.owners and self._frozen and not self._outlook:
            outlook = self._frozen().solve()
            if outlook and not len(self._used.without(outlook.flaws.used)):
                self._outlook, self._used = outlook, outlook.flaws.used
            else:
                self.give_way()
        return self._outlook

    def step(self, now_s: float, logged: int, is_alone: bool, at_rest: Flaws | None) -> float:
        """It is given the newest belief's flaws if the group is at rest. Returns when to step again.

        That time does not depend on whether it is in use, which a query may have decided.
        """
        self._due_s = min(self._due_s, now_s + ROUND_S) if self.owners and not is_alone else inf
        if at_rest is None:
            self._rested_s = inf
        else:  # The keepers may have yet to notice what is left out.
            self._rested_s = min(self._rested_s, now_s + GRACE_S * (at_rest.has_spare and not is_alone))
        awaits_peers = is_alone and bool(self.owners - {self._robot})
        is_over = now_s >= min(self._due_s, self._rested_s) and not awaits_peers
        if self.owners and (is_over or logged - self._logged > MOST_UNSUMMED):
            self.give_way()
        return self._rested_s if now_s < self._rested_s else inf

    def take_notes(self, holdings: Holdings, raw: RawRecords) -> dict[bytes, bytes | None]:
        """It needs no solve to see that something more is displaced, and a kill may come before the next."""
        if self._noted is self._frozen:
            return {}
        if self._frozen and (self.owners or self._is_upset(self._frozen().stock, holdings, raw)):
            self._noted, stock = self._frozen, self._frozen().stock
            note = _Note(stock.to_bytes(), pack(self._used.rows()), self._logged, stock.holdings.outcasts)
            return {self._key: msgspec.msgpack.encode(note)}
        was_noted, self._noted = self._noted, None
        return {self._key: None} if was_noted else {}

    def _is_upset(self, stock: Stock, holdings: Holdings, raw: RawRecords) -> bool:
        """Whether a sum or a term has come to be displaced since that copy was made."""
        if not (displaced := {*holdings.displaced(), *self._partly_summed.terms(holdings, raw)}):
            return False
        if self._displaced is None:
            self._displaced = {*stock.holdings.displaced(), *PartlySummed().terms(stock.holdings, stock.raw)}
        return not displaced <= self._displaced

    def give_way(self) -> None:
        """The newest belief is given, whatever it lacks."""
        self._frozen, self._used, self._outlook, self.owners = None, Coverage(), None, set()
