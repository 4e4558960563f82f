"""Robot 2 meets robot 0 on its new drive, and names it by the old id. Then that drive gets a new one."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.model.measurements import PeerSighting
from driftmap.virtual.aims import new_drives
from driftmap.virtual.trial import Trial
from tests.engines.clustered.fleet.table import renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import NEW_ID, Swap, drive, new_id_is_unused  # noqa: F401

POSES = range(40, 280, 40)


def met(kind, backup):
    swap = Swap(kind, backup, strangers=True, poses=400)
    table, offset = swap.table, 1000 * bool(swap.kept)
    swap.among_strangers()
    first, t = len(table.logs[2]), table.logs[2][-1].t
    seen = PeerSighting(seq=0, t=t, pose=100, peer=0, peer_pose=offset + 100, value=[5, 0], sigma=[0.3, 0.1])
    table.give(2, [*(closure(pose + 50, 0, pose + offset, [0.1, 0.1, 0], t=t) for pose in POSES), seen])
    seqs = range(first, len(table.logs[2]))
    table.give(2, [closure(pose, 3, pose, [0.02, 0.02, 0], t=t) for pose in POSES])
    swap.drive_on(0, drive(300, 5, 30.0, **swap.kind))
    table.rest().heal()
    table.run_for(30.0)
    return swap, seqs


@pytest.mark.parametrize(("kind", "backup"), [("summed", "empty"), ("summed", "stopped"), ("raw", "empty")])
def test_they_leave_the_map_with_the_drive_and_follow_it_to_its_new_id(kind, backup):
    swap, seqs = met(kind, backup)
    table = swap.table
    assert table.included(1)[2] == [[0, seqs[0] - 1], [seqs[-1] + 1, len(table.logs[2]) - 1]]
    swap.assert_new_id_keeps_both_drives()
    for lose in table.kill, table.lose_notes, table.lose_archive:
        lose(2)
        table.restart(2)
        table.rest().assert_exact()
        for evidence in (table.snapshot(robot).evidence for robot in table.up):
            assert evidence.redirected.tolist() == [[2, seq, NEW_ID] for seq in seqs]
            assert not len(evidence.rejected)
    for renamed in {}, {NEW_ID: 3}:
        assert (
            "no such rename" in Auditor(table.logs.get, renamed=renamed).examine(table.snapshot(1)).faults[0]
        )


@pytest.mark.parametrize("clock_s", [0.0, -1e9])
def test_one_that_was_made_before_the_new_drive_stays_with_the_old_id(clock_s):
    swap = Swap("raw", poses=100)
    table = swap.table
    table.give(1, [closure(10, 0, 50, [-16.0, 0.0, 0.0], t=table.now_s)])
    table.run_for(5.0)
    table.isolate(0)
    table.jump_clock(0, clock_s)
    table.logs[0] = second = renumbered(drive(100, 5, 30.0, **swap.kind))  # Its times begin anew.
    table.hosts[0].feed.rewind(-1)
    table.restart(0)
    table.run_for(10.0)
    table.heal()
    table.run_for(10.0)
    table.rename(0, NEW_ID)
    table.logs[0], table.logs[NEW_ID] = swap.first, second
    table.restart(NEW_ID)
    table.rest().assert_right()
    assert not len(table.snapshot(1).evidence.redirected)


@pytest.mark.parametrize("backup", ["empty", "stopped"])
@pytest.mark.parametrize("trouble", ["refused", "clock behind"])
def test_they_follow_a_drive_whose_log_cannot_say_when_it_began(trouble, backup):
    swap = Swap(backup=backup, poses=400)
    table, first = swap.table, len(swap.table.logs[1])
    if trouble == "clock behind":
        table.isolate(0)
        table.jump_clock(0, -1e9)
    swap.drive_on(100)
    offset = 1000 * bool(swap.kept)
    table.give(1, [closure(pose + 100, 0, pose + offset, [0, 0, 0], t=table.now_s) for pose in (20, 60)])
    table.heal()
    table.run_for(20.0)
    swap.assert_new_id_keeps_both_drives()
    assert table.snapshot(1).evidence.redirected.tolist() == [[1, first, NEW_ID], [1, first + 1, NEW_ID]]


def test_one_to_the_first_drive_that_the_new_one_has_rejected_is_not_rejected_for_good():
    assert Trial(new_drives(70057), "clustered").run().violation is None
