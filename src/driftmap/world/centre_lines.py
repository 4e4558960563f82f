"""A user's own tunnels, from GeoJSON centre lines."""

import gzip
import zlib
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError, json_flaw
from driftmap.world.datum_shifts import Sheet
from driftmap.world.grid import LONGITUDE_LATITUDE, Grid, crs_named, local_crs
from driftmap.world.layout import Tunnel
from driftmap.world.legs import SAMPLE_M, SNAP_M, chained, ends_of, sampled, with_heights
from driftmap.world.scenario import Units

LEVELS_APART_M = (
    5.0  # In 2D, lines that meet in plan are on different levels if their heights differ by more.
)
FLAT = 0.01  # What then stays of that scaled height: enough to tell two junctions apart, and no slope.
ROUND_M = 4 * SNAP_M  # A line that is back at a spot after so long has gone round something.
LONGEST_M = 2e6
FURTHEST_M = 1e8  # From a grid's origin.
WIDEST_M, LONGEST_LEG_M = 5e4, 5e3  # No mine is wider, or runs straight for longer between most vertices.
_SAY_UNITS = "are its units metres? If it has no crs, name them in mine.units, or in `units` of Walls.read"
YES, NO = ("true", "t", "yes", "y", "1", "1.0"), ("false", "f", "no", "n", "0", "0.0", "none", "")

Found = TypeVar("Found")
_UNREADABLE = OSError, EOFError, zlib.error, ValueError, RecursionError
_Width = Annotated[float, msgspec.Meta(gt=0, le=100)]
Position = Annotated[
    list[Annotated[float, msgspec.Meta(ge=-1e3 * FURTHEST_M, le=1e3 * FURTHEST_M)]],
    msgspec.Meta(min_length=2),
]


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
    lines: list[Tunnel]  # In metres, as they were drawn.
    meetings: Floats  # The spots, other than their ends, at which those join.
    radios: list[tuple[int, Floats]]  # Each one's feature, and its place in metres. A missing height is NaN.


class _Network(NamedTuple):
    tunnels: list[Tunnel]
    meetings: Floats
    crossings: Floats  # Those that are no junctions.
    apart_m: float  # The length that can't be reached from the portal.
    loops: int


class _Lines(NamedTuple):
    lines: list[Tunnel]  # In metres.
    grid: Grid | None
    notes: list[str]
    to_metres: Callable[[Floats], Floats]


def read_drawing(
    path: Path,
    dimension: int,
    join_crossings: bool,
    plain: bool = False,
    onto: Sheet | None = None,
    units: Units | None = None,
) -> Drawing:
    """Read `plain`, legs stay apart, no line meets itself, a depth is a height, and a missing one is 0.

    `onto` has the grid of the map, if there is one already. Otherwise the drawing chooses its own.
    """
    try:
        drawing = _read(path, dimension, join_crossings, plain, onto, units)
    except _UNREADABLE as error:
        raise InputError(f"mine.centre_lines: {path}: {error}") from None
    return drawing._replace(notes=[f"{path}: {note}" for note in drawing.notes])


def read_widths(
    path: Path, width_m: float | None, units: Units | None
) -> tuple[list[Floats], list[float], Grid | None]:
    """Each line as it was drawn; its feature's `width_m`, or else that one; and the grid of their metres."""

    def widths_in(feature: _Node) -> Iterator[float]:
        own = {name.strip().lower(): value for name, value in (feature.properties or {}).items()}
        for _ in _lines_in(feature):
            if (width := width_m if own.get("width_m") in (None, "") else own["width_m"]) is None:
                raise InputError("it has no width_m, and none is given for such lines")
            try:
                yield msgspec.convert(
                    width.strip() if isinstance(width, str) else width, _Width, strict=False
                )
            except msgspec.ValidationError:
                raise InputError(f"width_m is {width!r}; write a number of metres, up to 100") from None

    try:
        lines, grid, *_ = _lines_of(root := _root_of(path), 3, False, None, units)
        return [line.points for line in lines], [width for _, width in _numbered(root, widths_in)], grid
    except _UNREADABLE as error:
        raise InputError(f"{path}: {error}") from None


