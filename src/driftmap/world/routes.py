"""Where every robot is at every time.

A route is a list of legs, each one tunnel driven end to end and followed by a turn at the junction, so a pose
is one binary search and one interpolation away. Robot 0 starts at the portal. By default the others *end* the
shift at posts spread along the tunnels, and their routes are drawn backwards from there: the fleet wanders
freely in mid-shift, yet the radio range that connects it at the end is known, whatever the seed and the
duration. Vehicles that stop to load work haul cycles instead: see `haulage.py`. In pairs, two robots share a
route, a few seconds apart, and the last of an odd number makes a three.
"""

import heapq

import numpy as np
from msgspec.structs import replace

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.world.haulage import Haulage
from driftmap.world.mine import Mine
from driftmap.world.scenario import Scenario
from driftmap.world.spans import expanded

TURN_S = 3.0
LANE_M = 0.6  # Robots keep to the right of the centre line.
SPEED_SPREAD = 0.15
AHEAD_S = 4.0  # Of the one that follows, in a pair.


class Routes:
    """Arrays by leg, sorted by robot and then by time. From its `stop_s` on, a robot stands where it is."""

    def __init__(self, scenario: Scenario, mine: Mine, stop_s: Floats, rng: np.random.Generator) -> None:
        self.stop_s, sharers = stop_s, np.ones(scenario.robots, np.int64)  # How many drive each route.
        if scenario.rates.in_pairs and len(sharers) > 1:
            sharers = np.bincount(np.minimum(np.arange(len(sharers)) // 2, len(sharers) // 2 - 1))
            scenario = replace(scenario, robots=len(sharers), duration_s=scenario.duration_s + 2 * AHEAD_S)
        self.mine, robots, duration_s = mine, scenario.robots, scenario.duration_s
        speeds = scenario.rates.speed_m_s * rng.uniform(1 - SPEED_SPREAD, 1 + SPEED_SPREAD, robots)
        if scenario.rates.loading_s:
            robot, mouth, enter_s, turn_s = Haulage(scenario, mine).legs(speeds, rng)
        else:
            traffic = np.where(mine.haulage, scenario.mine.haulage_traffic, 1.0)
            mouths, driven_m = _posts(mine, traffic, robots - 1, rng)
            firsts = np.r_[0, mouths], -np.r_[0.0, driven_m] / speeds
            robot, mouth, enter_s = _walks(mine, traffic, *firsts, speeds, duration_s, rng)
            turn_s = np.full(len(robot), TURN_S)
        drive_s = mine.lengths_m[mouth // 2] / speeds[robot]
        mirrored = (robot > 0) & (scenario.evenly_spread_at == "end" and not scenario.rates.loading_s)
        enter_s = np.where(mirrored, duration_s - enter_s - drive_s, enter_s)
        leg, place = expanded(np.zeros_like(robot), sharers[robot])
        driver, enter_s = (sharers.cumsum() - sharers)[robot[leg]] + place, enter_s[leg] - AHEAD_S * place
        order = np.lexsort((enter_s, driver))
        leg = leg[order]
        self.robot: Ints = driver[order]
        self.tunnel: Ints = mouth[leg] // 2
        self.forward: Bools = (mouth % 2 == mirrored)[leg]
        self.enter_s: Floats = enter_s[order]
        self.leave_s: Floats = self.enter_s + drive_s[leg]
        self.speed_m_s: Floats = speeds[robot[leg]]
        self._turn_s = turn_s[leg]
        # Sorting by `group · span_s + time` keeps groups apart.
        self.span_s = max(duration_s + 2 * TURN_S, float(enter_s.max()) + TURN_S)
        self._keys = self.robot * self.span_s + np.maximum(self.enter_s, -1.0)
        self._lanes = _lanes(mine)
        legs = np.arange(len(order))
        entries, exits = self._on_leg(legs, self.enter_s), self._on_leg(legs, self.leave_s)
        self._turns = mine.group.difference(exits, np.roll(entries, -1, axis=0))

    def leg_at(self, robot: Ints | int, t: Floats) -> Ints:
        return np.searchsorted(self._keys, robot * self.span_s + t, side="right") - 1

    def along_m(self, leg: Ints, t: Floats) -> Floats:
        """The distance from the start of the leg's tunnel."""
        length_m = self.mine.lengths_m[self.tunnel[leg]]
        driven_m = np.clip((t - self.enter_s[leg]) * self.speed_m_s[leg], 0, length_m)
        return np.where(self.forward[leg], driven_m, length_m - driven_m)

    def passing_s(self, leg: Ints, along_m: Floats) -> Floats:
        """The inverse of `along_m`."""
        drive_s = along_m / self.speed_m_s[leg]
        return np.where(self.forward[leg], self.enter_s[leg] + drive_s, self.leave_s[leg] - drive_s)

    def marked_s(self, robot: int, t: Floats, every_m: float) -> Floats:
        """When that robot had last passed one of the marks that are so far apart along its route."""
        legs = np.flatnonzero(self.robot == robot)
        ways_m = np.append(0, self.mine.lengths_m[self.tunnel[legs]].cumsum()).repeat(2)[1:-1]
        times_s = np.column_stack([self.enter_s[legs], self.leave_s[legs]]).ravel()
        gone_m = np.interp(np.minimum(t, self.stop_s[robot]), times_s, ways_m)
        return np.interp(gone_m // every_m * every_m, ways_m, times_s)

    def places(self, robot: Ints | int, t: Floats) -> tuple[Ints, Floats]:
        t = np.minimum(t, self.stop_s[robot])
        leg = self.leg_at(robot, t)
        return self.tunnel[leg], self.along_m(leg, t)

    def poses(self, robot: Ints | int, t: Floats) -> Floats:
        t = np.minimum(t, self.stop_s[robot])
        leg = self.leg_at(robot, t)
        poses, turned = self._on_leg(leg, t), np.minimum((t - self.leave_s[leg]) / self._turn_s[leg], 1.0)
        if (turning := turned > 0).any():
            poses[turning] = self.mine.group.retract(
                poses[turning], self._turns[leg[turning]] * turned[turning, None]
            )
        return poses

    def _on_leg(self, leg: Ints, t: Floats) -> Floats:
        centre = self.mine.pose_at(self.tunnel[leg], self.along_m(leg, t))
        return self.mine.group.compose(centre, self._lanes[self.forward[leg].astype(np.int64)])


def _lanes(mine: Mine) -> Floats:
    """A robot's pose relative to the centre line's, driving back and driving forward."""
    dim = mine.group.dim
    rotations = np.array([np.diag([-1.0, -1.0, 1.0]), np.eye(3)])[:, :dim, :dim]
    return mine.group.pose_of(rotations, np.array([[0.0, LANE_M, 0.0], [0.0, -LANE_M, 0.0]])[:, :dim])


def _posts(mine: Mine, traffic: Floats, count: int, rng: np.random.Generator) -> tuple[Ints, Floats]:
    """For each post, the mouth behind it and the distance from there. Neighbours face opposite ways.

    The next post always goes to the tunnel with the widest gaps, weighted by its traffic.
    """
    demand, shares = traffic * mine.lengths_m, np.zeros(len(traffic), dtype=np.int64)
    queue = sorted((-np.inf, -length_m, tunnel) for tunnel, length_m in enumerate(mine.lengths_m))
    for _ in range(count):
        tunnel = queue[0][2]
        shares[tunnel] += 1
        heapq.heapreplace(queue, (-demand[tunnel] / shares[tunnel], 0.0, tunnel))
    tunnels = np.repeat(np.arange(len(shares)), shares)
    rank = np.arange(count) - (np.cumsum(shares) - shares)[tunnels]
    part, from_end = (rank + 0.5) / shares[tunnels], (rank + rng.integers(2, size=len(shares))[tunnels]) % 2
    order = rng.permutation(count)  # A robot's id says nothing about where it is.
    return (2 * tunnels + from_end)[order], (np.abs(from_end - part) * mine.lengths_m[tunnels])[order]


def _choices(mine: Mine, traffic: Floats) -> tuple[Ints, Floats]:
    """By the mouth that a robot leaves: the mouths that it may enter, and their cumulative chances.

    The flow between two mouths is the same both ways, so each tunnel keeps its share of the traffic for ever
    and a route drawn backwards is as likely as one drawn forwards. What is left of a flow turns back.
    """
    width = max(map(len, mine.mouths))
    options, chances = np.zeros((2 * len(traffic), width), np.int64), np.ones((2 * len(traffic), width))
    for mouths in mine.mouths:
        weights, count = traffic[mouths // 2], len(mouths)
        others = np.maximum(weights.sum() - np.minimum.outer(weights, weights), 1.0)
        onward = (1 - np.eye(count)) * weights / others
        options[mouths, :count] = mouths
        chances[mouths, : count - 1] = np.cumsum(onward + np.diag(1 - onward.sum(axis=1)), axis=1)[:, :-1]
    return options, chances


def _walks(
    mine: Mine,
    traffic: Floats,
    mouth: Ints,
    enter_s: Floats,
    speeds: Floats,
    duration_s: float,
    rng: np.random.Generator,
) -> tuple[Ints, Ints, Floats]:
    """Each leg's robot, the mouth that it enters and when, until every robot has driven past the end."""
    options, chances = _choices(mine, traffic)
    robot, legs = np.arange(len(speeds)), []
    while len(robot):
        legs.append((robot, mouth, enter_s))
        leave_s = enter_s + mine.lengths_m[mouth // 2] / speeds[robot]
        going = leave_s <= duration_s
        robot, left, enter_s = robot[going], mouth[going] ^ 1, leave_s[going] + TURN_S
        mouth = options[left, (chances[left] <= rng.random((len(robot), 1))).sum(axis=1)]
    robots, mouths, times_s = (np.concatenate(column) for column in zip(*legs, strict=True))
    return robots, mouths, times_s
