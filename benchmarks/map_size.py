"""What a robot's work costs in a known map of some size: six vehicles of `underfold`, in virtual time.

    python benchmarks/map_size.py KM

A seventh robot posts a survey of every tag at the start. So the map is as large as a mapped mine's, but has
none of its sums: `benchmarks.belief` has those. Times are CPU milliseconds: of one robot for a second of the
shift, and of a map query that takes a solve.
"""

import sys
import time

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

from driftmap.formats import open_source
from driftmap.model.measurements import Survey
from driftmap.robot.queries import MapQuery
from driftmap.virtual import VirtualFleet

ROBOTS, SPAN_S, SPANS = 7, 60, 6


class Surveyed:
    def __init__(self, km: float) -> None:
        settings = {"mine.length_m": 1e3 * km, "duration_s": SPAN_S * SPANS, "radio.range_m": 1e6}
        self._shift = open_source(
            "underfold", robots=ROBOTS, overrides=settings | {"rates.closures_per_min": 0}
        )
        self._surveys = [
            Survey(seq=seq, t=0.0, landmark=tag, value=place, sigma=[0.05, 0.05])
            for seq, (tag, place) in enumerate(self._shift.truth([]).landmarks.items())
        ]

    def measurements(self, robot: int, first_seq: int = 0):
        return self._shift.measurements(robot, first_seq) if robot else iter(self._surveys[first_seq:])

    def __getattr__(self, name: str):
        return getattr(self._shift, name)


if __name__ == "__main__":
    fleet = VirtualFleet(Surveyed(float(sys.argv[1])))
    for end_s in range(SPAN_S, SPAN_S * SPANS + 1, SPAN_S):
        began_s = time.process_time()
        fleet.run_until(end_s - 1)
        worked_s = time.process_time()
        fleet.query(1, MapQuery())
        map_ms, work_ms = 1e3 * (time.process_time() - worked_s), 1e3 * (worked_s - began_s) / SPAN_S / ROBOTS
        tags = len(fleet.snapshot(1).landmarks.ids)
        print(f"{end_s:4} s: {tags:6} tags, work {work_ms:5.1f}, map {map_ms:5.0f}", flush=True)
