"""A user's own tunnels, from GeoJSON centre lines."""

import gzip
import zlib
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError, json_flaw
from driftmap.world.grid import LONGITUDE_LATITUDE, Grid, crs_named
from driftmap.world.layout import Tunnel

SNAP_M = 1.0  # A vertex this close to another line joins it.
SAMPLE_M = 0.5
LONGEST_M = 2e6
YES, NO = ("true", "t", "yes", "y", "1", "1.0"), ("false", "f", "no", "n", "0", "0.0", "none", "")

Position = Annotated[list[Annotated[float, msgspec.Meta(ge=-1e8, le=1e8)]], msgspec.Meta(min_length=2)]


class _Crs(msgspec.Struct):
    """From GeoJSON of 2008. GDAL still writes it for anything but longitude and latitude."""

    properties: dict[str, str | int]


class _Node(msgspec.Struct):
    """Any GeoJSON object."""

    type: str
    features: list["_Node"] = []
    geometries: list["_Node"] = []
    geometry: "_Node | None" = None
    properties: dict[str, Any] | None = None
    coordinates: list[Any] = []
    crs: _Crs | None = None


class Drawing(NamedTuple):
    tunnels: list[Tunnel]  # In metres, cut where they meet. The first starts at the portal.
    grid: Grid | None  # None for plain metres.
    notes: list[str]


def read_drawing(path: Path, dimension: int, join_crossings: bool) -> Drawing:
    try:
        drawing = _read(path, dimension, join_crossings)
    except (OSError, EOFError, zlib.error, ValueError, RecursionError) as error:
        raise InputError(f"mine.centre_lines: {path}: {error}") from None
    return drawing._replace(notes=[f"{path}: {note}" for note in drawing.notes])


def _read(path: Path, dimension: int, join_crossings: bool) -> Drawing:
    with (gzip.open if path.suffix.lower() == ".gz" else open)(path, "rt", encoding="utf-8-sig") as file:
        text = file.read()
    try:
        root = msgspec.json.decode(text, type=_Node)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(json_flaw(error, text)) from None
    drawn: list[Tunnel] = []
    for number, feature in enumerate(root.features or [root], 1):
        try:
            drawn += _lines_in(feature)
        except (InputError, msgspec.ValidationError) as error:
            raise InputError(f"feature {number}: {error}") from None
    if not drawn:
        raise InputError("it has no LineString")
    points = np.concatenate([line.points for line in drawn]) * [1, 1, dimension == 3]
    grid, notes = _grid_of(root.crs, points)
    ends = np.cumsum([len(line.points) for line in drawn])[:-1]
    pieces = np.split(points if grid is None else grid.to_metres(points), ends)
    lines = [Tunnel(piece, line.haulage) for piece, line in zip(pieces, drawn, strict=True)]
    length_m = sum(line.chainage_m[-1] for line in lines)
    if not SNAP_M < length_m <= LONGEST_M:
        raise InputError(f"it has {length_m:g} m of tunnel; are its units metres?")
    samples = [
        line.points_at(np.linspace(0, end := line.chainage_m[-1], 2 + int(end / SAMPLE_M))) for line in lines
    ]
    junctions = _junctions(lines)
    crossings = _crossings(samples, junctions)
    if join_crossings:
        junctions = np.concatenate([junctions, crossings])
    elif len(crossings):
        x, y, _ = (crossings if grid is None else grid.from_metres(crossings))[0]
        notes.append(
            f"lines cross without a shared vertex at {len(crossings)} places, the first at {x:.8g}, {y:.8g}, "
            "and don't join there; if they are junctions, set mine.join_crossings=true"
        )
    if not (tunnels := _joined(lines, samples, junctions)):
        raise InputError(f"no line is longer than {SNAP_M:g} m; are its units metres?")
    if apart_m := _length_apart_m(tunnels):
        notes.append(f"{apart_m:,.0f} of {length_m:,.0f} m of tunnel can't be reached from the portal")
    return Drawing(tunnels, grid, notes)


def _lines_in(node: _Node, haulage: bool = False) -> Iterator[Tunnel]:
    for name, value in (node.properties or {}).items():
        if name.strip().lower() == "haulage":
            if (word := str(value).strip().lower()) not in YES + NO:
                raise InputError(f"{name} is {value!r}; write true or false")
            haulage = word in YES
    for child in [*node.features, *node.geometries, *([node.geometry] if node.geometry else [])]:
        yield from _lines_in(child, haulage)
    if node.type in ("LineString", "MultiLineString"):
        lines = [node.coordinates] if node.type == "LineString" else node.coordinates
        for line in filter(None, msgspec.convert(lines, list[list[Position]])):
            if len(line) == 1:
                raise InputError("a line has only one point")
            yield Tunnel(np.array([[*position, 0.0][:3] for position in line]), haulage)
    elif node.type in ("Polygon", "MultiPolygon"):
        raise InputError(f"a {node.type} is an outline, and centre lines are needed")


