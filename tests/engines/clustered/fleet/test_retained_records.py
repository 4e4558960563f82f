"""A replaced record is used for just as long as its successors can't stand in for it."""

from msgspec.structs import replace

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.recovery import retained_records
from driftmap.engines.clustered.wire.terms import CHANNEL
from driftmap.model.measurements import Sighting
from driftmap.model.spans import Held
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_partial_catch_up import tight
from tests.engines.clustered.fleet.test_settled import untagged


def is_blind_soon(m):
    return not isinstance(m, Sighting) or m.pose < 60


def test_the_record_of_a_bare_first_pose_does_not_keep_later_cuts_out():
    first, second = (renumbered([*filter(is_blind_soon, located(600, x, spacing_m=30.0))]) for x in (0, 1))
    table = Table({0: first[:1], 1: second}).rest()
    table.give(0, first[1:])
    table.rest().give(1, [replace(closure(pose, 0, pose, [0, 0, 0]), trusted=True) for pose in (100, 400)])
    table.rest().assert_exact()
    assert not table.engine(1)._mapper._retained.items()


def test_a_flooded_relic_that_comes_before_its_sum_is_used_once_that_is_here(monkeypatch):
    """Robot 0's new conditional got out, and the term that it needs did not. It sums on as 0.4 did."""
    monkeypatch.setattr(Issued, "ends_at", lambda issued, pose: False)
    log = located(900, 0, at_once=False)
    table = Table({0: [], 1: located(900, 1), 2: [], 3: []})
    table.isolate(3)
    table.run_for(30.0)
    table.give(0, [replace(m, t=m.t + table.now_s) for m in log if m.t < 13])
    table.rest().give(0, [tight(259)])
    table.rest().loses = lambda letter: letter.channel == CHANNEL
    table.give(0, [replace(m, t=m.t + table.now_s - 13) for m in log if 13 <= m.t < 20])
    table.run_for(12.0)
    table.kill(0)
    table.run_for(15.0)
    held = table.rest().snapshot(2)
    assert table.engine(2)._mapper._retained.items()
    assert lost(held, list(moments(table, 3, 2, seed=0, sums_last=True))[-1]) == {}


def test_a_piece_that_is_cut_only_in_part_takes_back_no_closure_on_another():
    """No step comes between the records, as on a busy robot."""
    table = Table({0: untagged(1500, 0), 1: untagged(1500, 1), 2: []}).rest()
    table.isolate(2)
    table.give(0, [closure(pose, 1, pose, [0, 0, 0]) for pose in range(50, 1500, 70)])
    table.rest()
    ours, theirs = (table.hosts[robot].disk.archive for robot in (2, 1))
    snapshots = []
    for source in sorted(source for source in theirs.prefixes if source[0] != 2):
        for new in list(theirs.read(source, ours.prefixes.get(source, 0))):
            if change := ours.put(Held(new.record, new.life, new.stop)):
                table.engine(2).absorb(change)
                snapshots.append(table.snapshot(2))
    assert_nothing_is_lost(snapshots)
    assert snapshots[-1].evidence.included[0].tolist() == [[0, len(table.logs[0]) - 1]]
    assert_each_is_right(snapshots[::8], table.logs)


def test_news_of_one_owner_has_no_other_owners_records_chosen_again(monkeypatch):
    table, looked_at, fullest = (
        Table({x: untagged(300, x) for x in (0, 1)} | {2: []}).rest(),
        [],
        retained_records.fullest,
    )

    def noting(*args, owners, **rest):
        looked_at.append(owners)
        return fullest(*args, owners=owners, **rest)

    table.isolate(2)
    table.give(0, [replace(closure(150, 1, 150, [0, 0, 0]), trusted=True)])
    table.rest()
    monkeypatch.setattr(retained_records, "fullest", noting)
    table.heal()
    assert not table.rest().engine(2)._mapper._retained.items()
    assert {0} in looked_at and {1} in looked_at and {0, 1} not in looked_at
