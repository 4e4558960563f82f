"""Odometry stands still, spins, slides or jumps for a stretch of steps."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.report import audit
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.measurements import Closure, Odometry, Sighting, Survey
from driftmap.virtual import VirtualFleet
from driftmap.virtual.aims import dead_odometry
from driftmap.virtual.run import observe
from tests.engines.clustered.fleet.rides import Lap, Ride
from tests.engines.clustered.fleet.table import renumbered
from tests.engines.clustered.fleet.test_calibration import converged


def rejected(table, robot=0):
    return table.snapshot(robot).evidence.rejected.tolist()


@pytest.mark.parametrize(
    "ride",
    [
        Ride("stuck", steps=8),
        Ride("stuck", dim=3, steps=3, pace_m=0.2, beyond="closures"),
        Ride("stuck", steps=120, beyond="nothing"),
        Ride("slow", steps=20, beyond="prior"),
        Ride("spin", steps=30, beyond="known tags"),
        Ride("slide", steps=20, pace_m=1.0),
    ],
    ids=repr,
)
def test_a_stretch_that_the_tags_in_view_refute_is_all_that_is_rejected(ride):
    table = ride.table().rest()
    assert rejected(table) == rejected(table, 1) == [[0, seq] for seq in ride.false_steps]
    assert ride.misses(table) < 4.5
    assert not len(table.snapshot(0).landmarks.disputed)
    table.assert_exact()


@pytest.mark.parametrize("dim", [2, 3])
def test_two_small_jumps_with_one_tag_in_view_are_rejected_and_the_tag_is_not_disputed(dim):
    ride = Ride("jump", dim, 10, "nothing", pace_m=0.04, before=120, after=140, reach_m=3.9)
    table = ride.table().rest()
    assert rejected(table) == [[0, seq] for seq in ride.false_steps]
    assert ride.misses(table) < 4.5
    assert not len(table.snapshot(0).landmarks.disputed)


@pytest.mark.parametrize(
    "ride",
    [
        Ride("lift", dim=3, blind=0),
        Ride("lift", steps=3, blind=5, pace_m=0.2),
        Ride("lift", steps=200, blind=20),  # It spans a cut.
        Ride("return", blind=5),
        Ride("stuck", steps=50, blind=0),
        Ride("spin", blind=20),
        Ride("slide", dim=3, steps=60, blind=20),
    ],
    ids=repr,
)
def test_agreeing_surveys_win_against_a_stretch_that_no_tag_spans(ride):
    table = ride.table().rest()
    assert rejected(table) == rejected(table, 1)
    assert [type(ride.logs[robot][seq]) for robot, seq in rejected(table)] == [Odometry]
    assert table.status(0).conflicts and table.status(1).conflicts
    assert ride.misses(table) < 4.5
    tags = table.snapshot(1).landmarks
    surveyed = np.isin(tags.ids, [m.landmark for m in ride.logs[0] if isinstance(m, Survey)])
    assert np.trace(tags.covariances[surveyed], axis1=1, axis2=2).max() < 0.02**2
    assert all(x.worst_m < 0.003 and x.smallest_ratio >= 1 and not x.faults for x in table.findings())


@pytest.mark.parametrize("beyond", ["prior", "closures", "known tags"])
@pytest.mark.parametrize("fault", ["lift", "stuck"])
def test_one_prior_against_a_stand_is_a_conflict_and_is_covered(fault, beyond):
    ride = Ride(fault, beyond=beyond, blind=20, tags=beyond != "closures")
    table = ride.table().rest()
    assert table.status(0).conflicts and table.status(1).conflicts
    assert ride.misses(table) < 4.5


@pytest.mark.parametrize("count", [3, 7])
def test_closures_that_alone_show_a_lift_are_heard_beside_a_run_that_is_false(count):
    ride = Ride("lift", 3, beyond="closures", blind=20, tags=False)
    closures = [m for m in ride.logs[0] if isinstance(m, Closure)]
    false = [replace(closures[0], pose=50 + n, peer=0, peer_pose=5 + n) for n in range(4)]
    ride.logs[0] = renumbered([*ride.logs[0][: closures[0].seq + count], *false])
    table = ride.table().rest()
    assert rejected(table)[-4:] == [[0, m.seq] for m in ride.logs[0][-4:]]
    assert table.status(0).conflicts and ride.misses(table) < 4.5


def test_a_stand_that_tags_refute_where_it_begins_is_cut_off_where_it_goes_on_unseen():
    ride = Ride("stuck", steps=250)
    log = [m for m in ride.logs[0] if not (isinstance(m, Sighting) and 75 < m.pose < 330)]
    ride.logs[0] = renumbered(log)
    table = ride.table().rest()
    assert {seq for _, seq in rejected(table)} <= set(ride.false_steps)
    assert ride.misses(table) < 4.5


def test_and_where_it_began_unseen_if_they_refute_its_end():
    ride = Ride("stuck", steps=250, beyond="nothing")
    ride.logs[0] = renumbered(
        [m for m in ride.logs[0] if not (isinstance(m, Sighting) and 65 < m.pose < 315)]
    )
    table = ride.table().rest()
    assert {seq for _, seq in rejected(table)} <= set(ride.false_steps)
    assert ride.misses(table) < 4.5


@pytest.mark.parametrize("blind", [None, 5])
def test_a_robot_that_truly_parks_loses_nothing(blind):
    table = Ride("park", steps=100, blind=blind).table().rest()
    assert not rejected(table) and not table.status(0).conflicts
    table.assert_exact()


def test_it_keeps_no_path_raw_if_it_sees_tags_meanwhile():
    ride = Ride("park", steps=400, pace_m=0.05, before=300, after=300, reach_m=10.0)
    assert (0, topic_of(Subject.PIECE, 2)) not in {(x.owner, x.topic) for x in ride.table().rest().records}


@pytest.mark.parametrize("seed", [15, 28, 38])
def test_a_stretch_that_misses_a_turn_is_all_that_is_rejected(seed):
    source = dead_odometry(seed).world.source()
    fleet = VirtualFleet(source, "clustered", seed, feed_s=1.0)
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    assert rejected(fleet) == [*map(list, source.truth().false)]


@pytest.mark.parametrize(
    "ride",
    [
        Ride("slide", blind=0, beyond="known tags", before=140, seed=221),  # Issued before tags refute it.
        Ride("slide", dim=3, steps=200, blind=5, before=151, seed=245),  # Tags beyond are seen one by one.
        Lap("stuck", dim=3, steps=30, every=10),
        Lap("stuck", steps=4),
        Lap("slow", steps=30, every=20),
    ],
    ids=repr,
)
def test_nothing_that_agrees_loses_to_odometry_in_silence(ride):
    table = ride.table().rest()
    assert table.status(0).conflicts
    assert ride.misses(table) < 4.5


@pytest.mark.parametrize(
    "ride",
    [
        Lap(understated=10, seed=1),
        Lap(understated=10, every=20, seed=2),
        Lap(dim=3, understated=20, every=10, seed=2),
    ],
    ids=repr,
)
def test_nothing_loses_at_all_to_odometry_that_jitters(ride):
    table = ride.table().rest()
    assert not rejected(table) and table.status(0).noise_scale > 1
    assert ride.misses(table) < 4.5 and converged(table).held


def test_closures_that_agree_are_kept_if_odometry_understates_its_noise():
    table = Lap(understated=10, seed=1).table().rest()
    assert not rejected(table) and table.snapshot(0).noise_scale > 5


@pytest.mark.parametrize(
    "ride",
    [
        Ride("lift", 3, blind=0),
        Ride("lift", blind=5, beyond="prior"),
        Lap("slow"),
        Lap(understated=10, seed=1),
    ],
    ids=repr,
)
def test_the_audit_finds_no_promise_broken(ride):
    report = audit(observe(ride.table()), workers=1)
    assert [verdict.detail for verdict in report.promises if verdict.held is False] == []


@pytest.mark.parametrize("dim", [2, 3])
def test_wheels_that_spin_for_fifteen_centimetres_leave_the_poses_covered(dim):
    ride = Ride("spin", dim, 3, pace_m=0.05, before=400, after=400, seed=132)
    assert ride.misses(ride.table().rest()) < 6


def test_odometry_that_understates_its_noise_among_tags_leaves_the_poses_covered():
    ride = Ride("park", understated=10, seed=1)
    assert ride.misses(ride.table().rest()) < 6


@pytest.mark.parametrize(("dim", "times", "seed"), [(2, 10, 4), (2, 10, 6), (2, 4, 2), (3, 10, 9)])
def test_so_does_it_on_a_drive_that_hardly_shows_it(dim, times, seed):
    ride = Ride("park", dim, understated=times, seed=seed)
    assert ride.misses(table := ride.table().rest()) < 6
    assert converged(table).held and "inflates" in converged(table, 2.0).detail
