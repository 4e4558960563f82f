"""Finds what is wrong with a robot's own sensors, and makes its error bars cover it."""
