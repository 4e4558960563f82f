"""How the metres that robots work in relate to the coordinates of a user's drawing."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

if TYPE_CHECKING:  # pyproj takes a tenth of a second to import, and most inputs don't need it.
    from pyproj import CRS

LONGITUDE_LATITUDE = "OGC:CRS84"
TRUE_SCALE = 0.002  # UTM and national grids are this close to distances on the ground; Web Mercator is not.
_UNITS = {
    "m": ("metre", 1),
    "cm": ("centimetre", 0.01),
    "mm": ("millimetre", 0.001),
    "ft": ("foot", 0.3048),
    "in": ("inch", 0.0254),
}


def local_crs(units: str = "m") -> str:
    """A mine's own grid. GeoJSON without a `crs` is longitude and latitude, so plain metres need one too."""
    if units not in _UNITS:
        raise InputError(f"units are one of {', '.join(_UNITS)}, not {units!r}")
    name, metres = _UNITS[units]
    return f'LOCAL_CS["Mine grid",UNIT["{name}",{metres}],AXIS["Easting",EAST],AXIS["Northing",NORTH]]'


def crs_named(name: str) -> "CRS":
    from pyproj import CRS
    from pyproj.exceptions import CRSError

    try:
        crs = CRS.from_user_input(name)
    except CRSError:
        raise InputError(f"{name[:60]!r} is not a known coordinate system, such as EPSG:32634") from None
    plan = crs.to_2d()
    if not (plan.is_geographic or plan.is_projected or plan.is_engineering or plan.is_derived):
        raise InputError(f"{name[:60]!r} is not a horizontal coordinate system")
    return crs


def height_m(crs: "CRS") -> float:
    """The metres upwards in one unit of its third coordinate, which is negative for a depth."""
    first, *_, last = crs.axis_info
    if len(crs.axis_info) > 2:
        return last.unit_conversion_factor * (-1 if last.direction == "down" else 1)
    return 1.0 if crs.is_geographic else first.unit_conversion_factor


def datum_height_m(crs: "CRS") -> float:
    """The height that it gives its own datum. Mines add a constant, so that no level is negative."""
    from pyproj import CRS, Transformer

    heights = crs.sub_crs_list[-1] if crs.is_compound else None
    if heights is None or not heights.is_derived:
        return 0.0
    national = CRS.from_json_dict({"type": "VerticalCRS", **heights.to_json_dict()["base_crs"]})
    return float(Transformer.from_crs(national, heights).transform(0.0, 0.0, 0.0)[2]) * height_m(crs)


class Way:
    """From one coordinate system to another, by PROJ's best datum shift at one spot.

    Left to itself, PROJ chooses anew at each point, and tears a map that lies across two shifts' areas.
    """

    def __init__(self, source: "CRS", target: "CRS", spot: Floats) -> None:
        from pyproj import Transformer

        self._names = source.name, target.name
        with self._refusals():
            ways = Transformer.from_crs(source.to_2d(), target.to_2d(), always_xy=True)
            ways.transform(float(spot[0]), float(spot[1]), errcheck=True)
            is_one = ways.name != "unknown"
            self._transformer: Transformer = ways if is_one else ways.get_last_used_operation()

    @property
    def name(self) -> str:
        return self._transformer.description

    @property
    def accuracy_m(self) -> float | None:
        """As PROJ rates it. It is 0 within one datum, and None if PROJ can't say."""
        return accuracy if (accuracy := self._transformer.accuracy) >= 0 else None

    def __call__(self, points: Floats) -> Floats:
        """Easting or longitude comes first, as in GeoJSON. Heights stay as they are."""
        with self._refusals():
            x, y = self._transformer.transform(points[:, 0].tolist(), points[:, 1].tolist(), errcheck=True)
        return np.column_stack([x, y, points[:, 2:]])

    @contextmanager
    def _refusals(self) -> Iterator[None]:
        from pyproj.exceptions import ProjError

        try:
            yield
        except ProjError as error:
            raise InputError(
                "the coordinates can't go from {} to {}: {}".format(*self._names, error)
            ) from None


