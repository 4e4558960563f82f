"""However a fleet ends, it leaves no process behind."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.fleet.support import ENVIRONMENT, entries, eventually, finish, is_gone, read_json, start


def family_with_a_paused_robot(process, folder):
    os.kill(entries(folder)[1]["pid"], signal.SIGSTOP)
    family = psutil.Process(process.pid).children(recursive=True)
    assert len(family) >= 5  # Two robots, their parent, a relay and a feeder.
    return family


@pytest.mark.parametrize(
    ("command", "number", "code"),
    [("up", signal.SIGINT, 0), ("run", signal.SIGTERM, 143), ("up", signal.SIGKILL, -9)],
)
def test_a_signal_ends_every_process(tmp_path, command, number, code):
    process = start(command, "demo", "--robots", 2, "--engine", "loopy", "--out", tmp_path)
    family = family_with_a_paused_robot(process, tmp_path)

    process.send_signal(number)

    assert finish(process)[0] == code
    eventually(lambda: all(map(is_gone, family)), patience_s=0 if code >= 0 else 30)


def test_losing_a_helper_process_ends_the_fleet_with_a_message(tmp_path):
    process = start("up", "--robots", 2, "--engine", "loopy", "--out", tmp_path)
    family = family_with_a_paused_robot(process, tmp_path)

    max(psutil.Process(process.pid).children(), key=lambda child: (child.create_time(), child.pid)).kill()

    code, output = finish(process)
    assert code == 1 and "ended unexpectedly" in output
    assert all(map(is_gone, family))


def test_a_library_fleet_ends_with_the_program_that_started_it(tmp_path):
    program = "import driftmap, sys; f = driftmap.Fleet(robots=2, engine='loopy', out=sys.argv[1]); input()"
    with subprocess.Popen(
        [sys.executable, "-c", program, tmp_path], stdin=subprocess.PIPE, env=ENVIRONMENT
    ) as user:
        family = family_with_a_paused_robot(user, tmp_path)
        user.kill()
    eventually(lambda: all(map(is_gone, family)))


def test_a_relay_that_dies_while_nothing_is_asked_of_it_is_noticed(tmp_path):
    process = start("up", "--robots", 2, "--engine", "loopy", "--out", tmp_path)
    entries(tmp_path)
    eventually(lambda: not read_json(tmp_path / "fleet.json")["feeding"])

    max(psutil.Process(process.pid).children(), key=lambda child: (child.create_time(), child.pid)).kill()

    code, output = finish(process)
    assert code == 1 and "the relay process" in output
