import pickle
from collections import Counter, defaultdict
from itertools import islice

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy import stats

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Start, Survey
from driftmap.robot.admission import Admitted, check_values

SPOILED = {
    "outliers.closures": 0.2,
    "outliers.misread_tags": 0.01,
    "outliers.twin_tags": 2,
    "outliers.wrong_surveys": 1,
    "outliers.wrong_priors": 2,
    "outliers.slips_per_min": 40,
    "tags.moved": 3,
    "tags.moved_m": 1.5,
}


def everything(shift, kind):
    return [(robot, m) for robot in shift.robots for m in shift.measurements(robot) if isinstance(m, kind)]


@pytest.mark.parametrize("origin", [(5e5, 6e6), (5e5, 6e6, -900.0)])
def test_the_noise_is_exactly_what_the_measurements_state(origin, residuals_at_truth):
    settings = {"dimension": len(origin), "mine.origin": origin, "duration_s": 60}
    for kind, (residuals, false) in residuals_at_truth(open_source("demo", overrides=settings)).items():
        assert not false.any()
        columns = np.unique(residuals, axis=0).T  # A survey comes many times with one error.
        assert all(stats.kstest(column, "norm").pvalue > 1e-3 for column in columns), kind
        if kind in (Odometry, Sighting):
            assert np.cov(columns) == pytest.approx(np.eye(len(columns)), abs=0.04)
            assert abs(np.corrcoef(residuals[:-1, 0], residuals[1:, 0])[0, 1]) < 0.03


@pytest.mark.parametrize("dimension", [2, 3])
def test_the_truth_labels_every_false_measurement_and_no_other(dimension, residuals_at_truth):
    found = residuals_at_truth(
        open_source("demo", overrides=SPOILED | {"dimension": dimension, "duration_s": 90})
    )
    for residuals, false in found.values():
        assert np.array_equal(np.linalg.norm(residuals, axis=1) > 7, false)
    assert found[Closure][1].mean() == pytest.approx(0.2, abs=0.07)
    assert found[Sighting][1].any() and found[Survey][1].any()
    assert found[PosePrior][1].sum() == 2
    assert found[Odometry][1].sum() == pytest.approx(12 * 1.5 * 40, rel=0.12)


def test_false_closures_in_a_run_agree_with_each_other():
    shift = open_source(
        "demo", overrides={"outliers.closures": 0.1, "outliers.in_runs": 1, "noise.understated": 0}
    )
    group, false, runs = GROUPS[2], set(shift.truth().false), Counter()
    for robot, closure in everything(shift, Closure):
        if (robot, closure.seq) in false:
            claimed = group.compose(shift.true_poses(robot, [closure.pose])[0], np.array(closure.value))
            motion = group.compose(
                claimed, group.inverse(shift.true_poses(closure.peer, [closure.peer_pose])[0])
            )
            runs[robot, closure.peer, *motion.round(3)] += 1
    assert set(runs.values()) == {4}


def test_a_shift_runs_at_the_stated_rates():
    shift = open_source("shift")
    counts = Counter(type(m) for robot in shift.robots for m in shift.measurements(robot))
    robot_s = len(shift.robots) * shift.duration_s
    assert counts[Odometry] / robot_s == 20
    assert counts[Sighting] / robot_s == pytest.approx(50, rel=0.05)
    assert counts[Closure] / robot_s * 60 == pytest.approx(25, rel=0.1)


def test_closures_are_at_one_place_on_poses_of_any_age_and_come_in_bursts_both_ways():
    closures = everything(open_source("demo", overrides={"duration_s": 120}), Closure)
    assert all(m.peer != robot and m.peer_pose < m.pose for robot, m in closures)
    assert max(np.hypot(*m.value[:2]) for _, m in closures) < 3
    assert max(m.pose - m.peer_pose for _, m in closures) > 2000
    fresh = Counter((robot, m.peer) for robot, m in closures if m.pose - m.peer_pose < 200)
    assert sum(count >= 10 and fresh[b, a] >= 10 for (a, b), count in fresh.items()) >= 4


def test_everyone_who_passes_a_surveyed_tag_is_given_the_same_survey():
    shift, values, given_to = open_source("demo"), defaultdict(set), defaultdict(set)
    for robot, survey in everything(shift, Survey):
        values[survey.landmark].add(tuple(survey.value))
        given_to[survey.landmark].add(robot)
    assert all(len(versions) == 1 for versions in values.values())
    assert max(map(len, given_to.values())) > 1
    assert all(
        robot in given_to[m.landmark] for robot, m in everything(shift, Sighting) if m.landmark in values
    )


