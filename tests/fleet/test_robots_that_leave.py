"""Robots that are renamed, left out or out of range."""

import contextlib
import shutil

from driftmap import Fleet
from driftmap.engines.registry import engine_named
from driftmap.fleet.errors import FleetError
from driftmap.fleet.results import results_in
from driftmap.model.errors import InputError
from driftmap.model.ranges import size_of
from driftmap.robot.renaming import rename
from tests.fleet.days import begin, drive, record, work
from tests.fleet.support import eventually, write_recording
from tests.fleet.test_operator_mishaps import next_day, numbered, survey
from tests.open_bugs import with_control


@with_control
def test_a_renamed_drive_is_not_fed_to_its_old_id_again(tmp_path, trigger):
    """In the control a client has posted the log, so the fleet has no copy of it."""
    logs, out = {0: drive(1), 1: drive(2)}, tmp_path / "out"
    day = {"input": record(tmp_path / "monday", logs)} if trigger else {"robots": 2}
    with Fleet(**day, out=out, speed=10) as fleet:
        for robot in () if trigger else logs:
            fleet.robot(robot).post(numbered(logs[robot]))
        fleet.wait_until_settled()
    rename(out / "robots/1", 2, engine_named("clustered"), 0)
    (out / "robots/1").rename(out / "robots/2")
    with next_day(out, "--robots", 3) as fleet:
        fleet.wait_until_settled()
        included = fleet.robot(0).snapshot().evidence.included
    assert size_of(included[2]) == len(logs[1])
    assert 1 not in included, "the drive counts under both ids"


@with_control
def test_a_wiped_robots_renamed_file_is_another_input(tmp_path, trigger):
    day, out = record(tmp_path / "day", {0: drive(1), 1: drive(2)}), tmp_path / "out"
    work(out, day, finished=False, settle_s=None)
    if trigger:
        shutil.rmtree(out / "robots/1")
    (day / "robots/1.jsonl").rename(day / "robots/7.jsonl")
    with contextlib.suppress(InputError):
        assert not begin(out, day, settle_s=None).resumes, "it resumes"


@with_control
def test_a_robot_that_retires_without_its_disk_hands_over_its_kept_log(tmp_path, trigger):
    logs, out = {0: drive(1), 1: drive(2)}, tmp_path / "out"
    day = record(tmp_path / "monday", logs, links=[{"t": 0.0, "a": 0, "b": 1, "up": False}])
    with Fleet(day, out=out, speed=10) as fleet:
        fleet.wait_until_settled()
    if trigger:
        shutil.rmtree(out / "robots/1")
    with next_day(out, "--robots", 1) as fleet:
        fleet.wait_until_settled()
        included = fleet.robot(0).snapshot().evidence.included
    assert 1 in included, "its log is in no map"
    assert size_of(included[1]) == len(logs[1])


@with_control
def test_exported_tags_follow_surveys_that_only_a_stopped_robot_has(tmp_path, trigger):
    """In the control robot 0 does not drive on, so the surveyor has the most measurements."""
    lost, misplaced = [{"t": 0.0, "kind": "start", "pose": 0}, *drive(1)[1:]], numbered(drive(2))
    misplaced[0]["value"][1] += 3
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.robot(0).post(misplaced[:-6])
        fleet.robot(1).post(numbered(lost))
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        fleet.robot(1).post(numbered(lost + [survey(tag, 2.0 * tag) for tag in (0, 1, 3)]))
        fleet.robot(0).post(misplaced if trigger else [])
        fleet.wait_until_settled()
    results = results_in(tmp_path, None, "")
    assert abs(results.trajectories[1].poses.means[0, 1]) < 0.1
    assert abs(results.landmarks.means[:, 1] - 2).max() < 0.1, "the tags are where the false prior put them"
    assert abs(results.trajectories[0].poses.means[0, 1]) < 0.1


def test_an_added_vehicle_gets_no_id_that_has_left_the_input(tmp_path):
    day, out = record(tmp_path / "day", {0: drive(1, 10), 1: drive(2, 10)}), tmp_path / "out"
    with Fleet(day, out=out, speed=10) as fleet:
        fleet.wait_until_settled()
    (day / "robots/1.jsonl").unlink()
    with contextlib.suppress(InputError, FleetError), Fleet(day, out=out, speed=10) as fleet:
        assert fleet.add() != 1, "it has a used id"


def test_a_machine_with_another_copy_of_the_input_is_turned_away(machines, tmp_path):
    """One path stands for each machine's copy, so it is rewritten once the others have read it."""
    day = tmp_path / "recording"
    for index in 0, 1:
        machines(index, day, verb="up")
    eventually(lambda: all((tmp_path / f"{index}/run.json").exists() for index in (0, 1)))
    other = write_recording(tmp_path / "other", range(6), seconds=3.0, steps=5)
    (other / "robots/5.jsonl").replace(day / "robots/5.jsonl")
    process, joined = machines(2, day, verb="up"), tmp_path / "2/fleet.json"
    eventually(lambda: joined.exists() or process.poll() is not None)
    assert not joined.exists(), "it has joined"
