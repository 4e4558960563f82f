"""A robot's two lives share one log with two groups, and it dies before they meet."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.sums import delivery
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.messages import Change, Reach, Record
from driftmap.virtual.trial import Trial
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_partial_catch_up import SPARSE
from tests.virtual.test_search import cases_in, require_no_violation

SHORT_LOGS = cases_in("short_log_and_sealed_sum.json")


def meeting(is_paused, is_sum_shared):
    """Robot 1 is with the first life, whose measurements may pause. Robot 2 is with the second."""
    log = located(1200, 0, at_once=False)
    beside = located(700, 1, start_m=1.0, at_once=False) if is_sum_shared else []
    early = [m for m in log if m.t < 22] if is_paused else log
    table = Table({0: early, 1: beside, 2: located(700, 2, start_m=2.0, at_once=False)})
    table.isolate(2)
    table.run_until(40.0)
    table.kill(0)
    table.run_until(60.0)
    first = table.snapshot(1)
    table.heal()
    table.partition({1})
    table.wipe(0)
    table.give(0, log[len(early) :])
    table.restart(0)
    table.run_for(20.0)
    second = table.rest().snapshot(2)
    table.kill(0)
    table.heal()
    table.run_for(10.0)
    table.rest().assert_right()
    return [lost(before, table.snapshot(robot)) for before in (first, second) for robot in (1, 2)]


@pytest.mark.parametrize("is_long", [False, True], ids=["short", "long"])
@pytest.mark.parametrize(
    ("is_paused", "is_sum_shared"),
    [(False, False), (True, False), (False, True), (True, True)],
    ids=["alone", "paused_alone", "shared", "paused_in_a_shared_sum"],
)
def test_both_groups_keep_all_that_they_had(is_paused, is_sum_shared, is_long, monkeypatch):
    """The terms of a long log go into a sealed sum, which the first life's spoils."""
    if is_long:
        monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    assert meeting(is_paused, is_sum_shared) == [{}] * 4


def test_they_do_so_too_where_each_life_has_agreed_closures_of_its_own(monkeypatch):
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    closures = [
        closure(n, peer, n, [peer, 0.0, 0.0], t=n / 20) for n in range(50, 1400, 60) for peer in (1, 2)
    ]
    log = renumbered(sorted([*located(1500, 0, at_once=False), *closures], key=lambda m: m.t))
    table = Table({0: [], **{peer: located(1500, peer, start_m=float(peer)) for peer in (1, 2)}}).rest()
    table.run_until(400.0)
    had, wiped = [], int(len(log) * 0.6)
    for peer, parts in (1, [log[: wiped // 2], log[wiped // 2 : wiped]]), (2, [log[wiped:]]):
        table.kill(0)
        table.heal()
        table.partition({3 - peer})
        table.wipe(0)
        table.restart(0)
        for part in parts:
            table.give(0, part)
            table.run_for(20.0)
        had.append(table.rest().snapshot(peer))
    table.kill(0)
    table.heal()
    table.run_for(10.0)
    assert [lost(before, table.rest().snapshot(1)) for before in had] == [{}, {}]


def test_a_neighbour_does_not_add_again_what_the_owner_has_issued_raw(monkeypatch):
    """It would do so when the owner restarts, and a restart must change nothing."""
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    (case,) = (case for case in cases_in("lost_disks.json") if case.world.seed == 172)
    require_no_violation(case)


def test_an_owner_keeps_the_raw_path_that_its_own_poses_hang_from(monkeypatch):
    """With a sealed sum in its place they had 0.95 of the batch's sigma."""
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    (case,) = (case for case in SHORT_LOGS if case.world.seed == 1115)
    violation = Trial(case, "clustered").run().violation
    assert violation is None or violation.check in ("lost", "repeats"), violation  # See the known issues.


@pytest.mark.parametrize("seed", [35, 1138])
def test_the_last_poses_of_a_short_log_are_right_beside_a_sealed_sum(seed, monkeypatch):
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    (case,) = (case for case in SHORT_LOGS if case.world.seed == seed)
    require_no_violation(case)


def test_a_relic_gives_way_to_a_longer_one():
    """Two lives have flooded a term and withdrawn it. The older is the shorter."""
    log = [replace(m, t=m.t - 8 * (m.seq < 100)) for m in located(150, 1, spacing_m=4.0)]
    table = Table({1: located(20, 2), 2: []}).rest()
    for revision, part in enumerate([log[:400], log]):
        (term,) = (x for x in Table({0: part}).rest().records if x.topic == topic_of(Subject.TERM, 2))
        retained = replace(term, revision=revision)
        span = retained_records.span_of(retained)
        flooded = Record(2, topic_of(Subject.RETAINED, 2), span, span, 0, retained_records.to_bytes(retained))
        table.engine(1).absorb(Change([], [flooded]))
    table.engine(1).step(table.now_s, Reach({1: 0}))
    assert table.engine(1)._mapper.solving.coverage().ranges(0).tolist() == [[1, log[-1].seq]]


def test_no_joint_is_made_without_a_step_nearby_that_an_earlier_life_has_summed():
    """The second life takes its last few poses for new, and leaves the step before them raw."""
    log, stop_t = located(700, 1, **SPARSE), 16.5
    table = Table({0: [m for m in log if m.t < stop_t], 1: [], 2: []})
    table.isolate(2)
    table.rest().give(1, [replace(m, t=m.t + table.now_s) for m in located(200, 9, **SPARSE)])
    table.rest().isolate(0)
    table.wipe(0)
    table.restart(0)
    table.run_for(10.0)
    table.heal()
    table.partition({1})
    table.run_for(10.0)
    table.give(0, [replace(m, t=m.t + table.now_s - stop_t) for m in log if m.t >= stop_t])
    table.rest().give(2, [replace(m, t=m.t + table.now_s) for m in located(150, 8, 16.0, **SPARSE)])
    table.rest().heal()
    table.run_for(15.0)
    table.rest().assert_exact()
    steps = [m.seq for m in log if getattr(m, "to", 0) in (300, 330)]
    assert [table.engine(1)._mapper._holdings.has(0, seq, seq) for seq in steps] == [True, False]
