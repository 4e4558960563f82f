"""A parked robot whose only measurement is a `start`, which has no dimension."""

from driftmap.model.measurements import Odometry, Start
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located

START = Start(seq=0, t=0.0, pose=0)


def test_a_peers_closures_place_it_in_every_life():
    closures = [closure(pose, 0, 0, (5 - pose / 20, 1 + pose / 1e4, 0)) for pose in (80, 100, 120)]
    table = Table({0: [START], 1: renumbered([*located(200, 1), *closures])})
    for _ in range(2):
        table.rest().assert_exact()
        assert list(table.snapshot(0).poses.frames) == ["mine"]
        table.reboot(0)
    table.give(0, [Odometry(seq=0, t=0.0, from_=0, to=1, value=[1.0, 0.0, 0.0], sigma=[0.01] * 3)])
    table.rest().assert_exact()


def test_its_evidence_has_the_start_though_it_is_alone():
    assert Table({0: [START]}).rest().included(0) == {0: [[0, 0]]}
