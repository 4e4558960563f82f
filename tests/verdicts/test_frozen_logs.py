"""Wrong verdicts that only particular logs show. Those are in `logs/`, with their truth if it is known."""

import gzip
import json
from pathlib import Path

import msgspec
import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Measurement, Odometry
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import with_control
from tests.verdicts.told import MISSED, REJECTED, worst_sigmas


def frozen(name):
    return json.loads(gzip.decompress((Path(__file__).with_name("logs") / f"{name}.json.gz").read_bytes()))


def settled(logs):
    return Table(dict(enumerate(msgspec.convert(logs, list[list[Measurement]])))).rest()


def test_a_false_prior_against_a_glimpsed_survey_is_covered():
    """The prior is 1 m off. Its one witness is the survey of a tag that is sighted twice."""
    case = frozen("glimpsed_survey")
    tags = {int(tag): place for tag, place in case["tags"].items()}
    assert worst_sigmas(settled(case["logs"]).snapshot(0).landmarks, tags) < 5, MISSED


@with_control
def test_closures_show_that_odometry_states_far_too_little_noise(trigger):
    case = frozen("overconfident_odometry")
    for each in case["logs"][0]:
        if each["kind"] == "odometry" and not trigger:
            each["sigma"] = [0.01, 0.01, 0.003]
    poses = settled(case["logs"]).engine(0).poses(0, len(case["poses"]), 1)
    assert worst_sigmas(poses, case["poses"]) < 6, MISSED


@with_control
def test_a_true_step_after_a_turn_on_the_spot_is_kept(trigger):
    """A robot with a forward camera drives on at 4 m/s, or in the control at 1 m/s."""
    table = settled(frozen("sudden_start")["logs" if trigger else "slow_logs"])
    rejected = [table.logs[0][seq] for _, seq in table.snapshot(0).evidence.rejected]
    assert not any(isinstance(each, Odometry) for each in rejected), REJECTED


def test_a_short_drive_among_unsurveyed_beacons_passes_the_audit():
    table = settled(frozen("radio_beacons")["logs"])
    assert (verdict := converged(table)).held, verdict.detail


@pytest.mark.parametrize("seed", [0, 1, 2, 13, 79])
def test_and_the_same_drive_holds_the_truth_wherever_its_beacons_are(seed):
    """The recording has no truth. So its steps become the true ones, and its ranges are measured again."""
    [log], rng, group = frozen("radio_beacons")["logs"], np.random.default_rng(seed), GROUPS[2]
    bearings, pose, places = rng.uniform(-np.pi, np.pi, 4), group.identity(), {}
    for each in log[1:]:
        value, noise = np.array(each["value"]), rng.standard_normal(len(each["sigma"])) * each["sigma"]
        if each["kind"] == "odometry":
            pose, each["value"] = group.compose(pose, value), group.retract(value, noise).tolist()
        else:
            tag = each["landmark"]
            place = places.setdefault(tag, group.cartesian(np.array([value[0], bearings[tag]])))
            each["value"][0] = float(np.linalg.norm(place - pose[:2]) + noise[0])
    assert worst_sigmas((table := settled([log])).snapshot(0).landmarks, places) < 4, MISSED
    assert (verdict := converged(table)).held, verdict.detail
