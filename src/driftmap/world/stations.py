"""Where the fixed radios hang, and how a backbone joins them."""

from typing import NamedTuple

import numpy as np

from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError
from driftmap.world.mine import Mine
from driftmap.world.scenario import CONTROL_ROOM, StationSettings
from driftmap.world.spans import expanded

MOST_STATIONS = 2000
IN_A_TUNNEL_M = 10.0  # A drawn radio may be this far from a centre line, or the control room from the portal.
SITES_PER_SPACING = 50
ROUNDING_M = 1e-9


class Stations(NamedTuple):
    """Places in the mine, of which the first is the portal. `wires` has rows of two indices into them."""

    tunnel: Ints
    along_m: Floats
    wires: Ints

    @property
    def ids(self) -> list[int]:
        """Above any vehicle's, so that they stay as they are when the fleet grows."""
        return list(range(CONTROL_ROOM, CONTROL_ROOM + len(self.tunnel)))


def hang_stations(settings: StationSettings, mine: Mine, drawn: list[tuple[int, Floats]]) -> Stations:
    """`drawn` has a drawing's radios, each after its feature. A mine with any radio has one at its portal."""
    places = [(0, 0.0)] * bool(drawn or settings.spacing_m)
    portal = mine.tunnels[0].points[0, : mine.group.dim]
    for feature, point in drawn:
        point = point[: 2 if np.isnan(point[2]) else mine.group.dim]
        [tunnel], [along_m], [gap_m] = mine.nearest(point[None])
        if gap_m > IN_A_TUNNEL_M:
            raise InputError(f"mine.centre_lines: feature {feature} is a radio {gap_m:.0f} m from any tunnel")
        if np.linalg.norm(point - portal[: len(point)]) > IN_A_TUNNEL_M:
            places.append((int(tunnel), float(along_m)))
    places = list(dict.fromkeys(places))
    if settings.spacing_m:
        if mine.lengths_m.sum() / settings.spacing_m > MOST_STATIONS:
            raise InputError(f"stations.spacing_m: that takes over {MOST_STATIONS} radios, each a process")
        places = _filled_in(mine, places, settings.spacing_m, bool(settings.backbone_kbps))
    tunnels, alongs_m = np.array([x[0] for x in places], np.int64), np.array([x[1] for x in places])
    wires = _wires(mine, tunnels, alongs_m) if places and settings.backbone_kbps else []
    return Stations(tunnels, alongs_m, np.array(wires, np.int64).reshape(-1, 2))


def _from(mine: Mine, tunnel: Ints, along_m: Floats, place: int) -> Floats:
    """The distance from one of those places to each."""
    return mine.distances_m(tunnel, along_m, np.full(len(tunnel), place), np.arange(len(tunnel)))


def _filled_in(
    mine: Mine, places: list[tuple[int, float]], spacing_m: float, is_wired: bool
) -> list[tuple[int, float]]:
    """Each new radio is a spacing on from another, towards the spot that is furthest from any.

    So main ways get theirs first, and a short side tunnel needs none. Without wires, more then chain the
    drawn radios to the portal, by hops of at most a spacing.
    """
    step_m = spacing_m / SITES_PER_SPACING
    counts = np.ceil(mine.lengths_m / step_m).astype(np.int64) + 1
    tunnel, rank = expanded(np.zeros_like(counts), counts)
    along_m = np.r_[[x[1] for x in places], np.minimum(rank * step_m, mine.lengths_m[tunnel])]
    tunnel, chosen = np.r_[[x[0] for x in places], tunnel], list(range(len(places)))
    gaps_m = np.min([_from(mine, tunnel, along_m, site) for site in chosen], axis=0)
    reached = np.flatnonzero(np.isfinite(gaps_m))

    def hang_towards(site: int, gaps_m: Floats) -> int:
        served = np.flatnonzero(gaps_m <= spacing_m + ROUNDING_M)
        chosen.append(served[_from(mine, tunnel, along_m, site)[served].argmin()])
        return chosen[-1]

    while gaps_m[furthest := reached[gaps_m[reached].argmax()]] > spacing_m + ROUNDING_M:
        gaps_m = np.minimum(gaps_m, _from(mine, tunnel, along_m, hang_towards(furthest, gaps_m)))
    gaps_m = _from(mine, tunnel, along_m, 0)
    apart = [site for site in chosen if len(places) > 1 and not is_wired and np.isfinite(gaps_m[site])]
    while apart:
        if gaps_m[site := min(apart, key=gaps_m.__getitem__)] > spacing_m + ROUNDING_M:
            site = hang_towards(site, gaps_m)
        else:
            apart.remove(site)
        gaps_m = np.minimum(gaps_m, _from(mine, tunnel, along_m, site))
    return list(zip(tunnel[chosen].tolist(), along_m[chosen].tolist(), strict=True))


def _wires(mine: Mine, tunnel: Ints, along_m: Floats) -> list[tuple[int, int]]:
    """The least cable that joins them all, by Prim's method. Where no tunnel leads, a borehole does."""
    gaps_m, nearest = _from(mine, tunnel, along_m, 0), np.zeros(len(tunnel), np.int64)
    unwired, wires = list(range(1, len(tunnel))), []
    while unwired:
        station = unwired.pop(int(gaps_m[unwired].argmin()))
        wires.append((min(station, int(nearest[station])), max(station, int(nearest[station]))))
        from_it_m = _from(mine, tunnel, along_m, station)
        nearest[from_it_m < gaps_m] = station
        gaps_m = np.minimum(gaps_m, from_it_m)
    return wires
