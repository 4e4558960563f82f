"""A robot whose path is raw loses its disk, and is given other measurements under its old seqs."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import PosePrior
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_other_log import assert_refuses, refeed


def untagged(poses, seed, start_m=0.0):
    return located(poses, seed, start_m, reach_m=0.0)


def with_fix(log, at, sideways_m=0.0, sigma_m=0.02):
    pose = log[at - 1].to
    fix = PosePrior(seq=0, t=0.0, pose=pose, value=[0.05 * pose, sideways_m, 0.0], sigma=[sigma_m] * 3)
    return renumbered([*log[:at], fix, *log[at:]])


LOG = with_fix(untagged(1000, 1), 500)
OTHERS = {
    "somewhere else": untagged(1500, 5, start_m=200.0),
    "a corrected first prior": [replace(LOG[0], value=[5.0, 0.0, 0.0]), *LOG[1:]],
    "a corrected later prior": with_fix(untagged(1000, 1), 500, sideways_m=0.1),
    "a corrected sigma": with_fix(untagged(1000, 1), 500, sigma_m=0.5),
    "a corrected step": [*LOG[:400], replace(LOG[400], value=[0.1, 0.0, 0.0]), *LOG[401:]],
}


@pytest.mark.parametrize("other", OTHERS)
def test_it_stalls_and_leaves_its_records_until_it_is_given_the_same_measurements(other):
    table = Table({0: located(600, 2), 1: LOG}).rest()
    before = table.included(0)
    refeed(table, OTHERS[other])
    for _ in range(2):
        assert_refuses(table)
        assert table.included(0) == before
        table.reboot(1)
    refeed(table, LOG)
    table.rest().assert_exact()


def test_it_notices_on_its_return_if_it_began_again_out_of_reach():
    table = Table({0: located(600, 2), 1: LOG}).rest()
    table.isolate(1)
    refeed(table, untagged(1500, 5, start_m=200.0))
    table.rest().heal()
    assert_refuses(table)
    table.reboot(1)
    assert_refuses(table)
