"""A robot that is named as noisy, beside its peers."""

import pytest

from driftmap.audit.checks.sameness import same_belief
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_noisy_robots import understating
from tests.engines.clustered.owner import with_prior


@pytest.fixture(scope="module")
def table():
    logs = {robot: with_prior(2, drive(2, 300, robot, step_m=0.1, spacing_m=4.0)) for robot in range(2)}
    return Table(logs | {2: understating(7, False)}).rest()


def test_its_map_is_the_batch_solution_of_the_evidence_that_it_states(table):
    own = table.findings()[2]
    assert own.compared and not own.faults and own.worst_m < 0.01 and own.smallest_ratio >= 1


@pytest.mark.xfail(strict=True, reason="it keeps its own sightings, which its peers reject")
def test_a_noisy_robot_has_the_map_that_its_peers_have(table):
    assert same_belief(table.snapshot(0), table.snapshot(2)) is None
