"""Folders that release 0.5.0 left while it *retired* raw records: summed them, and withdrew them.

Each set has the owners and a parked listener. `held.json` has the evidence of each one's last answer.
"""

import json
import random
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from driftmap.model.measurements import Closure, Sighting
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.engines.clustered.contacts import mines
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import renumbered

SHIFTS = {
    "retired_path_2d": (mines.closures, 1),
    "retired_path_3d": (mines.sparse, 1),
    "retired_closures": (mines.closures, 2),
}
UNSCREENED = "unscreened_sightings"  # One more set, of a whole drive: see `logs_of`.
LATE_S = 22.01


def packed_folders(name):
    return Path(__file__).with_name(f"{name}.tar.xz")


def logs_of(name):
    """Of the whole shift, of which the folders have the first part."""
    if name == UNSCREENED:
        return {0: _with_bad_late_sightings()}
    mine, seed = SHIFTS[name]
    return mine(seed, random.Random(f"{mine.__name__} {seed}")).logs


def _with_bad_late_sightings():
    """At `LATE_S` raw path gets a repeated and a false sighting. A closure then cuts that piece again."""
    log = drive(2, 600)
    seen = next(m for m in log if isinstance(m, Sighting) and m.pose >= 100)
    late = [replace(seen, t=LATE_S), replace(seen, t=LATE_S, value=[seen.value[0] + 0.6, seen.value[1]])]
    closure = Closure(
        seq=0, t=LATE_S + 1, pose=108, peer=0, peer_pose=110, value=[0.1, 0, 0], sigma=[0.1] * 3
    )
    return renumbered(sorted([*log, *late, closure], key=lambda m: m.t))


def unpacked(name):
    """By robot: its disk, and the robot and seq of each measurement that its last answer used."""
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(packed_folders(name)) as packed:
        packed.extractall(scratch, filter="data")
        held = json.loads(Path(scratch, "held.json").read_bytes())
        disks = {int(robot): _in_memory(Path(scratch, robot), int(robot)) for robot in held}
    return disks, {int(robot): _measurements_in(included) for robot, included in held.items()}


def _in_memory(folder, robot):
    """So that a copy of the process can go on with it."""
    disk = MemoryDisk()
    with closing(SqliteDisk(folder, robot)) as stored:
        lives = dict(stored.writers())
        for entry in stored.entries(0):
            if entry.first in lives:
                disk.sign_as(lives[entry.first])
            disk.append(entry)
        disk.archive = stored.archive.copy()
        disk.write_notes(stored.notes())
    return disk.copy()


def _measurements_in(included):
    spans = ((int(owner), first, last) for owner, ranges in included.items() for first, last in ranges)
    return {(owner, seq) for owner, first, last in spans for seq in range(first, last + 1)}
