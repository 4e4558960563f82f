"""A robot's own path, cut into pieces that are either summed for good or flooded raw."""
