"""A fleet on several machines, here three loopback addresses."""

import json
import os
import re
import shutil

import pytest
from msgspec.structs import replace

from driftmap import InputError, RunningFleet
from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.report import exit_code
from driftmap.fleet.folders.pooling import joined
from driftmap.fleet.folders.shifts import Earlier
from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet
from driftmap.virtual.questions import ask_all
from tests.fleet.days import drive, record
from tests.fleet.support import (
    KEY,
    audit_as_if_large,
    cut_power,
    driftmap,
    entries,
    eventually,
    finish,
    read_json,
    start,
    verdicts,
    write_recording,
)


def test_a_machine_that_loses_power_resumes_and_the_report_covers_the_whole_fleet(machines, tmp_path):
    processes = [machines(index) for index in range(3)]
    cut_power(processes[0], tmp_path / "0")
    assert sorted(entries(tmp_path / "1")) == [2, 3]
    with pytest.raises(InputError, match="fleet key"):
        RunningFleet(tmp_path / "1").fault("kill", 2)
    pid = entries(tmp_path / "2")[5]["pid"]
    RunningFleet(tmp_path / "1", fleet_key=KEY).fault("restart", 5)
    assert entries(tmp_path / "2")[5]["pid"] != pid

    code, output = finish(machines(0))

    assert "resuming" in output and [finish(process)[0] for process in processes[1:]] == [code, code]
    report = read_json(tmp_path / "0" / "report.json")
    assert report["measurements"] == 6 * 21 and report["failures"] == [] and verdicts(tmp_path / "0")[1]
    for robot in range(6):
        assert len(read_json(tmp_path / "0" / "answers" / f"{robot}.json")["evidence"]["included"]) == 6


def test_the_others_finish_without_a_lost_machine_even_the_first(machines, tmp_path):
    processes = [machines(index, "--patience", 5) for index in range(3)]
    cut_power(processes[0], tmp_path / "0")

    code, _ = finish(processes[1])

    assert finish(processes[2])[0] == code != 0
    assert sorted(os.listdir(tmp_path / "1" / "answers")) == [f"{robot}.json" for robot in range(2, 6)]
    assert any("machine 0" in note for note in read_json(tmp_path / "1" / "report.json")["notes"])


def test_a_finished_run_is_audited_again_with_each_machine_reading_its_own_answers(machines, tmp_path):
    """Exit code 0 is owed only with promise 4's whole 30 s. With less, a busy machine rightly gives 3."""
    processes = [
        machines(index, "--engine", "clustered", "--settle", 30, "--patience", 15) for index in range(3)
    ]
    assert [finish(process)[0] for process in processes] == [0, 0, 0]
    plain = read_json(tmp_path / "0" / "report.json")

    def again(*others):
        for robot in range(2, 6):
            for copy in (tmp_path / "0" / "samples").glob(f"{robot}-*"):
                copy.unlink()
        hosts = [start("audit", tmp_path / str(index), key=KEY) for index in others]
        finish(audit_as_if_large(tmp_path / "0", KEY))
        report = read_json(tmp_path / "0" / "report.json")
        assert {finish(host)[0] for host in hosts} == {exit_code(report["held"], report["checked"])}
        return report

    spread = again(1, 2)
    assert [run["batches"][0]["method"] for run in (plain, spread)] == ["plain", "streamed"]
    assert verdicts(tmp_path / "0") == dict.fromkeys(range(1, 6), True)
    assert spread["settling"]["settle_s"] == plain["settling"]["settle_s"]
    assert spread["accuracy"]["worst_m"] == pytest.approx(plain["accuracy"]["worst_m"], abs=1e-6)
    assert spread["error_bars"]["median_ratio"] == pytest.approx(plain["error_bars"]["median_ratio"], 1e-4)

    answer = read_json(tmp_path / "2" / "answers" / "5.json")
    answer["poses"][0]["mean"][0] += 0.02
    (tmp_path / "2" / "answers" / "5.json").write_text(json.dumps(answer))  # A link to the sample.
    assert "robot 5 is 20.0 mm (pose 0)" in again(1, 2)["promises"][3]["detail"]

    (tmp_path / "1" / "robots" / "3" / "log.sqlite").unlink()
    short = again(1)
    assert "robot 3 lost 21" in short["promises"][0]["detail"]
    assert any("machine 2" in note for note in short["notes"]) and short["accuracy"]["compared"] == 4
    assert True not in verdicts(tmp_path / "0").values() and not short["checked"]
    assert short["batches"][0]["measurements"] == 6 * 21


def test_that_input_is_right_within_five_seconds_where_computing_takes_no_time(tmp_path):
    source = open_source(str(write_recording(tmp_path, range(6), seconds=3.0)))
    (fleet := VirtualFleet(source)).run_until(source.duration_s + 5.0)
    verdict = promises.converged(Auditor(source.measurements), ask_all(fleet), fleet.acknowledged, None)
    assert fleet.acknowledged == dict.fromkeys(range(6), 20)
    assert verdict.held, verdict.detail


