"""What a robot process is started with."""

import msgspec

from driftmap.model.datum import Datum

Address = tuple[str, int]
FEEDER_HEADER = "Driftmap-Feeder"


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """One robot's identity, disk and addresses. A port of 0 is any free one."""

    robot: int
    folder: str  # The robot's disk; made if missing.
    engine: str = "clustered"
    host: str = "127.0.0.1"
    http_port: int = 0
    udp_port: int = 0
    # The radio is the simulator's or, for a robot run alone, its peers' UDP addresses by id.
    relay: Address | None = None
    peers: dict[int, list[Address]] = {}
    # Signs datagrams. Off loopback it is required, and HTTP calls must carry it as a bearer token.
    fleet_key: str = ""
    shared_channel: bool = False  # Its radio takes turns on the air with all in range.
    is_relay: bool = False  # It is a fixed radio: see `station.py`.
    crowded: bool = False  # It shares its cores with many other robots.
    # So many `seq`s were used in earlier shifts. Until it has them again, only its fleet's feeder may post.
    owed: int = 0
    datum: Datum = Datum()


class Listening(msgspec.Struct, frozen=True):
    """Where a running robot can be reached."""

    url: str
    http_port: int
    udp_port: int
