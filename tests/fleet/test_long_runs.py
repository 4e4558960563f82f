"""A shift that finds its own speed, is stopped and resumed, or is finished early."""

import csv

from tests.fleet.days import stored
from tests.fleet.support import (
    KEY,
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

LOOPY = "--engine", "loopy", "--settle", 1


def minutes(folder):
    with (folder / "timeline.csv").open() as file:
        return list(csv.DictReader(file))


def test_a_killed_run_goes_on_from_where_it_was_and_keeps_its_minutes(tmp_path):
    recording = write_recording(tmp_path / "recording", range(2), seconds=240.0, steps=60)
    words = "run", recording, *LOOPY, "--speed", 20, "--out", (out := tmp_path / "out")
    first = start(*words)
    eventually(lambda: (out / "timeline.csv").exists() and len(minutes(out)) >= 2)
    cut_power(first, out)
    fed_s = max(stored(out, robot)[-1].t for robot in range(2))

    _, output = driftmap(*words)

    report = read_json(out / "report.json")
    (stop,) = report["stops"]
    assert "resuming" in output and report["failures"] == [] and report["measurements"] == 2 * 121
    assert verdicts(out)[1] and verdicts(out)[5]
    assert fed_s - 0.01 <= stop["resumed_s"] < fed_s + 30 or stop["resumed_s"] > 240
    assert minutes(out)[0]["minute"] == "1"


def test_a_running_shift_is_finished_and_audited_where_it_stands(tmp_path):
    links = [{"t": 0, "a": 0, "b": 1, "up": True}, {"t": 9000, "a": 0, "b": 1, "up": False}]
    recording = write_recording(tmp_path / "recording", range(2), 10_000.0, [(9000, 1, "kill")], links, 5000)
    fleet = start("run", recording, *LOOPY, "--speed", 5, "--out", out := tmp_path / "out")
    entries(out)
    eventually(lambda: len(stored(out, 0)) > 3)

    code, output = driftmap("finish", out)

    report = read_json(out / "report.json")
    assert finish(fleet)[0] == code and "the shift was finished at" in output
    assert 6 < report["measurements"] < 2000 and report["settling"]["group_sizes"] == [2]
    assert verdicts(out)[1] and not report["stops"] and not report["down"]


def test_machines_keep_one_time_at_a_speed_of_their_own_and_finish_after_a_stop(machines, tmp_path):
    recording = write_recording(tmp_path / "long", range(3), seconds=1e6, steps=20_000)
    hosts = ",".join(machines.hosts)

    def machine(index):
        place = "--hosts", hosts, "--index", index, "--out", tmp_path / str(index)
        return start("run", recording, *LOOPY, "--speed", "max", *place, key=KEY)

    processes = list(map(machine, range(3)))
    try:
        eventually(lambda: (tmp_path / "2" / "timeline.csv").exists(), patience_s=280)
    finally:
        for process in processes:
            process.terminate()
    assert [finish(process)[0] for process in processes] == [143] * 3

    codes = [finish(each)[0] for each in [start("finish", tmp_path / str(i), key=KEY) for i in range(3)]]

    report = read_json(tmp_path / "0" / "report.json")
    assert len(set(codes)) == 1 and report["failures"] == [] and verdicts(tmp_path / "0")[1]
    assert len(report["stops"]) == 3 and report["speed"] > 0
    assert minutes(tmp_path / "0")[0]["robots"] == "3"
    assert len({len(stored(tmp_path / str(robot), robot)) for robot in range(3)}) == 1