def transformed(source: "CRS", target: "CRS", points: Floats) -> Floats:
    """All by the way that suits the first."""
    return Way(source, target, points[0])(points) if len(points) else points


class Grid(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A drawing in true metres is used as it is. Any other becomes metres east and north of its portal."""

    crs: str  # The drawing's.
    portal: tuple[float, float] | None = None  # Longitude and latitude, on the drawing's datum.
    units_m: tuple[float, float, float] = (1.0, 1.0, 1.0)  # What is left to scale, on each axis.
    origin: tuple[float, ...] = ()  # Added last.

    @classmethod
    def of(cls, name: str, portal: Floats, has_depths: bool = True) -> "Grid":
        """For a drawing in that coordinate system, with its portal at those coordinates."""
        crs = crs_named(name)
        unit_m, up_m = crs.axis_info[0].unit_conversion_factor, height_m(crs)
        up_m = up_m if has_depths else abs(up_m)
        if crs.to_2d().is_engineering or crs.geodetic_crs is None:
            return cls(name, None, (unit_m, unit_m, up_m))
        degrees = round(np.degrees(crs.geodetic_crs.axis_info[0].unit_conversion_factor), 12)  # In its unit.
        longitude, latitude = (degrees * transformed(crs, crs.geodetic_crs, portal[None])[0, :2]).tolist()
        projected = cls(name, (longitude, latitude), (1.0, 1.0, up_m))
        if not crs.is_geographic:
            at, east, north = projected.to_metres(portal + np.array([[0, 0, 0], [1, 0, 0], [0, 1, 0]]))[:, :2]
            steps = np.array([east - at, north - at])
            if np.abs(np.linalg.svd(steps)[1] - 1).max() < TRUE_SCALE and np.linalg.det(steps) > 0:
                return cls(name, None, projected.units_m)
        return projected

    @property
    def is_identity(self) -> bool:
        return self.portal is None and self.units_m == (1, 1, 1) and not any(self.origin)

    def to_metres(self, points: Floats) -> Floats:
        if self.portal is not None:
            points = transformed(crs_named(self.crs), self._local_crs(), points)
        return points * self.units_m[: points.shape[1]] + (self.origin or 0.0)

    def from_metres(self, points: Floats) -> Floats:
        points = (points - (self.origin or 0.0)) / self.units_m[: points.shape[1]]
        return points if self.portal is None else transformed(self._local_crs(), crs_named(self.crs), points)

    def can_take(self, other: "Grid") -> bool:
        """Whether that one's coordinates can be converted to its own."""
        return other.crs == self.crs or all(crs_named(each.crs).geodetic_crs for each in (self, other))

    def shares_a_datum(self, other: "Grid") -> bool:
        """If not, the way between them is only an estimate, of which programs use several, metres apart."""
        plans = (crs_named(each.crs).to_2d().datum for each in (self, other))
        return len({datum and datum.name.removesuffix(" ensemble") for datum in plans}) == 1

    def rise_m(self, other: "Grid") -> float:
        """How much higher its heights are than that one's, for the same spot."""
        return datum_height_m(crs_named(self.crs)) - datum_height_m(crs_named(other.crs))

    def taken(self, points: Floats, other: "Grid") -> Floats:
        """Points in that one's coordinates, as metres on this grid. Neither origin nor rise is added."""
        if other.crs != self.crs:
            points = transformed(crs_named(other.crs), crs_named(self.crs), points)
        return Grid(self.crs, self.portal, (*self.units_m[:2], other.units_m[2])).to_metres(points)

    def _local_crs(self) -> "CRS":
        """Its scale is true to a millionth within 9 km of the portal."""
        from pyproj.crs import ProjectedCRS
        from pyproj.crs.coordinate_operation import TransverseMercatorConversion

        assert self.portal is not None
        conversion = TransverseMercatorConversion(*reversed(self.portal))
        return crs_named(
            ProjectedCRS(conversion, geodetic_crs=crs_named(self.crs).to_2d().geodetic_crs).to_wkt()
        )
