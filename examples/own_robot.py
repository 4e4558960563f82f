"""A vehicle's loop: post what the sensors gave, and ask where it is, 20 times a second.

    python examples/own_robot.py day/robots/0.jsonl.gz [URL]

One robot's file of a recording stands in for the sensors. With no URL it starts a robot of its own.
"""

import gzip
import json
import sys
import time
from itertools import groupby, islice

import driftmap

HZ = 20


def drive(robot: driftmap.RobotClient, path: str) -> None:
    with (gzip.open if path.endswith(".gz") else open)(path, "rt") as lines:
        unsent = islice(map(json.loads, lines), robot.post([]) + 1, None)  # It goes on after a restart.
        zero_s = None
        for turn, measurements in groupby(unsent, lambda m: round(m["t"] * HZ)):
            zero_s = zero_s or time.monotonic() - turn / HZ
            time.sleep(max(zero_s + turn / HZ - time.monotonic(), 0))
            if robot.post(measurements) < 1:  # A `start` alone doesn't say whether the mine is flat.
                continue
            pose = robot.pose()
            if turn % HZ == 0:
                sigma_m = pose.covariance.diagonal()[:2].max() ** 0.5
                print(f"{pose.t:6.1f} s: {pose.mean.round(2)} in {pose.frame}, sigma {sigma_m:.2f} m")
    robot.post([], pause=True)


if len(sys.argv) > 2:
    drive(driftmap.RobotClient(sys.argv[2]), sys.argv[1])
else:
    with driftmap.Fleet(robots=1) as fleet:
        drive(fleet.robot(0), sys.argv[1])
