"""The terms that a robot has added to sums, kept in case such a sum is spoilt.

A robot that has lost its disk may issue measurements again that a sum already has, and then only one of the
two sums can be believed. The other's terms are added again, to a new sum, by whoever added them the first
time. Their owners may be dead, and a living one would have to flood them raw.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from math import inf

from driftmap.engines.clustered.sums.company import Company
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.sums import Account
from driftmap.engines.clustered.wire.terms import NAME_BYTES, Addressed

IsShared = Callable[[Account], bool]  # Whether sums and records have all of a term's measurements.
NOTE = b"kept"
WAIT_S = 2.0  # For what a boundary needs to arrive. Owners wait longer before they issue anything again.


class KeptTerms:
    def __init__(self, holdings: Holdings, notes: Mapping[bytes, bytes]) -> None:
        self._holdings = holdings
        self._bodies: defaultdict[int, list[bytes]] = defaultdict(list)  # By the sum that took them.
        self._decoded: dict[bytes, Addressed] = {}  # Those of spoilt sums.
        self._tried: set[bytes] = set()  # Those added again, and not yet believed. Once more would not help.
        self._due_s: dict[int, float] = {}  # By spoilt sum.
        self._notes: dict[bytes, bytes | None] = {}
        self.wake_s = inf
        for key in [key for key in notes if key.startswith(NOTE)]:
            self._bodies[int.from_bytes(key[len(NOTE) :][:NAME_BYTES])].append(notes[key])

    def keep(self, name: int, term: Addressed, body: bytes) -> None:
        owner, first, _ = term.share.account.ranges[0].tolist()
        self._bodies[name].append(body)
        if body in self._decoded:
            self._tried.add(body)
        self._notes[NOTE + name.to_bytes(NAME_BYTES) + b"%d/%d" % (owner, first)] = body

    def take_notes(self) -> dict[bytes, bytes | None]:
        notes, self._notes = self._notes, {}
        return notes

    def recalled(self, company: Company, now_s: float, is_shared: IsShared) -> list[dict[bytes, Addressed]]:
        """For each spoilt sum, the terms that no believed sum has any part of.

        Copies are left alone if their owner has issued them again, or its going would change the map.
        """
        holdings = self._holdings
        spoilt = holdings.spoilt() if company.in_sync else []
        # The life that keeps a sealed sum has all its terms, and a neighbour only copies of some.
        spoilt = [
            x for x in spoilt if x.custodian == company.own or not (x.is_sealed and company.has(x.custodian))
        ]
        self._due_s = {held.name: self._due_s.get(held.name, now_s + WAIT_S) for held in spoilt}
        recalled, self.wake_s = [], inf
        for held in spoilt:
            bodies = [body for name in (held.name, *held.absorbed) for body in self._bodies.get(name, ())]
            if bodies and now_s < self._due_s[held.name]:
                self.wake_s = min(self.wake_s, self._due_s[held.name])
                continue
            terms = {body: self._decoded[body] for body in bodies if self._is_lacking(body)}
            if held.is_sealed and held.custodian[0] != company.own[0]:
                terms = {body: term for body, term in terms.items() if not is_shared(term.share.account)}
            recalled += [terms] * bool(terms)
        return recalled

    def _is_lacking(self, body: bytes) -> bool:
        if body not in self._decoded:
            self._decoded[body] = Addressed.from_bytes(body)
        if self._holdings.believes_any(self._decoded[body].share.account.ranges.tolist()):
            self._tried.discard(body)
            return False
        return body not in self._tried
