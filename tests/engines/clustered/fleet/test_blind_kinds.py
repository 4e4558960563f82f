"""Two kinds of robot in one tunnel, each blind to the other's tags."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, Sighting
from tests.engines.clustered.closures.bench import convoy
from tests.engines.clustered.fleet.table import Table, renumbered

OWN_KIND = [(0, 100, 2, 100), (1, 100, 3, 100)]
ACROSS = [(0, 150, 1, 160), (0, 250, 1, 240), (1, 350, 0, 355), (2, 1150, 3, 1150)]


def two_kinds(dim, closures):
    """Each measurement comes with its pose."""

    def of_kind(robot, m):
        m = replace(m, t=m.pose / 20) if isinstance(m, Closure) else m
        return replace(m, landmark=m.landmark + 100) if isinstance(m, Sighting) and robot % 2 else m

    logs = convoy(dim, 1200, closures).items()
    return {r: renumbered(sorted((of_kind(r, m) for m in log), key=lambda m: m.t)) for r, log in logs}


def rejected_closures(table):
    names = table.snapshot(0).evidence.rejected.tolist()
    return [m.pose for robot, seq in names if isinstance(m := table.logs[robot][seq], Closure)]


@pytest.mark.parametrize("dim", [2, 3])
def test_true_closures_between_them_are_used_though_each_has_a_peer_of_its_own_kind(dim):
    table = Table(two_kinds(dim, OWN_KIND + ACROSS)).rest()
    assert rejected_closures(table) == []
    table.assert_exact(within_m=0.01, within_rad=1e-3)


def test_a_closure_to_a_place_that_the_map_has_far_off_is_rejected_and_not_flooded():
    logs = two_kinds(2, [*OWN_KIND, (0, 1190, 1, 1190)])
    logs[0] = [replace(m, peer_pose=10) if isinstance(m, Closure) and m.peer == 1 else m for m in logs[0]]
    table = Table(logs).rest()
    assert rejected_closures(table) == [1190]
    assert not table.total("closures_promoted_no_common_tags")


def test_so_is_one_to_a_place_just_out_of_sight_if_the_two_robots_have_shared_tags():
    logs = two_kinds(2, [*OWN_KIND, (0, 1190, 2, 1190)])
    logs[0] = [replace(m, peer_pose=600) if isinstance(m, Closure) and m.pose > 100 else m for m in logs[0]]
    table = Table(logs).rest()
    assert rejected_closures(table) == [1190]
    assert not table.total("closures_promoted_no_common_tags")


@pytest.mark.parametrize(("peer", "flooded"), [(2, 0), (1, 1)], ids=["its own kind", "the other kind"])
def test_and_one_whose_tags_would_be_out_of_sight_if_tags_lead_from_one_end_to_the_other(peer, flooded):
    table = Table(two_kinds(2, OWN_KIND)).rest()
    sigma = [0.05, 0.05, 0.01]
    table.give(0, [Closure(seq=0, t=0.0, pose=1100, peer=peer, peer_pose=60, value=[0, 20, 0], sigma=sigma)])
    assert rejected_closures(table.rest()) == [1100]
    assert table.total("closures_promoted_no_common_tags") == flooded
