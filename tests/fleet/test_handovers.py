"""What a stopped fleet's disks hold reaches the next shift and the export, and does so once."""

import shutil

import pytest

from driftmap import Fleet
from driftmap.engines.registry import engine_named
from driftmap.fleet.results import results_in
from driftmap.robot.renaming import rename
from tests.fleet.days import drive, record, stored, work
from tests.fleet.test_operator_mishaps import next_day, numbered, survey


@pytest.mark.parametrize("further_shifts", [0, 1])
def test_a_renamed_drive_is_not_fed_to_its_old_id_again(tmp_path, further_shifts):
    out = tmp_path / "out"
    with Fleet(record(tmp_path / "monday", {0: drive(1), 1: drive(2)}), out=out, speed=10) as fleet:
        fleet.wait_until_settled()
    if further_shifts:
        work(out, record(tmp_path / "tuesday", {0: drive(3), 1: drive(4)}), out, most={1: 0})
    rename(out / "robots/1", 2, engine_named("clustered"), 0)
    (out / "robots/1").rename(out / "robots/2")
    work(out, record(tmp_path / "friday", {robot: drive(5 + robot) for robot in range(3)}), out)
    assert len(stored(out, 1)) == len(drive(6))


@pytest.mark.parametrize("mishap", ["wipe", "damage"])
def test_a_robot_that_retires_without_its_log_hands_over_the_copy(tmp_path, mishap):
    work(out := tmp_path / "out", record(tmp_path / "monday", {0: drive(1), 1: drive(2)}))
    if mishap == "wipe":
        shutil.rmtree(out / "robots/1")
    else:
        log = out / "robots/1/log.sqlite"
        log.write_bytes(log.read_bytes()[:-3000] + bytes(3000))
    with next_day(out, "--robots", 1) as fleet:
        included = fleet.robot(0).snapshot().evidence.included
    assert {robot: ranges.tolist() for robot, ranges in included.items()} == {0: [[0, 180]], 1: [[0, 180]]}


@pytest.mark.parametrize("stopped", [[1], [0, 1]])
def test_an_export_heeds_the_surveys_that_only_a_stopped_robot_has(tmp_path, stopped):
    lost, misplaced = [{"t": 0.0, "kind": "start", "pose": 0}, *drive(1)[1:]], numbered(drive(2))
    misplaced[0]["value"][1] += 3
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.robot(0).post(misplaced[:-15])
        fleet.robot(1).post(numbered(lost))
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        fleet.robot(0).post(misplaced)
        fleet.robot(1).post(numbered(lost + [survey(tag, 2.0 * tag) for tag in (0, 1, 3)]))
        fleet.wait_until_settled()
        fleet.fault("kill", *stopped)
        results = results_in(tmp_path, None, "")
    assert results.landmarks.means[:, 1] == pytest.approx(2, abs=0.1)
    for path in results.trajectories.values():
        assert path.poses.means[:, 1] == pytest.approx(0, abs=0.2)
