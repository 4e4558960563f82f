"""Ports for robots that are told each other's addresses before they start."""

import random
import socket
from contextlib import contextmanager

HOST = "127.0.0.1"
# A UDP port can't be held for another process. These are below those that a system gives out unasked.
PORTS = range(10_000, 16_000, 2)


@contextmanager
def robot_port():
    """A port that stays free for TCP and UDP. Holding the next one keeps other tests off it."""
    for port in random.SystemRandom().sample(PORTS, len(PORTS)):
        with socket.socket() as held:
            try:
                held.bind((HOST, port + 1))
                for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                    with socket.socket(type=kind) as probe:
                        probe.bind((HOST, port))
            except OSError:
                continue
            yield port
            return
    raise OSError("no port is free")
