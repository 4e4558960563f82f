"""The free space of a drawn mine, level by level. Its walls stand upright.

Ramps join every level to the next, so a level is local: it is the floor that can be reached from one slab,
nearby, without passing over or under itself.
"""

from collections.abc import Sequence
from os import PathLike
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import shapely
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats, Ints
from driftmap.model.datum import Datum
from driftmap.model.errors import InputError
from driftmap.world.centre_lines import read_widths
from driftmap.world.datum_shifts import Sheet
from driftmap.world.grid import Grid
from driftmap.world.ledges import Ledges, ledges_of
from driftmap.world.legs import SNAP_M
from driftmap.world.scenario import Units
from driftmap.world.slabs import SEAM_M, STOREY_M, slabs_of

_LEVEL_M = 20.0  # How far a level reaches at least. It is further than a tag can be seen.
_CELL_M = np.array([8.0, 8.0, 1.0])  # Slabs in one such cell share a level, if they are on one.
_NEARER = 10.0  # A tunnel's end speaks for the reading that has a vertex so many times nearer to it.


class Level(NamedTuple):
    root: int  # The slab that it is reached from.
    slabs: frozenset[int]
    space: shapely.Geometry  # In plan.
    ledges: Ledges


class Floors(NamedTuple):
    """Pairs of a point and a slab that is near it in plan, at any height."""

    points: Ints
    slabs: Ints
    feet: Floats  # The spot on that slab's floor that is nearest to the point,
    gaps_m: Floats  # and how far off it is in plan.
    asides_m: Floats  # From the point to the slab's centre line.
    widths_m: Floats


