"""Keeps the graph the size of the map, however long the shift.

A knot is a pose of another robot with every factor that touches it: the end of one piece of path, the start
of the next, and some pulls. Eliminating the pose leaves a quadratic over a few landmarks. A place adds up the
quadratics of the knots that pass it, in one chart, and stands in the graph as one claim.

A piece that agrees with the map goes from its record's bytes to a sum through flat arrays, and is never a
claim. The records go to a scratch file. From there a knot can be taken back out, or all of a place's summed
again once its shape has moved away from its chart.
"""
