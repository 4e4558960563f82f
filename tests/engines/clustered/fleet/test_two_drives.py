"""Two vehicles drive under the id 0, with the same pose ids and times. Robot 3 makes closures to both."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.identity import migrated_terms
from driftmap.model.measurements import Closure, PosePrior, Start
from driftmap.model.source import FaultEvent
from tests.engines.clustered.fleet.contact import moments
from tests.engines.clustered.fleet.table import Logs, Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import KINDS, drive, later

OWNER, SECOND, SPARE = 3, 7, 8
STARTS_M = {0: 0.0, SECOND: 6.0, OWNER: 3.0}  # All drive 0.1 m a pose.


@pytest.fixture(autouse=True)
def new_ids_are_unused(monkeypatch):
    monkeypatch.setattr(Logs, "faults", lambda _: [FaultEvent(0.0, x, "kill") for x in (SECOND, SPARE)])


def closure_to(vehicle, pose):
    own_pose = pose + round(10 * (STARTS_M[vehicle] - STARTS_M[OWNER]))
    return closure(own_pose, 0, pose, [0.0, 0.0, 0.0], t=10.0)


def mixed_up(meant, kind="summed", has_priors=True, apart=(OWNER, SECOND), trusted=False):
    """The owner drives beside the second vehicle, and robot 1 beside the first. `meant` is by pose."""
    logs = {x: drive(200, x + 1, start_m, **KINDS[kind]) for x, start_m in STARTS_M.items()}
    if not has_priors:
        start = Start(seq=0, t=0.0, pose=0)
        logs = {x: [start if isinstance(m, PosePrior) else m for m in log] for x, log in logs.items()}
    closures = (replace(closure_to(x, pose), trusted=trusted) for pose, x in meant.items())
    logs[OWNER] = renumbered([*logs[OWNER], *closures])
    table = Table(logs | {1: drive(20, 2, **KINDS[kind]), SPARE: []})
    table.partition(apart)
    table.run_for(1.5)
    table.misnamed[SECOND] = 0
    table.wipe(SECOND)
    table.restart(SECOND)
    return table.rest()


def renamed(table, host, new_id, first=None):
    table.rename(host, new_id, first)
    table.logs[host], table.logs[new_id] = [], table.logs[host]
    table.restart(new_id)
    table.run_for(10.0)


def peers_of(table):
    """By the pose that it names: the id under which each closure is in use, by every robot's evidence."""
    found = []
    for evidence in (table.snapshot(robot).evidence for robot in table.up):
        new_ids = {seq: new_id for _, seq, new_id in evidence.redirected.tolist()}
        used = {seq for first, last in evidence.included[OWNER].tolist() for seq in range(first, last + 1)}
        used -= {seq for robot, seq in evidence.rejected.tolist() if robot == OWNER}
        closures = (m for m in table.logs[OWNER] if isinstance(m, Closure) and m.seq in used)
        found.append({m.peer_pose: new_ids.get(m.seq, 0) for m in closures})
    assert found == found[:1] * len(found)
    return found[0]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("which", ["second", "first", "both"])
def test_each_closure_goes_to_the_drive_that_it_fits_whichever_is_renamed(which, kind):
    vehicles = np.random.default_rng(len(which + kind)).permutation([0, SECOND] * 3).tolist()
    meant = dict(zip(range(40, 160, 20), vehicles, strict=True))
    table, ids = mixed_up(meant, kind), {0: 0, SECOND: 0}
    table.heal()
    table.run_for(15.0)
    if which != "second":
        renamed(table, 0, SPARE)
        ids[0] = SPARE
    if which == "first":
        table.logs[0], table.logs[SECOND] = table.logs[SECOND], []
        table.kill(SECOND)
        table.hosts[0].dead = False
        table.restore(0, table.backup(SECOND))
        table.restart(0)
        table.run_for(5.0)  # It had left the radio, so it learns only now that the id is free.
        table.reboot(0)
    else:
        renamed(table, SECOND, SECOND)
        ids[SECOND] = SECOND
    for _ in "as it was", "posted again":
        table.rest().assert_exact()
        assert peers_of(table) == {pose: ids[vehicle] for pose, vehicle in meant.items()}
        table.wipe(OWNER)
        table.restart(OWNER)


@pytest.mark.parametrize("kind", KINDS)
def test_a_dead_owners_path_and_closures_outlast_the_rename(kind):
    meant = dict.fromkeys(range(40, 160, 40), SECOND)
    table = mixed_up(meant, kind)
    assert bool(table.total("closures_promoted")) == (kind == "raw")
    table.destroy(OWNER)
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    for _ in range(2):
        table.rest().assert_exact()
        assert peers_of(table) == meant
        table.reboot(SECOND)


