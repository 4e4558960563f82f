"""How often the example planner's margins are broken, over many seeds in virtual time, for each engine.

Run it from the checkout: python -m benchmarks.planner [SEEDS] [PROCESSES]
"""

import sys
from collections.abc import Iterable, Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np

from driftmap.client import RobotClient
from driftmap.fleet.plan import Plan
from driftmap.robot.api.parameters import RelativeParameters, parse
from driftmap.virtual import VirtualFleet
from driftmap.virtual.fleet import WALL_START_S
from examples.planner import CHI_SQUARE_95, CLEARANCE_M, Pass, drive_route

SETTLE_S, STOP_S = 30.0, 4.0
ONE_SIDED_95 = 1.645


class VirtualClient(RobotClient):
    """The planner's two calls, answered by a virtual robot with the code that serves them over HTTP."""

    def __init__(self, fleet: VirtualFleet, robot: int) -> None:
        self._fleet, self._robot = fleet, robot

    def post(self, measurements: Iterable[object]) -> int:
        body = msgspec.json.encode(list(measurements), enc_hook=np.ndarray.tolist)
        return self._fleet.robot(self._robot).post(body, WALL_START_S + self._fleet.now_s)

    def get(self, path: str, parameters: Mapping[str, object] | None = None) -> bytes:
        assert path == "/v1/relative" and parameters
        given = parse(RelativeParameters, [(name, str(v)) for name, v in parameters.items() if v is not None])
        newest = self._fleet.status(self._robot).newest_pose
        return self._fleet.query(self._robot, given.query(newest))


def passes_of(engine: str, seed: int) -> list[Pass]:
    fleet = VirtualFleet(Plan(input=None, robots=3).open(), engine, seed)
    robots = [VirtualClient(fleet, robot) for robot in fleet.up]
    passes = []
    for each in drive_route(robots, partial(fleet.run_for, SETTLE_S), seed):
        passes.append(each)
        fleet.run_for(STOP_S)  # An iterative engine needs time to take in the newest sightings.
    return passes


def share(hits: np.ndarray) -> str:
    """With a 95% interval from resampling seeds, since one route's errors are correlated."""
    by_seed = hits.mean(axis=1)
    draws = np.random.default_rng(0).choice(by_seed, (2000, len(by_seed))).mean(axis=1)
    low, high = np.percentile(draws, [2.5, 97.5])
    return f"{hits.sum()} of {hits.size}, {hits.mean():.1%} ({low:.1%} to {high:.1%})"


def main(seeds: int = 200, processes: int = 4) -> None:
    for engine in ("clustered", "loopy"):
        with ProcessPoolExecutor(processes) as pool:
            routes = list(pool.map(partial(passes_of, engine), range(seeds)))
        margins_m = np.array([[each.margin_m for each in route] for route in routes])
        spare_m = np.array([[each.clearance_m - CLEARANCE_M for each in route] for route in routes])
        shortfalls = (margins_m - spare_m) / margins_m * np.sqrt(CHI_SQUARE_95)  # In stated sigmas.
        print(f"{engine}: median margin {100 * np.median(margins_m):.1f} cm")
        print(f"  margin broken: {share(spare_m < 0)}")
        print(f"  a one-sided 95% margin would be: {share(shortfalls > ONE_SIDED_95)}")
        print(f"  real error over stated sigma, RMS: {np.sqrt(np.mean(shortfalls**2)):.2f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
