"""The last defence against a bug in an engine.

Every robot works on the same evidence, and keeps it on its disk. So an error that ended one process would end
them all, at every start. Instead the robot logs it, counts it in its status and refuses what it can't answer,
and goes on saving and relaying. Every judge counts that as a crash.
"""

import logging
import sqlite3
import traceback

from driftmap.exchange import DamagedArchiveError
from driftmap.model.errors import ENGINE_FAILED, InputError
from driftmap.robot.errors import Refusal

_LOG = logging.getLogger(__name__)
_OF_DISK_OR_SETTINGS = InputError, DamagedArchiveError, OSError, sqlite3.Error


class Failures:
    """Those of one process. Unless it is told to contain them, as a real robot is, it raises them again."""

    def __init__(self, *, contains: bool = False) -> None:
        self.count = 0
        self._contains = contains
        self._logged: set[tuple[tuple[str, int | None], ...]] = set()

    def contain(self, error: Exception) -> None:
        """Each traceback is logged once, so that a client that retries can't fill the disk."""
        if not self._contains or isinstance(error, _OF_DISK_OR_SETTINGS):
            raise error
        self.count += 1
        place = tuple((frame.filename, frame.lineno) for frame in traceback.extract_tb(error.__traceback__))
        if place not in self._logged:
            self._logged.add(place)
            _LOG.error("%s: %r", ENGINE_FAILED, error, exc_info=error)


def refusal_for_failure() -> Refusal:
    return Refusal(500, f"{ENGINE_FAILED}: see the robot's output")
