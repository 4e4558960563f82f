"""Path in 3D, summed and raw."""

import pytest

from benchmarks.accuracy import audited
from driftmap.formats import open_source
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.engines.clustered.owner import Owner, with_prior


def test_a_mine_with_levels_is_summed_and_reaches_the_batch_solution():
    table = Table(logs_in(open_source("levels", robots=3, seed=4, overrides={"duration_s": 50})))
    table.rest().assert_exact(within_m=0.002)
    assert table.increments


@pytest.mark.long
@pytest.mark.parametrize("seed", [11047, 55016])
def test_a_long_shift_on_three_levels_ends_within_a_centimetre(seed):
    assert audited("clustered", {}, "levels", seed).faults == []


def test_many_tags_that_are_each_seen_briefly_cost_no_more_than_the_measurements():
    log = with_prior(3, drive(3, 100, step_m=0.6, spacing_m=1.5, reach_m=4.5))
    assert sum(map(len, Owner(3, log, may_sum=False).feed().bodies())) < 20 * len(log)