def read_names(path: Path) -> list[str]:
    """Of the lines of `read_widths`. One whose feature has no `name` has an empty one."""

    def names_in(feature: _Node) -> Iterator[str]:
        name = {key.strip().lower(): value for key, value in (feature.properties or {}).items()}.get("name")
        return ("" if name is None else str(name) for _ in _lines_in(feature))

    return [name for _, name in _numbered(_root_of(path), names_in)]


def _read(
    path: Path, dimension: int, join_crossings: bool, plain: bool, onto: Sheet | None, units: Units | None
) -> Drawing:
    root = _root_of(path)
    lines, grid, notes, to_metres = _lines_of(root, dimension, plain, onto, units)
    length_m = sum(line.chainage_m[-1] for line in lines)
    if not length_m > SNAP_M:
        raise InputError(f"it has {length_m:g} m of tunnel; {_SAY_UNITS}")
    in_space, lines = lines, _scaled(lines, dimension == 3)
    network = _network(lines, join_crossings, plain)
    if dimension == 2 and not plain and np.ptp(np.concatenate([each.points[:, 2] for each in in_space])):
        levels = _network(_scaled(in_space, SNAP_M / LEVELS_APART_M), join_crossings, plain)
        if levels.apart_m > network.apart_m + SNAP_M:
            notes.append(
                "some lines meet only in plan, and nothing else leads to them, so every height is ignored "
                "and all that meet in plan are joined; if they are levels, set dimension=3"
            )
        else:
            if levels.loops < network.loops:
                notes.append("levels that meet only in plan are not joined; to map heights, set dimension=3")
            network = network._replace(tunnels=_scaled(levels.tunnels, FLAT), crossings=levels.crossings)
    if len(crossings := network.crossings):
        x, y, _ = (crossings if grid is None else grid.from_metres(crossings))[0]
        notes.append(
            f"lines cross without a shared vertex at {len(crossings)} places, the first at {x:.8g}, {y:.8g}, "
            "and don't join there; if they are junctions, set mine.join_crossings=true"
        )
    if network.apart_m:
        notes.append(
            f"{network.apart_m:,.0f} of {length_m:,.0f} m of tunnel can't be reached from the portal"
        )
    return Drawing(network.tunnels, grid, notes, lines, network.meetings, _radios_of(root, to_metres))


def _root_of(path: Path) -> _Node:
    if path.name.lower().endswith((".dxf", ".dxf.gz")):
        raise InputError(f"a DXF must first become GeoJSON, as with GDAL: ogr2ogr mine.geojson {path.name}")
    with (gzip.open if path.suffix.lower() == ".gz" else open)(path, "rt", encoding="utf-8-sig") as file:
        text = file.read()
    try:
        return msgspec.json.decode(text, type=_Node)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(json_flaw(error, text)) from None


def _numbered(root: _Node, find: Callable[[_Node], Iterator[Found]]) -> Iterator[tuple[int, Found]]:
    """What is found in each feature, with that feature's number."""
    for number, feature in enumerate(root.features or [root], 1):
        try:
            yield from ((number, found) for found in find(feature))
        except (InputError, msgspec.ValidationError) as error:
            raise InputError(f"feature {number}: {error}") from None


def _radios_of(root: _Node, to_metres: Callable[[Floats], Floats]) -> list[tuple[int, Floats]]:
    return [
        (number, np.where(np.isnan(spot), spot, to_metres(np.nan_to_num([spot]))[0]))
        for number, spot in _numbered(root, _radios_in)
    ]


def _lines_of(root: _Node, dimension: int, plain: bool, onto: Sheet | None, units: Units | None) -> _Lines:
    found = list(_numbered(root, _lines_in))
    drawn, features = [line for _, line in found], [number for number, line in found for _ in line.points]
    if not drawn:
        raise InputError("it has no LineString")
    points = np.concatenate([line.points for line in drawn])
    missing, points = np.isnan(points[:, 2]), np.nan_to_num(points)
    if (crs := _crs_of(root)) and units not in (None, "m"):
        raise InputError(f"its crs gives its units, so leave out the units {units}")
    grid, notes = _grid_of(
        crs if units in (None, "m") else local_crs(units), points, dimension == 3 and not plain
    )
    to_metres: Callable[[Floats], Floats] = np.asarray if grid is None else grid.to_metres
    if grid and onto and onto.grid.can_take(grid):
        grid, to_metres = onto.grid, onto.placing(points, grid)
    if np.abs(points := to_metres(points)).max() > FURTHEST_M:
        raise InputError(f"a coordinate is over {FURTHEST_M:g} m; {_SAY_UNITS}")
    points[missing & (not plain), 2] = np.nan
    if dimension == 3 and missing.any() and not missing.all():
        notes.append(
            f"feature {features[missing.argmax()]}: a vertex has no height ({missing.sum()} in all), so it "
            + ("is at 0" if plain else "takes one from the vertices and lines next to it")
        )
    pieces = np.split(points, np.cumsum([len(line.points) for line in drawn])[:-1])
    lines = [Tunnel(piece, line.haulage) for piece, line in zip(pieces, drawn, strict=True)]
    lines = with_heights(lines)
    _require_a_mines_size(lines, is_stated=bool(grid or units))
    return _Lines(lines, grid, notes, to_metres)


