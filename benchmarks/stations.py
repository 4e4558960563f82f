"""What fixed radios cost and give, in virtual time: CPU by role, bytes, and the control room's news.

python -m benchmarks.stations deep --robots 6 --set duration_s=120
"""

import argparse
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
import numpy as np

from benchmarks.full_size.table import markdown
from driftmap.cli.options import overrides_from
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.model.answers import RobotsJson
from driftmap.model.source import Source, relays_of, stations_of, vehicles_of
from driftmap.robot.queries import RobotsQuery
from driftmap.virtual import VirtualFleet
from driftmap.virtual.sweep.figures import mean, of_radio

LOOK_S = 10.0


class TimedFleet(VirtualFleet):
    def __init__(self, source: Source) -> None:
        self.cpu_ns = Counter[int]()
        super().__init__(source)

    def _poll(self, robot: int) -> None:
        with self._timing(robot):
            super()._poll(robot)

    def deliver(self, robot: int, datagram: bytes) -> None:
        with self._timing(robot):
            super().deliver(robot, datagram)

    @contextmanager
    def _timing(self, robot: int) -> Iterator[None]:
        began_ns = time.thread_time_ns()
        yield
        self.cpu_ns[robot] += time.thread_time_ns() - began_ns


def row_of(source: Source, asks_relays: bool) -> dict[str, str]:
    """The control room's answers are not in its CPU."""
    fleet, room, ages_s = TimedFleet(source), stations_of(source)[0], []
    while fleet.now_s < source.duration_s:
        fleet.run_for(LOOK_S)
        answer = msgspec.json.decode(fleet.query(room, RobotsQuery()), type=RobotsJson)
        ages_s += [each.age_s for each in answer.robots]
        for relay in relays_of(source) if asks_relays else ():
            fleet.status(relay)
    wires = {frozenset((event.a, event.b)) for event in source.links() or () if event.wired}
    on_air = sum(sent.bytes for pair, sent in fleet.links.traffic().items() if frozenset(pair) not in wires)
    row = {"radios": str(len(stations_of(source))), "relays asked": "yes" if asks_relays else "no"}
    for role, robots in ("vehicle", vehicles_of(source)), ("room", [room]), ("relay", relays_of(source)):
        row[f"{role}, ms/s"] = f"{mean([fleet.cpu_ns[robot] for robot in robots]) / 1e6 / fleet.now_s:.1f}"
    settle_s = fleet.settle()
    return row | {
        "on air, kB a vehicle-s": f"{on_air / 1e3 / len(vehicles_of(source)) / source.duration_s:.2f}",
        "portal in reach": f"{of_radio(source)['portal_share']:.0%}",
        "pose age p50, p95, s": ", ".join(
            f"{age:.0f}" for age in np.percentile(ages_s or [np.nan], [50, 95])
        ),
        "settled, s": "no" if settle_s is None else f"{settle_s:.1f}",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="?", default="deep")
    parser.add_argument("--robots", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--set", action="append", metavar="KEY=VALUE")
    parser.add_argument("--ask-relays", action="store_true", help="for their status, so that they solve")
    options = parser.parse_args()
    settings = {"duration_s": 120, **overrides_from(options.set)}
    source = open_source(options.scenario, robots=options.robots, seed=options.seed, overrides=settings)
    if not stations_of(source):
        parser.error("the scenario has no fixed radios; set stations.spacing_m")
    warm_up("clustered")
    print(markdown([row_of(source, options.ask_relays)]))


if __name__ == "__main__":
    main()
