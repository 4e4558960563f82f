"""Times `/v1/pose` in a planner's loop, and counts the bytes that `/v1/robots` costs.

    python -m benchmarks.newest_pose loop --tags 1000 [--call nearby]
    python -m benchmarks.newest_pose bytes --scenario underfold --robots 40

`loop` gives one real robot a tunnel with so many tags, and then posts a step and asks for the pose 20 times
a second. `bytes` plays a shift in virtual time, with and without the robots' words on where they are.
"""

import argparse
import time
from itertools import count, groupby
from unittest.mock import patch

import numpy as np

from driftmap import Fleet
from driftmap.engines.clustered.peers.reporting import Reporting
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet

HZ, SPACING_M, RANGE_M = 20, 8.0, 15.0


def tunnel(tags, turns, rng):
    """Long steps down a surveyed tunnel, and then short ones back. Yields each turn's number, or -1."""
    xs, seqs = np.r_[0 : tags * SPACING_M : 2.0, tags * SPACING_M - 0.15 * np.arange(turns)], count()
    for pose, x in enumerate(xs.tolist()):
        noise = [0.002, 0.002, 0.0005]
        move = rng.normal([x - xs[max(pose - 1, 0)], 0, 0], noise)
        step = (
            {"kind": "odometry", "from": pose - 1, "to": pose} if pose else {"kind": "pose_prior", "pose": 0}
        )
        found = [step | {"value": move, "sigma": noise}]
        for tag in range(max(int((x - RANGE_M) // SPACING_M) + 1, 0), int((x + RANGE_M) // SPACING_M) + 1):
            place = np.array([tag * SPACING_M, 2.0 - 4.0 * (tag % 2)])
            seen = {"value": rng.normal(place - [x, 0], 0.05), "sigma": [0.05, 0.05], "model": "position"}
            found.append({"kind": "sighting", "pose": pose, "landmark": tag} | seen)
            if x == place[0] and not tag % 50:
                found.append({"kind": "survey", "landmark": tag, "value": place, "sigma": [0.005, 0.005]})
        for fields in found:
            yield max(pose - len(xs) + turns, -1), fields | {"seq": next(seqs), "t": pose / HZ}


def loop(given):
    turns = groupby(tunnel(given.tags, HZ * given.seconds, np.random.default_rng(given.seed)), lambda x: x[0])
    posts_ms, took_ms, reckoned_s = [], [], []
    with Fleet(robots=1) as fleet:
        (robot := fleet.robot(0)).post(m for _, m in next(turns)[1])
        fleet.wait_until_settled(600)
        began_s = time.perf_counter()
        for turn, batch in turns:
            time.sleep(max(began_s + turn / HZ - time.perf_counter(), 0))
            posted_s = time.perf_counter()
            robot.post(m for _, m in batch)
            posts_ms.append(1e3 * ((asked_s := time.perf_counter()) - posted_s))
            reckoned_s.append(getattr(robot, given.call)().reckoned_s)
            took_ms.append(1e3 * (time.perf_counter() - asked_s))
        print(f"{len(robot.map().ids)} tags; median, p99 and most")
    print("post, ms:", np.percentile(posts_ms, [50, 99, 100]).round(2))
    print("both, ms:", np.percentile(np.add(posts_ms, took_ms), [50, 99, 100]).round(2))
    print(f"{given.call}, ms:", np.percentile(took_ms, [50, 99, 100]).round(2))
    print("since the last solve, s:", np.percentile(reckoned_s, [50, 99, 100]).round(2))


def bytes_(given):
    def sent():
        overrides = {"duration_s": given.seconds}
        fleet = VirtualFleet(
            open_source(given.scenario, robots=given.robots, seed=given.seed, overrides=overrides)
        )
        fleet.run_shift()
        fleet.settle(30.0)
        return sum(link.bytes for link in fleet.links.traffic().values())

    with patch.object(Reporting, "pose_report", return_value=None):
        without = sent()
    print(f"{without:,} bytes without, and {sent() / without - 1:+.1%} with")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["loop", "bytes"])
    parser.add_argument("--call", choices=["pose", "nearby"], default="pose")
    parser.add_argument("--scenario", default="underfold")
    for name, default in ("tags", 1000), ("robots", 40), ("seconds", 60), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    (loop if arguments.what == "loop" else bytes_)(arguments)
