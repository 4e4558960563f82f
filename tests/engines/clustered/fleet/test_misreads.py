"""A misread id is rejected by itself. It moves nothing, disputes nothing, and keeps no path raw."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.sensors.screening import screening
from driftmap.engines.clustered.sums.discord import may_join
from driftmap.engines.clustered.sums.restating import share_of
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.gaussian.factor import Body
from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered import tunnel
from tests.engines.clustered.drives import chain_of, drive, tag_at
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def misread(log, pose, tag, read_as, further_m=0.0):
    [old] = [m for m in log if isinstance(m, Sighting) and (m.pose, m.landmark) == (pose, tag)]
    log[old.seq] = replace(old, landmark=read_as, value=[old.value[0] + further_m, *old.value[1:]])
    return old.seq


def assert_only_rejected(snapshot, robot, seqs):
    assert snapshot.evidence.rejected.tolist() == [[robot, seq] for seq in sorted(seqs)]
    assert not len(snapshot.evidence.anonymous) and not len(snapshot.landmarks.disputed)


@pytest.mark.parametrize("further_m", [0.35, 1.5])
def test_a_glimpse_of_a_far_tag_that_a_sum_only_names_never_folds_the_map(further_m):
    log = with_prior(2, drive(2, 700, step_m=0.1, spacing_m=4.0))
    again = with_prior(2, drive(2, 200, seed=1, step_m=0.1, spacing_m=4.0, start_m=45.0))
    again[0] = replace(again[0], value=[45.0, 0.0, 0.0])
    seq = misread(again, 100, 14, 1, further_m)
    table = Table({0: log, 1: []}).rest()
    table.give(1, [replace(m, t=m.t + table.now_s) for m in again])
    for _ in range(8):
        table.run_for(2.0)
        tags = table.snapshot(1).landmarks
        assert np.abs(tags.means - [tag_at(2, n, 4.0) for n in tags.ids]).max() < 0.5
    assert_only_rejected(table.rest().snapshot(0), 1, [seq])
    table.assert_exact()


@pytest.mark.parametrize("read_as", [3, 40], ids=["the next tag", "a tag out of view"])
def test_scattered_misreadings_of_one_id_are_no_track(read_as):
    log = with_prior(2, drive(2, 400, spacing_m=4.0))
    seqs = [misread(log, pose, 2, read_as) for pose in (150, 190, 230, 260)]
    table = Table({0: log}).rest()
    assert_only_rejected(table.snapshot(0), 0, seqs)
    assert table.total("raw_records") == Table({0: with_prior(2, drive(2, 400, spacing_m=4.0))}).rest().total(
        "raw_records"
    )


def test_a_misreading_at_the_last_pose_goes_though_its_tag_has_had_only_two_looks():
    log = with_prior(2, drive(2, 400, spacing_m=4.0))
    seen = [m for m in log if isinstance(m, Sighting)]
    newest = max(m.landmark for m in seen)
    third = [m for m in seen if m.landmark == newest][2]
    seq = misread(log, third.pose, newest, 40)
    assert_only_rejected(Table({0: log[: seq + 1]}).rest().snapshot(0), 0, [seq])


def test_scattered_false_sightings_at_one_spot_are_no_twin():
    log = drive(2, 300, spacing_m=4.0)
    for pose in 150, 190, 230:
        misread(log, pose, 2, 3)
    assert not screening.twinned(chain_of(2, log)).any()


def test_tags_half_a_metre_apart_that_are_seen_now_and_then_lose_no_sighting():
    log, rng = drive(2, 200, spacing_m=0.25, reach_m=4.0), np.random.default_rng(0)
    log = with_prior(2, [m for m in log if isinstance(m, Odometry) or rng.random() < 0.3])
    assert len(Table({0: log}).rest().snapshot(0).evidence.rejected) <= 2


def test_a_twin_that_comes_into_view_for_a_moment_gets_no_step_blamed():
    log = drive(2, 400, step_m=0.1, spacing_m=4.0)
    last = max((m for m in log if isinstance(m, Sighting)), key=lambda m: (m.landmark, -m.pose))
    log = [m for m in log if (m.pose if isinstance(m, Sighting) else m.to) < last.pose + 4]
    chain = chain_of(
        2, [replace(m, landmark=3) if getattr(m, "landmark", 0) == last.landmark else m for m in log]
    )
    found = screening.snooped(chain, np.ones(len(chain.steps), bool), np.ones(len(chain.sightings), bool))
    assert not found.is_sure


def test_tags_that_a_sum_has_only_forces_on_check_no_join():
    rng = np.random.default_rng(0)
    points = tunnel.tags(20, 2, rng)
    near, far = (tunnel.message(ids, points[ids], rng) for ids in (np.arange(6), np.arange(12, 18)))
    forces = dataclasses.replace(far, information=None, vector=np.eye(12)[0] - np.eye(12)[2])
    plain, pushed = (Shape(share_of(0, tunnel.term(0, 9, *some)), 2, ()) for some in ([near], [near, forces]))
    with_twin = Body(np.array([1, *range(12, 18)]), points[[11, *range(12, 18)]])
    assert not may_join(pushed, [with_twin])
    assert may_join(pushed, plain.bodies)
