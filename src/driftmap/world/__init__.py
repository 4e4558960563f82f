"""A simulated mine and the shift that a fleet works in it, all as a function of a scenario and its seed."""

from driftmap.world.radio import Radio
from driftmap.world.scenario import Scenario, load_scenario, scenario_names
from driftmap.world.shift import Shift

__all__ = ["Radio", "Scenario", "Shift", "load_scenario", "scenario_names"]
