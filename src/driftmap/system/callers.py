"""Which user of this machine is at the other end of a connection over loopback. Only Linux tells."""

import os
import socket
import struct

Address = tuple[str, int]

# See sock_diag(7). Both messages begin with netlink's header, and name the socket in 48 bytes.
_NETLINK_SOCK_DIAG, _BY_FAMILY, _IS_REQUEST, _ANY = 4, 20, 1, 0xFFFFFFFF
_SOCKET = struct.Struct("!HH16s16s4xII")
_REQUEST = struct.Struct("=IHH8x BB2xI48s")
_REPLY = struct.Struct("=16x 4x48x12x II")


def is_another_user(own: Address, caller: Address) -> bool:
    """Root is none, as nothing keeps it out. One who has hung up can't be told, and so counts as another."""
    return _user_of(own, caller) is not None and _user_of(caller, own) not in (0, os.geteuid())


def _user_of(near: Address, far: Address) -> int | None:
    """Of the open IPv4 socket that is at `near`. None if there is none, or if the system doesn't say."""
    if not hasattr(socket, "AF_NETLINK"):
        return None
    ends = _SOCKET.pack(near[1], far[1], socket.inet_aton(near[0]), socket.inet_aton(far[0]), _ANY, _ANY)
    header = _REQUEST.size, _BY_FAMILY, _IS_REQUEST
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_REQUEST.pack(*header, socket.AF_INET, socket.IPPROTO_TCP, _ANY, ends))
            reply = kernel.recv(1024)
    except OSError:
        return None
    if struct.unpack_from("=4xH", reply) != (_BY_FAMILY,):
        return None
    user, inode = _REPLY.unpack_from(reply)
    return user if inode else None
