"""An export has all that the map has, whoever has joined the fleet, left it or is still writing."""

import csv
from contextlib import closing

import msgspec
import numpy as np
import pytest
from typer.testing import CliRunner

from driftmap import Fleet, RobotClient
from driftmap.cli import app
from driftmap.fleet import folder
from driftmap.fleet.results import results_in
from driftmap.model.errors import InputError
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.fleet.days import drive, record, work
from tests.fleet.support import eventually
from tests.fleet.test_export_choice import numbered


def store(disk, log):
    Log(disk).store(log[0]["seq"], [msgspec.Raw(msgspec.json.encode(each)) for each in log], 1.0)


def add_vehicle(out, robot, log):
    with closing(SqliteDisk(out / "robots" / str(robot), robot)) as disk:
        store(disk, numbered(log))


def export(*words):
    return CliRunner().invoke(app, ["export", *map(str, words)], catch_exceptions=False).output


def first_stamp(out, robot):
    return np.loadtxt(out / "export" / f"{robot}.tum")[0, 0]


def test_an_added_vehicles_tags_are_exported_beside_a_data_sets(tmp_path):
    (tmp_path / "a.g2o").write_text(
        "EDGE_SE2 0 1 1 0 0 100 0 0 100 0 1000\nEDGE_SE2_XY 1 100 0 2 100 0 100\n"
        "EDGE_PRIOR_SE2_XY 1 1 0 9 0 9\n"
    )
    work(out := tmp_path / "out", tmp_path / "a.g2o", robots=1)
    add_vehicle(out, 1, drive(1, 10))
    said = export(out)
    written = [row["id"] for row in csv.DictReader((out / "export/landmarks.csv").read_text().splitlines())]
    assert sorted(written) == ["0", "1", "100"] and said.startswith("3 landmarks")


def test_a_client_may_stamp_by_the_inputs_clock_or_from_the_shifts_start(tmp_path):
    work(out := tmp_path / "out", record(tmp_path / "day", {0: drive(0, 10, start_s=1.7e9)}))
    add_vehicle(out, 1, drive(1, 10, start_s=1.7e9 + 10))
    add_vehicle(out, 2, drive(2, 10, start_s=20))
    export(out)
    assert [first_stamp(out, robot) - 1.7e9 for robot in range(3)] == [0, 10, 20]


def test_an_added_vehicles_clock_does_not_move_the_next_shift(tmp_path):
    work(out := tmp_path / "out", record(tmp_path / "monday", {0: drive(0, 20)}))
    add_vehicle(out, 1, drive(1, 10, start_s=1.7e9))
    work(out, record(tmp_path / "tuesday", {0: drive(2, 20)}), after=out)
    assert results_in(out, None, "").trajectories[0].times_s[-1] == 2.0


def test_a_robot_may_store_more_while_its_files_are_copied(tmp_path, monkeypatch):
    log, copy = iter(numbered(drive(0))), folder.shutil.copyfile
    with closing(SqliteDisk(tmp_path, 0)) as disk:

        def copy_after_a_post(*paths):
            store(disk, [next(log)])
            return copy(*paths)

        store(disk, [next(log) for _ in range(10)])
        monkeypatch.setattr(folder.shutil, "copyfile", copy_after_a_post)
        monkeypatch.setattr(folder.Path, "glob", lambda path, _: sorted(path.iterdir(), reverse=True))
        assert len(results_in(tmp_path, None, "").landmarks.ids) == 2


def test_a_lone_robots_folder_is_read_by_the_engine_that_is_named(tmp_path):
    with Fleet(robots=2, out=tmp_path / "out", engine="loopy") as fleet:
        fleet.robot(0).post(numbered(drive(0, 10)))
        fleet.robot(1).post(numbered(drive(1, 10)))
        eventually(lambda: fleet.robot(0).snapshot().peer_age_s is not None)
    disk = tmp_path / "out/robots/0"
    with pytest.raises(InputError, match="--engine"):
        export(disk)
    assert export(disk, "--engine", "loopy").startswith("2 landmarks")


def test_what_the_fleet_learns_after_a_robot_stops_moves_its_path_and_ends_its_dispute(tmp_path):
    unplaced, misplaced = drive(1, 100)[1:], drive(2, 100)
    misplaced[0]["value"][1] += 30.0
    for item in filter(lambda item: item.get("landmark") == 2, misplaced):
        item["value"][0] += 1.5
    surveys = [
        {
            "t": 9.0,
            "kind": "survey",
            "landmark": tag,
            "value": [x, 2],
            "sigma": [0.005] * 2,
            "supersedes": True,
        }
        for tag, x in [(0, 0.0), (2, 5.5), (4, 8.0), (5, 10.0)]
    ]
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.robot(0).post(numbered(unplaced))
        fleet.robot(1).post(numbered(misplaced))
        fleet.wait_until_settled()
        assert list(fleet.robot(1).snapshot().landmarks.disputed) == [2]
        fleet.fault("kill", 1)
        fleet.robot(0).post(numbered(unplaced + surveys))
        fleet.wait_until_settled()

        landmarks, trajectories, *_ = results_in(tmp_path, None, "")

    assert not len(landmarks.disputed) and landmarks.means[2] == pytest.approx([5.5, 2], abs=0.02)
    assert np.abs(trajectories[1].poses.means[:, 1]).max() < 0.2


def test_a_running_robot_that_refuses_the_export_is_not_called_stopped(tmp_path, monkeypatch):
    def refuse(client):
        raise OSError("it wants a token")

    with Fleet(robots=1, out=tmp_path) as fleet:
        fleet.robot(0).post(numbered(drive(0, 10)))
        monkeypatch.setattr(RobotClient, "snapshot", refuse)
        assert results_in(tmp_path, None, "").notes == ["robot 0: read from disk, as it wants a token"]
