"""Scenarios and recordings give the keyframes as a chain."""

import numpy as np
import pytest
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.formats import open_source, write_recording
from driftmap.keyframes.folding import Folder
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, Sighting, own_poses
from tests.keyframes.drives import SPACE, shift

FAULTY = {"outliers.slips_per_min": 60, "outliers.misread_tags": 0.01, "outliers.closures": 0.2}


def assert_alike(log, other):
    for a, b in zip(log, other, strict=True):
        assert (type(a), a.seq, a.t, own_poses(a, -1)) == (type(b), b.seq, b.t, own_poses(b, -1))
        assert getattr(a, "value", 0) == pytest.approx(getattr(b, "value", 0), abs=1e-8)


@pytest.mark.parametrize("settings", [FAULTY, SPACE | {"rates.loading_s": 5}])
def test_a_converted_recording_is_what_the_scenarios_vehicles_post(tmp_path, settings):
    kept, steps = (shift(keyframes, **settings) for keyframes in ("kept", "steps"))
    write_recording(kept, tmp_path / "kept")
    result = CliRunner().invoke(app, ["convert", str(tmp_path / "kept"), "--out", str(tmp_path / "steps")])
    assert result.exit_code == 0, result.output
    converted = open_source(tmp_path / "steps")
    logs = [list(steps.measurements(robot)) for robot in steps.robots]
    for robot, log in enumerate(logs):
        assert_alike(log, converted.measurements(robot))
        ends = np.array([(m.from_, m.to) for m in log if isinstance(m, Odometry)])
        assert len(ends) < 70 and (ends[1:, 0] == ends[:-1, 1]).all()
        assert steps.poses_of(robot).tolist() == [0, *ends[:, 1]]
        others = [m for m in kept.measurements(robot) if not isinstance(m, Odometry)]
        assert len(log) - len(ends) == len(others)
        assert list(steps.measurements(robot, 1000)) == log[1000:]
    closures = [m for log in logs for m in log if isinstance(m, Closure)]
    assert closures and all(m.peer_pose in steps.poses_of(m.peer) for m in closures)
    assert converted.truth().false == steps.truth().false
    seen = steps.sightings(0, 0)
    assert seen.count == len(logs[0]) and [logs[0][at].landmark for at in seen.places] == [*seen.landmarks]


def test_a_recording_is_replayed_as_it_is_unless_it_is_told_otherwise(tmp_path):
    write_recording(kept := shift(robots=1), tmp_path / "day")
    plain, steps = (open_source(tmp_path / "day", overrides=x) for x in ({}, {"keyframes": "steps"}))
    assert list(plain.measurements(0)) == list(kept.measurements(0)) and "keyframes=steps" in plain.notes[-1]
    assert_alike(steps.measurements(0, 700), shift("steps", robots=1).measurements(0, 700))
    with pytest.raises(InputError, match="steps or kept"):
        open_source(tmp_path / "day", overrides={"keyframes": "no"})


def test_plain_steps_come_out_as_they_went_in():
    log = list(shift(**{"rates.keyframe_m": 0}).measurements(0))
    assert Folder(0).take(log, is_paused=True) == log


def test_ranges_alone_keep_their_poses():
    log = shift("steps", **{"noise.sighting_rad": 100}).measurements(0)
    assert all(m.sigma for m in log if isinstance(m, Sighting))