def _grid_of(crs: _Crs | None, points: Floats) -> tuple[Grid | None, list[str]]:
    """No mine fits in one square metre, so coordinates that would are degrees."""
    east, north = points[:, :2].T
    widths = np.ptp(east), np.ptp(east % 360) or np.inf  # The second is across the antimeridian.
    fit_degrees = bool((np.abs(points[:, :2]) <= [360, 90]).all() and max(min(widths), np.ptp(north)) <= 1)
    if crs is None:
        return Grid.of(LONGITUDE_LATITUDE, points[0]) if fit_degrees else None, []
    name = str(crs.properties.get("name") or f"EPSG:{crs.properties.get('code')}")
    if crs_named(name).is_geographic and not fit_degrees:
        return None, [
            f"its crs is {name}, but the coordinates are no mine's degrees, so they are read as metres"
        ]
    grid = Grid.of(name, points[0])
    converted = f"its crs, {crs_named(name).name}, is not in true metres, so robots work in converted ones"
    return grid, [] if grid.is_identity or crs_named(name).is_geographic else [converted]


def _one_of_each_cluster(spots: Floats) -> Floats:
    """Of several spots close together, the first stands for all."""
    return spots[sorted({min(near) for near in KDTree(spots).query_ball_point(spots, SNAP_M)})]


def _junctions(lines: list[Tunnel]) -> Floats:
    """The ends of lines, and the vertices that two lines share."""
    vertices = np.concatenate([line.points for line in lines])
    owner = np.repeat(np.arange(len(lines)), [len(line.points) for line in lines])
    a, b = KDTree(vertices).query_pairs(SAMPLE_M / 10, output_type="ndarray").T
    ends = np.concatenate([line.points[[0, -1]] for line in lines])
    return _one_of_each_cluster(np.concatenate([ends, vertices[a[owner[a] != owner[b]]]]))


def _crossings(samples: list[Floats], junctions: Floats) -> Floats:
    """Where two lines cross at one height, away from any junction."""
    starts = np.concatenate([points[:-1] for points in samples])
    steps = np.concatenate([np.diff(points, axis=0) for points in samples])
    owner = np.repeat(np.arange(len(samples)), [len(points) - 1 for points in samples])
    pairs = KDTree(starts + steps / 2).query_pairs(SNAP_M, output_type="ndarray")
    a, b = pairs[owner[pairs[:, 0]] != owner[pairs[:, 1]]].T
    turn, gap = np.cross(steps[a], steps[b])[:, 2], starts[b] - starts[a]
    turn[np.abs(turn) < 1e-6] = np.nan  # Side by side.
    along = np.array([np.cross(gap, steps[b])[:, 2], np.cross(gap, steps[a])[:, 2]]) / turn
    spots = (starts[a] + steps[a] * along[0, :, None])[(np.abs(along - 0.5) < 0.5 + 1e-6).all(axis=0)]
    return _one_of_each_cluster(spots[KDTree(junctions).query(spots)[0] > SNAP_M])


def _joined(lines: list[Tunnel], samples: list[Floats], spots: Floats) -> list[Tunnel]:
    """Cut at those junctions. Where an end and a line near it fall to two of them, a stub joins the two."""
    ends = np.concatenate([points[[0, -1]] for points in samples])
    owners = np.repeat(np.arange(len(samples)), [len(points) for points in samples])
    every = np.concatenate(samples)
    meetings = []
    for at, near in enumerate(KDTree(every).query_ball_point(ends, SNAP_M)):
        by_gap = sorted(near, key=lambda each: -np.linalg.norm(every[each] - ends[at]))
        feet = {owners[each]: every[each] for each in by_gap if owners[each] != at // 2}
        meetings += [(ends[at], foot) for foot in feet.values()]
    if not meetings:
        return _cut(lines, samples, spots)
    pairs = np.array(meetings)
    spots = np.concatenate([spots, pairs[KDTree(spots).query(pairs[:, 1])[0] > SNAP_M, 1]])
    tunnels = _cut(lines, samples, spots)
    stubs = {tuple(sorted(map(tuple, each))) for each in spots[KDTree(spots).query(pairs)[1]].tolist()}
    short = (tunnel.points[[0, -1]] for tunnel in tunnels if tunnel.chainage_m[-1] < 4 * SNAP_M)
    stubs -= {tuple(sorted(map(tuple, each.tolist()))) for each in short}
    added = [Tunnel(np.array(stub), False) for stub in sorted(stubs) if stub[0] != stub[1]]
    return tunnels + added if tunnels else []


def _cut(lines: list[Tunnel], samples: list[Floats], spots: Floats) -> list[Tunnel]:
    junctions, tunnels = KDTree(spots), []
    for line, points in zip(lines, samples, strict=True):
        gap_m, nearest = junctions.query(points)
        close = np.flatnonzero(gap_m <= SNAP_M)
        passes = np.split(close, 1 + np.flatnonzero((np.diff(close) > 1) | (np.diff(nearest[close]) != 0)))
        for before, after in pairwise(passes):
            piece = np.vstack(
                [spots[nearest[before[0]]], points[before[-1] + 1 : after[0]], spots[nearest[after[0]]]]
            )
            tunnels.append(Tunnel(piece, line.haulage))
    return tunnels


def _length_apart_m(tunnels: list[Tunnel]) -> float:
    ends = np.concatenate([tunnel.points[[0, -1]] for tunnel in tunnels])
    a, b = np.unique(ends, axis=0, return_inverse=True)[1].reshape(-1, 2).T
    parts = connected_components(
        coo_array((np.ones(len(a)), (a, b)), shape=(len(ends),) * 2), directed=False
    )[1]
    return sum(
        tunnel.chainage_m[-1] for tunnel, part in zip(tunnels, parts[a], strict=True) if part != parts[a[0]]
    )
