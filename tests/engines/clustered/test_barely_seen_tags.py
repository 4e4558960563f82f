"""A peer may hold a piece without the path around it, and then has a barely seen tag somewhere else."""

from itertools import takewhile

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import Judge, Owner, with_prior

SENSORS = pytest.mark.parametrize(
    ("dim", "model"), [(2, "range_bearing"), (2, "position"), (3, "range_bearing")]
)
SHARP_M, ROUGH_RAD = 0.03, 0.008


def past_a_tag(dim, model, poses, seen_from, odd, ahead_m, sigmas=3.5):
    """Tag 900 is that far ahead of the `odd` poses, whose sightings of it are off to one side."""
    group, rng, along = GROUPS[dim], np.random.default_rng(1), np.eye(dim)[0]
    log = drive(dim, poses, spacing_m=5.0, start_m=8.0)
    across = ROUGH_RAD * (abs(ahead_m) if model == "position" else 1)
    sigma = np.array([SHARP_M, across, across][:dim])
    for pose in seen_from:
        local = np.array([ahead_m, 1.5, 0.5][:dim]) + along * 0.05 * (odd[0] - pose)
        noise = np.eye(dim)[1] * sigmas * sigma if pose in odd else rng.normal(0, sigma)
        value = ((local if model == "position" else group.polar(local)[0]) + noise).tolist()
        log.append(
            Sighting(
                seq=0, t=pose / 20, pose=pose, landmark=900, value=value, sigma=sigma.tolist(), model=model
            )
        )
    return with_prior(dim, sorted(log, key=lambda m: m.t))


def assert_right_throughout(log):
    """For a robot that only listens."""
    table, held = Table({0: log, 1: []}), {}
    for second in range(15, 32, 2):
        table.run_until(second)
        if table.included(1) != held:
            held, finding = table.included(1), table.findings()[1]
            assert finding.smallest_ratio > 1.02 and finding.worst_m < 0.006
    assert held == {0: [[0, len(log) - 1]]}


@SENSORS
@pytest.mark.parametrize(
    ("seen_from", "odd", "ahead_m"),
    [
        pytest.param([296, *range(301, 480)], [296], 24.0, id="comes into view at a cut"),
        pytest.param([200, *range(301, 480)], [200], 14.0, id="is glimpsed long before"),
        pytest.param([*range(150, 300), 303], [303], -14.0, id="leaves at a cut"),
        pytest.param([470, 473, 476], [476], 14.0, id="comes into view at a stop"),
    ],
)
def test_a_peer_is_never_too_tight_on_a_tag_that(dim, model, seen_from, odd, ahead_m):
    assert_right_throughout(past_a_tag(dim, model, 480, seen_from, odd, ahead_m))


@pytest.mark.parametrize("sigmas", [-1.0, 1.0])
def test_nor_on_one_that_is_far_from_the_robot_and_near_another_tag(sigmas):
    """The sum states it from that neighbour, so a move turns its ellipse by more than the ray turns."""
    assert_right_throughout(past_a_tag(2, "range_bearing", 480, [20, *range(301, 480)], [20], 23.0, sigmas))


@SENSORS
def test_a_tag_that_leaves_just_after_a_cut_keeps_nothing_raw(dim, model):
    log = past_a_tag(dim, model, 700, [*range(150, 300), 303], [303], -10.0, sigmas=4.0)
    owner = Owner(dim, log).feed()
    assert owner.covered() == list(range(len(log))) and not owner.left_out()
    assert not owner.bodies() and len(owner.bodies(Subject.CONDITIONAL)) == 1
    assert Judge([owner]).errors()[0] < 0.001


@pytest.mark.parametrize("dim", [2, 3])
def test_a_tag_that_is_glimpsed_in_mid_piece_keeps_only_that_sighting_raw(dim):
    log = past_a_tag(dim, "range_bearing", 700, [200, *range(301, 480)], [200], 14.0)
    owner = Owner(dim, log).feed()
    assert owner.covered() == list(range(len(log))) and not owner.left_out()
    raw = {(x.first, x.last) for x in owner.records if x.subject is Subject.PIECE}
    assert raw - {(300, 300)} == {(200, 200)}  # The step after a piece with a pin near its end is raw too.
    assert Judge([owner]).errors()[0] < 0.001


@pytest.mark.parametrize("every", [6, 16])
def test_a_short_raw_piece_is_right_with_the_path_after_it_and_without(every):
    owner = Owner(2, past_a_tag(2, "range_bearing", 100, [47, *range(49, 100)], [47], 14.0), may_sum=False)
    owner.pins = list(range(0, 100, every))
    assert Judge([owner.feed()]).errors()[1] > 0.99
    owner.records = [x for x in owner.records if x.subject is not Subject.PIECE or x.last <= 48]
    owner.fed = owner.covered()[-1] + 1
    assert Judge([owner]).errors()[1] > 0.99


def two_that_leave_together(poses, sigmas):
    log = past_a_tag(2, "range_bearing", poses, range(150, 307), range(301, 307), -10.0, sigmas)
    across = [
        replace(m, landmark=901, value=[m.value[0], -m.value[1]])
        for m in log
        if getattr(m, "landmark", 0) == 900
    ]
    return renumbered(sorted([*log, *across], key=lambda m: m.t))


def assert_all_summed(log, robot=0):
    owner = Owner(2, log, robot=robot).feed()
    assert owner.covered() == list(range(len(log))) and not owner.left_out()
    assert not owner.bodies() and len(owner.bodies(Subject.CONDITIONAL)) == 1
    assert Judge([owner]).errors()[0] < 0.001


def test_nor_do_two_tags_that_leave_together():
    assert_all_summed(two_that_leave_together(700, sigmas=2.5))


def test_and_a_peer_is_never_too_tight_on_those():
    """At 2.5 sigmas their looks pass for a move, and the custodian refuses the term."""
    assert_all_summed(log := two_that_leave_together(480, sigmas=2.0))
    assert_right_throughout(log)


def test_nor_does_a_piece_whose_tree_is_unfaithful_as_a_whole():
    """Poses 223 to 522 fail `is_faithful`, and each half passes."""
    source = open_source("underfold", seed=64219, overrides={"duration_s": 305})
    log = takewhile(lambda m: m.t < 35, source.measurements(46))
    assert_all_summed(with_prior(2, [m for m in log if isinstance(m, Odometry | Sighting)]), robot=46)
