"""A service's output usually goes to a file, which may be on the disk that is full."""

import os
import subprocess
import sys
import time
from contextlib import suppress

import pytest

from driftmap.cli.output import expendable
from driftmap.client import RobotClient, RobotError
from driftmap.fleet.folder import RunFolder
from driftmap.robot.process import reserve_port
from tests.open_bugs import with_control

pytestmark = pytest.mark.skipif(not os.path.exists("/dev/full"), reason="only Linux has /dev/full")


def require_start(words, is_full, is_up):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}
    command = [sys.executable, "-m", "driftmap", *map(str, words)]
    with (
        open("/dev/full" if is_full else os.devnull, "wb") as output,
        subprocess.Popen(command, stdout=output, stderr=output, env=environment) as process,
    ):
        try:
            while not is_up():
                assert process.poll() is None, "it has ended"
                time.sleep(0.05)
        finally:
            process.terminate()


@with_control
def test_a_robot_starts_though_its_output_finds_no_room(tmp_path, trigger):
    def is_settled():
        with suppress(RobotError), RobotClient(f"http://127.0.0.1:{port}", patience_s=0) as client:
            return client.status().settled
        return False

    with reserve_port() as reserved:
        port = reserved.getsockname()[1]
        require_start(["robot", 0, "--folder", tmp_path, "--port", port], trigger, is_settled)


@with_control
def test_a_fleet_starts_though_its_output_finds_no_room(tmp_path, trigger):
    require_start(["up", "--robots", 1, "--out", tmp_path], trigger, RunFolder(tmp_path).fleet.exists)


def test_nor_does_a_full_pipe_that_does_not_block_stop_anything(monkeypatch):
    ends = os.pipe()
    with open(ends[0], "rb"), open(ends[1], "w") as pipe:
        os.set_blocking(ends[1], False)
        monkeypatch.setattr(sys, "__stderr__", pipe)
        assert expendable(pipe).write("progress\n" * 10**6) == 9 * 10**6
