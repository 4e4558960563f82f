import os
import socket

import pytest

from tests.fleet.support import KEY, start, write_recording


@pytest.fixture
def machines(tmp_path):
    """Starts the machine with a given index. Each test run has addresses of its own."""
    hosts = [f"127.{1 + os.getpid() % 250}.{os.getpid() // 250 % 250}.{index + 1}" for index in range(3)]
    try:
        socket.create_server((hosts[0], 0)).close()
    except OSError:
        pytest.skip("this system has only one loopback address")
    recording = write_recording(tmp_path / "recording", range(6), seconds=3.0)
    started = []

    def machine(index, *options, verb="run", fleet=""):
        place = "--hosts", ",".join(hosts), "--index", index, "--out", tmp_path / f"{fleet}{index}"
        what = (recording, "--settle", 2) if verb == "run" else ()
        started.append(start(verb, *what, *place, "--engine", "loopy", *options, key=KEY))
        return started[-1]

    machine.hosts = hosts
    yield machine
    for process in started:
        process.kill()
        process.communicate()
