"""Further shifts with real robots: who hands over what, and what the results then say."""

import itertools
import shutil
import signal
import time

import numpy as np
import pytest

from driftmap import RunningFleet
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from driftmap.view.drawing import Drawer
from tests.fleet.days import drive, record, stored, work
from tests.fleet.support import driftmap, entries, eventually, finish, read_json, start, verdicts

QUICK = "--speed", 3, "--settle", 6


def included(folder, robot):
    return read_json(folder / "answers" / f"{robot}.json")["evidence"]["included"]


def test_robots_that_retire_hand_over_what_they_never_shared(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, record(tmp_path / "one", {0: drive(1), 1: drive(2, x=20.0)}))

    code, output = driftmap("run", record(tmp_path / "two", {2: drive(3)}), *QUICK, "--from", fleet)

    assert code == 0, output
    assert included(fleet, 2) == {robot: [[0, 180]] for robot in "012"}


def test_an_old_disk_is_noticed_from_its_peers_evidence_and_a_destroyed_one_is_retired(tmp_path):
    fleet, days = (
        tmp_path / "fleet",
        [{robot: drive(10 * day + robot) for robot in range(3)} for day in (1, 2)],
    )
    assert driftmap("run", record(tmp_path / "one", days[0]), *QUICK, "--out", fleet)[0] == 0
    whole = stored(fleet, 1)
    for lost in "robots/1", "robots/2":
        shutil.rmtree(fleet / lost)
    RunFolder(fleet).ledger.unlink()  # As after a kill, and in the folders of release 0.3.
    del days[1][2]

    code, output = driftmap("run", record(tmp_path / "two", days[1]), *QUICK, "--from", fleet)

    assert code == 0, output
    assert stored(fleet, 1)[:181] == whole
    assert included(fleet, 0) == {"0": [[0, 362]], "1": [[0, 362]], "2": [[0, 180]]}
    assert (fleet / "shifts" / "1" / "poses" / "0.json").exists()
    assert driftmap("audit", fleet / "shifts" / "1")[0] == 0


def test_a_run_that_is_stopped_in_mid_shift_goes_on_with_its_engine(tmp_path):
    fleet = tmp_path / "fleet"
    work(fleet, record(tmp_path / "one", {0: drive(1)}), engine="loopy")
    words = "run", record(tmp_path / "two", {0: drive(2), 1: drive(3)}), "--settle", 3, "--from", fleet
    process = start(*words)
    entries(fleet)
    eventually(lambda: len(stored(fleet, 1)) > 20)
    process.send_signal(signal.SIGINT)
    assert finish(process)[0] == 130

    _, output = driftmap(*words)

    assert "resuming" in output and read_json(fleet / "report.json")["settings"]["engine"] == "loopy"
    assert [len(stored(fleet, robot)) for robot in (0, 1)] == [363, 181]


def test_ages_go_on_through_fast_shifts(tmp_path):
    fleet, day = tmp_path / "fleet", ("demo", "--robots", 2, "--engine", "loopy", "--settle", 3)
    fast = (
        "--speed",
        40,
        "--set",
        "duration_s=80",
        "--set",
        "rates.poses_per_s=1",
        "--set",
        "radio.range_m=3000",
    )
    driftmap("run", *day, *fast, "--out", fleet)
    driftmap("run", *day, *fast, "--from", fleet)
    then_s, age_s = (answer := fleet / "answers" / "0.json").stat().st_mtime, read_json(answer)["peer_age_s"]

    process = start("up", "--robots", 2, "--from", fleet)
    try:
        eventually((fleet / "shifts" / "2").exists)
        entries(fleet)
        with RunningFleet(fleet) as running:
            least_s = age_s + time.time() - then_s
            assert running.robot(0).snapshot().peer_age_s > least_s - 1
    finally:
        process.terminate()
        finish(process)


def test_an_export_keeps_each_days_clock_the_grid_and_the_break_between_days(tmp_path):
    fleet, starts_s = tmp_path / "fleet", (1.7e9, 1.7e9 + 86_400)
    first = record(tmp_path / "one", {0: drive(1, start_s=starts_s[0])})
    (first / "about.json").write_text('{"grid": {"crs": "EPSG:3006"}}')
    work(fleet, first, engine="loopy")
    work(fleet, record(tmp_path / "two", {0: drive(2, x=1.0, start_s=starts_s[1])}), fleet, engine="loopy")

    code, output = driftmap("export", fleet)

    assert code == 0 and "SWEREF99" in output, output
    stamps_s = np.loadtxt(fleet / "export" / "0.tum")[:, 0]
    assert stamps_s[[0, 60, 61, -1]] - np.repeat(starts_s, 2) == pytest.approx([0, 3, 0, 3], abs=1e-4)
    lines = [
        each["geometry"]["coordinates"] for each in read_json(fleet / "export" / "paths.geojson")["features"]
    ]
    assert list(map(len, lines)) == [61, 61]


def test_the_pages_compare_a_pose_with_its_own_days_truth(tmp_path):
    fleet, demo = tmp_path / "fleet", {"robots": 2, "overrides": {"duration_s": "2"}}
    work(fleet, "demo", **demo)
    work(fleet, "demo", fleet, **demo)
    source = kept_source(RunFolder(fleet))
    pose, truth = next(itertools.islice(source.truth().poses[1].items(), 1))

    old, new = Drawer(source)._true_poses(1, [0, pose], 2)

    assert np.isnan(old).all() and new == pytest.approx(truth)


def test_evidence_whose_log_is_destroyed_leaves_promises_unchecked_and_not_broken(tmp_path):
    fleet = tmp_path / "fleet"
    assert (
        driftmap("run", record(tmp_path / "one", {0: drive(1), 1: drive(2)}), *QUICK, "--out", fleet)[0] == 0
    )
    for lost in "robots/1", "input":  # As if a client had fed it.
        shutil.rmtree(fleet / lost)

    code, output = driftmap("run", record(tmp_path / "two", {0: drive(3)}), *QUICK, "--from", fleet)

    assert code == 3 and verdicts(fleet) == {1: True, 2: True, 3: None, 4: None, 5: True}, output
    assert included(fleet, 0)["1"] == [[0, 180]]


def test_a_further_shift_on_a_data_set_leaves_its_map_under_the_inputs_ids(tmp_path):
    fleet = tmp_path / "fleet"
    for name, step_m in ("one", 1.0), ("two", 2.0):
        edges = (f"EDGE_SE2 {i} {i + 1} {step_m} 0 0 100 0 0 100 0 100\n" for i in range(10, 13))
        (tmp_path / f"{name}.g2o").write_text("".join(edges))
    work(fleet, tmp_path / "one.g2o")

    driftmap("run", tmp_path / "two.g2o", "--settle", 5, "--from", fleet)

    vertices = np.loadtxt(fleet / "map.g2o", usecols=(1, 2))
    assert vertices == pytest.approx(np.array([[10, 0], [11, 2], [12, 4], [13, 6]]), abs=1e-3)
