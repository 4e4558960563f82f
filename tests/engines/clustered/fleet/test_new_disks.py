"""Robot 0 gets a new disk or an old backup, and starts a new drive under seqs that it has used.

Robot 1 holds its first drive. Robots 2 and 3 are strangers, and robot 7 is kept for its new id.
"""

import numpy as np
import pytest
from msgspec import Raw
from msgspec.json import encode
from msgspec.structs import replace

from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, PosePrior, Start, Survey
from driftmap.model.source import FaultEvent
from driftmap.robot.log import Batch, Log
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.table import Logs, Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located

NEW_ID = 7
KINDS = {"summed": {}, "raw": {"reach_m": 0.0}}


@pytest.fixture(autouse=True)
def new_id_is_unused(monkeypatch):
    monkeypatch.setattr(Logs, "faults", lambda _: [FaultEvent(0.0, NEW_ID, "kill")])


def later(log, t, poses=0):
    def moved(m):
        if isinstance(m, Odometry):
            return replace(m, from_=m.from_ + poses, to=m.to + poses)
        return m if isinstance(m, Survey) else replace(m, pose=m.pose + poses)

    return [replace(moved(m), t=m.t + t) for m in log]


def drive(poses, seed, start_m=0.0, **kind):
    return located(poses, seed, start_m, at_once=False, step_m=0.1, **kind)


class Swap:
    """The first drive, and then the new disk. Unless `backup` is "empty", that has part of the first."""

    def __init__(self, kind="summed", backup="empty", strangers=False, poses=700):
        self.kind, self.first = KINDS[kind], drive(poses, 1, **KINDS[kind])
        logs = {0: self.first, 1: drive(300, 2, 20.0), NEW_ID: []}
        table = self.table = Table(logs | ({2: [], 3: []} if strangers else {}))
        table.run_until(18.0)
        if backup == "stopped":
            table.kill(0)
        disk = table.backup(0)
        table.restart(0)
        if strangers and backup == "empty":  # They have heard nothing at all.
            for robot in 2, 3:
                table.wipe(robot)
        table.partition([2, 3] if strangers else [])
        for robot in (2, 3) if strangers else ():
            table.restart(robot)
        self.before = table.rest().snapshot(1)
        table.wipe(0) if backup == "empty" else table.restore(0, disk)
        self.kept = table.acknowledged[0] + 1

    def drive_on(self, poses, log=None):
        """From another place, and for a restored disk with new pose ids."""
        table = self.table
        log = log or drive(poses, 5, 30.0, **self.kind)
        self.new = later(log, table.now_s + 4.0, 1000 * bool(self.kept))
        table.logs[0] = renumbered([*self.first[: self.kept], *self.new])
        table.hosts[0].feed.rewind(self.kept - 1)
        table.restart(0)
        table.run_until(self.new[-1].t + 6.0)

    def among_strangers(self):
        table = self.table
        table.heal()
        table.partition([0, 2, 3])
        for robot in 2, 3:
            table.give(robot, later(drive(600, 10 + robot, 25.0), table.now_s + 4.0))

    def assert_first_drive_stands(self, *robots, within_m=0.003):
        table = self.table
        table.run_for(30.0)
        second, table.logs[0] = table.logs[0], self.first
        others = {x: [[0, len(log) - 1]] for x, log in table.logs.items() if log}
        for robot in robots:
            assert table.status(robot).settled, table.status(robot).reason
            assert table.included(robot) == others
        paused = [robot for robot in table.up if robot not in robots]
        for robot in paused:
            table.hosts[robot].paused = True
        table.assert_right(within_m)
        for robot in paused:
            table.resume(robot)
        table.logs[0] = second

    def assert_stalls(self):
        status = self.table.status(0)
        assert status.state == "stalled" and "driftmap rename" in status.reason

    def assert_new_id_keeps_both_drives(self):
        table = self.table
        stored = Log(table.hosts[0].disk).read(self.kept, table.acknowledged[0])
        renamed = table.rename(0, NEW_ID)
        assert renamed.first == self.kept
        assert Log(table.hosts[NEW_ID].disk).read(0, 10**9) == renumbered(stored)
        table.logs[0], table.logs[NEW_ID] = self.first, renumbered(self.new)
        table.hosts[NEW_ID].feed.rewind(renamed.acknowledged)
        table.restart(NEW_ID)
        table.rest().assert_exact()


