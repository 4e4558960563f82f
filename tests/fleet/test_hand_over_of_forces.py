"""The meeting before a further shift also hands over what a robot keeps in its notes."""

import msgspec

from tests.engines.clustered.fleet.test_mishaps import located
from tests.fleet.test_operator_mishaps import calm_status, closure, monday_apart, next_day
from tests.open_bugs import with_control

FULL_NOTES = """
import runpy
from driftmap.robot.sqlite_disk import SqliteDisk
write_notes = SqliteDisk.write_notes
def unless_in_the_meeting(disk, *words, **options):
    folder = disk._path.parent
    is_full = folder.name == "0" and (folder.parents[1] / ".next-run.partial").exists()
    return not is_full and write_notes(disk, *words, **options)
SqliteDisk.write_notes = unless_in_the_meeting
runpy.run_module("driftmap", run_name="__main__")
"""


@with_control
def test_no_shift_begins_before_the_forces_are_on_the_disk(tmp_path, trigger):
    staying, retiring = (msgspec.to_builtins(located(400, robot, step_m=0.1)) for robot in (0, 1))
    monday_apart(tmp_path, staying, retiring + [closure(pose, 0) for pose in range(100, 380, 40)])
    program = ("-c", FULL_NOTES) if trigger else ("-m", "driftmap")
    with next_day(tmp_path, "--robots", 1, program=program) as fleet:
        assert fleet or trigger
        if fleet:
            status = calm_status(fleet, 0)
            assert status.settled, status.reason