def _require_a_mines_size(lines: list[Tunnel], is_stated: bool) -> None:
    """A drawing program's millimetres lose their unit on the way to GeoJSON."""
    legs_m = np.concatenate([np.diff(line.chainage_m) for line in lines])
    width_m = np.ptp(np.vstack([line.points for line in lines]), axis=0).max()
    is_vast = width_m > WIDEST_M or np.median(legs_m) > LONGEST_LEG_M
    if not legs_m.sum() <= LONGEST_M or (is_vast and not is_stated):
        raise InputError(f"it has {legs_m.sum():g} m of tunnel; {_SAY_UNITS}")


def _scaled(lines: list[Tunnel], of_heights: float) -> list[Tunnel]:
    return [Tunnel(line.points * [1, 1, of_heights], line.haulage) for line in lines]


def _network(legs: list[Tunnel], join_crossings: bool, plain: bool) -> _Network:
    lines = legs if plain else chained(legs)
    samples, shared = list(map(sampled, lines)), _shared_vertices(lines, plain)
    junctions = _one_of_each_cluster(np.concatenate([ends_of(lines), shared]))
    junctions = np.concatenate([junctions, _joints_on_others(ends_of(legs), samples, junctions)])
    crossings = _crossings(samples, junctions, plain)
    meetings = np.concatenate([shared, crossings[: None if join_crossings else 0]])
    if join_crossings:
        junctions, crossings = np.concatenate([junctions, crossings]), crossings[:0]
    if not (tunnels := _joined(lines, samples, junctions)):
        raise InputError(f"no line is longer than {SNAP_M:g} m; {_SAY_UNITS}")
    spots, numbers = np.unique(ends_of(tunnels), axis=0, return_inverse=True)
    a, b = numbers.reshape(-1, 2).T
    count, parts = connected_components(
        coo_array((np.ones(len(a)), (a, b)), shape=(len(spots),) * 2), directed=False
    )
    apart_m = sum(t.chainage_m[-1] for t, part in zip(tunnels, parts[a], strict=True) if part != parts[a[0]])
    return _Network(tunnels, meetings, crossings, apart_m, len(tunnels) - len(spots) + count)


def _marked(node: _Node, mark: str, is_marked: bool = False) -> Iterator[tuple[_Node, bool]]:
    """The node and all within it, each with that property, which a child inherits."""
    for name, value in (node.properties or {}).items():
        if name.strip().lower() == mark:
            if (word := str(value).strip().lower()) not in YES + NO:
                raise InputError(f"{name} is {value!r}; write true or false")
            is_marked = word in YES
    for child in [*node.features, *node.geometries, *([node.geometry] if node.geometry else [])]:
        yield from _marked(child, mark, is_marked)
    yield node, is_marked


def _lines_in(feature: _Node) -> Iterator[Tunnel]:
    for node, haulage in _marked(feature, "haulage"):
        if node.type in ("LineString", "MultiLineString"):
            lines = [node.coordinates] if node.type == "LineString" else node.coordinates
            for line in filter(None, msgspec.convert(lines, list[list[Position]])):
                if len(line) == 1:
                    raise InputError("a line has only one point")
                yield Tunnel(_in_space(line), haulage)
        elif node.type in ("Polygon", "MultiPolygon"):
            raise InputError(f"a {node.type} is an outline, and centre lines are needed")


def _radios_in(feature: _Node) -> Iterator[Floats]:
    if (feature.geometry or feature).type.endswith("LineString"):
        return  # Its column of that name may say anything, such as which system covers it.
    for node, is_radio in _marked(feature, "radio"):
        if is_radio and node.type in ("Point", "MultiPoint"):
            spots = [node.coordinates] if node.type == "Point" else node.coordinates
            yield from _in_space(msgspec.convert(spots, list[Position]))


