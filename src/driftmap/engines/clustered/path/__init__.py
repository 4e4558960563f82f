"""A robot's own path: its raw measurements, and their elimination into pieces."""