def test_where_nothing_tells_the_drives_apart_a_closure_stays_out_and_is_listed():
    """Both go straight on at one speed, with no tags or priors. So either's closures are the same bytes."""
    table = mixed_up(dict.fromkeys((40, 80, 120), SECOND), "raw", has_priors=False)
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    assert peers_of(table.rest()) == {}
    last = len(table.logs[OWNER]) - 1
    assert all(table.status(robot).left_out == [(OWNER, last - 2, last)] for robot in table.up)


def test_but_one_that_is_too_weak_to_mislead_goes_to_the_likelier(monkeypatch):
    """The two have left one dock, and tags place their poses better than a closure does."""
    monkeypatch.setitem(STARTS_M, SECOND, STARTS_M[0])
    table = mixed_up(meant := dict.fromkeys((40, 80, 120), SECOND), trusted=True)
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    assert peers_of(table.rest()).keys() == meant.keys()
    assert not any(table.status(robot).left_out for robot in table.up)
    table.assert_exact()


@pytest.mark.parametrize("kind", KINDS)
def test_the_end_of_a_backup_that_only_the_new_drives_life_shared_stays_in_the_map(kind):
    backup = renumbered([*drive(100, 1, **KINDS[kind]), closure(90, 1, 60, [0.0, 0.0, 0.0], t=5.0)])
    new = later(drive(100, 5, 12.0, **KINDS[kind]), 10.0, 1000)
    table = Table({0: backup, 1: drive(100, 2, 3.0), SECOND: [], SPARE: []})
    table.run_until(5.1)
    table.kill(0)
    assert table.acknowledged[0] == len(backup) - 1 and table.included(1).get(0) != [[0, len(backup) - 1]]
    table.give(0, new)
    table.restart(0)
    table.rest().rename(0, SECOND, len(backup))
    table.logs |= {0: backup, SECOND: new}
    table.restart(SECOND)
    table.rest().assert_exact()


def test_closures_that_the_wrong_drive_has_rejected_come_back_only_with_their_owner():
    """No other disk has them: see `test_two_worlds.py`. Until then the map is right without them."""
    meant = dict.fromkeys((40, 80, 120), 0)
    table = mixed_up(meant)
    table.kill(OWNER)
    renamed(table, 0, SPARE, 0)
    table.heal()
    assert peers_of(table.rest()) == {}
    table.logs |= {0: table.logs[SECOND], SECOND: []}  # That vehicle has kept the id.
    table.assert_exact()
    table.restart(OWNER)
    assert peers_of(table.rest()) == dict.fromkeys(meant, SPARE), "true closures are not in use"
    table.assert_exact()


def test_nor_is_a_closure_guessed_before_the_rename():
    table = mixed_up(dict.fromkeys((40, 80, 120), SECOND), "raw", has_priors=False)
    table.kill(SECOND)
    table.heal()
    assert peers_of(table.rest()) == {}, "closures to the second drive are used"


@pytest.mark.parametrize("kind", KINDS)
def test_a_robot_that_is_catching_up_never_has_a_renamed_drive_under_both_ids(kind):
    """Until it has any of the new id's, it holds just what a robot did before the rename."""
    table = Table({0: drive(200, 1, **KINDS[kind]), OWNER: drive(200, 2, 3.0), SECOND: [], SPARE: []}).rest()
    renamed(table, 0, SECOND, 0)
    table.give(SECOND, later(drive(100, 9, 5.0, **KINDS[kind]), table.now_s, 1000))
    table.rest().isolate(SPARE)
    for seed in range(6):
        table.wipe(SPARE)
        table.restart(SPARE)
        ids = [x.evidence.included.keys() for x in moments(table, SPARE, OWNER, seed, with_standby=seed > 3)]
        assert not any({0, SECOND} <= some for some in ids), "the drive counts twice"
        assert ids[-1] == {OWNER, SECOND}


def test_closures_that_only_the_first_drive_had_heard_outlast_a_strangers_rename():
    meant = dict.fromkeys((41, 81, 121), 0)
    table = mixed_up(meant, "raw", has_priors=False, apart=[SECOND])
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    assert peers_of(table.rest()) == meant


