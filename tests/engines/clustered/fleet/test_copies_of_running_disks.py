"""Robot 0 comes back on a backup that was copied while it ran, and is given its old log or a new drive."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.identity import witness
from driftmap.engines.clustered.identity.marks import Marks
from driftmap.engines.clustered.wire.lineage import Trail
from driftmap.model.measurements import Odometry
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_new_disks import NEW_ID, Swap, drive, later, new_id_is_unused  # noqa: F401


def onward(swap, poses, t):
    """Another drive, which goes on by odometry from the copy's last pose."""
    table, last = swap.table, max(m.to for m in swap.first[: swap.kept] if isinstance(m, Odometry))
    new = later(drive(poses, 5, 0.1 * last, **swap.kind)[1:], t, last)
    new = new[next(n for n, m in enumerate(new) if isinstance(m, Odometry)) :]
    table.logs[0] = renumbered([*swap.first[: swap.kept], *new])
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.restart(0)
    return new


@pytest.mark.parametrize("t", [0.0, 25.0, 60.0], ids=["a new shift", "within what was lost", "later"])
@pytest.mark.parametrize("kind", ["summed", "raw"])
def test_holders_know_one_step_of_a_dead_robots_new_drive_by_its_time(kind, t):
    swap = Swap(kind, "running", strangers=True)
    table = swap.table
    table.heal()
    table.partition([0, 2, 3])
    onward(swap, 2, t)
    table.run_until(70.0)
    assert table.included(2)[0] == [[0, len(table.logs[0]) - 1]]
    table.kill(0)
    notes = table.hosts[1].disk.notes()
    table.reboot(1, {key: notes[key] for key in notes if not key.startswith(witness.NOTE)})
    table.heal()
    swap.assert_first_drive_stands(1, 2, 3)
    assert [table.status(robot).engine.get("outcasts") for robot in (1, 2, 3)] == [1, 1, 1]
    assert table.rename(0, NEW_ID, swap.kept).shift == swap.kept - 1


def test_a_drive_whose_time_runs_on_from_the_copy_is_unconfirmed_until_the_next_mark():
    swap = Swap(backup="running")
    table = swap.table
    onward(swap, 400, swap.first[swap.kept - 1].t)
    log, table.logs[0] = table.logs[0], table.logs[0][: swap.kept + 50]
    table.hosts[0].feed.rewind(swap.kept - 1)
    table.run_for(10.0)
    assert table.status(0).engine["unconfirmed"] == 50
    table.give(0, log[swap.kept + 50 :])
    table.run_for(5.0)
    swap.assert_stalls()
    assert table.rename(0, NEW_ID).first == swap.kept


def dead_after(kind, poses, reboots=()):
    """A drive whose time runs on, among strangers."""
    swap = Swap(kind, "running", strangers=True, poses=700 if kind == "summed" else 1200)
    table = swap.table
    table.heal()
    table.partition([0, 2, 3])
    for robot in reboots:
        table.reboot(robot)
    onward(swap, poses, swap.first[swap.kept - 1].t)
    table.run_for(30.0)
    assert table.included(2)[0] == [[0, len(table.logs[0]) - 1]]
    table.kill(0)
    table.heal()
    return swap


@pytest.mark.parametrize(("kind", "poses"), [("summed", 280), ("summed", 500), ("raw", 700)])
def test_holders_tell_it_from_the_first_without_the_robot_once_it_has_passed_a_milestone(kind, poses):
    swap = dead_after(kind, poses)
    swap.assert_first_drive_stands(1, 2, 3)
    assert (swap.table.total("outcasts"), swap.table.total("unconfirmed")) == (3, 0)


@pytest.mark.parametrize(("kind", "poses"), [("summed", 280), ("raw", 700)])
def test_so_they_do_if_every_old_neighbour_has_restarted(kind, poses):
    swap = dead_after(kind, poses, reboots=(1, 2, 3))
    swap.assert_first_drive_stands(1, 2, 3)
    assert (swap.table.total("outcasts"), swap.table.total("unconfirmed")) == (3, 0)


def test_before_that_each_says_that_it_cannot_if_no_trail_has_reached_a_neighbour(monkeypatch):
    monkeypatch.setattr(Marks, "take_trail", lambda self: Trail.of(0, []))
    table = dead_after("summed", 20).table
    table.run_for(20.0)
    assert [table.status(robot).engine["unconfirmed_lives"] for robot in (1, 2, 3)] == [1, 1, 1]


def with_pauses(log):
    """It stands for 3 s after every 5."""
    return [replace(m, t=m.t + 3 * (m.t // 5)) for m in log]


@pytest.mark.parametrize("is_alone", [False, True], ids=["in range", "out of range"])
@pytest.mark.parametrize("shift_s", [0.0, -100.0], ids=["old times", "other times"])
def test_the_old_log_is_taken_back_whatever_its_pauses(is_alone, shift_s):
    log = with_pauses(drive(600, 1))
    table = Table({0: log, 1: drive(300, 2, 20.0), NEW_ID: []})
    table.run_until(14.5)  # In a pause.
    disk = table.backup(0)
    table.rest().restore(0, disk)
    kept = table.acknowledged[0] + 1
    table.logs[0] = log[:kept]
    table.hosts[0].feed.rewind(kept - 1)
    if is_alone:
        table.isolate(0)
    table.restart(0)
    size = len(log) if shift_s else 100  # Only a mark shows that nothing but the times differs.
    for first in range(kept, len(log), size):
        table.run_for(3.0)
        table.give(0, later(log[first : first + size], shift_s))
    table.run_for(3.0)
    table.heal()
    table.run_for(5.0)
    table.rest().assert_exact()
    assert not table.total("outcasts") and not table.total("unconfirmed")


def test_it_shows_though_the_first_drive_was_lost_between_its_last_term_and_its_last_mark():
    table = Table({0: (first := drive(500, 1)), 1: drive(300, 2, 20.0), NEW_ID: []})
    table.run_until(18.0)
    disk = table.backup(0)
    while table.included(1)[0] != [[0, len(first) - 1]]:
        table.run_for(0.02 if table.now_s > first[-1].t else 1.0)
    assert not table.engine(0).progress().is_done
    table.restore(0, disk)
    swap = SimpleNamespace(table=table, first=first, kept=table.acknowledged[0] + 1, kind={})
    onward(swap, 20, table.now_s + 4.0)
    table.run_for(15.0)
    assert table.status(0).state == "stalled" and table.rename(0, NEW_ID).first == swap.kept
