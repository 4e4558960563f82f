"""A mine as a steep ore body is worked: a spiral decline beside it, and a level at every turn.

On each level an access leads to the footwall drive, which follows the ore both ways. Cross-cuts lead from the
drive into the ore, and a few are joined at their far ends. The deepest levels are in production, so their
drives are haulage ways, like the decline.
"""

from itertools import pairwise

import numpy as np

from driftmap.model.arrays import Floats
from driftmap.world.layout import LEVEL_DROP_M, Tunnel, curve
from driftmap.world.scenario import Scenario

GRADIENT = 1 / 7
TURN_M = LEVEL_DROP_M / GRADIENT  # In plan. The first level is as far from the portal, in a straight line.
RADIUS_M = TURN_M / (2 * np.pi)
ACCESS_M, BETWEEN_CUTS_M, CUT_M = 60.0, 45.0, 85.0
ONE_LEVEL_M = (
    300.0  # A mine of n² times this length has n levels: it grows in depth as it does along the ore.
)
IN_PRODUCTION = 0.2


def decline_tunnels(scenario: Scenario, rng: np.random.Generator) -> list[Tunnel]:
    levels = scenario.mine.levels
    if levels == 1:
        levels = max(1, round(np.sqrt(scenario.length_m / ONE_LEVEL_M)))
    angle = np.linspace(0, 2 * np.pi, 257)
    turn = RADIUS_M * np.column_stack([np.sin(angle), 1 - np.cos(angle), -GRADIENT * angle])
    landings = [np.array([TURN_M, 0.0, -LEVEL_DROP_M * level]) for level in range(1, levels + 1)]
    tunnels = [Tunnel(np.array([np.zeros(3), landings[0]]), haulage=True)]
    tunnels += [Tunnel(landing + turn, haulage=True) for landing in landings[:-1]]
    each_m = (scenario.length_m - sum(tunnel.chainage_m[-1] for tunnel in tunnels)) / levels
    for level, landing in enumerate(landings, 1):
        is_worked = level > levels - np.ceil(IN_PRODUCTION * levels)
        ways = _level(max(each_m, ACCESS_M), scenario.mine.loops_per_km, rng)
        tunnels += [Tunnel(landing + way.points, way.haulage and bool(is_worked), level) for way in ways]
    return tunnels


def _level(length_m: float, loops_per_km: float, rng: np.random.Generator) -> list[Tunnel]:
    """From its landing. The access and the drive are marked as haulage ways."""
    cuts = max(2, round((length_m - ACCESS_M) / (BETWEEN_CUTS_M + CUT_M)))
    middle = np.array([0.0, -ACCESS_M, 0.0])
    ways = [Tunnel(np.array([np.zeros(3), middle]), haulage=True)]
    beside: list[tuple[Floats, Floats]] = []
    for side, count in (1, (cuts + 1) // 2), (-1, cuts // 2):
        here, faces = middle, []
        for _ in range(count):  # A drive rises by 1 in 100 from its access, so that it drains.
            step = BETWEEN_CUTS_M * np.array([side * rng.uniform(0.8, 1.2), rng.uniform(-0.15, 0.15), 0.01])
            ways.append(Tunnel(np.array([here, here := here + step]), haulage=True))
            faces.append(here + CUT_M * np.array([rng.uniform(-0.1, 0.1), -rng.uniform(0.6, 1.4), 0.01]))
            ways.append(Tunnel(curve(here, faces[-1], rng.uniform(-0.03, 0.03, 2))))
        beside += pairwise(faces)
    loops = rng.permutation(len(beside))[: round(loops_per_km * length_m / 1000)]
    ways += [Tunnel(np.array(beside[loop])) for loop in loops]
    scale = length_m / sum(way.chainage_m[-1] for way in ways)
    return [Tunnel(way.points * scale, way.haulage) for way in ways]
