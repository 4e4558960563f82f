"""The longest gap in `map` to `odom`, while a made-up ROS 2 vehicle drives beside busy peers.

    python -m benchmarks.bridge_gaps [--seconds 600] [--peers 6] [--port 9300] [--domain 41]

The peers work a generated mine at several times real speed, so that the vehicle's robot always has news to
solve for. DDS stays on this machine.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path

from driftmap import RobotClient
from driftmap.formats import open_source

FIRST_TAG, SPEED_UP, POST_S = 1_000_000, 5, 2.5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("seconds", 600), ("peers", 6), ("port", 9300), ("domain", 41):
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    os.environ |= {"ROS_DOMAIN_ID": str(given.domain), "ROS_LOCALHOST_ONLY": "1"}
    shift = open_source("demo", robots=given.peers, overrides={"duration_s": SPEED_UP * given.seconds})
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:

        def start(*words: object) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([sys.executable, *map(str, words)]))
            stack.callback(process.terminate)
            return process

        rows = (f"{FIRST_TAG + n},{100 + 2 * (-1) ** n},{203 + 3 * n}" for n in range(given.seconds // 3 + 4))
        (tags := Path(scratch, "tags.csv")).write_text("\n".join(["id,x,y", *rows]))
        robots = []
        for n in range(given.peers + 1):
            peers = (f"--peer={x}=127.0.0.1:{given.port + x}" for x in range(n))
            start("-m", "driftmap", "robot", n, f"--folder={scratch}/{n}", f"--port={given.port + n}", *peers)
            robots.append(
                stack.enter_context(RobotClient(f"http://127.0.0.1:{given.port + n}", patience_s=300))
            )
            robots[n].status()
        start("-m", "driftmap", "ros", robots[-1].url, f"--folder={scratch}/queue", f"--set=surveys={tags}")
        vehicle = start(Path(__file__).parents[1] / "examples/ros_vehicle.py", tags, given.seconds)
        feeds = [groupby(shift.measurements(n), lambda m: m.t // POST_S) for n in range(given.peers)]
        while vehicle.poll() is None:
            due_s = time.monotonic() + POST_S / SPEED_UP
            for robot, feed in zip(robots, feeds, strict=False):
                robot.post(list(next(feed, (0, ()))[1]))
            time.sleep(max(due_s - time.monotonic(), 0))
        print(f"its robot holds {robots[-1].status().engine['measurements']:,} measurements")


if __name__ == "__main__":
    main()
