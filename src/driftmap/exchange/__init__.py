"""How records and letters travel between robots, with no sockets or clocks."""

from driftmap.exchange.node import Exchange
from driftmap.exchange.storage.archive import MemoryArchive
from driftmap.exchange.storage.sqlite_archive import DamagedArchiveError, SqliteArchive
from driftmap.exchange.storage.sums import Compose

Archive = MemoryArchive  # The type of either: the one on disk extends the one in memory.

__all__ = ["Archive", "Compose", "DamagedArchiveError", "Exchange", "MemoryArchive", "SqliteArchive"]
