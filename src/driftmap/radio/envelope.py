"""How datagrams are addressed between a robot and its relay, in both directions.

A UDP packet holds one or more datagrams, each after a header: sender, recipient (-1 for every robot in
range), time and length. The time is when it was sent or arrived, by the fleet's steady clock, so that
either side can read its socket late. Headers never go on the air, so they count against no link.
"""

import struct
from collections.abc import Iterable

# Sender, recipient (None: every robot in range), the datagram and its time.
Addressed = tuple[int, int | None, bytes, float]

MAX_PACKET_BYTES = 9000  # The most that macOS sends by default.
_HEADER = struct.Struct("<qqdH")
_EVERYONE = -1


def pack(datagrams: Iterable[Addressed]) -> list[bytes]:
    """The datagrams in order, in as few packets as hold them."""
    packets: list[bytes] = []
    packet = bytearray()
    for sender, recipient, datagram, time_s in datagrams:
        if packet and len(packet) + _HEADER.size + len(datagram) > MAX_PACKET_BYTES:
            packets.append(bytes(packet))
            packet.clear()
        packet += _HEADER.pack(sender, _EVERYONE if recipient is None else recipient, time_s, len(datagram))
        packet += datagram
    if packet:
        packets.append(bytes(packet))
    return packets


def unpack(packet: bytes) -> list[Addressed]:
    """The datagrams in a packet, up to the first that is cut short. It never raises."""
    datagrams: list[Addressed] = []
    end = 0
    while (start := end + _HEADER.size) <= len(packet):
        sender, recipient, time_s, length = _HEADER.unpack_from(packet, end)
        end = start + length
        if end > len(packet):
            break
        datagrams.append((sender, None if recipient == _EVERYONE else recipient, packet[start:end], time_s))
    return datagrams
