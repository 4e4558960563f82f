"""A robot's own path, cut into pieces that are either summed for good or flooded raw."""

from driftmap.engines.clustered.path.path import Path
from driftmap.engines.clustered.path.view import PathStep, PathView

__all__ = ["Path", "PathStep", "PathView"]
