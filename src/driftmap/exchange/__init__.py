"""How records and letters travel between robots, with no sockets or clocks.

Records and sums go to every robot in reach, and a connected group ends with the same ones, whatever was lost,
repeated, reordered, replayed or damaged. A letter goes to one robot, and may be lost, repeated or overtaken.
The exchange reads no body. Give an `Exchange` a `life` that differs at every start, hand it each datagram,
and call `poll` at `wake_s`.

Nothing queues for an absent neighbour: a backlog is read from the archive when it is sent, so a link that
comes back carries only what is still live. A robot on an empty or old disk fetches its own earlier records
like anyone's. Every datagram has a keyed MAC, which in a session also covers both lives and the datagram's
number, so an old one fails it. Nothing is encrypted, and a link that works one way only carries nothing.
"""

from driftmap.exchange.node import Exchange
from driftmap.exchange.storage.archive import MemoryArchive
from driftmap.exchange.storage.sqlite_archive import DamagedArchiveError, SqliteArchive
from driftmap.exchange.storage.sums import Compose

Archive = MemoryArchive  # The type of either: the one on disk extends the one in memory.

__all__ = [
    "Archive",
    "Compose",
    "DamagedArchiveError",
    "Exchange",
    "MemoryArchive",
    "SqliteArchive",
]
