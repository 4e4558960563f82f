"""GeoJSON layers that a GIS puts in the right place."""

import warnings
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple

import msgspec
import numpy as np

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.world.grid import (
    LONGITUDE_LATITUDE,
    Grid,
    Way,
    crs_named,
    datum_height_m,
    height_m,
    local_crs,
    transformed,
)

if TYPE_CHECKING:
    from pyproj import CRS

LOCAL_CRS = local_crs()
ROUGH_SHIFT_M = 1.0  # PROJ rates even today's national datums so against WGS 84.
ELLIPSE_SIGMAS = np.sqrt(-2 * np.log(1 - 0.95))  # Holds 95% of a 2D Gaussian.
ELLIPSE_CORNERS = 36


class Feature(NamedTuple):
    points: Floats | None  # In metres; None for what has no place in the layer's frame.
    properties: Mapping[str, object]  # Flat, which is what a GIS can show.


class Projection:
    """From the robots' metres to the input's coordinate system, or to the one that is asked for.

    One datum shift serves every layer. It is the best at the first point that the projection is given.
    """

    def __init__(self, grid: Grid | None, asked: str | None = None) -> None:
        if grid is None and asked is not None:
            crs = crs_named(asked)
            if crs.is_geographic or crs.axis_info[0].unit_conversion_factor != 1 or height_m(crs) != 1:
                raise InputError(
                    f"the input names no coordinate system, so --crs must name the one that its metres are "
                    f"in, and {asked} is not in metres east, north and up"
                )
            grid = Grid(asked)
        self._grid, self._name = grid, asked or (grid.crs if grid else LOCAL_CRS)
        self.is_identity = grid is None or (grid.is_identity and self._name == grid.crs)
        self._crs = None if grid is None else crs_named(self._name)
        self._way: Way | None = None

    @property
    def title(self) -> str:
        return "metres on a local grid" if self._crs is None else self._crs.name

    @property
    def lacks_datum_shift(self) -> bool:
        """Whether PROJ knows none between the two systems, and so takes their datums for one."""
        if self._grid is None or self._crs is None or self._name == self._grid.crs:
            return False
        return is_ballpark(crs_named(self._grid.crs), self._crs)

    @property
    def shift_accuracy_m(self) -> float | None:
        """Of the datum shift, once a point has chosen it. It is 0 with none, and None if PROJ can't say."""
        return self._way.accuracy_m if self._way else 0.0

    @property
    def is_rough(self) -> bool:
        return (self.shift_accuracy_m or 0.0) > ROUGH_SHIFT_M

    def caveats(self, points: Floats) -> list[str]:
        """Why those points may not land where a surveyor would put them."""
        if self._grid is None or self._crs is None or self._name == self._grid.crs or not len(points):
            return []
        source, found = crs_named(self._grid.crs), []
        self(points[:1])
        off = f"{self.shift_accuracy_m:g} m" if self.shift_accuracy_m else "metres"
        if self.lacks_datum_shift:
            found.append(f"no datum shift to {self.title} is known, so the map may be 100 m off or more")
        elif grids := _missing_grids(source, self._crs, self._grid.from_metres(points[:1])):
            found.append(
                f"the best datum shift to {self.title} needs {' and '.join(grids)}, so the map may be {off} "
                f"off; get it with `pyproj sync --file {grids[0]}`, and export again"
            )
        elif self.is_rough:
            found.append(
                f"the datum shift to {self.title} is good to {off}, so the whole map may be that far off, "
                "beyond its error bars"
            )
        own, other = _height_datum(source), _height_datum(self._crs)
        if points.shape[1] == 3 and own and other and own != other:
            found.append(f"heights stay on their datum, {own}, and are not shifted to {other}")
        return found

    @property
    def axis_names(self) -> list[str]:
        in_degrees = self._crs is not None and self._crs.is_geographic
        return ["longitude", "latitude"] if in_degrees else ["easting", "northing"]

    def __call__(self, points: Floats) -> Floats:
        if self._grid is None or self._crs is None or self.is_identity or not len(points):
            return points
        drawn = self._grid.from_metres(points)
        if self._name == self._grid.crs:
            return drawn
        source = crs_named(self._grid.crs)
        self._way = self._way or Way(source, self._crs, drawn[0])
        moved = self._way(drawn)
        above_datum_m = moved[:, 2:] * height_m(source) - datum_height_m(source)
        moved[:, 2:] = (above_datum_m + datum_height_m(self._crs)) / height_m(self._crs)
        return moved

    def write(
        self, shape: Literal["Point", "LineString", "Polygon"], features: Sequence[Feature], path: Path
    ) -> None:
        placed = [feature.points for feature in features if feature.points is not None]
        ends = np.cumsum([len(points) for points in placed])[:-1]
        coordinates = iter(np.split(self(np.concatenate(placed)), ends) if placed else [])

        in_degrees = self._crs is not None and self._crs.is_geographic

        def geometry(at: Floats) -> dict[str, object]:
            if in_degrees:  # Or a GIS draws what crosses the antimeridian round the whole world.
                at = np.column_stack([at[:, 0] - 360 * np.rint((at[:, 0] - at[0, 0]) / 360), at[:, 1:]])
            points = at.tolist()
            nested = {"Point": points[0], "LineString": points, "Polygon": [points]}
            return {"type": shape, "coordinates": nested[shape]}

        encoded = [
            msgspec.Raw(
                msgspec.json.encode(
                    {
                        "type": "Feature",
                        "geometry": None if points is None else geometry(next(coordinates)),
                        "properties": properties,
                    }
                )
            )
            for points, properties in features
        ]
        header = self._header()
        if self._way and self.shift_accuracy_m != 0:
            header["datum_shift"] = {"name": self._way.name, "accuracy_m": self.shift_accuracy_m}
        path.write_bytes(msgspec.json.encode({"type": "FeatureCollection", **header, "features": encoded}))

    def _header(self) -> dict[str, object]:
        """RFC 7946 has no `crs` member, and allows only longitude and latitude on WGS 84."""
        name = LOCAL_CRS
        if self._crs is not None:
            if self._crs.to_2d().equals(LONGITUDE_LATITUDE, ignore_axis_order=True):
                return {}
            code = self._crs.to_authority(min_confidence=100)
            name = "urn:ogc:def:crs:{}::{}".format(*code) if code else self._crs.to_wkt()
        return {"crs": {"type": "name", "properties": {"name": name}}}


