"""Two vehicles run under the id 0, and each has closures to robot 1, under seqs among the other's."""

import pytest
from msgspec.structs import replace

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import NEW_ID, drive, later, new_id_is_unused  # noqa: F401

BETWEEN, THE_SAME = (350, 550, 620), (400, 500, 600)


def with_closures(seed, seqs, t, y_m):
    """They are two sigmas off, so that a force which is lost or doubled shows."""
    log = later(drive(200, seed), t)
    for n, seq in enumerate(seqs):
        pose = 40 + 30 * n + seed
        log.insert(seq, closure(pose, 1, pose - 30, [0.0, y_m, 0.0], t=log[seq].t))
    return renumbered(log)


@pytest.mark.parametrize("seqs", [BETWEEN, THE_SAME], ids=["between", "the same"])
@pytest.mark.parametrize("meets_s", [9.0, 12.0, 20.0])
@pytest.mark.parametrize("apart", [[NEW_ID], [0, 2]], ids=["beside the first", "beside the second"])
def test_the_peer_ends_with_each_drives_forces_once(apart, meets_s, seqs):
    first, second = with_closures(1, THE_SAME, 0.0, 0.1), with_closures(5, seqs, 1.0, -0.1)
    table = Table({0: first, 1: drive(200, 2, 3.0), 2: [], NEW_ID: second})
    table.run_for(0.01)
    table.misnamed[NEW_ID] = 0
    table.wipe(NEW_ID)
    table.partition(apart)
    table.restart(NEW_ID)
    table.run_until(meets_s)
    table.heal()
    table.run_until(35.0)
    table.rename(NEW_ID, NEW_ID)
    table.restart(NEW_ID)
    table.rest().assert_exact(within_m=3e-4)
    before = table.snapshot(1)
    table.reboot(1)
    table.rest().assert_same(before)


@pytest.mark.parametrize(("apart_m", "is_redirected"), [(0.2, True), (0.05, False)])
def test_a_closure_that_fits_both_goes_to_the_newcomer_only_if_it_fits_far_better(apart_m, is_redirected):
    """The two vehicles start so far apart, and the closure has a sigma of 5 cm."""
    to_second = replace(closure(10, 0, 10, [apart_m - 1.0, 0.0, 0.0], t=8.0), trusted=True)
    logs = {0: drive(150, 1), 1: renumbered([*drive(150, 2, 1.0), to_second])}
    table = Table(logs | {NEW_ID: later(drive(150, 5, apart_m), 1.0)})
    table.run_for(0.01)
    table.misnamed[NEW_ID] = 0
    table.wipe(NEW_ID)
    table.isolate(NEW_ID)
    table.restart(NEW_ID)
    table.run_until(15.0)
    table.rename(NEW_ID, NEW_ID, 0)
    table.heal()
    table.restart(NEW_ID)
    table.rest().assert_exact()
    assert table.snapshot(1).evidence.redirected.tolist() == [[1, len(logs[1]) - 1, NEW_ID]] * is_redirected
