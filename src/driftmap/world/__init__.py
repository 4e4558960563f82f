"""A simulated mine and the shift that a fleet works in it, all as a function of a scenario and its seed.

Robots drive whole tunnels on the right-hand side, and take 3 s to turn at a junction. A pose measurement is
the truth times Exp(noise), so its residual at the truth has exactly the stated sigmas. A surveyed tag's one
survey is given to a robot each time that the tag comes into view. A closure needs a peer that has passed
within 2 m, so closures are rarer in the first minutes; robots that meet head-on close in bursts. A
partition's fragments are neighbourhoods, going by where the robots are when it ends. The truth has a moved
tag where it ends, and a twin's id at the original. The other place is in `second_places`, and its sightings
are false.
"""

from driftmap.world.radio import Radio
from driftmap.world.scenario import Scenario, load_scenario, scenario_names
from driftmap.world.shift import Shift
from driftmap.world.stream import Sighted

__all__ = ["Radio", "Scenario", "Shift", "Sighted", "load_scenario", "scenario_names"]
