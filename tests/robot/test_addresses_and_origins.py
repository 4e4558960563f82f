"""Peers' names are followed, a missing link names its cause, and every `Origin` is checked."""

import asyncio
import errno
import socket
import threading

import pytest
from multidict import CIMultiDict

from driftmap.model.errors import InputError
from driftmap.robot import directory
from driftmap.robot.api.guard import Guard
from driftmap.robot.directory import Directory, for_socket, from_socket


@pytest.fixture
def udp():
    with socket.socket(type=socket.SOCK_DGRAM) as bound:
        bound.bind(("127.0.0.1", 0))
        yield bound


@pytest.fixture
def hosts(monkeypatch):
    """A name server of our own. It never answers for names that begin with `far`."""
    known, over, real = {}, threading.Event(), socket.getaddrinfo

    def look_up(host, port, family, kind, protocol, flags):
        if host.startswith("far") and not flags & socket.AI_NUMERICHOST:
            over.wait()
        host = host if flags & socket.AI_NUMERICHOST else known.get(host, host)
        return real(host, port, family, kind, protocol, flags | socket.AI_NUMERICHOST)

    monkeypatch.setattr(directory, "LOOK_UP_S", 0.01)
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield known
    over.set()


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


def test_a_name_is_found_late_and_followed_while_others_get_no_answer(udp, hosts):
    peers = Directory({n: [(f"far{n}" if n > 1 else "hauler", 9)] for n in range(20, 0, -1)}, udp)

    async def live():
        following = asyncio.create_task(peers.follow())
        await until(lambda: "robot 1 at hauler:9: its name can't be looked up" in peers.trouble(0))
        for host in "127.0.0.2", "127.0.0.3":
            hosts["hauler"] = host
            await until(lambda host=host: peers.found[1] == {(host, 9)})
        following.cancel()

    asyncio.run(live())
    assert "robot 1 at hauler:9: it may be down" in peers.trouble(0)


def test_a_peer_may_have_two_addresses(udp):
    both = [("127.0.0.2", 9), ("127.0.0.3", 9)]
    assert Directory({1: both}, udp).found == {1: set(both)}


def test_a_robot_on_loopback_says_that_it_needs_a_host(udp):
    assert "set --host" in Directory({1: [("192.0.2.1", 9)]}, udp).trouble(0)


def test_a_send_that_fails_is_the_cause_until_one_succeeds(udp):
    peers = Directory({1: [address := ("127.0.0.2", 9)]}, udp)
    peers.note_send(address, OSError(errno.ENETUNREACH, "Network is unreachable"))
    assert "Network is unreachable" in peers.trouble(0)
    peers.note_send(address, None)
    assert "it may be down" in peers.trouble(0)


def test_a_link_local_address_keeps_its_interface():
    assert for_socket(from_socket(heard := ("fe80::2", 9, 0, 3))) == heard
    assert from_socket(("::1", 9, 0, 0)) == ("::1", 9)


@pytest.mark.parametrize("address, cause", [(("a", 0), "port"), (("a..b", 9), "name"), (("::1", 9), "IPv6")])
def test_what_can_never_be_an_address_is_refused(udp, address, cause):
    with pytest.raises(InputError, match=cause):
        Directory({1: [address]}, udp)


def test_a_foreign_origin_is_refused_behind_a_good_one():
    headers = CIMultiDict(
        [("Host", "localhost"), ("Origin", "http://localhost"), ("Origin", "http://a.test")]
    )
    assert Guard("127.0.0.1", "").objection(headers)[0] == 403
