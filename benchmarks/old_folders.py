"""Opens the disks of a run that an earlier release finished, with one robot gone and one killed meanwhile.

    python -m benchmarks.old_folders RUN... [--base-port N]

It works on copies, with real processes that all hear each other. The last robot never comes back. Robot 0 is
killed three times, ever longer after it has opened its log. Every survivor must then settle with all that any
of them had in RUN's answers. If one of those had just the same evidence, the maps must agree to 1 cm.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from driftmap import RobotClient, RobotError

KILLED_AFTER_S, PATIENCE_S = (0.02, 0.15, 0.6), 300.0


def wait_until(is_so, what):
    deadline_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline_s:
        with suppress(RobotError):
            if is_so():
                return
        time.sleep(0.01)
    raise TimeoutError(what)


def seqs_in(snapshot):
    included = snapshot["evidence"]["included"]
    return {(x, seq) for x in included for first, last in included[x] for seq in range(first, last + 1)}


def snapshots_after_upgrade(disks, robots, base_port):
    def start(robot):
        peers = [f"--peer={x}=127.0.0.1:{base_port + x}" for x in robots if x != robot]
        own = str(robot), f"--folder={disks / str(robot)}", f"--port={base_port + robot}"
        command = [sys.executable, "-m", "driftmap", "robot", *own, *peers]
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(process.kill)
        return process

    def interrupt(process, after_s):
        files = psutil.Process(process.pid).open_files
        wait_until(lambda: any("log.sqlite" in x.path for x in files()), "it never opened its log")
        time.sleep(after_s)
        process.kill()
        process.wait()

    def are_settled():
        said = [client.status() for client in clients]
        return all(x.state == "settled" and len(x.peers) == len(robots) - 1 for x in said)

    with ExitStack() as stack:
        clients = [stack.enter_context(RobotClient(f"http://127.0.0.1:{base_port + x}")) for x in robots]
        for robot in robots[1:]:
            start(robot)
        for after_s in KILLED_AFTER_S:
            interrupt(start(0), after_s)
        start(0)
        wait_until(are_settled, "the survivors never settled")
        return [json.loads(client.get("/v1/snapshot")) for client in clients]


def is_whole(run, base_port):
    robots = sorted(int(x.name) for x in (run / "robots").iterdir())[:-1]
    before = [json.loads((run / "answers" / f"{x}.json").read_bytes()) for x in robots]
    with tempfile.TemporaryDirectory() as scratch:
        disks = shutil.copytree(run / "robots", Path(scratch, "robots"))
        after = snapshots_after_upgrade(disks, robots, base_port)
    held = set().union(*map(seqs_in, before))
    lost, gaps_m = max(len(held - seqs_in(new)) for new in after), []
    for old, new in ((old, new) for old in before for new in after if seqs_in(old) == seqs_in(new)):
        means = {tag["id"]: np.array(tag["mean"]) for tag in new["landmarks"]}
        gaps_m += [np.linalg.norm(means[tag["id"]] - tag["mean"]) for tag in old["landmarks"]]
    moved = f"tags moved by {1e3 * max(gaps_m):.2f} mm at most" if gaps_m else "no map is comparable"
    print(f"{run.name}: {lost} of {len(held):,} measurements lost; {moved}", flush=True)
    return not lost and max(gaps_m, default=0.0) < 0.01


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", type=Path, nargs="+")
    parser.add_argument("--base-port", type=int, default=9300)
    given = parser.parse_args()
    sys.exit(not min(is_whole(run, given.base_port) for run in given.runs))
