"""The short way through HTTP must answer as the full server does, and hand over whatever it can't read."""

import gzip
import http.client
import json
import socket
import time
from urllib.parse import urlsplit

import pytest

from driftmap.robot.api.guard import Guard
from driftmap.robot.api.lane import Lane
from driftmap.robot.api.server import Gate
from tests.robot.toy import body, drive

PATH = drive(8)


def request(text, *headers, length=True):
    lines = [b"POST /v1/measurements HTTP/1.1", b"Host: localhost", *headers]
    return b"\r\n".join([*lines, *[b"Content-Length: %d" % len(text)] * length, b"", text])


def answer(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, json.loads(response.read())["acknowledged"]


@pytest.fixture
def connection(robot):
    with socket.create_connection(("127.0.0.1", urlsplit(robot.url).port), timeout=60) as connected:
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        yield connected


def test_one_connection_takes_posts_in_parts_then_a_refusal_then_more_posts(connection, robot):
    for seq, cut in enumerate([10_000, -5]):
        whole = request(body(PATH[seq]))
        for part in whole[:cut], whole[cut:]:
            connection.sendall(part)
            time.sleep(0.05)
        assert answer(connection) == (200, seq)
    connection.sendall(request(body(PATH[5])))
    assert answer(connection) == (409, 1)
    connection.sendall(request(body(PATH[2])))
    assert answer(connection) == (200, 2)
    assert b'{path="/v1/measurements",code="200"} 3.0' in robot.client.get("/metrics")


@pytest.mark.parametrize("form", ["gzip", "chunked", "continue", "split head"])
def test_less_usual_posts_are_stored_too(connection, form):
    text = body(*PATH)
    whole = {
        "gzip": request(gzip.compress(text), b"Content-Encoding: gzip"),
        "chunked": request(
            b"%x\r\n%b\r\n0\r\n\r\n" % (len(text), text), b"Transfer-Encoding: chunked", length=False
        ),
        "continue": request(text, b"Expect: 100-continue"),
        "split head": request(text),
    }[form]
    connection.sendall(whole[:40])
    time.sleep(0.05 * (form == "split head"))
    connection.sendall(whole[40:])
    assert answer(connection) == (200, 7)


def test_posts_sent_ahead_of_their_answers_are_all_answered_in_order(connection):
    connection.sendall(request(body(PATH[0])) + request(body(PATH[1])))
    received = b""
    while b'"acknowledged":1' not in received:
        received += connection.recv(4096)
    assert received.count(b"200 OK") == 2


def test_off_loopback_the_lane_stores_nothing_without_the_key():
    class Recorder:
        def __init__(self):
            self.calls = []

        def __getattr__(self, name):
            return lambda *_: self.calls.append(name)

    for key, expected in (b"another", []), (b"secret", [b"[]"]):
        gate, stored, full_server = Gate(Guard("robot7.example", "secret"), print), [], Recorder()
        gate.try_post = lambda text, stored=stored: stored.append(text) or b"{}"
        lane = Lane(gate, lambda full_server=full_server: full_server)
        lane.connection_made(Recorder())
        lane.data_received(request(b"[]", b"Authorization: Bearer " + key))
        assert (stored, "data_received" in full_server.calls) == (expected, not expected)