def _in_space(positions: list[list[float]]) -> Floats:
    return np.array([[*position, np.nan][:3] for position in positions])


def _crs_of(root: _Node) -> str | None:
    """Any object may name it. GDAL does at the root, and PostGIS in each geometry."""
    names = list(dict.fromkeys(_crs_names_in(root)))
    for other in names[1:]:  # GeoJSON has longitude first, whatever its crs says.
        if not crs_named(other).equals(crs_named(names[0]), ignore_axis_order=True):
            raise InputError(
                f"it has several coordinate systems, {names[0]} and {other}; save it with one crs"
            )
    return next(iter(names), None)


def _crs_names_in(node: _Node) -> Iterator[str]:
    if node.crs:
        yield str(node.crs.properties.get("name") or f"EPSG:{node.crs.properties.get('code')}")
    for inner in filter(None, (*node.features, *node.geometries, node.geometry)):
        yield from _crs_names_in(inner)


def _grid_of(name: str | None, points: Floats, has_depths: bool) -> tuple[Grid | None, list[str]]:
    """No mine fits in one square metre, so coordinates that would are degrees."""
    east, north = points[:, :2].T
    widths = np.ptp(east), np.ptp(east % 360) or np.inf  # The second is across the antimeridian.
    fit_degrees = bool((np.abs(points[:, :2]) <= [360, 90]).all() and max(min(widths), np.ptp(north)) <= 1)
    if name is None:
        return Grid.of(LONGITUDE_LATITUDE, points[0]) if fit_degrees else None, []
    if crs_named(name).is_geographic and not fit_degrees:
        return None, [
            f"its crs is {name}, but the coordinates are no mine's degrees, so they are read as metres"
        ]
    grid = Grid.of(name, points[0], has_depths)
    converted = f"its crs, {crs_named(name).name}, is not in true metres, so robots work in converted ones"
    if grid.units_m[2] < 0:
        converted = f"its crs, {crs_named(name).name}, gives depths, and robots work in heights, in metres"
    return grid, [] if grid.is_identity or crs_named(name).is_geographic else [converted]


def _one_of_each_cluster(spots: Floats) -> Floats:
    """Of several spots close together, the first stands for all."""
    return spots[sorted({min(near) for near in KDTree(spots).query_ball_point(spots, SNAP_M)})]


def _shared_vertices(lines: list[Tunnel], plain: bool) -> Floats:
    """Of two lines, or of one that comes round to itself."""
    vertices = np.concatenate([line.points for line in lines])
    owner = np.repeat(np.arange(len(lines)), [len(line.points) for line in lines])
    chainage_m = np.concatenate([line.chainage_m for line in lines])
    a, b = KDTree(vertices).query_pairs(SAMPLE_M / 10, output_type="ndarray").T
    comes_round = (np.abs(chainage_m[a] - chainage_m[b]) > ROUND_M) & (not plain)
    return vertices[a[(owner[a] != owner[b]) | comes_round]]


def _joints_on_others(joints: Floats, samples: list[Floats], junctions: Floats) -> Floats:
    """Two legs that follow each other still end on a third line, if that passes between them."""
    joints = joints[KDTree(junctions).query(joints)[0] > 2 * SNAP_M]
    owner = np.repeat(np.arange(len(samples)), [len(points) for points in samples])
    near = KDTree(np.concatenate(samples)).query_ball_point(joints, SNAP_M)
    return _one_of_each_cluster(joints[[i for i, each in enumerate(near) if len(set(owner[each])) > 1]])


def _crossings(samples: list[Floats], junctions: Floats, plain: bool) -> Floats:
    """Where lines cross at one height, away from any junction."""
    starts = np.concatenate([points[:-1] for points in samples])
    steps = np.concatenate([np.diff(points, axis=0) for points in samples])
    owner = np.repeat(np.arange(len(samples)), [len(points) - 1 for points in samples])
    a, b = KDTree(starts + steps / 2).query_pairs(SNAP_M, output_type="ndarray").T
    apart = (owner[a] != owner[b]) | (((b - a) * SAMPLE_M > ROUND_M) & (not plain))
    a, b = a[apart], b[apart]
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
