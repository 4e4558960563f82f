"""The least possible age of each vehicle's news in the control room.

Time goes in spells of about 2 s. News crosses, at once, every link that is up at any moment of a spell, and
whoever hears it carries it on. No engine can do better.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled, compiled_with
from driftmap.world import Shift
from driftmap.world.stations import ROUNDING_M


@dataclass(frozen=True)
class Contacts:
    """The vehicles and then the stations are counted from 0, so the control room is number `vehicles`."""

    vehicles: int
    count: int
    ends_s: Floats  # Of each spell.
    firsts: Ints  # Where each spell's pairs begin, and then where the last one's end.
    pairs: Ints  # (n, 2)

    @classmethod
    def of(cls, shift: Shift) -> "Contacts":
        """A robot that is killed or paused for the whole of a spell has no links in it."""
        count, faults = len(shift.robots), shift.faults()[::-1]
        place = {robot: n for n, robot in enumerate(shift.robots)}
        links, mine, spells = shift.link_model(), shift.mine, []
        moments, range_m = list(links.moments()), shift.scenario.radio.range_m + 2 * ROUNDING_M
        for times_s in moments[:-1]:
            tunnel, along_m = links.places(times_s[0])
            to_ends_m = np.column_stack([along_m, mine.lengths_m[tunnel] - along_m])
            near = _in_range(tunnel, mine.ends[tunnel], to_ends_m, mine.junction_distances_m, range_m)
            pairs = np.concatenate([near, links.wires], dtype=np.int64)
            pairs = pairs[links.working(pairs, times_s[:, None]).any(axis=0)]
            spells.append(np.column_stack(np.divmod(pairs, count)).astype(np.uint16))
        bounds_s, back_s = np.array([times_s[0] for times_s in moments]), np.full(count, np.inf)
        for fault in faults:
            if fault.do in ("restart", "resume"):
                back_s[place[fault.robot]] = fault.t
            elif fault.do != "wipe":
                is_down = (fault.t <= bounds_s[:-1]) & (bounds_s[1:] <= back_s[place[fault.robot]])
                for n in np.flatnonzero(is_down).tolist():
                    spells[n] = spells[n][(spells[n] != place[fault.robot]).all(axis=1)]
        firsts = np.cumsum([0, *map(len, spells)])
        return cls(shift.scenario.robots, count, bounds_s[1:], firsts, np.concatenate(spells))

    def ages_s(self, lost: int = -1) -> Floats:
        """(vehicles, spells), at each spell's end, without that station. At the start all ages are 0."""
        return _ages_s(self.vehicles, self.count, self.ends_s, self.firsts, self.pairs, lost)


@compiled
def _in_range(tunnel: Ints, ends: Ints, to_ends_m: Floats, between_m: Floats, range_m: float) -> Ints:
    """The pairs that `Links` would find, in a tenth of its time. A test holds the two together."""
    count, found = len(tunnel), []
    for a in range(count):
        ways_m = np.minimum(to_ends_m[a, 0] + between_m[ends[a, 0]], to_ends_m[a, 1] + between_m[ends[a, 1]])
        for b in range(a + 1, count):
            way_m = min(ways_m[ends[b, 0]] + to_ends_m[b, 0], ways_m[ends[b, 1]] + to_ends_m[b, 1])
            if way_m <= range_m or (
                tunnel[a] == tunnel[b] and abs(to_ends_m[a, 0] - to_ends_m[b, 0]) <= range_m
            ):
                found.append(a * count + b)
    return np.array(found, dtype=np.int64)


@compiled
def _ages_s(vehicles: int, count: int, ends_s: Floats, firsts: Ints, pairs: Ints, lost: int) -> Floats:
    """Backwards in time, `arrival` is the first spell in which what a robot knows now reaches the room."""
    spells = len(ends_s)
    arrival, leader = np.full(count, spells), np.empty(count, np.uint32)
    ages_s, undated = np.empty((vehicles, spells)), np.full(vehicles, spells)
    for spell in range(spells - 1, -1, -1):
        arrival[vehicles] = spell
        for robot in range(count):
            leader[robot] = robot
        for n in range(firsts[spell], firsts[spell + 1]):
            if pairs[n, 0] != lost and pairs[n, 1] != lost:
                a, b = _root(leader, pairs[n, 0]), _root(leader, pairs[n, 1])
                if arrival[a] <= arrival[b]:  # So each group is led by whoever gets its news there first.
                    leader[b] = a
                else:
                    leader[a] = b
        for robot in range(count):
            arrival[robot] = arrival[_root(leader, robot)]
        for vehicle in range(vehicles):
            for later in range(arrival[vehicle], undated[vehicle]):
                ages_s[vehicle, later] = ends_s[later] - ends_s[spell]
            undated[vehicle] = arrival[vehicle]
    for vehicle in range(vehicles):
        for spell in range(undated[vehicle]):
            ages_s[vehicle, spell] = ends_s[spell]
    return ages_s


@compiled_with(inline="always")
def _root(leader: NDArray[np.uint32], start: int) -> int:
    robot = leader[start]
    while leader[robot] != robot:
        leader[robot] = leader[leader[robot]]
        robot = leader[robot]
    return robot
