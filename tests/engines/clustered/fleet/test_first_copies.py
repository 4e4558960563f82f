"""A closure's term may be in every map a moment after it is agreed, so its ends' first copies don't wait."""

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import drive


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