def test_no_machine_compares_answers_across_a_replay_while_another_has_not_settled(machines, tmp_path):
    for process in [machines(index, "--engine", "tests.fleet.engines:Restless") for index in range(3)]:
        finish(process)
    assert verdicts(tmp_path / "0")[2] is None
    assert any("had not settled" in note for note in read_json(tmp_path / "0" / "report.json")["notes"])


def test_a_replay_brings_back_what_the_other_machines_sent(machines, tmp_path):
    processes = [machines(index, "--robots", 3, verb="up") for index in range(3)]
    assert [sorted(entries(tmp_path / str(index))) for index in range(3)] == [[0], [1], [2]]
    with RunningFleet(tmp_path / "0", fleet_key=KEY) as fleet:
        eventually(lambda: len(fleet.robot(0).status().peers) == 2)

    code, output = driftmap("fault", tmp_path / "0", "replay", 0, key=KEY)
    assert code == 0 and re.fullmatch(r"delivered [1-9]\d* old datagrams again to robot 0", output.strip())

    processes[2].kill()
    processes[2].wait()
    code, output = driftmap("fault", tmp_path / "0", "replay", 0, key=KEY)
    assert code == 0 and "1 of 3 machines did not take part" in output


def test_a_machine_with_other_options_is_turned_away(machines):
    machines(0)
    code, output = finish(machines(1, "--seed", 5))
    assert code == 1 and "same input and options" in output


def test_listening_beyond_loopback_needs_a_key(tmp_path):
    code, output = driftmap("up", "--robots", 1, "--host", "0.0.0.0", "--out", tmp_path / "out")
    assert code == 2 and "needs a fleet key" in output
    assert not (tmp_path / "out").exists()


def test_a_fleet_that_is_stopped_as_it_settles_is_not_timed_from_its_return(machines, tmp_path):
    options = "--engine", "clustered", "--settle", 10
    processes = [machines(index, *options) for index in range(3)]
    manifest = tmp_path / "0" / "run.json"
    eventually(lambda: manifest.exists() and read_json(manifest).get("settling"))
    for process in processes:
        process.terminate()
    for process in processes:
        finish(process)

    codes = [finish(process)[0] for process in [machines(index, *options) for index in range(3)]]

    report = read_json(tmp_path / "0" / "report.json")
    assert codes == [3, 3, 3] and report["settling"]["settle_s"] is None
    assert (
        sorted(stop["machine"] for stop in report["stops"]) == [0, 1, 2] and report["stops"][0]["in_settling"]
    )


def test_shifts_follow_each_other_and_a_wiped_robot_is_fed_its_earlier_one(machines, tmp_path):
    def shift(day, *options, robots=range(3), seeds=None):
        drives = {r: drive((seeds or {}).get(r, 10 * day + r), steps=20) for r in robots}
        logs = record(tmp_path / f"day-{day}", drives)
        options = "--hosts", ",".join(machines.hosts), "--settle", 2, "--speed", 2, *options
        started = [start("run", logs, "--index", index, *options, key=KEY) for index in range(3)]
        return list(map(finish, started))

    folders = tmp_path / "{index}"
    shift(1, "--out", folders, "--engine", "loopy")
    before = [(tmp_path / str(index) / "run.json").read_bytes() for index in range(3)]

    outputs = [output for _, output in shift(2, "--from", folders, "--patience", 5, robots=(0, 1, 7))]

    assert "was not ready" in outputs[0] and "robot 2 has its disk" in outputs[2]
    # Robot 0 is given the log that robot 1, on another machine, has taken in.
    outputs = [output for _, output in shift(4, "--from", folders, "--patience", 5, seeds={0: 11})]
    assert "was not ready" in outputs[0] and "would count twice" in outputs[1]
    assert before == [(tmp_path / str(index) / "run.json").read_bytes() for index in range(3)]

    shutil.rmtree(tmp_path / "1" / "robots" / "1")
    shift(3, "--from", folders)

    report = read_json(tmp_path / "0" / "report.json")
    assert report["measurements"] == 3 * (2 * 61 + 1) and report["failures"] == []
    assert verdicts(tmp_path / "0")[1] and report["accuracy"]["compared"] == 3
    assert report["batches"][0]["measurements"] > 3 * 61


def test_folders_of_two_fleets_are_not_joined():
    one = Earlier(1, {}, 0.0, 0.0, None, [], None, machines={0: "a", 1: "b"})
    assert joined([one, replace(one, machines={1: "b"}, end_t=5.0)]) == replace(one, end_t=5.0)
    with pytest.raises(InputError, match="different fleets"):
        joined([one, replace(one, machines={0: "c", 1: "d"})])
