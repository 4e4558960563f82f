"""Keeps the graph the size of the map, however long the shift.

A knot is a pose of another robot (or a few that factors join) with every factor that touches it. Eliminating
the poses leaves a quadratic over a few landmarks. A place adds up the quadratics of the knots that pass it,
in one fixed chart, and stands in the graph as one claim. The knots themselves go to a scratch file. From
there one can be taken back out, or all summed again once the place's shape has moved away from its chart.
"""
