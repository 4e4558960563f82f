"""Asks one robot of a working fleet for `/v1/pose` 20 times a second.

    python -m benchmarks.pose_waits times underfold --robots 4
    python -m benchmarks.pose_waits widths underfold --robots 4 --misread 0.003

`times` has real processes, and times each call. `widths` is in virtual time. It counts the calls that wait
for a solve, and sets every fifth answer's sigma beside a full solve's.
"""

import argparse
import time

import numpy as np

from driftmap import Fleet
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet

HZ, WARM_UP_S = 20, 5


def times(given, overrides):
    took_ms = []
    with Fleet(given.scenario, robots=given.robots, seed=given.seed, overrides=overrides) as fleet:
        robot = fleet.robot(0)
        time.sleep(WARM_UP_S)
        robot.pose()
        end_s = time.perf_counter() + given.seconds
        while (asked_s := time.perf_counter()) < end_s:
            robot.pose()
            took_ms.append(1e3 * (time.perf_counter() - asked_s))
            time.sleep(max(asked_s + 1 / HZ - time.perf_counter(), 0))
    print(f"{len(took_ms)} calls; median, p99 and most, ms:", np.percentile(took_ms, [50, 99, 100]).round(1))
    print(f"{np.mean(np.array(took_ms) > 1e3 / HZ):.1%} took longer than a turn")


def widths(given, overrides):
    source = open_source(given.scenario, robots=given.robots, seed=given.seed, overrides=overrides)
    fleet, waits, ratios = VirtualFleet(source, feed_s=1 / HZ), [], []
    for turn in range(WARM_UP_S * HZ, (WARM_UP_S + given.seconds) * HZ):
        fleet.run_until(turn / HZ)
        waits.append(fleet.robot(0).front.reckoned() is None)
        pose, dim = fleet.pose(0), fleet.status(0).dimension
        if not turn % 5:
            [full] = fleet.engine(0).poses(pose.id, pose.id, 1).covariances
            ratios.append((np.array(pose.covariance)[:dim, :dim].trace() / full[:dim, :dim].trace()) ** 0.5)
    print(f"{np.mean(waits):.1%} of {len(waits)} calls wait")
    print("sigma over a full solve's; least, median, p99:", np.percentile(ratios, [0, 50, 99]).round(2))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["times", "widths"])
    parser.add_argument("scenario")
    parser.add_argument("--misread", type=float, default=0.0)
    for name, default in ("robots", 4), ("seconds", 40), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    settings = {"duration_s": arguments.seconds + 60, "outliers.misread_tags": arguments.misread}
    (times if arguments.what == "times" else widths)(arguments, settings)
