"""Records what clients send and get while real robots fail, and checks the record against each promise.

    python -m benchmarks.outsider OUT             # 40 robots in 2D, and then in 3D
    python -m benchmarks.outsider OUT --plant     # also shows that each check can fail

A record that is already in OUT is only judged. The exit code is 1 if an answer was wrong or a planted fault
went unseen, 2 if only times were missed, and otherwise 0. The figures are in `journal/outsiders-check.md`.
"""

import argparse
import asyncio
import multiprocessing
import os
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.outsider.estimates import batches_for
from benchmarks.outsider.judge import Judge
from benchmarks.outsider.plants import PLANTS
from benchmarks.outsider.record import Record, read_events
from benchmarks.outsider.recorder import Recorder


def report(record, judge, most):
    faults = Counter(x["do"] for x in record.events["fault"] if not x.get("of_fleet"))
    calls, measurements = (
        len(record.events["get"] + record.events["post"]),
        sum(map(len, record.logs.values())),
    )
    print(
        f"{len(record.robots)} robots in {record.dimension}D, {measurements:,} measurements, {calls:,} calls"
    )
    print(f"faults, besides the fleet's stop: {dict(faults)}\n{'':56}  checked  wrong   late")
    for check, count in sorted(judge.checked.items()):
        print(f"{check:56}{count:9,}{len(judge.wrong[check]):7}{len(judge.late[check]):7}")
    for name, values in sorted(judge.figures.items()):
        if name.startswith(("inside", "share")):
            print(f"{name}: {np.mean(values):.1%}")
        else:
            spread = np.percentile(values, [0, 50, 99, 100], method="nearest")
            print("{}: least {:.3f}, median {:.3f}, p99 {:.3f}, most {:.3f}".format(name, *spread))
    print(f"the cores were {record.busy(record.began, np.inf):.0%} busy")
    for verdict, misses in ("WRONG", judge.wrong), ("LATE", judge.late):
        for check, found in misses.items():
            for each in found[:most]:
                print(f"{verdict} {check}: {each}")


def _is_seen(check):
    folder, batches, sound = _planting
    PLANTS[check](events := read_events(folder))
    judge = Judge(Record(events), batches)
    return len(judge.wrong[check] + judge.late[check]) > len(sound.wrong[check] + sound.late[check])


def unseen_plants(folder, batches, sound):
    global _planting
    _planting = folder, batches, sound
    checks = [check for check in PLANTS if sound.checked[check]]
    with multiprocessing.get_context("fork").Pool(min(len(os.sched_getaffinity(0)), 8)) as pool:
        unseen = [
            check for check, is_seen in zip(checks, pool.map(_is_seen, checks), strict=True) if not is_seen
        ]
    print(f"{len(checks) - len(unseen)} of {len(checks)} planted faults were found", *unseen, sep="\nUNSEEN ")
    return unseen


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--dimension", type=int, nargs="+", default=[2, 3], choices=[2, 3])
    parser.add_argument("--robots", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--drive", type=float, default=75.0, help="the seconds of each of the two drives")
    parser.add_argument("--base-port", type=int, default=28500)
    parser.add_argument("--ros-domain", type=int, default=83, help="83 takes ports from 28150")
    parser.add_argument("--no-ros", action="store_true")
    parser.add_argument("--plant", action="store_true")
    parser.add_argument("--most", type=int, default=5, help="misses to print for each check")
    given, codes = parser.parse_args(), set()
    if given.robots % 4:
        parser.error("--robots must be a multiple of four")
    for dimension in given.dimension:
        if not (folder := given.out.resolve() / f"{dimension}d-seed-{given.seed}").exists():
            folder.mkdir(parents=True)
            ports = given.base_port, None if given.no_ros else given.ros_domain
            asyncio.run(Recorder(folder, given.robots, dimension, given.seed, given.drive, *ports).record())
        record = Record(read_events(folder))
        judge = Judge(record, batches := batches_for(record))
        report(record, judge, given.most)
        is_wrong = (given.plant and unseen_plants(folder, batches, judge)) or any(judge.wrong.values())
        codes.add(1 if is_wrong else 2 * any(judge.late.values()))
        sys.stdout.flush()
    return min(codes - {0}, default=0)


if __name__ == "__main__":
    sys.exit(main())
