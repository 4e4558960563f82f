"""Coverage with sensors that are not calibrated, and what it costs, in virtual time.

    python benchmarks/calibration.py [--seeds N] [--dimensions 2 3] [--spacings 8 25] [--sensors drawn ...]

A row pools the tags and poses of every robot's final answer. `drawn` gives each robot its own errors, with
sigmas of 1% and 0.1°/s, and `fleet` gives them all those errors. `askew` turns each camera by a sigma of 1.7°
about every axis.
"""

import argparse
import time
from itertools import product
from typing import NamedTuple

import driftmap  # noqa: F401  # isort: skip  # Limits BLAS threads before NumPy loads.

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.engines.registry import warm_up
from driftmap.formats import open_source
from driftmap.system.cores import in_parallel
from driftmap.virtual.fleet import VirtualFleet

SENSORS: dict[str, dict[str, float]] = {
    "sound": {},
    "drawn": {"noise.odometry_scale_spread": 0.01, "noise.heading_bias_spread": 0.00175},
    "fleet": {"noise.odometry_scale": 1.01, "noise.heading_bias": 0.00175},
    "askew": {"noise.camera_spread": 0.03},
}


class Run(NamedTuple):
    dimension: int
    spacing_m: float
    sensors: str
    robots: int
    duration_s: float
    seed: int


class Outcome(NamedTuple):
    inside: int
    scored: int
    ratio: float  # The median sigma over the batch's.
    excess: float  # The same over what the audit finds to be needed, in the robot and noun with the most.
    worst_m: float
    cpu_s: float


def outcome_of(run: Run) -> Outcome:
    settings = {"duration_s": run.duration_s, "tags.spacing_m": run.spacing_m, "dimension": run.dimension}
    source = open_source("shift", robots=run.robots, seed=run.seed, overrides=settings | SENSORS[run.sensors])
    fleet, began_s = VirtualFleet(source, "clustered", run.seed, feed_s=1.0), time.process_time()
    fleet.run_shift()
    fleet.settle(30.0)
    cpu_s, auditor = time.process_time() - began_s, Auditor(source.measurements, source.truth())
    findings = [auditor.examine(fleet.snapshot(robot)) for robot in source.robots]
    return Outcome(
        sum(each.inside for each in findings),
        sum(each.scored for each in findings),
        float(np.nanmedian([each.median_ratio for each in findings])),
        max(float(np.median(x)) for each in findings for x in each.excesses.values() if len(x)),
        max(each.worst_m for each in findings),
        cpu_s / run.robots / run.duration_s,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--robots", type=int, default=3)
    parser.add_argument("--duration", type=float, default=90.0)
    parser.add_argument("--dimensions", type=int, nargs="+", default=[2, 3])
    parser.add_argument("--spacings", type=float, nargs="+", default=[8, 25])
    parser.add_argument("--sensors", choices=SENSORS, nargs="+", default=list(SENSORS))
    parser.add_argument("--workers", type=int, default=3)
    args = parser.parse_args()
    warm_up("clustered")
    print(
        "| mine | sensors | covered | worst seed | sigma over the batch's | over what is needed, at most",
        end="",
    )
    print(" | from the batch, mm | CPU, ms a robot-second |\n" + "| --- " * 8 + "|")
    for dimension, spacing_m, sensors in product(args.dimensions, args.spacings, args.sensors):
        seeds = range(args.first, args.first + args.seeds)
        runs = [Run(dimension, spacing_m, sensors, args.robots, args.duration, seed) for seed in seeds]
        inside, scored, ratio, excess, worst_m, cpu_s = np.array(
            [*in_parallel(outcome_of, runs, args.workers)]
        ).T
        print(
            f"| {dimension}D, tags {spacing_m:g} m apart | {sensors} | {inside.sum() / scored.sum():.1%}"
            f" | {(inside / scored).min():.0%} | {np.median(ratio):.2f} | {excess.max():.2f}"
            f" | {worst_m.max() * 1e3:.1f} | {np.median(cpu_s) * 1e3:.1f} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
