import io
import tempfile
from dataclasses import replace

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.graph import map_graph
from driftmap.graph.factor import MINE, Claim, Kind
from driftmap.graph.folding import folder, knots, shelf
from tests.graph.folding_graph import FoldingGraph
from tests.graph.synthetic import Mine, assert_same_map, graph_of, measured, sighted

both_groups = pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])


class Twins:
    """A graph that folds all it can, and the claims that it should be equal to."""

    def __init__(self, group, shelf=None):
        self.group, self.claims = group, {}
        self.graph = FoldingGraph(group, 0, shelf)

    def add(self, *claims):
        for claim in claims:
            self.graph.add(claim)
            self.claims[claim.name] = claim

    def remove(self, *claims):
        for claim in claims:
            self.graph.remove(replace(self.claims.pop(claim.name)))

    def settle(self):
        """A claim is folded within two changes of its own."""
        nothing = Claim((9,), Kind.PULL, (sighted(self.group, (0, 0), (), np.empty(0), np.empty((0, 0))),))
        for change in (self.graph.add, self.graph.remove) * 2:
            change(nothing)
            self.graph.belief()

    def check(self):
        folded, plain = (
            self.graph.belief(),
            graph_of(self.group, self.claims.values()).belief(),
        )
        assert_same_map(folded.map(), plain.map())
        for ours, theirs in (folded.rejected, plain.rejected), (folded.waiting, plain.waiting):
            assert {(c.name, c.tag, len(c.factors)) for c in ours} == {
                (c.name, c.tag, len(c.factors)) for c in theirs
            }
        assert folded.noise_scale == pytest.approx(plain.noise_scale, rel=1e-4)
        return folded, plain

    def is_folded(self, key):
        belief = self.graph.belief()
        try:
            belief.poses([key])
        except LookupError:
            return self.graph._folder.hides(key)
        return False


def busy_tunnel(group, shelf=None, tied=True, robots=5):
    mine, twins = Mine.straight(group, 240), Twins(group, shelf)
    routes = [mine.end_to_end()[robot:][:: (-1) ** robot] for robot in range(robots)]
    twins.add(*([mine.prior(0, routes[0][0]), *mine.surveys(200)] if tied else []))
    for robot, route in enumerate(routes):
        twins.add(*(replace(claim, tag=b"tag") for claim in mine.drive(robot, route, pulls=True)))
        twins.graph.belief()
    twins.settle()
    return mine, routes, twins


@both_groups
@pytest.mark.parametrize("tied", [True, False], ids=["in the mine", "in a local frame"])
def test_folding_others_poses_leaves_the_map_and_own_poses_as_they_were(group, tied):
    with tempfile.TemporaryFile() as shelf:
        _, _, twins = busy_tunnel(group, shelf, tied)
        folded, plain = twins.check()
        assert twins.is_folded((3, 2000)) and not twins.is_folded((0, 2000))
    own = [(0, 400), (0, 4400)]
    np.testing.assert_allclose(folded.poses(own), plain.poses(own), atol=1e-4)
    np.testing.assert_allclose(np.diag(folded.covariance(own)), np.diag(plain.covariance(own)), rtol=1e-3)


@both_groups
def test_folded_claims_can_be_replaced_and_removed_down_to_none(group):
    mine, routes, twins = busy_tunnel(group)
    for robot, k in (2, 4), (2, 5), (3, 0), (4, 10):
        for claim in mine.path(robot, routes[robot], k), mine.pull(robot, routes[robot], k):
            twins.remove(claim)
            twins.add(claim)
        twins.check()
    twins.settle()
    for robot in 1, 2, 3, 4:
        twins.remove(
            *(claim for claim in list(twins.claims.values()) if claim.name[0] > 1 and claim.name[1] == robot)
        )
        twins.check()
    assert twins.graph.belief().frame_of((3, 2000)) is None


def test_a_folded_pose_that_is_asked_for_is_in_the_next_belief():
    _, _, twins = busy_tunnel(GROUPS[2])
    belief = twins.graph.belief()
    assert belief.frame_of((3, 2001)) is None and twins.graph.belief() is belief
    assert belief.frame_of((3, 2000)) is None
    folded, plain = twins.check()
    assert folded.frame_of((3, 2000)) == MINE
    np.testing.assert_allclose(folded.poses([(3, 2000)]), plain.poses([(3, 2000)]), atol=1e-4)


def test_a_closure_brings_back_the_folded_poses_that_it_names():
    mine, routes, twins = busy_tunnel(GROUPS[2])
    value = mine.group.between(mine.poses[routes[2][25]], mine.poses[routes[4][25]])
    closure = Claim((4,), Kind.DOUBTFUL, (measured(mine.group, (2, 2000), (4, 2000), value, 0.02, mine.rng),))
    twins.add(closure)
    folded, plain = twins.check()
    np.testing.assert_allclose(folded.poses([(4, 2000)]), plain.poses([(4, 2000)]), atol=1e-4)
    twins.remove(closure)
    twins.settle()
    assert twins.is_folded((4, 2000))