@pytest.mark.parametrize("backup", ["empty", "stopped"])
@pytest.mark.parametrize("kind", KINDS)
def test_in_range_it_refuses_before_it_acknowledges(kind, backup):
    swap = Swap(kind, backup)
    swap.drive_on(100)
    assert swap.table.status(0).acknowledged == swap.kept - 1
    swap.assert_stalls()
    swap.assert_first_drive_stands(1)
    swap.table.assert_same(swap.before)
    swap.assert_new_id_keeps_both_drives()


@pytest.mark.parametrize(
    ("backup", "poses"), [("empty", 2), ("empty", 900), ("stopped", 2), ("stopped", 900), ("running", 900)]
)
@pytest.mark.parametrize("kind", KINDS)
def test_out_of_range_it_keeps_the_drive_and_changes_no_peers_map(kind, backup, poses):
    swap = Swap(kind, backup)
    swap.table.isolate(0)
    swap.drive_on(poses)
    swap.table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()
    for robot in 0, 1:
        swap.table.reboot(robot)
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()
    swap.assert_new_id_keeps_both_drives()


@pytest.mark.parametrize("dies", [False, True], ids=["lives", "dies"])
@pytest.mark.parametrize("backup", ["empty", "stopped"])
@pytest.mark.parametrize("kind", KINDS)
def test_strangers_give_up_the_new_drive_when_they_meet_the_first(kind, backup, dies):
    swap = Swap(kind, backup, strangers=True)
    table = swap.table
    swap.among_strangers()
    swap.drive_on(900)
    assert table.included(2)[0] == [[0, len(table.logs[0]) - 1]]
    if dies:
        table.kill(0)
    table.heal()
    swap.assert_first_drive_stands(1, 2, 3)
    table.restart(0)
    table.run_for(10.0)
    swap.assert_stalls()
    swap.assert_new_id_keeps_both_drives()


@pytest.mark.parametrize("kind", KINDS)
def test_the_first_log_still_restores_it_afterwards(kind):
    swap = Swap(kind)
    table = swap.table
    table.isolate(0)
    swap.drive_on(900)
    table.heal()
    table.run_for(15.0)
    table.logs[0] = swap.first
    table.wipe(0)
    for _ in range(2):
        table.reboot(0)
        table.rest().assert_exact()


@pytest.mark.parametrize("kind", KINDS)
def test_the_first_drive_stands_though_the_new_clock_is_years_behind(kind):
    swap = Swap(kind)
    table = swap.table
    table.isolate(0)
    table.jump_clock(0, -1e9)
    swap.drive_on(900)
    table.reboot(0)
    table.run_for(5.0)
    table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()


def test_two_drives_that_begin_with_the_same_surveys_and_start_are_told_apart():
    surveys = [
        Survey(seq=0, t=0.0, landmark=tag, value=tag_at(2, tag).tolist(), sigma=[0.5, 0.5])
        for tag in range(20)
    ]
    alike = [*surveys, Start(seq=0, t=0.0, pose=0)]
    table = Table({0: renumbered([*alike, *drive(300, 1)]), 1: [], NEW_ID: []}).rest()
    before = table.snapshot(1)
    table.isolate(0)
    elsewhere = PosePrior(seq=0, t=0.0, pose=0, value=[150.0, 0.0, 0.0], sigma=[0.02, 0.02, 0.002])
    table.logs[0] = renumbered([*alike, elsewhere])
    table.wipe(0)
    table.restart(0)
    table.run_for(10.0)
    table.heal()
    table.run_for(20.0)
    assert np.allclose(table.snapshot(1).landmarks.means, before.landmarks.means, atol=1e-6)
    assert table.status(0).state == "stalled" and table.rename(0, NEW_ID).first == 0


def test_a_new_id_takes_along_its_own_closures_and_the_old_poses_that_it_drives_on_from():
    swap = Swap(backup="stopped")
    table, last = swap.table, max(m.to for m in swap.first[: swap.kept] if isinstance(m, Odometry))
    onward = later(drive(100, 5, 0.1 * last)[1:], table.now_s, last)
    loop = closure(last + 99, 0, last + 9, [-9.0, 0.0, 0.0], t=onward[-1].t)
    table.logs[0] = renumbered([*swap.first[: swap.kept], *onward, loop])
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.isolate(0)
    table.restart(0)
    table.run_for(12.0)
    table.heal()
    table.run_for(10.0)
    renamed = table.rename(0, NEW_ID)
    moved = Log(table.hosts[NEW_ID].disk).read(0, 10**9)
    assert (renamed.first, renamed.shift) == (swap.kept, swap.kept - 1)
    assert (type(moved[0]), moved[0].pose) == (Start, last)
    assert (type(moved[-1]), moved[-1].peer, len(moved)) == (Closure, NEW_ID, len(onward) + 2)
    table.logs[0], table.logs[NEW_ID] = swap.first, moved
    table.restart(NEW_ID)
    table.rest().assert_exact()


