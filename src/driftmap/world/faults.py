"""A scenario's faults: its script, dead batteries, and random ones that are all undone by the end."""

import numpy as np

from driftmap.model.arrays import Floats
from driftmap.model.source import FaultEvent
from driftmap.world.scenario import Scenario

BATTERIES_DIE_BETWEEN = (0.3, 0.9)  # Shares of the shift.


def battery_ends_s(scenario: Scenario, rng: np.random.Generator) -> Floats:
    """By robot, when its battery dies: infinite for one that lasts."""
    ends_s = np.full(scenario.robots, np.inf)
    unscripted = np.setdiff1d(np.arange(scenario.robots), [fault.robot for fault in scenario.faults.script])
    dying = rng.permutation(unscripted)[: scenario.faults.dead_batteries]
    ends_s[dying] = (scenario.duration_s * rng.uniform(*BATTERIES_DIE_BETWEEN, len(dying))).round(3)
    return ends_s


def fault_events(scenario: Scenario, battery_ends_s: Floats, rng: np.random.Generator) -> list[FaultEvent]:
    scripted = [FaultEvent(scenario.time_of(f.t), f.robot, f.do) for f in scenario.faults.script]
    dead = [FaultEvent(t, robot, "kill") for robot, t in enumerate(battery_ends_s.tolist()) if t < np.inf]
    return sorted(scripted + dead + _random_faults(scenario, scripted + dead, rng), key=lambda event: event.t)


def _random_faults(
    scenario: Scenario, planned: list[FaultEvent], rng: np.random.Generator
) -> list[FaultEvent]:
    settings, events, t = scenario.faults, [], 0.0
    if settings.every_s is None:
        return []
    free_from_s = np.zeros(scenario.robots)
    free_from_s[[x.robot for x in planned if x.robot < scenario.robots]] = np.inf  # These get no other.
    while (t := round(t + settings.every_s * rng.uniform(0.5, 1.5), 3)) < scenario.duration_s:
        back_s = round(t + settings.down_s * rng.uniform(0.2, 1.8), 3)
        free = np.flatnonzero(free_from_s < t)
        if back_s > scenario.duration_s or not len(free):
            continue
        robot, kind = int(rng.choice(free)), settings.kinds[rng.integers(len(settings.kinds))]
        free_from_s[robot] = back_s
        events.append(FaultEvent(t, robot, "pause" if kind == "pause" else "kill"))
        if kind == "wipe":
            events.append(FaultEvent((t + back_s) / 2, robot, "wipe"))
        events.append(FaultEvent(back_s, robot, "resume" if kind == "pause" else "restart"))
    return events
