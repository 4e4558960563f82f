"""The fleet's CPU for each measurement, beside that of GTSAM's iSAM2 as a central solver of the same shift.

    python benchmarks/isam2.py                      # under five minutes on 32 free cores
    python benchmarks/isam2.py 10x60 25x60 --at-once 2
    python benchmarks/isam2.py DIR/report.json      # beside a finished run of `underfold`, of any size

A size is robots x seconds of `underfold`, whose mine grows with the fleet. The fleet's figure is from a real
run in real time: all the CPU of every robot from its start until it has settled, and that of the radio's
relays, the feeders and the supervisor. iSAM2's is the CPU in its `update` calls alone, on one core.

Every choice favours iSAM2. It is given only the true closures, each survey once, and GTSAM's own factors; it
computes no covariance, and keeps GTSAM's default thresholds. It is run with a batch of measurements each
second, which is how often a robot is posted to, and each ten, which is about how stale the fleet's beliefs
get; the cheaper counts. What it has done when `--limit-s` runs out is reported, and is less than the whole.
"""

import argparse
import heapq
import itertools
import math
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import driftmap  # noqa: F401  Limits BLAS threads before NumPy loads.

# isort: split
import gtsam
import numpy as np

from driftmap.audit.report import Report
from driftmap.formats import open_source
from driftmap.model import measurements as m
from driftmap.model.source import Source
from driftmap.system.cores import core_count, in_parallel

BATCHES_S = (1.0, 10.0)
SIZES = ("10x60", "25x60", "100x60", "25x180", "100x180")
SETTLE_S = 10


class Size(NamedTuple):
    robots: int
    duration_s: int
    seed: int | None = None
    report: Path | None = None  # Of a run that has been made already.


class Cost(NamedTuple):
    cpu_s: float
    measurements: int
    remark: str

    @property
    def each_us(self) -> float:
        return self.cpu_s / self.measurements * 1e6


def pose_key(robot: int, pose: int) -> int:
    return (robot + 1) << 32 | pose


@cache
def noise(*sigma: float) -> Any:
    return gtsam.noiseModel.Diagonal.Sigmas(np.array(sigma))


class Central:
    """iSAM2, with each new variable started from the newest estimates."""

    def __init__(self) -> None:
        settings = gtsam.ISAM2Params()
        settings.relinearizeSkip = 1  # The default of 10 is meant for an update at every pose.
        self.isam, self.update_s = gtsam.ISAM2(settings), 0.0
        self.landmarks: set[int] = set()
        self._surveyed: set[int] = set()

    def add(self, batch: list[tuple[int, m.Measurement]]) -> None:
        graph, values = gtsam.NonlinearFactorGraph(), gtsam.Values()
        for robot, measurement in batch:
            if factor := self._factor(robot, measurement, values):
                graph.push_back(factor)
        began_s = time.process_time()
        self.isam.update(graph, values)
        self.update_s += time.process_time() - began_s

    def _pose(self, key: int, values: Any) -> Any:
        return values.atPose2(key) if values.exists(key) else self.isam.calculateEstimatePose2(key)

    def _place(self, landmark: int, point: np.ndarray, values: Any) -> None:
        self.landmarks.add(landmark)
        values.insert(landmark, point)

    def _factor(self, robot: int, x: m.Measurement, values: Any) -> Any:
        assert isinstance(x, m.Noisy) and x.sigma
        match x:
            case m.PosePrior():
                values.insert(pose_key(robot, x.pose), gtsam.Pose2(*x.value))
                return gtsam.PriorFactorPose2(pose_key(robot, x.pose), gtsam.Pose2(*x.value), noise(*x.sigma))
            case m.Odometry():
                keys, step = (pose_key(robot, x.from_), pose_key(robot, x.to)), gtsam.Pose2(*x.value)
                values.insert(keys[1], self._pose(keys[0], values).compose(step))
                return gtsam.BetweenFactorPose2(*keys, step, noise(*x.sigma))
            case m.Closure():
                keys = pose_key(robot, x.pose), pose_key(x.peer, x.peer_pose)
                return gtsam.BetweenFactorPose2(*keys, gtsam.Pose2(*x.value), noise(*x.sigma))
            case m.Sighting():
                key, (range_m, bearing) = pose_key(robot, x.pose), x.value
                if x.landmark not in self.landmarks:
                    local = range_m * np.array([math.cos(bearing), math.sin(bearing)])
                    self._place(x.landmark, self._pose(key, values).transformFrom(local), values)
                turn, model = gtsam.Rot2(bearing), noise(*x.sigma[::-1])
                return gtsam.BearingRangeFactor2D(key, x.landmark, turn, range_m, model)
            case m.Survey() if x.landmark not in self._surveyed:
                self._surveyed.add(x.landmark)
                if x.landmark not in self.landmarks:
                    self._place(x.landmark, np.array(x.value), values)
                return gtsam.PriorFactorPoint2(x.landmark, np.array(x.value), noise(*x.sigma))
        return None

    def off_m(self) -> float:
        """How far its worst landmark is from where one more Gauss-Newton step on everything puts it."""
        estimate = self.isam.calculateEstimate()
        step = self.isam.getFactorsUnsafe().linearize(estimate).optimize()
        return max(float(np.linalg.norm(step.at(landmark))) for landmark in self.landmarks)


