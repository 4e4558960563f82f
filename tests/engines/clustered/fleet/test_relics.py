"""A replaced record is used for just as long as its successors can't stand in for it."""

from msgspec.structs import replace

from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located


def is_blind_soon(m):
    return not isinstance(m, Sighting) or m.pose < 60


def test_the_record_of_a_bare_first_pose_does_not_keep_later_cuts_out():
    first, second = (renumbered([*filter(is_blind_soon, located(600, x, spacing_m=30.0))]) for x in (0, 1))
    table = Table({0: first[:1], 1: second}).rest()
    table.give(0, first[1:])
    table.rest().give(1, [replace(closure(pose, 0, pose, [0, 0, 0]), trusted=True) for pose in (100, 400)])
    table.rest().assert_exact()
    assert not table.engine(1)._mapper._relics.items()
