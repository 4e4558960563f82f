"""Robots that map a mine together by Gaussian belief propagation, with no central solver."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from driftmap.client import RobotClient, RobotError
    from driftmap.fleet.errors import FleetError
    from driftmap.fleet.handle import Fleet, RunningFleet
    from driftmap.model.errors import InputError
    from driftmap.world.walls import Walls

__all__ = ["Fleet", "FleetError", "InputError", "RobotClient", "RobotError", "RunningFleet", "Walls"]

_MODULE_OF = {
    "Fleet": "fleet.handle",
    "FleetError": "fleet.errors",
    "InputError": "model.errors",
    "RobotClient": "client",
    "RobotError": "client",
    "RunningFleet": "fleet.handle",
    "Walls": "world.walls",
}


def __getattr__(name: str) -> object:
    """Imports on first use, so that the command line starts without NumPy."""
    if name not in _MODULE_OF:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_OF[name]}"), name)
