"""Starts one robot from a copy of a saved disk, and times the start, solves and queries on one core.

    python -m benchmarks.saved_disk FOLDER [--save map.json] [--against map.json] [--profile PHASE]

FOLDER is a stopped robot's, whose files may be packed with xz. `--save` keeps its map, and `--against` says
how far the map is from one that another release saved.
"""

import argparse
import cProfile
import lzma
import pstats
import sqlite3
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil

from driftmap.engines.clustered import ClusteredEngine, warm_up
from driftmap.model.answers import Snapshot
from driftmap.model.ranges import size_of
from driftmap.robot.boot import boot
from driftmap.robot.heap import trim_heap, tune_memory
from driftmap.robot.queries import MapQuery, NearbyQuery, SnapshotQuery
from driftmap.robot.sqlite_disk import SqliteDisk


def copy_of(folder, scratch):
    """Returns whose it is."""
    for file in folder.glob("*.sqlite*"):
        is_packed, body = file.suffix == ".xz", file.read_bytes()
        (scratch / (file.stem if is_packed else file.name)).write_bytes(
            lzma.decompress(body) if is_packed else body
        )
    with closing(sqlite3.connect(scratch / "log.sqlite")) as log:
        return log.execute("SELECT robot FROM owner").fetchone()[0]


def private_mb():
    trim_heap()
    return psutil.Process().memory_full_info().uss / 1e6


def main(given, scratch):
    def timed(phase, call):
        profile, began_s = cProfile.Profile(), time.process_time()
        result = profile.runcall(call) if phase == given.profile else call()
        print(
            f"{phase:>14}: {1e3 * (time.process_time() - began_s):6.0f} ms, {private_mb() - bare_mb:4.0f} MB"
        )
        if phase == given.profile:
            pstats.Stats(profile).sort_stats("cumtime").print_stats(40)
        return result

    tune_memory()
    warm_up()
    robot, bare_mb = copy_of(given.folder, scratch), private_mb()
    front, back = timed(
        "start", lambda: boot(robot, 1, SqliteDisk(scratch, robot), ClusteredEngine, b"", 0.0)
    )
    timed("map", lambda: back.answer(MapQuery()))
    timed("nearby", lambda: back.answer(NearbyQuery(front.newest_pose, 50.0)))
    timed("first-snapshot", lambda: back.answer(SnapshotQuery()))
    text = timed("snapshot", lambda: back.answer(SnapshotQuery())).to_json(0.0, 0.0)
    if given.save:
        given.save.write_bytes(text)
    if given.against:
        new, old = Snapshot.from_json(text), Snapshot.from_json(given.against.read_bytes())
        for name, snapshot in ("then", old), ("now", new):
            held, rejected = (
                sum(map(size_of, snapshot.evidence.included.values())),
                len(snapshot.evidence.rejected),
            )
            print(f"{name}: {len(snapshot.landmarks.ids)} tags, {held:,} measurements, {rejected:,} rejected")
        _, here, there = np.intersect1d(new.landmarks.ids, old.landmarks.ids, return_indices=True)
        gaps_m = np.linalg.norm(new.landmarks.means[here] - old.landmarks.means[there], axis=1)
        print(f"the maps are at most {1e3 * gaps_m.max():.2f} mm apart")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for option in "folder", "--save", "--against":
        parser.add_argument(option, type=Path)
    parser.add_argument("--profile")
    with tempfile.TemporaryDirectory() as folder:
        main(parser.parse_args(), Path(folder))
