"""A record may name a pose that no robot will ever bring. That must not stall a fleet for good."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.wire.states import Done, State
from driftmap.model.measurements import PosePrior
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_settled import untagged


def test_a_prior_whose_path_went_with_a_disk_is_owed_by_nobody():
    table = Table({0: located(200, 0, at_once=False), 1: located(200, 1)})
    table.run_for(3.0)
    table.wipe(0, feed_again=False)
    table.restart(0)
    table.run_for(10.0)
    assert table.status(1).engine["measurements"] == len(table.logs[1]) + 1
    table.rest().assert_right()


@pytest.mark.parametrize("path", [untagged, located])
def test_a_closure_to_a_pose_that_its_peer_has_passed_is_left_out(path):
    table = Table({0: path(200, 0), 1: path(200, 1)}).rest()
    table.give(0, [closure(100, 1, 250, [0, 0, 0])])
    table.run_for(20.0)
    assert table.status(0).state == "stalled"
    table.give(1, [replace(next(m for m in table.logs[1] if isinstance(m, PosePrior)), pose=300)])
    table.run_for(20.0)
    table.rest().assert_right()
    assert table.included(0)[0] == [[0, len(table.logs[0]) - 2]]


@pytest.mark.parametrize(
    "done", [Done(5, 7, ()), Done(5, 7, (), 0, 0), Done(5, 7, (2,), 3, None, (0, 2**63 - 1))]
)
def test_a_robots_word_reads_back(done):
    assert State.from_bytes(State({3: 9}, done).to_bytes()) == State({3: 9}, done)
