"""A user's own tunnels, from GeoJSON centre lines."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.world.layout import Tunnel

SNAP_M = 1.0  # A vertex this close to another line joins it.
SAMPLE_M = 0.5
LONGEST_M = 2e6
EARTH_RADIUS_M, EARTH_ECCENTRICITY_SQUARED = 6378137.0, 6.69438e-3  # WGS 84.

Position = Annotated[list[Annotated[float, msgspec.Meta(ge=-1e8, le=1e8)]], msgspec.Meta(min_length=2)]
Line = Annotated[list[Position], msgspec.Meta(min_length=2)]


class _Node(msgspec.Struct):
    """Any GeoJSON object."""

    type: str
    features: list["_Node"] = []
    geometries: list["_Node"] = []
    geometry: "_Node | None" = None
    properties: dict[str, Any] | None = None
    coordinates: list[Any] = []


def read_tunnels(path: Path, dimension: int) -> list[Tunnel]:
    """The file's lines, cut where they meet. The first line starts at the portal."""
    try:
        drawn = list(_lines_in(msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_Node)))
    except (OSError, ValueError, msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"mine.centre_lines: {path}: {error}") from None
    if not drawn:
        raise InputError(f"mine.centre_lines: {path} has no LineString")
    points = np.concatenate([line.points for line in drawn]) * [1, 1, dimension == 3]
    pieces = np.split(_in_metres(points), np.cumsum([len(line.points) for line in drawn])[:-1])
    lines = [Tunnel(piece, line.haulage) for piece, line in zip(pieces, drawn, strict=True)]
    length_m = sum(line.chainage_m[-1] for line in lines)
    tunnels = _cut_at_junctions(lines) if length_m <= LONGEST_M else []
    if not tunnels:
        raise InputError(f"mine.centre_lines: {path} has {length_m:g} m of tunnel; are its units metres?")
    return tunnels


def _lines_in(node: _Node, haulage: bool = False) -> Iterator[Tunnel]:
    haulage = haulage or (node.properties or {}).get("haulage") in (True, "true", "yes")
    for child in [*node.features, *node.geometries, *([node.geometry] if node.geometry else [])]:
        yield from _lines_in(child, haulage)
    if node.type in ("LineString", "MultiLineString"):
        lines = [node.coordinates] if node.type == "LineString" else node.coordinates
        for line in msgspec.convert(lines, list[Line]):
            yield Tunnel(np.array([[*position, 0.0][:3] for position in line]), haulage)
    elif node.type in ("Polygon", "MultiPolygon"):
        raise InputError(f"a {node.type} is an outline, and centre lines are needed")


def _in_metres(points: Floats) -> Floats:
    """No mine fits in one square metre, so such coordinates are degrees: east and north of the portal."""
    flat = points[:, :2]
    if np.ptp(flat, axis=0).max() > 1 or (np.abs(flat) > [180, 90]).any():
        return points
    latitude = np.radians(flat[0, 1])
    squash = 1 - EARTH_ECCENTRICITY_SQUARED * np.sin(latitude) ** 2
    radii_m = (
        EARTH_RADIUS_M
        / np.sqrt(squash)
        * np.array([np.cos(latitude), (1 - EARTH_ECCENTRICITY_SQUARED) / squash])
    )
    return np.column_stack([np.radians(flat - flat[0]) * radii_m, points[:, 2]])


def _cut_at_junctions(lines: list[Tunnel]) -> list[Tunnel]:
    """A junction is the end of a line, or a vertex that two lines share. Lines that only cross don't join."""
    vertices = np.concatenate([line.points for line in lines])
    owner = np.repeat(np.arange(len(lines)), [len(line.points) for line in lines])
    a, b = KDTree(vertices).query_pairs(SAMPLE_M / 10, output_type="ndarray").T
    ends = np.concatenate([line.points[[0, -1]] for line in lines])
    spots = np.concatenate([ends, vertices[a[owner[a] != owner[b]]]])
    # Of several spots close together, the first stands for all.
    spots = spots[np.unique([min(near) for near in KDTree(spots).query_ball_point(spots, SNAP_M)])]
    junctions, tunnels = KDTree(spots), []
    for line in lines:
        points = line.points_at(np.linspace(0, line.chainage_m[-1], 2 + int(line.chainage_m[-1] / SAMPLE_M)))
        gap_m, nearest = junctions.query(points)
        close = np.flatnonzero(gap_m <= SNAP_M)
        passes = np.split(close, 1 + np.flatnonzero((np.diff(close) > 1) | (np.diff(nearest[close]) != 0)))
        for before, after in pairwise(passes):
            piece = np.vstack(
                [spots[nearest[before[0]]], points[before[-1] + 1 : after[0]], spots[nearest[after[0]]]]
            )
            tunnels.append(Tunnel(piece, line.haulage))
    return tunnels