class Walls:
    """Each stands at half a tunnel's width from its centre line. A free end is a face, but for the portal."""

    def __init__(self, lines: Sequence[Floats], widths_m: Sequence[float], grid: Grid | None = None) -> None:
        """The lines are in metres: on the drawing's own `grid`, if it has one."""
        self.lines, self._widths_m, self._grid = lines, widths_m, grid
        self._laid: tuple[Datum, Walls] | None = None
        self._slabs = slabs_of(lines, widths_m)
        self._tree = shapely.STRtree(self._slabs.outlines)
        self._levels: dict[int, Level] = {}
        self._overlaps: dict[int, tuple[list[int], list[int]]] = {}
        self.middles, self.widest_m = self._slabs.middles, float(max(widths_m))
        _, firsts, cells = np.unique(self.middles // _CELL_M, axis=0, return_index=True, return_inverse=True)
        self._roots = firsts[cells]

    @classmethod
    def read(
        cls,
        path: str | PathLike[str],
        width_m: float | None = None,
        origin: Sequence[float] | None = None,
        units: Units | None = None,
    ) -> "Walls":
        """From GeoJSON centre lines. `width_m` is for those that have no property of that name.

        `origin` is where the map's x and y are zero, in the drawing's coordinates, if no robot knows that.
        `units` are those of a drawing with no crs, as in a scenario's `mine.units`.
        """
        lines, widths_m, grid = read_widths(Path(path), width_m, units)
        if origin is None:
            return cls(lines, widths_m, grid)
        try:
            spot = np.append(np.asarray_chkfinite(origin, np.float64).reshape(2), 0.0)
        except (TypeError, ValueError):
            raise InputError(f"origin is two numbers, in the drawing's coordinates, not {origin!r}") from None
        if grid:
            onto = Grid.of(grid.crs, spot)
            lines, spot = (
                [onto.taken(grid.from_metres(x), grid) for x in lines],
                onto.to_metres(spot[None])[0],
            )
        return cls([line - spot for line in lines], widths_m)

    @property
    def is_origin_assumed(self) -> bool:
        """Whether its metres count from its own first vertex, which an edit may have moved."""
        return self._grid is not None and self._grid.portal is not None

    def laid_on(self, datum: Datum) -> "Walls":
        """The same walls in the metres of a map with that datum."""
        if not (datum.grid or datum.origin):
            return self
        if not (laid := self._laid) or laid[0] != datum:
            laid = self._laid = datum, self._moved_to(datum)
        return laid[1]

    def _moved_to(self, datum: Datum) -> "Walls":
        points, own, onto = np.vstack(self.lines), self._grid, msgspec.convert(datum.grid, Grid | None)
        origin = np.pad(datum.origin, (0, 3 - len(datum.origin)))
        if own and onto and onto.can_take(own):
            drawn = own.from_metres(points)
            points, own = Sheet(onto, datum.marks).placing(drawn, own)(drawn) + origin, None
        elif self.is_origin_assumed or (not (onto and onto.portal) and _lacks_origin(points, datum)):
            points = points + origin
        ends = np.cumsum([len(line) for line in self.lines])
        return Walls(np.split(points, ends[:-1]), self._widths_m, own)

    def floors_near(self, points: Floats, within_m: Floats | float) -> Floors:
        plan = points[:, :2]
        spots = shapely.points(plan)
        at, rows = self._tree.query(spots, "dwithin", within_m)
        slabs = self._slabs.where(rows)
        feet = shapely.get_coordinates(shapely.shortest_line(slabs.outlines, spots[at]))[::2]
        centres = slabs.abreast(feet)
        gaps_m, asides_m = (np.linalg.norm(each - plan[at], axis=1) for each in (feet, centres[:, :2]))
        return Floors(at, rows, np.c_[feet, centres[:, 2]], gaps_m, asides_m, 2 * slabs.halves_m)

    def next_to(self, slab: int) -> list[int]:
        """The slabs that a vehicle can drive on to from that one."""
        return self._overlapping(slab)[0]

    def level_of(self, slab: int) -> Level:
        if slab not in self._levels:
            if (root := int(self._roots[slab])) != slab and slab in self.level_of(root).slabs:
                self._levels[slab] = self.level_of(root)
            else:
                slabs = self._reached_from(slab)
                space = shapely.union_all(self._slabs.outlines[slabs]).simplify(SEAM_M)
                ledges = ledges_of(np.array(slabs), self._slabs, self._tree)
                self._levels[slab] = Level(slab, frozenset(slabs), space, ledges)
        return self._levels[slab]

    def _reached_from(self, start: int) -> list[int]:
        reach_m = max(_LEVEL_M, self.widest_m / 2) + np.linalg.norm(_CELL_M)
        near = self._tree.query(self._slabs.outlines[start], "dwithin", reach_m)
        reached, open_to = [start], set(near.tolist()) - {start, *self._overlapping(start)[1]}
        for slab in reached:  # It grows meanwhile.
            for other in self.next_to(slab):
                if other in open_to:
                    reached.append(other)
                    open_to -= {other, *self._overlapping(other)[1]}
        return reached

    def _overlapping(self, slab: int) -> tuple[list[int], list[int]]:
        """Of the slabs that overlap it in plan: those at its own height, and those over or under it."""
        if slab not in self._overlaps:
            own = self._slabs.where(np.array([slab]))
            others = self._slabs.where(rows := np.sort(self._tree.query(own.outlines[0], "intersects")))
            spots = shapely.get_coordinates(shapely.shortest_line(own.outlines, others.outlines))[::2]
            shared = shapely.centroid(shapely.intersection(own.outlines, others.outlines))
            spots[~shapely.is_empty(shared)] = shapely.get_coordinates(shared)  # A mere touch has no middle.
            steps_m = np.abs(own.abreast(spots)[:, 2] - others.abreast(spots)[:, 2])
            self._overlaps[slab] = rows[steps_m <= SNAP_M].tolist(), rows[steps_m > STOREY_M].tolist()
        return self._overlaps[slab]


def _lacks_origin(points: Floats, datum: Datum) -> bool:
    """Whether vertices in plain metres are as in the fleet's drawing, and not yet as on the map."""
    if not any(datum.origin):
        return False
    marks = np.reshape(datum.marks, (-1, len(datum.origin)))
    mapped_m, drawn_m = KDTree(points[:, : marks.shape[1]]).query([marks, marks - datum.origin])[0]
    as_drawn, as_mapped = (_NEARER * drawn_m < mapped_m).sum(), (_NEARER * mapped_m < drawn_m).sum()
    if as_drawn == as_mapped:
        raise InputError(
            f"the fleet added mine.origin, {list(datum.origin)}, to its drawing, and this one is too unlike "
            "that to say whether it needs the same; use the drawing of the fleet's present shift"
        )
    return bool(as_drawn > as_mapped)