def is_ballpark(source: "CRS", target: "CRS") -> bool:
    from pyproj import Transformer
    from pyproj.exceptions import ProjError

    try:
        Transformer.from_crs(source.to_2d(), target.to_2d(), allow_ballpark=False)
    except ProjError:
        return True
    return False


def _missing_grids(source: "CRS", target: "CRS", point: Floats) -> list[str]:
    """The files that PROJ lacks for its best shift at that point. It takes a rougher one in silence."""
    from pyproj.transformer import AreaOfInterest, TransformerGroup

    east, north = transformed(source, crs_named(LONGITUDE_LATITUDE), point)[0, :2].tolist()
    with warnings.catch_warnings(action="ignore"):
        there = AreaOfInterest(east, north, east, north)
        ways = TransformerGroup(source.to_2d(), target.to_2d(), area_of_interest=there)
    best = [] if ways.best_available else ways.unavailable_operations[0].grids
    return [grid.short_name for grid in best if not grid.available]


def _height_datum(crs: "CRS") -> str | None:
    if len(crs.axis_info) < 3:
        return None
    datum = crs.sub_crs_list[-1].datum if crs.is_compound else crs.ellipsoid
    return datum.name if datum else None


def ellipses(means: Floats, covariances: Floats) -> Iterable[tuple[Floats, float, float]]:
    """In plan, each 95% ellipse as an anticlockwise ring, with its long and short half axes."""
    variances, axes = np.linalg.eigh(covariances[:, :2, :2])
    halves_m = ELLIPSE_SIGMAS * np.sqrt(np.maximum(variances, 0))
    axes[:, :, 0] *= np.linalg.det(axes)[:, None]
    angles = 2 * np.pi * (np.arange(ELLIPSE_CORNERS + 1) % ELLIPSE_CORNERS) / ELLIPSE_CORNERS
    rings = np.repeat(means[:, None], len(angles), axis=1)
    rings[:, :, :2] += np.column_stack([np.cos(angles), np.sin(angles)]) @ (axes * halves_m[:, None]).mT
    return zip(rings, halves_m[:, 1].tolist(), halves_m[:, 0].tolist(), strict=True)
