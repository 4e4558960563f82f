"""Large queries and slow readers must not cost other callers their answers."""

import asyncio
import socket
import time
from contextlib import ExitStack, suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from driftmap.robot.api import connections
from tests.robot.test_connections import ask, hold_the_engine, is_answered_whole
from tests.robot.toy import drive


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/bug-{name}.md")


def has_an_answer(connected):
    with suppress(BlockingIOError):
        return bool(connected.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    return False


@open_bug("joints-are-not-overtaken")
def test_a_small_query_overtakes_large_joints(robot):
    hold_the_engine(robot)
    with ExitStack() as stack:
        lists = (",".join(map(str, range(first, first + 200))) for first in range(40))
        large = [stack.enter_context(ask(robot, f"/v1/joint?poses={poses}")) for poses in lists]
        time.sleep(0.5)
        small = stack.enter_context(ask(robot, "/v1/poses?from=now"))
        time.sleep(0.5)
        robot.hold.unlink()
        small.recv(1)
        assert sum(map(has_an_answer, large)) < 30


def test_readers_that_have_stopped_give_way_to_a_new_one(robot):
    robot.client.post(drive(100_000))
    with ExitStack() as stack:
        for _ in range(3):
            stack.enter_context(ask(robot, "/v1/poses")).recv(12)
        time.sleep(3)
        assert is_answered_whole(stack.enter_context(ask(robot, "/v1/poses")))


@pytest.mark.skipif(not hasattr(socket, "TCP_CORK"), reason="it rests on how Linux wakes a writer")
def test_a_slow_reader_that_never_pauses_is_not_dropped(monkeypatch):
    """It reads at 100 kbps for two minutes of the loop's time, which passes only as it reads."""
    size, now_s = 12 * 2**20, [0.0]

    async def answer(request) -> web.StreamResponse:
        return await connections.Readers().send(request, bytes(size))

    async def read():
        loop, got = asyncio.get_running_loop(), 0
        monkeypatch.setattr(loop, "time", lambda: now_s[0])
        async with RawTestServer(answer) as server:
            with socket.create_connection((server.host, server.port)) as caller, suppress(ConnectionError):
                caller.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                caller.setblocking(False)
                while part := await loop.sock_recv(caller, 12_500):
                    got += len(part)
                    if now_s[0] < 120:
                        now_s[0] += len(part) / 12_500
                        await asyncio.to_thread(time.sleep, 0.005)
        return got

    assert asyncio.run(read()) > size
