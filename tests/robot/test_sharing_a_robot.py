"""Large queries and slow readers must not cost other callers their answers."""

import asyncio
import socket
import time
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from driftmap.robot.api import connections
from driftmap.robot.queries import JointQuery, PosesQuery
from driftmap.robot.worker import BackThread, Worker
from tests.robot.test_connections import ask, is_answered_whole
from tests.robot.test_front import started
from tests.robot.toy import body, drive

LARGE = {
    "joints": [JointQuery((), tuple(range(first, first + 20))) for first in range(10)],
    "thinned paths": [PosesQuery(first, step=200) for first in range(10)],
}


@pytest.mark.parametrize("kind", LARGE)
def test_a_small_query_overtakes_large_ones_that_give_few_poses(kind):
    """On a clock by which each answer takes a second."""
    robot, small, answered = started(), PosesQuery(990, 999), []
    robot.post(body(*drive(1000)), 0.0)
    clock, answer = SimpleNamespace(steady_s=0.0, call_at=lambda *_: None), robot.back.answer

    def timed(query, inbox):
        clock.steady_s += 1
        answered.append(query)
        return answer(small, inbox)

    async def ask_at_once():
        worker = Worker(robot.front, robot.back, BackThread(), clock)
        asked = asyncio.gather(*map(worker.ask, [*LARGE[kind], small]))
        running = asyncio.create_task(worker.run(lambda: None))
        await asyncio.wait([asked, running], return_when=asyncio.FIRST_COMPLETED)
        worker.disk.close()

    robot.back.answer = timed
    asyncio.run(ask_at_once())
    assert answered.index(small) == 1 and len(answered) == 11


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
