"""Paths and tags, with no closures."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry, Sighting, Start
from tests.engines.clustered.fleet.table import Table, demo, logs_in, renumbered


def logs_of(robots=2, **overrides):
    return demo(robots, **{"duration_s": 30, "rates.closures_per_min": 0, "mine.length_m": 120} | overrides)


@pytest.mark.parametrize(
    "overrides",
    [{}, {"dimension": 3}, {"tags.untagged": 1.0}, {"control.priors": 0}, {"mine.origin": [4e6, -6e6]}],
    ids=["tagged", "3d", "untagged", "no priors", "far origin"],
)
def test_pieces_multiply_to_the_batch_solution(overrides):
    Table(logs_of(**overrides)).rest().assert_exact()


def test_sightings_that_come_long_after_their_pose_are_used():
    logs = logs_of()
    late = [m for m in logs[0] if isinstance(m, Sighting) and m.pose % 7 == 0]
    on_time = [m for m in logs[0] if not (isinstance(m, Sighting) and m.pose % 7 == 0)]
    logs[0] = renumbered(on_time + [replace(m, t=35.0) for m in late])
    table = Table(logs).rest()
    table.assert_exact()
    assert not len(table.snapshot(1).evidence.rejected)


def test_a_break_in_the_odometry_is_bridged_by_landmarks():
    logs = logs_of()
    logs[0] = [
        Start(seq=m.seq, t=m.t, pose=m.to) if isinstance(m, Odometry) and m.to == 250 else m for m in logs[0]
    ]
    table = Table(logs).rest()
    table.assert_exact()
    assert set(table.snapshot(0).poses.frames) == {"mine"}


def test_a_pose_that_sees_hundreds_of_landmarks_is_mapped():
    logs, rng = logs_of(robots=1, duration_s=3), np.random.default_rng(0)
    crowd = [
        Sighting(seq=0, t=3.0, pose=20, landmark=10**6 + i, value=[5 + i / 50, bearing], sigma=[0.05, 0.01])
        for i, bearing in enumerate(rng.uniform(-3, 3, 300).tolist())
    ]
    table = Table({0: renumbered(logs[0] + crowd)}).rest()
    table.assert_exact()
    assert (table.snapshot(0).landmarks.ids >= 10**6).sum() == 300


def test_misread_tags_are_rejected_and_nothing_else():
    logs = logs_of()
    sightings = [m for m in logs[0] if isinstance(m, Sighting)]
    tags = sorted({m.landmark for log in logs.values() for m in log if isinstance(m, Sighting)})
    misread = sightings[40::301]
    for m in misread:
        logs[0][m.seq] = replace(m, landmark=tags[(tags.index(m.landmark) + 3) % len(tags)])
    table = Table(logs).rest()
    table.assert_exact()
    assert table.snapshot(1).evidence.rejected.tolist() == [[0, m.seq] for m in misread]


def test_a_trusted_sighting_is_used_however_far_off():
    logs = logs_of(robots=1)
    logs[0] = [replace(m, trusted=True) if isinstance(m, Sighting) else m for m in logs[0]]
    odd = next(m for m in logs[0][500:] if isinstance(m, Sighting))
    logs[0][odd.seq] = replace(odd, value=[odd.value[0] + 1.0, odd.value[1]])
    table = Table(logs).rest()
    table.assert_exact()
    assert not len(table.snapshot(0).evidence.rejected)


def test_a_tag_that_is_only_glimpsed_stays_in_the_map_as_the_path_grows():
    log = logs_of(robots=1, duration_s=8)[0]
    glimpse = Sighting(seq=0, t=log[100].t, pose=20, landmark=10**6, value=[30.0, 1.0], sigma=[0.05, 0.01])
    table = Table({0: renumbered([*log[:100], glimpse, *log[100:]])})
    for second in range(3, 10):
        table.run_until(second)
        assert 10**6 in table.snapshot(0).landmarks.ids
    assert 10**6 in table.rest().snapshot(0).landmarks.ids


@pytest.mark.parametrize("notes", [None, {}], ids=["with notes", "without"])
def test_a_restart_gives_out_nothing_but_word_of_its_new_life(notes):
    table = Table(logs_of()).rest()
    before, records, increments = table.snapshot(0), len(table.records), len(table.increments)
    table.reboot(0, notes)
    table.rest().assert_same(before)
    assert {record.topic for record in table.records[records:]} == {STATE_TOPIC}
    assert len(table.increments) == increments


def test_watching_a_fleet_changes_nothing_that_it_gives_out():
    watched, alone = Table(logs_of()), Table(logs_of())
    for second in range(1, 31):
        watched.run_until(second)
        alone.run_until(second)
        watched.snapshot(second % 2)
    assert watched.rest().increments == alone.rest().increments != []
    assert watched.records == alone.records


@pytest.mark.parametrize(
    ("overrides", "last"), [({}, 440), ({"dimension": 3}, 380), ({"tags.untagged": 1}, 280)], ids=str
)
def test_an_old_disk_that_is_never_fed_again_gives_the_poses_that_its_loss_cannot_move(overrides, last):
    table = Table(logs_of(**overrides))
    table.run_until(26.2)
    old = table.backup(0)
    before = table.rest().snapshot(0)
    table.restore(0, old, feed_again=False)
    table.restart(0)
    after = table.rest().snapshot(0)
    assert after.poses.ids[: 1 + last // 20].tolist() == list(range(0, last + 1, 20))
    assert after.evidence.included[0].tolist() == before.evidence.included[0].tolist()
    count = len(after.poses.ids)
    assert_allclose(after.poses.means, before.poses.means[:count], rtol=0, atol=0.003)
    assert_allclose(*(np.einsum("nii->ni", s.poses.covariances[:count]) for s in (after, before)), rtol=0.05)


def test_a_wiped_robot_that_is_fed_slightly_other_data_stalls_and_harms_no_map():
    table, rng = Table(logs_of(**{"tags.untagged": 1.0, "duration_s": 50})).rest(), np.random.default_rng(0)
    log, before = table.logs[0], table.snapshot(1)
    table.logs[0] = [
        replace(m, value=(m.value + rng.normal(size=3) * m.sigma / 3).tolist())
        if isinstance(m, Odometry)
        else m
        for m in table.logs[0]
        if m.t < 25
    ]
    table.wipe(0)
    table.restart(0)
    table.run_for(15.0)
    assert table.status(0).state == "stalled"
    assert not len(table.snapshot(0).poses.ids)
    table.assert_same(before)
    table.logs[0] = log
    table.wipe(0)
    table.restart(0)
    table.rest().assert_exact()


def test_the_many_short_pieces_of_a_noisy_real_log_reach_the_batch_solution(public_data):
    log = logs_in(open_source(str(public_data / "landmarks" / "dlr.g2o.gz")))[0]
    [finding] = Table({0: log}).rest().findings()
    assert finding.worst_m < 0.01
    assert finding.worst_rad < 0.001