def batches(source: Source, batch_s: float) -> Iterator[list[tuple[int, m.Measurement]]]:
    truth = source.truth()
    false = set(truth.false if truth else ())
    streams = [zip(itertools.repeat(robot), source.measurements(robot)) for robot in source.robots]
    true = (x for x in heapq.merge(*streams, key=lambda x: x[1].t) if (x[0], x[1].seq) not in false)
    return (list(batch) for _, batch in itertools.groupby(true, lambda x: math.ceil(x[1].t / batch_s)))


def isam2_cost(size: Size, batch_s: float, limit_s: float, core: int) -> Cost:
    os.sched_setaffinity(0, {core})  # GTSAM may start threads, whose waiting would count against it.
    source = open_source(
        "underfold", robots=size.robots, seed=size.seed, overrides={"duration_s": size.duration_s}
    )
    central, count, deadline_s = Central(), 0, time.monotonic() + limit_s
    for batch in batches(source, batch_s):
        if time.monotonic() > deadline_s:
            return Cost(central.update_s, count, f"stopped at {batch[0][1].t:.0f} s")
        central.add(batch)
        count += len(batch)
    return Cost(central.update_s, count, f"{central.off_m() * 1e3:.1f} mm off")


def size_of(text: str) -> Size:
    if not text.endswith(".json"):
        return Size(*map(int, text.split("x")))
    settings = Report.from_json(Path(text).read_bytes()).settings
    return Size(settings["robots"], round(settings["duration_s"]), settings["seed"], Path(text))


def fleet_cost(size: Size) -> Cost:
    if size.report:
        return cost_in(size.report)
    with tempfile.TemporaryDirectory() as folder:
        words = f"run underfold --robots {size.robots} --set duration_s={size.duration_s} --settle {SETTLE_S}"
        subprocess.run(
            [sys.executable, "-m", "driftmap", *words.split(), "--out", folder], capture_output=True
        )
        return cost_in(Path(folder) / "report.json")


def cost_in(path: Path) -> Cost:
    report = Report.from_json(path.read_bytes())
    robots_s = sum(cpu_s for cpu_s, _ in report.resources.by_robot.values())
    cpu_s, worst_mm = robots_s + sum(report.settings["overhead_cpu_s"].values()), report.accuracy.worst_m
    remark = f"{robots_s / cpu_s:.0%} in robots, {(worst_mm or 0) * 1e3:.1f} mm off"
    return Cost(cpu_s, report.measurements, remark + ("" if report.held else ", A PROMISE BROKEN"))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("sizes", nargs="*", default=SIZES, metavar="ROBOTSxSECONDS")
    parser.add_argument("--limit-s", type=float, default=200, help="of wall time, for one run of iSAM2")
    parser.add_argument("--at-once", type=int, default=core_count(), help="runs of either kind")
    args = parser.parse_args()
    sizes = list(map(size_of, args.sizes))
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    jobs = [
        job
        for size in sizes
        for job in (
            partial(fleet_cost, size),
            *(partial(isam2_cost, size, batch_s, args.limit_s, next(cores)) for batch_s in BATCHES_S),
        )
    ]
    costs = in_parallel(partial(on_cores, os.sched_getaffinity(0)), jobs, args.at_once)
    columns = ["robots x s", "measurements", "fleet", *(f"iSAM2, each {s:g} s" for s in BATCHES_S), "ratio"]
    print("CPU for each measurement\n\n|", " | ".join(columns), "|\n|" + " --- |" * len(columns))
    for size in sizes:
        fleet, *central = itertools.islice(costs, 1 + len(BATCHES_S))
        cells = [f"{cost.each_us:.0f} µs ({cost.remark})" for cost in (fleet, *central)]
        ratio = fleet.each_us / min(cost.each_us for cost in central)
        row = [f"{size.robots} x {size.duration_s}", f"{fleet.measurements:,}", *cells, f"{ratio:.2f}"]
        print("|", " | ".join(row), "|", flush=True)


def on_cores(cores: set[int], job: "partial[Cost]") -> Cost:
    os.sched_setaffinity(0, cores)
    return job()


if __name__ == "__main__":
    main()
