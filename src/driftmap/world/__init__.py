"""A simulated mine and the shift that a fleet works in it, all as a function of a scenario and its seed."""

from driftmap.world.radio import Radio
from driftmap.world.scenario import Scenario, load_scenario, scenario_names
from driftmap.world.shift import Shift
from driftmap.world.stream import Sighted

__all__ = ["Radio", "Scenario", "Shift", "Sighted", "load_scenario", "scenario_names"]
