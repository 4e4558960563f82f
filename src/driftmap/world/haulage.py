"""Vehicles at work: each drives the shortest way to its next stop, and stands there to load or tip.

A face is a dead end, and those that open off a haulage way are the busy ones. The vehicles take turns to be
a truck, which hauls from busy faces to the portal; a loader, which shuttles between a busy face and a
stockpile near it; and a service vehicle, which calls at any face.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from driftmap.model.arrays import Floats, Ints
from driftmap.world.mine import Mine
from driftmap.world.scenario import Scenario

TURN_RAD_S = 0.5
SHORTEST_TURN_S = 0.01
LOADS_PER_FACE = 12  # A loader then moves on.
STOCKPILES = 4  # It tips in one of so many dead ends nearest to its face.
STOP_SPREAD = 0.5
STOPS_BEFORE = 4  # The shift begins at any moment of a vehicle's first trips.

_Leg = tuple[int, float, float]  # The mouth that it enters, when, and how long the turn before that took.


class Haulage:
    def __init__(self, scenario: Scenario, mine: Mine) -> None:
        self._scenario, self._mine, self._portal = scenario, mine, int(mine.ends[0, 0])
        reached = np.flatnonzero(np.isfinite(mine.junction_distances_m[self._portal]))
        inner = [junction for junction in reached.tolist() if junction != self._portal]
        self._faces = np.array([x for x in inner if len(mine.mouths[x]) == 1] or inner or [self._portal])
        behind = mine.ends.ravel()[[mine.mouths[face][0] ^ 1 for face in self._faces]]
        weights = np.where(np.isin(behind, mine.ends[mine.haulage]), scenario.mine.haulage_traffic, 1.0)
        self._busy = weights / weights.sum()
        mouths = np.arange(mine.ends.size)
        at_mouths = mine.pose_at(mouths // 2, mine.lengths_m[mouths // 2] * (mouths % 2))
        ahead = np.eye(mine.group.dim)[0] * np.where(mouths % 2, -1.0, 1.0)[:, None]
        self._inwards = mine.group.from_local(at_mouths, ahead) - at_mouths[:, : mine.group.dim]

    def legs(self, speeds: Floats, rng: np.random.Generator) -> tuple[Ints, Ints, Floats, Floats]:
        """Each leg's robot, the mouth that it enters and when, and how long the turn after it takes."""
        rows = []
        for robot, (speed, own) in enumerate(zip(speeds.tolist(), rng.spawn(len(speeds)), strict=True)):
            trips = self._trips(self._stops(robot, own), speed, own)
            legs = [leg for trip in itertools.islice(trips, STOPS_BEFORE) for leg in trip]
            start_s = own.uniform(0, legs[-1][1]) if robot else 0.0  # Robot 0 starts at the portal.
            while legs[-1][1] <= start_s + self._scenario.duration_s:
                legs += next(trips)
            mouth, enter_s, turn_s = np.array(legs).T
            first, last = np.searchsorted(enter_s - start_s, [0, self._scenario.duration_s], side="right")
            columns = np.full(len(legs), robot), mouth, enter_s - start_s, np.roll(turn_s, -1)
            rows.append(np.column_stack(columns)[first - 1 : last + 1])
        robots, mouths, enters_s, turns_s = np.concatenate(rows).T
        return robots.astype(np.int64), mouths.astype(np.int64), enters_s, turns_s

    def _stops(self, robot: int, rng: np.random.Generator) -> Iterator[int]:
        while True:
            face = int(rng.choice(self._faces, p=self._busy))
            if robot % 3 == 0 or len(self._faces) == 1:
                yield from (self._portal, face)
            elif robot % 3 == 1:
                by_distance = np.argsort(self._mine.junction_distances_m[face, self._faces])
                stockpile = int(self._faces[rng.choice(by_distance[1 : 1 + STOCKPILES])])
                yield from (face, stockpile) * LOADS_PER_FACE
            else:
                yield int(rng.choice(self._faces))

    def _trips(self, stops: Iterator[int], speed: float, rng: np.random.Generator) -> Iterator[list[_Leg]]:
        mine, t, left = self._mine, 0.0, None
        for here, goal in itertools.pairwise(stops):
            trip: list[_Leg] = []
            while here != goal or not trip:
                mouths = mine.mouths[here]
                beyond = mine.ends.ravel()[mouths ^ 1]
                best = np.argmin(mine.lengths_m[mouths // 2] + mine.junction_distances_m[beyond, goal])
                mouth, here = int(mouths[best]), int(beyond[best])
                cosine = 1.0 if left is None else -self._inwards[left] @ self._inwards[mouth]
                turn_s = max(np.arccos(np.clip(cosine, -1, 1)) / TURN_RAD_S, SHORTEST_TURN_S)
                t += turn_s * (left is not None)
                trip.append((mouth, t, turn_s))
                t, left = t + mine.lengths_m[mouth // 2] / speed, mouth ^ 1
            yield trip
            t += self._scenario.rates.loading_s * rng.uniform(1 - STOP_SPREAD, 1 + STOP_SPREAD)
