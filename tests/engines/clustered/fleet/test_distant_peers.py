"""A closure to a distant robot is set beside that robot's reports, and only asked about if it may be true."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.closures import asking
from driftmap.engines.clustered.closures.tracks import SIGHT_M, TOP_SPEED_M_S, Moment, Tracks
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.pose_report import PoseReport
from driftmap.engines.clustered.wire.rounding import TICKS_PER_S
from driftmap.engines.clustered.wire.states import State, span_of
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, PosePrior, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered

OWNER, NEIGHBOUR, PEER = range(3)
POSES = 800


def closure(dim, pose, peer, peer_pose):
    group = GROUPS[dim]
    sigma, value = [0.05] * dim + [0.01] * (group.dof - dim), group.identity().tolist()
    return Closure(seq=0, t=pose / 20, pose=pose, peer=peer, peer_pose=peer_pose, value=value, sigma=sigma)


@cache
def log_of(dim, robot, side_m, first_tag):
    """It drives along x, so far to the side, and numbers its tags from there."""
    group, log = GROUPS[dim], drive(dim, POSES, seed=robot, reach_m=7 * dim - 4)
    start = group.exp(side_m * np.eye(group.dof)[1]).tolist()
    prior = PosePrior(seq=0, t=0, pose=0, value=start, sigma=[0.02] * dim + [0.002] * (group.dof - dim))
    return [
        prior,
        *(replace(m, landmark=m.landmark + first_tag) if isinstance(m, Sighting) else m for m in log),
    ]


def played(dim, peers_log, peer_pose, away_s=()):
    """Whether the owner's closure at pose 700 is rejected, and whether the peer was asked."""
    closures = closure(dim, 200, NEIGHBOUR, 200), closure(dim, 700, PEER, peer_pose)
    own = renumbered(sorted([*log_of(dim, OWNER, 0, 0), *closures], key=lambda m: m.t))
    table = Table(
        {OWNER: own, NEIGHBOUR: renumbered(log_of(dim, NEIGHBOUR, 0, 0)), PEER: renumbered(peers_log)}
    )
    for when_s, action in zip(away_s, (lambda: table.isolate(PEER), table.heal), strict=False):
        table.at(when_s, action)
    table.run_until(max([0, *away_s]) + 5)
    rejected = table.rest().snapshot(OWNER).evidence.rejected.tolist()
    sent = (x.body for x in table.letters if (x.recipient, x.channel) == (PEER, letters.CHANNELS[dim]))
    is_asked = any(
        isinstance(item, letters.Ask) for body in sent for item in letters.decode(GROUPS[dim], body)
    )
    return [OWNER, max(m.seq for m in own if isinstance(m, Closure))] in rejected, is_asked


@pytest.fixture(autouse=True)
def every_peer_is_distant(monkeypatch):
    monkeypatch.setattr(asking, "NEAR_HOPS", 0)


@pytest.mark.parametrize(("dim", "peer_pose"), [(2, 100), (2, 790), (3, 400)])
def test_one_to_a_robot_that_was_far_away_is_rejected_with_no_letter(dim, peer_pose):
    assert played(dim, log_of(dim, PEER, 2000, 100), peer_pose) == (True, False)


@pytest.mark.parametrize(("peer_pose", "is_rejected"), [(400, True), (790, False)])
def test_one_to_an_absent_robot_waits_only_if_it_names_a_pose_beyond_its_reports(peer_pose, is_rejected):
    assert played(2, log_of(2, PEER, 2000, 100), peer_pose, away_s=[31.5]) == (is_rejected, False)


def test_and_is_then_rejected_with_no_letter_when_that_robot_returns():
    assert played(2, log_of(2, PEER, 2000, 100), 790, away_s=[31.5, 50.0]) == (True, False)


def test_a_robot_that_was_here_is_asked_though_it_sees_other_tags():
    assert played(2, log_of(2, PEER, 0, 100), 700) == (False, True)


def test_so_is_one_that_a_false_prior_puts_far_away():
    assert played(2, log_of(2, PEER, 2000, 0), 700) == (False, True)


def radii_m(reports, pose, by=None, life=7):
    tracks = Tracks()
    for t, reported in reports:
        where = PoseReport(reported, t, t * TICKS_PER_S)
        tracks.add(PEER, span_of(7), t, State({}, shift_s=t, where=where).to_bytes())
    return [x.radius_m - SIGHT_M for x in tracks.around(PEER, life, pose, by)]


def test_a_leap_in_a_robots_pose_ids_does_not_shrink_its_reach():
    reports = (45, 900), (90, 1800), (135, 10**6)
    assert min(radii_m(reports, 10**6 + 600, Moment(0, 0))) == pytest.approx(600)
    assert radii_m(reports, 900, life=8) == []


@pytest.mark.parametrize(
    ("reports", "by"),
    [
        ([(45, 900), (90, 1800), (435, 2700)], None),
        ([(45, 900), (90, 1800)], Moment(391, 0)),
        ([(45, 900), (90, 1800)], Moment(0, 391)),
    ],
    ids=["between two reports", "since, by the closure's t", "since, by the wall clocks"],
)
def test_nor_does_a_ride_of_five_minutes_with_no_poses(reports, by):
    assert radii_m(reports, 1820, by)[1] >= 300 * TOP_SPEED_M_S
