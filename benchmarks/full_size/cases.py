"""Each case but `deep` is `underfold` with a few settings changed."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import shortest_path

from driftmap.audit.network import groups_of
from driftmap.formats import open_source
from driftmap.model.source import LinkEvent, Source
from driftmap.world import load_scenario

Settings = dict[str, str]

CONNECTED = {"radio.range_m": "500", "radio.outages": "0"}
RETURNING_ROBOT = 1
RETURN_BEFORE_END_S = 120
# A whole shift is compared between two fast spans: around minute 15, and just before the end,
# which is in real time. The same robots restart in each, since machines differ.
REAL_TIME_S, SPAN_S, EARLY_S = 600, 600, 900
LATE_S = -REAL_TIME_S - SPAN_S // 2
WIPE_S = -1800  # At ten times real speed, two minutes before the part in real time.
_RESTARTED, _RESTART_GAP_S = 8, 30
HOURS, _RESTARTED_HOURLY = 8, 4  # A shorter shift is told in eighths too.


@dataclass(frozen=True)
class Case:
    description: str
    settings: Settings = field(default_factory=dict)
    scenario: str = "underfold"
    queries_per_s: float = 0.0  # In the whole fleet. They cost the robots CPU, so most cases have none.
    kills_on_cut: bool = False
    compares_restarts: bool = False
    is_hourly: bool = False
    options: tuple[str, ...] = ()  # Of `driftmap run`. Those on the command line outrank them.


def _partition(sides: str, lasting_s: int = 300, until_s: int | None = None) -> Settings:
    from_s, until = (until_s or 0) - lasting_s, until_s or '"end"'
    return {"partitions": f"[{{from_s = {from_s}, until_s = {until}, {sides}}}]"}


def _script(robot: int, **moments_s: float) -> Settings:
    return _faults((t, robot, do) for do, t in moments_s.items())


def _faults(events: Iterable[tuple[float, int, str]]) -> Settings:
    faults = (f'{{t = {t}, robot = {robot}, do = "{do}"}}' for t, robot, do in events)
    return {"faults.script": f"[{', '.join(faults)}]"}


def _restarts(robots: int) -> Settings:
    """A few robots in turn, early and late in the shift, and one that loses its disk."""
    chosen = np.unique(np.linspace(RETURNING_ROBOT + 1, robots - 1, _RESTARTED).astype(int)).tolist()
    restarts = [
        (middle_s + _RESTART_GAP_S * (place - len(chosen) // 2), robot, "restart")
        for middle_s in (EARLY_S, LATE_S)
        for place, robot in enumerate(chosen)
    ]
    return _faults([*restarts, (WIPE_S, RETURNING_ROBOT, "wipe")])


def _hourly_faults(robots: int, duration_s: float) -> Settings:
    """The same few robots restart in the second half of every hour, and one dies in the third hour."""
    chosen = np.unique(np.linspace(RETURNING_ROBOT + 1, robots - 1, _RESTARTED_HOURLY).astype(int)).tolist()
    hour_s = duration_s / HOURS
    restarts = [
        (round(hour_s * (hour + 0.5 + 0.08 * place), 1), robot, "restart")
        for hour in range(HOURS)
        for place, robot in enumerate(chosen)
    ]
    return _faults([*restarts, (2.25 * hour_s, RETURNING_ROBOT, "kill")])


_ONE = f"robots = [{RETURNING_ROBOT}]"
_END_S = 1e6  # Any time after the end of the shift means the end.
CASES = {
    "underfold": Case("as it is: robots return from outages as the measurements stop"),
    "connected": Case("no outages and a 500 m range, so that few robots are ever cut off", CONNECTED),
    "200m": Case("a 200 m range, always in fragments", scenario="underfold-fragments"),
    "one-returns": Case("one robot returns after 5 minutes, as the measurements stop", _partition(_ONE)),
    "halves": Case("halves join after 5 minutes, as the measurements stop", _partition("fragments = 2")),
    "20-fragments": Case("the same with 20 fragments", _partition("fragments = 20")),
    "halves-30min": Case(
        "halves join after 30 minutes", {"duration_s": "1920"} | _partition("fragments = 2", 1800)
    ),
    "wiped": Case(
        "a robot restarts with an empty disk as the measurements stop",
        _script(RETURNING_ROBOT, kill=-2, wipe=-1, restart=_END_S),
    ),
    "cut-killed": Case("a robot on the tightest cut dies as the measurements stop", kills_on_cut=True),
    "halves-cut-killed": Case(
        "`halves` and `cut-killed` at once", _partition("fragments = 2"), kills_on_cut=True
    ),
    "4-in-view": Case("4 landmarks in view", {"tags.reach_m": "16"}),
    "8-in-view": Case("8 landmarks in view", {"tags.reach_m": "32"}),
    "3d": Case("three levels, in 3D", {"dimension": "3", "mine.levels": "3"}),
    "killing": Case(
        "queries while a robot is killed every 4 s",
        {"faults.every_s": "4", "faults.kinds": '["kill"]'},
        queries_per_s=2,
    ),
    "mid-shift-return": Case(
        "`connected`, where one robot returns after 5 minutes while the others work on",
        CONNECTED | _partition(_ONE, until_s=-RETURN_BEFORE_END_S),
        queries_per_s=2,
    ),
    "8-hours": Case(
        "a whole shift, at full speed but for its last 10 minutes, which end as `halves` does",
        {"duration_s": "28800"} | _partition("fragments = 2"),
        queries_per_s=1,
        compares_restarts=True,
        options=("--speed", "max", "--real-time", str(REAL_TIME_S)),
    ),
    "by-the-hour": Case(
        "40 robots for a whole shift, with misread tags, restarts, a death and a split at the end",
        {"robots": "40", "duration_s": "28800", "outliers.misread_tags": "0.003"}
        | _partition("fragments = 2"),
        queries_per_s=1,
        is_hourly=True,
        options=("--speed", "max", "--real-time", "30"),
    ),
    "deep": Case("a real mine in 3D, with 100 vehicles at work and fixed radios", scenario="deep"),
    "1000": Case("1,000 robots in 150 km", {"robots": "1000"}),
    "2000": Case("2,000 robots in 300 km, for 10 minutes", {"robots": "2000", "duration_s": "600"}),
}


def settings_of(case: Case, changes: Settings, seed: int) -> Settings:
    settings = case.settings | changes
    if case.kills_on_cut:
        source = open_source(case.scenario, seed=seed, overrides=settings)
        settings |= _script(robot_on_tightest_cut(source), kill=_END_S)
    if case.compares_restarts:
        settings = _restarts(load_scenario(case.scenario, settings).robots) | settings
    if case.is_hourly:
        scenario = load_scenario(case.scenario, settings)
        settings = _hourly_faults(scenario.robots, scenario.duration_s) | settings
    return settings


def robot_on_tightest_cut(source: Source) -> int:
    """The robot with most links across the final network's sparsest cut, of those that it can spare."""
    last = {(event.a, event.b): event for event in source.links() or ()}
    links = [event for event in last.values() if event.up]
    group_count = len(groups_of(source.robots, links))
    for crossing in _cuts_from_sparsest(len(source.robots), links):
        robots, counts = np.unique(crossing, return_counts=True)
        for robot in robots[np.argsort(-counts, kind="stable")].tolist():
            if len(groups_of(set(source.robots) - {robot}, links)) == group_count:
                return robot
    raise ValueError("every robot on a cut holds the network together")


def _cuts_from_sparsest(count: int, links: list[LinkEvent]) -> list[np.ndarray]:
    """The links across each ring around a robot, by how many pairs of robots depend on each link."""
    ends = np.array([(link.a, link.b) for link in links])
    graph = coo_array((np.ones(len(ends)), tuple(ends.T)), shape=(count, count)).tocsr()
    cuts = []
    for hops in shortest_path(graph, directed=False, unweighted=True):
        reached = hops[np.isfinite(hops)]
        for radius in range(int(reached.max())):
            inside = int(np.sum(reached <= radius))
            crossing = ends[(hops[ends] <= radius).sum(axis=1) == 1]
            cuts.append((inside * (len(reached) - inside) / len(crossing), crossing))
    return [crossing for _, crossing in sorted(cuts, key=lambda cut: -cut[0])]
