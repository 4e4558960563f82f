"""When a robot's sealed sums may join their places, so that they don't pile up through the shift.

This life seals only what is in doubt, so its seals go with the doubt: a start among those who have vouched
for the disk would have sealed nothing. See journal/old-ground.md.

An earlier life's sum may have path that was raw once. It is sealed for those who hold its records: a belief
can do without it until the conditionals have come too. So that seal can go once every robot that may hold
them has had the sum. One has, if it stayed in reach for a whole round after that was made. One that has been
neither in reach nor heard of since before that path was driven can't hold them.
"""

from collections.abc import Mapping, Set
from math import inf

import msgspec

from driftmap.engines.clustered.sums.held import BOUNDARY, SIDES, HeldSum
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.membership import Membership

NOTE = b"silent"
ROUND_S = 30.0  # What is promised for catching up.


class Unsealing:
    def __init__(self, holdings: Holdings, notes: Mapping[bytes, bytes]) -> None:
        self._holdings = holdings
        # By robot: the last seq that this one had logged when that one fell silent.
        self._silent = msgspec.json.decode(notes.get(NOTE, b"{}"), type=dict[int, int])
        self._holders: dict[tuple[int, int], set[int]] = {}  # By the name and version of a sealed sum.
        self._known: Set[int] = frozenset()
        self._stayed: set[int] = set()  # In reach for all of this round.
        self._ends_s, self._life = -inf, (holdings.robot, -1)

    def step(self, membership: Membership, speakers: Set[int], now_s: float) -> dict[bytes, bytes | None]:
        """Word has come from the `speakers` since the last step. Returns notes."""
        holdings, before = self._holdings, self._silent
        self._stayed &= membership.hops.keys()
        if membership.in_sync and now_s >= self._ends_s:
            had, sealed = self._holders, (x for x in holdings.sums.values() if x.is_sealed)
            own = ((x.name, x.version) for x in sealed if x.custodian[0] == holdings.robot)
            self._holders = {key: had[key] | self._stayed if key in had else set() for key in own}
            self._stayed, self._ends_s = set(membership.hops), now_s + ROUND_S
        self._known, self._life = membership.lives.keys(), membership.own
        if (silent := self._known - membership.hops.keys() - speakers) == before.keys():
            return {}
        self._silent = {robot: before.get(robot, holdings.logged) for robot in sorted(silent)}
        return {NOTE: msgspec.json.encode(self._silent)}

    def ripe(self, backlog: int, growing: Set[int]) -> set[int]:
        """Those that need no seal. Seqs up to `backlog` are in doubt, and terms are bound for `growing`."""
        holdings, ripe = self._holdings, dict[int, HeldSum]()
        for (name, version), holders in self._holders.items():
            held = holdings.sums.get(name)
            if held and held.version == version and not (name in growing or any(held.lifted)):
                first = min(held.account(side).ranges[0, 1] for side in SIDES if held.sizes[side])
                rest = set() if held.custodian == self._life else self._known - holders
                if first > backlog and all(self._silent.get(robot, first) < first for robot in rest):
                    ripe[name] = held
        # A place's boundary is believed whole, so it must not come to need a sum that may have to wait.
        while leaning := [name for name, held in ripe.items() if not self._sealed_needs(held) <= ripe.keys()]:
            ripe = {name: held for name, held in ripe.items() if name not in leaning}
        return set(ripe)

    def _sealed_needs(self, held: HeldSum) -> set[int]:
        holdings, needs = self._holdings, held.account(BOUNDARY).needs.tolist()
        homes = (holdings.home_of(seq) for robot, *ends in needs if robot == holdings.robot for seq in ends)
        return {name for name in homes if name is not None and holdings.sums[name].is_sealed}
