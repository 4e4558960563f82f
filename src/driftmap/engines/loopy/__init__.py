"""Textbook per-variable Gaussian belief propagation: the baseline that the clustered engine is held against.

It keeps promises 1, 2 (a repeat changes nothing) and 5. Its variances count evidence once per path and its
means converge slowly, so on a mine with loops it misses promises 3 and 4.
"""

from driftmap.engines.loopy.engine import LoopyEngine, warm_up

__all__ = ["LoopyEngine", "warm_up"]
