"""A scenario's faults: those in its script, and random ones that are all undone by the end of the shift."""

import numpy as np

from driftmap.model.source import FaultEvent
from driftmap.world.scenario import Scenario


def fault_events(scenario: Scenario, rng: np.random.Generator) -> list[FaultEvent]:
    scripted = [FaultEvent(scenario.time_of(f.t), f.robot, f.do) for f in scenario.faults.script]
    return sorted(scripted + _random_faults(scenario, rng), key=lambda event: event.t)


def _random_faults(scenario: Scenario, rng: np.random.Generator) -> list[FaultEvent]:
    settings, events, t = scenario.faults, [], 0.0
    if settings.every_s is None:
        return []
    free_from_s = np.zeros(scenario.robots)
    free_from_s[[fault.robot for fault in settings.script]] = np.inf  # The script has these to itself.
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