def test_a_drive_that_is_renamed_twice_counts_once_and_keeps_a_dead_peers_closures():
    table = mixed_up(meant := dict.fromkeys((40, 80, 120), SECOND))
    table.destroy(OWNER)
    renamed(table, SECOND, SECOND, 0)
    renamed(table, SECOND, SPARE, 0)
    table.renamed[SPARE] = 0
    table.heal()
    table.rest().assert_exact()
    assert peers_of(table) == dict.fromkeys(meant, SPARE)


def with_own_closures(seed=0, before=()):
    """They are up to 2 sigma off, so that a force which is lost or doubled shows."""
    noise = np.random.default_rng(seed).uniform(-0.1, 0.1, (3, 3)) * [1, 1, 0]
    pulls = (
        closure(1030 + x, OWNER, x, off.tolist(), t=20.0) for x, off in zip((40, 80, 120), noise, strict=True)
    )
    log = renumbered([*before, *later(drive(200, seed + 1), 10.0, 1000), *pulls])
    table = Table({0: log, OWNER: drive(200, seed + 20, 3.0), SECOND: [], SPARE: []}, seed=seed).rest()
    assert not table.total("closures_promoted")
    return table


@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.long) for x in range(1, 8))])
@pytest.mark.parametrize("peer", ["dead", "off", "away"])
def test_a_renamed_drive_keeps_its_own_closures_to_an_absent_peer(peer, seed):
    table = with_own_closures(seed)
    table.restart(SPARE)
    table.run_for(10.0)
    {"dead": table.destroy, "off": table.kill, "away": table.isolate}[peer](OWNER)
    renamed(table, 0, SECOND, 0)
    whole = [[0, len(table.logs[SECOND]) - 1]]
    for _ in range(2):
        assert table.rest().included(SPARE)[SECOND] == whole, "its own closures have left"
        table.reboot(SECOND)
    if peer != "dead":
        table.heal()
        table.restart(OWNER)
    table.run_for(5.0)
    table.rest().assert_exact(within_m=5e-4)
    assert not any(key.startswith(migrated_terms.NOTE) for key in table.hosts[SECOND].disk.notes())


def test_so_does_one_that_is_numbered_anew():
    table = with_own_closures(before=(kept := drive(100, 30)))
    table.destroy(OWNER)
    table.rename(0, SECOND, len(kept))
    table.logs |= {0: kept, SECOND: renumbered(table.logs[0][len(kept) :])}
    table.restart(SECOND)
    table.rest().assert_exact(within_m=5e-4)


def test_a_peers_path_stays_in_the_map_all_through_a_rename():
    table = Table({0: drive(500, 1), OWNER: drive(500, 2, 3.0), SECOND: [], SPARE: []}).rest()
    before = table.included(0)[OWNER]
    table.rename(0, SECOND, 0)
    table.restart(SECOND)
    for _ in range(6):
        table.run_for(1.0)
        assert table.included(SECOND).get(OWNER) == before, "the peer's path is missing"


def test_so_it_does_on_the_other_robots_if_the_renamed_one_has_no_copies():
    table = Table({0: drive(500, 1), OWNER: drive(500, 2, 3.0), SECOND: [], SPARE: []})
    table.rest().restart(SPARE)
    table.run_for(10.0)
    before = table.included(SPARE)[OWNER]
    table.lose_notes(0)
    table.rename(0, SECOND, 0)
    table.restart(SECOND)
    for _ in range(40):
        table.run_for(0.25)
        included = table.included(SPARE)
        assert included.get(OWNER) == before, "the peer's path is missing"
        assert not {0, SECOND} <= included.keys()
    assert SECOND in included and table.status(SPARE).left_out == []


def test_the_vehicle_that_keeps_the_id_gets_no_force_from_closures_that_have_moved():
    table = mixed_up(meant := dict.fromkeys((40, 80, 120), SECOND), apart=(OWNER, SECOND, 1))
    table.destroy(OWNER)
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    table.rest().assert_exact(within_m=5e-4)
    assert peers_of(table) == meant and not table.engine(0)._mapper._closures.answered()


def test_untestable_closures_to_a_newcomer_out_of_radio_range_stay_with_the_id_that_they_name():
    """Those to the first drive are the same bytes: see `test_two_worlds.py`."""
    table = mixed_up(dict.fromkeys(poses := (41, 81, 121), SECOND), "raw", has_priors=False, apart=[SECOND])
    renamed(table, SECOND, SECOND, 0)
    table.heal()
    assert peers_of(table.rest()) == dict.fromkeys(poses, 0)
    table.assert_exact()
    assert not any("mine" in table.snapshot(robot).poses.frames for robot in (0, OWNER, SECOND))
