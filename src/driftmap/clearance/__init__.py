"""A route's clearance from the drawn walls, given how well the map places a vehicle that drives it.

`placing` lays routes and tags on the drawing, and `misfits` says why that fails, if it does. `sight` says
which tags can be seen from where. `straying` works out how far the vehicle may be from where it thinks,
and `room` what that leaves to the rock.
"""

from driftmap.clearance.route import Clearance, clearance_of

__all__ = ["Clearance", "clearance_of"]
