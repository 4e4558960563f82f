"""Closures that hold one bend together: in a crowd, along a dead end, and with gaps in the poses' ids."""

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.recovery import retained_records
from driftmap.model.measurements import Closure, Odometry, PosePrior
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, demo, renumbered

STEP_M, AHEAD_M, SIGMA = 0.05, 1.0, [0.05, 0.05, 0.01]


def convoy(seed, poses, closures, among, within):
    """Two robots drive one dead end. The second names the first from its first `among` poses."""
    rng, logs, prior_sigma = np.random.default_rng(seed), {}, [0.02, 0.02, 0.002]
    for robot in 0, 1:
        start = rng.normal([robot * AHEAD_M, 0, 0], prior_sigma).tolist()
        prior = PosePrior(seq=0, t=0.0, pose=0, value=start, sigma=prior_sigma)
        logs[robot] = [prior, *drive(2, poses, 2 * seed + robot, STEP_M, start_m=robot * AHEAD_M)]
    for own in rng.integers(among, size=closures).tolist():
        other = int(np.clip(own + rng.integers(-within, within), 0, poses - 1))
        value = rng.normal([(other - own) * STEP_M - AHEAD_M, 0, 0], SIGMA).tolist()
        t = max(own, other) / 20
        logs[1].append(Closure(seq=0, t=t, pose=own, peer=0, peer_pose=other, value=value, sigma=SIGMA))
    return {robot: renumbered(sorted(log, key=lambda m: m.t)) for robot, log in logs.items()}


def spread_out(measurement, by):
    if isinstance(measurement, Odometry):
        return replace(measurement, from_=measurement.from_ * by, to=measurement.to * by)
    if isinstance(measurement, Closure):
        measurement = replace(measurement, peer_pose=measurement.peer_pose * by)
    return replace(measurement, pose=measurement.pose * by)


def test_a_crowd_of_closures_reaches_the_batch_solution():
    Table(convoy(2, 1000, 1500, among=1000, within=60)).rest().assert_exact()


def test_long_closures_at_the_mouth_of_a_dead_end_leave_its_tip_right():
    Table(convoy(6, 2400, 120, among=900, within=160)).rest().assert_exact()


def test_gaps_in_the_poses_ids_change_nothing():
    logs = convoy(3, 600, 150, among=600, within=20)
    dense = Table(logs).rest()
    gapped = Table({robot: [spread_out(m, 1000) for m in log] for robot, log in logs.items()}).rest()
    gapped.assert_exact()
    assert np.abs(gapped.snapshot(0).landmarks.means - dense.snapshot(0).landmarks.means).max() < 5e-4


def test_a_hopeless_crowd_is_promoted_without_letters():
    logs = convoy(2, 1000, 2000, among=1000, within=60)
    table = Table({robot: [replace(m, t=0.0) for m in log] for robot, log in logs.items()}).rest()
    table.assert_exact()
    assert table.total("closures_promoted_too_strong") > 1500
    assert sum(len(letter.body) for letter in table.letters) < 2000 * 75
    before = table.snapshot(1)
    table.reboot(1, notes={})
    table.rest().assert_same(before)


def test_a_crowds_records_are_not_all_read_again_whenever_one_is_replaced(monkeypatch):
    read, fullest = [], retained_records.fullest

    def counting(holdings, live, *rest, **options):
        read.append(len(live := [*live]))
        return fullest(holdings, live, *rest, **options)

    monkeypatch.setattr(retained_records, "fullest", counting)
    table = Table(demo(3, duration_s=35, **{"mine.length_m": 40, "rates.closures_per_min": 900})).rest()
    table.assert_exact()
    assert sum(read) < 6 * table.total("raw_records")
