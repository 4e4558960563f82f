import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest

from driftmap.client import RobotClient
from driftmap.robot.process import reserve_port
from driftmap.robot.settings import Settings

MAIN = """
import sys, msgspec
from driftmap.robot.process import serve
from driftmap.robot.settings import Settings
serve(msgspec.json.decode(sys.argv[1], type=Settings))
"""


class RealRobot:
    """A robot process with the toy engine, whose solves last as long as the file `hold` exists."""

    def __init__(self, folder, port, **settings):
        self.hold, self.errors = folder.with_suffix(".hold"), folder.with_suffix(".errors")
        self.url = f"http://127.0.0.1:{port}"
        self.settings = Settings(
            folder=str(folder), http_port=port, engine="tests.robot.toy:ToyEngine", **settings
        )
        self.client = RobotClient(self.url)
        self.start()

    def start(self):
        with self.errors.open("a") as errors:
            self.process = subprocess.Popen(
                [sys.executable, "-c", MAIN, msgspec.json.encode(self.settings)],
                cwd=Path(__file__).parents[2],
                env=os.environ | {"TOY_HOLD": str(self.hold)},
                stderr=errors,
            )

    def kill(self):
        self.process.kill()
        self.process.wait()

    def status_when(self, condition):
        give_up_s = time.monotonic() + 60
        while not condition(status := self.client.status()):
            assert time.monotonic() < give_up_s, status
            time.sleep(0.05)
        return status


@pytest.fixture
def launch(tmp_path):
    with ExitStack() as stack:

        def launch(robot=0, folder=None, **settings):
            port = stack.enter_context(reserve_port()).getsockname()[1]
            real = RealRobot(folder or tmp_path / f"robot{robot}", port, robot=robot, **settings)
            stack.callback(real.kill)
            stack.callback(real.client.close)
            return real

        yield launch


@pytest.fixture
def robot(launch):
    real = launch()
    real.client.status()
    return real


@pytest.fixture
def pair(free_address, launch):
    """Two robots with no relay, each given the other's UDP address."""
    addresses = [free_address(), free_address()]
    robots = [launch(i, udp_port=addresses[i][1], peers={1 - i: [addresses[1 - i]]}) for i in (0, 1)]
    for real in robots:
        real.status_when(lambda status: status.peers)
    return robots
