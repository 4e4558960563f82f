"""Link events. A link's state is a function of the time, so the stream only has to report the changes."""

import heapq
import itertools
from collections.abc import Iterator

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import breadth_first_order, minimum_spanning_tree
from scipy.spatial import KDTree

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.source import LinkEvent
from driftmap.world.chance import Chance
from driftmap.world.routes import Routes
from driftmap.world.scenario import Partition, RadioSettings, Scenario
from driftmap.world.stations import ROUNDING_M, Stations

RANGE_CHECK_S = 2.0
TICKS_PER_FLAP = 8  # Links flap out of step with each other, to this resolution.

Cut = tuple[float, float, Ints]  # A partition's start and end, and each robot's side.


class Links:
    """The vehicles and then the stations are counted from 0. A pair `a < b` is the number `a · count + b`."""

    def __init__(self, scenario: Scenario, routes: Routes, stations: Stations, chance: Chance) -> None:
        self._stations, self._ids = stations, [*range(scenario.robots), *stations.ids]
        self.wires = (scenario.robots + stations.wires) @ [len(self._ids), 1]
        self._scenario, self._radio, self._routes, self._chance = scenario, scenario.radio, routes, chance
        self._cuts = [
            (scenario.time_of(cut.from_s), scenario.time_of(cut.until_s), self._sides(cut))
            for cut in scenario.partitions
        ]

    def events(self, from_s: float) -> Iterator[LinkEvent]:
        radio, wires = self._radio, set(self.wires.tolist())
        quality = (radio.loss, radio.duplicate, radio.reorder, radio.delay_s, radio.kbps)
        were_up = np.empty(0, dtype=np.int64)
        skipped_s = min(from_s, self._scenario.duration_s) - 2 * RANGE_CHECK_S
        for times in itertools.dropwhile(lambda times: times[0] < skipped_s, self.moments()):
            near = np.union1d(self._in_range(times[0]), self.wires)
            pairs = np.union1d(near, were_up)
            up = self.working(pairs, times[:, None]) & np.isin(pairs, near, assume_unique=True)
            before = np.isin(pairs, were_up, assume_unique=True)
            when, which = np.nonzero(np.diff(up, axis=0, prepend=before[None]))
            for t, pair, is_up in zip(
                times[when].tolist(), pairs[which].tolist(), up[when, which], strict=True
            ):
                a, b = (self._ids[end] for end in divmod(pair, len(self._ids)))
                if is_up and pair in wires:
                    yield LinkEvent(t, a, b, True, kbps=self._scenario.stations.backbone_kbps, wired=True)
                else:
                    yield LinkEvent(t, a, b, True, *quality) if is_up else LinkEvent(t, a, b, False)
            were_up = pairs[up[-1]]

    def moments(self) -> Iterator[Floats]:
        """The times at which a link may change, in batches that share one check of the range."""
        end_s = self._scenario.duration_s
        edges = sorted(t for from_s, until_s, _ in self._cuts for t in (from_s, until_s) if t < end_s)
        for _, batch in itertools.groupby(
            heapq.merge(ticks(self._radio, end_s), edges), key=lambda t: t // RANGE_CHECK_S
        ):
            yield np.unique(list(batch))
        yield np.array([end_s])

    def places(self, t: float) -> tuple[Ints, Floats]:
        vehicles = self._scenario.robots
        tunnel, along_m = self._routes.places(np.arange(vehicles), np.full(vehicles, t))
        return np.r_[tunnel, self._stations.tunnel], np.r_[along_m, self._stations.along_m]

    def _in_range(self, t: float) -> Ints:
        """No way through the tunnels is shorter than a straight line, so only those pairs are measured."""
        mine, (tunnel, along_m) = self._routes.mine, self.places(t)
        positions = mine.pose_at(tunnel, along_m)[:, : mine.group.dim]
        a, b = KDTree(positions).query_pairs(self._radio.range_m + 1, output_type="ndarray").T
        near = mine.distances_m(tunnel, along_m, a, b) <= self._radio.range_m + 2 * ROUNDING_M
        return a[near] * len(self._ids) + b[near]

    def working(self, pairs: Ints, t: Floats) -> Bools:
        """(times, pairs): whether the link is neither flapping down, out nor cut. A wire can only be cut."""
        down = interrupted(self._radio, self._chance, pairs, t, self._scenario.duration_s)
        down &= ~np.isin(pairs, self.wires)
        return ~(down | severed(self._cuts, *np.divmod(pairs, len(self._ids)), t))

    def _sides(self, cut: Partition) -> Ints:
        """Each robot's side. Fragments are neighbourhoods, by where the robots are when the cut ends."""
        robots = len(self._ids)
        if cut.robots:
            return np.isin(self._ids, cut.robots).astype(np.int64)
        a, b = np.triu_indices(robots, 1)
        places = self.places(min(self._scenario.time_of(cut.until_s), self._scenario.duration_s))
        gaps = coo_array((1 + self._routes.mine.distances_m(*places, a, b), (a, b)), shape=(robots, robots))
        order, parents = breadth_first_order(minimum_spanning_tree(gaps), 0, directed=False)
        return _branches(order, parents, min(cut.fragments, robots))


def ticks(radio: RadioSettings, end_s: float) -> Iterator[float]:
    """The times before the end at which flapping and outages are looked at."""
    tick_s = (
        min(RANGE_CHECK_S, 60 / radio.flaps_per_min / TICKS_PER_FLAP) if radio.flapping else RANGE_CHECK_S
    )
    return itertools.takewhile(lambda t: t < end_s, (i * tick_s for i in itertools.count()))


def interrupted(radio: RadioSettings, chance: Chance, pairs: Ints, t: Floats, end_s: float) -> Bools:
    """(times, pairs): whether the link is flapping down or out. `t` is a column."""
    down = np.zeros((len(t), len(pairs)), dtype=bool)
    if radio.flapping:
        flaps = chance.uniform("flaps", pairs) < radio.flapping
        down[:, flaps] = (t * radio.flaps_per_min / 60 + chance.uniform("phase", pairs[flaps])) % 1 >= 0.5
    if radio.outages:
        spell_s = radio.outage_s * (0.5 + chance.uniform("outage length", pairs))
        spell = (t[0] / spell_s + chance.uniform("outage phase", pairs)).astype(np.int64)
        down |= chance.uniform("out", pairs, spell) < radio.outages
    return down & (t < end_s) if radio.recovers else down


def severed(cuts: list[Cut], a: Ints, b: Ints, t: Floats) -> Bools:
    """(times, pairs): whether a partition is between the two. `t` is a column."""
    down = np.zeros((len(t), len(a)), dtype=bool)
    for from_s, until_s, side in cuts:
        down |= (from_s <= t) & (t < until_s) & (side[a] != side[b])
    return down


def _branches(order: Ints, parents: Ints, count: int) -> Ints:
    """Cuts a tree, listed from its root down, into `count` connected parts of about one size."""
    side = np.zeros(len(order), dtype=np.int64)
    for part in range(1, count):
        sizes = (side == 0).astype(np.int64)
        for node in order[:0:-1]:
            sizes[parents[node]] += sizes[node]
        still_to_cut = count - part
        fits = (sizes > 0) & (sizes <= sizes[order[0]] - still_to_cut)
        side[np.argmin(np.where(fits, np.abs(sizes - sizes[order[0]] / (still_to_cut + 1)), np.inf))] = part
        for node in order[1:]:
            side[node] = side[node] or side[parents[node]]
    return side
