"""Overhearing a fleet, or being a user of its machine, is not enough to order a fault."""

import contextlib
import http.client
import json
import os
from urllib.parse import urlsplit

import pytest

from driftmap import Fleet, RunningFleet
from driftmap.fleet.folder import RunFolder
from driftmap.system.tokens import authorization
from tests.fleet.support import KEY, entries, finish, start

NOBODY = 65534


def status_of(url, body, headers, user=None):
    address = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(address.netloc)) as connection:
        connection.connect()
        if user is not None:
            os.fchown(connection.sock.fileno(), user, -1)
        connection.request("POST", address.path, body, headers)
        return connection.getresponse().status


@contextlib.contextmanager
def keyed_fleet(out):
    process = start("up", "--robots", 1, "--engine", "loopy", "--out", out, key=KEY)
    try:
        entries(out)
        with RunningFleet(out, fleet_key=KEY) as fleet:
            yield fleet
    finally:
        process.terminate()
        finish(process)


def killing(described):
    return json.dumps({"fleet_id": described.fleet_id, "do": "kill"})


def test_nothing_that_a_keyed_fleets_callers_send_orders_another_fault(tmp_path, monkeypatch):
    heard, request = [], http.client.HTTPConnection.request

    def overhear(connection, method, path, body=None, headers=()):
        if path == "/v1/faults":
            heard.append((body, dict(headers)))
        return request(connection, method, path, body, dict(headers))

    with keyed_fleet(tmp_path) as fleet:
        with monkeypatch.context() as patch:
            patch.setattr(http.client.HTTPConnection, "request", overhear)
            fleet.fault("kill", 0)
            fleet.fault("restart", 0)
        described = RunFolder(tmp_path).read_fleet()
        assert len(heard) == 2
        for body, headers in *heard, (killing(described), authorization(KEY)), (killing(described), {}):
            assert status_of(f"{described.control_url}/v1/faults", body, headers) == 403
        assert entries(tmp_path)[0]["state"] == "running"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a socket to another user")
def test_a_fleet_with_no_key_takes_orders_from_its_own_user_alone(tmp_path):
    with Fleet(robots=1, out=tmp_path, engine="loopy") as fleet:
        described = RunFolder(tmp_path).read_fleet()
        for url in f"{described.control_url}/v1/faults", f"{described.page_url}robots/0/faults":
            assert status_of(url, killing(described), {}, NOBODY) in (403, 422)
            assert entries(tmp_path)[0]["state"] == "running"
        assert status_of(url, killing(described), {}) == 200
        assert entries(tmp_path)[0]["state"] == "down"
        fleet.fault("restart", 0)
        assert entries(tmp_path)[0]["state"] == "running"
