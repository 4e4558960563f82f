"""A mine's drawing beside a robot that runs by itself, for its page and for `/v1/clearance`."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from driftmap.client import RobotClient, RobotError
from driftmap.model.drawing import ClearanceJson, RouteJson, TunnelJson, TunnelsJson
from driftmap.model.errors import InputError
from driftmap.robot.errors import Refusal
from driftmap.world.centre_lines import read_names
from driftmap.world.scenario import Units
from driftmap.world.walls import Walls

_DRAWN_WIDTH_M = 4.0  # It places no wall.


class DrawnMine:
    def __init__(
        self, path: Path, width_m: float | None, origin: Sequence[float] | None, unit: str | None, key: str
    ) -> None:
        """A drawing that lacks widths serves the page alone."""
        try:
            units = msgspec.convert(unit, Units | None)
        except msgspec.ValidationError:
            raise InputError(f"the units are one of {', '.join(get_args(Units))}, not {unit}") from None
        self._flaw, self._key, self._lock = "", key, threading.Lock()
        self.url = ""  # The robot's, once it listens.
        try:
            self._walls = Walls.read(path, width_m, origin, units)
        except InputError as error:
            if width_m is not None:
                raise
            self._walls = Walls.read(path, _DRAWN_WIDTH_M, origin, units)
            self._flaw = f"{error}; start the robot with --tunnel-width"
        named = zip(read_names(path), self._walls.lines, strict=True)
        self.tunnels = TunnelsJson([TunnelJson(name, line.round(3).tolist()) for name, line in named])

    def clearance(self, asked: RouteJson) -> ClearanceJson:
        if self._flaw:
            raise InputError(self._flaw)
        try:
            with self._lock, RobotClient(self.url, fleet_key=self._key, patience_s=0) as robot:
                found = robot.clearance(asked.route, self._walls, asked.confidence, asked.radius_m)
        except RobotError as error:
            raise Refusal(error.status or 503, str(error)) from None
        fields = {name: np.asarray(getattr(found, name)).tolist() for name in ClearanceJson.__struct_fields__}
        return ClearanceJson(**fields)  # JSON has null for what is infinite.
