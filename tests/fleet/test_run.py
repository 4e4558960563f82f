"""`driftmap run`, from its input to its report."""

import os
import shlex
import shutil
import signal

import pytest

from driftmap import RobotClient
from tests.fleet.support import (
    driftmap,
    entries,
    eventually,
    finish,
    read_json,
    start,
    verdicts,
    write_recording,
)

QUICK = ("--engine", "loopy", "--settle", 1)
FAULTS = [
    *[(0.5, 1, "kill"), (1.0, 1, "restart"), (1.0, 2, "pause"), (2.0, 2, "resume"), (3.0, 9, "kill")],
    *[(4.0, 1, "kill"), (4.0, 1, "wipe"), (5.0, 1, "restart")],
]


@pytest.fixture(scope="module")
def eventful(tmp_path_factory):
    """A run in which robot 1 is killed and later wiped, 2 is paused, and 9 never comes back."""
    base = tmp_path_factory.mktemp("eventful")
    recording = write_recording(base / "recording", [1, 2, 9], seconds=4.0, faults=FAULTS)
    (base / "out").mkdir()
    code, _ = driftmap("run", recording, "--out", base / "out", "--speed", 2, *QUICK)
    shutil.rmtree(recording)
    return base / "out", code


def test_every_robot_that_is_up_at_the_end_answers_with_all_its_measurements(eventful):
    out, _ = eventful
    assert sorted(os.listdir(out / "answers")) == ["1.json", "2.json"]
    for robot in "12":
        assert read_json(out / "answers" / f"{robot}.json")["evidence"]["included"][robot] == [[0, 20]]


def test_planned_faults_are_no_failures_and_the_exit_code_follows_the_report(eventful):
    out, code = eventful
    report = read_json(out / "report.json")
    assert report["failures"] == [] and verdicts(out)[1] is True
    assert code == (1 if not report["held"] else 0 if report["checked"] else 3)


def test_a_dead_robot_is_named_and_its_log_is_read_from_its_disk(eventful):
    report = read_json(eventful[0] / "report.json")
    [down] = report["down"]
    assert down["robot"] == 9 and down["acknowledged"] > 0
    assert report["promises"][0]["detail"].startswith(f"{42 + down['acknowledged']} acknowledged")


def test_an_earlier_run_is_kept_unless_overwriting_is_asked_for(eventful):
    out, _ = eventful
    report = (out / "report.json").read_bytes()
    code, output = driftmap("run", "--robots", 2, "--out", out, *QUICK)
    assert code == 2 and "--overwrite" in output
    assert (out / "report.json").read_bytes() == report


def test_the_folder_is_enough_to_repeat_the_run(eventful):
    out, _ = eventful
    driftmap(*shlex.split(read_json(out / "run.json")["repeat"])[1:], cwd=out)
    assert read_json(out / "again" / "answers" / "2.json")["evidence"]["included"]["2"] == [[0, 20]]


def test_not_even_overwrite_deletes_what_no_run_left(tmp_path):
    recording = write_recording(tmp_path, [0], seconds=0.1)
    code, output = driftmap("run", recording, "--out", recording, "--overwrite", *QUICK)
    assert code == 2 and "holds robots" in output
    assert (recording / "robots" / "0.jsonl").exists()


def test_a_robot_that_crashes_fails_the_run_with_its_cause(tmp_path):
    recording = write_recording(tmp_path / "recording", [0, 1], seconds=1.0)
    engine = "tests.fleet.engines:Brittle"
    code, output = driftmap("run", recording, "--out", tmp_path / "out", "--engine", engine, "--settle", 0.5)
    failure, *refusals = read_json(tmp_path / "out" / "report.json")["failures"]
    assert code == 1 and "robot 1 crashed" in failure and "the sums went wrong" in failure
    assert all(each.startswith("robot 1, running at") for each in refusals)  # Its process lives on.
    assert failure in output


def test_acknowledged_measurements_that_vanish_break_promise_1_though_they_are_fed_again(tmp_path):
    recording, out = write_recording(tmp_path / "recording", [0], seconds=2.0), tmp_path / "out"
    process = start("run", recording, "--out", out, "--engine", "loopy", "--settle", 4)
    robot = entries(out)[0]
    eventually(lambda: RobotClient(robot["url"]).status().acknowledged > 5)

    os.kill(robot["pid"], signal.SIGKILL)
    eventually(lambda: entries(out)[0]["state"] == "down")
    shutil.rmtree(robot["folder"])
    driftmap("fault", out, "restart", 0)

    assert finish(process)[0] == 1 and verdicts(out)[1] is False
    assert read_json(out / "report.json")["failures"] == []


def test_a_g2o_input_leaves_a_map_under_its_own_ids(tmp_path):
    edges = [f"EDGE_SE2 {vertex} {vertex + 1} 1 0 0 100 0 0 100 0 100\n" for vertex in range(100, 111)]
    (tmp_path / "line.g2o").write_text("".join(edges))
    driftmap("run", tmp_path / "line.g2o", "--robots", 2, "--out", tmp_path / "out", "--speed", 10, *QUICK)
    lines = (tmp_path / "out" / "map.g2o").read_text().splitlines()
    rows = [line.split() for line in lines if not line.startswith("#")]
    assert [int(row[1]) for row in rows] == list(range(100, 112))
    assert float(rows[3][2]) - float(rows[0][2]) == pytest.approx(3.0, abs=1e-3)


def test_a_small_demo_keeps_every_promise_with_the_default_engine(tmp_path):
    code, output = driftmap(
        "run", "--robots", 3, "--set", "duration_s=10", "--speed", 5, "--settle", 10, "--out", tmp_path
    )
    assert code == 0, output
    assert verdicts(tmp_path) == dict.fromkeys(range(1, 6), True)
