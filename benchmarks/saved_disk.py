"""Starts one robot from a copy of a saved disk, and times the start, steps, solves and queries on one core.

    python -m benchmarks.saved_disk FOLDER [--save map.json] [--against map.json] [--profile PHASE]

FOLDER is a stopped robot's, whose files may be packed with xz. It is converted first, in another
process. Its sums' newest increments are held back, and then given to it a few in each step, as the radio did.
`--save` keeps its map, and `--against` says how far the map is from one that another release saved.
"""

import argparse
import cProfile
import gc
import lzma
import os
import pstats
import sqlite3
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from statistics import median

import numpy as np
import psutil

from driftmap.engines.clustered import ClusteredEngine, warm_up
from driftmap.engines.clustered.wire.sums import Version
from driftmap.exchange import SqliteArchive
from driftmap.exchange.storage.sums import NetNews
from driftmap.model.answers import Snapshot
from driftmap.model.messages import Change, Reach, SumNews
from driftmap.model.ranges import size_of
from driftmap.robot.boot import boot
from driftmap.robot.handover import Inbox
from driftmap.robot.heap import trim_heap, tune_memory
from driftmap.robot.queries import MapQuery, NearbyQuery, SnapshotQuery
from driftmap.robot.sqlite_disk import SqliteDisk
from driftmap.system.children import fork
from driftmap.upgrade import live_records, upgrade_notes

ROUNDS, STEPS, INCREMENTS = 5, 10, 4  # A solve follows each round of steps, and a step has so many.
STEP_S = 0.2


def copy_of(folder, scratch):
    """Returns whose it is."""
    for file in folder.glob("*.sqlite*"):
        is_packed, body = file.suffix == ".xz", file.read_bytes()
        (scratch / (file.stem if is_packed else file.name)).write_bytes(
            lzma.decompress(body) if is_packed else body
        )
    with closing(sqlite3.connect(scratch / "log.sqlite")) as log:
        return log.execute("SELECT robot FROM owner").fetchone()[0]


def convert(scratch, robot):
    with closing(SqliteDisk(scratch, robot)) as disk:
        disk.write_notes(upgrade_notes(robot, disk.notes(with_history=False)))
        for _ in live_records(disk.archive):
            pass


def newest_increments(scratch, robot):
    """Oldest first. None has any of that robot's own measurements, or absorbs a sum."""
    with closing(SqliteArchive(scratch / "archive.sqlite")) as archive:
        dated = []
        for row in archive.sums.rows.values():
            version, tick, own = Version().after([row[0].body]), 0, []
            for difference in row[1:]:
                version = version.after([difference.body])
                sides = [version.gains.account(side) for side in (0, 1)]
                tick = max(tick, *(side.ticks[:, 1].max(initial=0) for side in sides))
                stays = difference.absorbs or any((side.ranges[:, 0] == robot).any() for side in sides)
                own = [] if stays else [*own, (tick, difference.stop, difference.sum, difference.body)]
            dated += own
    newest = sorted(dated)[-ROUNDS * STEPS * INCREMENTS :]
    return [SumNews(name, stop, (body,)) for _, stop, name, body in newest]


def hold_back(disk, news):
    """From the engine, at its start."""
    late, sums = {(x.sum, x.version) for x in news}, disk.archive.sums
    rows = ([x for x in row if (x.sum, x.stop) not in late] for row in sums.rows.values())
    wholes = [SumNews(row[0].sum, row[-1].stop, tuple(x.body for x in row), whole=True) for row in rows]
    sums.wholes = lambda: wholes
    return disk


def private_mb():
    trim_heap()
    return psutil.Process().memory_full_info().uss / 1e6


def main(given, scratch):
    profile, took_ms, held_mb = cProfile.Profile(), defaultdict(list), {}

    def timed(phase, call):
        began_s = time.process_time()
        result = profile.runcall(call) if phase == given.profile else call()
        took_ms[phase].append(1e3 * (time.process_time() - began_s))
        held_mb[phase] = private_mb() - bare_mb
        return result

    def step(increments=()):
        nonlocal now_s
        (news := NetNews()).extend(increments)
        now_s += STEP_S
        back.step(Inbox(back.measured, (), Change([], []), (), reach, news.take()), now_s)

    tune_memory()
    warm_up()
    robot = copy_of(given.folder, scratch)
    began_s = time.monotonic()
    os.waitpid(fork(lambda: convert(scratch, robot)), 0)
    print(f"{'conversion':>14}: {1e3 * (time.monotonic() - began_s):6.0f} ms")
    late, now_s = newest_increments(scratch, robot), 0.0
    gc.collect()
    gc.freeze()
    bare_mb = private_mb()
    front, back = timed(
        "start",
        lambda: boot(robot, 1, hold_back(SqliteDisk(scratch, robot), late), ClusteredEngine, b"", 0.0),
    )
    reach = Reach({peer: 1 for peer, _ in back._disk.archive.prefixes} | {robot: 0}, in_sync=True)
    timed("first-step", step)
    timed("first-map", lambda: back.answer(MapQuery()))
    for count, at in enumerate(range(0, len(late), INCREMENTS), 1):
        timed("step", lambda: step(late[at : at + INCREMENTS]))  # noqa: B023
        if not count % STEPS:
            timed("map", lambda: back.answer(MapQuery()))
    timed("first-nearby", lambda: back.answer(NearbyQuery(front.newest_pose, 50.0)))
    for within_m in np.linspace(20.0, 50.0, 20):
        timed("nearby", lambda: back.answer(NearbyQuery(front.newest_pose, within_m)))  # noqa: B023
    timed("first-snapshot", lambda: back.answer(SnapshotQuery()))
    text = timed("snapshot", lambda: back.answer(SnapshotQuery())).to_json(0.0, 0.0)
    for phase, times in took_ms.items():
        spread = f" (median of {len(times)}, from {min(times):.0f} to {max(times):.0f})" * (len(times) > 1)
        print(f"{phase:>14}: {median(times):6.0f} ms, {held_mb[phase]:4.0f} MB{spread}")
    if given.profile:
        pstats.Stats(profile).sort_stats("cumtime").print_stats(70)
    if given.save:
        given.save.write_bytes(text)
    if given.against:
        compare(Snapshot.from_json(text), Snapshot.from_json(given.against.read_bytes()))


def compare(new, old):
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
