"""Robots with no simulator: one that is new or has moved is heard, and one that is refused is named."""

import socket
import time
from contextlib import suppress

from driftmap.exchange import Exchange
from driftmap.exchange.links.channel import handle_of
from driftmap.exchange.links.greeter import Greeter, Sender
from driftmap.exchange.storage.archive import MemoryArchive
from driftmap.exchange.wire import SESSION_BYTE
from driftmap.robot.addresses import MOST_REFUSED, MOST_SILENT, AddressBook

GREETER = Greeter(0, 0, b"", {}, bool, shared_channel=True)
GREETING, CRY, FRAME = GREETER.poll(0.0)[0][1], GREETER.cry(b"news"), bytes([SESSION_BYTE]) * 20
HERE, THERE, ELSEWHERE = (("127.0.0.1", port) for port in (1, 2, 3))


def test_an_old_greeting_from_another_address_gets_a_greeting_and_nothing_else():
    book = AddressBook(0, {})
    book.hear(Sender(1, 7, "fresh"), HERE, 0.0)
    book.hear(Sender(1, 7, "sealed"), ELSEWHERE, 500.0)
    assert book.destinations(1, FRAME, 501.0) == book.destinations(None, CRY, 501.0) == {HERE}
    assert (
        book.destinations(1, GREETING, 501.0) == book.destinations(None, GREETING, 501.0) == {HERE, ELSEWHERE}
    )
    assert book.destinations(1, GREETING, 600.0) == {HERE}


def test_a_peer_that_roams_is_followed_and_a_stray_copy_displaces_no_address():
    book = AddressBook(0, {1: [HERE]})
    book.hear(Sender(1, 7, "fresh"), THERE, 0.0)
    book.hear(Sender(1, 7, "fresh"), ELSEWHERE, 1.0)  # It was lost the first time.
    assert book.destinations(1, FRAME, 2.0) == book.destinations(1, FRAME, 999.0) == {THERE, ELSEWHERE}
    book.hear(Sender(1, 7, "fresh"), THERE, 1000.0)
    assert book.destinations(1, FRAME, 1000.0) == {THERE}
    book.hear(Sender(1, 8, "fresh"), HERE, 1001.0)
    assert book.destinations(1, FRAME, 1001.0) == {HERE} and not book.refused(1001.0)


def test_absent_peers_are_greeted_a_few_at_a_time_and_get_no_news():
    book = AddressBook(0, {robot: [("host", robot)] for robot in range(1, 400)})
    book.hear(Sender(1, 7, "fresh"), ("host", 1), 0.0)
    rounds = [book.destinations(None, GREETING, 1.0) for _ in range(25)]
    assert all(("host", 1) in each and len(each) == 1 + MOST_SILENT for each in rounds)
    assert len(set().union(*rounds)) == 399
    assert book.destinations(None, CRY, 1.0) == {("host", 1)}


def test_two_peers_with_one_id_are_named_and_the_list_of_the_refused_is_short_and_fades():
    book = AddressBook(0, {})
    for life, address in (7, HERE), (8, THERE), (7, HERE):
        book.hear(Sender(1, life, "fresh"), address, 0.0)
    assert "robot 1 at 127.0.0.1:1: two running robots have this id" in book.trouble(1.0)
    for port in range(100):
        book.hear(Sender(5, 1, "none"), ("127.0.0.1", port), 2.0)
    assert len(book.refused(3.0)) == MOST_REFUSED and not book.refused(40.0)
    assert not book.destinations(5, GREETING, 3.0)


def test_a_new_robot_and_one_at_a_new_address_need_only_name_one_that_runs(free_address, launch):
    first = launch(0, udp_port=(address := free_address())[1], fleet_key="key")
    new = launch(1, peers={0: [address]}, fleet_key="key")
    first.status_when(lambda status: status.peers == [1])
    new.kill()
    new.start()  # On any free port.
    launch(2, peers={0: [address]}, fleet_key="key")
    status = new.status_when(lambda status: status.peers == [0, 2] and status.settled)
    assert (status.reason, status.refused, first.client.status().refused) == ("", [], [])


def test_a_robot_with_another_key_or_a_used_id_is_named_and_says_whom_it_misses(
    free_address, launch, tmp_path
):
    first = launch(0, udp_port=(address := free_address())[1], fleet_key="key")
    stranger = launch(7, udp_port=(its := free_address())[1], peers={0: [address]}, fleet_key="another")
    status = first.status_when(lambda status: status.refused and status.settled)
    assert [(each.robot, each.address) for each in status.refused] == [(7, f"127.0.0.1:{its[1]}")]
    assert "robot 7" in status.reason and "another fleet key" in status.reason and not status.peers
    assert "no link to robot 0" in stranger.status_when(lambda status: status.settled).reason
    launch(0, tmp_path / "twin", peers={1: [address]}, fleet_key="key")
    first.status_when(lambda status: "two running robots have this id" in status.reason)


def test_old_datagrams_from_another_address_draw_none_of_a_silent_peers_session(free_address, launch):
    with socket.socket(type=socket.SOCK_DGRAM) as tape:
        tape.bind(("127.0.0.1", 0))
        tape.settimeout(60)
        first = launch(0, udp_port=(address := free_address())[1])
        peer = launch(1, peers={0: [address], 9: [tape.getsockname()]})
        beacon, drawn = tape.recv(2000), []
        first.status_when(lambda status: status.peers == [1])
        peer.kill()
        tape.setblocking(False)
        while first.client.status().peers:
            tape.sendto(beacon, address)
            time.sleep(0.05)
            with suppress(BlockingIOError):
                while True:
                    drawn.append(tape.recv(2000))
        assert all(handle_of(datagram) is None for datagram in drawn)


def test_a_crowd_that_names_only_one_relay_is_joined_in_seconds():
    nodes = [Exchange(robot, 1, MemoryArchive(), b"key") for robot in range(41)]
    books = [AddressBook(robot, {0: [("host", 0)]} if robot else {}) for robot in range(41)]
    for now_s in (tick / 20 for tick in range(100)):
        for robot, node in enumerate(nodes):
            for to, datagram in node.poll(now_s):
                for _, other in books[robot].destinations(to, datagram, now_s):
                    if sender := nodes[other].receive(datagram, now_s):
                        books[other].hear(sender, ("host", robot), now_s)
                        if books[other].welcomes(sender):
                            nodes[robot].receive(nodes[other].beacon, now_s)
    assert len(nodes[0].reachable) == 41


def test_the_log_names_a_refused_peer_once_and_strangers_cannot_fill_it(caplog):
    caplog.set_level("INFO")
    book = AddressBook(0, {})
    for port in (1, 1, 1, *range(2, 1000)):
        book.hear(Sender(5, 7, "none"), ("127.0.0.1", port), 0.0)
    assert len(caplog.messages) == len(set(caplog.messages)) == MOST_REFUSED
    assert caplog.messages[0].startswith("robot 5 at 127.0.0.1:1 is refused") and "key" in caplog.messages[0]
