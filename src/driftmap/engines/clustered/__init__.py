"""The engine that sends state, not history: pieces of path are added up by place, and the sums flooded."""

from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.engines.clustered.warm import warm_up

__all__ = ["ClusteredEngine", "warm_up"]