@pytest.mark.parametrize(("new_id", "why"), [(NEW_ID, "no other log"), (1, "no robot has had")])
def test_a_sound_log_keeps_its_id_and_none_takes_a_peers(new_id, why):
    table = Table({0: drive(100, 1), 1: drive(100, 2), NEW_ID: []}).rest()
    with pytest.raises(InputError, match=why):
        table.rename(0, new_id)


def test_a_peers_waiting_closures_are_not_judged_against_the_new_drive():
    table = Table({0: drive(300, 1), 1: drive(300, 2), NEW_ID: []}).rest()
    table.isolate(0)
    table.give(1, [closure(pose, 0, pose, [0, 0, 0]) for pose in range(50, 250, 40)])
    first, table.logs[0] = table.logs[0], drive(300, 5, 3.0)
    table.wipe(0)
    table.restart(0)
    table.run_for(20.0)
    table.heal()
    table.run_for(20.0)
    assert not len(table.snapshot(1).evidence.rejected)
    table.logs[0] = first
    table.wipe(0)
    table.restart(0)
    table.rest().assert_exact()
    assert not len(table.snapshot(1).evidence.rejected)


def test_the_new_drives_closures_cease_to_pull_at_strangers_poses():
    swap = Swap(strangers=True)
    table, log = swap.table, drive(500, 5, 30.0)
    pulls = [closure(pose, 2, pose + 50, [0.1, 0.1, 0], t=log[-1].t) for pose in range(40, 480, 40)]
    swap.among_strangers()
    swap.drive_on(0, [*log, *pulls])
    assert not table.rest().total("closures_promoted")
    table.reboot(2)
    table.run_for(5.0)
    table.heal()
    swap.assert_first_drive_stands(1, 2, 3, within_m=3e-4)
    swap.assert_new_id_keeps_both_drives()


@pytest.mark.parametrize("is_alone", [False, True], ids=["in range", "out of range"])
def test_after_a_copy_of_a_running_disk_a_new_drive_shows_within_a_term(is_alone):
    swap = Swap(backup="running", poses=2000)
    if is_alone:
        swap.table.isolate(0)
    swap.drive_on(400)
    swap.table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()
    swap.assert_new_id_keeps_both_drives()


@pytest.mark.parametrize("is_alone", [False, True], ids=["in range", "out of range"])
@pytest.mark.parametrize("has_prior", [True, False], ids=["prior", "start"])
def test_it_shows_even_before_that(is_alone, has_prior):
    swap, (prior, *log) = Swap(backup="running"), drive(100, 5, 30.0)
    if is_alone:
        swap.table.isolate(0)
    swap.drive_on(0, [prior if has_prior else Start(seq=0, t=0.0, pose=0), *log])
    assert is_alone or swap.table.status(0).acknowledged == swap.kept - 1
    swap.table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_stalls()
    swap.assert_new_id_keeps_both_drives()


def test_a_copy_whose_new_drive_was_refused_whole_counts_nothing_under_both_ids():
    swap = Swap(backup="running")
    table = swap.table
    swap.new = later(drive(900, 5, 30.0), 0.0, 1000)
    table.logs[0] = renumbered([*swap.first[: swap.kept], *(replace(m, t=table.now_s + 5) for m in swap.new)])
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.restart(0)
    table.run_for(10.0)
    swap.assert_stalls()
    assert table.rename(0, NEW_ID).first == swap.kept


def test_a_drive_that_shows_by_its_prior_alone_is_cast_out_whichever_life_shared_it():
    swap = Swap(backup="running")
    swap.table.isolate(0)
    swap.drive_on(200)
    swap.table.reboot(0)
    swap.table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_new_id_keeps_both_drives()


def test_a_new_drive_with_no_tag_in_view_is_not_taken_for_the_path_that_was_summed():
    swap = Swap(backup="running")
    table = swap.table
    table.logs[0] = swap.first[: swap.kept]
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.restart(0)
    table.run_for(10.0)
    blind = later(drive(100, 5, 30.0, reach_m=0.0), table.now_s, 1000)
    back = table.robot(0).back  # A query can come between a post and the step that checks it.
    log = renumbered([*table.logs[0], *blind])[swap.kept :]
    Log(table.hosts[0].disk).store(swap.kept, [Raw(encode(m)) for m in log], 0.0)
    back.measure(Batch(log, 0.0))
    assert len(back.engine.landmarks().ids) == len(swap.before.landmarks.ids)


