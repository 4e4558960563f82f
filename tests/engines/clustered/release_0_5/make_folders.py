"""Makes the folders beside this file. It needs the Python of an installed release 0.5.0:

    python -m tests.engines.clustered.release_0_5.make_folders [NAME ...]

Most are of a shift that was cut short in the middle of a retirement. See `stored.py`.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from driftmap.robot.sqlite_disk import SqliteDisk
from driftmap.virtual import VirtualFleet
from tests.engines.clustered.contacts.listening import LISTENER
from tests.engines.clustered.fleet.table import Logs
from tests.engines.clustered.release_0_5.stored import UNSCREENED, logs_of, packed_folders


def awaits_a_sum(fleet):
    """The listener has had a retired sum, and now the withdrawal of more raw path."""
    mapper = fleet.engine(LISTENER)._mapper
    has_sealed = mapper and any(held.is_sealed for held in mapper._holdings.sums.values())
    retained_records = mapper.relics.items() if has_sealed else []
    return any(item.size > 20 and not mapper._holdings.meets(item.rows) for item in retained_records)


def has_withdrawn_path(fleet):
    mapper = fleet.engine(LISTENER)._mapper
    return mapper and any(item.size > 20 for item in mapper.relics.items()) and _has_sealed_term(fleet)


def _has_sealed_term(fleet):
    return any(held.is_sealed for held in fleet.engine(1)._mapper._holdings.sums.values())


def is_asking_again(fleet):
    """An owner is agreeing the force of a closure that is raw."""
    mappers = filter(None, (fleet.engine(robot)._mapper for robot in fleet.up))
    cases = [case for mapper in mappers for case in mapper._closures._asking.open.values()]
    return fleet.now_s > 50 and any(case.is_retiring and hasattr(case, "answer") for case in cases)


ENDS = {
    "retired_path_2d": has_withdrawn_path,
    "retired_path_3d": awaits_a_sum,
    "retired_closures": is_asking_again,
    UNSCREENED: lambda fleet: fleet.now_s > 40,
}


class CutShort(VirtualFleet):
    is_due = evidence = None

    def deliver(self, robot, datagram):
        super().deliver(robot, datagram)
        if self.up:
            self.robot(LISTENER).front._collect()
        if self.up and self.is_due(self):
            self.evidence = {robot: self.snapshot(robot).evidence.included for robot in self.up}
            for each in self.up:
                self.kill(each)


def make(name, folder):
    logs = logs_of(name) | {LISTENER: []}
    disks = [SqliteDisk(folder / str(robot), robot) for robot in logs]
    for disk in disks:
        disk.full, disk.flush_caches = False, lambda: None  # What a virtual fleet asks of a disk.
    fleet = CutShort(Logs(logs, None), "clustered", 0, iter(disks).__next__, feed_s=0.5)
    fleet.is_due = ENDS[name]
    fleet.run_shift()
    fleet.run_for(20.0)
    assert fleet.evidence, f"{name} never came to that point"
    for disk in disks:
        disk.close()
    (folder / "held.json").write_text(json.dumps(fleet.evidence, default=lambda ranges: ranges.tolist()))
    with tarfile.open(packed_folders(name), "w:xz") as packed:
        packed.add(folder, ".")


if __name__ == "__main__":
    for name in sys.argv[1:] or ENDS:
        with tempfile.TemporaryDirectory() as scratch:
            make(name, Path(scratch))
