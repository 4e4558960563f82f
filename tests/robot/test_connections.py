"""Callers of every kind, the silent, the slow and those who leave included."""

import gzip
import http.client
import json
import re
import resource
import socket
import time
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import pytest

from tests.robot.toy import body, drive, survey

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


@pytest.mark.parametrize("form", ["gzip", "chunked", "continue", "split head", "bom"])
def test_less_usual_posts_are_stored_too(connection, form):
    text = body(*PATH)
    whole = {
        "gzip": request(gzip.compress(text), b"Content-Encoding: gzip"),
        "chunked": request(
            b"%x\r\n%b\r\n0\r\n\r\n" % (len(text), text), b"Transfer-Encoding: chunked", length=False
        ),
        "continue": request(text, b"Expect: 100-continue"),
        "split head": request(text),
        "bom": request(b"\xef\xbb\xbf" + text),
    }[form]
    connection.sendall(whole[:40])
    time.sleep(0.05 * (form == "split head"))
    connection.sendall(whole[40:])
    assert answer(connection) == (200, 7)


def test_posts_sent_ahead_of_their_answers_are_all_answered_in_order(connection):
    connection.sendall(request(body(PATH[0])) + request(body(PATH[1])))
    received = b""
    while b'"acknowledged":1' not in received:
        received += connection.recv(65536)
    assert received.count(b"200 OK") == 2


def ask(robot, target):
    connected = socket.socket()
    connected.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connected.connect(("127.0.0.1", urlsplit(robot.url).port))
    connected.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    return connected


def is_answered_whole(connected):
    response = http.client.HTTPResponse(connected)
    try:
        response.begin()
        return response.status == 200 and bool(response.read())
    except (ConnectionError, http.client.IncompleteRead):
        return False


def queries_done(robot):
    return float(re.search(rb'jobs_total\{kind="query"\} (\S+)', robot.client.get("/metrics"))[1])


def hold_the_engine(robot):
    robot.client.post(drive(50_000))
    robot.status_when(lambda status: status.settled)
    robot.hold.touch()
    robot.client.post([survey(50_000, 7)])
    time.sleep(0.5)


def test_queries_whose_callers_have_left_are_dropped(robot):
    hold_the_engine(robot)
    callers = [ask(robot, f"/v1/poses?to={last}") for last in (*range(50), 0)]
    time.sleep(0.5)
    for caller in callers[:-1]:
        caller.close()
    time.sleep(0.5)
    robot.hold.unlink()
    with callers[-1]:
        assert callers[-1].recv(12) == b"HTTP/1.1 200"
    assert robot.client.map().ids.tolist() == [7]
    assert queries_done(robot) == 2


def test_a_small_query_overtakes_large_ones_whose_unread_answers_are_not_all_kept(robot):
    hold_the_engine(robot)
    with ExitStack() as stack:
        large = [stack.enter_context(ask(robot, f"/v1/poses?from={first}")) for first in range(10)]
        time.sleep(0.5)
        small = stack.enter_context(ask(robot, "/v1/poses?from=49999"))
        time.sleep(0.5)
        robot.hold.unlink()
        assert small.recv(12) == b"HTTP/1.1 200"
        assert queries_done(robot) < 6
        large[-1].recv(1, socket.MSG_PEEK)
        assert 0 < sum(map(is_answered_whole, large)) < 10
        assert robot.client.map().ids.tolist() == [7]
    assert len(robot.client.poses().ids) == 50_000 and robot.errors.read_text() == ""


def test_silent_and_garbled_callers_keep_nobody_out_and_leave_no_output(launch):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, limits[1]))
    try:
        robot = launch()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    robot.client.status()
    address = "127.0.0.1", urlsplit(robot.url).port
    with ExitStack() as stack:
        silent = [stack.enter_context(socket.create_connection(address, 30)) for _ in range(200)]
        silent[-1].sendall(b"GET /v1/map HTTP/1.1\r\nno header\r\n\r\n")
        assert b" 400 " in silent[-1].recv(20)
        assert robot.client.post(PATH) == 7
        assert silent[0].recv(1) == b""
    assert robot.errors.read_text() == ""


def test_head_answers_as_get_does_without_the_body(robot):
    robot.client.post(drive(3000))
    with closing(http.client.HTTPConnection(urlsplit(robot.url).netloc, timeout=60)) as connection:
        for target in "/v1/poses", "/v1/measurements?limit=3000", "/v1/openapi.json", "/v1/pulse":
            for method in "HEAD", "GET":
                connection.request(method, target)
                response = connection.getresponse()
                assert (response.status, bool(response.read())) == (200, method == "GET")
