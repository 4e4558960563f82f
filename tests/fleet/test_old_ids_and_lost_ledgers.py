"""An id whose second drive has been renamed, and a fleet that no longer knows how far its logs reached."""

import shutil

import pytest

from driftmap import Fleet
from driftmap.engines.registry import engine_named
from driftmap.robot.renaming import rename
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.support import eventually
from tests.fleet.test_operator_mishaps import next_day, numbered
from tests.open_bugs import with_control


@with_control
def test_a_fleet_that_was_killed_once_still_feeds_a_lost_disk(tmp_path, trigger):
    out = tmp_path / "out"
    work(out, record(tmp_path / "monday", {0: drive(1), 1: drive(2)}))
    monday = stored(out, 1)
    if trigger:
        (out / "used-seqs.json").unlink()  # As after a kill.
    shutil.rmtree(out / "robots/1")
    source = begin(out, None, after=out, robots=2, settle_s=None).source
    assert list(source.measurements(1)) == monday, "Monday is forgotten"


def with_another_drive(log, seed, steps):
    def later(item):
        return item | {key: item[key] + 1000 for key in ("pose", "from", "to") if key in item}

    return numbered([*log, *map(later, drive(seed, steps, start_s=100.0 * seed))])


def rename_a_second_drive(out, steps, is_wiped):
    """Robot 1 goes back to its first day's log, and drives anew. Returns the log that keeps the id."""
    monday, disk = drive(1, 350), out / "robots/1"
    first = with_another_drive(monday, 2, 60)
    with Fleet(robots=2, out=out) as fleet:
        fleet.robot(0).post(numbered(drive(9)))
        fleet.robot(1).post(numbered(monday))
        fleet.wait_until_settled()
        fleet.fault("kill", 1)
        backup = shutil.copytree(disk, out / "backup")
        fleet.fault("restart", 1)
        fleet.robot(1).post(first)
        fleet.wait_until_settled()
        for do in "kill", "isolate", "wipe":
            fleet.fault(do, 1)
        if not is_wiped:
            shutil.copytree(backup, disk, dirs_exist_ok=True)
        fleet.fault("restart", 1)
        fleet.robot(1).post(with_another_drive(monday, 3, steps))
        fleet.wait_until_settled()
        fleet.fault("heal", 1)
        eventually(lambda: fleet.robot(1).status().state == "stalled")
    assert rename(disk, 2, engine_named("clustered")).first
    disk.rename(out / "robots/2")
    return first


@pytest.mark.long
@with_control
def test_the_old_id_can_have_the_log_that_stayed_with_it(tmp_path, trigger):
    first = rename_a_second_drive(tmp_path, 50, is_wiped=trigger)
    with next_day(tmp_path, "--robots", 3) as fleet:
        fleet.wait_until_settled()
        (robot := fleet.robot(1)).post(first)
        robot.snapshot()
        eventually(lambda: robot.status().state != "catching_up")
        assert "differs" not in robot.status().reason, "it ignores its log"


@pytest.mark.long
@with_control
def test_the_old_id_does_not_owe_a_longer_drive_that_was_renamed(tmp_path, trigger):
    first = rename_a_second_drive(tmp_path, 70 if trigger else 50, is_wiped=False)
    source = begin(tmp_path, None, after=tmp_path, robots=3, settle_s=None).source
    assert source.earlier.robots[1].used <= len(first), "it owes seqs that its log never had"
