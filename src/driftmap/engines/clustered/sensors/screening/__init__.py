"""Finds the false steps and sightings of a robot's own path, before they are summed."""
