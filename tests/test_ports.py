"""The tests' own ports are not taken by other sockets while a robot starts."""

import socket
from contextlib import ExitStack

from tests.ports import HOST, robot_port


def test_ports_stay_free_while_other_programs_open_sockets():
    with ExitStack() as stack:
        ports = [stack.enter_context(robot_port()) for _ in range(200)]
        others = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(400)]
        for other in others:
            other.bind((HOST, 0))
        assert len(set(ports) - {other.getsockname()[1] for other in others}) == len(ports)
