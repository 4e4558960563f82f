"""What a fleet tells its robots of the mine's drawing, so that their clients can lay walls on the map."""

from typing import Any

import msgspec

MOST_MARKS = 12


class Datum(msgspec.Struct, frozen=True):
    """How the coordinates of the fleet's drawing became the map's metres. A robot only passes it on."""

    grid: dict[str, Any] | None = None  # As in `about.json`. None if the drawing is in plain metres.
    origin: tuple[float, ...] = ()  # What was then added to every point.
    marks: tuple[tuple[float, ...], ...] = ()  # Where some of the tunnels' ends are on the map.
    levels: tuple[
        tuple[float, ...], ...
    ] = ()  # For its page, top first: a height, and the lowest and highest.