def test_so_does_one_that_goes_on_from_the_last_pose_of_the_copy():
    swap = Swap(backup="running")
    table, last = swap.table, max(m.to for m in swap.first[: swap.kept] if isinstance(m, Odometry))
    onward = later(drive(100, 5, 30.0)[1:], table.now_s + 4.0, last)
    table.logs[0] = renumbered([*swap.first[: swap.kept], *onward])
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.restart(0)
    table.run_for(15.0)
    swap.assert_stalls()


def test_after_such_a_copy_holders_tell_the_drives_apart_without_the_robot():
    swap = Swap(backup="running", strangers=True)
    swap.among_strangers()
    swap.drive_on(900)
    swap.table.kill(0)
    swap.table.heal()
    swap.assert_first_drive_stands(1, 2, 3)


def test_what_a_second_life_replaced_stays_unused_across_a_restart():
    table = Table({0: drive(700, 1, reach_m=0.0), 1: [], NEW_ID: []}).rest()
    table.isolate(0)
    table.wipe(0)
    table.restart(0)
    table.rest().heal()
    disk = table.rest().hosts[1].disk
    assert any(key.startswith(b"spared") for key in disk.notes()) and not disk.archive.replaced


def test_a_longer_new_drive_does_not_come_back_as_the_fuller_telling():
    table = Table({0: (first := drive(100, 1)), 1: [], NEW_ID: []}).rest()
    table.isolate(0)
    table.logs[0] = later(drive(700, 5), table.now_s)  # From the same dock.
    table.wipe(0)
    table.restart(0)
    table.rest().heal()
    table.run_for(20.0)
    table.kill(0)
    table.logs[0] = first
    table.rest().assert_exact()


def with_its_first_disk_again():
    """Robot 0 was tried with a new one meanwhile, beside robot 2. Its peers have cast out that drive."""
    table = Table({0: (first := drive(700, 1)), 1: drive(300, 2, 20.0), 2: [], NEW_ID: []})
    table.kill(2)
    table.rest().kill(0)
    disk, table.logs[0] = table.backup(0), later(drive(100, 5, 30.0), table.now_s)
    table.partition([0, 2])
    table.wipe(0)
    table.restart(2)
    table.restart(0)
    table.run_for(20.0)
    table.kill(0)
    table.heal()
    table.run_for(15.0)
    second, table.logs[0] = table.logs[0], first
    table.restore(0, disk)
    table.restart(0)
    table.run_for(20.0)
    return table, second


def test_a_drive_that_has_yielded_counts_only_under_its_new_id():
    table, second = with_its_first_disk_again()
    table.rename(0, NEW_ID)
    table.logs[0], table.logs[NEW_ID] = second, table.logs[0]
    table.restart(NEW_ID)
    table.rest().assert_exact()


def test_the_first_disk_keeps_its_id_when_it_is_put_back():
    assert with_its_first_disk_again()[0].status(0).settled


def test_after_a_copy_of_a_running_disk_no_clock_decides_which_lives_have_strayed():
    swap = Swap("raw", backup="running", poses=450)
    table = swap.table
    table.isolate(0)
    table.jump_clock(0, -1e8)
    swap.drive_on(900)
    table.reboot(0)
    table.run_for(5.0)
    table.heal()
    swap.assert_first_drive_stands(1)
    swap.assert_new_id_keeps_both_drives()


def test_the_withdrawal_of_an_outcasts_term_spares_the_one_that_has_replaced_it():
    first = drive(100, 1)
    table = Table({0: first, 1: drive(300, 2, 10.0), 2: [], NEW_ID: []}, seed=217)
    table.kill(2)
    table.run_until(1.6)
    table.kill(0)
    disk = table.backup(0)
    table.restart(0)
    table.rest().restore(0, disk)
    kept = table.acknowledged[0] + 1
    table.partition([0, 2])
    table.restart(2)
    table.give(2, later(drive(400, 9, 5.0), table.now_s + 2.0))
    table.logs[0] = renumbered([*first[:kept], *later(drive(100, 5, 5.0), table.now_s + 4.0, 1000)])
    table.hosts[0].feed.rewind(kept - 1)
    table.restart(0)
    table.run_for(15.0)
    table.heal()
    table.run_for(30.0)
    for robot in 1, 2:
        assert table.status(robot).settled and table.included(robot)[0] == [[0, len(first) - 1]]


def test_a_stalled_copy_that_is_restarted_does_not_renounce_the_first_drive():
    swap = Swap("raw", backup="running", poses=450)
    swap.drive_on(20)
    swap.assert_stalls()
    swap.table.reboot(0)
    swap.assert_first_drive_stands(1)
    swap.assert_new_id_keeps_both_drives()
