"""Judges a fleet from outside, by raw measurements alone. It shares no inference code with the robots."""
