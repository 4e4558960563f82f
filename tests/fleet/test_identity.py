"""A fleet is known by more than its options, ports and key, and keeps what its robots have acknowledged."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from unittest import mock

import pytest

from driftmap import Fleet, RobotClient, RobotError
from driftmap.fleet.faults import request_fault
from driftmap.fleet.folder import RunFolder
from driftmap.robot.sqlite_disk import read_log
from tests.fleet.support import (
    ENVIRONMENT,
    KEY,
    corridor,
    cut_power,
    driftmap,
    entries,
    eventually,
    finish,
    read_json,
    verdicts,
)

LOG = corridor(0.0, 5)


def client(machines, index):
    """Of the first robot on that machine, once it answers."""
    robot = RobotClient(f"http://{machines.hosts[index]}:9016", fleet_key=KEY, patience_s=120)
    robot.status()
    return robot


def waiting(machines, tmp_path, *options, fleet="", indices=(0, 1, 2)):
    processes = [machines(index, "--robots", 3, *options, verb="up", fleet=fleet) for index in indices]
    for index in indices:
        entries(tmp_path / f"{fleet}{index}")
    return processes


def kill(process, machines, index):
    def is_silent():
        with contextlib.suppress(RobotError), RobotClient(url, patience_s=0) as robot:
            return not robot.status()
        return True

    url = f"http://{machines.hosts[index]}:9016"
    process.kill()
    process.wait()
    eventually(is_silent)


def test_what_was_posted_while_waiting_for_other_machines_is_kept(machines, tmp_path):
    first = machines(0, "--robots", 3, verb="up")
    with client(machines, 0) as robot:
        robot.post(LOG)
    kill(first, machines, 0)

    code, output = finish(machines(0, "--robots", 4, "--patience", 0.001, verb="up"))
    assert code == 2 and "holds an earlier run" in output
    machines(0, "--robots", 3, verb="up")
    with client(machines, 0) as robot:
        assert robot.status().acknowledged == len(LOG) - 1


def test_a_dead_fleets_folder_reaches_nothing_of_the_next_on_its_ports(machines, tmp_path):
    old = waiting(machines, tmp_path, fleet="old")
    with client(machines, 0) as robot:
        robot.post(LOG)
    for index, process in enumerate(old):
        kill(process, machines, index)
    waiting(machines, tmp_path, fleet="new")
    stale = read_json(tmp_path / "old0" / "fleet.json")  # As if its machine were known by a name.
    assert stale["fleet_id"] != read_json(tmp_path / "new0" / "fleet.json")["fleet_id"]
    text = (tmp_path / "old0" / "fleet.json").read_text()
    (tmp_path / "old0" / "fleet.json").write_text(text.replace(str(stale["pid"]), str(os.getpid())))

    code, output = driftmap("fault", tmp_path / "old0", "kill", 0, key=KEY)

    assert code == 1 and "not running" in output
    assert "5 landmarks" in driftmap("export", tmp_path / "old0", key=KEY)[1]


@pytest.mark.parametrize("options", [(), ("--seed", 5)])
def test_a_new_fleet_gives_way_to_a_machine_left_over(machines, tmp_path, options):
    old = waiting(machines, tmp_path, fleet="old")
    kill(old[0], machines, 0)

    process = machines(0, "--robots", 3, *options, verb="up", fleet="new")

    eventually(lambda: process.poll() is not None or (tmp_path / "new0" / "fleet.json").exists())
    assert process.poll() == 1 and "turned this one away" in finish(process)[1]


def test_a_left_over_machine_that_wakes_up_is_not_heard(machines, tmp_path):
    old = waiting(machines, tmp_path, "--patience", 3, fleet="old")
    with client(machines, 1) as robot:
        robot.post(LOG)
    eventually(lambda: len(read_json(tmp_path / "old1" / "run.json")["machines"]) == 3)  # They have met.
    old[1].send_signal(signal.SIGSTOP)  # Its robot and relay go on.
    kill(old[0], machines, 0)
    kill(old[2], machines, 2)

    waiting(machines, tmp_path, "--patience", 3, fleet="new", indices=[0])
    old[1].send_signal(signal.SIGCONT)
    time.sleep(3)

    with client(machines, 0) as robot:
        assert robot.status().peers == [] and not len(robot.snapshot().landmarks.ids)


def test_a_machine_does_not_delete_its_share_of_a_running_fleet(machines, tmp_path):
    processes = waiting(machines, tmp_path)
    with client(machines, 1) as robot:
        robot.post(LOG)
    eventually(lambda: len(read_json(tmp_path / "1" / "run.json")["machines"]) == 3)
    kill(processes[1], machines, 1)

    code, output = finish(machines(1, "--robots", 3, "--overwrite", verb="up"))

    assert code == 2 and "still running" in output
    assert len(list(read_log(tmp_path / "1" / "robots" / "1"))) == len(LOG)


def test_a_machine_that_starts_again_before_its_fleet_has_met_is_no_stranger(machines, tmp_path):
    for index, process in enumerate(waiting(machines, tmp_path)):
        kill(process, machines, index)
    first, _ = (machines(index, "--robots", 3, "--overwrite", verb="up") for index in (0, 1))
    eventually(lambda: not (tmp_path / "1" / "fleet.json").exists() and client(machines, 1))
    eventually(lambda: set(read_json(tmp_path / "1" / "run.json")["machines"]) == {"0", "1"})
    kill(first, machines, 0)

    again = machines(0, "--robots", 3, "--overwrite", verb="up")
    machines(2, "--robots", 3, "--overwrite", verb="up")

    eventually(lambda: again.poll() is not None or (tmp_path / "0" / "fleet.json").exists())
    assert again.poll() is None, finish(again)


@pytest.mark.parametrize(("index", "lost"), [(0, "robots/0"), (1, "robots/2"), (0, "")])
def test_what_a_returning_machine_has_lost_breaks_the_first_promise(machines, tmp_path, index, lost):
    processes = [machines(each, "--settle", 6) for each in range(3)]
    eventually(lambda: entries(tmp_path / str(index)))
    eventually(lambda: not read_json(tmp_path / str(index) / "fleet.json")["feeding"])
    time.sleep(1)  # For the roll call.
    cut_power(processes[index], tmp_path / str(index))
    shutil.rmtree(tmp_path / str(index) / lost)

    processes[index] = machines(index, "--settle", 6)

    assert [finish(process)[0] for process in processes] == [1, 1, 1]
    assert verdicts(tmp_path / "0")[1] is False
    assert " lost 21 " in read_json(tmp_path / "0" / "report.json")["promises"][0]["detail"]


def test_a_machine_that_is_lost_at_the_end_stays_out_and_leaves_a_promise_unchecked(machines, tmp_path):
    options = "--patience", 4, "--engine", "tests.fleet.engines:Restless"  # Its probes take a while.
    processes = [machines(index, *options) for index in range(3)]
    cut_power(processes[2], tmp_path / "2")
    eventually((tmp_path / "0" / "answers").exists)
    processes[1].send_signal(signal.SIGSTOP)  # The run can't end meanwhile.

    back = machines(2, *options)

    eventually(lambda: back.poll() is not None or not (tmp_path / "2" / "fleet.json").exists())
    processes[1].send_signal(signal.SIGCONT)
    code, output = finish(back)
    assert code == 1 and "has ended without it" in output, output
    finish(processes[0])
    assert verdicts(tmp_path / "0")[1] is None


def test_a_machine_with_a_new_disk_may_be_up_long_before_the_others(machines, tmp_path):
    def up(index):
        return machines(index, "--robots", 3, "--patience", 3, verb="up")

    def names(index):
        return read_json(tmp_path / str(index) / "run.json")["machines"]

    processes = [up(index) for index in range(3)]
    eventually(lambda: all(entries(tmp_path / str(i)) and len(names(i)) == 3 for i in range(3)))
    for index, process in enumerate(processes):
        process.terminate()
        finish(process)
        (tmp_path / str(index) / "fleet.json").unlink()
    shutil.rmtree(tmp_path / "1")
    processes[1] = up(1)
    entries(tmp_path / "1")

    processes[0], processes[2] = up(0), up(2)

    eventually(lambda: names(1) == names(0) or processes[0].poll() is not None)
    assert names(1) == names(0) and [process.poll() for process in processes] == [None] * 3


def test_a_fault_may_name_a_machine_as_it_was_known_before_the_others_came(machines, tmp_path):
    waiting(machines, tmp_path, "--patience", 3, indices=[0])
    alone = RunFolder(tmp_path / "0").read_fleet()
    waiting(machines, tmp_path, "--patience", 3, indices=[1])
    eventually(lambda: read_json(tmp_path / "0" / "fleet.json")["machines"])

    request_fault(alone, "kill", [0], KEY)

    eventually(lambda: entries(tmp_path / "0")[0]["state"] == "down")


def test_a_fleet_starts_though_the_last_one_had_its_process_id(tmp_path, monkeypatch):
    def read_fleet(folder, honest=RunFolder.read_fleet):
        fleet = honest(folder)
        if fleet.stopped:
            fleet.pid = mock.ANY
        return fleet

    Fleet(robots=1, engine="loopy", out=tmp_path).close()
    monkeypatch.setattr(RunFolder, "read_fleet", read_fleet)
    with Fleet(robots=1, engine="loopy", out=tmp_path) as fleet:
        assert fleet.robot(0).post([]) == -1


def test_a_forked_child_leaves_a_fleet_alone():
    program = """
import os, sys, driftmap
with driftmap.Fleet(robots=1, engine="loopy") as fleet:
    if not os.fork():
        sys.exit()
    os.wait()
    fleet.fault("restart", 0)
    assert (fleet.folder / "robots" / "0" / "log.sqlite").exists()
assert not fleet.folder.exists()
"""
    subprocess.run([sys.executable, "-c", program], env=ENVIRONMENT, check=True, timeout=300)


def test_a_fleet_with_no_robot_running_has_not_settled():
    with Fleet(robots=1, engine="loopy") as fleet:
        fleet.fault("kill")
        with pytest.raises(TimeoutError, match="no robot is running"):
            fleet.wait_until_settled(2)