@pytest.mark.parametrize("seed", range(3))
def test_the_straight_tunnel_is_mapped_end_to_end_and_tied_only_at_the_portal(seed):
    shift = open_source("straight", seed=seed)
    assert {m.landmark for _, m in everything(shift, Sighting)} == set(shift.truth().landmarks)
    assert {m.landmark for _, m in everything(shift, Survey)} == {0, 1, 2}
    assert all(isinstance(next(shift.measurements(robot)), Start) for robot in shift.robots)


def test_a_share_of_the_robots_know_where_they_start():
    shift = open_source("demo", overrides={"control.priors": 0.25})
    assert sum(isinstance(next(shift.measurements(robot)), PosePrior) for robot in shift.robots) == 3


def test_a_stream_from_any_seq_is_the_tail_of_the_whole():
    shift = open_source("demo", robots=4, overrides=SPOILED | {"duration_s": 1500, "rates.poses_per_s": 4})
    whole = list(shift.measurements(2))
    for first in [1, 2, 279, 280, 5000, len(whole) - 1000, len(whole) - 1, len(whole), len(whole) + 5]:
        assert list(islice(shift.measurements(2, first), 700)) == whole[first : first + 700]


def test_the_seed_alone_decides_the_shift():
    def first_ones(shift):
        return list(islice(shift.measurements(1), 200)), list(shift.links())

    once = open_source("demo", seed=5)
    assert (
        first_ones(once)
        == first_ones(open_source("demo", seed=5))
        == first_ones(pickle.loads(pickle.dumps(once)))
    )
    assert first_ones(once) != first_ones(open_source("demo", seed=6))


def test_robots_drive_and_turn_without_jumps():
    shift = open_source("levels", robots=6)
    for robot in shift.robots:
        path = shift.true_poses(robot, np.arange(4801))
        steps = GROUPS[3].difference(path[:-1], path[1:])
        assert np.abs(steps).max() < 0.08
        assert np.median(steps[:, 0]) * 20 == pytest.approx(1, abs=0.2)


@given(
    st.fixed_dictionaries(
        {
            "seed": st.integers(0, 2**63 - 1),
            "robots": st.integers(1, 5),
            "duration_s": st.sampled_from([0.01, 1.0, 7.3, 45.0]),
            "dimension": st.sampled_from([2, 3]),
            "evenly_spread_at": st.sampled_from(["start", "end"]),
            "mine.layout": st.sampled_from(["network", "straight"]),
            "mine.length_m": st.sampled_from([20, 100, 3000]),
            "tags.untagged": st.sampled_from([0, 0.75, 1]),
            "tags.shuffled_ids": st.booleans(),
            "rates.poses_per_s": st.sampled_from([0.1, 1, 7]),
            "rates.speed_m_s": st.sampled_from([0.01, 1, 30]),
            "rates.sightings": st.sampled_from([0, 0.5, 1]),
            "rates.closures_per_min": st.sampled_from([0, 25, 600]),
            "outliers.closures": st.sampled_from([0, 0.5, 1]),
            "outliers.misread_tags": st.sampled_from([0, 0.5]),
            "outliers.twin_tags": st.sampled_from([0, 1000]),
            "outliers.wrong_surveys": st.sampled_from([0, 1000]),
            "outliers.wrong_priors": st.sampled_from([0, 1000]),
            "outliers.slips_per_min": st.sampled_from([0, 6000]),
            "tags.moved": st.sampled_from([0, 1000]),
            "faults.dead_batteries": st.sampled_from([0, 1]),
            "partitions": st.sampled_from([[], [{"fragments": 3}]]),
        }
    )
)
def test_whatever_the_settings_robots_admit_every_measurement(settings):
    shift = open_source("demo", overrides=settings)
    for robot in shift.robots:
        stream = list(shift.measurements(robot))
        Admitted(robot).admit(stream)
        assert [m.seq for m in stream] == list(range(len(stream)))
        assert [m.t for m in stream] == sorted(m.t for m in stream) and stream[-1].t <= shift.duration_s
        for measurement in stream:
            check_values(measurement)
            assert not isinstance(measurement, Closure) or 0 <= measurement.peer_pose <= measurement.pose
        assert all(seq < len(stream) for _, seq in shift.truth([robot]).false)
    assert all(0 <= event.t <= shift.duration_s for event in shift.links())
