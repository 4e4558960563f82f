"""Leaves a copy of a robot's sealed terms with a neighbour.

A sealed sum is the likeliest to be spoilt, and its custodian is its owner. If that is dead by then, the
neighbour adds again those terms that the other life never shared: see `recall`. They are the newest, so
those go first.
"""

from collections.abc import Iterable
from math import inf

from driftmap.engines.clustered.sums.company import Company
from driftmap.engines.clustered.wire.terms import letters_of
from driftmap.model.messages import Letter

_BYTES_PER_S = 2000  # A sixth of a link. Nothing waits for them.


class Deposits:
    def __init__(self) -> None:
        self._bodies: list[bytes] = []
        self._free_s, self.wake_s = -inf, inf

    def add(self, bodies: Iterable[bytes]) -> None:
        self._bodies += bodies

    def step(self, company: Company, now_s: float) -> list[Letter]:
        """A robot that began with its fleet has no other life, however fast its log comes."""
        near = (
            [x for x, hops in company.hops.items() if hops == 1] if self._bodies and company.is_late else []
        )
        letters = []
        if near and now_s >= self._free_s:
            letters = letters_of(company.own[0], min(near), body := self._bodies.pop())
            self._free_s = now_s + len(body) / _BYTES_PER_S
        self.wake_s = self._free_s if near and self._bodies else inf
        return letters
