"""Further shifts, `fault` and `export` after mishaps. An open bug names its file in journal/bugs."""

import contextlib
import shutil
from pathlib import Path

import msgspec
import pytest

from driftmap import Fleet, RobotClient, RunningFleet
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.results import results_in
from driftmap.formats import open_source, write_recording
from driftmap.model.errors import InputError
from driftmap.model.measurements import PosePrior
from tests.engines.clustered.fleet.test_mishaps import located
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.support import KEY, corridor, driftmap, entries, eventually, finish, start

FULL_ARCHIVE = """
import runpy
from driftmap.exchange import SqliteArchive
can_write = SqliteArchive._can_write
def unless_in_the_meeting(archive):
    disk = archive._path.parent
    return not (disk.name == "0" and (disk.parents[1] / ".next-run.partial").exists()) and can_write(archive)
SqliteArchive._can_write = unless_in_the_meeting
runpy.run_module("driftmap", run_name="__main__")
"""


def numbered(log):
    return [{**item, "seq": seq} for seq, item in enumerate(log)]


def closure(pose, peer):
    ends = {"pose": pose, "peer": peer, "peer_pose": pose}
    return {"t": 3.0, "kind": "closure", **ends, "value": [0, 0, 0], "sigma": [0.1, 0.1, 0.05]}


def survey(tag, x):
    return {"t": 9.0, "kind": "survey", "landmark": tag, "value": [x, 2.0], "sigma": [0.01] * 2}


def monday_apart(out, *logs):
    with Fleet(robots=len(logs), out=out) as fleet:
        fleet.fault("isolate")
        for robot, log in enumerate(logs):
            fleet.robot(robot).post(numbered(log))
        fleet.wait_until_settled()


@contextlib.contextmanager
def next_day(out, *words, **options):
    """None if it is refused."""
    (out / "fleet.json").unlink(missing_ok=True)
    process = start("up", *words, "--from", out, **options)
    try:
        eventually(lambda: (out / "fleet.json").exists() or process.poll() is not None)
        with RunningFleet(out) if process.poll() is None else contextlib.nullcontext() as fleet:
            yield fleet
    finally:
        process.terminate()
        finish(process)


def test_the_path_of_a_robot_that_died_in_mid_drive_is_exported_where_the_map_is(tmp_path):
    lost, misplaced = [{"t": 0.0, "kind": "start", "pose": 0}, *drive(1)[1:]], numbered(drive(2))
    misplaced[0]["value"][1] += 30
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.robot(1).post(misplaced[:-3])
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        fleet.robot(1).post(misplaced)
        fleet.fault("kill", 1)
        fleet.robot(0).post(numbered(lost + [survey(tag, 2.0 * tag) for tag in (0, 1, 3)]))
        fleet.wait_until_settled()
        assert [1, 0] in fleet.robot(0).snapshot().evidence.rejected.tolist()
        poses = results_in(tmp_path, None, "").trajectories[1].poses
    assert poses.frames[0] != "mine" or abs(poses.means[0, 1]) < 1, "the path is where the false prior put it"


def test_a_converted_data_set_takes_the_frame_of_the_map_too(tmp_path):
    seen = "".join(f"EDGE_SE2_XY {pose} 1000 {3 - pose} 2 400 0 400\n" for pose in (0, 1))
    (tmp_path / "day.g2o").write_text("EDGE_SE2 0 1 1 0 0 400 0 0 400 0 400\n" + seen)
    write_recording(open_source(str(tmp_path / "day.g2o"), robots=1), tmp_path / "day")
    work(out := tmp_path / "out", record(tmp_path / "monday", {0: drive(1)}))
    work(out, tmp_path / "day", out)
    assert sum(isinstance(m, PosePrior) for m in stored(out, 0)) == 1, "its invented origin is a prior"


def stopped_on_tuesday(folder):
    work(out := folder / "out", record(folder / "monday", {0: drive(1)}))
    work(out, day := record(folder / "tuesday", {0: drive(2)}), out, most={0: 90}, finished=False)
    assert resumes(out, day)
    return out, day


