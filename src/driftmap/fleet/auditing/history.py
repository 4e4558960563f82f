"""Which links were really up, and when: the input's link events, less those of robots off the air."""

import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from driftmap.fleet.record import Cut
from driftmap.model.source import LinkEvent, Source

Pair = tuple[int, int]


class LinkHistory:
    """`changes` are on the fleet's clock. With `all_linked`, every pair was linked throughout."""

    def __init__(self, source: Source, cuts: Sequence[Cut], until_s: float = math.inf) -> None:
        self.changes: list[tuple[float, LinkEvent]] = []
        self.up: dict[Pair, LinkEvent] = {}
        self._scripted: dict[int, dict[int, LinkEvent]] = defaultdict(dict)
        self._off: set[int] = set()
        events: Iterable[LinkEvent] | None = source.links()
        self.all_linked = events is None and not cuts
        if events is None:
            events = (LinkEvent(0.0, a, b, True) for a, b in itertools.combinations(sorted(source.robots), 2))
        if not self.all_linked:
            timed: Iterable[tuple[float, LinkEvent | Cut]] = (
                (e.t, e) for e in itertools.takewhile(lambda e: e.t <= until_s, events)
            )
            in_order = ((cut.at_s, cut) for cut in sorted(cuts, key=lambda cut: cut.at_s))
            for at_s, happening in heapq.merge(timed, in_order, key=lambda item: item[0]):
                self._note(at_s, happening)

    def _note(self, at_s: float, happening: LinkEvent | Cut) -> None:
        if isinstance(happening, Cut):
            (self._off.add if happening.off else self._off.discard)(happening.robot)
            affected = list(self._scripted[happening.robot].values())
        else:
            self._scripted[happening.a][happening.b] = self._scripted[happening.b][happening.a] = happening
            affected = [happening]
        for event in affected:
            pair = event.pair
            if event.up and not self._off.intersection(pair):
                self.up[pair] = event
                self.changes.append((at_s, event))
            elif self.up.pop(pair, None):
                self.changes.append((at_s, msgspec.structs.replace(event, up=False)))

    def air_time_s(self, end_s: float) -> dict[Pair, float]:
        """How long each link was up."""
        if self.all_linked:
            return defaultdict(lambda: end_s)
        total_s: dict[Pair, float] = defaultdict(float)
        since_s: dict[Pair, float] = {}
        for at_s, event in self.changes:
            pair = event.pair
            if event.up:
                since_s.setdefault(pair, at_s)
            else:
                total_s[pair] += at_s - since_s.pop(pair)
        for pair, began_s in since_s.items():
            total_s[pair] += max(end_s - began_s, 0.0)
        return total_s
