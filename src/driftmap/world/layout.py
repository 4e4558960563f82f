"""Where a generated mine's tunnels run.

Each level grows on a lattice, so that tunnels meet only at junctions: first a main drive from the portal,
then side tunnels and long straights off whatever has been dug, then cross-cuts that close loops.
"""

from dataclasses import dataclass

import numpy as np

from driftmap.model.arrays import Floats
from driftmap.world.scenario import Scenario

MAIN_DRIVE_SHARE = 0.2
HAULAGE_CELLS = 8  # Along the main drive, haulage ways of at most this length alternate with quiet stretches.
STRAIGHT_CHANCE, STRAIGHT_CELLS = 0.05, 3
FEWEST_CELLS = 6  # A small mine gets shorter tunnels, so that it still has junctions.
LEVEL_DROP_M, RAMP_RADIUS_M, RAMP_TURNS = 30.0, 20.0, 2
STEPS = ((1, 0), (0, 1), (-1, 0), (0, -1))

Site = tuple[int, int]


@dataclass(frozen=True)
class Tunnel:
    """A centre line, (n, 3). Tunnels join where they share an end point; the first starts at the portal."""

    points: Floats
    haulage: bool = False
    level: int | None = None  # Of a generated mine, in drops below the portal. A ramp has none.

    @property
    def chainage_m(self) -> Floats:
        """How far along the tunnel each point is."""
        return np.r_[0.0, np.cumsum(np.linalg.norm(np.diff(self.points, axis=0), axis=1))]

    def points_at(self, along_m: Floats) -> Floats:
        chainage_m = self.chainage_m
        return np.column_stack([np.interp(along_m, chainage_m, axis) for axis in self.points.T])


def generated_tunnels(scenario: Scenario, rng: np.random.Generator) -> list[Tunnel]:
    if scenario.mine.layout == "straight":
        return [Tunnel(np.array([[0.0, 0.0, 0.0], [scenario.length_m, 0.0, 0.0]]))]
    levels = scenario.mine.levels
    ramps = [_ramp(level) for level in range(1, levels)]
    off_ramps_m = max(scenario.length_m - sum(ramp.chainage_m[-1] for ramp in ramps), scenario.length_m / 2)
    tunnels = []
    for level in range(levels):
        drop = np.array([0.0, 0.0, -LEVEL_DROP_M * level])
        tunnels += [
            Tunnel(t.points + drop, t.haulage, level) for t in _level(scenario, off_ramps_m / levels, rng)
        ]
    return tunnels + ramps


def _ramp(level: int) -> Tunnel:
    """The spiral down to a level from the one above, behind the start of both main drives."""
    along = np.linspace(0, 1, 500)
    angle = 2 * np.pi * RAMP_TURNS * along
    x, y = RAMP_RADIUS_M * (np.cos(angle) - 1), RAMP_RADIUS_M * np.sin(angle)
    return Tunnel(np.column_stack([x, y, -LEVEL_DROP_M * (level - 1 + along)]), haulage=True)


def _level(scenario: Scenario, length_m: float, rng: np.random.Generator) -> list[Tunnel]:
    cells = max(FEWEST_CELLS, round(length_m / scenario.mine.tunnel_m))
    loops = min(int(np.ceil(scenario.mine.loops_per_km * length_m / 1000)), cells // 3)
    main = max(2, round(cells * MAIN_DRIVE_SHARE))
    edges = _dug(main, cells - loops, rng)
    edges += _cross_cuts(edges, loops, rng)
    relief = np.array([0.15, 0.15, 0.02 * (scenario.dimension == 3)])
    sites = sorted({site for edge in edges for site in edge})
    place = {site: np.array([*site, 0.0]) + rng.uniform(-1, 1, 3) * relief * any(site) for site in sites}
    block = min(HAULAGE_CELLS, (main + 1) // 2)
    tunnels = []
    for i, (a, b) in enumerate(edges):
        is_straight = i < main or abs(a[0] - b[0]) + abs(a[1] - b[1]) > 1
        bends = np.zeros(2) if is_straight else rng.uniform(-0.05, 0.05, 2)
        tunnels.append(Tunnel(curve(place[a], place[b], bends), haulage=i < main and i // block % 2 == 0))
    scale = length_m / sum(tunnel.chainage_m[-1] for tunnel in tunnels)
    return [Tunnel(tunnel.points * scale, tunnel.haulage) for tunnel in tunnels]


def _dug(main: int, cells: int, rng: np.random.Generator) -> list[tuple[Site, Site]]:
    """A tree that covers `cells` lattice steps, the main drive first."""
    edges = [((x, 0), (x + 1, 0)) for x in range(main)]
    taken = {(x, 0) for x in range(main + 1)}
    faces = [(end, step) for _, end in edges for step in STEPS]
    while len(taken) <= cells:
        (x, y), (dx, dy) = faces.pop(rng.integers(len(faces)))
        reach = STRAIGHT_CELLS if rng.random() < STRAIGHT_CHANCE and cells > 2 * FEWEST_CELLS else 1
        path = [(x + dx * k, y + dy * k) for k in range(1, reach + 1)]
        if path[-1][0] > 0 and taken.isdisjoint(path):
            taken.update(path)
            edges.append(((x, y), path[-1]))
            faces += [(path[-1], step) for step in STEPS]
        elif reach > 1:
            faces.append(((x, y), (dx, dy)))  # A short tunnel may still fit here.
    return edges


def _cross_cuts(
    edges: list[tuple[Site, Site]], count: int, rng: np.random.Generator
) -> list[tuple[Site, Site]]:
    sites, joined = {site for edge in edges for site in edge}, set(map(frozenset, edges))
    beside = [((x, y), (x + dx, y + dy)) for x, y in sorted(sites) for dx, dy in STEPS[:2]]
    free = [pair for pair in beside if pair[1] in sites and frozenset(pair) not in joined]
    return [free[i] for i in rng.permutation(len(free))[:count]]


def curve(start: Floats, end: Floats, bends: Floats) -> Floats:
    along, chord = np.linspace(0, 1, 257)[:, None], end - start
    aside = bends[0] * np.sin(np.pi * along) + bends[1] * np.sin(2 * np.pi * along)
    return start + along * chord + aside * np.array([-chord[1], chord[0], 0.0])
