"""A peer's name is followed to a new address, and every `Origin` is checked."""

import asyncio
import socket

from multidict import CIMultiDict

from driftmap.robot import process
from driftmap.robot.api.guard import Guard


def test_a_peer_that_is_given_by_name_is_looked_up_again(monkeypatch):
    monkeypatch.setattr(process, "LOOK_UP_S", 0.01)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(0, 0, 0, "", ("127.0.0.3", 9))])
    found = {1: ("127.0.0.2", 9)}

    async def until_moved(udp):
        following = asyncio.create_task(process._follow({1: ("hauler", 9)}, found, udp))
        async with asyncio.timeout(30):
            while found[1] != ("127.0.0.3", 9):
                await asyncio.sleep(0.01)
        following.cancel()

    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        asyncio.run(until_moved(udp))


def test_a_foreign_origin_is_refused_behind_a_good_one():
    headers = CIMultiDict(
        [("Host", "localhost"), ("Origin", "http://localhost"), ("Origin", "http://a.test")]
    )
    assert Guard("127.0.0.1", "").objection(headers)[0] == 403
