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
    # Turn it on if the radio takes turns on the air with all in range, which a robot can't find out. It then
    # broadcasts and naps longer, and 24 robots that never settled do so in about 20 s. With a link to each
    # neighbour the naps only delay news. See journal/exchange-shared-channel.md.
    shared_channel: bool = False
    # Turn it on for a fixed radio, which then solves only when asked: 43% less CPU in 3D. It is off because
    # a relay refuses measurements. See `station.py` and journal/fixed-radios.md.
    is_relay: bool = False
    # A fleet turns it on when robots far outnumber cores. It saves a quarter of the main thread's CPU after
    # the stop, but a hop may wait 20 ms more, for no gain on free cores. See journal/overload.md.
    crowded: bool = False
    # So many `seq`s were used in earlier shifts. Until it has them again, only its fleet's feeder may post.
    owed: int = 0
    datum: Datum = Datum()


class Listening(msgspec.Struct, frozen=True):
    """Where a running robot can be reached."""

    url: str
    http_port: int
    udp_port: int
