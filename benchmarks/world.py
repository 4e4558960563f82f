"""What the simulated mine costs to generate, and how often a radio range connects the fleet at the end.

Run: python benchmarks/world.py
"""

import time
from collections import Counter, deque
from collections.abc import Callable
from itertools import islice, takewhile

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import numpy as np
import psutil
from scipy.sparse.csgraph import connected_components, shortest_path

from driftmap.world import Shift, load_scenario

LOOK_S = 10
SHIFT_S = 28_800
SEEDS = 20


def cpu_s(work: Callable[[], object]) -> float:
    began_s = time.process_time()
    work()
    return time.process_time() - began_s


def resident_mb() -> float:
    return psutil.Process().memory_info().rss / 1e6


def costs(dimension: int) -> None:
    scenario = load_scenario("underfold", {"duration_s": SHIFT_S, "dimension": dimension})
    print(f"underfold for 8 hours in {dimension}D: opens in {cpu_s(lambda: Shift(scenario)):.2f} s")
    shift, kinds = Shift(scenario), Counter[str]()
    before_mb = resident_mb()
    stream_s = cpu_s(lambda: kinds.update(type(item).__name__ for item in shift.measurements(7)))
    print(
        f"  one robot: {stream_s / SHIFT_S * 1e3:.3f} ms a robot-second; {resident_mb() - before_mb:+.0f} MB"
    )
    print(
        f"  {kinds['Sighting'] / SHIFT_S:.1f} sightings/s, {kinds['Closure'] / SHIFT_S * 60:.1f} closures/min"
    )
    seek_s = cpu_s(lambda: list(islice(shift.measurements(7, kinds.total() - 1), 1)))
    print(f"  seeking its last seq: {seek_s:.2f} s; its truth: {cpu_s(lambda: shift.truth([7])):.2f} s")
    links_s = cpu_s(lambda: deque(takewhile(lambda event: event.t < 3600, shift.links()), maxlen=1))
    print(f"  links of all 400: {links_s / 3600 * 1e3:.2f} ms a second of the shift")


def connectivity(spread_at: str, range_m: float) -> None:
    groups, hops, neighbours, outside = [], [], [], []
    for seed in range(SEEDS):
        settings = {"seed": seed, "evenly_spread_at": spread_at, "radio": {"range_m": range_m}}
        linked, look_s = np.zeros((400, 400), dtype=bool), LOOK_S
        for event in Shift(load_scenario("underfold", settings)).links():
            if event.t > look_s:
                outside.append(400 - np.bincount(connected_components(linked)[1]).max())
                look_s += LOOK_S
            linked[event.a, event.b] = linked[event.b, event.a] = event.up
        distances = shortest_path(linked, unweighted=True)
        groups.append(connected_components(linked)[0])
        hops.append(int(distances[np.isfinite(distances)].max()))
        neighbours.append(linked.sum() / 400)
    print(
        f"spread at the {spread_at}, {range_m} m: one group in {groups.count(1)} of {SEEDS} seeds, "
        f"median {np.median(groups):g} groups, {min(hops)} to {max(hops)} hops, "
        f"{np.mean(neighbours):.1f} neighbours; outside the largest group in mid-shift: "
        f"median {np.median(outside):g} robots, most {max(outside)}"
    )


if __name__ == "__main__":
    costs(2)
    costs(3)
    for case in [("end", 450), ("end", 300), *(("start", range_m) for range_m in (200, 300, 500, 800))]:
        connectivity(*case)
