"""A client waits for a reply that a living robot holds on purpose, and gives up on a robot that is silent."""

import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from driftmap.client import RobotClient, RobotError

HELD = [("/v1/pulse", {"after": "1", "wait": 3600}), ("/v1/poses", {"robot": 1})]


@pytest.fixture
def holder():
    """Stands in for a robot that answers a GET only after two other calls, or no call while it is paused."""
    asked, running = threading.Semaphore(0), threading.Event()

    class Holder(BaseHTTPRequestHandler):
        def handle(self):
            with suppress(ConnectionError):  # The client has given up.
                super().handle()

        def do_HEAD(self):
            running.wait()
            self.send_response(200)
            self.end_headers()
            asked.release()

        def do_GET(self):
            if asked.acquire(timeout=30) and asked.acquire(timeout=30):
                self.do_HEAD()
                self.wfile.write(b"{}")

    with ThreadingHTTPServer(("127.0.0.1", 0), Holder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with RobotClient(f"http://127.0.0.1:{server.server_port}", patience_s=0, timeout_s=2) as client:
            yield client, running
        running.set()
        server.shutdown()


@pytest.mark.parametrize("call", HELD)
def test_it_waits_for_as_long_as_the_robot_lives(holder, call):
    client, running = holder
    running.set()
    assert client.get(*call) == b"{}"
    running.clear()
    with pytest.raises(RobotError, match="timed out"):
        client.get(*call)


def test_a_pulse_may_be_longer_than_a_silence(launch):
    robot = launch()
    robot.status_when(lambda status: status.settled)
    with RobotClient(robot.url, patience_s=0, timeout_s=4) as client:
        version, start_s = client.pulse().belief_version, time.monotonic()
        assert client.pulse(version, wait_s=5).belief_version == version
    assert time.monotonic() - start_s > 4
