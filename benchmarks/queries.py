"""How long each query takes on a running fleet, over plain HTTP and through the client.

    driftmap up demo --out live &
    python benchmarks/queries.py live

Each robot gets each query once, half of them over plain HTTP and half through the client, so that no answer
comes from a cache that the benchmark filled. In mid-shift every query finds new measurements, and its time
includes the solve. The fleet is only read.
"""

import argparse
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from driftmap import RobotClient, RobotError, RunningFleet

BOX_M = 200.0
PATH_POSES = 1000
RADIO_POSES = 20
PAUSE_S = 1.1  # Between one robot's queries: longer than between its posts.


@dataclass
class Tally:
    """By query, and then by way of asking."""

    times_ms: dict[str, dict[str, list[float]]] = field(default_factory=lambda: defaultdict(dict))
    sizes: dict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    refusals: Counter[tuple[str, int | None]] = field(default_factory=Counter)

    def time(self, name: str, way: str, ask: Callable[[], object]) -> None:
        began_s = time.perf_counter()
        try:
            answer = ask()
        except RobotError as error:
            self.refusals[name, error.status] += 1
            return
        self.times_ms[name].setdefault(way, []).append(1e3 * (time.perf_counter() - began_s))
        if isinstance(answer, bytes):
            self.sizes[name].append(len(answer))


def queries(robot: RobotClient, radio: bool) -> dict[str, tuple[str, Callable[[], object]]]:
    """Each query's path and its client call, about the place where the robot is now."""
    status = robot.status()
    newest = status.newest_pose or 0
    first = max(0, newest - PATH_POSES + 1)
    x, y = robot.poses(newest, newest).means[0][:2]
    box = [float(edge) for edge in (x - BOX_M / 2, y - BOX_M / 2, x + BOX_M / 2, y + BOX_M / 2)]
    tags = robot.nearby().ids[:10].tolist()
    asked: dict[str, tuple[str, Callable[[], object]]] = {
        "status": ("/v1/status", robot.status),
        f"map, {BOX_M:g} m box": (f"/v1/map?bbox={','.join(map(str, box))}", lambda: robot.map(box)),
        "map, whole": ("/v1/map", robot.map),
        "nearby, 50 m": ("/v1/nearby", robot.nearby),
        f"poses, newest {PATH_POSES}": (f"/v1/poses?from={first}", lambda: robot.poses(first)),
        "poses, all": ("/v1/poses", robot.poses),
        "snapshot": ("/v1/snapshot", robot.snapshot),
    }
    if tags:
        asked["relative"] = (
            f"/v1/relative?from=pose:now&to=landmark:{tags[0]}",
            lambda: robot.relative("pose:now", f"landmark:{tags[0]}"),
        )
        asked["joint, 10 landmarks"] = (
            f"/v1/joint?landmarks={','.join(map(str, tags))}&poses=now",
            lambda: robot.joint(tags, ["now"]),
        )
    if radio and status.peers:
        peer = status.peers[status.robot % len(status.peers)]
        asked[f"a peer's {RADIO_POSES} poses"] = (
            f"/v1/poses?robot={peer}&to={RADIO_POSES - 1}",
            lambda: robot.poses(0, RADIO_POSES - 1, robot=peer),
        )
    return asked


def ask_all(robots: list[RobotClient], radio: bool) -> Tally:
    tally, places = Tally(), [queries(robot, radio) for robot in robots]
    for name in max(places, key=len):
        time.sleep(PAUSE_S)
        for turn, (robot, asked) in enumerate(zip(robots, places, strict=True)):
            if name in asked:
                path, call = asked[name]
                tally.time(name, *(("client", call) if turn % 2 else ("http", partial(robot.get, path))))
    return tally


def print_table(tally: Tally) -> None:
    print("| query | kB | HTTP, ms: median, worst | client, ms: median, worst |")
    print("| --- | --- | --- | --- |")
    for name, ways in tally.times_ms.items():
        cells = [
            ", ".join(f"{ms:.1f}" for ms in np.percentile(ways.get(way, [np.nan]), [50, 100]))
            for way in ("http", "client")
        ]
        print(f"| {name} | {np.median(tally.sizes[name] or [np.nan]) / 1e3:.1f} | {' | '.join(cells)} |")
    for (name, status), count in tally.refusals.items():
        print(f"{name}: {count} calls ended with {status or 'no answer'}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="a running fleet's")
    parser.add_argument("--robots", type=int, default=40, help="how many to ask, at most")
    parser.add_argument("--no-radio", action="store_true", help="leave out the query that crosses the radio")
    options = parser.parse_args()
    with RunningFleet(options.folder, fleet_key=os.environ.get("DRIFTMAP_FLEET_KEY", "")) as fleet:
        chosen = np.random.default_rng(0).permutation(fleet.robots)[: options.robots].tolist()
        print(f"{len(chosen)} of {len(fleet.robots)} robots", flush=True)
        print_table(ask_all([fleet.robot(robot) for robot in chosen], not options.no_radio))


if __name__ == "__main__":
    main()
