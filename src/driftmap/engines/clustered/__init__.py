"""Gaussian belief propagation on a graph that is clustered until it has no loops."""

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.warm import warm_up, warm_up_small

__all__ = ["ClusteredEngine", "warm_up", "warm_up_small"]
