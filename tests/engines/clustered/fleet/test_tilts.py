"""Tilts are summed as sightings are, shape every kind of frame, and are judged."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit import batch
from driftmap.audit.report import audit
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.geometry.vertical import tilt_of
from driftmap.model.measurements import Odometry, PosePrior, Sighting, Survey, Tilt
from driftmap.virtual.run import observe
from tests.engines.clustered import drives
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.rides import Ride
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered

GROUP = GROUPS[3]
RAMP = GROUP.exp(np.array([300.0, -200.0, 40.0, 0.1, -0.15, 2.0]))
UPSIDE_DOWN = GROUP.exp(np.array([0, 0, 0, np.pi, 0.0, 0.0]))


def tilted(log, start=RAMP, every=20, sigma=(0.01, 0.01), error=lambda pose: 0.0, seed=0):
    """A straight drive from that pose, with tilts that are out by that much."""
    rng, out, true = np.random.default_rng(seed), [], tilt_of(GROUP.rotation(start)[2])
    for m in log:
        out.append(m)
        if isinstance(m, Odometry) and m.to % every == 0:
            value = rng.normal(true + error(m.to), np.minimum(sigma, 0.05)).tolist()
            out.append(Tilt(seq=0, t=m.t, pose=m.to, value=value, sigma=list(sigma)))
    return renumbered(out)


def with_prior(log, start=RAMP):
    return renumbered(
        [PosePrior(seq=0, t=0.0, pose=0, value=start.tolist(), sigma=[0.02] * 3 + [0.002] * 3), *log]
    )


def surveys(log, tags):
    rng = np.random.default_rng(1)
    points = (rng.normal(GROUP.from_local(RAMP, tag_at(3, tag)), 0.005).tolist() for tag in tags)
    return [
        Survey(seq=0, t=log[-1].t, landmark=x, value=p, sigma=[0.005] * 3)
        for x, p in zip(tags, points, strict=True)
    ]


def rejected(table, robot=0):
    return [table.logs[owner][seq] for owner, seq in table.snapshot(robot).evidence.rejected.tolist()]


def tilts_in(log):
    return [m for m in log if isinstance(m, Tilt)]


def assert_promises_kept(table):
    table.source.truth = lambda: None
    report = audit(observe(table), workers=1)
    assert [verdict.detail for verdict in report.promises if verdict.held is False] == []


@pytest.mark.parametrize(
    ("start", "every", "sigma"),
    [
        (RAMP, 20, (0.01, 0.01)),
        (UPSIDE_DOWN, 20, (0.01, 0.01)),
        (RAMP, 1, (0.001, 0.001)),
    ],
)
def test_tilts_are_summed_and_hold_the_heights(start, every, sigma):
    log = with_prior(drive(3, 1200), start)
    plain, table = (Table({0: x}).rest() for x in (log, tilted(log, start, every, sigma)))
    table.assert_exact(0.002, 2e-4)
    assert not rejected(table)
    assert table.total("raw_records") <= plain.total("raw_records")
    with_tilts, without = (x.snapshot(0).landmarks.covariances[-2, 2, 2] for x in (table, plain))
    assert with_tilts < 0.5 * without


def test_an_inclinometer_may_measure_pitch_alone():
    table = Table(
        {0: tilted(with_prior(drive(3, 600)), sigma=(1e6, 0.005), error=lambda _: np.array([0.1, 0]))}
    )
    table.rest().assert_exact(0.002, 2e-4)
    assert not rejected(table)


@pytest.mark.parametrize("tags", [(), (1,), (0, 5), (0, 3, 5)])
def test_tilts_shape_a_local_frame_and_tie_it_to_the_mine_only_with_two_surveys(tags):
    log = tilted(drive(3, 900), sigma=(0.003, 0.003))
    table = Table({0: renumbered(log + surveys(log, tags))})
    assert_promises_kept(table)
    table.assert_exact(0.002, 2e-4)
    assert set(table.snapshot(0).poses.frames) == {"mine" if len(tags) > 1 else "robot:0:0"}
    assert not rejected(table)


def test_raw_path_with_tilts_is_right_once_surveys_place_it():
    log = tilted(drive(3, 2400), error=lambda pose: np.array([0.0, 0.2]) * (200 <= pose < 260))
    half = next(m.seq for m in log if m.t > 45)
    table = Table({0: renumbered(log[:half] + surveys(log[:half], (0, 3, 5)) + log[half:])}).rest()
    assert [m.pose for m in rejected(table)] == [200, 220, 240]
    table.assert_exact(0.002, 2e-4)


def test_tags_in_a_line_and_sharp_tilts_hold_a_path(monkeypatch):
    monkeypatch.setattr(
        drives, "tag_at", lambda _, number, spacing_m: np.array([spacing_m * number, 2.0, 1.0])
    )
    Table({0: with_prior(tilted(drive(3, 900), every=5, sigma=(0.003, 0.003)))}).rest().assert_exact()


def test_a_path_that_is_hinged_on_two_tags_is_held_by_its_tilts():
    first = with_prior(tilted([m for m in drive(3, 900) if not isinstance(m, Sighting) or m.landmark < 6]))
    second = [
        replace(m, landmark=m.landmark + 100) if isinstance(m, Sighting) and m.landmark not in (0, 5) else m
        for m in tilted(drive(3, 900, seed=1), seed=1)
    ]
    table = Table({0: first, 1: second}).rest()
    assert set(table.snapshot(1).poses.frames) == {"mine"}
    table.assert_exact()


@pytest.mark.parametrize("sees", [True, False])
def test_tilts_may_come_late_twice_or_with_a_full_matrix(sees):
    log = with_prior(tilted([m for m in drive(3, 700) if sees or isinstance(m, Odometry)]))
    late = [replace(m, t=60.0, sigma=None, information=[[1e4, 4e3], [4e3, 1e4]]) for m in tilts_in(log)]
    table = Table({0: renumbered([*(m for m in log if not isinstance(m, Tilt)), *late, *late[:5]])}).rest()
    table.assert_exact(0.002, 2e-4)
    assert rejected(table) == table.logs[0][-5:]


def test_a_robot_with_tilts_answers_the_same_after_a_restart_and_without_its_notes():
    table = Table({0: with_prior(tilted(drive(3, 2100))), 1: []}).rest()
    before = table.snapshot(0)
    for notes in None, {}:
        table.reboot(0, notes)
        table.rest().assert_same(before)


@pytest.mark.parametrize(
    "error",
    [
        lambda pose: np.array([0.3, -2.0]) * (pose in (20, 500, 1180)),
        lambda pose: np.array([0.0, 0.05]) * (400 <= pose < 520),
        lambda pose: np.array([0.0, 0.2]) * (pose < 80 or 240 <= pose < 440),
        lambda pose: np.array([0.15, 0.0]) * (pose >= 400),
    ],
    ids=["lone", "gentle braking", "hard braking", "knocked"],
)
@pytest.mark.parametrize("has_prior", [True, False])
def test_false_tilts_are_rejected(error, has_prior):
    log = tilted(drive(3, 1500), error=error)
    table = Table({0: with_prior(log) if has_prior else log}).rest()
    false = [m for m in tilts_in(table.logs[0]) if error(m.pose).any()]
    assert [m for m in false if m not in rejected(table)] == []
    assert len(rejected(table)) <= len(false) + 2
    table.assert_exact()


def test_an_inclinometer_that_is_askew_from_the_start_bends_nothing_and_makes_few_records():
    log = with_prior(tilted(drive(3, 3400), error=lambda _: np.array([0.0, 0.04])))
    table = Table({0: renumbered(log + surveys(log, [16]))}).rest()
    assert rejected(table) == tilts_in(log)
    assert table.total("pins") < 120
    table.assert_exact()


def test_sound_tilts_are_kept_if_it_is_the_prior_that_is_false():
    wrong = GROUP.retract(RAMP, np.array([2.0, 0, 0, 0, 0.2, 0]))
    logs = {x: with_prior(tilted(drive(3, 2000, seed=x), seed=x), RAMP if x else wrong) for x in range(3)}
    table = Table(logs).rest()
    aside = rejected(table)
    assert logs[0][0] in aside and all(m in [log[0] for log in logs.values()] for m in aside)
    assert aside == logs[0][:1], "true priors are rejected"
    assert table.status(0).engine["pins"] < 45
    table.assert_exact()


def test_a_peers_last_pose_follows_the_vertical_as_well_as_its_tags():
    sharp = with_prior(tilted(drive(3, 401, reach_m=9.0), every=2, sigma=(0.002, 0.002)))
    table = Table({0: sharp, 1: []}).rest()
    table.kill(0)
    table.give(1, surveys(sharp, range(4)))
    table.rest()
    (heard,) = table.engine(1).robots()
    own = batch.solve(table.logs.get, table.snapshot(1).evidence).poses(0).means[-1]
    assert np.abs(GROUP.difference(own, heard.mean)[3:]).max() < 2e-4


def test_a_stretch_with_tilts_may_still_lose_to_surveys():
    ride = Ride("slide", dim=3, steps=60, blind=20)
    ride.logs[0] = tilted(ride.logs[0], GROUP.identity(), every=5)
    table = ride.table().rest()
    assert [type(m) for m in rejected(table)] == [Odometry]
    assert all(x.worst_m < 0.003 and x.worst_rad < 3e-4 and x.smallest_ratio >= 1 for x in table.findings())


@pytest.mark.parametrize(
    "settings",
    [{"rates.inclinometers": 0.5, "mine.length_m": 400}, {"tags.untagged": 0.3, "outliers.tilts": 0.1}],
)
def test_a_fleet_with_closures_keeps_the_promises(settings):
    settings = {"duration_s": 60, "mine.length_m": 500, "rates.tilts_per_s": 1} | settings
    assert_promises_kept(Table(logs_in(open_source("levels", robots=4, seed=1, overrides=settings))))
