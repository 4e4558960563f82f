"""Asks one robot of a working fleet for `/v1/pose`, or for the tags around it, 20 times a second.

    python -m benchmarks.pose_waits times underfold --robots 4
    python -m benchmarks.pose_waits widths underfold --robots 4 --misread 0.003
    python -m benchmarks.pose_waits times underfold --call nearby --callers 20
    python -m benchmarks.pose_waits around deep

`times` has real processes, and times each call. `widths` is in virtual time. It counts the calls that wait
for a solve, and sets every fifth answer's sigma beside a full solve's. `around` does that for `/v1/nearby`.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from scipy.linalg import eigvalsh

from driftmap import Fleet, RobotClient
from driftmap.formats import open_source
from driftmap.robot.planning import may_take_a_fix, quick_answer
from driftmap.robot.queries import NearbyQuery
from driftmap.virtual import VirtualFleet

HZ, WARM_UP_S = 20, 5


def call_of(robot, name, within_m):
    if name == "relative":
        tags = robot.nearby(within_m)
        return partial(robot.relative, "pose:now", f"landmark:{tags.ids[int(within_m) % len(tags.ids)]}")
    return robot.pose if name == "pose" else partial(robot.nearby, within_m)


def times(given, overrides):
    turn_s = min(given.callers / HZ, 0.2)

    def caller(within_m):
        """Together they ask at least 20 times a second, and each at least 5 times."""
        (call := call_of(RobotClient(url), given.call, within_m))()
        time.sleep(within_m % given.callers / given.callers * turn_s)  # They take turns.
        end_s, took_ms = time.perf_counter() + given.seconds, []
        while (asked_s := time.perf_counter()) < end_s:
            call()
            took_ms.append(1e3 * (time.perf_counter() - asked_s))
            time.sleep(max(asked_s + turn_s - time.perf_counter(), 0))
        return took_ms

    with Fleet(given.scenario, robots=given.robots, seed=given.seed, overrides=overrides) as fleet:
        url = fleet.robot(0).url
        time.sleep(WARM_UP_S)
        with ThreadPoolExecutor(given.callers) as pool:
            took_ms = np.concatenate([*pool.map(caller, 50.0 - np.arange(given.callers) % 30)])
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


def around(given, overrides):
    source = open_source(given.scenario, robots=given.robots, seed=given.seed, overrides=overrides)
    fleet, waits, rows = VirtualFleet(source, feed_s=1 / HZ), [], []
    asking = partial(NearbyQuery, within_m=50.0)
    for turn in range(WARM_UP_S * HZ, (WARM_UP_S + given.seconds) * HZ):
        fleet.run_until(turn / HZ)
        robot = fleet.robot(0)
        waits.append(not (answer := quick_answer(robot.front, asking)))
        quick = answer and json.loads(answer.to_json(0.0, 0.0))
        if quick and not turn % 7:
            full = {x["id"]: x for x in json.loads(fleet.query(0, asking(quick["origin"])))["landmarks"]}
            for one, other in ((x, full[x["id"]]) for x in quick["landmarks"] if x["id"] in full):
                gap, covariance = np.subtract(one["mean"], other["mean"]), one["covariance"]
                ratios = eigvalsh(covariance, other["covariance"])[[0, -1]] ** 0.5
                levels_m = [np.inf if x["protection_m"] is None else x["protection_m"] for x in (one, other)]
                short_m = levels_m[1] - levels_m[0] if levels_m[0] < np.inf else 0.0
                rows.append([(gap @ np.linalg.solve(covariance, gap)) ** 0.5, *ratios, 1e3 * short_m])
        if quick["reckoned_s"] >= 3.0 if quick else may_take_a_fix(robot.front, asking) or not turn % HZ:
            robot.fix()
    print(
        f"{np.mean(waits):.1%} of {len(waits)} calls wait. Beside a full solve; least, median, p99 and most:"
    )
    names = "sigmas off", "least ratio of sigmas", "greatest ratio", "protection too low, mm"
    for name, column in zip(names, np.array(rows).T, strict=False):
        print(f"{name:>24}:", np.percentile(column, [0, 50, 99, 100]).round(3))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["times", "widths", "around"])
    parser.add_argument("--call", choices=["pose", "nearby", "relative"], default="pose")
    parser.add_argument("scenario")
    parser.add_argument("--misread", type=float, default=0.0)
    for name, default in ("robots", 4), ("seconds", 40), ("seed", 1), ("callers", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    settings = {"duration_s": arguments.seconds + 60, "outliers.misread_tags": arguments.misread}
    {"times": times, "widths": widths, "around": around}[arguments.what](arguments, settings)
