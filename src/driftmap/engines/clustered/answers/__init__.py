"""A robot's own poses, with their covariances, from a belief about the map."""

from driftmap.engines.clustered.answers.answers import Answers

__all__ = ["Answers"]
