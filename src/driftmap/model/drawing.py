"""What a robot answers about the drawing of its mine, as it appears in JSON."""

from typing import Protocol

import msgspec


class TunnelJson(msgspec.Struct):
    """A centre line, in the map's metres."""

    name: str
    points: list[list[float]]


class TunnelsJson(msgspec.Struct):
    tunnels: list[TunnelJson] = []


class RouteJson(msgspec.Struct, forbid_unknown_fields=True):
    """Points in the mine's frame that straight legs join, and the vehicle's radius."""

    route: list[list[float]]
    confidence: float = 0.95
    radius_m: float = 0.0


class ClearanceJson(msgspec.Struct):
    """A clearance is null where the vehicle has none at all, and a protection where nothing bounds it."""

    is_clear: bool
    least_m: float | None
    where: list[float]
    along_m: float
    is_checked: bool
    protection_m: float | None
    is_origin_assumed: bool
    blind_m: float
    points: list[list[float]]
    clearances_m: list[float | None]
    tags: list[int]


class Guide(Protocol):
    """Holds the drawing for a robot, whose engine never sees it."""

    tunnels: TunnelsJson

    def clearance(self, asked: RouteJson) -> ClearanceJson:
        """It may take seconds, and asks the robot as a client does. Raises `InputError`."""
