"""A closure's term may be in every map a moment after it is agreed, so its ends' first copies don't wait."""

from driftmap.engines.clustered.wire import terms
from driftmap.model.measurements import Closure
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import drive, later


def owner(seed):
    log = [*drive(700, seed), closure(30 + 40 * seed, 0, 40 * seed, [0.0, 0.0, 0.0], t=20.0)]
    return renumbered(sorted(log, key=lambda m: m.t))


def test_a_new_end_has_a_keeper_within_a_second_though_another_was_copied_just_before():
    table = Table({0: drive(700, 3, 3.0), 1: owner(1), 2: owner(2)})
    table.run_until(20.0)
    ends = table.engine(0)._mapper._closures._ends
    while len(ends.rows(ends.pages)) < 2 and table.now_s < 34.0:
        table.run_for(0.1)
    table.run_for(1.0)
    assert ends.rows(ends.pages)["kept"].tolist() == [True, True]


def test_no_answer_has_a_closure_that_would_go_with_the_notes():
    table = Table({0: drive(700, 3, 3.0), 1: later(owner(1), 18.0)})
    table.loses = lambda letter: letter.channel == terms.CHANNEL and letter.sender == 1
    seq = next(m.seq for m in table.logs[1] if isinstance(m, Closure))
    table.run_until(38.0)
    while not table.engine(1)._mapper._shared.covers(1, [seq])[0]:
        table.run_for(0.05)
    before = table.snapshot(1)
    table.isolate(1)
    table.lose_notes(1)
    table.restart(1)
    table.run_for(5.0)
    assert not lost(before, table.snapshot(1))
    table.loses = lambda letter: False
    table.heal()
    table.rest().assert_exact()
