"""Does faults to a fleet as a user can: through its control API, and by copying a stopped robot's folder."""

import asyncio
import shutil
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import request_fault
from driftmap.fleet.folder import FleetFile, fleet_id_at
from driftmap.history.record import Deed, Fault, Recorder
from driftmap.model.errors import InputError
from driftmap.system.clock import Clock

REPAIRS = ("restart", "resume", "heal")
_RETRY_S = 1.0


class Saboteur:
    """`backups` is a folder for copies of disks. A repair that fails is tried again for `patience_s`."""

    def __init__(
        self,
        fleet: FleetFile,
        fleet_key: str,
        backups: Path,
        patience_s: float,
        clock: Clock,
        recorder: Recorder,
    ) -> None:
        self.last_s = 0.0  # When the newest fault or repair took effect.
        self._fleet, self._fleet_key, self._backups = fleet, fleet_key, backups
        self._patience_s, self._clock, self._recorder = patience_s, clock, recorder

    async def do(self, robot: int, deed: Deed) -> bool:
        """Says whether it was done."""
        deadline_s = self._clock.now_s + self._patience_s
        while not await self._try(robot, deed):
            if deed not in REPAIRS or self._clock.now_s > deadline_s:
                return False
            await asyncio.sleep(_RETRY_S)
        return True

    async def _try(self, robot: int, deed: Deed) -> bool:
        asked_s, done, cause = self._clock.now_s, "", ""
        try:
            done = await asyncio.to_thread(self._act, robot, deed)
        except (FleetError, InputError, OSError) as error:
            cause = str(error)
        self.last_s = self._clock.now_s
        self._recorder.add(
            Fault(robot=robot, do=deed, asked_s=asked_s, answered_s=self.last_s, done=done, error=cause)
        )
        return not cause

    def _act(self, robot: int, deed: Deed) -> str:
        backup = self._backups / str(robot)
        if deed == "back_up":
            shutil.rmtree(backup, ignore_errors=True)
            shutil.copytree(self._disk(robot), backup)
        elif deed == "restore":
            shutil.rmtree(self._disk(robot))
            shutil.move(backup, self._disk(robot))
        else:
            return request_fault(self._machine_of(robot), deed, [robot], self._fleet_key)
        return ""

    def _disk(self, robot: int) -> Path:
        return next(Path(entry.folder) for entry in self._fleet.robots if entry.id == robot)

    def _machine_of(self, robot: int) -> FleetFile:
        """Its own machine is asked, since any other may be down. All have the same control port."""
        host, port = urlsplit(self._fleet.urls()[robot]).hostname, urlsplit(self._fleet.control_url).port
        url, fleet_id = f"http://{host}:{port}", self._fleet.fleet_id
        # The machine that described the fleet refuses that id once it has started again, but keeps its name.
        if (current := fleet_id_at(url)).startswith(fleet_id.partition("-")[0]):
            fleet_id = current
        return msgspec.structs.replace(self._fleet, control_url=url, fleet_id=fleet_id)