@both_groups
def test_poses_that_odometry_joins_stay_in_the_graph_among_folded_ones(group):
    mine, routes, twins = busy_tunnel(group, robots=2)
    twins.add(*(mine.path(7, routes[0], k, with_pose=k % 3 > 0) for k in range(10)))
    twins.settle()
    twins.check()
    assert twins.is_folded((7, 0)) and not twins.is_folded((7, 2000))
    twins.remove(mine.path(7, routes[0], 4))
    twins.check()


def test_a_gap_in_the_only_path_leaves_the_far_side_in_the_frame_of_its_smallest_pose():
    mine, twins = Mine.straight(GROUPS[2], 400), Twins(GROUPS[2])
    route = mine.end_to_end()
    paths, back = mine.drive(5, route), mine.drive(2, route[::-1])[:3]
    twins.add(mine.prior(5, route[0]), *paths)
    twins.settle()
    twins.remove(*paths[8:11])
    assert set(twins.check()[0].map().frames) == {"mine", "robot:5:4400"}
    twins.add(*back)
    assert set(twins.check()[0].map().frames) == {"mine", "robot:2:0"}
    twins.settle()
    twins.add(*paths[8:11])
    assert set(twins.check()[0].map().frames) == {"mine"}


def test_a_folded_pull_waits_again_when_the_path_to_its_far_landmarks_goes():
    mine, twins = Mine.straight(GROUPS[2], 200), Twins(GROUPS[2])
    route = mine.end_to_end()
    paths, (far,) = mine.drive(5, route), mine.pull(5, route, 9).factors
    pull = Claim((3,), Kind.PULL, (replace(far, anchor=(5, 800), pull=far.pull / 100),), tag=b"far")
    twins.add(mine.prior(5, route[0]), *paths, pull)
    twins.settle()
    assert twins.is_folded((5, 800))
    twins.check()
    twins.remove(paths[9])
    assert [claim.tag for claim in twins.check()[0].waiting] == [b"far"]


def tunnel_with_tag_25_mistaken():
    mine, routes, twins = busy_tunnel(GROUPS[2])
    paths = mine.drive(7, routes[0])
    first, last = paths[2].factors
    mistaken = replace(first, landmarks=(first.landmarks[0], 25, *first.landmarks[2:]))
    twins.add(*paths[:2], replace(paths[2], factors=(mistaken, last)), *paths[3:])
    return twins


def test_a_tag_seen_on_a_second_wall_is_judged_against_the_folded_claims_one_by_one():
    twins = tunnel_with_tag_25_mistaken()
    assert list(twins.check()[0].clashes.values()) == [(25,)]


def test_a_tag_that_many_knots_hold_stays_folded_against_one_mistaken_piece(monkeypatch):
    monkeypatch.setattr(folder, "OUTNUMBERED", 2)
    twins = tunnel_with_tag_25_mistaken()
    assert list(twins.check()[0].clashes.values()) == [(25,)]
    assert all(twins.is_folded((2, 400 * k)) for k in range(11))


def test_misstated_noise_is_measured_alike_with_and_without_folding():
    mine, routes, twins = busy_tunnel(GROUPS[2], robots=1)
    for robot in 1, 2, 3:
        twins.add(*(replace(claim, misfit=claim.misfit * 4) for claim in mine.drive(robot, routes[0])))
    twins.settle()
    assert twins.check()[0].noise_scale > 1.5


def test_what_a_full_disk_refuses_is_kept_in_memory(monkeypatch):
    class Disk(io.BytesIO):
        room = 30_000

        def write(self, data):
            return super().write(data[: max(self.room - self.tell(), 0)])

    monkeypatch.setattr(shelf, "_TAIL_BYTES", 1000)
    monkeypatch.setattr(map_graph, "DRIFT_RAD", 0.0)
    disk = Disk()
    mine, routes, twins = busy_tunnel(GROUPS[2], disk)
    twins.check()
    assert twins.is_folded((4, 2000))
    disk.room = 10**9
    twins.add(*mine.drive(7, routes[0]))
    twins.check()
    assert len(disk.getvalue()) > 60_000


def test_a_busy_place_is_summed_again_in_several_batches(monkeypatch):
    monkeypatch.setattr(knots, "BATCH_KNOTS", 2)
    monkeypatch.setattr(map_graph, "DRIFT_RAD", 0.0)
    busy_tunnel(GROUPS[2])[2].check()


@both_groups
def test_pieces_that_reach_into_new_tunnel_are_folded_without_the_judge(group):
    mine, twins = Mine.straight(group, 400), Twins(group)
    route = mine.end_to_end()
    paths = mine.drive(5, route)
    twins.add(*paths[9:11])
    twins.graph.belief()
    twins.add(*paths[:9], *paths[11:])
    twins.graph.flush()
    assert twins.graph.unjudged == 0
    twins.add(*mine.surveys(200))
    twins.check()


def test_a_gap_that_leaves_one_shared_landmark_is_a_hinge():
    mine, twins = Mine.straight(GROUPS[2], 400), Twins(GROUPS[2])
    route = mine.end_to_end()
    paths = mine.drive(5, route)
    twins.add(mine.prior(5, route[0]), *paths)
    twins.settle()
    tags = [set(claim.factors[0].landmarks) for claim in paths]
    gap = next(k for k in range(5, 15) if len(tags[k - 1] & tags[k + 1]) == 1)
    twins.remove(paths[gap])
    assert len(set(twins.check()[0].map().frames)) == 2
