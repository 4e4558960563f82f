"""Fleets whose input, disks or folders are changed between two starts."""

import shutil
import signal
import time

import pytest

from driftmap import Fleet, InputError
from driftmap.fleet.roll import period_s
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.support import driftmap, entries, eventually, finish


def numbered(log):
    return [item | {"seq": seq} for seq, item in enumerate(log)]


def test_a_refilled_input_is_noticed_behind_any_number_of_surveys(tmp_path):
    survey = {"t": 0.0, "kind": "survey", "sigma": [0.01] * 2}
    surveys = [survey | {"landmark": tag, "value": [2.0 * tag, 2.0]} for tag in range(150)]
    fleet, today = tmp_path / "fleet", tmp_path / "today"
    work(fleet, record(today, {0: surveys + drive(1)}), settle_s=None, finished=False)
    assert begin(fleet, today, settle_s=None).resumes
    with pytest.raises(InputError, match="other measurements"):
        begin(fleet, record(today, {0: surveys + drive(2, steps=20)}), settle_s=None)


def test_a_robot_whose_log_differs_from_what_it_shared_works_no_further_shift(tmp_path):
    folder = tmp_path / "fleet"
    with Fleet(robots=2, out=folder) as fleet:
        for robot in fleet.robots:
            fleet.robot(robot).post(numbered(drive(robot)))
        fleet.wait_until_settled()
        for action in "kill", "wipe", "restart":
            fleet.fault(action, 1)
        fleet.robot(1).post(numbered(drive(7, steps=70)))
        eventually(lambda: "its log differs" in fleet.robot(1).status().reason)
    before, day = stored(folder, 0), record(tmp_path / "day", {0: drive(3), 1: drive(4)})

    code, output = driftmap("run", day, "--speed", 3, "--settle", 3, "--from", folder)

    assert code == 2 and "robot 1 can't work another shift" in output
    assert stored(folder, 0) == before and not (folder / "earlier").exists()


def test_a_machine_of_a_fleet_that_was_moved_may_lose_its_folder(machines, tmp_path):
    def up(index, fleet):
        return machines(index, "--robots", 3, verb="up", fleet=fleet)

    def start_all(fleet):
        processes = [up(index, fleet) for index in range(3)]
        for index in range(3):
            entries(tmp_path / f"{fleet}{index}")
        return processes

    for index, process in enumerate(start_all("old")):
        process.send_signal(signal.SIGTERM)
        finish(process)
        (tmp_path / f"old{index}").rename(tmp_path / f"new{index}")
        (tmp_path / f"new{index}" / "fleet.json").unlink()
    lost = start_all("new")[2]
    time.sleep(4 * period_s(3))
    lost.send_signal(signal.SIGTERM)
    finish(lost)
    shutil.rmtree(tmp_path / "new2")

    back = up(2, "new")

    eventually(lambda: back.poll() is not None or (tmp_path / "new2" / "fleet.json").exists())
    assert back.poll() is None