def resumes(out, day):
    with contextlib.suppress(InputError):
        return begin(out, day, out).resumes
    return False


@pytest.mark.parametrize("harm", [Path.unlink, lambda path: path.write_bytes(bytes(path.stat().st_size))])
@pytest.mark.parametrize("lost", ["0/log.sqlite", "shifts.msgpack", "**/*.*"])
def test_sound_disks_resume_without_the_copies_in_earlier(tmp_path, lost, harm):
    out, day = stopped_on_tuesday(tmp_path)
    for path in (out / "earlier").glob(lost):
        harm(path)
    assert resumes(out, day), "it is locked out"
    work(out, day, out)
    work(out, record(tmp_path / "wednesday", {0: drive(3)}), out)
    values = [each["value"] for seed in (1, 2, 3) for each in drive(seed)]
    assert [each.value for each in stored(out, 0) if hasattr(each, "value")] == values


def test_a_further_shift_resumes_in_a_folder_that_has_moved(tmp_path):
    out, day = stopped_on_tuesday(tmp_path)
    assert resumes(out.rename(tmp_path / "restored"), day), "it is locked out"


def test_no_shift_begins_before_the_hand_over_is_on_the_disk(tmp_path):
    monday_apart(tmp_path, drive(1), drive(2))
    with next_day(tmp_path, "--robots", 1, program=("-c", FULL_ARCHIVE)) as fleet:
        is_kept = not fleet or 1 in fleet.robot(0).snapshot().evidence.included
        assert is_kept, "the retired robot's evidence is gone"


def calm_status(fleet, robot):
    def status():
        described, now = RunFolder(fleet.folder).read_fleet(), fleet.robot(robot).status()
        return (described.refused or not described.feeding) and now.state != "catching_up" and now

    return eventually(status)


def test_a_shift_after_a_power_cut_uses_no_seq_that_peers_have_a_mark_of(tmp_path):
    """A closure to an absent robot stands for path that is not yet shared: it is marked, and no evidence."""
    log, out = drive(2, 21), tmp_path / "out"
    log[63:] = [closure(20, 5)]
    with Fleet(record(tmp_path / "monday", {0: drive(1), 1: log}), out=out, speed=10) as fleet:
        fleet.wait_until_settled()
    RunFolder(out).ledger.unlink()  # As after a kill.
    shutil.rmtree(out / "robots/1")
    with next_day(out, record(tmp_path / "tuesday", {0: drive(3), 1: drive(4)}), "--speed", 10) as fleet:
        status = calm_status(fleet, 1)
        assert status.settled, status.reason


def test_a_wiped_robot_gets_its_forces_from_one_that_retires(tmp_path):
    logs = {robot: msgspec.to_builtins(located(400, robot, step_m=0.1)) for robot in (0, 1)}
    logs[1] += [closure(pose, 0) for pose in range(100, 380, 40)]
    out = tmp_path / "out"
    with Fleet(record(tmp_path / "monday", logs), out=out, speed=10) as fleet:
        fleet.wait_until_settled()
    shutil.rmtree(out / "robots/0")
    with next_day(out, "--robots", 1) as fleet:
        status = calm_status(fleet, 0)
        assert status.settled, status.reason


def test_a_wipe_that_one_machine_refuses_empties_no_disk_on_another(machines, tmp_path):
    for index in range(3):
        machines(index, "--robots", 3, verb="up")
    out, _ = tmp_path / "0", entries(tmp_path / "1")
    with RobotClient(entries(out)[0]["url"], fleet_key=KEY) as robot:
        robot.post(corridor(0.0, 3))
    assert driftmap("fault", out, "kill", 0, key=KEY)[0] == 0
    assert driftmap("fault", out, "wipe", 0, 1, key=KEY)[0] == 2
    assert stored(out, 0), "robot 0's disk is empty"
